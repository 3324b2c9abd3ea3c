#include "drivers/posix/tcp_transport.h"

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <utility>

#include "base/address_scope.h"
#include "base/byte_writer.h"
#include "base/map_lookup.h"
#include "base/node.h"
#include "drivers/posix/socket_address.h"
#include "wire/stripe_packet.h"

namespace fogrelay::posix {
namespace {

constexpr std::size_t frame_header_size = 2;
constexpr int socket_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;

bool update_epoll(int epoll, int operation, int descriptor, std::uint32_t events, void* context) {
  epoll_event event{.events = events, .data = {.ptr = context}};
  return epoll_ctl(epoll, operation, descriptor, &event) == 0;
}

}  // namespace

TcpTransport::TcpTransport(std::size_t max_connection_count)
    : max_connection_count_(max_connection_count),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void TcpTransport::start_listening(Address address) {
  address.transport = Transport::tcp;
  FileDescriptor listener{
      check_system_call(socket(get_address_family(address), SOCK_STREAM | socket_flags, 0),
                        "cannot create a TCP socket")};
  set_socket_option(listener.get_value(), SOL_SOCKET, SO_REUSEADDR, 1);
  bind_socket(listener.get_value(), address);
  check_system_call(listen(listener.get_value(), SOMAXCONN),
                    "cannot listen on TCP " + format_address(address));
  listeners_.push_back(std::move(listener));
  watch_listeners();
}

void TcpTransport::accept_protocols(StreamFilterFactory create_filter,
                                    std::function<bool(std::size_t)> reserve_upload) {
  create_filter_ = std::move(create_filter);
  reserve_upload_ = std::move(reserve_upload);
  if (!create_filter_ || filter_tasks_) return;
  filter_tasks_ = std::make_shared<TaskQueue>();
  update_epoll(get_descriptor(), EPOLL_CTL_ADD, filter_tasks_->get_descriptor(), EPOLLIN, this);
}

void TcpTransport::watch_listeners() {
  for (const FileDescriptor& listener : listeners_)
    update_epoll(get_descriptor(), EPOLL_CTL_ADD, listener.get_value(), EPOLLIN, nullptr);
}

void TcpTransport::handle_events(TimePoint now, const DatagramHandler& handle_datagram) {
  std::array<epoll_event, 64> events{};
  const int event_count = epoll_wait(get_descriptor(), events.data(), events.size(), 0);
  bool has_filter_tasks = false;
  bool has_new_connections = false;
  for (const epoll_event& event :
       std::span{events}.first(static_cast<std::size_t>(std::max(event_count, 0)))) {
    if (event.data.ptr == this) {
      has_filter_tasks = true;
      continue;
    }
    auto* connection = static_cast<Connection*>(event.data.ptr);
    if (connection == nullptr) {
      has_new_connections = true;
      continue;
    }
    const bool is_readable = (event.events & ~std::uint32_t{EPOLLOUT}) != 0;
    const bool is_writable = (event.events & EPOLLOUT) != 0;
    if ((is_readable && !read_frames(now, *connection, handle_datagram)) ||
        (is_writable && !write_frames(*connection))) {
      remove_connection(connection->address);
    }
  }
  // These may remove connections to which `events` point.
  if (has_new_connections) {
    for (const FileDescriptor& listener : listeners_) accept_connections(now, listener.get_value());
  }
  if (has_filter_tasks) resume_filters(now, handle_datagram);
}

void TcpTransport::resume_filters(TimePoint now, const DatagramHandler& handle_datagram) {
  for (const TaskQueue::Task& task : filter_tasks_->take_tasks()) task(now);
  for (const Address& address : std::exchange(resumed_addresses_, {})) {
    const auto entry = connections_.find(address);
    if (entry == connections_.end() || !entry->second.filter) continue;
    if (!decode_frames(now, entry->second, {}, handle_datagram)) remove_connection(address);
  }
}

void TcpTransport::accept_connections(TimePoint now, int listener) {
  constexpr int max_accept_count = 64;
  for (int count = 0; count < max_accept_count; ++count) {
    SocketAddress source{};
    socklen_t size = sizeof(source);
    FileDescriptor descriptor{accept4(listener, &source.generic, &size, socket_flags)};
    if (!descriptor.is_open()) {
      // Without a free descriptor the listener stays readable. close_idle_connections resumes it.
      if (errno == EMFILE || errno == ENFILE) {
        update_epoll(get_descriptor(), EPOLL_CTL_DEL, listener, 0, nullptr);
      }
      return;
    }
    const Address address = from_socket_address(source, Transport::tcp);
    if (add_connection(now, address, std::move(descriptor)) == nullptr) ++refused_count_;
  }
}

TcpTransport::Connection* TcpTransport::open_connection(TimePoint now, const Address& destination) {
  const int family = get_address_family(destination);
  FileDescriptor descriptor{socket(family, SOCK_STREAM | socket_flags, 0)};
  const SocketAddress address = to_socket_address(destination, family);
  if (connect(descriptor.get_value(), &address.generic, address.get_size()) < 0 &&
      errno != EINPROGRESS) {
    return nullptr;
  }
  return add_connection(now, destination, std::move(descriptor));
}

TcpTransport::Connection* TcpTransport::add_connection(TimePoint now, const Address& address,
                                                       FileDescriptor descriptor) {
  const Address prefix = get_source_prefix(address);
  if (connections_.contains(address) || is_over_share(prefix)) return nullptr;
  if (connections_.size() >= max_connection_count_) {
    if (unserved_addresses_.empty()) return nullptr;
    remove_connection(unserved_addresses_.front());
  }
  ++connection_counts_[prefix].total;

  Connection& connection = connections_[address];
  connection.address = address;
  connection.descriptor = std::move(descriptor);
  connection.expiry_time = now + first_frame_timeout;
  if (!listeners_.empty())
    connection.unserved_position = unserved_addresses_.insert(unserved_addresses_.end(), address);
  const int value = connection.descriptor.get_value();
  set_socket_option(value, IPPROTO_TCP, TCP_NODELAY, 1);
  // Bounds the stale data that the kernel holds for a slow receiver.
  set_socket_option(value, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 64 << 10);
  update_epoll(get_descriptor(), EPOLL_CTL_ADD, value, EPOLLIN, &connection);
  return &connection;
}

void TcpTransport::remove_connection(Address address) {
  const auto connection = connections_.find(address);
  // A child process may hold a copy of the descriptor until its exec, so closing is not enough.
  update_epoll(get_descriptor(), EPOLL_CTL_DEL, connection->second.descriptor.get_value(), 0,
               nullptr);
  remove_from_unserved(connection->second);
  const Address prefix = get_source_prefix(address);
  SourceCounts& counts = connection_counts_[prefix];
  counts.served -= connection->second.is_served ? 1 : 0;
  if (--counts.total == 0) connection_counts_.erase(prefix);
  connections_.erase(connection);
}

bool TcpTransport::is_over_share(const Address& prefix) const {
  const SourceCounts* counts = find_value(connection_counts_, prefix);
  if (counts == nullptr) return false;
  const bool has_room = 4 * connections_.size() < 3 * max_connection_count_;
  return counts->total - (has_room ? counts->served : 0) >=
         std::max<std::size_t>(max_connection_count_ / 16, 4);
}

void TcpTransport::remove_from_unserved(Connection& connection) {
  if (const auto position = std::exchange(connection.unserved_position, std::nullopt))
    unserved_addresses_.erase(*position);
}

bool TcpTransport::read_frames(TimePoint now, Connection& connection,
                               const DatagramHandler& handle_datagram) {
  std::array<std::uint8_t, 64 << 10> buffer;  // NOLINT(*-member-init): recv fills it.
  const std::size_t pending_size = connection.input.size();
  std::ranges::copy(connection.input, buffer.begin());
  const ssize_t read_size = recv(connection.descriptor.get_value(), &buffer[pending_size],
                                 buffer.size() - pending_size, 0);
  if (read_size <= 0) return read_size < 0 && errno == EAGAIN;

  const ByteView bytes{buffer.data(), pending_size + static_cast<std::size_t>(read_size)};
  if (!std::exchange(connection.has_input, true) && buffer[0] > max_datagram_size >> 8) {
    if (create_filter_) connection.filter = create_filter_(buffer[0]);
    if (!connection.filter) return false;
    connection.filter->set_resume_handler(
        [this, tasks = filter_tasks_, address = connection.address] {
          tasks->post_task([this, address](TimePoint) { resumed_addresses_.push_back(address); });
        });
  }
  return connection.filter
             ? decode_frames(now, connection, bytes.subspan(pending_size), handle_datagram)
             : deliver_frames(now, connection, bytes, handle_datagram);
}

bool TcpTransport::decode_frames(TimePoint now, Connection& connection, ByteView bytes,
                                 const DatagramHandler& handle_datagram) {
  const bool is_open = filter_input(connection, bytes);
  return deliver_frames(now, connection, connection.input, handle_datagram) && is_open;
}

bool TcpTransport::deliver_frames(TimePoint now, Connection& connection, ByteView bytes,
                                  const DatagramHandler& handle_datagram) {
  ByteView remainder = bytes;
  while (remainder.size() >= frame_header_size) {
    const std::size_t size = read_big_endian<std::uint16_t>(remainder.data());
    if (size == 0 || size > max_datagram_size) return false;
    if (remainder.size() < frame_header_size + size) break;
    connection.expiry_time = now + idle_timeout;
    handle_datagram(connection.address, remainder.subspan(frame_header_size, size));
    remainder = remainder.subspan(frame_header_size + size);
  }
  connection.input = Bytes(remainder.begin(), remainder.end());
  return true;
}

bool TcpTransport::filter_input(Connection& connection, ByteView bytes) {
  Bytes reply;
  const bool is_open = connection.filter->decode_bytes(bytes, connection.input, reply);
  if (reply.empty()) return is_open;
  if (connection.output.size() > max_queue_size ||
      !reserve_upload_(reply.size() + connection.address.get_wire_overhead())) {
    return false;
  }
  append_bytes(connection.output, reply);
  return write_frames(connection) && is_open;
}

bool TcpTransport::write_frames(Connection& connection) {
  Bytes& output = connection.output;
  const int descriptor = connection.descriptor.get_value();
  const ssize_t sent_size = send(descriptor, output.data(), output.size(), MSG_NOSIGNAL);
  if (sent_size < 0 && errno != EAGAIN) return false;
  if (sent_size > 0) output.erase(output.begin(), output.begin() + sent_size);
  if (connection.is_blocked == output.empty()) {
    connection.is_blocked = !output.empty();
    update_epoll(get_descriptor(), EPOLL_CTL_MOD, descriptor,
                 connection.is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN, &connection);
  }
  return true;
}

void TcpTransport::queue_datagram(TimePoint now, const Address& destination, ByteView header,
                                  ByteView payload) {
  Connection* connection = nullptr;
  if (const auto entry = connections_.find(destination); entry != connections_.end()) {
    connection = &entry->second;
  } else if (listeners_.empty()) {
    connection = open_connection(now, destination);
  }
  const std::size_t size = header.size() + payload.size();
  if (connection == nullptr || size == 0 || size > max_datagram_size ||
      connection->output.size() + connection->unfiltered_output.size() + frame_header_size + size >
          max_queue_size) {
    ++dropped_count_;
    return;
  }
  if (has_packet_type(header, PacketType::sealed_reply) &&
      !std::exchange(connection->is_served, true)) {
    remove_from_unserved(*connection);
    ++connection_counts_[get_source_prefix(destination)].served;
  }
  Bytes& output = connection->filter ? connection->unfiltered_output : connection->output;
  if (output.empty()) unflushed_addresses_.push_back(destination);
  append_integer<std::uint16_t>(output, size);
  append_bytes(output, header);
  append_bytes(output, payload);
}

void TcpTransport::flush_datagrams() {
  for (const Address& address : unflushed_addresses_) {
    const auto entry = connections_.find(address);
    if (entry == connections_.end()) continue;
    Connection& connection = entry->second;
    if (connection.filter) {
      connection.filter->encode_bytes(std::exchange(connection.unfiltered_output, {}),
                                      connection.output);
    }
    if (!write_frames(connection)) remove_connection(address);
  }
  unflushed_addresses_.clear();
}

void TcpTransport::close_idle_connections(TimePoint now) {
  std::vector<Address> idle_addresses;
  for (const auto& [address, connection] : connections_) {
    if (connection.expiry_time <= now) idle_addresses.push_back(address);
  }
  for (const Address& address : idle_addresses) remove_connection(address);
  watch_listeners();
}

}  // namespace fogrelay::posix
