// Decides who the holder of a credential is.
#pragma once

#include <unordered_map>
#include <variant>

#include "wire/channel_credential.h"
#include "wire/channel_packet.h"
#include "wire/cluster.h"
#include "wire/stream_access.h"

namespace fogrelay::inline transport {

// A viewer's leases open channels for this long after a server last accepted its token. It is
// longer than a match, so that a failed login service interrupts nobody who is watching.
inline constexpr Duration lease_access_duration = 4h;

// A fog node's presented token, and the result of seal_renewed_fog_token for it in `generation`.
struct FogTokenRenewal {
  std::string presented_token;
  Generation generation = 0;
  Bytes sealed_token;
};

struct Principal {
  std::uint64_t id = 0;     // The fog node id, or a hash of the viewer's subject.
  TimePoint access_expiry;  // Of a viewer: until when its leases open channels.
  // These three describe a viewer's token. A channel that a lease has opened has an expired one.
  StreamAccess stream_access;
  Duration token_expiry = Duration::max();  // A wall time.
  std::uint64_t login_key_version = 0;      // When the token was verified.
  // The match that the viewer has joined, and may watch whatever becomes of its token.
  std::optional<MatchId> match;
  // Set while `match` is only the claim of a lease of this generation: the server has not yet seen
  // that match run. A stolen site can forge the claim, so it ends with the generation.
  std::optional<Generation> claim_generation;
  Generation token_generation = 0;  // Of a fog node or a server.
  bool is_origin = false;           // A server that has proved that it has the signing seed.
  std::shared_ptr<FogTokenRenewal> fog_renewal;
};

enum class MatchAccess : std::uint8_t {
  granted,
  forbidden,    // The token is valid, and does not list the stream.
  needs_token,  // The viewer has not joined the match, and its token is not known to be valid.
};

using Authentication = std::variant<Principal, Denial>;

[[nodiscard]] Authentication authenticate_peer(const ServerConfig& config, TimePoint now,
                                               PeerRole role, const Credential& credential);

// Replaces `principal` with that of its renewed credential. A viewer stays in its match.
void renew_principal(Principal& principal, Principal renewed);

// The leases that temporarily open no channel, so that their holders present a token.
class LeaseRefusals {
 public:
  // Refuses the leases of `viewer` for its present match.
  void add_viewer(const Principal& viewer, TimePoint end_time);
  [[nodiscard]] bool is_refused(const Principal& principal) const;
  void remove_expired(TimePoint now);

 private:
  struct Refusal {
    MatchId match;
    TimePoint end_time;
  };

  std::unordered_map<std::uint64_t, Refusal> refusals_;  // By viewer id.
};

// Decides whether `viewer` may now watch the current match of a stream, and sets viewer.match if
// it joins that match with `lease` or with its token. `lease` may be empty. A `stream_id` of zero
// stands for an unknown stream, which only a token for all streams opens.
[[nodiscard]] MatchAccess authorize_viewer(const ServerConfig& config, TimePoint now,
                                           Principal& viewer, std::uint64_t stream_id,
                                           ByteView lease = {});
// True if `lease` proves the admission of `viewer_id` to a match that has not ended.
[[nodiscard]] bool is_admitted_to_current_match(const ServerConfig& config, TimePoint now,
                                                std::uint64_t viewer_id, ByteView lease);

}  // namespace fogrelay::inline transport
