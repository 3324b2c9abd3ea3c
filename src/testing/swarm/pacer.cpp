#include "testing/swarm/pacer.h"

#include <fmt/format.h>
#include <poll.h>

#include "drivers/posix/udp_socket.h"

namespace fogrelay::swarm {
namespace {

constexpr Duration tick_duration = 200us;  // Of the harness's time.
// These four are real durations.
constexpr Duration max_real_tick_duration = 5ms;
constexpr Duration stall_timeout = 60s;
constexpr Duration final_broadcast_duration = 1s;
constexpr Duration follower_poll_timeout = 100ms;
// Host 0 sends its clock, and each other host answers with the time that all its shards have
// reached. A message is the sender's index (4), its slowest thread (4) and that time (8). Lost ones
// need no repetition.
constexpr std::size_t message_size = 16;

struct HostProgress {
  TimePoint time;
  std::uint32_t slowest_thread_index = 0;  // In HostState::list_threads.
};

class Pacer {
 public:
  explicit Pacer(const HostState& host)
      : host_(host),
        options_(host.deployment.options),
        shards_(host.list_threads()),
        host_times_(std::max<std::size_t>(options_.hosts.size(), 1)) {
    if (host_times_.size() > 1) socket_.emplace(options_.hosts[options_.host_index]);
  }

  harness::ClockHolds lead_hosts(const std::stop_token& stop_token) {
    harness::ClockHolds holds;
    const RunClock clock = host_.wait_for_launch();
    TimePoint real_time{Duration{host_.launch_time_us[0].load()}};
    std::this_thread::sleep_for(real_time - posix::get_monotonic_time());
    while (!stop_token.stop_requested() && get_time() < host_.plan.get_end_time()) {
      const double dilation = clock.get_dilation();
      std::this_thread::sleep_for(
          std::min(scale_duration(tick_duration, dilation), max_real_tick_duration));
      receive_times();
      host_times_[0] = get_own_progress();
      const Duration step = scale_duration(posix::get_monotonic_time() - real_time, 1 / dilation);
      real_time += scale_duration(step, dilation);
      const auto slowest = std::ranges::min_element(host_times_, {}, &HostProgress::time);
      const auto slowest_host = static_cast<HostIndex>(slowest - host_times_.begin());
      const Duration lost_step =
          std::min(step, get_time() + step - slowest->time - options_.max_lag);
      const checker::RunTime run_time = host_.plan.to_run_time(get_time());
      if (lost_step > 0us && run_time >= 0us) {
        holds[{slowest_host, slowest->slowest_thread_index, run_time / 1s}] +=
            dilation * to_seconds(lost_step);
      }
      set_time(std::min(get_time() + step, slowest->time + options_.max_lag), slowest_host);
      broadcast_time();
    }
    const TimePoint end_time = posix::get_monotonic_time() + final_broadcast_duration;
    while (socket_ && posix::get_monotonic_time() < end_time) {
      std::this_thread::sleep_for(final_broadcast_duration / 20);
      broadcast_time();
    }
    return holds;
  }

  void follow_leader(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && get_time() < host_.plan.get_end_time()) {
      pollfd descriptor{.fd = socket_->get_descriptor(), .events = POLLIN};
      poll(&descriptor, 1, static_cast<int>(follower_poll_timeout / 1ms));
      receive_times();
      set_time(host_times_[0].time, 0);
      queue_time(0, get_own_progress());
      sender_.flush_datagrams();
    }
  }

 private:
  [[nodiscard]] TimePoint get_time() const { return host_.paced_time[0]; }

  [[nodiscard]] HostProgress get_own_progress() const {
    HostProgress progress{host_.plan.get_end_time()};
    for (std::uint32_t index = 0; index < shards_.size(); ++index) {
      const TimePoint time = host_.shard_times[shards_[index]];
      if (time < progress.time) progress = {time, index};
    }
    return progress;
  }

  void set_time(TimePoint time, std::size_t limiting_host) {
    const TimePoint real_time = posix::get_monotonic_time();
    if (time > get_time()) {
      host_.paced_time[0] = time;
      advance_real_time_ = real_time;
    } else if (real_time - advance_real_time_ > stall_timeout) {
      throw std::runtime_error(fmt::format("the clock has waited for host {} for {} s, at {:.3f} s",
                                           limiting_host, stall_timeout / 1s,
                                           to_seconds(host_.plan.to_run_time(get_time()))));
    }
  }

  void receive_times() {
    const posix::DatagramHandler handle_datagram = [this](const Address&, ByteView datagram) {
      if (datagram.size() != message_size) return;
      const auto index = read_big_endian<std::uint32_t>(datagram.data());
      const auto thread_index = read_big_endian<std::uint32_t>(&datagram[4]);
      const TimePoint time{Duration{read_big_endian<std::int64_t>(&datagram[8])}};
      if (index < host_times_.size() && time >= host_times_[index].time)
        host_times_[index] = {time, thread_index};
    };
    while (socket_ && receiver_.receive_datagrams(*socket_, handle_datagram)) continue;
  }

  void queue_time(HostIndex destination, HostProgress progress) {
    sender_.queue_datagram(
        *socket_, options_.hosts[destination],
        to_big_endian(std::uint64_t{options_.host_index} << 32 | progress.slowest_thread_index),
        to_big_endian(progress.time.time_since_epoch().count()));
  }

  void broadcast_time() {
    for (HostIndex index = 1; index < host_times_.size(); ++index) queue_time(index, {get_time()});
    sender_.flush_datagrams();
  }

  const HostState& host_;
  const SocketsOptions& options_;
  std::vector<harness::ShardIndex> shards_;
  std::vector<HostProgress> host_times_;  // The latest of each host's messages.
  TimePoint advance_real_time_ = posix::get_monotonic_time();
  std::optional<posix::UdpSocket> socket_;
  posix::UdpSender sender_;
  posix::UdpReceiver receiver_;
};

}  // namespace

harness::ClockHolds run_pacer(const HostState& host, const std::stop_token& stop_token) {
  Pacer pacer{host};
  if (host.deployment.options.host_index == 0) return pacer.lead_hosts(stop_token);
  pacer.follow_leader(stop_token);
  return {};
}

}  // namespace fogrelay::swarm
