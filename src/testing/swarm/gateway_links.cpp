#include "testing/swarm/gateway_links.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <cstring>

#include "drivers/posix/socket_address.h"
#include "testing/swarm/tunnel_format.h"

namespace fogrelay::swarm {
namespace {

constexpr std::size_t receive_buffer_size = 256 << 10;
// A lost segment holds the clock of all hosts until it is retransmitted. Before Linux 6.15 the
// kernel refuses this option, and its minimum of 200 ms applies unless the route has `rto_min`.
constexpr int tcp_rto_min_us_option = 45;
constexpr Duration min_retransmission_timeout = 20ms;

posix::FileDescriptor create_socket(const Address& address, int flags) {
  return posix::FileDescriptor{posix::check_system_call(
      socket(posix::get_address_family(address), SOCK_STREAM | SOCK_CLOEXEC | flags, 0),
      "cannot create a TCP socket")};
}

}  // namespace

GatewayLinks::GatewayLinks(const HostState& host)
    : host_(host),
      outputs_(host.deployment.options.hosts.size()),
      receive_buffer_(receive_buffer_size) {
  const Address address = host.deployment.get_gateway_address(host.deployment.options.host_index);
  listener_ = create_socket(address, SOCK_NONBLOCK);
  posix::set_socket_option(listener_.get_value(), SOL_SOCKET, SO_REUSEADDR, 1);
  posix::bind_socket(listener_.get_value(), address);
  posix::check_system_call(listen(listener_.get_value(), static_cast<int>(outputs_.size())),
                           "cannot listen on " + format_address(address));
}

void GatewayLinks::connect_hosts() {
  const HostIndex own_index = host_.deployment.options.host_index;
  for (HostIndex distance = 1; distance < outputs_.size(); ++distance) {
    const HostIndex index = (own_index + distance) % outputs_.size();
    const Address address = host_.deployment.get_gateway_address(index);
    outputs_[index].socket = create_socket(address, 0);
    const int descriptor = outputs_[index].socket.get_value();
    posix::set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
    posix::set_socket_option(descriptor, IPPROTO_TCP, tcp_rto_min_us_option,
                             static_cast<int>(min_retransmission_timeout.count()));
    const posix::SocketAddress target =
        posix::to_socket_address(address, posix::get_address_family(address));
    const std::string operation = "cannot connect to the gateway at " + format_address(address);
    posix::check_system_call(connect(descriptor, &target.generic, target.get_size()), operation);
  }
}

void GatewayLinks::add_record(HostIndex destination, ByteView record) {
  Bytes& bytes = outputs_[destination].unsent_bytes;
  bytes.insert(bytes.end(), record.begin(), record.end());
}

void GatewayLinks::receive_records(const std::function<void(ByteView)>& handle_bundle) {
  while (inputs_.size() + 1 < outputs_.size()) {
    const int descriptor = accept4(listener_.get_value(), nullptr, nullptr, SOCK_CLOEXEC);
    if (descriptor < 0) break;
    inputs_.push_back({posix::FileDescriptor{descriptor}});
  }
  for (Input& input : inputs_) receive_bytes(input, handle_bundle);
}

void GatewayLinks::receive_bytes(Input& input, const std::function<void(ByteView)>& handle_bundle) {
  while (input.socket.is_open()) {
    const std::size_t offset = input.partial_record.size();
    const std::size_t capacity = receive_buffer_.size() - offset;
    const TimePoint start_time = posix::get_monotonic_time();
    const ssize_t size =
        recv(input.socket.get_value(), &receive_buffer_[offset], capacity, MSG_DONTWAIT);
    const int error_number = size == 0 ? ECONNRESET : errno;
    // A delayed acknowledgement would hold the clock.
    if (size > 0) posix::set_socket_option(input.socket.get_value(), IPPROTO_TCP, TCP_QUICKACK, 1);
    call_duration_ += posix::get_monotonic_time() - start_time;
    if (size <= 0) return close_failed_socket(input.socket, error_number);
    std::ranges::copy(input.partial_record, receive_buffer_.begin());
    const ByteView bytes = ByteView{receive_buffer_}.first(offset + size);
    ByteView remainder = bytes;
    while (take_tunnel_record(remainder, {})) continue;
    input.partial_record.assign(remainder.begin(), remainder.end());
    handle_bundle(bytes.first(bytes.size() - remainder.size()));
    if (static_cast<std::size_t>(size) < capacity) return;
  }
}

TimePoint GatewayLinks::flush_records(TimePoint time) {
  TimePoint acknowledged_time = time;
  for (Output& output : outputs_) {
    if (!output.socket.is_open()) continue;
    output.checkpoints.push_back({time, output.sent_size + output.unsent_bytes.size()});
    send_bytes(output);
    int queued_size = 0;  // Unsent or unacknowledged.
    ioctl(output.socket.get_value(), SIOCOUTQ, &queued_size);
    while (!output.checkpoints.empty() &&
           output.checkpoints.front().end_offset + queued_size <= output.sent_size) {
      output.acknowledged_time = output.checkpoints.front().time;
      output.checkpoints.pop_front();
    }
    acknowledged_time = std::min(acknowledged_time, output.acknowledged_time);
  }
  return acknowledged_time;
}

void GatewayLinks::send_bytes(Output& output) {
  Bytes& bytes = output.unsent_bytes;
  if (bytes.empty()) return;
  const TimePoint start_time = posix::get_monotonic_time();
  const ssize_t size =
      send(output.socket.get_value(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  const int error_number = errno;
  call_duration_ += posix::get_monotonic_time() - start_time;
  if (size < 0) return close_failed_socket(output.socket, error_number);
  output.sent_size += size;
  bytes.erase(bytes.begin(), bytes.begin() + size);
}

// Each gateway closes its connections when its own clock reaches the end.
void GatewayLinks::close_failed_socket(posix::FileDescriptor& socket, int error_number) const {
  if (error_number == EAGAIN || error_number == EINTR) return;
  if (host_.paced_time[0].load() < host_.plan.get_end_time() - 1s) {
    throw std::runtime_error(
        fmt::format("a connection to another gateway failed: {}", std::strerror(error_number)));
  }
  socket = {};
}

}  // namespace fogrelay::swarm
