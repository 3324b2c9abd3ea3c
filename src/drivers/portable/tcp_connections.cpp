#include "drivers/portable/tcp_connections.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

#include "base/byte_writer.h"
#include "drivers/portable/clock.h"

namespace fogrelay::portable {
namespace {

using asio::ip::tcp;

constexpr std::size_t frame_header_size = 2;
constexpr std::size_t max_queue_size = 256 << 10;
constexpr std::size_t read_buffer_size = 64 << 10;
constexpr Duration first_frame_timeout = 3s;
constexpr Duration idle_timeout = 10s;

}  // namespace

class TcpConnections::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(TcpConnections& owner, const Address& address)
      : owner_(owner), address_(address), socket_(owner.context_) {}

  void connect_socket() {
    socket_.async_connect(to_endpoint<tcp>(address_), [self = shared_from_this()](ErrorCode error) {
      if (!error) self->socket_.set_option(tcp::no_delay(true), error);
      if (error) return self->close_socket();
      self->write_frames();
      self->read_frames();
    });
  }

  void queue_datagram(ByteView header, ByteView payload) {
    if (queue_.size() > max_queue_size) return;
    append_bytes(queue_, to_big_endian(static_cast<std::uint16_t>(header.size() + payload.size())));
    append_bytes(queue_, header);
    append_bytes(queue_, payload);
    if (!is_busy_) write_frames();
  }

  void close_socket() {
    ErrorCode ignored_error;
    socket_.close(ignored_error);
  }
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] TimePoint get_expiry_time() const { return expiry_time_; }

 private:
  void write_frames() {
    output_ = std::exchange(queue_, {});
    is_busy_ = !output_.empty();
    if (!is_busy_) return;
    asio::async_write(socket_, asio::buffer(output_),
                      [self = shared_from_this()](ErrorCode error, std::size_t /*size*/) {
                        error ? self->close_socket() : self->write_frames();
                      });
  }

  void read_frames() {
    socket_.async_read_some(asio::buffer(input_) + input_size_,
                            [self = shared_from_this()](ErrorCode error, std::size_t size) {
                              !error && self->deliver_frames(size) ? self->read_frames()
                                                                   : self->close_socket();
                            });
  }

  // Returns false if a frame exceeds max_datagram_size.
  bool deliver_frames(std::size_t received_size) {
    ByteView unread{input_.data(), input_size_ + received_size};
    while (unread.size() >= frame_header_size) {
      const std::size_t size = read_big_endian<std::uint16_t>(unread.data());
      if (size > max_datagram_size) return false;
      if (unread.size() < frame_header_size + size) break;
      owner_.handle_datagram_(address_, unread.subspan(frame_header_size, size));
      unread = unread.subspan(frame_header_size + size);
    }
    std::memmove(input_.data(), unread.data(), unread.size());
    input_size_ = unread.size();
    expiry_time_ = get_monotonic_time() + idle_timeout;
    return true;
  }

  TcpConnections& owner_;
  Address address_;
  tcp::socket socket_;
  TimePoint expiry_time_ = get_monotonic_time() + first_frame_timeout;
  Bytes input_ = Bytes(read_buffer_size);
  std::size_t input_size_ = 0;
  Bytes queue_;
  Bytes output_;
  bool is_busy_ = true;  // Connecting or writing.
};

void TcpConnections::send_datagram(const Address& destination, ByteView header, ByteView payload) {
  std::shared_ptr<Connection>& connection = connections_[destination];
  if (!connection || !connection->is_open()) {
    connection = std::make_shared<Connection>(*this, destination);
    connection->connect_socket();
  }
  connection->queue_datagram(header, payload);
}

void TcpConnections::close_idle_connections(TimePoint now) {
  for (const auto& [address, connection] : connections_) {
    if (now >= connection->get_expiry_time()) connection->close_socket();
  }
  std::erase_if(connections_, [](const auto& entry) { return !entry.second->is_open(); });
}

}  // namespace fogrelay::portable
