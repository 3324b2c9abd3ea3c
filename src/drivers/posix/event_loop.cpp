#include "drivers/posix/event_loop.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <list>

#include "base/address_scope.h"
#include "base/input_deferral.h"
#include "base/pause_detector.h"
#include "base/warning_log.h"
#include "drivers/posix/called_addresses.h"
#include "drivers/posix/descriptor_limit.h"
#include "drivers/posix/parallel_sender.h"
#include "drivers/posix/send_error_monitor.h"
#include "drivers/posix/task_queue.h"
#include "drivers/posix/tcp_transport.h"

namespace fogrelay::posix {
namespace {

std::atomic<EventLoop*> signalled_loop = nullptr;

void handle_stop_signal(int /*signal_number*/) {
  const int saved_errno = errno;
  if (EventLoop* loop = signalled_loop.load()) loop->request_stop();
  errno = saved_errno;
}

// A node gets its queued datagrams before its timeout, so that it does not take a peer for dead
// after its own pause. Under a flood the queue never empties, so the time is limited: to the
// minimum normally, and to the length of the pause after one.
constexpr Duration min_receive_duration = 2ms;
constexpr Duration max_receive_duration = 200ms;
// After a later wake-up, a node must see the present time before it acts on deferred datagrams.
constexpr Duration max_deferral_lateness = 12ms;
// While input shards deliver, the loop polls them at this interval, which saves their wake-ups.
constexpr Duration shard_poll_interval = 500us;
constexpr Duration first_replacement_delay = 10s;
constexpr Duration max_replacement_delay = 40s;

}  // namespace

class EventLoop::Implementation final : public Network {
 public:
  explicit Implementation(const EventLoopOptions& options)
      : shedder_(options.get_backlog_tolerance),
        create_stream_filter_(options.create_stream_filter),
        is_client_packet_(options.is_client_packet),
        sends_in_background_(options.send_thread_count > 0 && !options.keeps_send_order) {
    if (options.tcp_mode == TcpMode::listen) {
      tcp_.emplace(fit_connection_count(options.max_tcp_connection_count));
    } else if (options.tcp_mode != TcpMode::disabled) {
      tcp_.emplace(options.max_tcp_connection_count);
    }
    bind_sockets(options);
    const auto create_shard = [&](const UdpSocket& socket) -> InputShard& {
      return shards_.emplace_back(socket, options.get_backlog_tolerance, [this] {
        if (awaits_shards_ && awaits_shards_.exchange(false)) task_queue_.wake_consumer();
      });
    };
    if (options.send_thread_count > 0) {
      parallel_sender_.emplace(*socket_, options.send_thread_count,
                               ShardingOptions{options.is_client_packet, create_shard});
    }
    descriptors_.push_back({.fd = socket_->get_descriptor(), .events = POLLIN});
    watch_descriptor(task_queue_.get_descriptor(), [this](TimePoint now) {
      for (const Task& task : task_queue_.take_tasks()) task(now);
    });
    add_periodic_task(SendErrorMonitor::check_interval, [this](TimePoint now) {
      std::ranges::for_each(
          send_errors_.check_counters(now, get_local_address(), get_send_counters()), log_warning);
    });
    if (options.replaces_silent_socket && options.bind_address.port == 0) {
      add_periodic_task(1s,
                        [this, options](TimePoint now) { replace_silent_socket(now, options); });
    }
    if (options.input_silence) {
      add_periodic_task(1s, [this, silence = options.input_silence](TimePoint now) {
        silence->record_counts(now, sender_.get_counters().datagram_count, received_count_);
      });
    }
    if (tcp_) {
      watch_descriptor(tcp_->get_descriptor(),
                       [this](TimePoint now) { tcp_->handle_events(now, handle_datagram_); });
      add_periodic_task(1s, [this](TimePoint now) { tcp_->close_idle_connections(now); });
    }
  }

  void send(const Address& destination, ByteView header, ByteView payload) override {
    if (destination.port == 0) return;  // A server whose name is not resolved.
    if (sends_in_background_ && destination.transport == Transport::udp) {
      parallel_sender_->queue_datagram(destination, header, payload);
      return;
    }
    unflushed_size_ += header.size() + payload.size() + destination.get_wire_overhead();
    if (destination.transport == Transport::udp) {
      sender_.queue_datagram(*socket_, destination, header, payload);
    } else if (tcp_) {
      tcp_->queue_datagram(now_, destination, header, payload);
    }
  }

  void send_in_background(std::size_t wire_size, BackgroundTask task) override {
    if (sends_in_background_) return parallel_sender_->queue_task(wire_size, std::move(task));
    task(*this);
    flush_datagrams();  // It advances the time of get_send_progress.
  }

