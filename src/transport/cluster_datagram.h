// Datagrams between servers that need no channel: type, nonce (24), and a secretbox under a key
// that derives from the cluster secret. The caller must tolerate or reject a replay.
#pragma once

#include <optional>

#include "base/random.h"
#include "wire/key_ring.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline transport {

struct ClusterDatagramKind {
  PacketType type{};
  std::string_view key_label;  // Unique to the kind.
};

[[nodiscard]] Bytes seal_cluster_datagram(const ClusterDatagramKind& kind, const KeyRing& keys,
                                          Random& random, ByteView plaintext);
// Returns nullopt unless a server with an accepted generation of `keys` sealed `datagram` as
// `kind`.
[[nodiscard]] std::optional<Bytes> open_cluster_datagram(const ClusterDatagramKind& kind,
                                                         const KeyRing& keys, ByteView datagram);
// A random id that only a replay repeats. `datagram` must have passed open_cluster_datagram.
[[nodiscard]] std::uint64_t get_cluster_datagram_id(ByteView datagram);

inline constexpr ClusterDatagramKind stream_report_kind{PacketType::stream_report, "stream report"};
inline constexpr ClusterDatagramKind stream_reply_kind{PacketType::stream_report, "stream reply"};

}  // namespace fogrelay::inline transport
