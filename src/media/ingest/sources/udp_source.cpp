// Receives MPEG-TS in UDP datagrams of any size, with or without an RTP header.
#include <netinet/in.h>
#include <netinet/udp.h>
#include <poll.h>

#include "drivers/posix/clock.h"
#include "drivers/posix/socket_address.h"
#include "drivers/posix/udp_socket.h"
#include "media/ingest/sources/multicast_socket.h"
#include "media/ingest/sources/sender_filter.h"
#include "media/ingest/sources/source.h"

namespace fogrelay::ingest {
namespace {

constexpr std::size_t max_udp_payload_size = 65535;

class UdpSource final : public Source {
 public:
  explicit UdpSource(const SourceUrl& url)
      : socket_(is_multicast_address(url.address) ? open_multicast_socket(url)
                                                  : posix::UdpSocket(url.address)),
        filter_(url) {
    // Coalesced datagrams would hide their RTP headers.
    posix::set_socket_option(socket_.get_descriptor(), SOL_UDP, UDP_GRO, 0);
  }

  void read_input(const std::stop_token& stop_token, ProgramSplitter& splitter) override {
    Bytes buffer(max_udp_payload_size);  // UdpReceiver would drop datagrams above the usual MTU.
    pollfd request{.fd = socket_.get_descriptor(), .events = POLLIN};
    while (!stop_token.stop_requested()) {
      posix::SocketAddress source{};
      socklen_t source_size = sizeof(source);
      const ssize_t size = recvfrom(request.fd, buffer.data(), buffer.size(), MSG_DONTWAIT,
                                    &source.generic, &source_size);
      if (size < 0) {
        splitter.handle_timeout(posix::get_monotonic_time());
        poll(&request, 1, source_poll_interval.count());
        continue;
      }
      const TimePoint now = posix::get_monotonic_time();
      const Address sender = posix::from_socket_address(source, Transport::udp);
      if (!filter_.accept_sender(now, sender)) continue;
      splitter.add_datagram(now, "UDP sender " + format_address(sender),
                            ByteView(buffer).first(size));
    }
  }

 private:
  posix::UdpSocket socket_;
  SenderFilter filter_;
};

}  // namespace

std::unique_ptr<Source> open_udp_source(const SourceUrl& url) {
  return std::make_unique<UdpSource>(url);
}

}  // namespace fogrelay::ingest
