// Renders a match's report for a terminal, and as one HTML page without a script.
#include <fmt/format.h>

#include <cmath>

#include "apps/match_report/match_report.h"
#include "testing/checker/report_plot.h"

namespace fogrelay::match_report {
namespace {

using checker::escape_html;
using checker::Json;

constexpr std::size_t max_listed_site_count = 20;

double get_number(const Json& object, const char* key) { return object[key].get<double>(); }

std::string format_quantiles(const Json& quantiles) {
  if (quantiles["p50"].is_null()) return "-";
  return fmt::format("{}, {}", quantiles["p50"].dump(), quantiles["p99"].dump());
}

std::string format_shares(const Json& totals) {
  return fmt::format("{:.1f}, {:.1f}, {:.1f}", 100 * get_number(totals, "fog_share"),
                     100 * get_number(totals, "edge_share"), 100 * get_number(totals, "cdn_share"));
}

std::string format_incident(const Json& incident) {
  std::string text = fmt::format(
      "{} for {}{:.0f} s, {}: {}", incident["start"].get<std::string>(),
      incident["has_ended"] == true ? "" : "at least ", get_number(incident, "duration_s"),
      incident["severity"].get<std::string>(), incident["text"].get<std::string>());
  if (incident["sites"].size() > 1 && incident["sites"].size() <= max_listed_site_count)
    text += fmt::format("; in all, at the sites {}", incident["sites"].dump());
  if (!incident["viewers"].is_null())
    text += fmt::format(" (up to {:.0f} viewers)", get_number(incident, "viewers"));
  return text;
}

std::string render_figures(const Json& report) {
  const Json& totals = report["totals"];
  std::string text = fmt::format(
      "{}{}, {} to {}\n"
      "  viewers  {} at the peak, {} starts; {:.2f} hours played, {:.2f} interrupted, {:.2f} "
      "waiting\n"
      "  bitrate  {:.0f} kbps\n"
      "  delay    p50, p99: {} ms\n"
      "  wait     p50, p99: {} ms\n"
      "  skips    {} chunks, against {} played; {} viewers had one\n"
      "  sources  fog nodes, edges, CDN: {} %\n",
      report["stream"].get<std::string>(), report["is_rehearsal"] == true ? " (rehearsal)" : "",
      report["start"].get<std::string>(), report["end"].get<std::string>(),
      report["peak_viewers"].dump(), totals["starts"].dump(), get_number(totals, "playing_hours"),
      get_number(totals, "interrupted_hours"), get_number(totals, "waiting_hours"),
      get_number(totals, "mean_bitrate_kbps"), format_quantiles(totals["delay_ms"]),
      format_quantiles(totals["wait_ms"]), totals["skipped_chunks"].dump(),
      totals["played_chunks"].dump(), totals["viewers_with_skips"].dump(), format_shares(totals));
  for (const Json& omission : report["incomplete"])
    text += fmt::format("  INCOMPLETE: {}\n", omission.get<std::string>());
  if (report.contains("absent_history")) {
    text += fmt::format("  Incidents may be missing: the dashboard's history {} does not exist\n",
                        report["absent_history"].get<std::string>());
  } else if (const double coverage = get_number(report, "incident_coverage"); coverage < 1) {
    text += fmt::format(
        "  Incidents may be missing: the dashboard's history covers {:.0f}% of this period\n",
        std::floor(100 * coverage));
  }
  return text;
}

std::string render_table(std::string_view title, const Json& rows) {
  std::string html = fmt::format(
      R"(<h2>{}</h2><div style="overflow-x:auto"><table><tr><th>Name<th>Starts<th>Hours<th>kbps)"
      "<th>Delay p50, p99, ms<th>Wait p50, p99, ms<th>Skipped chunks<th>Viewers with skips"
      "<th>Fog, edge, CDN, %",
      title);
  for (const Json& row : rows) {
    html += fmt::format("<tr><td>{}<td>{}<td>{:.2f}<td>{:.0f}<td>{}<td>{}<td>{}<td>{}<td>{}",
                        escape_html(row["name"].get<std::string>()), row["starts"].dump(),
                        get_number(row, "playing_hours"), get_number(row, "mean_bitrate_kbps"),
                        format_quantiles(row["delay_ms"]), format_quantiles(row["wait_ms"]),
                        row["skipped_chunks"].dump(), row["viewers_with_skips"].dump(),
                        format_shares(row));
  }
  return html + "</table></div>\n";
}

}  // namespace

std::string render_summary(const Json& report) {
  std::string text = render_figures(report);
  for (const Json& incident : report["incidents"])
    text += fmt::format("  incident {}\n", format_incident(incident));
  return text;
}

std::string render_html(const Json& report) {
  std::string html = checker::render_page_start(
      "fogrelay match report: " + report["stream"].get<std::string>(), render_figures(report));
  html += "<h2>Incidents</h2>";
  // Only critical incidents are marked, so that lasting warnings do not cover the plots.
  Json plot_data{
      {"timeline", report["timeline"]}, {"faults", Json::array()}, {"step_s", report["step_s"]}};
  std::string critical_items;
  std::string warning_items;
  for (const Json& incident : report["incidents"]) {
    const bool is_critical = incident["severity"] == "critical";
    (is_critical ? critical_items : warning_items) +=
        "<li>" + escape_html(format_incident(incident));
    if (!is_critical) continue;
    plot_data["faults"].push_back(
        {{"start_s", incident["start_s"]}, {"end_s", incident["end_s"]}, {"is_permanent", false}});
  }
  html += report["incidents"].empty()
              ? "<p>None was recorded.</p>"
              : fmt::format("<ol>{}</ol><ul>{}</ul>", critical_items, warning_items);
  const std::vector<checker::Plot> plots{
      {"Viewers",
       {{"playing", "playing"},
        {"waiting", "waiting"},
        {"starved", "starved"},
        {"stalled", "stalled"}}},
      {"Viewers by source",
       {{"from_fog", "fog nodes"}, {"from_edges", "edges"}, {"from_cdn", "CDN"}}},
      {"Mean bitrate, kbps", {{"mean_bitrate_kbps", "playing viewers"}}},
      {"Delay, ms", {{"p50_ms", "p50"}, {"p99_ms", "p99"}}},
      {"Skipped chunks per second", {{"skips_per_s", "skips"}}}};
  for (const checker::Plot& plot : plots) html += checker::render_plot(plot_data, plot);
  return html + render_table("By kind of client", report["by_client"]) +
         render_table("By ISP", report["by_isp"]) + render_table("By site", report["by_site"]) +
         "</html>\n";
}

}  // namespace fogrelay::match_report
