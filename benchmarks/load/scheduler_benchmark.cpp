// A scheduler process with one pool's heartbeats and reports, under a stream of joins.
#include <arpa/inet.h>
#include <fmt/format.h>

#include <bitset>
#include <fstream>

#include "load/channel_peer.h"

namespace fogrelay::load {
namespace {

constexpr Duration heartbeat_interval = 900ms;
constexpr Duration join_timeout = 1s;
// One site's slots. A smaller pool has larger nodes, so that it can take the same join rate.
constexpr std::size_t pool_slot_count = 700'000;
constexpr std::uint32_t domain_count = 20;
constexpr std::size_t players_per_fog_node = 10;
constexpr double connection_rate = 5000;

// Reports a half-full node whose tickets are all redeemed, so the pool never runs out.
class HeartbeatSender final : public ChannelPeer {
 public:
  HeartbeatSender(const TestCluster& cluster, const ClientContext& context, Progress& progress,
                  Duration start_delay, std::uint32_t slot_count)
      : ChannelPeer(cluster, context, PeerRole::fog, cluster.get_site().scheduler),
        progress_(progress),
        start_delay_(start_delay),
        heartbeat_{.domain_id = static_cast<std::uint32_t>(id_ % domain_count),
                   .nat_type = NatType::open,
                   .has_feed = true,
                   .slot_count = slot_count,
                   .needed_count = slot_count / 2,
                   .redeemed_serial = std::numeric_limits<std::uint32_t>::max()} {}

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return timeout_.value_or(progress_.start_time.load() + start_delay_);
  }

  void handle_timeout(TimePoint now) override {
    timeout_ = now + heartbeat_interval;
    heartbeat_.send_time = now.time_since_epoch();
    tally_.request_count += progress_.window.contains_time(now) ? 1 : 0;
    send_message(now, heartbeat_);
  }

 private:
  void handle_message(TimePoint now, const ControlMessage& message) override {
    const auto* reply = std::get_if<HeartbeatReply>(&message);
    if (reply == nullptr) return;
    if (++reply_count_ == 2) ++progress_.ready_count;
    heartbeat_.echoed_scheduler_time = reply->scheduler_time;
    heartbeat_.stripe_indices = reply->stripe_indices;
    const TimePoint send_time{reply->echoed_send_time};
    if (progress_.window.contains_time(send_time)) tally_.add_delay(now - send_time);
  }

  Progress& progress_;
  Duration start_delay_;
  Heartbeat heartbeat_;
  std::optional<TimePoint> timeout_;
  std::uint32_t reply_count_ = 0;
};

// An admitted player that reports on 20 fog nodes.
class ReportSender final : public ChannelPeer {
 public:
  ReportSender(const TestCluster& cluster, const ClientContext& context, Progress& progress,
               Duration start_delay, std::size_t fog_count)
      : ChannelPeer(cluster, context, PeerRole::viewer, cluster.get_site().scheduler),
        progress_(progress),
        start_delay_(start_delay),
        interval_(cluster.get_info()->settings.report_interval),
        fog_count_(fog_count),
        lease_(cluster.create_lease(id_)) {}

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return timeout_.value_or(progress_.start_time.load() + start_delay_);
  }

  void handle_timeout(TimePoint now) override {
    timeout_ = now + (is_connected_ ? interval_ : join_timeout);
    if (!is_connected_) {
      send_message(now, AssignmentRequest{.lease = lease_});
      return;
    }
    ReceiverReport report;
    for (std::uint64_t index = 0; index < data_stripe_count; ++index) {
      report.sources.push_back(
          {.node_id = 1 + mix_bits(id_ * data_stripe_count + index) % fog_count_,
           .expected_count = 90});
    }
    send_message(now, report);
  }

 private:
  void handle_message(TimePoint /*now*/, const ControlMessage& /*message*/) override {
    if (!std::exchange(is_connected_, true)) ++progress_.ready_count;
  }

  Progress& progress_;
  Duration start_delay_;
  Duration interval_;
  std::size_t fog_count_;
  Bytes lease_;
  std::optional<TimePoint> timeout_;
  bool is_connected_ = false;
};

// An admitted player's join without a retry: cookie, key exchange, lease, and 20 tickets.
class Joiner final : public ChannelPeer {
 public:
  Joiner(const TestCluster& cluster, const ClientContext& context, const Window& window,
         Duration start_delay)
      : ChannelPeer(cluster, context, PeerRole::viewer, cluster.get_site().scheduler),
        window_(window),
        start_delay_(start_delay) {
    identity_.lease = cluster.create_lease(id_);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return request_time_ ? infinite_future : window_.get_start() + start_delay_;
  }

  void handle_timeout(TimePoint now) override {
    request_time_ = now;
    ++tally_.request_count;
    send_message(now, AssignmentRequest{.request_id = 1,
                                        .lease = identity_.lease,
                                        .nat_type = NatType::open,
                                        .needed_count = data_stripe_count});
  }

