#include "apps/match_report/match_report.h"

#include <fmt/chrono.h>

#include <cmath>

#include "base/printable_text.h"

namespace fogrelay::match_report {
namespace {

using Json = nlohmann::ordered_json;
using sessions::ViewerTotals;

constexpr std::int64_t max_row_count = 1080;  // Three hours have a row for each interval.
constexpr double max_missing_history_s = 25;  // A dashboard that restarts can miss two intervals.
constexpr double milliseconds_per_hour = 3.6e6;

std::string format_time(double time_s) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(time_s)));
}

double compute_ratio(std::int64_t numerator, std::int64_t denominator) {
  return denominator == 0 ? 0 : static_cast<double>(numerator) / static_cast<double>(denominator);
}

Json describe_quantiles(const sessions::DurationHistogram& histogram) {
  const auto get_quantile = [&](double fraction) {
    const std::optional<std::uint32_t> value = histogram.get_quantile_ms(fraction);
    return value ? Json(*value) : Json{};
  };
  return {{"p50", get_quantile(0.5)}, {"p99", get_quantile(0.99)}};
}

Json describe_totals(const ViewerTotals& totals) {
  const auto to_hours = [](std::int64_t time_ms) {
    return static_cast<double>(time_ms) / milliseconds_per_hour;
  };
  const std::int64_t cdn_ms = totals.cdn_ms + totals.cdn_absence_ms;
  const std::int64_t supplied_ms = totals.playing_ms + cdn_ms;
  return {
      {"starts", totals.start_count},
      {"playing_hours", to_hours(totals.playing_ms)},
      {"interrupted_hours", to_hours(totals.starved_ms + totals.stalled_ms + totals.absence_ms)},
      {"waiting_hours", to_hours(totals.waiting_ms)},
      {"mean_bitrate_kbps", compute_ratio(totals.bit_count, totals.playing_ms)},
      {"delay_ms", describe_quantiles(totals.delays)},
      {"wait_ms", describe_quantiles(totals.waits)},
      {"played_chunks", totals.played_count},
      {"skipped_chunks", totals.skipped_count},
      {"viewers_with_skips", totals.skipping_count},
      {"fog_share", compute_ratio(totals.fog_ms, supplied_ms)},
      {"edge_share", compute_ratio(totals.playing_ms - totals.fog_ms, supplied_ms)},
      {"cdn_share", compute_ratio(cdn_ms, supplied_ms)}};
}

// The largest audience comes first.
Json describe_groups(const std::map<std::string, ViewerTotals>& groups) {
  std::vector<std::pair<std::string, ViewerTotals>> entries(groups.begin(), groups.end());
  std::ranges::stable_sort(entries, std::greater{},
                           [](const auto& entry) { return entry.second.playing_ms; });
  Json rows = Json::array();
  for (const auto& [name, totals] : entries) {
    rows.push_back({{"name", name.empty() ? "(unknown)" : make_printable(name)}});
    rows.back().update(describe_totals(totals));
  }
  return rows;
}

// The viewer counts are means over the step.
Json describe_step(std::int64_t offset_s, std::int64_t step_s, const ViewerTotals& totals) {
  const auto get_mean = [&](std::int64_t time_ms) { return compute_ratio(time_ms, step_s * 1000); };
  return {{"t_s", offset_s},
          {"playing", get_mean(totals.playing_ms)},
          {"starved", get_mean(totals.starved_ms)},
          {"stalled", get_mean(totals.stalled_ms)},
          {"waiting", get_mean(totals.waiting_ms)},
          {"from_fog", get_mean(totals.fog_ms)},
          {"from_edges", get_mean(totals.playing_ms - totals.fog_ms)},
          {"from_cdn", get_mean(totals.cdn_ms)},
          {"mean_bitrate_kbps", compute_ratio(totals.bit_count, totals.playing_ms)},
          {"p50_ms", totals.delays.get_quantile_ms(0.5).value_or(0)},
          {"p99_ms", totals.delays.get_quantile_ms(0.99).value_or(0)},
          {"skips_per_s", compute_ratio(std::max<std::int64_t>(totals.skipped_count, 0), step_s)},
          {"starts_per_s", compute_ratio(totals.start_count, step_s)}};
}

Json describe_incident(const dashboard::Incident& incident, double start_time_s) {
  const double end_time_s = incident.end_time_s.value_or(incident.last_time_s);
  return {{"start", format_time(incident.start_time_s)},
          {"start_s", std::max(incident.start_time_s - start_time_s, 0.0)},
          {"duration_s", end_time_s - incident.start_time_s},
          {"end_s", std::max(end_time_s - start_time_s, 0.0)},
          {"has_ended", incident.end_time_s.has_value()},
          {"severity", incident.is_critical ? "critical" : "warning"},
          {"text", make_printable(incident.first_title)},
          {"sites", incident.site_ids},
          {"viewers", admin::encode_figure(incident.max_viewer_count)}};
}

std::vector<dashboard::Incident> list_incidents(const MatchData& data) {
  const auto start_time_s = static_cast<double>(data.query.start_time_s);
  const auto end_time_s =
      static_cast<double>(data.match_end_time_s.value_or(data.query.end_time_s));
  std::vector<dashboard::Incident> incidents;
  std::ranges::copy_if(data.history.get_incidents(), std::back_inserter(incidents),
                       [&](const dashboard::Incident& incident) {
                         return incident.start_time_s < end_time_s &&
                                incident.end_time_s.value_or(incident.last_time_s) >= start_time_s;
                       });
  std::ranges::stable_sort(incidents, {}, &dashboard::Incident::start_time_s);
  return incidents;
}