  [[nodiscard]] std::optional<SendProgress> get_send_progress() const override {
    SendProgress progress =
        sends_in_background_ ? parallel_sender_->get_progress() : SendProgress{flush_time_};
    progress.unsent_size += unflushed_size_ + kernel_queue_size_;
    return progress;
  }

  void send_in_parallel(std::size_t task_count, const SendTask& task) override {
    if (!parallel_sender_) return Network::send_in_parallel(task_count, task);
    flush_datagrams();
    parallel_sender_->run_tasks(task_count, task);
  }

  void send_from_alternate_port(const Address& destination, ByteView datagram) override {
    if (alternate_socket_) sender_.queue_datagram(*alternate_socket_, destination, datagram, {});
  }

  [[nodiscard]] std::vector<Network*> list_filter_networks() {
    std::vector<Network*> networks;
    for (InputShard& shard : shards_) networks.push_back(&shard.get_network());
    if (networks.empty()) networks.push_back(this);
    return networks;
  }
  void set_input_filters(std::vector<NodeProxy*> filters) { filters_ = std::move(filters); }
  void set_input_decoder(InputDecoder& decoder) { decoder_ = &decoder; }

  void run_node(Node& node) {
    if (shards_.empty()) {
      if (!filters_.empty()) filters_.front()->set_role(node);
      return drive_node(filters_.empty() ? node : *filters_.front());
    }
    for (std::size_t index = 0; index < shards_.size(); ++index)
      shards_[index].start_reading(*filters_.at(index), decoder_);
    parallel_sender_->wake_threads();
    drive_node(node);
  }

  void drive_node(Node& node) {
    handle_datagram_ = [this, &node](const Address& source, ByteView datagram) {
      if (shedder_.try_shed_datagram(now_, datagram)) return;
      ++received_count_;
      udp_received_count_ += source.transport == Transport::udp ? 1 : 0;
      node.handle_datagram(get_arrival_time(), source, datagram);
    };
    if (tcp_) {
      tcp_->accept_protocols(create_stream_filter_, [this, &node](std::size_t wire_size) {
        return node.reserve_upload(now_, wire_size, TrafficClass::unauthenticated);
      });
    }
    try {
      advance_time(node);
      while (!is_stop_requested_) run_iteration(node);
    } catch (...) {
      stop_input();
      throw;
    }
    stop_input();
    advance_time(node);
    node.shut_down(now_);
    flush_datagrams();
  }

  void request_stop() {
    is_stop_requested_ = true;
    task_queue_.wake_consumer();
  }

  void add_periodic_task(Duration interval, Task task) {
    periodic_tasks_.push_back({interval, get_monotonic_time() + interval, std::move(task)});
  }

  void watch_descriptor(int descriptor, Task task) {
    watches_.push_back({descriptors_.size(), std::move(task)});
    descriptors_.push_back({.fd = descriptor, .events = POLLIN});
  }

  void add_metric_source(std::function<void(MetricSink&)> source) {
    metric_sources_.push_back(std::move(source));
  }

  void collect_metrics(MetricSink& sink) const {
    // A source may read the input filter.
    std::vector<std::unique_lock<std::mutex>> locks;
    std::uint64_t shed_count = shedder_.get_shed_count();
    for (const InputShard& shard : shards_) {
      locks.push_back(shard.lock_filter());
      shed_count += shard.get_shed_count();
    }
    for (const auto& collect_source_metrics : metric_sources_) collect_source_metrics(sink);
    const UdpSendCounters counters = get_send_counters();
    sink.add_count("socket_received_datagrams_total", "Datagrams passed to the node.",
                   received_count_);
    sink.add_count("socket_shed_datagrams_total", "Datagrams dropped unread in an overload.",
                   shed_count);
    sink.add_count("udp_sent_datagrams_total", "UDP datagrams sent.", counters.datagram_count);
    sink.add_count("udp_sent_buffers_total", "Send buffers, each with one or more datagrams.",
                   counters.buffer_count);
    sink.add_count("udp_dropped_datagrams_total", "UDP datagrams that the kernel refused to send.",
                   counters.dropped_count);
    if (!tcp_) return;
    sink.add_count("tcp_connections", "Open TCP connections for stream data.",
                   tcp_->get_connection_count());
    sink.add_count("tcp_refused_connections_total", "TCP connections closed at once for a limit.",
                   tcp_->get_refused_count());
    sink.add_count("tcp_dropped_datagrams_total", "Datagrams for a full or closed TCP connection.",
                   tcp_->get_dropped_count());
  }

