#include "testing/harness/run/result_merger.h"

#include <fmt/os.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "testing/checker/recorder.h"
#include "testing/harness/host/role_factory.h"
#include "testing/harness/run/control_plane_report.h"
#include "testing/harness/run/load_report.h"
#include "testing/harness/run/request_report.h"

namespace fogrelay::harness {
namespace {

using Json = nlohmann::ordered_json;
using NodeIdSet = std::set<std::uint64_t>;

void add_totals(Totals& sums, const Totals& totals) {
  for (const auto& [name, value] : totals) sums[name] += value;
}

void add_series(MetricSeries& sums, const MetricSeries& series) {
  for (const auto& [second, sources] : series) {
    for (const auto& [source, totals] : sources) add_totals(sums[second][source], totals);
  }
}

void append_totals(Json& object, const Totals& totals) {
  for (const auto& [name, value] : totals) {
    const bool is_integer = std::abs(value) < 0x1p53 && value == std::trunc(value);
    object[name] = is_integer ? Json(static_cast<std::int64_t>(value)) : Json(value);
  }
}

// Compares the schedulers' verdicts with the faults that the scenario injected.
Json describe_fog_quality(const RunPlan& plan, const ShardResult& total) {
  NodeIdSet corrupt_ids;
  NodeIdSet lossy_ids;
  for (const Action& action : plan.actions) {
    if (action.kind != ActionKind::begin_event) continue;
    const scenario::EventKind kind = plan.get_scenario().events[action.event_index].kind;
    const std::uint64_t id = get_fog_node_id(plan.world, action.node);
    if (kind == scenario::EventKind::fog_corrupt) corrupt_ids.insert(id);
    if (kind == scenario::EventKind::fog_drop || kind == scenario::EventKind::fog_slow)
      lossy_ids.insert(id);
  }
  std::erase_if(lossy_ids, [&](std::uint64_t id) { return corrupt_ids.contains(id); });
  const auto classify_nodes = [&](const NodeIdSet& ids) {
    const auto count_members = [&](const NodeIdSet& members) {
      return std::ranges::count_if(ids, [&](std::uint64_t id) { return members.contains(id); });
    };
    const auto corrupt_count = count_members(corrupt_ids);
    const auto lossy_count = count_members(lossy_ids);
    return Json{{"corrupt", corrupt_count},
                {"lossy", lossy_count},
                {"other", std::ssize(ids) - corrupt_count - lossy_count}};
  };
  return {{"injected", {{"corrupt", corrupt_ids.size()}, {"lossy", lossy_ids.size()}}},
          {"banned", classify_nodes(total.banned_node_ids)},
          {"demoted", classify_nodes(total.demoted_node_ids)}};
}

}  // namespace

ResultMerger::ResultMerger(const RunPlan& plan) : plan_(plan), builder_(plan.description) {}

void ResultMerger::add_result(const ShardResult& result) {
  if (result.plan_fingerprint != plan_.fingerprint) {
    throw std::invalid_argument("a record comes from a run with another scenario or other options");
  }
  builder_.add_record(result.record);
  add_totals(total_.counters, result.counters);
  for (const auto& [name, histogram] : result.histograms) {
    for (const auto& [value, count] : histogram) total_.histograms[name][value] += count;
  }
  add_series(total_.metrics, result.metrics);
  add_series(total_.server_samples, result.server_samples);
  total_.threads.insert(total_.threads.end(), result.threads.begin(), result.threads.end());
  total_.clock_holds.insert(result.clock_holds.begin(), result.clock_holds.end());
  total_.banned_node_ids.insert(result.banned_node_ids.begin(), result.banned_node_ids.end());
  total_.demoted_node_ids.insert(result.demoted_node_ids.begin(), result.demoted_node_ids.end());
}

void ResultMerger::add_invalid_reason(std::string reason) {
  checker::Recorder recorder(plan_.description);
  recorder.record_invalid_reason(std::move(reason));
  builder_.add_record(recorder.finish_record());
}

void ResultMerger::check_packet_loss() {
  constexpr double max_loss_ratio = 1e-5;  // 1% of the lowest default loss of an access link.
  if (plan_.options.mode != RunMode::sockets || plan_.options.time_dilation == 1) return;
  const double sent_count = total_.counters["socket_packets_sent"];
  const double lost_count = sent_count - total_.counters["socket_packets_received"];
  if (lost_count <= max_loss_ratio * sent_count) return;
  add_invalid_reason(
      fmt::format("the real network lost {:.0f} of {:.0f} packets; the limit is {:g}%", lost_count,
                  sent_count, 100 * max_loss_ratio));
}

checker::Report ResultMerger::build_report() {
  checker::Report report = builder_.build_report(plan_.options.trace_directory);
  Json document = Json::parse(report.json);
  document["edge"]["requests_per_viewer_s"] = describe_edge_requests(
      total_.histograms[std::string{edge_request_key}], document["timeline"]);
  add_server_loads(total_.server_samples, document);
  if (plan_.options.mode == RunMode::sockets) {
    document["time_dilation"] = plan_.options.time_dilation;
    document["hosts"] = describe_hosts(std::move(total_.threads), total_.clock_holds);
    if (const double count = total_.counters[std::string{shared_signature_checks_key}]; count > 0)
      report.summary += fmt::format("  harness  {:.0f} players shared signature checks\n", count);
  }
  document["settings"] = plan_.options.setting_assignments;
  document["fog_quality"] = describe_fog_quality(plan_, total_);
  append_totals(document["harness"], total_.counters);
  if (!plan_.options.has_payloads) {
    document["payloads"] = "off";
    document["control_plane"] = describe_control_plane(total_);
    report.summary +=
        fmt::format("  payloads off, so only these figures and dead_assignment apply: {}\n",
                    document["control_plane"].dump());
  }
  report.json = document.dump(2) + '\n';
  return report;
}

void ResultMerger::write_metrics(const std::filesystem::path& path) const {
  auto file = fmt::output_file(path.string());
  for (const auto& [second, sources] : total_.metrics) {
    for (const auto& [source, totals] : sources) {
      Json line{{"t_s", second}, {"source", source}};
      append_totals(line, totals);
      file.print("{}\n", line.dump());
    }
  }
}

}  // namespace fogrelay::harness
