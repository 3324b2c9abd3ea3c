// Decides who the holder of a credential is.
#pragma once

#include <variant>

#include "wire/channel_credential.h"
#include "wire/channel_packet.h"
#include "wire/cluster.h"
#include "wire/stream_access.h"

namespace fogrelay::inline transport {

// A viewer's leases open channels for this long after a server last accepted its token. It is
// longer than a match, so that a failed login service interrupts nobody who is watching.
inline constexpr Duration lease_access_duration = 4h;

struct Principal {
  std::uint64_t id = 0;     // The fog node id, or a hash of the viewer's subject.
  TimePoint access_expiry;  // Of a viewer: until when its leases open channels.
  StreamAccess stream_access;
  // Of a viewer: the latest wall time at which its token is known to be valid.
  Duration token_validity_time = Duration::max();
  Generation token_generation = 0;  // Of a fog node or a server.
};

using Authentication = std::variant<Principal, Denial>;

[[nodiscard]] Authentication authenticate_peer(const ServerConfig& config, TimePoint now,
                                               PeerRole role, const Credential& credential);

}  // namespace fogrelay::inline transport
