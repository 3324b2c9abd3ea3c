#include "apps/dashboard/demo_audience.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "apps/dashboard/demo_home.h"
#include "drivers/posix/clock.h"
#include "roles/fog/fog_node.h"
#include "wire/credentials.h"

namespace fogrelay::dashboard {
namespace {

struct DemoEvent {
  std::string_view name;
  std::string_view title;
  Duration duration;
};

constexpr std::size_t surge_index = 0;
constexpr std::size_t power_cut_index = 1;
constexpr std::size_t lossy_index = 2;
constexpr std::array<DemoEvent, 3> events{{{"surge", "Kickoff surge", 90s},
                                           {"power-cut", "Power cut", 20s},
                                           {"lossy-nodes", "Lossy fog nodes", 40s}}};

constexpr Duration surge_ramp_duration = 5s;
constexpr std::size_t lossy_node_interval = 5;
constexpr double lossy_node_loss_rate = 0.03;
constexpr std::uint64_t first_fog_node_id = 1'000'000;  // Above those that `fogrelay up` enrols.
// One thread for all homes needs a third of a core, which a busy machine does not give it.
constexpr std::size_t shard_count = 8;
constexpr Duration poll_interval = 5ms;

}  // namespace

// The homes of one thread: those whose index modulo shard_count is `index`.
struct DemoAudience::Shard {
  std::size_t index = 0;
  posix::UdpSender sender;
  std::map<std::size_t, std::unique_ptr<DemoHome>> fog_nodes;  // Null during a power cut.
  std::map<std::size_t, std::unique_ptr<DemoHome>> viewers;
};

DemoAudience::DemoAudience(DemoConfig config) : config_(std::move(config)) {
  for (std::size_t index = 0; index < shard_count; ++index) {
    std::packaged_task<void(const std::stop_token&)> task{
        [this, index](const std::stop_token& stop_token) { run_shard(stop_token, index); }};
    thread_results_.push_back(task.get_future());
    threads_.emplace_back(std::move(task));
  }
}

void DemoAudience::check_threads() {
  for (std::future<void>& result : thread_results_) {
    if (result.wait_for(0s) == std::future_status::ready) result.get();
  }
}

void DemoAudience::run_shard(const std::stop_token& stop_token, std::size_t shard_index) {
  Shard shard;
  shard.index = shard_index;
  posix::UdpReceiver receiver;
  while (!stop_token.stop_requested()) {
    const TimePoint now = posix::get_monotonic_time();
    update_fog_nodes(now, shard);
    update_viewers(now, shard);
    for (const auto* homes : {&shard.fog_nodes, &shard.viewers}) {
      for (const auto& [index, home] : *homes) {
        if (home) home->poll_node(receiver);
      }
    }
    std::this_thread::sleep_for(poll_interval);
  }
}

bool DemoAudience::start_event(TimePoint now, std::string_view name) {
  const auto* event = std::ranges::find(events, name, &DemoEvent::name);
  if (event == events.end()) return false;
  const std::lock_guard lock{mutex_};
  TimePoint& start_time = event_start_times_.at(event - events.begin());
  if (now >= start_time + event->duration) start_time = now;
  return true;
}

nlohmann::json DemoAudience::describe_events(TimePoint now) const {
  const std::array<std::string, events.size()> descriptions{
      fmt::format("{} more viewers join within {:g} s", config_.surge_viewer_count,
                  to_seconds(surge_ramp_duration)),
      fmt::format("{} neighbouring fog nodes of {} vanish", get_cut_node_count(),
                  config_.fog_node_count),
      fmt::format("1 fog node in {} drops {:g}% of its packets", lossy_node_interval,
                  lossy_node_loss_rate * 100)};
  nlohmann::json result = nlohmann::json::array();
  for (std::size_t index = 0; index < events.size(); ++index) {
    const DemoEvent& event = events.at(index);
    const Duration age = get_event_age(now, index).value_or(event.duration);
    result.push_back({{"name", event.name},
                      {"title", event.title},
                      {"description", descriptions.at(index)},
                      {"remaining_s", std::ceil(to_seconds(event.duration - age))}});
  }
  return result;
}

std::optional<Duration> DemoAudience::get_event_age(TimePoint now, std::size_t index) const {
  const std::lock_guard lock{mutex_};
  const Duration age = std::max(now - event_start_times_.at(index), Duration{0});
  return age < events.at(index).duration ? std::optional{age} : std::nullopt;
}

// Homes with consecutive indices are neighbours, and each is its own failure domain.
Location DemoAudience::get_location(std::size_t index, std::size_t count) const {
  const std::vector<Site>& sites = config_.cluster->sites;
  return {.site_id = sites.at(index * sites.size() / count).id,
          .domain_id = static_cast<std::uint32_t>(index)};
}

// The cut is the one that the edges keep their reserve for.
std::size_t DemoAudience::get_cut_node_count() const {
  return static_cast<std::size_t>(std::lround(static_cast<double>(config_.fog_node_count) *
                                              config_.cluster->settings.fog_loss_reserve));
}

void DemoAudience::update_fog_nodes(TimePoint now, Shard& shard) {
  const std::size_t cut_count = get_event_age(now, power_cut_index) ? get_cut_node_count() : 0;
  const double loss_rate = get_event_age(now, lossy_index) ? lossy_node_loss_rate : 0;
  for (std::size_t index = shard.index; index < config_.fog_node_count; index += shard_count) {
    std::unique_ptr<DemoHome>& home = shard.fog_nodes[index];
    if (index < cut_count) {
      if (home) home->set_loss_rate(1);
      home.reset();
      continue;
    }
    if (!home) {
      home = std::make_unique<DemoHome>(
          shard.sender, [&](Network& network, const Address& local_address) {
            const fog::FogConfig fog_config{{config_.cluster, generate_system_seed()},
                                            config_.issue_fog_token(first_fog_node_id + index),
                                            get_location(index, config_.fog_node_count),
                                            config_.fog_upload_cap,
                                            local_address};
            return fog::create_fog_node(fog_config, network, now);
          });
    }
    home->set_loss_rate(index % lossy_node_interval == 0 ? loss_rate : 0);
  }
}

void DemoAudience::update_viewers(TimePoint now, Shard& shard) {
  const Duration surge_age = get_event_age(now, surge_index).value_or(0s);
  const std::size_t viewer_count =
      config_.base_viewer_count + config_.surge_viewer_count *
                                      std::min(surge_age, surge_ramp_duration).count() /
                                      surge_ramp_duration.count();
  shard.viewers.erase(shard.viewers.lower_bound(viewer_count), shard.viewers.end());
  for (std::size_t index = shard.index; index < viewer_count; index += shard_count) {
    std::unique_ptr<DemoHome>& home = shard.viewers[index];
    if (home) continue;
    const std::size_t site_count = config_.cluster->sites.size();
    const player::PlayerConfig player_config{
        {config_.cluster, generate_system_seed()},
        config_.issue_viewer_token(fmt::format("demo-{}", index)),
        get_location(index % site_count, site_count)};
    home = std::make_unique<DemoHome>(shard.sender, [&](Network& network, const Address&) {
      return player::create_player(player_config, network, *this, now);
    });
  }
}

}  // namespace fogrelay::dashboard
