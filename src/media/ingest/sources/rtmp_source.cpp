// Accepts RTMP publishers, and remuxes their streams to MPEG-TS.
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <list>
#include <span>

#include "base/token_bucket.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/socket_address.h"
#include "media/containers/flv/flv_remuxer.h"
#include "media/ingest/rtmp/rtmp_session.h"
#include "media/ingest/sources/sender_filter.h"
#include "media/ingest/sources/source.h"

namespace fogrelay::ingest {
namespace {

// At either limit, a new connection replaces the most idle one of its kind.
constexpr std::size_t max_pending_count = 128;
constexpr std::size_t max_publisher_count = 8;
constexpr Duration publish_timeout = 10s;  // From the accept to the publish command.
constexpr Duration idle_timeout = 30s;
constexpr std::size_t read_buffer_size = 65536;

struct Connection {
  posix::FileDescriptor socket;  // Closed once the connection has ended.
  std::string name;
  RtmpSession session;
  TimePoint accept_time;
  TimePoint receive_time = infinite_past;
  containers::FlvRemuxer remuxer;
};

class RtmpSource final : public Source {
 public:
  explicit RtmpSource(const SourceUrl& url)
      : listener_(posix::check_system_call(socket(posix::get_address_family(url.address),
                                                  SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                           "cannot create a TCP socket for RTMP")),
        stream_key_(url.rtmp_stream_key),
        filter_(url) {
    std::ignore = containers::get_ffmpeg();  // A missing library is an error at the start.
    posix::set_socket_option(listener_.get_value(), SOL_SOCKET, SO_REUSEADDR, 1);
    posix::set_socket_option(listener_.get_value(), IPPROTO_TCP, TCP_NODELAY, 1);
    posix::bind_socket(listener_.get_value(), {url.address.ip, url.address.port, Transport::tcp});
    posix::check_system_call(listen(listener_.get_value(), SOMAXCONN), "cannot listen for RTMP");
  }

  void read_input(const std::stop_token& stop_token, ProgramSplitter& splitter) override {
    while (!stop_token.stop_requested()) {
      const std::vector<pollfd> events = wait_for_events();
      const TimePoint now = posix::get_monotonic_time();
      auto event = events.begin();
      for (Connection& connection : connections_) {
        if ((event++)->revents != 0) {
          receive_input(now, connection, splitter);
        }
      }
      if (event->revents != 0) {
        accept_connection(stop_token, now);
      }
      splitter.handle_timeout(now);
      close_idle_connections(now, splitter);
    }
  }

 private:
  // Returns an entry for each connection, and then one for the listener.
  [[nodiscard]] std::vector<pollfd> wait_for_events() const {
    std::vector<pollfd> events;
    for (const Connection& connection : connections_) {
      events.push_back({.fd = connection.socket.get_value(), .events = POLLIN});
    }
    events.push_back({.fd = listener_.get_value(), .events = POLLIN});
    poll(events.data(), events.size(), source_poll_interval.count());
    return events;
  }

  void accept_connection(const std::stop_token& stop_token, TimePoint now) {
    posix::SocketAddress peer{};
    socklen_t size = sizeof(peer);
    posix::FileDescriptor socket(
        accept4(listener_.get_value(), &peer.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) {
      sleep_until(stop_token, now + 5ms);  // After EMFILE, the listener stays readable.
      return;
    }
    const Address sender = posix::from_socket_address(peer, Transport::tcp);
    if (!filter_.accept_sender(now, sender)) return;
    connections_.push_back({.socket = std::move(socket),
                            .name = fmt::format("RTMP connection {} from {}", ++connection_count_,
                                                format_address(sender)),
                            .session = RtmpSession(stream_key_),
                            .accept_time = now});
  }

  void receive_input(TimePoint now, Connection& connection, ProgramSplitter& splitter) {
    const ssize_t size = recv(connection.socket.get_value(), buffer_.data(), buffer_.size(), 0);
    if (size <= 0) {
      if (size == 0 || errno != EAGAIN) {
        close_connection(connection, splitter);
      }
      return;
    }
    connection.receive_time = now;
    try {
      connection.session.receive_bytes(ByteView(buffer_).first(size));
      const Bytes packets = connection.remuxer.remux_bytes(connection.session.take_flv_bytes());
      if (!packets.empty()) {
        splitter.add_frames(now, connection.name, packets);
      }
      if (!send_reply(connection)) {
        throw std::runtime_error("it does not read the server's replies");
      }
    } catch (const std::runtime_error& error) {
      send_reply(connection);
      abort_connection(now, connection, error.what(), splitter);
    }
  }

  // Returns false if the socket's send buffer is full. The next recv reports any other error.
  static bool send_reply(Connection& connection) {
    const Bytes reply = connection.session.take_reply();
    if (reply.empty()) {
      return true;
    }
    const ssize_t size =
        send(connection.socket.get_value(), reply.data(), reply.size(), MSG_NOSIGNAL);
    return size == std::ssize(reply) || (size < 0 && errno != EAGAIN);
  }

  static std::optional<std::string> explain_timeout(TimePoint now, const Connection& connection) {
    const TimePoint active_time = std::max(connection.accept_time, connection.receive_time);
    if (now - active_time > idle_timeout) {
      return fmt::format("it sent nothing for {:.0f} s", to_seconds(now - active_time));
    }
    if (!connection.session.is_publishing() && now - connection.accept_time > publish_timeout) {
      return fmt::format("it did not publish within {} s", publish_timeout / 1s);
    }
    return std::nullopt;
  }

  void close_idle_connections(TimePoint now, ProgramSplitter& splitter) {
    std::vector<Connection*> pending_connections;
    std::vector<Connection*> publishers;
    connections_.remove_if(
        [](const Connection& connection) { return !connection.socket.is_open(); });
    for (Connection& connection : connections_) {
      if (const auto reason = explain_timeout(now, connection)) {
        abort_connection(now, connection, *reason, splitter);
      } else {
        (connection.session.is_publishing() ? publishers : pending_connections)
            .push_back(&connection);
      }
    }
    const auto enforce_limit = [&](const std::vector<Connection*>& group, std::size_t max_count) {
      if (group.size() > max_count) {
        // Of equal ranks, the oldest. The newest connection has had no time to send.
        Connection* idle_connection = std::ranges::min(
            std::span(group).first(group.size() - 1), {}, [&](const Connection* connection) {
              return std::pair(splitter.get_eviction_rank(connection->name),
                               connection->receive_time > infinite_past);
            });
        abort_connection(now, *idle_connection,
                         fmt::format("it is the most idle of {} connections", group.size()),
                         splitter);
      }
    };
    enforce_limit(pending_connections, max_pending_count);
    enforce_limit(publishers, max_publisher_count);
  }

  void abort_connection(TimePoint now, Connection& connection, std::string_view reason,
                        ProgramSplitter& splitter) {
    if (log_limit_.try_consume_tokens(now, 1)) {
      spdlog::error("{} is closed: {}", connection.name, reason);
    }
    close_connection(connection, splitter);
  }

  static void close_connection(Connection& connection, ProgramSplitter& splitter) {
    splitter.remove_sender(connection.name);
    connection.socket = {};
  }

  posix::FileDescriptor listener_;
  std::string stream_key_;
  SenderFilter filter_;
  std::list<Connection> connections_;  // Oldest first.
  Bytes buffer_ = Bytes(read_buffer_size);
  TokenBucket log_limit_{2, 20};  // Messages per second, and their burst.
  std::uint64_t connection_count_ = 0;
};

}  // namespace

std::unique_ptr<Source> open_rtmp_source(const SourceUrl& url) {
  return std::make_unique<RtmpSource>(url);
}

}  // namespace fogrelay::ingest
