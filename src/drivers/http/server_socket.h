// An accepted connection, with or without TLS, and its timeout.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <map>
#include <optional>

#include "base/address.h"
#include "base/units.h"

namespace fogrelay::http {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

class ServerSocket;

// The open connections of a server.
class SocketTable {
 public:
  void add_socket(ServerSocket& socket);
  void remove_socket(ServerSocket& socket);
  // Closes one connection that waits for its client: among those of the source with the most
  // connections, the one that has waited longest. Returns false if none waits.
  bool evict_waiting_socket();
  [[nodiscard]] std::size_t get_size() const { return sockets_.size(); }

 private:
  using SourceCounts = std::map<Address, std::size_t>;
  SourceCounts source_counts_;
  std::map<ServerSocket*, SourceCounts::iterator> sockets_;
};

// An AsyncReadStream and AsyncWriteStream of Asio.
class ServerSocket : public std::enable_shared_from_this<ServerSocket> {
 public:
  using executor_type = asio::any_io_executor;

  // `table` lists this connection until close(), and must outlive it.
  ServerSocket(asio::ip::tcp::socket socket, SocketTable& table);
  ~ServerSocket() { table_.remove_socket(*this); }
  ServerSocket(const ServerSocket&) = delete;
  ServerSocket& operator=(const ServerSocket&) = delete;

  void start_tls(asio::ssl::context& context, std::function<void(ErrorCode)> handle_handshake);

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    tls_stream_ ? tls_stream_->async_read_some(buffers, std::forward<Handler>(handler))
                : socket_.async_read_some(buffers, std::forward<Handler>(handler));
  }
  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    tls_stream_ ? tls_stream_->async_write_some(buffers, std::forward<Handler>(handler))
                : socket_.async_write_some(buffers, std::forward<Handler>(handler));
  }
  [[nodiscard]] executor_type get_executor() { return socket_.get_executor(); }

  // Replaces the previous timeout. If `awaits_client`, the connection may be evicted until then.
  void close_after(Duration timeout, bool awaits_client = true);
  void cancel_timeout();
  // While this is enabled, close() and the end of the process reset the connection.
  void set_reset_on_close(bool is_enabled);
  void shut_down_sending();  // Disables the reset.
  void close();
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] bool has_peer_closed();  // Also true after close().
  // Unset unless the connection waits for its client.
  [[nodiscard]] std::optional<TimePoint> get_wait_start_time() const { return wait_start_time_; }
  [[nodiscard]] const Address& get_client_address() const { return client_address_; }
  // The client's IPv4 address or IPv6 /64 prefix.
  [[nodiscard]] Address get_source() const;

 private:
  asio::ip::tcp::socket socket_;
  std::optional<boost::beast::ssl_stream<asio::ip::tcp::socket&>> tls_stream_;
  asio::steady_timer timer_;
  SocketTable& table_;
  Address client_address_;
  std::optional<TimePoint> wait_start_time_;
};

}  // namespace fogrelay::http
