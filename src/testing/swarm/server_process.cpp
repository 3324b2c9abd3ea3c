#include "testing/swarm/server_process.h"

#include <fmt/format.h>

#include <cmath>
#include <ctime>
#include <utility>

#include "drivers/posix/event_loop.h"
#include "testing/swarm/real_origin_backend.h"
#include "testing/swarm/thread_timer.h"
#include "testing/swarm/tunnel.h"

namespace fogrelay::swarm {
namespace {

constexpr Duration server_step = 1ms;
constexpr Duration max_slice = 2ms;
constexpr Duration max_backlog = 200ms;  // Beyond it, datagrams are lost as from a full socket.
constexpr double edge_mbps_per_send_thread = 750;
constexpr int socket_buffer_size = 16 << 20;

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

// Under time dilation one thread sends for several, and keeps that work off the charged thread.
std::size_t count_send_threads(const harness::RunPlan& plan, harness::ShardIndex index) {
  const double count = std::floor(plan.world.get_node(index).rate_mbps / edge_mbps_per_send_thread);
  return static_cast<std::size_t>(std::ceil(count / plan.options.time_dilation));
}

// Gives each datagram of the role to the event loop, as a bundle of one record.
class EventLoopTunnel final : public Tunnel {
 public:
  EventLoopTunnel(const HostState& host, harness::ShardIndex index, Network& network)
      : Tunnel(host, index), network_(network) {}
  void set_addresses(std::vector<Address> addresses) { addresses_ = std::move(addresses); }

 private:
  void send_record(harness::ShardIndex destination, ByteView header, ByteView payload) override {
    network_.send(addresses_[destination], header, payload);
  }

  Network& network_;
  std::vector<Address> addresses_;
};

// Presents a shard with one server to the event loop as a Node.
class ServerProcess final : public Node {
 public:
  ServerProcess(const HostState& host, harness::ShardIndex index)
      : host_(host),
        index_(index),
        loop_({.bind_address = host.deployment.shard_addresses[index],
               .socket_options = {socket_buffer_size, socket_buffer_size},
               .send_thread_count = count_send_threads(host.plan, index)}),
        tunnel_(host, index, loop_.get_network()),
        shard_(host.plan, host.deployment.placement,
               {index, server_step, tunnel_, host.progress[index], host.origin_ledger[0],
                create_origin_backends()}) {}

  void run_to_end() {
    clock_ = host_.wait_for_launch(index_, loop_.get_local_address().port);
    cpu_time_ = get_thread_cpu_time();
    real_time_ = posix::get_monotonic_time();
    clock_time_ = clock_.get_time(real_time_);
    tunnel_.set_addresses(host_.get_shard_addresses());
    loop_.run_node(*this);
    host_.write_result(index_, shard_.finish_run());
  }

  void handle_datagram(TimePoint /*now*/, const Address& /*source*/, ByteView datagram) override {
    if (backlog_ > max_backlog) return tunnel_.discard_bundle(datagram, shard_.get_time());
    copy_bytes(datagram, tunnel_.get_receive_buffer(shard_).data());
    tunnel_.accept_bundle(shard_, datagram.size());
  }

  void handle_timeout(TimePoint now) override {
    real_time_ = now;
    clock_time_ = clock_.get_time(now);
    if (clock_.is_paced() && clock_time_ < get_step_time()) return;
    // A paced clock waits for a process that the machine has delayed, which therefore omits no
    // step.
    const TimePoint time = std::min(clock_.is_paced() ? get_step_time() : clock_time_,
                                    host_.plan.get_end_time() - 1us);
    // An overloaded role takes its backlog in slices, with its timeouts in between, as it would
    // from a socket. Otherwise its pacer would stop for as long as the backlog takes.
    const TimePoint end =
        std::min(time + 1us, std::max(shard_.get_time(), shard_.get_next_event_time()) + max_slice);
    shard_.advance_to(end, time);
    timer_.record_progress(shard_.get_time());
    backlog_ = time - end;
    if (backlog_ > 0us) shard_.wake_nodes(time);
    if (shard_.get_time() == host_.plan.get_end_time()) loop_.request_stop();
    idle_time_ =
        std::min(time + (charges_cpu_time_ ? take_cpu_time() : 0us), host_.plan.get_end_time());
    host_.shard_times[index_] = idle_time_;
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return real_time_ + clock_.estimate_real_duration(get_step_time() - clock_time_);
  }
  // Datagrams are only queued until the next step, so they need not wake the process before it.
  [[nodiscard]] bool can_defer_input() const override {
    return shard_.get_next_event_time() <= shard_.get_time() + server_step;
  }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

 private:
  [[nodiscard]] TimePoint get_step_time() const {
    const TimePoint time = std::max(shard_.get_time() + server_step, shard_.get_next_event_time());
    if (!clock_.is_paced()) return time;
    // The clock waits for an idle server too.
    return std::clamp(time, std::min(idle_time_ + 1us, host_.plan.get_end_time()),
                      std::min(idle_time_ + max_slice, host_.plan.get_end_time()));
  }

  // Returns the thread's CPU time since the last call.
  Duration take_cpu_time() {
    const Duration previous_cpu_time = std::exchange(cpu_time_, get_thread_cpu_time());
    return cpu_time_ - previous_cpu_time;
  }

  harness::OriginHarness::Backends create_origin_backends() {
    harness::OriginHarness::Backends backends;
    if (host_.plan.world.get_node(index_).role != Role::origin) return backends;
    backends[index_] = create_real_origin_backend(
        host_.work_directory / fmt::format("origin-{}", index_), host_.etcd_endpoints, [this] {
          loop_.post([this](TimePoint now) {
            handle_timeout(now);
            shard_.wake_nodes(shard_.get_time());
          });
        });
    return backends;
  }

  const HostState& host_;
  harness::ShardIndex index_;
  RunClock clock_;
  ThreadTimer timer_{host_, index_};
  // A server with a core count pays what the real program does; see harness::CpuBudget.
  bool charges_cpu_time_ = host_.plan.options.time_dilation > 1 &&
                           host_.plan.world.get_core_count(index_) == 0;
  Duration cpu_time_{};
  // The last step's time plus its CPU time, so that dilation does not make the server faster.
  TimePoint idle_time_;
  TimePoint real_time_;  // These two are one reading of both clocks.
  TimePoint clock_time_;
  Duration backlog_{};  // The age of the oldest packet that is due and not yet handled.
  posix::EventLoop loop_;
  EventLoopTunnel tunnel_;
  harness::Shard shard_;
};

}  // namespace

void run_server(const HostState& host, harness::ShardIndex index) {
  ServerProcess(host, index).run_to_end();
}

}  // namespace fogrelay::swarm