 private:
  void handle_message(TimePoint now, const ControlMessage& message) override {
    const auto* assignment = std::get_if<Assignment>(&message);
    if (assignment == nullptr || !request_time_) return;
    for (const FogGrant& grant : assignment->grants) {
      tally_.corrupt_count += stripes_[grant.ticket.stripe_index] ? 1 : 0;
      stripes_.set(grant.ticket.stripe_index);
    }
    if (assignment->is_last && stripes_.count() >= data_stripe_count &&
        now - *request_time_ < join_timeout) {
      tally_.add_delay(now - *request_time_);
    }
  }

  const Window& window_;
  Duration start_delay_;
  std::optional<TimePoint> request_time_;
  std::bitset<stripe_index_count> stripes_;
};

// The datagrams that found the receive buffer of the socket at `address` full.
std::uint64_t read_socket_drop_count(const Address& address) {
  const std::string local_address =
      fmt::format(": {:08X}:{:04X} ", htonl(address.get_ipv4()), address.port);
  std::ifstream table("/proc/net/udp");
  for (std::string line; std::getline(table, line);) {
    if (line.find(local_address) == std::string::npos) continue;
    return std::stoull(line.substr(line.rfind(' ', line.find_last_not_of(' '))));
  }
  throw std::runtime_error("/proc/net/udp has no socket at " + format_address(address));
}

}  // namespace

// --client-count players report; by default ten for each fog node.
Json run_scheduler_benchmark(const Options& options) {
  const std::size_t fog_count = options.fog_count;
  const std::size_t player_count =
      options.client_count > 0 ? options.client_count : fog_count * players_per_fog_node;
  const auto join_count = static_cast<std::size_t>(options.join_rate * options.seconds);
  const Duration ramp_duration =
      from_seconds(static_cast<double>(fog_count + player_count) / connection_rate);
  TestCluster cluster(options);
  cluster.start_edge(Bitrate::from_mbps(100), 1);  // No client uses it.
  const pid_t pid = [&] {
    const ServerCores cores(options.server_thread_count);
    return cluster.start_scheduler();
  }();
  Progress progress;
  const auto fog_nodes = create_udp_clients({fog_count, 2}, [&](const ClientContext& context) {
    return std::make_unique<HeartbeatSender>(cluster, context, progress,
                                             spread_delay(ramp_duration, context.index, fog_count),
                                             pool_slot_count / fog_count);
  });
  const auto players = create_udp_clients({player_count, 1}, [&](const ClientContext& context) {
    return std::make_unique<ReportSender>(cluster, context, progress,
                                          spread_delay(ramp_duration, context.index, player_count),
                                          fog_count);
  });
  Window join_window;
  const auto joiners = create_udp_clients(
      {join_count, options.client_thread_count}, [&](const ClientContext& context) {
        return std::make_unique<Joiner>(
            cluster, context, join_window,
            spread_delay(options.get_duration(), context.index, join_count));
      });
  progress.start_time = posix::get_monotonic_time();
  fog_nodes->start_threads();
  players->start_threads();
  wait_until("every fog node and player is connected", ramp_duration + 30s,
             [&] { return progress.ready_count == fog_count + player_count; });
  std::this_thread::sleep_for(2s);
  Window idle_window;
  const Usage idle_usage = measure_process(pid, idle_window, 5s);
  // Not progress.window: a heartbeat and its reply must be counted against the same interval.
  join_window.set_interval(posix::get_monotonic_time(), infinite_future);
  joiners->start_threads();
  const Usage usage = measure_process(pid, progress.window, options.get_duration());
  std::this_thread::sleep_for(join_timeout);
  Tally joins = joiners->stop_threads();
  const Tally heartbeats = fog_nodes->stop_threads();
  players->stop_threads();

  const auto completed_count = static_cast<double>(joins.delays_us.get_count());
  const double completed_rate = completed_count / usage.seconds;
  return {{"offered_joins_per_s", static_cast<double>(joins.request_count) / usage.seconds},
          {"joins_per_s", completed_rate},
          {"join_p50_ms", joins.get_delay_ms(500)},
          {"join_p99_ms", joins.get_delay_ms(990)},
          {"join_cost_us", (usage.core_count - idle_usage.core_count) / completed_rate * 1e6},
          {"cores_without_joins", idle_usage.core_count},
          {"role_thread_cores_without_joins", idle_usage.main_thread_core_count},
          {"role_thread_cores", usage.main_thread_core_count},
          {"cores", usage.core_count},
          {"resident_mib", usage.peak_resident_mib},
          {"answered_heartbeat_fraction", static_cast<double>(heartbeats.delays_us.get_count()) /
                                              static_cast<double>(heartbeats.request_count)},
          {"socket_drop_count", read_socket_drop_count(cluster.get_site().scheduler)},
          {"heartbeat_p99_ms", heartbeats.get_delay_ms(990)},
          {"corrupt_count", joins.corrupt_count}};
}

}  // namespace fogrelay::load
