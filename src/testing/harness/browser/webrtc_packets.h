// The packets with which the harness models WebRTC: a type, a WebRtcStep, and padding to the real
// size. They travel with Transport::udp, and the roles' datagrams with the browser's transport.
#pragma once

#include "policy/browser_cost.h"

namespace fogrelay::harness {

// A browser sends each, and the other node answers with the same step. The handshake has the
// steps before `consent`, in this order.
enum class WebRtcStep : std::uint8_t {
  ice_check,
  hello,  // A node demands a cookie only during a flood, which the model omits.
  key_exchange,
  sctp_init,
  consent,
  echo,
  introduction,   // The token follows.
  mapping_check,  // The answer continues with the port that the server observes.
  // A node's own ICE check. It answers a filter test, or the scheduler passes it to a fog node.
  reverse_check,
  // A node answers each of the role's datagrams with it, and a data channel every second one.
  acknowledgement,
  site_query,  // A scheduler's answer continues with encode_site_port.
};

// Over IPv4, by WebRtcStep.
inline constexpr std::array<std::size_t, 11> answer_wire_sizes{consent_response_size,
                                                               540,
                                                               95,
                                                               146,
                                                               consent_response_size,
                                                               55,
                                                               88,
                                                               consent_response_size,
                                                               200,
                                                               sctp_acknowledgement_size,
                                                               consent_response_size};

// Of an RTCPeerConnection, among 20.
inline constexpr Duration connection_creation_duration = 100ms;
inline constexpr Duration min_ice_retry_interval = 100ms;  // Firefox's, which doubles each time.

// The handshake has the packet types of a channel's, so the promise checker treats both alike.
[[nodiscard]] inline std::array<std::uint8_t, 2> write_webrtc_header(WebRtcStep step,
                                                                     bool is_answer) {
  const PacketType handshake_type = is_answer ? PacketType::cookie : PacketType::hello;
  return {static_cast<std::uint8_t>(step < WebRtcStep::consent ? handshake_type : PacketType{}),
          static_cast<std::uint8_t>(step)};
}

// True if `datagram`, which a browser has sent, has a WebRtcStep and is not for the role.
[[nodiscard]] inline bool is_webrtc_packet(const Address& source, ByteView datagram) {
  return !source.is_browser() && (datagram.size() == 2 || has_packet_type(datagram, PacketType{}));
}

[[nodiscard]] inline bool is_answer(ByteView datagram, WebRtcStep step) {
  return datagram.size() >= 2 &&
         std::ranges::equal(datagram.first(2), write_webrtc_header(step, true));
}

}  // namespace fogrelay::harness
