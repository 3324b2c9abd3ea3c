// Site probes: without a channel, a home asks a scheduler for its site, and times the round trip.
//
// Probe and reply: type (1), nonce (8), probe index (4), 1 if a site follows (1), site id (4).
// Optionally then the list hash (4) and the distances, which are zeros in a probe.
#pragma once

#include "base/node.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline transport {

inline constexpr std::size_t max_distance_count = 1000;
inline constexpr std::uint8_t unknown_distance = 255;
// A round trip of up to 252 ms in one byte, with steps of 0.4 ms at 10 ms.
[[nodiscard]] std::uint8_t encode_distance(Duration rtt);
[[nodiscard]] Duration decode_distance(std::uint8_t distance);

struct SiteProbe {
  std::uint64_t nonce = 0;  // A reply echoes these two.
  std::uint32_t index = 0;
  std::optional<std::uint32_t> site_id;  // In a reply, if the prefix table has the home.
  std::uint32_t list_hash = 0;           // HomeSites::hash.
  // The scheduler's round trips to the first of HomeSites::ids. A reply has at most as many as its
  // probe.
  Bytes distances;
};

// In these three, `type` is PacketType::site_probe or PacketType::site_probe_reply.
[[nodiscard]] Bytes encode_site_probe(PacketType type, const SiteProbe& probe);
void send_site_probe(Network& network, const Address& destination, PacketType type,
                     const SiteProbe& probe);
[[nodiscard]] std::optional<SiteProbe> parse_site_probe(ByteView datagram, PacketType type);

// A browser can also ask for its site with an ICE check, which takes no handshake. The answer's
// mapped port, which a page can read, is then the site. See journal/site-query.md.
inline constexpr std::uint16_t unknown_site_port = 1024;  // Also for a site id that does not fit.

[[nodiscard]] constexpr std::uint16_t encode_site_port(std::optional<std::uint32_t> site_id) {
  return site_id && *site_id < UINT16_MAX - unknown_site_port
             ? static_cast<std::uint16_t>(unknown_site_port + 1 + *site_id)
             : unknown_site_port;
}

[[nodiscard]] constexpr std::optional<std::uint32_t> decode_site_port(std::uint16_t port) {
  if (port <= unknown_site_port) return std::nullopt;
  return port - unknown_site_port - 1;
}

}  // namespace fogrelay::inline transport
