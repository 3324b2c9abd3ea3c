#include "apps/server/fleet_records.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/key_text.h"
#include "base/random.h"
#include "drivers/posix/text_file.h"
#include "roles/scheduler/delivery_ledger.h"
#include "roles/scheduler/fog_node_registry.h"
#include "roles/scheduler/pool_exchange.h"
#include "wire/rehearsal.h"

namespace fogrelay::server {
namespace {

constexpr Duration collection_interval = 1s;
constexpr int receipt_periods_per_copy = 4;
constexpr std::string_view directory_name = "deliveries";
constexpr std::size_t max_match_name_count = 256;

// A JSON array of [node id, version, state, is duplicate, seconds since the last check-in].
std::string format_boxes(const std::vector<scheduler::BoxRecord>& records) {
  nlohmann::json rows = nlohmann::json::array();
  for (const scheduler::BoxRecord& record : records) {
    rows.push_back({record.node_id, record.version, get_box_state_name(record.state),
                    record.is_duplicate, record.silence / 1s});
  }
  return rows.dump();
}

// `site_ids` is in increasing order.
std::optional<fleet::SiteNeighbors> find_neighbors(const std::vector<std::uint32_t>& site_ids,
                                                   std::uint32_t site_id) {
  const auto index =
      static_cast<std::size_t>(std::ranges::find(site_ids, site_id) - site_ids.begin());
  const std::size_t count = site_ids.size();
  if (index == count || count == 1) return std::nullopt;
  return fleet::SiteNeighbors{site_ids[(index + count - 1) % count], site_ids[(index + 1) % count]};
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
    spdlog::error("{}; after a restart, only fog nodes can submit the open receipts", error.what());
  }
  return new_key;
}

FleetRecords::FleetRecords(const std::filesystem::path& state_directory, posix::EventLoop& loop)
    : store_(state_directory / directory_name) {
  loop.add_periodic_task(collection_interval, [this](TimePoint) { collect_deliveries_(); });
  loop.add_metric_source([this](MetricSink& sink) {
    sink.add_count("deliveries_write_failed",
                   "1 while delivered bytes cannot be stored, so that a restart would lose them.",
                   store_.has_write_failed());
  });
  documents_["/deliveries"] = [this, &loop](std::map<std::string, std::string> query) {
    prepare_read(query["period"], loop);
    return fleet::format_totals(store_.read_period(query["period"]));
  };
  documents_["/match_deliveries"] = [this, &loop](std::map<std::string, std::string> query) {
    prepare_read(query["period"], loop);
    return fleet::format_totals(query.contains("match")
                                    ? store_.read_period(query["period"], query["match"])
                                    : store_.sum_matches(query["period"]));
  };
}

void FleetRecords::prepare_read(const std::string& period, posix::EventLoop& loop) {
  fleet::validate_period(period);
  if (copier_) copier_->check_restored(period);
  loop.call([this](TimePoint) { collect_deliveries_(); });
}

void FleetRecords::extend_target(admin::AdminTarget& target) {
  target.documents.insert(documents_.begin(), documents_.end());
  target.apply_controls = [this, apply_others = target.apply_controls](const Controls& controls) {
    apply_others(controls);
    collect_deliveries_();
    matches_ = {.match_start_times = controls.match_start_times};
    for (const auto& [stream_name, match] : controls.matches.list_matches()) {
      for (const std::uint32_t tag :
           {compute_match_tag(match.get_match()), compute_match_tag(match.get_break())}) {
        std::erase_if(match_names_, [&](const auto& entry) { return entry.first == tag; });
        if (match_names_.size() >= max_match_name_count) match_names_.erase(match_names_.begin());
        match_names_.emplace_back(tag, fleet::name_match(controls, stream_name));
      }
    }
  };
}

void FleetRecords::restore_ledger(scheduler::DeliveryLedger& ledger) {
  scheduler::UsedSerials serials;
  try {
    if (const nlohmann::json state = store_.recover_checkpoint(); !state.is_null()) {
      for (const nlohmann::json& row : state.at("serials"))
        serials[row.at(0)].add_range({row.at(1), row.at(2)});
      state.at("matches").get_to(match_names_);
      if (state.contains("first_generation")) {
        stored_generation_ = state["first_generation"].get<Generation>();
        ledger.restore_generations(*stored_generation_);
      }
    }
  } catch (const std::exception& error) {
    spdlog::error("cannot read deliveries/checkpoint: {}; unconfirmed receipts may count twice",
                  error.what());
  }
  ledger.restore_serials(serials);
}

void FleetRecords::store_ledger(scheduler::DeliveryLedger& ledger, posix::EventLoop& loop) {
  const Generation generation = ledger.get_first_generation();
  if (ledger.get_receipt_count() == stored_receipt_count_ && generation == stored_generation_)
    return;
  stored_generation_ = generation;
  stored_receipt_count_ = ledger.get_receipt_count();
  std::map<std::uint32_t, std::string> names{match_names_.begin(), match_names_.end()};
  names[rehearsal_match_tag] = fleet::name_match({}, std::string{rehearsal_match_name});
  std::map<std::string, fleet::DeliveryTotals> totals;
  for (const scheduler::NodeDelivery& delivery : ledger.take_deliveries())
    totals[names[delivery.match_tag]][{delivery.node_id, delivery.isp_name}] += delivery.byte_count;
  const auto serials = std::make_shared<scheduler::UsedSerials>(ledger.copy_used_serials());
  const auto format_state = [serials, generation, matches = match_names_] {
    nlohmann::json rows = nlohmann::json::array();
    for (const auto& [node_id, set] : *serials) {
      for (const auto& [first, count] : set.get_ranges()) rows.push_back({node_id, first, count});
    }
    return nlohmann::json{
        {"serials", std::move(rows)}, {"matches", matches}, {"first_generation", generation}};
  };
  const auto handle_sync = [serials, &ledger, &loop] {
    loop.post([serials, &ledger](TimePoint) { ledger.confirm_serials(std::move(*serials)); });
  };
  store_.add_batch(fleet::format_day(posix::get_wall_time()), totals, {format_state, handle_sync});
}

void FleetRecords::start_copier(scheduler::Scheduler& scheduler,
                                const scheduler::SchedulerConfig& config,
                                const std::filesystem::path& state_directory,
                                posix::EventLoop& loop) {
  scheduler::PoolExchange& exchange = scheduler.get_exchange();
  const auto send_message = [&exchange, &loop](std::uint32_t site_id, ControlMessage message) {
    loop.post([&exchange, site_id, message = std::move(message)](TimePoint now) {
      exchange.send_message(now, site_id, message);
    });
  };
  fleet::DeliveryCopier& copier = copier_.emplace(
      fleet::CopierConfig{
          .directory = state_directory / directory_name,
          .site_id = config.site_id,
          .copy_interval = receipt_periods_per_copy * get_receipt_period(config.cluster->settings),
          .send_message = send_message},
      find_neighbors(exchange.get_site_ids(), config.site_id));
  scheduler.set_file_handler(std::bind_front(&fleet::DeliveryCopier::handle_message, &copier));
  loop.add_periodic_task(collection_interval, [&, site_id = config.site_id](TimePoint) {
    copier.set_neighbors(find_neighbors(exchange.get_site_ids(), site_id));
  });
  loop.add_metric_source([&copier](MetricSink& sink) {
    sink.add_count("scheduler_copy_failed",
                   "1 while the previous site's delivery files cannot be copied to this one.",
                   copier.has_copy_failed());
  });
}

FleetRecords::FleetRecords(scheduler::Scheduler& scheduler,
                           const scheduler::SchedulerConfig& config,
                           const std::filesystem::path& state_directory, posix::EventLoop& loop)
    : FleetRecords(state_directory, loop) {
  restore_ledger(scheduler.get_ledger());
  start_copier(scheduler, config, state_directory, loop);
  collect_deliveries_ = [this, &scheduler, &loop] { store_ledger(scheduler.get_ledger(), loop); };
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
      store_.add_bytes(day, site_id, "", byte_count, fleet::name_match(matches_, stream_name));
  };
}

}  // namespace fogrelay::server
