#include "load/udp_clients.h"

#include <netinet/udp.h>

#include <algorithm>
#include <deque>

#include "drivers/posix/clock.h"
#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/socket_address.h"
#include "load/client_namespace.h"

namespace fogrelay::load {
namespace {

constexpr std::size_t batch_size = 32;
constexpr Duration refresh_interval = 1s;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char,
             CMSG_SPACE(sizeof(in_pktinfo)) + CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timeval))>
      bytes;
};

struct ReceiveBuffers {
  struct Slot {
    posix::SocketAddress source;
    iovec vector;
    ControlBuffer control;
    std::array<std::uint8_t, 1 << 16> bytes;
  };

  ReceiveBuffers() {
    for (std::size_t index = 0; index < batch_size; ++index) reset_message(index);
  }
  void reset_message(std::size_t index) {
    Slot& slot = slots[index];
    slot.vector = {slot.bytes.data(), slot.bytes.size()};
    messages.at(index).msg_hdr = {&slot.source,  sizeof(slot.source), &slot.vector, 1,
                                  &slot.control, sizeof(slot.control)};
  }

  std::vector<Slot> slots = std::vector<Slot>(batch_size);
  std::array<mmsghdr, batch_size> messages{};
};

// Sends from one client's address.
class ClientNetwork final : public Network {
 public:
  ClientNetwork(int descriptor, std::uint32_t source_ip)
      : descriptor_(descriptor), source_ip_(source_ip) {}

