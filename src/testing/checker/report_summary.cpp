#include <fmt/format.h>

#include "testing/checker/report_json.h"

namespace fogrelay::checker {
namespace {

std::string format_delay(const Json& milliseconds) {
  return milliseconds.is_null() ? "infinite" : milliseconds.dump() + " ms";
}

double get_percentage(const Json& fraction) { return fraction.get<double>() * 100; }

std::string format_example(const Json& example) {
  std::string text = fmt::format("first at {:.3f} s", example["t_s"].get<double>());
  if (example.contains("node")) text += ", node " + example["node"].dump();
  if (example.contains("track")) text += ", track " + example["track"].dump();
  if (example.contains("sequence")) text += ", chunk " + example["sequence"].get<std::string>();
  if (example.contains("detail")) text += ": " + example["detail"].get<std::string>();
  return text;
}

std::string format_rules(const Json& rules) {
  std::string text;
  for (const Json& rule : rules) {
    text += fmt::format("  BROKEN   {}: {} x {}, {}\n", rule["promise"].get<std::string>(),
                        rule["count"].dump(), rule["rule"].get<std::string>(),
                        format_example(rule["examples"].at(0)));
  }
  return text;
}

}  // namespace

std::string render_summary(const Json& report) {
  const Json& players = report["players"];
  const Json& delay = report["delay_ms"];
  const Json& join = report["join_ms"];
  const Json& rules = report["violation_details"];
  std::string verdict = rules.empty() ? "PASSED" : "FAILED";
  if (report.contains("failure_reason"))
    verdict = "FAILED: " + report["failure_reason"].get<std::string>();
  if (!report["valid"]) verdict = "INVALID: " + report["invalid_reason"].get<std::string>();

  const auto format_optional = [&](const char* key, std::string_view prefix,
                                   std::string_view unit = "") {
    return report.contains(key) ? fmt::format("{}{}{}", prefix, report[key].dump(), unit) : "";
  };
  std::string text =
      fmt::format("{} ({}{}): {}\n", report["scenario"].get<std::string>(),
                  report["mode"].get<std::string>(), format_optional("seed", ", seed "), verdict);
  text +=
      fmt::format("  viewers  {} carried{}; {} offered, {} admitted, {} evicted\n",
                  players["carried"].dump(), format_optional("bound_viewers", " of a bound of "),
                  players["offered"].dump(), players["admitted"].dump(), players["evicted"].dump());
  if (report["carried_by_rendition"].size() > 1) {
    text += fmt::format(
        "  ladder   {} carried, mean {:.0f} kbps; {} switches; longest gap p99 {}\n",
        report["carried_by_rendition"].dump(), report["mean_bitrate_kbps"].get<double>(),
        report["rendition_switches"].dump(), format_delay(report["gap_ms"]["p99"]));
  }
  text +=
      fmt::format("  chunks   {:.3f}% on time, {} skipped; {:.1f}% of players without a skip\n",
                  get_percentage(report["on_time_fraction"]), report["chunks"]["skipped"].dump(),
                  get_percentage(report["skip_free_fraction"]));
  text += fmt::format("  delay    p50 {}, p99 {}, p99.9 {}, worst 5 s p99 {}\n",
                      format_delay(delay["p50"]), format_delay(delay["p99"]),
                      format_delay(delay["p999"]), format_delay(delay["worst_window_p99"]));
  text += fmt::format("  join p99 answer {}, wait {}, first play {}\n",
                      format_delay(join["answer_p99"]), format_delay(join["wait_p99"]),
                      format_delay(join["first_play_p99"]));
  text += fmt::format(
      "  edge     busiest one peaked at {:.1f}% of its cap; all sent {:.1f}% of played bytes{}\n",
      get_percentage(report["edge"]["peak_utilization"]),
      get_percentage(report["edge"]["egress_share"]),
      format_optional("origin_gap_ms", "; origin gap ", " ms"));
  return text + format_rules(rules) +
         format_rules(report.value("/liveness/violation_details"_json_pointer, Json::array()));
}

}  // namespace fogrelay::checker
