#include "apps/fog_service/cpu_limit.h"

#include <ctime>

#include "drivers/posix/udp_socket.h"
#include "drivers/webrtc/srtp_sender.h"

namespace fogrelay::fog_service {
namespace {

// The rest is for the node's other work, and for routing the household's traffic.
constexpr double max_core_share = 0.5;
constexpr std::size_t payload_size = 1200;
constexpr std::size_t packet_count = 64;
constexpr int round_count = 4;  // The first has cold caches.

Duration get_thread_cpu_time() {
  timespec time{};
  posix::check_system_call(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time), "clock_gettime");
  return 1s * time.tv_sec + 1us * (time.tv_nsec / 1000);
}

}  // namespace

Bitrate measure_cpu_limit() {
  const posix::UdpSocket socket{Address::from_ipv4(0, 0),
                                {.receive_buffer_size = 0, .uses_offload = false}};
  const Address destination = Address::from_ipv4(0x7f000001, socket.get_local_address().port);
  posix::UdpSender sender{16 << 10};
  webrtc::SrtpSender srtp{webrtc::SrtpSessionKeys{}};
  const std::array<std::uint8_t, payload_size> payload{};
  std::array<std::uint8_t, webrtc::rtp_header_size + payload_size + webrtc::srtp_tag_size> buffer{};
  Duration min_duration = 1h;
  for (int round_index = 0; round_index < round_count; ++round_index) {
    const Duration start_time = get_thread_cpu_time();
    for (std::size_t index = 0; index < packet_count; ++index)
      sender.queue_datagram(socket, destination, {}, srtp.write_packet(0, 0, payload, buffer));
    sender.flush_datagrams();
    min_duration = std::min(min_duration, get_thread_cpu_time() - start_time + 1us);
  }
  const auto wire_size = static_cast<double>(buffer.size() + destination.get_wire_overhead());
  return Bitrate::from_mbps(max_core_share * 8e-6 * wire_size * packet_count /
                            to_seconds(min_duration));
}

}  // namespace fogrelay::fog_service
