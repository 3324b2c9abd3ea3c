#include "apps/rehearsal/rehearsal.h"

#include <fmt/format.h>

#include "apps/rehearsal/audience.h"
#include "apps/rehearsal/rehearsal_report.h"
#include "apps/rehearsal/server_observer.h"
#include "base/random.h"
#include "drivers/posix/address_resolver.h"
#include "drivers/posix/descriptor_limit.h"
#include "drivers/posix/service.h"
#include "testing/harness/world/schedule.h"

namespace fogrelay::rehearsal {
namespace {

constexpr Duration poll_interval = 1s;
constexpr Duration status_timeout = 2s;
constexpr Duration fog_start_timeout = 15s;
constexpr Duration fog_poll_interval = 100ms;
constexpr Duration denial_timeout = 3s;
// The edges' final counts include the players' last reports after this time, and those of other
// hosts, whose clocks differ, after the second.
constexpr Duration local_settling_duration = 300ms;
constexpr Duration remote_settling_duration = 2s;
constexpr std::int64_t logged_progress_interval_s = 5;
constexpr std::size_t spare_descriptor_count = 200;

AudienceConfig plan_audience(const RehearsalConfig& config) {
  const RehearsalPlan& plan = config.plan;
  AudienceConfig audience{.bind_address = config.bind_address, .thread_count = config.thread_count};
  Random random{generate_system_seed()};
  // All threads share one cache, so that DNS gets one query for each name.
  const auto resolve_address = [resolve = posix::create_address_resolver(config.bind_address),
                                mutex = std::make_shared<std::mutex>()](const std::string& name) {
    const std::lock_guard lock{*mutex};
    return resolve(name);
  };
  // Hosts take turns by index, so each host spreads its own nodes over all sites.
  const auto get_site_id = [&](std::uint32_t index) {
    return config.site_ids[(index / plan.host_count + config.host_index) % config.site_ids.size()];
  };
  const auto configure_node = [&](NodeConfig& node) {
    node.cluster = config.cluster;
    node.random_seed = random.generate_key<Key256>();
    node.resolve_address = resolve_address;
  };
  const auto shape =
      config.has_uniform_joins ? scenario::JoinShape::uniform : scenario::JoinShape::front_loaded;
  for (std::uint32_t index = config.host_index; index < plan.viewer_count;
       index += plan.host_count) {
    const double fraction =
        harness::get_join_position(shape, static_cast<double>(index) / plan.viewer_count);
    PlannedViewer& viewer = audience.viewers.emplace_back(
        PlannedViewer{index, scale_duration(plan.join_duration, fraction)});
    configure_node(viewer.config);
    viewer.config.token = config.get_viewer_token(index);
    viewer.config.location = {.site_id = get_site_id(index)};
    viewer.config.stream_name = config.stream_name;
  }
  for (std::uint32_t index = config.host_index; index < config.fog_node_count;
       index += plan.host_count) {
    fog::FogConfig& node = audience.fog_nodes.emplace_back();
    configure_node(node);
    node.token = config.issue_fog_token(first_fog_node_id + index);
    node.location = {.site_id = get_site_id(index), .domain_id = index};
    node.upload_cap = config.fog_upload_cap;
  }
  return audience;
}

// Polls on its own thread, so that a server that does not answer delays nothing else.
class ServerPoller {
 public:
  ServerPoller(const std::vector<admin::AdminEndpoint>& endpoints, TimePoint start_time,
               const std::vector<admin::ServerReply>& first_replies)
      : endpoints_(endpoints), start_time_(start_time) {
    observer_.add_replies(std::min(posix::get_monotonic_time() - start_time, 0us), first_replies);
    thread_ = std::jthread{[this](const std::stop_token& stop_token) {
      for (TimePoint time = start_time_ + poll_interval; !stop_token.stop_requested();) {
        std::this_thread::sleep_for(fog_poll_interval);
        if (posix::get_monotonic_time() < time) continue;
        time = posix::get_monotonic_time() + poll_interval;
        poll_servers();
      }
    }};
  }

  [[nodiscard]] ServerRecord finish_record(Duration end_time) {
    thread_ = {};
    poll_servers();
    return observer_.create_record(end_time);
  }

 private:
  void poll_servers() {
    const Duration time = posix::get_monotonic_time() - start_time_;
    observer_.add_replies(time, admin::fetch_statuses(endpoints_, status_timeout));
  }

