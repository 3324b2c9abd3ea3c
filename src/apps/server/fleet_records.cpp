#include "apps/server/fleet_records.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "apps/fleet/delivery_export.h"
#include "base/key_text.h"
#include "base/random.h"
#include "drivers/posix/text_file.h"
#include "roles/scheduler/delivery_ledger.h"
#include "roles/scheduler/fog_node_registry.h"
#include "roles/scheduler/pool_exchange.h"

namespace fogrelay::server {
namespace {

constexpr Duration collection_interval = 1s;
constexpr Duration ledger_review_interval = 250ms;
constexpr Duration max_copy_interval = 2s;
constexpr int receipt_periods_per_restore = 4;
constexpr Duration max_checkpoint_interval = 10min;
// How long a scheduler without a checkpoint defers earlier receipts while the next site is silent.
constexpr Duration max_state_wait = 5min;
constexpr Duration max_drain_extension = 15s;
constexpr std::string_view directory_name = "deliveries";

// A JSON array of [node id, version, state, is duplicate, seconds since the last check-in].
std::string format_boxes(const std::vector<scheduler::BoxRecord>& records) {
  nlohmann::json rows = nlohmann::json::array();
  for (const scheduler::BoxRecord& record : records) {
    rows.push_back({record.node_id, record.version, get_box_state_name(record.state),
                    record.is_duplicate, record.silence / 1s});
  }
  return rows.dump();
}

std::optional<fleet::SiteNeighbors> find_neighbors(std::vector<std::uint32_t> site_ids,
                                                   std::uint32_t list_version,
                                                   std::uint32_t site_id) {
  std::ranges::sort(site_ids);
  const auto index =
      static_cast<std::size_t>(std::ranges::find(site_ids, site_id) - site_ids.begin());
  const std::size_t count = site_ids.size();
  if (index == count || count == 1) return std::nullopt;
  return fleet::SiteNeighbors{site_ids[(index + count - 1) % count], site_ids[(index + 1) % count],
                              list_version};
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

FleetRecords::FleetRecords(fleet::StoreConfig config, posix::EventLoop& loop)
    : store_(std::move(config)), copies_(store_.get_directory()) {
  loop.add_periodic_task(collection_interval, [this](TimePoint) { collect_deliveries_(); });
  loop.add_metric_source([this](MetricSink& sink) {
    sink.add_count("deliveries_write_failed",
                   "1 while delivered bytes cannot be stored, so that a restart would lose them.",
                   store_.has_write_failed());
  });
  for (const bool is_by_match : {false, true}) {
    documents_[is_by_match ? "/match_deliveries" : "/deliveries"] =
        [this, &loop, is_by_match](const std::map<std::string, std::string>& query) {
          loop.call([this](TimePoint) { collect_deliveries_(); });
          nlohmann::json answer = fleet::answer_delivery_query(store_, copies_, query, is_by_match);
          answer["copy_times"] = copier_->get_copy_times().format_times();
          answer["history_times_s"] = copier_->get_history_times().get_times_s();
          return fleet::dump_json(answer);
        };
  }
}

void FleetRecords::extend_target(admin::AdminTarget& target) {
  target.documents.insert(documents_.begin(), documents_.end());
  target.find_history_time_s = [this]() -> std::optional<std::uint64_t> {
    return copier_->get_history_times().find_stored_time_s(store_.get_site_id());
  };
  target.apply_controls = [this, apply_others = target.apply_controls](const Controls& controls) {
    apply_others(controls);
    collect_deliveries_();
    matches_ = {.match_start_times = controls.match_start_times};
    match_names_.update_names(controls);
    if (!controls.is_draining) store_.set_drained(false);
  };
  target.collect_role_status = [this, collect_others =
                                          target.collect_role_status](admin::ServerStatus& status) {
    collect_others(status);
    status.is_drained = review_drain(status.is_drained);
    status.set_flag("deliveries_lack_copy",
                    "1 if the server is drained, and the next site lacks some of its files.",
                    status.is_drained && !store_.is_copied());
  };
}

bool FleetRecords::review_drain(bool is_role_drained) {
  store_.set_drained(is_role_drained);
  if (!is_role_drained) {
    drain_end_time_.reset();
    return false;
  }
  const TimePoint now = posix::get_monotonic_time();
  drain_end_time_ = drain_end_time_.value_or(now + max_drain_extension);
  collect_deliveries_();
  store_.close_files();
  if (!has_neighbors_ || store_.is_copied()) drain_end_time_ = now;
  return now >= *drain_end_time_;
}

void FleetRecords::restore_ledger(scheduler::DeliveryLedger& ledger, const nlohmann::json& state,
                                  bool is_trusted) {
  const std::uint64_t end_serial = is_trusted ? max_receipt_serial : start_wall_time_ / 1ms;
  scheduler::UsedSerials serials;
  try {
    if (!state.is_null()) {
      for (const nlohmann::json& row : state.at("serials")) {
        const SerialRange range{row.at(1), row.at(2)};
        if (range.first < end_serial)
          serials[row.at(0)].add_range(
              {range.first, std::min(range.count, end_serial - range.first)});
      }
      match_names_.restore_names(state.at("matches"));
      // After a longer stop, fog nodes hold no receipt that is still valid.
      const std::int64_t now_s = posix::get_wall_time() / 1s;
      if (is_trusted && state.contains("first_generation") &&
          state.value("time_s", now_s) >=
              now_s - (max_checkpoint_interval + receipt_key_lifetime) / 1s) {
        ledger.restore_generations(state["first_generation"]);
      }
    }
  } catch (const nlohmann::json::exception& error) {
    spdlog::error("cannot read deliveries/checkpoint: {}; unconfirmed receipts may count twice",
                  error.what());
  }
  ledger.restore_serials(serials);
  checkpoint_time_ = infinite_past;
}

// An empty or old disk lacks the serials that only the next site's copy has.
void FleetRecords::review_ledger(TimePoint now, scheduler::DeliveryLedger& ledger) {
  const bool has_given_up =
      copier_->has_restore_failed() &&
      (!store_.get_recovered_state().is_null() || now - start_time_ > max_state_wait);
  if (!has_neighbors_ || copier_->has_restored_state() || has_given_up)
    ledger.defer_serials_before(0us);
}

void FleetRecords::store_ledger(scheduler::DeliveryLedger& ledger, posix::EventLoop& loop) {
  const Generation generation = ledger.get_first_generation();
  const TimePoint now = posix::get_monotonic_time();
  if (ledger.get_receipt_count() == stored_receipt_count_ && generation == stored_generation_ &&
      now - checkpoint_time_ < max_checkpoint_interval) {
    return;
  }
  checkpoint_time_ = now;
  stored_generation_ = generation;
  stored_receipt_count_ = ledger.get_receipt_count();
  std::map<std::string, fleet::DeliveryTotals> totals;
  for (const scheduler::NodeDelivery& delivery : ledger.take_deliveries())
    totals[match_names_.get_name(delivery.match_tag)][{delivery.node_id, delivery.isp_name}] +=
        delivery.byte_count;
  const auto serials = std::make_shared<const scheduler::UsedSerials>(ledger.copy_used_serials());
  const Duration wall_time = posix::get_wall_time();
  const auto format_state = [serials, generation, wall_time, matches = match_names_.list_names()] {
    nlohmann::json rows = nlohmann::json::array();
    for (const auto& [node_id, set] : *serials) {
      for (const auto& [first, count] : set.get_ranges()) rows.push_back({node_id, first, count});
    }
    return nlohmann::json{{"serials", std::move(rows)},
                          {"matches", matches},
                          {"first_generation", generation},
                          {"time_s", wall_time / 1s}};
  };
  // The calling thread makes the copy of the serials.
  const auto make_handler =
      [&](void (scheduler::DeliveryLedger::*confirm)(scheduler::UsedSerials)) {
        return [serials, confirm, &ledger, &loop] {
          loop.post([copy = *serials, confirm, &ledger](TimePoint) mutable {
            (ledger.*confirm)(std::move(copy));
          });
        };
      };
  store_.add_batch(fleet::format_day(wall_time), totals,
                   {format_state, make_handler(&scheduler::DeliveryLedger::confirm_serials),
                    make_handler(&scheduler::DeliveryLedger::confirm_copy)});
}

void FleetRecords::start_copier(Role role, fleet::CopierConfig config, const Settings& settings,
                                const NeighborFinder& find_site_neighbors, posix::EventLoop& loop) {
  config.copy_interval = std::min(max_copy_interval, settings.report_interval);
  config.restore_interval = receipt_periods_per_restore * get_receipt_period(settings);
  // Fog nodes repeat a receipt for this long.
  if (role == Role::scheduler)
    config.adopted_copy_retention = get_receipt_period(settings) + max_receipt_age;
  const auto update_neighbors = [this, find_site_neighbors] {
    const std::optional<fleet::SiteNeighbors> neighbors = find_site_neighbors();
    has_neighbors_ = neighbors.has_value();
    return neighbors;
  };
  fleet::DeliveryCopier& copier =
      copier_.emplace(std::move(config), store_, copies_, update_neighbors());
  loop.add_periodic_task(collection_interval, [&copier, update_neighbors](TimePoint) {
    copier.set_neighbors(update_neighbors());
  });
  loop.add_metric_source([&copier, role](MetricSink& sink) {
    sink.add_count(role == Role::edge ? "edge_copy_failed" : "scheduler_copy_failed",
                   "1 while the previous site's delivery files cannot be copied to this one.",
                   copier.has_copy_failed());
  });
}

FleetRecords::FleetRecords(scheduler::Scheduler& scheduler,
                           const scheduler::SchedulerConfig& config,
                           const std::filesystem::path& state_directory, posix::EventLoop& loop)
    : FleetRecords({.directory = state_directory / directory_name,
                    .site_id = config.site_id,
                    .close_delay = 2 * get_receipt_period(config.cluster->settings),
                    .freezes_restored_files = true},
                   loop) {
  scheduler::DeliveryLedger& ledger = scheduler.get_ledger();
  scheduler::PoolExchange& exchange = scheduler.get_exchange();
  restore_ledger(ledger, store_.get_recovered_state(), /*is_trusted=*/true);
  collect_deliveries_ = [this, &ledger, &loop] { store_ledger(ledger, loop); };
  const auto send_message = [&exchange, &loop](std::uint32_t site_id, ControlMessage message) {
    loop.post([&exchange, site_id, message = std::move(message)](TimePoint now) {
      exchange.send_message(now, site_id, message);
    });
  };
  const auto restore_state = [this, &ledger, &loop](const nlohmann::json& state, bool is_trusted) {
    loop.call([&](TimePoint) {
      restore_ledger(ledger, state, is_trusted);
      collect_deliveries_();
    });
  };
  const auto find_site_neighbors = [&exchange, site_id = config.site_id] {
    return find_neighbors(exchange.get_site_ids(), exchange.get_site_list_version(), site_id);
  };
  start_copier(
      Role::scheduler,
      {.site_id = config.site_id, .send_message = send_message, .restore_state = restore_state},
      config.cluster->settings, find_site_neighbors, loop);
  scheduler.set_file_handler(std::bind_front(&fleet::DeliveryCopier::handle_message, &*copier_));
  if (has_neighbors_) ledger.defer_serials_before(start_wall_time_);
  const auto process_id =
      static_cast<std::uint32_t>(Random{generate_system_seed()}.generate_integer() | 1);
  ledger.require_copies(has_neighbors_ ? process_id : 0);
  loop.add_periodic_task(ledger_review_interval, [this, &ledger, process_id](TimePoint now) {
    ledger.require_copies(has_neighbors_ ? process_id : 0);
    review_ledger(now, ledger);
  });
  documents_["/boxes"] = [&scheduler, &loop](const auto& /*query*/) {
    return format_boxes(
        loop.call([&](TimePoint) { return scheduler.get_registry().list_boxes(); }));
  };
}

FleetRecords::FleetRecords(edge::Edge& edge, std::uint32_t site_id,
                           const std::filesystem::path& state_directory, posix::EventLoop& loop)
    : FleetRecords({.directory = state_directory / directory_name, .site_id = site_id}, loop) {
  collect_deliveries_ = [this, &edge, site_id] {
    const std::string day = fleet::format_day(posix::get_wall_time());
    for (const auto& [stream_name, byte_count] : edge.take_player_byte_counts())
      store_.add_bytes(day, site_id, "", byte_count, fleet::name_match(matches_, stream_name));
  };
  const auto send_message = [&edge, &loop](std::uint32_t destination_id, ControlMessage message) {
    loop.post([&edge, destination_id, message = std::move(message)](TimePoint now) {
      edge.send_file_message(now, destination_id, message);
    });
  };
  const auto find_site_neighbors = [&edge, site_id] {
    std::vector<std::uint32_t> site_ids;
    for (const Site& site : edge.get_cluster().sites) site_ids.push_back(site.id);
    return find_neighbors(std::move(site_ids), edge.get_cluster().site_list_version, site_id);
  };
  start_copier(Role::edge, {.site_id = site_id, .send_message = send_message},
               edge.get_cluster().settings, find_site_neighbors, loop);
  edge.set_file_handler(std::bind_front(&fleet::DeliveryCopier::handle_message, &*copier_));
}

}  // namespace fogrelay::server
