#include "apps/server/viewer_service.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "apps/server/periodic_thread.h"

namespace fogrelay::server {
namespace {

std::int64_t get_interval_start_s() {
  return posix::get_wall_time() / 1s / sessions::viewer_interval_s * sessions::viewer_interval_s;
}

admin::Metrics create_metrics(const sessions::GroupFigures& figures) {
  admin::Metrics metrics;
  admin::MetricCollector sink{metrics};
  const sessions::ViewerTotals& totals = figures.totals;
  const auto add_seconds = [&](std::string_view name, std::string_view help, std::int64_t time_ms) {
    sink.add_metric(name, help, static_cast<double>(time_ms) / 1e3);
  };
  sink.add_count("edge_viewers_playing", "Admitted viewers that have all their stripes.",
                 figures.playing_count);
  sink.add_count("edge_viewers_starved", "Admitted viewers that were refused stripes they lack.",
                 figures.starved_count);
  sink.add_count("edge_viewers_stalled",
                 "Admitted viewers whose edge has had no new chunk for 2 s.",
                 figures.stalled_count);
  sink.add_metric(
      "edge_viewer_stall_seconds", "The age of the stalled viewers' newest chunk, or 0.",
      figures.stalled_count > 0 ? to_seconds(posix::get_monotonic_time() - figures.chunk_time) : 0);
  sink.add_count("edge_viewers_waiting", "Viewers that wait for admission.", figures.waiting_count);
  sink.add_count("edge_viewer_starts_total", "Admissions that players have confirmed.",
                 totals.start_count);
  sink.add_count("edge_viewer_played_chunks_total", "Chunks that players report as played.",
                 totals.played_count);
  sink.add_count("edge_viewer_skipped_chunks_total", "Chunks that players report as skipped.",
                 totals.skipped_count);
  sink.add_count("edge_viewer_stream_bits_total", "Playing time times the rendition's mean rate.",
                 totals.bit_count);
  add_seconds("edge_viewer_playing_seconds_total", "Time of playing viewers.", totals.playing_ms);
  add_seconds("edge_viewer_fog_seconds_total", "The part of it that fog nodes have supplied.",
              totals.fog_ms);
  add_seconds("edge_viewer_waiting_seconds_total", "Time of waiting viewers.", totals.waiting_ms);
  return metrics;
}

}  // namespace

ViewerService::ViewerService(EdgeFile& file, posix::EventLoop& loop)
    : loop_(loop),
      prefix_file_(std::move(file.prefixes)),
      prefix_table_(prefix_file_ ? prefix_file_->get_table() : nullptr),
      meter_(std::bind_front(&ViewerService::find_isp, this)),
      interval_start_s_(get_interval_start_s()),
      log_(file.host.state_directory / "viewers", file.session_limits.retention),
      thread_(start_periodic_thread(1s, [this] {
        write_log();
        poll_prefix_file();
      })) {
  file.config.observe_player = [this, observe = file.config.observe_player](
                                   TimePoint now, const edge::PlayerSample& sample) {
    observe(now, sample);
    meter_.add_sample(now, sample);
  };
  loop.add_periodic_task(1s, [this](TimePoint now) { meter_.advance_time(now); });
  // An interval that ended late would make the next one look short of viewers.
  loop.add_periodic_task(50ms, [this](TimePoint now) {
    if (get_interval_start_s() != interval_start_s_) end_interval(now);
  });
}

ViewerService::~ViewerService() {
  thread_ = {};
  end_interval(posix::get_monotonic_time());
  write_log();
}

void ViewerService::extend_target(admin::AdminTarget& target) {
  target.collect_role_status = [this, collect_others =
                                          target.collect_role_status](admin::ServerStatus& status) {
    collect_others(status);
    collect_groups(status);
  };
  target.documents["/viewers"] = std::bind_front(&ViewerService::answer_query, this);
}

std::string_view ViewerService::find_isp(const Address& address) const {
  return prefix_table_ ? prefix_table_->get_isp_name(prefix_table_->find_location(address).isp_id)
                       : "";
}

void ViewerService::end_interval(TimePoint now) {
  meter_.advance_time(now);
  std::map<sessions::ViewerGroup, sessions::ViewerTotals> increases;
  for (const auto& [group, figures] : meter_.get_groups()) {
    sessions::ViewerTotals& logged_totals = logged_totals_[group];
    if (logged_totals == figures.totals) continue;
    increases.emplace(group, figures.totals).first->second.add_totals(logged_totals, -1);
    logged_totals = figures.totals;
  }
  log_.add_interval(std::exchange(interval_start_s_, get_interval_start_s()), increases);
}

std::string ViewerService::answer_query(const std::map<std::string, std::string>& query) {
  loop_.call([this](TimePoint now) { end_interval(now); });
  return nlohmann::json(log_.read_summary({.stream_name = query.at("stream"),
                                           .start_time_s = std::stoll(query.at("start_time_s")),
                                           .end_time_s = std::stoll(query.at("end_time_s")),
                                           .step_s = std::stoll(query.at("step_s")),
                                           .is_rehearsal = query.at("client") == "rehearsal"}))
      .dump();
}

void ViewerService::collect_groups(admin::ServerStatus& status) const {
  std::map<std::pair<std::string, std::string>, sessions::GroupFigures> sums;
  for (const auto& [group, figures] : meter_.get_groups()) {
    if (group.stream_name.empty()) continue;  // No catalog had named the stream yet.
    sessions::GroupFigures& sum = sums[{group.stream_name, std::string{group.get_client_name()}}];
    sum.totals.add_totals(figures.totals);
    sum.playing_count += figures.playing_count;
    sum.starved_count += figures.starved_count;
    sum.stalled_count += figures.stalled_count;
    sum.chunk_time = std::max(sum.chunk_time, figures.chunk_time);
    sum.waiting_count += figures.waiting_count;
  }
  for (const auto& [names, figures] : sums)
    status.viewer_groups.push_back({names.first, names.second, create_metrics(figures)});
}

void ViewerService::write_log() {
  try {
    log_.write_intervals();
    has_write_failed_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(has_write_failed_, true))
      spdlog::error("{}; the last hour's viewer totals stay in memory", error.what());
  }
}

void ViewerService::poll_prefix_file() {
  try {
    if (prefix_file_ && prefix_file_->poll_file())
      loop_.post([this, table = prefix_file_->get_table()](TimePoint) { prefix_table_ = table; });
  } catch (const std::exception& error) {
    spdlog::error("prefix_file: {}; the previous table stays in use", error.what());
  }
}

}  // namespace fogrelay::server