  [[nodiscard]] const UdpSocket& get_socket() const { return *socket_; }
  [[nodiscard]] TaskQueue& get_task_queue() { return task_queue_; }
  [[nodiscard]] const Address& get_local_address() const { return socket_->get_local_address(); }
  [[nodiscard]] Duration get_backlog_duration() const {
    return shedder_.get_backlog_duration(now_);
  }
  [[nodiscard]] Duration get_input_age() const {
    return deferral_ ? now_ - deferral_->arrival_time : 0us;
  }

 private:
  struct PeriodicTask {
    Duration interval;
    TimePoint due_time;
    Task task;
  };
  struct Deferral {
    TimePoint arrival_time;  // Of the last datagram.
    Duration wall_clock_offset;
  };
  struct Watch {
    std::size_t descriptor_index;
    Task task;
  };

  [[nodiscard]] UdpSendCounters get_send_counters() const {
    UdpSendCounters counters = sender_.get_counters();
    if (parallel_sender_) counters.add_counters(parallel_sender_->get_counters());
    return counters;
  }

  [[nodiscard]] static UdpSocket open_socket(const EventLoopOptions& options) {
    UdpSocketOptions socket_options = options.socket_options;
    socket_options.reports_send_errors = true;
    // A node on a free port is called only at the address from which it has sent.
    if (is_wildcard_address(options.bind_address) && options.bind_address.port != 0) {
      socket_options.called_addresses = std::make_shared<CalledAddresses>();
    }
    return UdpSocket{options.bind_address, socket_options};
  }

  void replace_silent_socket(TimePoint now, const EventLoopOptions& options) {
    udp_silence_.record_counts(now, sender_.get_counters().datagram_count, udp_received_count_);
    if (!udp_silence_.is_silent(now)) replacement_silence_ = first_replacement_delay;
    if (!udp_silence_.is_silent(now, replacement_silence_)) return;
    const bool is_first = replacement_silence_ == first_replacement_delay;
    replacement_silence_ += std::min(replacement_silence_, max_replacement_delay);
    flush_datagrams();
    try {
      socket_ = open_socket(options);
    } catch (const std::system_error& error) {
      return log_warning(error.what());
    }
    if (is_first) {
      log_warning(fmt::format("no server has answered over UDP for {} s; moving to port {}",
                              first_replacement_delay / 1s, get_local_address().port));
    }
  }

  void check_buffer_size(int option, int requested_size, std::string_view limit_name) const {
    const int size = socket_->get_buffer_size(option);
    if (size >= requested_size) return;
    log_warning(fmt::format(
        "UDP {} has a buffer of {} bytes and may lose datagrams in bursts; set net.core.{} to {}",
        format_address(get_local_address()), size, limit_name, requested_size));
  }

  // Another program may hold the port. Players then use the other one.
  void open_web_port(std::uint16_t port) {
    if (port == 0 || port == get_local_address().port) return;
    try {
      tcp_->start_listening({get_local_address().ip, port});
    } catch (const std::system_error& error) {
      log_warning(fmt::format(
          "edge_web_port = {} is unavailable, so viewers with only web ports cannot connect: {}",
          port, error.what()));
    }
  }

  void bind_sockets(const EventLoopOptions& options) {
    // A free UDP port may be in use for TCP.
    for (int attempt_count = options.bind_address.port == 0 ? 16 : 1;;) {
      socket_ = open_socket(options);
      try {
        if (options.tcp_mode == TcpMode::listen) tcp_->start_listening(get_local_address());
        break;
      } catch (const std::system_error&) {
        if (--attempt_count == 0) throw;
      }
    }
    if (options.tcp_mode == TcpMode::listen) open_web_port(options.web_port);
    if (options.bind_address.port != 0) {
      check_buffer_size(SO_RCVBUF, options.socket_options.receive_buffer_size, "rmem_max");
      check_buffer_size(SO_SNDBUF, options.socket_options.send_buffer_size, "wmem_max");
    }
    if (options.alternate_port) {
      Address address = options.bind_address;
      address.port = *options.alternate_port;
      alternate_socket_.emplace(
          address, UdpSocketOptions{.receive_buffer_size = 0,
                                    .called_addresses = socket_->get_called_addresses()});
    }
  }

  void stop_input() {
    task_queue_.close_queue();
    for (InputShard& shard : shards_) shard.stop_reading();
  }

  [[nodiscard]] bool has_shard_input() {
    return std::ranges::any_of(shards_, &InputShard::has_input);
  }

