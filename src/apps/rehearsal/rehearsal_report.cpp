#include "apps/rehearsal/rehearsal_report.h"

#include <fmt/chrono.h>

#include <map>
#include <set>

#include "testing/checker/report_json.h"

namespace fogrelay::rehearsal {
namespace {

using checker::Json;

// Only a harness that sees every packet can measure these.
constexpr std::array unmeasured_keys{"/seed",
                                     "/scale",
                                     "/bitrate_scale",
                                     "/bound_viewers",
                                     "/played_share",
                                     "/cross_site_fraction",
                                     "/fog_cross_site_fraction",
                                     "/cross_isp_fraction",
                                     "/isp_bytes",
                                     "/origin_gap_ms",
                                     "/excused",
                                     "/liveness",
                                     "/groups",
                                     "/sites",
                                     "/timing",
                                     "/edge/refused_direct_stripes",
                                     "/delay_ms/worst_window_p99_without_slow_lines",
                                     "/chunks/published",
                                     "/chunks/skipped_by_impaired_players",
                                     "/chunks/skips_checked",
                                     "/harness/durability_audits",
                                     "/violations/durability",
                                     "/violations/dead_assignment",
                                     "/violations/admission",
                                     "/violations/hop_count",
                                     "/violations/rate_cap"};

// Returns the record of the host with index 0.
const HostRecord& check_hosts(const std::vector<HostRecord>& records) {
  const RehearsalPlan& plan = records.at(0).plan;
  std::map<std::uint32_t, const HostRecord*> hosts;
  for (const HostRecord& record : records) {
    if (record.plan != plan) {
      throw std::invalid_argument(
          "the records differ in --start-time, --duration-s, --join-duration-s, --viewer-count or "
          "--host-count, so they are not of one rehearsal");
    }
    if (!hosts.emplace(record.host_index, &record).second)
      throw std::invalid_argument(
          fmt::format("two records have --host-index {}", record.host_index));
  }
  for (std::uint32_t index = 0; index < plan.host_count; ++index) {
    if (!hosts.contains(index))
      throw std::invalid_argument(fmt::format("the record with --host-index {} is missing", index));
  }
  return *hosts.at(0);
}

// The players have the node indices from 0 on, and the edges follow.
checker::RunDescription describe_rehearsal(const std::vector<HostRecord>& records,
                                           const ServerRecord& servers) {
  const RehearsalPlan& plan = records.front().plan;
  checker::RunDescription description{
      .scenario = fmt::format("{:%F %T} UTC", fmt::gmtime(std::time_t{plan.start_wall_time / 1s})),
      .mode = "rehearsal",
      .last_join_end = plan.join_duration,
      .group_count = 1,
      .faults = servers.incidents};
  std::set<Bitrate, std::greater<>> rates;
  for (const HostRecord& record : records) {
    description.duration = std::max(description.duration, record.end_time);
    for (const ViewerSession& session : record.sessions) {
      for (const RenditionStart& rendition : session.renditions) rates.insert(rendition.rate);
    }
  }
  if (!rates.empty()) description.stream_rate = rates.extract(rates.begin()).value();
  description.lower_rendition_rates.assign(rates.begin(), rates.end());
  for (std::uint32_t index = 0; index < plan.viewer_count; ++index)
    description.nodes.push_back({.viewer_index = index});
  for (const EdgeTraffic& edge : servers.edges) {
    description.nodes.push_back(
        {.role = Role::edge, .configured_cap = std::max(edge.egress_cap, Bitrate{1})});
  }
  description.get_path_rtt = [](auto, auto) { return 0us; };
  return description;
}

checker::SessionRecord convert_session(const checker::RunDescription& description,
                                       const ViewerSession& session) {
  checker::SessionRecord result{.node = session.viewer_index,
                                .join_time = session.join_time,
                                .answer_time = session.answer_time,
                                .admission_time = session.admission_time,
                                .first_play_time = session.first_play_time,
                                .end_time = session.end_time,
                                .played_count = session.played_count,
                                .on_time_count = session.on_time_count};
  for (const auto& [time, rate] : session.renditions) {
    TrackId track;
    while (description.get_rate(track) != rate) ++track.value;
    result.segments.push_back({.track = track, .start_time = time});
  }
  if (result.segments.empty()) result.segments.emplace_back();
  return result;
}

void add_host(const checker::RunDescription& description, const HostRecord& host,
              checker::Record& record, checker::SessionResults& results) {
  checker::Record part = checker::create_record(description);
  std::copy_n(host.seconds.begin(), std::min(host.seconds.size(), part.seconds.size()),
              part.seconds.begin());
  for (const ViewerSession& session : host.sessions) {
    part.sessions.push_back(convert_session(description, session));
    // A host does not record the time of the first skip, so the timeline omits its figure.
    results.outcomes.push_back({std::uint64_t{session.played_count} + session.skipped_count,
                                session.skipped_count, session.longest_gap,
                                session.skipped_count > 0 ? session.join_time : checker::never});
    if (session.end_cause == SessionEnd::denied)
      part.evicted_players.push_back(session.viewer_index);
  }
  results.catch_up_skip_count += host.catch_up_skip_count;
  part.played_bytes = host.played_bytes;
  part.lateness_us = host.lateness_us;
  part.violations = host.violations;
  const Duration lateness{host.lateness_us.get_quantile(990).value_or(0)};
  if (lateness > max_lateness) {
    part.invalid_reasons.push_back(fmt::format(
        "host {} was too slow: its nodes waited {} ms for their thread at p99, and the limit is {} "
        "ms; use fewer viewers or more machines",
        host.host_index, lateness / 1ms, max_lateness / 1ms));
  }
  if (host.end_time < host.plan.duration) {
    part.invalid_reasons.push_back(fmt::format("a signal stopped host {} at {:.0f} s",
                                               host.host_index, to_seconds(host.end_time)));
  }
  checker::merge_record(record, std::move(part));
}

// Each player has verified the origin's signature. This check does not depend on that one: all
// players that released a chunk must have released the same bytes.
void check_payloads(const std::vector<HostRecord>& records, checker::ViolationLog& violations) {
  std::map<std::pair<TrackId, SequenceNumber>, std::map<Key128, PayloadVariant>> chunks;
  for (const HostRecord& record : records) {
    for (const PayloadVariant& variant : record.payloads) {
      const auto [entry, is_new] =
          chunks[{variant.track_id, variant.sequence}].emplace(variant.digest, variant);
      if (!is_new) entry->second.player_count += variant.player_count;
    }
  }
  for (auto& [key, variants] : chunks) {
    variants.erase(std::ranges::max_element(
        variants, {}, [](const auto& entry) { return entry.second.player_count; }));
    for (const auto& [digest, variant] : variants) {
      violations.add_violation(checker::Promise::integrity, "payload_differs_between_players",
                               {.time = variant.first_time,
                                .node = variant.first_viewer_index,
                                .sequence = variant.sequence,
                                .track = variant.track_id},
                               variant.player_count);
    }
  }
}

Json format_totals(const PlaybackTotals& totals) {
  return {{"admissions", totals.admission_count},
          {"played_chunks", totals.played_count},
          {"skipped_chunks", totals.skipped_count}};
}

// A stream that stops and resumes leaves no gap in the sequence numbers, so no player skips.
std::optional<std::string> describe_stream_stop(const HostRecord& host) {
  std::vector<bool> is_due(host.seconds.size());
  for (const ViewerSession& session : host.sessions) {
    if (!session.first_play_time) continue;
    const std::int64_t end_index =
        std::min((session.end_time - checker::max_timely_delay) / 1s, std::ssize(is_due));
    for (std::int64_t index = std::max(*session.first_play_time, 0us) / 1s + 1; index < end_index;
         ++index) {
      is_due[index] = true;
    }
  }
  const auto is_silent = [&](std::size_t index) {
    return index < is_due.size() && is_due[index] && host.seconds[index].on_time_count == 0;
  };
  for (std::size_t start_index = 0; start_index < is_due.size(); ++start_index) {
    std::int64_t duration_s = 0;
    while (is_silent(start_index + duration_s)) ++duration_s;
    if (duration_s * 1s >= checker::max_timely_delay)
      return fmt::format("the viewers got no chunk for {} s, from {} s on", duration_s,
                         start_index);
  }
  return std::nullopt;
}

std::optional<std::string> find_failure_reason(const std::vector<HostRecord>& records,
                                               const ServerRecord& servers,
                                               std::size_t playing_count) {
  std::size_t viewer_count = 0;
  std::set<std::uint32_t> evicted_viewers;
  for (const HostRecord& host : records) {
    const RehearsalPlan& plan = host.plan;
    viewer_count += (plan.viewer_count + plan.host_count - 1 - host.host_index) / plan.host_count;
    for (const ViewerSession& session : host.sessions) {
      if (session.end_cause == SessionEnd::denied) evicted_viewers.insert(session.viewer_index);
    }
  }
  if (playing_count < viewer_count)
    return fmt::format("{} of {} viewers never played", viewer_count - playing_count, viewer_count);
  if (!evicted_viewers.empty()) {
    return fmt::format("edges ended the sessions of {} of {} viewers", evicted_viewers.size(),
                       viewer_count);
  }
  for (const HostRecord& host : records) {
    // A CMAF stream can pause between two segments, whose duration only the servers know.
    if (host.is_cmaf && !servers.had_critical_problem) continue;
    if (auto reason = describe_stream_stop(host)) return reason;
  }
  return std::nullopt;
}

void add_rehearsal_figures(const std::vector<HostRecord>& records, const ServerRecord& servers,
                           Json& report) {
  PlaybackTotals totals;
  std::uint64_t corrupt_count = 0;
  std::uint64_t fog_node_count = 0;
  std::set<std::uint32_t> playing_viewers;
  std::set<std::uint32_t> yielding_viewers;
  for (const HostRecord& record : records) {
    totals.admission_count += record.totals.admission_count;
    totals.played_count += record.totals.played_count;
    totals.skipped_count += record.totals.skipped_count;
    corrupt_count += record.corrupt_count;
    fog_node_count += record.ready_fog_node_count;
    for (const ViewerSession& session : record.sessions) {
      if (session.first_play_time) playing_viewers.insert(session.viewer_index);
      if (session.end_cause == SessionEnd::yielded) yielding_viewers.insert(session.viewer_index);
    }
  }
  report["players"]["played"] = playing_viewers.size();
  report["players"]["yielded"] = yielding_viewers.size();
  report["chunks"]["corrupt"] = corrupt_count;
  report["harness"]["hosts"] = records.size();
  report["harness"]["fog_nodes"] = fog_node_count;
  report["counts"] = {{"players", format_totals(totals)}, {"edges", format_totals(servers.totals)}};
  if (const auto reason = find_failure_reason(records, servers, playing_viewers.size()))
    report["failure_reason"] = *reason;
}

std::string render_rehearsal_lines(const Json& report) {
  const Json& counts = report["counts"];
  std::string text = fmt::format("  checks   {} chunks failed a player's verification\n",
                                 report["chunks"]["corrupt"].dump());
  for (const std::string counter : {"players", "edges"}) {
    text +=
        fmt::format("  {:<8} counted {} admissions, {} played chunks, {} skipped\n", counter,
                    counts[counter]["admissions"].dump(), counts[counter]["played_chunks"].dump(),
                    counts[counter]["skipped_chunks"].dump());
  }
  if (const Json& count = report["players"]["yielded"]; count > 0)
    text += fmt::format("  yielded  {} players left to make room for real viewers\n", count.dump());
  for (const Json& fault : report["faults"]) {
    text += fmt::format("  incident at {:.0f} s: {}\n", fault["start_s"].get<double>(),
                        fault["text"].get<std::string>());
  }
  return text;
}

checker::Report merge_records(const std::vector<HostRecord>& records, const ServerRecord& servers) {
  const checker::RunDescription description = describe_rehearsal(records, servers);
  checker::Record record = checker::create_record(description);
  checker::SessionResults results;
  results.overdue_counts.resize(record.seconds.size());
  for (const HostRecord& host : records) add_host(description, host, record, results);
  for (checker::NodeIndex index = 0; index < servers.edges.size(); ++index) {
    record.edge_loads.push_back(
        {records.front().plan.viewer_count + index, servers.edges[index].wire_bytes});
    record.edge_loads.back().wire_bytes.resize(record.seconds.size() *
                                               checker::load_intervals_per_second);
  }
  check_payloads(records, record.violations);
  const checker::WorstWindows windows = checker::check_timeliness(record);

  Json json = checker::create_report_json(description, record, checker::ChunkCatalogs(1), results,
                                          {}, windows);
  for (const char* key : unmeasured_keys) {
    const Json::json_pointer pointer{key};
    json[pointer.parent_pointer()].erase(pointer.back());
  }
  for (Json& row : json["timeline"]) {
    row.erase("far_below_raised");
    row.erase("skip_free_fraction");
  }
  add_rehearsal_figures(records, servers, json);
  const std::string summary = checker::render_summary(json) + render_rehearsal_lines(json);
  return {.is_passed = record.invalid_reasons.empty() && record.violations.rules.empty() &&
                       !json.contains("failure_reason"),
          .json = json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n',
          .summary = summary,
          .html = checker::render_html(json, summary)};
}

}  // namespace

checker::Report create_report(const std::vector<HostRecord>& records) {
  return merge_records(records, check_hosts(records).servers.value_or(ServerRecord{}));
}

checker::Report create_host_report(const HostRecord& record) {
  return merge_records({record}, record.servers.value_or(ServerRecord{}));
}

}  // namespace fogrelay::rehearsal