  const std::vector<admin::AdminEndpoint>& endpoints_;
  TimePoint start_time_;
  ServerObserver observer_;
  std::jthread thread_;
};

std::vector<admin::ServerReply> fetch_first_replies(
    const std::vector<admin::AdminEndpoint>& endpoints) {
  std::vector<admin::ServerReply> replies = admin::fetch_statuses(endpoints, status_timeout);
  std::string error = "the operator file lists none";
  for (const admin::ServerReply& reply : replies) {
    if (reply.endpoint.name.role != Role::edge) continue;
    if (reply.status) return replies;
    error = fmt::format("{}: {}", admin::format_endpoint(reply.endpoint), reply.error);
  }
  throw std::runtime_error("no edge answers at its admin address; " + error);
}

void wait_for_fog_nodes(Audience& audience, std::size_t node_count, TimePoint deadline) {
  while (audience.count_ready_fog_nodes() < node_count && posix::get_monotonic_time() < deadline) {
    audience.check_threads();
    if (posix::wait_for_stop_signal(fog_poll_interval))
      throw std::runtime_error("a signal stopped the rehearsal before its first join");
  }
  if (node_count > 0 && audience.count_ready_fog_nodes() == 0) {
    throw std::runtime_error(
        fmt::format("none of the {} fog nodes became ready: they need a live stream, the cluster's "
                    "keys in --key-dir, and a fleet that is not idle",
                    node_count));
  }
}

void print_progress(const RehearsalPlan& plan, Duration time, const HostProgress& progress) {
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  if (!is_terminal && time / 1s % logged_progress_interval_s != 0) return;
  fmt::print(stderr,
             "{}{} of {:g} s: {} admitted, {} waiting, {} chunks played, {} skipped, {} ms late at "
             "worst{}",
             is_terminal ? "\r\033[K" : "", time / 1s, to_seconds(plan.duration),
             progress.admitted_count, progress.waiting_count, progress.totals.played_count,
             progress.totals.skipped_count, progress.worst_lateness / 1ms, is_terminal ? "" : "\n");
}

// Returns the time at which the rehearsal has ended.
Duration wait_for_end(const RehearsalConfig& config, TimePoint start_time, Audience& audience,
                      HostRecorder& recorder) {
  for (Duration time = 0us; time < config.plan.duration;) {
    time = std::min(time + poll_interval, config.plan.duration);
    for (TimePoint now; (now = posix::get_monotonic_time()) < start_time + time;) {
      if (!posix::wait_for_stop_signal(start_time + time - now)) continue;
      const Duration end_time = posix::get_monotonic_time() - start_time;
      if (end_time > 0us) return std::min(end_time, config.plan.duration);
      throw std::runtime_error("a signal stopped the rehearsal before its first join");
    }
    audience.check_threads();
    const HostProgress progress = recorder.take_progress();
    if (progress.totals.admission_count == 0 && !progress.denial.empty() &&
        time >= std::min(denial_timeout, config.plan.duration)) {
      throw std::runtime_error("no viewer was admitted: " + progress.denial);
    }
    if (config.shows_progress) print_progress(config.plan, time, progress);
  }
  return config.plan.duration;
}

}  // namespace

HostRecord run_rehearsal(const RehearsalConfig& config) {
  posix::block_stop_signals();
  AudienceConfig audience_config = plan_audience(config);
  const std::size_t fog_node_count = audience_config.fog_nodes.size();
  const std::size_t node_count = fog_node_count + audience_config.viewers.size();
  if (const std::size_t limit = posix::raise_descriptor_limit();
      node_count + config.thread_count + config.endpoints.size() + spare_descriptor_count > limit) {
    throw std::runtime_error(
        fmt::format("each of this host's {} players and fog nodes needs a socket, and the process "
                    "may open {} files; raise `ulimit -Hn`, or use --host-count",
                    node_count, limit));
  }
  const bool polls_servers = config.host_index == 0;
  const auto first_replies =
      polls_servers ? fetch_first_replies(config.endpoints) : std::vector<admin::ServerReply>{};
  HostRecorder recorder{config.plan, config.host_index};
  Audience audience{std::move(audience_config), recorder};

  Duration start_wall_time = config.plan.start_wall_time;
  const Duration clock_offset = posix::get_wall_clock_offset();
  if (start_wall_time == 0us) {
    wait_for_fog_nodes(audience, fog_node_count, posix::get_monotonic_time() + fog_start_timeout);
    start_wall_time = posix::get_wall_time();
  } else if (start_wall_time < posix::get_wall_time()) {
    throw std::runtime_error(fmt::format("this host was ready at {:.1f}, after --start-time {:.1f}",
                                         to_seconds(posix::get_wall_time()),
                                         to_seconds(start_wall_time)));
  } else {
    wait_for_fog_nodes(audience, fog_node_count, TimePoint{start_wall_time - clock_offset});
  }
  const TimePoint start_time{start_wall_time - clock_offset};
  std::optional<ServerPoller> poller;
  if (polls_servers) poller.emplace(config.endpoints, start_time, first_replies);
  audience.start_viewers(start_time);
  const Duration end_time = wait_for_end(config, start_time, audience, recorder);
  if (config.shows_progress && isatty(STDERR_FILENO) != 0) fmt::print(stderr, "\r\033[K");
  const std::uint32_t ready_fog_node_count = audience.count_ready_fog_nodes();
  audience.stop_nodes();

  HostRecord record = recorder.finish_record(end_time);
  record.plan.start_wall_time = start_wall_time;
  record.ready_fog_node_count = ready_fog_node_count;
  if (poller) {
    std::this_thread::sleep_for(config.plan.host_count > 1 ? remote_settling_duration
                                                           : local_settling_duration);
    record.servers = poller->finish_record(end_time);
  }
  return record;
}

}  // namespace fogrelay::rehearsal