  // When the loop must next look for the shards' input without a wake-up.
  [[nodiscard]] TimePoint prepare_shard_wait() {
    if (shards_.empty()) return infinite_future;
    const bool is_polling = std::exchange(has_had_shard_input_, false);
    awaits_shards_ = !is_polling;
    if (has_shard_input()) return now_;
    return is_polling ? now_ + shard_poll_interval : infinite_future;
  }

  void run_iteration(Node& node) {
    flush_datagrams();
    TimePoint wake_time = std::min(node.get_next_timeout(), now_ + 1s);
    for (const PeriodicTask& periodic : periodic_tasks_) {
      wake_time = std::min(wake_time, periodic.due_time);
    }
    wake_time = std::max(std::min(wake_time, prepare_shard_wait()), now_);
    const bool defers_input = should_defer_input(node, now_);
    descriptors_[0].fd = defers_input ? -1 : socket_->get_descriptor();
    const TimePoint sleep_time = get_monotonic_time();
    wait_for_events(std::max(wake_time - sleep_time, Duration{0}));

    advance_time(node);
    const Duration lateness = now_ - wake_time;
    if ((descriptors_[0].revents & POLLERR) != 0) socket_->discard_errors();
    if (defers_input || !shards_.empty() || descriptors_[0].revents != 0 ||
        lateness > min_receive_duration) {
      if (defers_input && lateness <= max_deferral_lateness) {
        deferral_ = {.arrival_time = sleep_time, .wall_clock_offset = get_wall_clock_offset()};
      }
      receive_datagrams(node,
                        now_ + std::clamp(lateness, min_receive_duration, max_receive_duration),
                        lateness > max_deferral_lateness);
      deferral_.reset();
    } else {
      shedder_.record_read(now_, false);
    }
    for (const Watch& watch : watches_) {
      if (descriptors_[watch.descriptor_index].revents != 0) watch.task(now_);
    }
    if (node.get_next_timeout() <= now_) node.handle_timeout(now_);
    for (PeriodicTask& periodic : periodic_tasks_) {
      if (periodic.due_time > now_) continue;
      periodic.due_time = now_ + periodic.interval;
      periodic.task(now_);
    }
  }

  void wait_for_events(Duration duration) {
    const timespec timeout = to_timespec(duration);
    if (ppoll(descriptors_.data(), descriptors_.size(), &timeout, nullptr) >= 0) return;
    if (errno != EINTR) throw std::system_error(errno, std::generic_category(), "ppoll");
    for (pollfd& descriptor : descriptors_) descriptor.revents = 0;
  }

  // The kernel's timestamps follow the wall clock, which may step.
  [[nodiscard]] TimePoint get_arrival_time() {
    const std::optional<Duration> wall_time = receiver_.get_arrival_wall_time();
    if (!deferral_ || !wall_time) return now_;
    return deferral_->arrival_time = std::clamp(
               TimePoint{*wall_time - deferral_->wall_clock_offset}, deferral_->arrival_time, now_);
  }

  void advance_time(Node& node) {
    now_ = get_monotonic_time();
    if (pause_detector_.advance_time(node, now_)) deferral_.reset();
  }

  // These three return true if more may be queued.
  [[nodiscard]] bool read_own_socket() {
    if (shards_.empty()) return receiver_.receive_datagrams(*socket_, handle_datagram_);
    // The kernel selects the socket for a whole GRO buffer by its first datagram.
    return receiver_.receive_datagrams(*socket_, [this](const Address& source, ByteView datagram) {
      if (is_client_packet_(datagram[0])) return shards_.front().filter_datagram(source, datagram);
      handle_datagram_(source, datagram);
    });
  }
  [[nodiscard]] bool deliver_shard_input(Node& node) {
    for (InputShard& shard : shards_) {
      has_had_shard_input_ |= shard.has_input();
      received_count_ += shard.deliver_input(now_, {node, *this, handle_datagram_});
    }
    return has_shard_input();
  }
  [[nodiscard]] bool read_shard_sockets() {
    return std::ranges::count(shards_, infinite_past,
                              [](InputShard& shard) { return shard.read_socket().time; }) > 0;
  }

  void receive_datagrams(Node& node, TimePoint deadline, bool was_paused) {
    bool must_read_socket = shards_.empty() || was_paused || descriptors_[0].revents != 0;
    // A pause of the process has stopped the shards' threads too.
    for (bool must_read_shards = was_paused;;) {
      must_read_socket = must_read_socket && read_own_socket();
      must_read_shards = must_read_shards && read_shard_sockets();
      if (!deliver_shard_input(node) && !must_read_socket && !must_read_shards) break;
      shedder_.record_read(now_, true);
      if (now_ >= deadline) return;
      if (shards_.empty()) flush_datagrams();  // The sending threads take full batches anyway.
      advance_time(node);
    }
    shedder_.record_read(now_, false);
  }

