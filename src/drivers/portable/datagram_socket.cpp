#include "drivers/portable/datagram_socket.h"

#include <boost/asio/ip/v6_only.hpp>

namespace fogrelay::portable {
namespace {

using asio::ip::udp;

constexpr int receive_buffer_size = 2 << 20;
constexpr Duration silence_timeout = 10s;

// Windows reports an ICMP error or an oversized datagram as the result of a receive call.
bool is_datagram_error(const ErrorCode& error) {
  return error == asio::error::connection_refused || error == asio::error::connection_reset ||
         error == asio::error::network_reset || error == asio::error::message_size ||
         error == asio::error::interrupted;
}

#ifdef _WIN32
std::size_t receive_message(udp::socket& socket, MutableByteView buffer, udp::endpoint& source,
                            std::optional<Duration>& /*arrival_wall_time*/, ErrorCode& error) {
  return socket.receive_from(asio::buffer(buffer.data(), buffer.size()), source, 0, error);
}
#else
// Asio does not return control messages.
std::size_t receive_message(udp::socket& socket, MutableByteView buffer, udp::endpoint& source,
                            std::optional<Duration>& arrival_wall_time, ErrorCode& error) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control{};
  msghdr message{};
  message.msg_name = source.data();
  message.msg_namelen = source.capacity();
  message.msg_iov = &vector;
  message.msg_iovlen = 1;
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  const ssize_t size = recvmsg(socket.native_handle(), &message, MSG_DONTWAIT);
  error.assign(size < 0 ? errno : 0, boost::system::system_category());
  if (error) return 0;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      header != nullptr && header->cmsg_type == SCM_TIMESTAMP) {
    timeval time{};
    std::memcpy(&time, CMSG_DATA(header), sizeof(time));
    arrival_wall_time = std::chrono::seconds{time.tv_sec} + Duration{time.tv_usec};
  }
  return static_cast<std::size_t>(size);
}
#endif

}  // namespace

DatagramSocket::DatagramSocket(asio::io_context& context)
#ifdef _WIN32
    : socket_(context) {
#else
    : watcher_(context), socket_(idle_context_) {
#endif
  if (const ErrorCode error = open_socket())
    throw std::runtime_error("cannot open a UDP socket: " + error.message());
}

ErrorCode DatagramSocket::open_socket() {
  ErrorCode error;
  socket_.close(error);
  socket_.open(udp::v6(), error);
  is_dual_stack_ = !error;
  is_dual_stack_ ? socket_.set_option(asio::ip::v6_only(false), error)
                 : socket_.open(udp::v4(), error);
  if (!error) socket_.bind({is_dual_stack_ ? udp::v6() : udp::v4(), 0}, error);
  if (!error) socket_.non_blocking(true, error);
  ErrorCode ignored_error;  // The system's limit can be lower.
  socket_.set_option(udp::socket::receive_buffer_size(receive_buffer_size), ignored_error);
#ifndef _WIN32
  const int is_enabled = 1;
  setsockopt(socket_.native_handle(), SOL_SOCKET, SO_TIMESTAMP, &is_enabled, sizeof(is_enabled));
#endif
  has_failed_ = error.failed();
  return error;
}

void DatagramSocket::repair_socket(TimePoint now) {
  silence_.record_counts(now, sent_count_, received_count_);
  if (!has_failed_ &&
      (!silence_.is_silent(now, silence_timeout) || now < repair_time_ + silence_timeout)) {
    return;
  }
  repair_time_ = now;
  set_watched(false);
  open_socket();
}

void DatagramSocket::send_datagram(const Address& destination, ByteView header, ByteView payload) {
  const std::array buffers{asio::buffer(header.data(), header.size()),
                           asio::buffer(payload.data(), payload.size())};
  ErrorCode error;
  socket_.send_to(buffers, to_endpoint<udp>(destination, is_dual_stack_), 0, error);
  ++sent_count_;
  has_failed_ |= error == asio::error::broken_pipe;
}

std::optional<Datagram> DatagramSocket::receive_datagram() {
  while (!has_failed_) {
    udp::endpoint source;
    std::optional<Duration> wall_time;
    ErrorCode error;
    const std::size_t size = receive_message(socket_, buffer_, source, wall_time, error);
    if (error == asio::error::would_block) break;
    if (!error && size <= max_datagram_size) {
      ++received_count_;
      return Datagram{to_address(source), {buffer_.data(), size}, wall_time};
    }
    has_failed_ = error && !is_datagram_error(error);
  }
  return std::nullopt;
}

void DatagramSocket::set_watched(bool is_watched) {
  is_watched = is_watched && !has_failed_;
#ifdef _WIN32
  auto& watcher = socket_;
#else
  auto& watcher = watcher_;
  if (is_watched && !watcher.is_open()) watcher.assign(socket_.native_handle());
  if (!is_watched && watcher.is_open()) watcher.release();
#endif
  if (is_watched && !std::exchange(is_waiting_, true)) {
    watcher.async_wait(watcher.wait_read, [this](ErrorCode /*error*/) { is_waiting_ = false; });
  }
}

}  // namespace fogrelay::portable
