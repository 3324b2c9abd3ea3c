#include "drivers/http/server_socket.h"

#include <netinet/tcp.h>
#include <poll.h>

#include "drivers/posix/clock.h"
#include "drivers/posix/socket_address.h"

namespace fogrelay::http {
namespace {

// Keeps a stalled reader's backlog in the OutputQueue, where it can be discarded.
constexpr int max_unsent_socket_bytes = 32768;

}  // namespace

void SocketTable::add_socket(ServerSocket& socket) {
  const auto source = source_counts_.try_emplace(socket.get_source()).first;
  ++source->second;
  sockets_.emplace(&socket, source);
}

void SocketTable::remove_socket(ServerSocket& socket) {
  const auto entry = sockets_.extract(&socket);
  if (entry && --entry.mapped()->second == 0) source_counts_.erase(entry.mapped());
}

bool SocketTable::evict_waiting_socket() {
  const auto victim = std::ranges::min_element(sockets_, {}, [](const auto& entry) {
    const std::optional<TimePoint> time = entry.first->get_wait_start_time();
    return std::tuple{!time, -static_cast<std::ptrdiff_t>(entry.second->second), time};
  });
  if (victim == sockets_.end() || !victim->first->get_wait_start_time()) return false;
  victim->first->close();
  return true;
}

ServerSocket::ServerSocket(asio::ip::tcp::socket socket, SocketTable& table)
    : socket_(std::move(socket)), timer_(socket_.get_executor()), table_(table) {
  ErrorCode ignored_error;
  const asio::ip::tcp::endpoint endpoint = socket_.remote_endpoint(ignored_error);
  client_address_ = posix::from_socket_address(*endpoint.data(), Transport::tcp);
  table_.add_socket(*this);
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), ignored_error);
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &max_unsent_socket_bytes,
             sizeof(max_unsent_socket_bytes));
}

void ServerSocket::start_tls(asio::ssl::context& context,
                             std::function<void(ErrorCode)> handle_handshake) {
  tls_stream_.emplace(socket_, context)
      .async_handshake(asio::ssl::stream_base::server, std::move(handle_handshake));
}

void ServerSocket::close_after(Duration timeout, bool awaits_client) {
  if (!socket_.is_open()) {
    return;
  }
  wait_start_time_ = awaits_client ? std::optional{posix::get_monotonic_time()} : std::nullopt;
  timer_.expires_after(timeout);
  timer_.async_wait([self = shared_from_this()](ErrorCode error) {
    if (!error && self->timer_.expiry() <= asio::steady_timer::clock_type::now()) {
      self->close();
    }
  });
}

void ServerSocket::cancel_timeout() {
  wait_start_time_.reset();
  timer_.cancel();
}

Address ServerSocket::get_source() const {
  Address source{.ip = client_address_.ip};
  if (!source.is_ipv4()) std::fill(source.ip.begin() + 8, source.ip.end(), 0);
  return source;
}

void ServerSocket::set_reset_on_close(bool is_enabled) {
  ErrorCode ignored_error;
  std::ignore = socket_.set_option(asio::socket_base::linger(is_enabled, 0), ignored_error);
}

void ServerSocket::shut_down_sending() {
  set_reset_on_close(false);
  ErrorCode ignored_error;
  std::ignore = socket_.shutdown(asio::ip::tcp::socket::shutdown_send, ignored_error);
}

bool ServerSocket::has_peer_closed() {
  pollfd entry{.fd = socket_.native_handle(), .events = POLLRDHUP, .revents = 0};
  return !socket_.is_open() || poll(&entry, 1, 0) > 0;
}

void ServerSocket::close() {
  if (socket_.is_open()) {
    ErrorCode ignored_error;
    std::ignore = socket_.close(ignored_error);
    timer_.cancel();
    table_.remove_socket(*this);
  }
}

}  // namespace fogrelay::http
