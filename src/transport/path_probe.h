// Path probes: a player tests, without a channel, which datagrams pass between it and an edge.
//
// Probe and reply: type (1), nonce (8), padding. A reply is never larger than its probe.
#pragma once

#include <functional>

#include "base/token_bucket.h"
#include "wire/channel_packet.h"

namespace fogrelay::inline transport {

inline constexpr std::size_t path_probe_header_size = channel_packet::prefix_size;
inline constexpr std::size_t small_path_probe_size = 64;

// The size of the largest stripe packet, and of a full-size probe.
[[nodiscard]] inline std::size_t get_full_datagram_size(const Settings& settings) {
  return settings.max_packet_size - ipv4_udp_overhead;
}

// `size` is from small_path_probe_size to max_datagram_size.
void send_path_probe(Network& network, const Address& edge, std::uint64_t nonce, std::size_t size);
// Returns the nonce, if `datagram` is a reply.
[[nodiscard]] std::optional<std::uint64_t> parse_path_probe_reply(ByteView datagram);

class PathProbeResponder {
 public:
  // Returns true if `source` has an allowance of its own, and charges one padded reply to it.
  using PaddingAllowance = std::function<bool(TimePoint now, const Address& source)>;

  // Padding takes a small share of `egress_cap`. `network` must outlive *this.
  PathProbeResponder(Network& network, Bitrate egress_cap, PaddingAllowance try_use_allowance = {});

  // Returns false if `datagram` is no probe. The reply to a probe above small_path_probe_size has
  // the probe's size, unless padding has used its share of the egress and the source's allowance.
  bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);

 private:
  Network& network_;
  TokenBucket padding_limit_;
  PaddingAllowance try_use_allowance_;
};

}  // namespace fogrelay::inline transport
