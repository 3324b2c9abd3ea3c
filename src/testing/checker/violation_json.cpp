#include "testing/checker/violation_json.h"

#include <fmt/format.h>

#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

// The evidence of an example covers this time before it, and this time after it.
constexpr Duration evidence_lead = 30s;
constexpr Duration evidence_lag = 5s;

std::string describe_node(const RunDescription& description, NodeIndex index, Period period) {
  const NodeDescription& node = description.nodes[index];
  std::string text = fmt::format("{} {} of site {}, {} kbps", get_role_name(node.role), index,
                                 node.site_index, node.true_cap.bits_per_second / 1000);
  if (node.role == Role::player) {
    text += fmt::format(", group {}{}", node.group_index, node.is_browser ? ", browser" : "");
  } else {
    text += fmt::format(", declared {} kbps", node.configured_cap.bits_per_second / 1000);
  }
  const auto add_fault = [&](std::string_view name, const auto& fault) {
    if (fault.end < period.start || fault.start > period.end) return;
    text += fmt::format("; {} from {:.3f} s", name, to_seconds(fault.start));
    if (fault.end != never) text += fmt::format(" to {:.3f} s", to_seconds(fault.end));
  };
  for (const Outage& outage : node.outages) add_fault(get_outage_name(outage.kind), outage);
  for (const RateChange& change : node.slowdowns) add_fault("slowdown", change);
  for (const RateChange& change : node.degradations) add_fault("degradation", change);
  for (const DelaySpike& spike : node.delay_spikes)
    add_fault(spike.is_cpu_limit ? "cpu_limit" : "delay_spike", spike);
  return text;
}

std::string format_event(const PlayerEvent& event) {
  std::string text =
      fmt::format("{:.3f} {} {}", to_seconds(event.time),
                  player_event_names.at(static_cast<std::size_t>(event.kind)), event.value);
  if (event.peer != 0) text += fmt::format(", node {}", event.peer);
  if (event.count > 1) text += fmt::format(", x{}", event.count);
  return text;
}

// Also lists the switches before `period`, which may have caused the violation.
Json list_player_events(const Record& record, NodeIndex player, Period period) {
  Json lines = Json::array();
  for (const SessionRecord& session :
       std::ranges::equal_range(record.sessions, player, {}, &SessionRecord::node)) {
    if (session.end_time < period.start || session.join_time > period.end) continue;
    std::vector<PlayerEvent> events = session.events.unpack_elements();
    std::erase_if(events, [&](const PlayerEvent& event) { return event.time < period.start; });
    events.push_back({session.join_time, PlayerEventKind::join});
    for (const Segment& segment : session.segments) {
      if (!session.admission_time) break;
      events.push_back({segment.start_time, PlayerEventKind::played_track, 0, segment.track.value});
    }
    std::ranges::stable_sort(events, {}, &PlayerEvent::time);
    for (const PlayerEvent& event : events) {
      if (event.time <= period.end) lines.push_back(format_event(event));
    }
  }
  return lines;
}

Json create_evidence_json(const RunDescription& description, const Record& record,
                          const ViolationExample& example) {
  const Period period{example.time - evidence_lead, example.time + evidence_lag};
  Json evidence;
  for (const std::optional<NodeIndex>& node : {example.node, example.affected_player}) {
    if (!node || *node >= description.nodes.size()) continue;
    evidence["nodes"].push_back(describe_node(description, *node, period));
    if (description.nodes[*node].role == Role::player)
      evidence["player_events"] = list_player_events(record, *node, period);
  }
  return evidence;
}

Json create_example_json(const RunDescription& description, const Record& record,
                         const ViolationExample& example) {
  Json json{{"t_s", to_seconds(example.time)}};
  if (example.node) json["node"] = *example.node;
  if (example.track.value != 0) json["track"] = example.track.value;
  if (example.sequence.is_set()) {
    json["sequence"] =
        fmt::format("{}:{}", example.sequence.get_epoch(), example.sequence.get_index());
  }
  if (!example.detail.empty()) json["detail"] = example.detail;
  if (example.node) json["evidence"] = create_evidence_json(description, record, example);
  return json;
}

}  // namespace

Json create_violation_details(const RunDescription& description, const Record& record,
                              const ViolationLog& violations) {
  Json rules = Json::array();
  for (const RuleViolations& entry : violations.rules) {
    Json examples = Json::array();
    for (const ViolationExample& example : entry.examples)
      examples.push_back(create_example_json(description, record, example));
    rules.push_back({{"promise", get_promise_name(entry.promise)},
                     {"rule", entry.rule},
                     {"count", entry.count},
                     {"examples", examples}});
  }
  return rules;
}

}  // namespace fogrelay::checker
