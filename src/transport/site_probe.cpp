#include "transport/site_probe.h"

#include <algorithm>
#include <cmath>

namespace fogrelay::inline transport {
namespace {

constexpr std::size_t index_offset = 9;
constexpr std::size_t flag_offset = 13;
constexpr std::size_t site_offset = 14;
constexpr std::size_t site_probe_size = 18;
constexpr std::size_t distances_offset = 22;
constexpr double distance_unit_s = 0.001 / 256;  // Of the square of an encoded distance.

}  // namespace

std::uint8_t encode_distance(Duration rtt) {
  return static_cast<std::uint8_t>(
      std::min<double>(std::round(std::sqrt(to_seconds(std::max(rtt, 0us)) / distance_unit_s)),
                       unknown_distance - 1));
}

Duration decode_distance(std::uint8_t distance) {
  return from_seconds(distance_unit_s * distance * distance);
}

Bytes encode_site_probe(PacketType type, const SiteProbe& probe) {
  Bytes packet(distances_offset + probe.distances.size());
  packet[0] = static_cast<std::uint8_t>(type);
  write_big_endian(&packet[1], probe.nonce);
  write_big_endian(&packet[index_offset], probe.index);
  packet[flag_offset] = probe.site_id ? 1 : 0;
  write_big_endian(&packet[site_offset], probe.site_id.value_or(0));
  write_big_endian(&packet[site_probe_size], probe.list_hash);
  std::ranges::copy(probe.distances, packet.begin() + distances_offset);
  if (probe.distances.empty()) packet.resize(site_probe_size);
  return packet;
}

void send_site_probe(Network& network, const Address& destination, PacketType type,
                     const SiteProbe& probe) {
  network.send(destination, encode_site_probe(type, probe), {});
}

std::optional<SiteProbe> parse_site_probe(ByteView datagram, PacketType type) {
  if (!has_packet_type(datagram, type) || datagram.size() < site_probe_size) return std::nullopt;
  SiteProbe probe{.nonce = read_big_endian<std::uint64_t>(&datagram[1]),
                  .index = read_big_endian<std::uint32_t>(&datagram[index_offset])};
  if (datagram[flag_offset] != 0) {
    probe.site_id = read_big_endian<std::uint32_t>(&datagram[site_offset]);
  }
  if (datagram.size() > distances_offset) {
    probe.list_hash = read_big_endian<std::uint32_t>(&datagram[site_probe_size]);
    probe.distances.assign(datagram.begin() + distances_offset, datagram.end());
  }
  return probe;
}

}  // namespace fogrelay::inline transport
