// A transport address, independent of the socket API.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace fogrelay::inline base {

// With Transport::tcp, the driver carries each datagram as a length-prefixed frame on a TCP
// connection. Only players use it, and only to edges, which listen on the same port number.
// The last two are a browser, as other nodes see it. It receives RTP packets with
// Transport::webrtc, and SCTP messages with Transport::data_channel. It addresses them by udp.
enum class Transport : std::uint8_t { udp, tcp, webrtc, data_channel };

// The RTP header and SRTP tag, less the 4 bytes of each datagram that the RTP timestamp carries.
inline constexpr std::size_t srtp_overhead = 18;
// The DTLS header and tag (29), the SCTP headers (28), and the largest padding (3).
inline constexpr std::size_t data_channel_overhead = 60;

struct Address {
  std::array<std::uint8_t, 16> ip{};  // IPv6, or IPv4-mapped IPv6.
  std::uint16_t port = 0;
  Transport transport = Transport::udp;

  static Address from_ipv4(std::uint32_t host_order_ip, std::uint16_t port);
  [[nodiscard]] bool is_ipv4() const {
    return read_big_endian<std::uint32_t>(&ip[8]) == 0xffff && ip[0] == 0 && ip[1] == 0;
  }
  [[nodiscard]] std::uint32_t get_ipv4() const { return read_big_endian<std::uint32_t>(&ip[12]); }
  [[nodiscard]] bool is_browser() const { return transport >= Transport::webrtc; }
  // The bytes that WebRTC adds to a datagram.
  [[nodiscard]] std::size_t get_browser_overhead() const {
    return !is_browser()                    ? 0
           : transport == Transport::webrtc ? srtp_overhead
                                            : data_channel_overhead;
  }
  // IP and transport header bytes that one datagram adds on the wire.
  [[nodiscard]] std::size_t get_wire_overhead() const {
    return (is_ipv4() ? 20 : 40) + (transport == Transport::tcp ? 34 : 8 + get_browser_overhead());
  }
  // IP address, port and transport in a fixed layout, as input to a MAC.
  [[nodiscard]] std::array<std::uint8_t, 19> to_bytes() const;
  auto operator<=>(const Address&) const = default;
};

// Accepts "192.0.2.1:9000" and "[2001:db8::1]:9000". Resolves no host names.
[[nodiscard]] std::optional<Address> parse_address(std::string_view text);
[[nodiscard]] std::string format_address(const Address& address);

// SplitMix64 finalizer. Not cryptographic.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace fogrelay::inline base

template <>
struct std::hash<fogrelay::Address> {
  std::size_t operator()(const fogrelay::Address& address) const noexcept {
    std::array<std::uint64_t, 2> words{};
    std::memcpy(words.data(), address.ip.data(), sizeof(words));
    return static_cast<std::size_t>(
        fogrelay::mix_bits(fogrelay::mix_bits(words[0] + address.port) ^ words[1]));
  }
};