  void flush_datagrams() {
    sender_.flush_datagrams();
    if (parallel_sender_) parallel_sender_->flush_datagrams();
    if (tcp_) tcp_->flush_datagrams();
    if (std::exchange(unflushed_size_, 0) == 0 && kernel_queue_size_ == 0) return;
    // While another core holds the interface's queue, a send call returns before its data leaves.
    if (!parallel_sender_) kernel_queue_size_ = socket_->measure_queued_size();
    flush_time_ = get_monotonic_time();
  }

  InputShedder shedder_;
  StreamFilterFactory create_stream_filter_;
  ClientPacketTest is_client_packet_;
  bool sends_in_background_;
  std::optional<Deferral> deferral_;  // Set while deferred datagrams are read.
  std::optional<UdpSocket> socket_;
  std::optional<UdpSocket> alternate_socket_;
  std::optional<TcpTransport> tcp_;
  UdpSender sender_;
  std::size_t kernel_queue_size_ = 0;  // At flush_time_.
  SendErrorMonitor send_errors_;
  UdpReceiver receiver_;
  TaskQueue task_queue_;
  std::vector<NodeProxy*> filters_;
  InputDecoder* decoder_ = nullptr;
  std::deque<InputShard> shards_;
  std::atomic<bool> awaits_shards_ = false;  // Their next input must wake the loop.
  bool has_had_shard_input_ = false;         // In this iteration.
  std::optional<ParallelSender> parallel_sender_;
  DatagramHandler handle_datagram_;
  std::vector<pollfd> descriptors_;  // The UDP socket first.
  std::list<Watch> watches_;         // Lists, because a task may add an element.
  std::list<PeriodicTask> periodic_tasks_;
  std::vector<std::function<void(MetricSink&)>> metric_sources_;
  PauseDetector pause_detector_;
  TimePoint now_ = get_monotonic_time();
  TimePoint flush_time_ = now_;
  std::uint64_t unflushed_size_ = 0;  // In wire bytes, without those in parallel_sender_.
  std::uint64_t received_count_ = 0;
  std::uint64_t udp_received_count_ = 0;
  SilenceMonitor udp_silence_;
  Duration replacement_silence_ = first_replacement_delay;  // Of the next replacement.
  std::atomic<bool> is_stop_requested_ = false;
};

EventLoop::EventLoop(const EventLoopOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}

EventLoop::~EventLoop() {
  EventLoop* expected_loop = this;
  signalled_loop.compare_exchange_strong(expected_loop, nullptr);
}

Network& EventLoop::get_network() { return *implementation_; }
const Address& EventLoop::get_local_address() const { return implementation_->get_local_address(); }
Duration EventLoop::get_backlog_duration() const { return implementation_->get_backlog_duration(); }
Duration EventLoop::get_input_age() const { return implementation_->get_input_age(); }
std::vector<Network*> EventLoop::list_filter_networks() {
  return implementation_->list_filter_networks();
}
void EventLoop::set_input_filters(std::vector<NodeProxy*> filters) {
  implementation_->set_input_filters(std::move(filters));
}
void EventLoop::set_input_decoder(InputDecoder& decoder) {
  implementation_->set_input_decoder(decoder);
}
void EventLoop::run_node(Node& node) { implementation_->run_node(node); }
void EventLoop::request_stop() { implementation_->request_stop(); }
void EventLoop::post(Task task) { implementation_->get_task_queue().post_task(std::move(task)); }

void EventLoop::send_with_hop_limit(const Address& destination, ByteView datagram, int hop_limit) {
  std::ignore = implementation_->get_socket().send_with_hop_limit(destination, datagram, hop_limit);
}

void EventLoop::run_and_wait(const Task& task, Duration timeout) {
  implementation_->get_task_queue().run_and_wait(task, timeout);
}

void EventLoop::stop_on_signals() {
  signalled_loop = this;
  struct sigaction action {};
  action.sa_handler = handle_stop_signal;
  action.sa_flags = SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

void EventLoop::add_periodic_task(Duration interval, Task task) {
  implementation_->add_periodic_task(interval, std::move(task));
}

void EventLoop::watch_descriptor(int descriptor, Task task) {
  implementation_->watch_descriptor(descriptor, std::move(task));
}

void EventLoop::add_metric_source(std::function<void(MetricSink&)> collect_metrics) {
  implementation_->add_metric_source(std::move(collect_metrics));
}

void EventLoop::collect_metrics(MetricSink& sink) const { implementation_->collect_metrics(sink); }

}  // namespace fogrelay::posix
