#include "apps/server/viewer_service.h"

namespace fogrelay::server {
namespace {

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
    : meter_([](const Address&) { return std::string_view{}; }) {
  file.config.observe_player = [this, observe = file.config.observe_player](
                                   TimePoint now, const edge::PlayerSample& sample) {
    observe(now, sample);
    meter_.add_sample(now, sample);
  };
  loop.add_periodic_task(1s, [this](TimePoint now) { meter_.advance_time(now); });
}

void ViewerService::extend_target(admin::AdminTarget& target) const {
  target.collect_role_status = [this, collect_others =
                                          target.collect_role_status](admin::ServerStatus& status) {
    collect_others(status);
    std::map<std::pair<std::string, std::string>, sessions::GroupFigures> sums;
    for (const auto& [group, figures] : meter_.get_groups()) {
      sessions::GroupFigures& sum = sums[{group.stream_name, std::string{group.get_client_name()}}];
      sum.totals.add_totals(figures.totals);
      sum.playing_count += figures.playing_count;
      sum.starved_count += figures.starved_count;
      sum.waiting_count += figures.waiting_count;
    }
    for (const auto& [names, figures] : sums)
      status.viewer_groups.push_back({names.first, names.second, create_metrics(figures)});
  };
}

}  // namespace fogrelay::server
