#include "apps/server/fleet_records.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/key_text.h"
#include "base/random.h"
#include "drivers/posix/text_file.h"
#include "roles/scheduler/box_registry.h"
#include "roles/scheduler/delivery_ledger.h"
#include "wire/credit.h"

namespace fogrelay::server {
namespace {

constexpr Duration collection_interval = 1s;
constexpr Duration last_report_delay = 10s;  // After end-match.

// A JSON array of [node id, version, state, is duplicate, seconds since the last check-in].
std::string format_boxes(const std::vector<scheduler::BoxRecord>& records) {
  nlohmann::json rows = nlohmann::json::array();
  for (const scheduler::BoxRecord& record : records) {
    rows.push_back({record.node_id, record.version, get_box_state_name(record.state),
                    record.is_duplicate, record.silence / 1s});
  }
  return rows.dump();
}

}  // namespace

Key256 load_receipt_key(const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / "receipt_key";
  const Key256 new_key = generate_system_seed();
  try {
    if (std::filesystem::exists(path) && !std::filesystem::is_empty(path)) {
      if (const std::optional<Key256> key = parse_key(posix::read_secret_file(path))) return *key;
    }
    posix::write_text_file(path, format_key(new_key) + '\n', posix::FileAccess::owner_only);
  } catch (const std::runtime_error& error) {
    spdlog::error("{}; after a restart, the subscriptions of this process earn no credit",
                  error.what());
  }
  return new_key;
}

FleetRecords::FleetRecords(const std::filesystem::path& state_directory, posix::EventLoop& loop)
    : store_(state_directory / "deliveries") {
  loop.add_periodic_task(collection_interval, [this](TimePoint) { collect_deliveries_(); });
  loop.add_metric_source([this](MetricSink& sink) {
    sink.add_count("deliveries_write_failed",
                   "1 while delivered bytes cannot be stored, so that a restart would lose them.",
                   store_.has_write_failed());
  });
  documents_["/deliveries"] = [this, &loop](std::map<std::string, std::string> query) {
    loop.call([this](TimePoint) { collect_deliveries_(); });
    return fleet::format_totals(store_.read_period(query["period"]));
  };
  // An earlier release would ignore a further parameter of /deliveries, and answer for all matches.
  documents_["/match_deliveries"] = [this, &loop](std::map<std::string, std::string> query) {
    loop.call([this](TimePoint) { collect_deliveries_(); });
    return fleet::format_totals(query.contains("match")
                                    ? store_.read_period(query["period"], query["match"])
                                    : store_.sum_matches(query["period"]));
  };
}

void FleetRecords::extend_target(admin::AdminTarget& target) {
  target.documents = documents_;
  target.apply_controls = [this, apply_others = target.apply_controls](const Controls& controls) {
    apply_others(controls);
    collect_deliveries_();
    if (std::string names = fleet::name_running_matches(matches_); !names.empty()) {
      last_match_names_ = std::move(names);
      match_end_time_ = posix::get_monotonic_time();
    }
    // The first controls after a restart replace no match.
    if (std::exchange(has_controls_, true) &&
        controls.match_start_times != matches_.match_start_times) {
      const TimePoint now = posix::get_monotonic_time();
      earlier_matches_.erase(earlier_matches_.begin(),
                             earlier_matches_.lower_bound(now - max_credit_request_age));
      earlier_matches_.emplace(now, matches_);
    }
    matches_ = {.ended_streams = controls.ended_streams,
                .match_start_times = controls.match_start_times};
  };
}

std::string FleetRecords::find_match_name(const std::optional<std::string>& stream_name,
                                          std::optional<TimePoint> report_time) const {
  if (stream_name) {
    const auto earlier = earlier_matches_.upper_bound(report_time.value_or(infinite_future));
    return fleet::name_match(earlier != earlier_matches_.end() ? earlier->second : matches_,
                             *stream_name);
  }
  std::string names = fleet::name_running_matches(matches_);
  const bool has_just_ended = posix::get_monotonic_time() < match_end_time_ + last_report_delay;
  return names.empty() && has_just_ended ? last_match_names_ : names;
}

FleetRecords::FleetRecords(scheduler::Scheduler& scheduler,
                           const std::filesystem::path& state_directory, posix::EventLoop& loop)
    : FleetRecords(state_directory, loop) {
  collect_deliveries_ = [this, &scheduler] {
    const std::string day = fleet::format_day(posix::get_wall_time());
    for (const scheduler::NodeDelivery& delivery : scheduler.get_ledger().take_deliveries()) {
      store_.add_bytes(day, delivery.node_id, delivery.isp_name, delivery.byte_count,
                       find_match_name(delivery.stream_name, delivery.first_send_time));
    }
  };
  documents_["/boxes"] = [&scheduler, &loop](const auto& /*query*/) {
    return format_boxes(
        loop.call([&](TimePoint) { return scheduler.get_registry().list_boxes(); }));
  };
}

FleetRecords::FleetRecords(edge::Edge& edge, std::uint32_t site_id,
                           const std::filesystem::path& state_directory, posix::EventLoop& loop)
    : FleetRecords(state_directory, loop) {
  collect_deliveries_ = [this, &edge, site_id] {
    const std::string day = fleet::format_day(posix::get_wall_time());
    for (const auto& [stream_name, byte_count] : edge.take_player_byte_counts())
      store_.add_bytes(day, site_id, "", byte_count, find_match_name(stream_name));
  };
}

}  // namespace fogrelay::server
