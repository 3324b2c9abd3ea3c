// Receives MPEG-TS in UDP datagrams of any size, with or without an RTP header.
#include <netinet/in.h>
#include <netinet/udp.h>
#include <poll.h>

#include "media/sources/source.h"
#include "runtime/clock.h"
#include "runtime/socket_address.h"
#include "runtime/udp_socket.h"

namespace fogrelay {
namespace {

constexpr std::size_t max_udp_payload_size = 65535;

// RFC 2250. Other datagrams are returned unchanged.
ByteView remove_rtp_header(ByteView datagram) {
  constexpr std::size_t rtp_header_size = 12;
  constexpr std::uint8_t mpeg_ts_payload_type = 33;
  const bool is_rtp = datagram.size() > rtp_header_size && datagram[0] == 0x80 &&
                      (datagram[1] & 0x7f) == mpeg_ts_payload_type &&
                      datagram[rtp_header_size] == ts_sync_byte &&
                      datagram.size() % ts_packet_size == rtp_header_size;
  return datagram.subspan(is_rtp ? rtp_header_size : 0);
}

class UdpSource final : public Source {
 public:
  explicit UdpSource(const Address& address) : socket_(address) {
    // Coalesced datagrams would hide their RTP headers.
    set_socket_option(socket_.get_descriptor(), SOL_UDP, UDP_GRO, 0);
    if (address.is_ipv4() && IN_MULTICAST(address.get_ipv4())) {
      const ip_mreq membership{.imr_multiaddr = {htonl(address.get_ipv4())}};
      check_system_call(setsockopt(socket_.get_descriptor(), IPPROTO_IP, IP_ADD_MEMBERSHIP,
                                   &membership, sizeof(membership)),
                        "cannot join multicast group " + format_address(address));
    }
  }

  void read_input(const std::stop_token& stop_token, InputPipeline& pipeline) override {
    Bytes buffer(max_udp_payload_size);  // UdpReceiver would drop datagrams above the usual MTU.
    pollfd request{.fd = socket_.get_descriptor(), .events = POLLIN};
    while (!stop_token.stop_requested()) {
      SocketAddress source{};
      socklen_t source_size = sizeof(source);
      const ssize_t size = recvfrom(request.fd, buffer.data(), buffer.size(), MSG_DONTWAIT,
                                    &source.generic, &source_size);
      if (size < 0) {
        poll(&request, 1, stop_check_interval.count());
        continue;
      }
      pipeline.add_bytes(
          get_monotonic_time(),
          "UDP sender " + format_address(from_socket_address(source, Transport::udp)),
          remove_rtp_header(ByteView(buffer).first(size)));
    }
  }

 private:
  UdpSocket socket_;
};

}  // namespace

std::unique_ptr<Source> open_udp_source(const Address& address) {
  return std::make_unique<UdpSource>(address);
}

}  // namespace fogrelay
