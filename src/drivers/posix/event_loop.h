// The real driver of one Node: sockets, the clock, and calls from other threads.
//
//   EventLoop loop({.bind_address = address});
//   const auto edge = create_edge(config, loop.get_network(), get_monotonic_time());
//   loop.stop_on_signals();
//   loop.run_node(*edge);
//
// To intercept traffic, give the role a Network that wraps get_network(), and give run_node a
// Node that wraps the role.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <stdexcept>

#include "base/input_decoder.h"
#include "base/node_proxy.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/input_shedder.h"
#include "drivers/posix/silence_monitor.h"
#include "drivers/posix/socket_group.h"
#include "drivers/posix/stream_filter.h"
#include "drivers/posix/udp_socket.h"

namespace fogrelay::posix {

inline constexpr std::size_t origin_fan_out_thread_count = 4;  // The default.

enum class TcpMode : std::uint8_t {
  disabled,  // Datagrams to Transport::tcp addresses are dropped.
  listen,    // Edges: accept connections on the UDP port's number.
  connect,   // Players: connect at the first datagram to an address.
};

struct EventLoopOptions {
  Address bind_address = Address::from_ipv4(0x7f000001, 0);
  UdpSocketOptions socket_options;
  TcpMode tcp_mode = TcpMode::disabled;
  std::size_t max_tcp_connection_count = 4096;
  StreamFilterFactory create_stream_filter;  // Optional, with TcpMode::listen.
  // With TcpMode::listen: a further TCP port, or 0. If it cannot be bound, the loop logs that.
  std::uint16_t web_port = 0;
  // Schedulers: the port for Network::send_from_alternate_port. 0 selects a free one.
  std::optional<std::uint16_t> alternate_port;
  // Further threads that make UDP send calls; see ParallelSender. They raise the rate that one node
  // can send, and cost memory and wake-ups, so they are off unless the node sends gigabits. See
  // journal/data-plane-speed.md and journal/origin-fan-out.md.
  std::size_t send_thread_count = 0;
  // Limits the threads to Network::send_in_parallel, so that datagrams are never reordered.
  bool keeps_send_order = false;
  // With it and send_thread_count, those threads also read the packets of clients; see InputShard.
  // That lets a node's input scale with its cores, and delays it by up to 2 ms. It needs
  // set_input_filters. See journal/edge-threads.md.
  ClientPacketTest is_client_packet;
  BacklogTolerance get_backlog_tolerance;  // Optional; see InputShedder.
  // Homes: moves to another free port while no UDP arrives, because the node's own retries keep a
  // stale NAT mapping alive. It needs port 0 in bind_address, and no further threads.
  bool replaces_silent_socket = false;
  std::shared_ptr<SilenceMonitor> input_silence;  // Optional. It covers UDP and TCP.
};

class EventLoop {
 public:
  // Runs on the loop's thread, where it may call the node.
  using Task = std::function<void(TimePoint now)>;

  // Binds the sockets. Throws std::system_error, naming the address.
  explicit EventLoop(const EventLoopOptions& options);
  ~EventLoop();

  [[nodiscard]] Network& get_network();
  [[nodiscard]] const Address& get_local_address() const;
  // How long the deferred datagram that the node is handling has waited. Otherwise zero.
  [[nodiscard]] Duration get_input_age() const;
  // How long the node has been reading without emptying its input queue. For the node's thread.
  [[nodiscard]] Duration get_backlog_duration() const;

  // Drives `node` on the calling thread until request_stop(), then calls Node::shut_down. Call it
  // once. An exception from the node or a task propagates.
  void run_node(Node& node);

  // Thread-safe, also before and after run_node.
  void request_stop();
  // Thread-safe. Tasks run in order. Once run_node has ended, tasks are discarded.
  void post(Task task);
  // Thread-safe, but not for the loop's own thread. Runs `function(now)` on the loop's thread and
  // returns its result or rethrows its exception. Throws std::runtime_error if the loop has ended
  // or does not start the call within `timeout`; `function` then never runs.
  template <typename Function>
  auto call(Function function, Duration timeout = 2s) {
    std::packaged_task<std::invoke_result_t<Function, TimePoint>(TimePoint)> task{
        std::move(function)};
    auto result = task.get_future();
    run_and_wait([&task](TimePoint now) { task(now); }, timeout);
    return result.get();
  }

  // The rest is for the loop's thread, or before run_node.

  // A datagram that the kernel refuses is lost, as on any Network.
  void send_with_hop_limit(const Address& destination, ByteView datagram, int hop_limit);
  // One network for each input filter's own datagrams.
  [[nodiscard]] std::vector<Network*> list_filter_networks();
  // UDP input passes through a filter on its way to the node, except what is_client_packet excludes
  // from the threads. `filters` corresponds to list_filter_networks. Call it before run_node, which
  // sets their role. They must outlive run_node.
  void set_input_filters(std::vector<NodeProxy*> filters);
  // The threads pass the filters' output to `decoder`, which must outlive run_node.
  void set_input_decoder(InputDecoder& decoder);
  // SIGINT and SIGTERM call request_stop(). For one loop per process.
  void stop_on_signals();
  void add_periodic_task(Duration interval, Task task);
  // Runs `task` while `descriptor` is readable. The descriptor must outlive run_node.
  void watch_descriptor(int descriptor, Task task);
  void add_metric_source(std::function<void(MetricSink& sink)> collect_metrics);
  // The driver's own counters, and those of each added source.
  void collect_metrics(MetricSink& sink) const;

 private:
  void run_and_wait(const Task& task, Duration timeout);

  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fogrelay::posix