// Sets the keys that say what `report` lacks.
void add_omissions(const MatchData& data, const admin::RecordPeriod& active_period, Json& report) {
  std::vector<std::string> texts = data.omissions;
  std::set<std::uint32_t> site_ids(data.missing_site_ids.begin(), data.missing_site_ids.end());
  if (!site_ids.empty())
    texts.push_back(fmt::format("the edges of the sites {} did not answer", Json(site_ids).dump()));
  for (const admin::RecordGap& gap : data.record_gaps) {
    site_ids.insert(gap.site_id);
    texts.push_back(gap.text);
  }
  const std::int64_t start_time_s = data.match_start_time_s.value_or(
      std::max(active_period.start_time_s, data.query.start_time_s));
  const std::int64_t end_time_s = data.match_end_time_s.value_or(data.query.end_time_s);
  const double coverage = data.history.measure_coverage(static_cast<double>(start_time_s),
                                                        static_cast<double>(end_time_s));
  const double missing_duration_s = (1 - coverage) * static_cast<double>(end_time_s - start_time_s);
  if (data.absent_history_path.empty() && missing_duration_s > max_missing_history_s) {
    texts.push_back(
        fmt::format("the dashboard's history lacks {:.0f} s of this period", missing_duration_s));
  }
  report["missing_sites"] = site_ids;
  report["incomplete"] = texts;
  report["incident_coverage"] = coverage;
  if (!data.absent_history_path.empty())
    report["absent_history"] = make_printable(data.absent_history_path);
}

}  // namespace

std::int64_t choose_step_s(std::int64_t duration_s) {
  return (duration_s / (max_row_count * sessions::viewer_interval_s) + 1) *
         sessions::viewer_interval_s;
}

std::optional<admin::RecordPeriod> find_active_period(const MatchData& data) {
  const sessions::ViewerQuery& query = data.query;
  std::optional<admin::RecordPeriod> period;
  const auto add_time = [&](std::int64_t time_s) {
    time_s =
        std::clamp(time_s, query.start_time_s, query.end_time_s - 1) / query.step_s * query.step_s;
    period = {period ? std::min(period->start_time_s, time_s) : time_s,
              std::max(period ? period->end_time_s : 0, time_s + query.step_s)};
  };
  for (const auto& [id, site] : data.sites) {
    if (site.timeline.empty()) continue;
    add_time(site.timeline.begin()->first);
    add_time(site.timeline.rbegin()->first);
  }
  if (!period) return std::nullopt;
  for (const dashboard::Incident& incident : list_incidents(data)) {
    if (!incident.is_critical) continue;
    add_time(static_cast<std::int64_t>(incident.start_time_s));
    add_time(std::min(static_cast<std::int64_t>(incident.last_time_s),
                      data.match_end_time_s.value_or(query.end_time_s)));
  }
  return period;
}

checker::Report create_report(const MatchData& data) {
  const sessions::ViewerQuery& query = data.query;
  sessions::ViewerSummary summary;
  std::map<std::string, ViewerTotals> sites;
  ViewerTotals totals;
  for (const auto& [id, site] : data.sites) {
    summary.add_summary(site);
    ViewerTotals& site_totals = sites[std::to_string(id)];
    for (const auto& [name, client] : site.clients) site_totals.add_totals(client);
    totals.add_totals(site_totals);
  }
  const std::optional<admin::RecordPeriod> period = find_active_period(data);
  if (!period) {
    throw std::runtime_error(
        fmt::format("no edge has recorded a viewer of the stream \"{}\" from {} to {}",
                    query.stream_name, format_time(static_cast<double>(query.start_time_s)),
                    format_time(static_cast<double>(query.end_time_s))));
  }
  const auto [start_time_s, end_time_s] = *period;
  const auto start = static_cast<double>(start_time_s);
  const auto end = static_cast<double>(std::min(end_time_s, query.end_time_s));

  Json report{{"stream", query.stream_name},
              {"is_rehearsal", query.is_rehearsal},
              {"start", format_time(start)},
              {"end", format_time(end)},
              {"step_s", query.step_s},
              {"peak_viewers", 0},
              {"totals", describe_totals(totals)},
              {"by_client", describe_groups(summary.clients)},
              {"by_isp", describe_groups(summary.isps)},
              {"by_site", describe_groups(sites)},
              {"incidents", Json::array()}};
  add_omissions(data, *period, report);
  for (const dashboard::Incident& incident : list_incidents(data))
    report["incidents"].push_back(describe_incident(incident, start));
  double peak_count = 0;
  for (std::int64_t time_s = start_time_s; time_s < end_time_s; time_s += query.step_s) {
    // The last step may be incomplete.
    const std::int64_t step_s = std::clamp<std::int64_t>(
        data.recorded_end_time_s.value_or(query.end_time_s) - time_s, 1, query.step_s);
    report["timeline"].push_back(
        describe_step(time_s - start_time_s, step_s, summary.timeline[time_s]));
    if (step_s == query.step_s || time_s == start_time_s)
      peak_count = std::max(peak_count, report["timeline"].back()["playing"].get<double>());
  }
  report["peak_viewers"] = std::llround(peak_count);
  return {.is_passed = report["incomplete"].empty(),
          .json = report.dump(2, ' ', false, Json::error_handler_t::replace) + '\n',
          .summary = render_summary(report),
          .html = render_html(report)};
}

}  // namespace fogrelay::match_report
