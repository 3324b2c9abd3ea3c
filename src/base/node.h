// The boundary between a role's state machine and the driver that runs it.
#pragma once

#include <concepts>
#include <functional>
#include <optional>
#include <string_view>

#include "base/address.h"
#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::inline base {

// No role sends a larger datagram.
inline constexpr std::size_t max_datagram_size = 1472;

enum class Direction : std::uint8_t { sent, received };

// How bytes count against a node's upload limit.
enum class TrafficClass : std::uint8_t {
  unauthenticated,  // A reply to a peer that the node has not accepted.
  control,          // Dropped if the node is far over its limit.
  stream,           // Never dropped: paced stripes, or bytes of a TCP connection.
};

class Network;
using SendTask = std::function<void(std::size_t index, Network& network)>;
using BackgroundTask = std::function<void(Network& network)>;

// By `time`, everything that the node has sent had left, except `unsent_size` wire bytes.
struct SendProgress {
  TimePoint time;
  std::uint64_t unsent_size = 0;
  // The sending threads are behind, so the node's thread had to help with the latest task.
  bool is_backlogged = false;
};

// In the terms of RFC 4787.
struct NatBehavior {
  bool has_dependent_mapping = false;  // A socket gets another public port for each destination.
  bool filters_by_port = false;

  bool operator==(const NatBehavior&) const = default;
};

// Implementations must not re-enter the node.
class Network {
 public:
  virtual ~Network() = default;
  // Sends `header` followed by `payload` as one datagram. Both are valid only during the call.
  virtual void send(const Address& destination, ByteView header, ByteView payload) = 0;
  // Calls `task` for each index below `task_count`, possibly on several threads at once, and
  // returns when all have ended. A task may only read shared state and send UDP on the network it
  // is given.
  virtual void send_in_parallel(std::size_t task_count, const SendTask& task) {
    for (std::size_t index = 0; index < task_count; ++index) task(index, *this);
  }
  // Calls `task`, possibly later and on another thread. It must own what it reads, and send exactly
  // `wire_size` wire bytes of UDP on the network it is given.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override keeps the task.
  virtual void send_in_background(std::size_t /*wire_size*/, BackgroundTask task) { task(*this); }
  // Sends from the same IP address and another port, which reveals a NAT's filtering behaviour.
  // Only schedulers call it.
  virtual void send_from_alternate_port(const Address& /*destination*/, ByteView /*datagram*/) {}
  // The largest datagram that the driver's transport carries to `destination`.
  [[nodiscard]] virtual std::size_t get_datagram_limit(const Address& /*destination*/) const {
    return max_datagram_size;
  }
  // The next five are for a browser, whose driver opens a socket and a connection for each
  // destination at the first datagram to it.
  [[nodiscard]] virtual bool has_socket_per_peer() const { return false; }
  // False if a datagram to `destination` would wait for the driver's handshake.
  [[nodiscard]] virtual bool is_connected(const Address& /*destination*/) const { return true; }
  // True once `destination` has answered the first packet of that handshake.
  [[nodiscard]] virtual bool is_reachable(const Address& /*destination*/) const { return true; }
  // A new socket for `fog_node` presents `token` to `scheduler`, which asks the node to punch a
  // hole for it.
  virtual void request_introduction(const Address& /*fog_node*/, const Address& /*scheduler*/,
                                    ByteView /*token*/) {}
  // The latest result. Starts a probe of the two servers if none is known, or it may be outdated.
  [[nodiscard]] virtual std::optional<NatBehavior> detect_nat(const Address& /*edge*/,
                                                              const Address& /*scheduler*/) {
    return std::nullopt;
  }
  // nullopt if datagrams leave at the `now` at which they are sent, as in a simulation.
  [[nodiscard]] virtual std::optional<SendProgress> get_send_progress() const {
    return std::nullopt;
  }
  // Receives the plaintext of each control message as it is sent or accepted, so that a test
  // harness can record encrypted traffic. Production drivers ignore it.
  virtual void trace_message(Direction /*direction*/, const Address& /*peer*/,
                             ByteView /*plaintext*/) {}
  // The same for each key that authenticates the stripe packets of `peer`.
  virtual void trace_stripe_key(const Address& /*peer*/, const Key128& /*key*/) {}
};

using MetricLabels = std::vector<std::pair<std::string, std::string>>;  // Names and values.

class MetricSink {
 public:
  virtual ~MetricSink() = default;
  // `name` is a Prometheus name without the "fogrelay_" prefix. A name that ends in "_total" is
  // a counter; any other is a gauge.
  virtual void add_metric(std::string_view name, std::string_view help, double value) = 0;
  // Adds one of several series of `name`.
  virtual void add_labeled_metric(std::string_view name, std::string_view help,
                                  const MetricLabels& /*labels*/, double value) {
    add_metric(name, help, value);
  }
  void add_count(std::string_view name, std::string_view help, std::integral auto count) {
    add_metric(name, help, static_cast<double>(count));
  }
};

// A state machine without I/O. It is single-threaded, and `now` must not decrease.
class Node {
 public:
  virtual ~Node() = default;
  virtual void handle_datagram(TimePoint now, const Address& source, ByteView datagram) = 0;
  // Harmless before get_next_timeout().
  virtual void handle_timeout(TimePoint now) = 0;
  // The process was stopped or starved, and has missed a timeout: it last ran `pause_duration`
  // before `now`. Precedes every other call with this `now`, and the input that queued meanwhile.
  virtual void handle_resume(TimePoint /*now*/, Duration /*pause_duration*/) {}
  // Takes constant time. Any non-const call may change the result, also to a time in the past.
  [[nodiscard]] virtual TimePoint get_next_timeout() const = 0;
  // True if the driver may hold datagrams back until get_next_timeout(), which saves a wake-up for
  // each. The node bounds that wait. Takes constant time.
  [[nodiscard]] virtual bool can_defer_input() const { return false; }
  // Counts `wire_size` bytes of the driver's own against the node's upload limit. If it returns
  // false, the driver must not send them.
  virtual bool reserve_upload(TimePoint /*now*/, std::size_t /*wire_size*/, TrafficClass /*kind*/) {
    return true;
  }
  // Tells the node's peers that it leaves. The driver makes no further call.
  virtual void shut_down(TimePoint now) = 0;
  [[nodiscard]] virtual bool is_ready() const = 0;
  virtual void collect_metrics(MetricSink& sink) const = 0;
};

}  // namespace fogrelay::inline base
