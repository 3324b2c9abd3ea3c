// Renders the report as one HTML page with inline SVG plots and no script.
#include <fmt/format.h>

#include <array>

#include "testing/checker/report_json.h"
#include "testing/checker/report_plot.h"
#include "testing/checker/violations.h"

namespace fogrelay::checker {
namespace {

// Indexed like promise_names.
constexpr std::array<std::string_view, promise_names.size()> promise_descriptions{
    "Every played chunk has exactly the origin's bytes.",
    "Chunks play in strict sequence order.",
    "99% of chunks are playable within 3 s of the origin, in every 5 s.",
    "A chunk is skipped only if no fog node or edge delivers it in time, and every skip is logged.",
    "The origin keeps the last 60 s through a crash, and reuses no sequence number.",
    "No player is sent to a fog node that failed more than 5 s ago.",
    "When capacity runs out, new viewers wait, and admitted ones keep their bandwidth.",
    "A chunk goes from an edge to a player directly, or through one fog node.",
    "No node sends more than its configured upload."};

std::string render_promises(const Json& report) {
  std::string html = "<table><tr><th>Promise<th>Violations";
  for (std::size_t index = 0; index < promise_names.size(); ++index) {
    const Json count = report["violations"].value(std::string{promise_names.at(index)}, Json{});
    if (count.is_null()) continue;
    html +=
        fmt::format(R"(<tr><td><b>{}</b>: {}<td class="{}">{})", promise_names.at(index),
                    promise_descriptions.at(index), count == 0 ? "kept" : "broken", count.dump());
  }
  return html + "</table>";
}

std::string render_fault_list(const Json& report) {
  if (report["faults"].empty()) return {};
  std::string html = "<h2>Faults, numbered as in the plots</h2><ol>";
  for (const Json& fault : report["faults"]) {
    std::string times = fmt::format("{:g} s", fault["start_s"].get<double>());
    if (fault["is_permanent"] == true) times += " to the end";
    if (fault["end_s"] > fault["start_s"])
      times += fmt::format(" to {:g} s", fault["end_s"].get<double>());
    html += fmt::format("<li>{}: {}</li>", times, escape_html(fault["text"].get<std::string>()));
  }
  return html + "</ol>";
}

Plot create_rendition_plot(const Json& rates_kbps) {
  Plot plot{.title = "Carried viewers by rendition"};
  for (const Json& rate_kbps : rates_kbps) {
    plot.series.push_back({fmt::format("carried_by_rendition/{}", plot.series.size()),
                           fmt::format("{:g} kbps", rate_kbps.get<double>())});
  }
  return plot;
}

}  // namespace

std::string render_html(const Json& report, std::string_view summary) {
  std::string html =
      render_page_start(
          fmt::format("fogrelay {}: {}", report["mode"] == "rehearsal" ? "rehearse" : "bench",
                      report["scenario"].get<std::string>()),
          summary) +
      render_promises(report) + render_fault_list(report);
  std::vector<Plot> plots{
      {"Viewers",
       {{.key = "admitted", .label = "admitted", .stroke_width = 6.5},
        {"waiting", "waiting"},
        {.key = "playing", .label = "playing", .stroke_width = 4},
        {"carried", "carried (judged over the whole session)"}},
       report.value("bound_viewers", 0.0),
       "bound"},
      {"Chunks on time, %", {{.key = "on_time_fraction", .label = "on time", .scale = 100}}},
      {"Delay, ms (a red dot is infinite)", {{"p50_ms", "p50"}, {"p99_ms", "p99"}}},
      {"Skipped chunks per second", {{"skips", "skips"}}},
      {"Edge egress, Mbps", {{"edge_mbps", "all edges"}}, report["edge"]["cap_mbps"], "cap"},
      {"Fog egress, Mbps", {{"fog_mbps", "all fog nodes"}}}};
  if (const Json& rates_kbps = report["renditions_kbps"]; rates_kbps.size() > 1) {
    plots.insert(plots.begin() + 1, create_rendition_plot(rates_kbps));
  }
  for (const Plot& plot : plots) html += render_plot(report, plot);
  return html + "</html>\n";
}

}  // namespace fogrelay::checker