  void send(const Address& destination, ByteView header, ByteView payload) override {
    posix::SocketAddress address = posix::to_socket_address(destination, AF_INET);
    std::array vectors{iovec{const_cast<std::uint8_t*>(header.data()), header.size()},
                       iovec{const_cast<std::uint8_t*>(payload.data()), payload.size()}};
    ControlBuffer buffer{};
    const msghdr message{.msg_name = &address,
                         .msg_namelen = address.get_size(),
                         .msg_iov = vectors.data(),
                         .msg_iovlen = vectors.size(),
                         .msg_control = buffer.bytes.data(),
                         .msg_controllen = CMSG_SPACE(sizeof(in_pktinfo))};
    auto* control = reinterpret_cast<cmsghdr*>(buffer.bytes.data());
    *control = {CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
    const in_pktinfo source{.ipi_spec_dst = {htonl(source_ip_)}};
    std::memcpy(CMSG_DATA(control), &source, sizeof(source));
    sendmsg(descriptor_, &message, 0);
  }

 private:
  int descriptor_;
  std::uint32_t source_ip_;
};

// One socket for clients with consecutive IP addresses.
class ClientSocket final : public Endpoint {
 public:
  ClientSocket(std::uint32_t first_ip, const UdpClientOptions& options)
      : descriptor_(create_client_socket(SOCK_DGRAM | SOCK_NONBLOCK)),
        first_ip_(first_ip),
        wire_meter_(options.wire_meter) {
    posix::set_socket_option(get_descriptor(), IPPROTO_IP, IP_PKTINFO, 1);
    // The kernel then computes no IPv4 identification.
    posix::set_socket_option(get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
    posix::set_socket_option(get_descriptor(), SOL_SOCKET, SO_RCVBUF, 4 << 20);
    posix::set_socket_option(get_descriptor(), SOL_UDP, UDP_GRO,
                             options.has_receive_offload ? 1 : 0);
    posix::set_socket_option(get_descriptor(), SOL_SOCKET, SO_TIMESTAMP,
                             options.records_arrival_time ? 1 : 0);
    port_ = posix::bind_socket(get_descriptor(), Address::from_ipv4(0, 0)).port;
  }

  void add_client(std::size_t index, Tally& tally, const auto& create_client) {
    const auto ip = static_cast<std::uint32_t>(first_ip_ + clients_.size());
    Network& network = networks_.emplace_back(get_descriptor(), ip);
    clients_.push_back(
        create_client({index, Address::from_ipv4(ip, port_), network, tally, arrival_time_}));
    timeouts_.push_back(infinite_past);
  }

  [[nodiscard]] int get_descriptor() const override { return descriptor_.get_value(); }

  TimePoint handle_readable(TimePoint now) override {
    thread_local ReceiveBuffers buffers;
    const int count = recvmmsg(get_descriptor(), buffers.messages.data(), batch_size, 0, nullptr);
    for (int index = 0; index < count; ++index) {
      mmsghdr& message = buffers.messages.at(index);
      const ReceiveBuffers::Slot& slot = buffers.slots[index];
      deliver_buffer(now, message.msg_hdr, posix::from_socket_address(slot.source, Transport::udp),
                     ByteView{slot.bytes}.first(message.msg_len));
      buffers.reset_message(index);
    }
    return next_timeout_;
  }

  TimePoint handle_timeout(TimePoint now) override {
    next_timeout_ = infinite_future;
    // A client's timeout also depends on times that the benchmark sets later.
    const bool needs_refresh = now >= refresh_time_;
    if (needs_refresh) refresh_time_ = now + refresh_interval;
    for (std::size_t index = 0; index < clients_.size(); ++index) {
      if (needs_refresh || timeouts_[index] <= now) {
        Node& client = *clients_[index];
        if (client.get_next_timeout() <= now) client.handle_timeout(now);
        timeouts_[index] = client.get_next_timeout();
      }
      next_timeout_ = std::min(next_timeout_, timeouts_[index]);
    }
    return next_timeout_;
  }

 private:
  void deliver_buffer(TimePoint now, msghdr& message, const Address& source, ByteView buffer) {
    const in_pktinfo destination =
        posix::find_control_value<in_pktinfo>(message, IPPROTO_IP, IP_PKTINFO)
            .value_or(in_pktinfo{});
    const int segment_size =
        posix::find_control_value<int>(message, SOL_UDP, UDP_GRO).value_or(buffer.size());
    if (const auto time = posix::find_control_value<timeval>(message, SOL_SOCKET, SCM_TIMESTAMP)) {
      arrival_time_ = TimePoint{std::chrono::seconds{time->tv_sec} + Duration{time->tv_usec} -
                                posix::get_wall_clock_offset()};
    }
    const std::size_t index = ntohl(destination.ipi_addr.s_addr) - first_ip_;
    if (index >= clients_.size()) return;
    while (!buffer.empty()) {
      const std::size_t size = std::min<std::size_t>(segment_size, buffer.size());
      if (wire_meter_ != nullptr)
        wire_meter_->add_bytes(arrival_time_, size + source.get_wire_overhead());
      clients_[index]->handle_datagram(now, source, buffer.first(size));
      buffer = buffer.subspan(size);
    }
    timeouts_[index] = clients_[index]->get_next_timeout();
    next_timeout_ = std::min(next_timeout_, timeouts_[index]);
  }

  posix::FileDescriptor descriptor_;
  std::uint32_t first_ip_;
  WireMeter* wire_meter_;
  std::uint16_t port_ = 0;
  std::deque<ClientNetwork> networks_;
  std::vector<std::unique_ptr<Node>> clients_;
  std::vector<TimePoint> timeouts_;  // Of clients_.
  TimePoint refresh_time_;
  TimePoint next_timeout_ = infinite_past;
  TimePoint arrival_time_;
};

}  // namespace

std::unique_ptr<Poller> create_udp_clients(
    const UdpClientOptions& options,
    const std::function<std::unique_ptr<Node>(const ClientContext&)>& create_client) {
  static std::uint32_t next_ip = get_first_client_ip();
  auto poller = std::make_unique<Poller>(options.thread_count);
  const std::size_t socket_count = std::min(options.client_count, options.max_socket_count);
  for (std::size_t socket_index = 0; socket_index < socket_count; ++socket_index) {
    auto socket = std::make_unique<ClientSocket>(next_ip, options);
    for (std::size_t index = socket_index; index < options.client_count; index += socket_count) {
      socket->add_client(index, poller->get_tally(socket_index), create_client);
      ++next_ip;
    }
    poller->add_endpoint(socket_index, std::move(socket));
  }
  return poller;
}

}  // namespace fogrelay::load
