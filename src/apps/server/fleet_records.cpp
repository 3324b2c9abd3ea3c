#include "apps/server/fleet_records.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/key_text.h"
#include "base/random.h"
#include "drivers/posix/text_file.h"
#include "roles/scheduler/box_registry.h"
#include "roles/scheduler/delivery_ledger.h"

namespace fogrelay::server {
namespace {

constexpr Duration collection_interval = 1s;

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
    if (std::filesystem::exists(path)) {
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
  target.apply_controls = [this,
                           apply_others = target.apply_controls](const admin::Controls& controls) {
    apply_others(controls);
    collect_deliveries_();
    // The last reports of a match follow its end.
    std::string name = fleet::name_running_matches(controls);
    if (!name.empty()) match_name_ = std::move(name);
  };
}

FleetRecords::FleetRecords(scheduler::Scheduler& scheduler,
                           const std::filesystem::path& state_directory, posix::EventLoop& loop)
    : FleetRecords(state_directory, loop) {
  collect_deliveries_ = [this, &scheduler] {
    const std::string day = fleet::format_day(posix::get_wall_time());
    for (const auto& [node_id, isp_name, byte_count] : scheduler.get_ledger().take_deliveries()) {
      store_.add_bytes(day, node_id, isp_name, byte_count, match_name_);
    }
  };
  documents_["/boxes"] = [&scheduler, &loop](const auto& /*query*/) {
    return format_boxes(
        loop.call([&](TimePoint) { return scheduler.get_registry().list_boxes(); }));
  };
}

FleetRecords::FleetRecords(const edge::Edge& edge, std::uint32_t site_id,
                           const std::filesystem::path& state_directory, posix::EventLoop& loop)
    : FleetRecords(state_directory, loop) {
  collect_deliveries_ = [this, &edge, site_id, collected_count = std::uint64_t{}]() mutable {
    const std::uint64_t byte_count = edge.get_player_byte_count();
    store_.add_bytes(fleet::format_day(posix::get_wall_time()), site_id, "",
                     byte_count - std::exchange(collected_count, byte_count), match_name_);
  };
}

}  // namespace fogrelay::server
