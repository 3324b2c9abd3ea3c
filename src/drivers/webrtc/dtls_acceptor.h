// A node's DTLS handshakes in progress. It runs the key exchanges on another thread, so that they
// do not delay the stream.
#pragma once

#include <functional>
#include <future>
#include <list>
#include <unordered_map>

#include "base/address.h"
#include "drivers/webrtc/dtls_handshake.h"

namespace fogrelay::webrtc {

using HandshakeTask = std::packaged_task<std::optional<DtlsSession>()>;
// Runs a task, at once or on another thread.
using Executor = std::function<void(HandshakeTask task)>;

// The thread has the lowest priority, and starts with the first task. Copies of the result share
// it.
[[nodiscard]] Executor create_worker_thread();

class AcceptorListener {
 public:
  virtual ~AcceptorListener() = default;
  virtual void send_handshake(TimePoint now, const Address& peer, ByteView datagram) = 0;
  // The session's last flight has been sent, but may be lost. `rtt` is an upper bound.
  virtual void add_connection(TimePoint now, const Address& peer, DtlsSession session,
                              Duration rtt) = 0;
};

// A cookie costs a round trip, so a hello that is larger than its answer needs none, as long as few
// such handshakes are in progress. They have a limit of their own, and cannot displace the others.
class DtlsAcceptor {
 public:
  static constexpr Duration handshake_timeout = 5s;
  static constexpr Duration cookie_interval = 10s;  // A cookie is valid for one or two.
  // No handshake starts while another has waited this long for the thread. A longer wait would
  // make the browsers repeat their flights.
  static constexpr Duration max_task_delay = 20ms;

  // `max_handshake_count` applies to those with a cookie. One source prefix may hold a quarter of
  // it, and a further quarter may start without a cookie. `listener` must outlive *this.
  DtlsAcceptor(std::size_t max_handshake_count, Executor execute_task, bool prefers_gcm,
               AcceptorListener& listener);

  // For every record but application data. Returns false if it has answered or refused a hello. The
  // caller must then drop the rest of the datagram, so that one datagram gets one reply.
  [[nodiscard]] bool handle_record(TimePoint now, const Address& source, const DtlsRecord& record);
  // Takes the results of the thread.
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return poll_time_; }
  void remove_expired(TimePoint now);

  [[nodiscard]] std::size_t get_handshake_count() const { return handshakes_.size(); }
  [[nodiscard]] std::uint64_t get_refused_count() const { return refused_count_; }
  [[nodiscard]] std::uint64_t get_cookie_count() const { return cookie_count_; }

 private:
  enum class State : std::uint8_t {
    receiving,
    computing,  // A task refers to the handshake, so it must not be removed.
    failed,     // It keeps its slot until it expires, which limits the tasks of spoofed addresses.
  };
  struct Handshake {
    TimePoint start_time;
    bool has_cookie = false;
    State state = State::receiving;
    HelloAssembler hello{0};
    std::optional<DtlsHandshake> dtls;  // From the whole hello on.
    std::uint32_t task_count = 0;
    TimePoint answer_time;  // When the hello flight last left.
  };
  struct Task {
    Address peer;
    TimePoint start_time;
    std::future<std::optional<DtlsSession>> session;
  };
  using HandshakeTable = std::unordered_map<Address, Handshake>;

  [[nodiscard]] std::array<std::uint8_t, 8> make_cookie(TimePoint time, const Address& peer) const;
  // Handles the first fragment of a hello. Returns false if it needs a cookie or a limit is
  // reached.
  [[nodiscard]] bool admit_hello(TimePoint now, const Address& source,
                                 const HelloFragment& fragment, ByteView cookie);
  [[nodiscard]] bool try_start_handshake(const Address& source, bool has_cookie);
  void finish_task(TimePoint now, Task& task);
  HandshakeTable::iterator remove_handshake(HandshakeTable::iterator entry);

  std::size_t max_handshake_count_;
  Executor execute_task_;
  bool prefers_gcm_;
  AcceptorListener& listener_;
  Key256 cookie_key_;
  ExchangeKey exchange_key_ = ExchangeKey::generate_key();
  HandshakeTable handshakes_;
  std::size_t cookieless_count_ = 0;
  // Until then every hello needs a cookie. A client must not get both answers to a repeated hello.
  TimePoint cookie_demand_end_time_ = infinite_past;
  // Of the handshakes with a cookie, by get_source_prefix.
  std::unordered_map<Address, std::size_t> source_counts_;
  std::list<Task> tasks_;  // The oldest first.
  TimePoint poll_time_ = infinite_future;
  std::uint64_t refused_count_ = 0;
  std::uint64_t cookie_count_ = 0;
};

}  // namespace fogrelay::webrtc
