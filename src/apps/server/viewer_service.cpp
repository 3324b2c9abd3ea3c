#include "apps/server/viewer_service.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "apps/server/periodic_thread.h"
#include "base/map_lookup.h"
#include "media/playback/cdn_fallback.h"
#include "transport/playback_counts.h"

namespace fogrelay::server {
namespace {

using enum sessions::ViewerState;

// A crash loses the counts that the edge has accepted and not yet written: in a small audience
// none, and in a large one those of this interval.
constexpr Duration flush_interval = 50ms;
constexpr double max_flush_burst_count = 100;
constexpr Duration state_interval = 10s;  // Below admin::max_power_loss_duration_s.
constexpr std::uintmax_t reserve_size = 2 << 20;

std::int64_t get_time_s() { return posix::get_wall_time() / 1s; }

// Logs the first of successive failures.
void try_write(posix::DiskReserve& reserve, bool& has_failed, const auto& write) {
  try {
    reserve.run_write(write);
    has_failed = false;
  } catch (const std::exception& error) {
    if (!std::exchange(has_failed, true))
      spdlog::error("{}; the last hour's viewer totals stay in memory", error.what());
  }
}

std::int64_t get_interval_start_s() {
  return get_time_s() / sessions::viewer_interval_s * sessions::viewer_interval_s;
}

admin::Metrics create_metrics(const sessions::GroupFigures& figures) {
  admin::Metrics metrics;
  admin::MetricCollector sink{metrics};
  const sessions::ViewerTotals& totals = figures.totals;
  const auto add_seconds = [&](std::string_view name, std::string_view help, std::int64_t time_ms) {
    sink.add_metric(name, help, static_cast<double>(time_ms) / 1e3);
  };
  sink.add_count("edge_viewers_playing", "Admitted viewers that have all their stripes.",
                 figures.get_viewer_count(playing));
  sink.add_count("edge_viewers_starved", "Admitted viewers that were refused stripes they lack.",
                 figures.get_viewer_count(starved));
  sink.add_count("edge_viewers_stalled",
                 "Admitted viewers whose edge has had no new chunk for 2 s, or that play nothing.",
                 figures.get_viewer_count(stalled));
  sink.add_metric("edge_viewer_stall_seconds",
                  "The age of the stalled viewers' newest chunk, or 0.",
                  figures.get_viewer_count(stalled) > 0
                      ? to_seconds(posix::get_monotonic_time() - figures.chunk_time)
                      : 0);
  sink.add_count("edge_viewers_waiting", "Viewers that wait for admission.",
                 figures.get_viewer_count(waiting));
  sink.add_count("edge_viewers_on_cdn", "Viewers outside the rollout that have a CDN.",
                 figures.get_viewer_count(on_cdn));
  sink.add_count("edge_viewers_arriving",
                 "Admitted viewers that their previous edge may still count.",
                 figures.get_viewer_count(arriving));
  sink.add_count("edge_viewer_starts_total", "Admissions that players have confirmed.",
                 totals.start_count);
  sink.add_count("edge_viewer_played_chunks_total", "Chunks that players report as played.",
                 figures.max_played_count);
  sink.add_count("edge_viewer_skipped_chunks_total", "Chunks that players report as skipped.",
                 figures.max_skipped_count);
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
      meter_(
          std::bind_front(&ViewerService::find_isp, this),
          [settings = file.config.cluster->settings](const std::string& stream_name) {
            return !playback::create_cdn_fallback(settings, stream_name, 0).playlist_urls.empty();
          }),
      interval_start_s_(get_interval_start_s()),
      flush_limit_(1 / to_seconds(flush_interval), max_flush_burst_count),
      directory_(file.host.state_directory / "viewers"),
      reserve_(file.host.state_directory / "viewers-reserve", reserve_size),
      log_(directory_, file.session_limits.retention),
      state_(read_viewer_state(directory_, get_time_s())) {
  meter_.set_playout_deadline(file.config.cluster->settings.playout_deadline);
  state_.coverage.retention_s = file.session_limits.retention / 1s;
  state_.counts = log_.read_journal(state_.counts);
  file.config.observe_player = [this, observe = file.config.observe_player](
                                   TimePoint now, const edge::PlayerSample& sample) {
    observe(now, sample);
    meter_.add_sample(now, sample);
    if (flush_limit_.try_consume_tokens(now, 1)) flush_totals();
  };
  loop.add_periodic_task(viewer_expiry_interval,
                         std::bind_front(&ViewerService::advance_time, this));
  loop.add_periodic_task(flush_interval, [this](TimePoint now) {
    // An interval that ended late would make the next one look short of viewers.
    const std::int64_t start_time_s = get_interval_start_s();
    if (start_time_s == interval_start_s_) return flush_totals();
    advance_time(now);
    interval_start_s_ = start_time_s;
    log_.end_interval();
  });
  // Without the state, the edge's other files would make a new disk look like one of 0.4.0.
  sync_files(/*is_stopping=*/false);
  write_thread_ = std::jthread{[this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      write_log();
      log_.wait_for_additions(stop_token);
    }
  }};
  sync_thread_ = start_periodic_thread(1s, [this] {
    sync_files(/*is_stopping=*/false);
    poll_prefix_file();
  });
}

ViewerService::~ViewerService() {
  write_thread_ = {};
  sync_thread_ = {};
  advance_time(posix::get_monotonic_time());
  log_.end_interval();
  write_log();
  sync_files(/*is_stopping=*/true);
}

void ViewerService::extend_target(admin::AdminTarget& target) {
  target.collect_role_status = [this, collect_others =
                                          target.collect_role_status](admin::ServerStatus& status) {
    collect_others(status);
    collect_status(status);
  };
  target.apply_controls = [this, apply_others = target.apply_controls](const Controls& controls) {
    apply_others(controls);
    follow_matches(controls);
  };
  target.observe_sites = [this](const std::set<std::uint32_t>& site_ids) {
    const std::lock_guard lock{mutex_};
    state_.update_sites(get_time_s(), site_ids);
  };
  target.documents["/viewers"] = std::bind_front(&ViewerService::answer_query, this);
}

std::string_view ViewerService::find_isp(const Address& address) const {
  return prefix_table_ ? prefix_table_->get_isp_name(prefix_table_->find_location(address).isp_id)
                       : "";
}

void ViewerService::flush_totals() {
  sessions::ViewerGroupTotals increases = meter_.take_increases();
  if (increases.empty()) return;
  const TimePoint now = posix::get_monotonic_time();
  const std::lock_guard lock{mutex_};
  activity_time_ = now;
  for (const auto& [group, totals] : increases) {
    state_.counts.played_count += totals.played_count;
    state_.counts.skipped_count += totals.skipped_count;
  }
  if (const TimePoint time = meter_.get_first_admission_time(); time <= now) {
    const std::int64_t time_s =
        std::max<std::int64_t>((posix::get_wall_time() - (now - time)) / 1s, 0);
    std::optional<std::int64_t>& first_time_s = state_.coverage.first_viewer_time_s;
    first_time_s = std::min(first_time_s.value_or(time_s), time_s);
  }
  log_.add_totals(interval_start_s_, std::move(increases));
}

void ViewerService::advance_time(TimePoint now) {
  meter_.advance_time(now);
  flush_totals();
}

void ViewerService::follow_matches(const Controls& controls) {
  const TimePoint now = posix::get_monotonic_time();
  for (const auto& [name, time] : controls.match_start_times) {
    if (std::exchange(match_start_times_[name], time) == time) continue;
    const Duration age = posix::get_wall_time() - time;
    meter_.set_match_start(name, now - std::max(age, Duration{}));
    // An edge that learns of the start later may have counted viewers of the new match.
    if (age > sessions::viewer_interval_s * 1s) continue;
    advance_time(now);
    log_.end_interval(time / 1s);
  }
  const std::lock_guard lock{mutex_};
  std::map<std::string, std::int64_t>& end_times_s = state_.coverage.match_end_times_s;
  std::erase_if(end_times_s, [&](const auto& entry) {
    const Duration* start_time = find_value(controls.match_start_times, entry.first);
    return !controls.matches.has_ended(entry.first) ||
           (start_time != nullptr && *start_time / 1s >= entry.second);
  });
  for (const std::string& name : controls.matches.list_ended_streams())
    end_times_s.try_emplace(name, get_time_s() + 1);
}

std::string ViewerService::answer_query(const std::map<std::string, std::string>& query) {
  loop_.call(std::bind_front(&ViewerService::advance_time, this));
  return nlohmann::json(log_.read_summary({.stream_name = query.at("stream"),
                                           .start_time_s = std::stoll(query.at("start_time_s")),
                                           .end_time_s = std::stoll(query.at("end_time_s")),
                                           .step_s = std::stoll(query.at("step_s")),
                                           .is_rehearsal = query.at("client") == "rehearsal"}))
      .dump();
}

void ViewerService::collect_status(admin::ServerStatus& status) {
  flush_totals();
  std::map<std::pair<std::string, std::string>, sessions::GroupFigures> sums;
  sessions::ChunkCounts counts;
  for (const auto& [group, figures] : meter_.get_groups()) {
    sessions::GroupFigures& sum = sums[{group.stream_name, std::string{group.get_client_name()}}];
    sum.totals.add_totals(figures.totals);
    sum.max_played_count += figures.max_played_count;
    sum.max_skipped_count += figures.max_skipped_count;
    std::ranges::transform(sum.viewer_counts, figures.viewer_counts, sum.viewer_counts.begin(),
                           std::plus{});
    sum.chunk_time = std::max(sum.chunk_time, figures.chunk_time);
    counts.played_count += figures.max_played_count;
    counts.skipped_count += figures.max_skipped_count;
  }
  for (const auto& [names, figures] : sums) {
    // A player may wait before a catalog has named its stream.
    if (names.first.empty() && figures.viewer_counts == decltype(figures.viewer_counts){}) continue;
    status.viewer_groups.push_back({names.first, names.second, create_metrics(figures)});
  }
  for (admin::TrackStatus& track : status.tracks) {
    admin::MetricCollector{track.metrics}.add_count(
        "edge_track_viewers", "Playing, starved and stalled viewers on the track.",
        meter_.count_track_viewers({track.id}));
  }
  admin::MetricCollector sink{status.metrics};
  sink.add_count("edge_player_played_chunks_total", "Chunks that players report as played.",
                 counts.played_count);
  sink.add_count("edge_player_skipped_chunks_total", "Chunks that players report as skipped.",
                 counts.skipped_count);
  const std::lock_guard lock{mutex_};
  sink.add_count("edge_recorded_played_chunks", "Played chunks, across the edge's restarts.",
                 state_.counts.played_count);
  sink.add_count("edge_recorded_skipped_chunks", "Skipped chunks, across the edge's restarts.",
                 state_.counts.skipped_count);
  status.record_coverage = state_.coverage;
}

void ViewerService::write_log() {
  try_write(reserve_, has_write_failed_, [this] { log_.write_additions(); });
}

void ViewerService::sync_files(bool is_stopping) {
  const TimePoint now = posix::get_monotonic_time();
  std::unique_lock lock{mutex_};
  const StoredViewerState state = state_;
  const bool is_active = !is_stopping && activity_time_ > now - state_interval;
  lock.unlock();
  try_write(reserve_, has_sync_failed_, [&] {
    log_.sync_files();
    if (stored_state_ && stored_state_->coverage == state.coverage &&
        stored_state_->site_ids == state.site_ids && is_stored_as_active_ == is_active &&
        (is_active ? now < store_time_ + state_interval : stored_state_->counts == state.counts)) {
      return;
    }
    write_viewer_state(directory_, state, get_time_s(), is_active);
    stored_state_ = state;
    store_time_ = now;
    is_stored_as_active_ = is_active;
  });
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
