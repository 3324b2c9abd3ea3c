#include "testing/checker/report_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "testing/checker/fit_model.h"
#include "testing/checker/run_checks.h"
#include "testing/checker/supply.h"
#include "testing/checker/timing_json.h"
#include "testing/checker/violation_json.h"

namespace fogrelay::checker {
namespace {

// Players must be carried from this long after the last join window.
constexpr Duration settling_period = 5s;

Json to_json_value(std::optional<std::uint64_t> value) { return value ? Json(*value) : Json{}; }

double compute_ratio(std::uint64_t numerator, std::uint64_t denominator) {
  return denominator == 0 ? 0 : static_cast<double>(numerator) / static_cast<double>(denominator);
}

// How many intervals contain each whole second of the run.
class Occupancy {
 public:
  explicit Occupancy(std::size_t second_count) : changes_(second_count + 1) {}

  void add_interval(RunTime start, RunTime end) {
    if (start >= end) return;
    ++changes_[get_index(start)];
    --changes_[get_index(end)];
  }
  [[nodiscard]] std::vector<std::int64_t> get_counts() const {
    std::vector<std::int64_t> counts(changes_.size() - 1);
    std::partial_sum(changes_.begin(), changes_.end() - 1, counts.begin());
    return counts;
  }

 private:
  [[nodiscard]] std::size_t get_index(RunTime time) const {
    const auto second = std::chrono::ceil<std::chrono::seconds>(std::max(time, 0us)).count();
    return std::min<std::size_t>(second, changes_.size() - 1);
  }
  std::vector<std::int64_t> changes_;
};

// Totals over the sessions of one viewer and its replacements.
struct Viewer {
  RunTime admission_time = never;  // The first.
  RunTime first_skip_t0 = never;
  Duration longest_gap{};
};

// Totals over one [[players]] table, one site, or all.
struct Audience {
  Audience(std::size_t second_count, std::size_t track_count)
      : waiting(second_count),
        admitted(second_count),
        playing(second_count),
        carried(second_count),
        lowered(second_count),
        ever_admitted(second_count),
        ever_skipping(second_count),
        carried_by_track(track_count, carried) {}

  void add_viewer(const Viewer& viewer) {
    ++offered_count;
    if (viewer.admission_time == never) return;
    ++admitted_count;
    longest_gaps.push_back(viewer.longest_gap);
    // An interval that starts within a second counts from the next one.
    ever_admitted.add_interval(viewer.admission_time - 1s + 1us, never);
    if (viewer.first_skip_t0 == never) return;
    ++skipping_count;
    ever_skipping.add_interval(viewer.first_skip_t0 - 1s + 1us, never);
  }

  void add_session(const SessionRecord& session, const SessionOutcome& outcome) {
    ++session_count;
    waiting.add_interval(session.join_time, session.admission_time.value_or(session.end_time));
    if (!session.admission_time) return;
    due_count += outcome.due_count;
    on_time_count += session.on_time_count;
    admitted.add_interval(*session.admission_time, session.end_time);
    playing.add_interval(session.first_play_time.value_or(never), session.end_time);
    const bool is_carried = std::uint64_t{session.on_time_count} * 100 >= outcome.due_count * 99;
    if (is_carried) carried.add_interval(*session.admission_time, session.end_time);
    switch_count += session.segments.size() - 1;
    for (std::size_t index = 0; index < session.segments.size(); ++index) {
      const TrackId track = session.segments[index].track;
      const auto [start, end] = session.get_segment_period(index);
      if (is_carried) carried_by_track[track.value].add_interval(start, end);
      if (track > session.get_admitted_track()) lowered.add_interval(start, end);
    }
  }

  // The first second with the fewest carried players.
  [[nodiscard]] std::size_t find_worst_second(const RunDescription& description) const {
    const std::vector<std::int64_t> counts = carried.get_counts();
    // A player that leaves at the instant of the event is already absent at that second.
    const RunTime end = std::min(description.first_leave_event, description.duration);
    const std::int64_t last = std::max(end - 1us, 0us) / 1s;
    const std::int64_t first = std::min<std::int64_t>(
        last, std::chrono::ceil<std::chrono::seconds>(description.last_join_end + settling_period)
                  .count());
    return std::min_element(counts.begin() + first, counts.begin() + last + 1) - counts.begin();
  }

  [[nodiscard]] std::int64_t get_carried_count(const RunDescription& description) const {
    return carried.get_counts()[find_worst_second(description)];
  }

  [[nodiscard]] std::uint64_t get_gap_quantile_ms(std::size_t per_mille) const {
    std::vector<Duration> gaps{0us};  // The value of rank 0.
    gaps.insert(gaps.end(), longest_gaps.begin(), longest_gaps.end());
    std::ranges::sort(gaps);
    return to_milliseconds(gaps[(longest_gaps.size() * per_mille + 999) / 1000]);
  }

  [[nodiscard]] double get_skip_free_fraction() const {
    return compute_ratio(admitted_count - skipping_count, admitted_count);
  }

  [[nodiscard]] Json to_json(const RunDescription& description) const {
    return {{"offered", offered_count},
            {"admitted", admitted_count},
            {"carried", get_carried_count(description)}};
  }

  std::uint64_t offered_count = 0;  // These three count viewers.
  std::uint64_t admitted_count = 0;
  std::uint64_t skipping_count = 0;
  std::vector<Duration> longest_gaps;  // Of the admitted viewers.
  std::uint64_t session_count = 0;
  std::uint64_t switch_count = 0;
  std::uint64_t due_count = 0;
  std::uint64_t on_time_count = 0;
  Occupancy waiting, admitted, playing, carried, lowered;
  Occupancy ever_admitted, ever_skipping;  // Viewers, by the end of each second.
  std::vector<Occupancy> carried_by_track;
};

// Adds the time from `start` to `end`. If the session ended first, the time is infinite, unless
// the session was cut short: then it is the time until that.
void add_join_delay(Histogram& delays, RunTime start, std::optional<RunTime> end,
                    const SessionRecord& session) {
  if (!end && session.end_time - start > answer_timeout) {
    ++delays.infinite_count;
  } else {
    delays.add_value(to_milliseconds(end.value_or(session.end_time) - start));
  }
}

Json create_join_json(const Record& record, const Audience& audience, std::int64_t carried_count) {
  std::vector<RunTime> admission_times;
  std::vector<RunTime> end_times;
  for (const SessionRecord& session : record.sessions) {
    if (!session.admission_time) continue;
    admission_times.push_back(*session.admission_time);
    end_times.push_back(session.end_time);
  }
  std::ranges::sort(admission_times);
  std::ranges::sort(end_times);
  const bool are_all_admitted = audience.admitted_count == audience.offered_count;
  Histogram answer_delays;
  Histogram wait_delays;
  Histogram first_play_delays;
  for (const SessionRecord& session : record.sessions) {
    const RunTime time = session.join_time;
    const std::int64_t admitted_count =
        (std::ranges::upper_bound(admission_times, time) - admission_times.begin()) -
        (std::ranges::upper_bound(end_times, time) - end_times.begin());
    add_join_delay(answer_delays, time, session.answer_time, session);
    if (are_all_admitted || admitted_count * 10 < carried_count * 9) {
      add_join_delay(wait_delays, time, session.admission_time, session);
    }
    if (session.admission_time) {
      add_join_delay(first_play_delays, *session.admission_time, session.first_play_time, session);
    }
  }
  return {{"answer_p99", to_json_value(answer_delays.get_quantile(990))},
          {"wait_p99", to_json_value(wait_delays.get_quantile(990))},
          {"first_play_p99", to_json_value(first_play_delays.get_quantile(990))}};
}

Json create_edge_json(const RunDescription& description, const Record& record) {
  double peak_utilization = 0;
  std::uint64_t wire_bytes = 0;
  for (const EdgeLoad& load : record.edge_loads) {
    const auto cap =
        static_cast<double>(description.nodes[load.edge].configured_cap.bits_per_second);
    for (std::size_t index = 0; index < load.wire_bytes.size(); ++index) {
      peak_utilization = std::max(peak_utilization, get_trailing_rate(load, index) / cap);
      wire_bytes += load.wire_bytes[index];
    }
  }
  return {{"peak_utilization", peak_utilization},
          {"egress_share", compute_ratio(wire_bytes, record.played_bytes)},
          {"refused_direct_stripes", record.excuses.edge_shed_stripe_count}};
}

Json create_timeline_json(const Record& record, const SessionResults& sessions,
                          const Audience& audience) {
  const auto waiting = audience.waiting.get_counts();
  const auto admitted = audience.admitted.get_counts();
  const auto playing = audience.playing.get_counts();
  const auto carried = audience.carried.get_counts();
  const auto ever_admitted = audience.ever_admitted.get_counts();
  const auto ever_skipping = audience.ever_skipping.get_counts();
  Json rows = Json::array();
  for (std::size_t index = 0; index < record.seconds.size(); ++index) {
    const SecondRecord& second = record.seconds[index];
    const std::uint64_t due_count = second.delays_ms.get_count() + sessions.overdue_counts[index];
    double edge_rate = 0;
    for (const EdgeLoad& load : record.edge_loads) {
      edge_rate += get_trailing_rate(load, (index + 1) * load_intervals_per_second - 1);
    }
    rows.push_back(
        {{"t_s", index},
         {"playing", playing[index]},
         {"carried", carried[index]},
         {"on_time_fraction",
          due_count == 0 ? 1.0 : compute_ratio(second.on_time_count, due_count)},
         {"p99_ms", to_json_value(second.delays_ms.get_quantile(990))},
         {"edge_mbps", edge_rate / 1e6},
         {"fog_mbps", static_cast<double>(second.fog_bytes) * 8 / 1e6},
         {"admitted", admitted[index]},
         {"waiting", waiting[index]},
         {"due", due_count},
         {"skips", second.delays_ms.infinite_count},
         {"p50_ms", to_json_value(second.delays_ms.get_quantile(500))},
         {"skip_free_fraction", 1 - compute_ratio(ever_skipping[index], ever_admitted[index])},
         {"borrowed_fraction", compute_ratio(second.borrowed_fog_bytes, second.fog_bytes)}});
  }
  return rows;
}

void add_locality_figures(const RunDescription& description, const Record& record, Json& report) {
  std::uint64_t total_bytes = 0;
  std::uint64_t cross_isp_bytes = 0;
  Json matrix;
  for (std::size_t sender = 0; sender < description.isp_count; ++sender) {
    for (std::size_t receiver = 0; receiver < description.isp_count; ++receiver) {
      const std::uint64_t bytes = record.isp_bytes[sender * description.isp_count + receiver];
      matrix[sender][receiver] = bytes;
      total_bytes += bytes;
      if (sender != receiver) cross_isp_bytes += bytes;
    }
  }
  report["cross_site_fraction"] =
      compute_ratio(record.cross_site_stripe_bytes, record.stripe_bytes);
  report["fog_cross_site_fraction"] = compute_ratio(record.fog_cross_site_bytes, total_bytes);
  report["cross_isp_fraction"] = compute_ratio(cross_isp_bytes, total_bytes);
  report["isp_bytes"] = matrix;
}

void add_rendition_figures(const RunDescription& description, const Audience& audience,
                           Json& report) {
  const std::size_t worst_second = audience.find_worst_second(description);
  std::uint64_t total_rate = 0;
  for (TrackId track; track <= description.get_lowest_track(); ++track.value) {
    const std::int64_t count = audience.carried_by_track[track.value].get_counts()[worst_second];
    report["carried_by_rendition"].push_back(count);
    report["renditions_kbps"].push_back(
        static_cast<double>(description.get_rate(track).bits_per_second) / 1e3);
    total_rate += count * description.get_rate(track).bits_per_second;
  }
  report["mean_bitrate_kbps"] =
      compute_ratio(total_rate, audience.get_carried_count(description)) / 1e3;
  report["played_share"] =
      compute_ratio(total_rate, report["bound_viewers"].get<std::uint64_t>() *
                                    description.get_rate(TrackId{}).bits_per_second);
  report["rendition_switches"] = audience.switch_count;
}

// By second, the players that are at least two renditions below a raised one, although their link
// would carry the next higher rendition.
std::vector<std::int64_t> count_far_below(const RunDescription& description, const Record& record,
                                          std::size_t second_count) {
  std::vector<Occupancy> raised(description.get_track_count(), Occupancy{second_count});
  std::vector<Occupancy> raisable = raised;
  for (const SessionRecord& session : record.sessions) {
    for (std::size_t index = 0; session.admission_time && index < session.segments.size();
         ++index) {
      const TrackId track = session.segments[index].track;
      const Period period = session.get_segment_period(index);
      if (track < session.get_admitted_track())
        raised[track.value].add_interval(period.start, period.end);
      if (track.value > 1 && is_link_sufficient(description, session, period,
                                                {static_cast<std::uint16_t>(track.value - 1)})) {
        raisable[track.value].add_interval(period.start, period.end);
      }
    }
  }
  std::vector<std::int64_t> counts(second_count);
  std::vector<std::int64_t> higher_counts(second_count);
  for (std::size_t track = 2; track < raised.size(); ++track) {
    const std::vector<std::int64_t> raised_counts = raised[track - 2].get_counts();
    const std::vector<std::int64_t> raisable_counts = raisable[track].get_counts();
    for (std::size_t second = 0; second < second_count; ++second) {
      higher_counts[second] += raised_counts[second];
      if (higher_counts[second] > 0) counts[second] += raisable_counts[second];
    }
  }
  return counts;
}

void add_rendition_timeline(const RunDescription& description, const Record& record,
                            const Audience& audience, Json& rows) {
  for (const Occupancy& track : audience.carried_by_track) {
    const std::vector<std::int64_t> counts = track.get_counts();
    for (std::size_t second = 0; second < counts.size(); ++second) {
      rows[second]["carried_by_rendition"].push_back(counts[second]);
    }
  }
  const std::vector<std::int64_t> lowered_counts = audience.lowered.get_counts();
  const std::vector<std::int64_t> far_below_counts =
      count_far_below(description, record, lowered_counts.size());
  for (std::size_t second = 0; second < lowered_counts.size(); ++second) {
    rows[second]["far_below_raised"] = far_below_counts[second];
    rows[second]["lowered"] = lowered_counts[second];
  }
}

Json create_site_json(const RunDescription& description, const Record& record,
                      const std::vector<Audience>& sites) {
  std::vector<std::uint64_t> fog_node_counts(sites.size());
  for (const NodeDescription& node : description.nodes) {
    if (node.role == Role::fog) ++fog_node_counts.at(node.site_index);
  }
  std::vector<SiteTraffic> traffic = record.timing.site_traffic;
  traffic.resize(sites.size());
  Json rows = Json::array();
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const Audience& site = sites[index];
    Json& row = rows.emplace_back(Json{{"site", index}, {"fog_nodes", fog_node_counts[index]}});
    row.update(site.to_json(description));
    row["on_time_fraction"] = compute_ratio(site.on_time_count, site.due_count);
    row["skip_free_fraction"] = site.get_skip_free_fraction();
    row["borrowed_fraction"] =
        compute_ratio(traffic[index].borrowed_bytes, traffic[index].received_bytes);
    row["lent_fraction"] = compute_ratio(traffic[index].lent_bytes, traffic[index].sent_bytes);
  }
  return rows;
}

// By NodeDescription::viewer_index.
std::vector<Viewer> collect_viewers(const RunDescription& description, const Record& record,
                                    const SessionResults& sessions) {
  std::vector<Viewer> viewers(description.nodes.size());
  for (std::size_t index = 0; index < record.sessions.size(); ++index) {
    const SessionRecord& session = record.sessions[index];
    const SessionOutcome& outcome = sessions.outcomes[index];
    Viewer& viewer = viewers.at(description.nodes[session.node].viewer_index);
    viewer = {std::min(viewer.admission_time, session.admission_time.value_or(never)),
              std::min(viewer.first_skip_t0, outcome.first_skip_t0),
              std::max(viewer.longest_gap, outcome.longest_gap)};
  }
  return viewers;
}

Json create_excuse_json(const ExcuseCounts& excuses) {
  return {{"stripes_replaced", excuses.replaced_stripe_count},
          {"stripes_shed_by_edges", excuses.edge_shed_stripe_count},
          {"stripes_shed_by_fog_nodes", excuses.fog_shed_stripe_count},
          {"sessions_expired", excuses.expired_session_count},
          {"lowered_for_link", excuses.link_lowering_count},
          {"lowered_for_shortage", excuses.shortage_lowering_count},
          {"lowered_for_stopped_rendition", excuses.stopped_rendition_lowering_count},
          {"joins_lost", excuses.lost_join_count},
          {"skips_with_unknown_t0", excuses.unlocated_skip_count},
          {"skips_of_late_chunks", excuses.late_chunk_skip_count},
          {"skips_at_admission", excuses.late_admission_skip_count},
          {"skips_between_accounts", excuses.account_change_skip_count},
          {"skips_after_session_end", excuses.expired_session_skip_count},
          {"skips_while_impaired", excuses.impaired_skip_count},
          {"skips_after_lost_handshake", excuses.lost_handshake_skip_count},
          {"chunks_never_heard_of", excuses.unheard_chunk_count},
          {"chunks_without_stream_position", excuses.unknown_position_chunk_count},
          {"chunks_unknown_at_return", excuses.unknown_at_return_chunk_count},
          {"chunks_lost_with_epoch", excuses.lost_epoch_chunk_count},
          {"chunks_of_resumed_track", excuses.resumed_track_chunk_count}};
}

}  // namespace

Json create_report_json(const RunDescription& description, const Record& record,
                        const ChunkCatalogs& catalogs, const SessionResults& sessions,
                        const LivenessResults& liveness, const WorstWindows& worst_windows) {
  Audience audience(record.seconds.size(), description.get_track_count());
  std::vector<Audience> groups(description.group_count, audience);
  // A rehearsal lists its players first, all with the site index 0.
  std::vector<Audience> sites(std::max<std::size_t>(list_edges(description).size(), 1), audience);
  const auto list_audiences = [&](const NodeDescription& node) {
    return std::array{&audience, &groups.at(node.group_index), &sites.at(node.site_index)};
  };
  const std::vector<Viewer> viewers = collect_viewers(description, record, sessions);
  std::vector<bool> is_added(viewers.size());
  std::uint64_t edge_cap = 0;
  for (const NodeDescription& node : description.nodes) {
    if (node.role == Role::edge) edge_cap += node.configured_cap.bits_per_second;
    if (node.role != Role::player || is_added.at(node.viewer_index)) continue;
    is_added[node.viewer_index] = true;
    for (Audience* part : list_audiences(node)) part->add_viewer(viewers[node.viewer_index]);
  }
  for (std::size_t index = 0; index < record.sessions.size(); ++index) {
    const SessionRecord& session = record.sessions[index];
    for (Audience* part : list_audiences(description.nodes[session.node]))
      part->add_session(session, sessions.outcomes[index]);
  }
  const Histogram delays = merge_delays(record, 0, record.seconds.size());

  Json report{{"scenario", description.scenario},
              {"mode", description.mode},
              {"seed", description.seed},
              {"scale", description.scale},
              {"bitrate_scale", description.bitrate_scale},
              {"valid", record.invalid_reasons.empty()}};
  if (!record.invalid_reasons.empty()) {
    report["invalid_reason"] = fmt::format("{}", fmt::join(record.invalid_reasons, "; "));
  }
  report["bound_viewers"] = compute_bound_viewers(description);
  report["players"] = audience.to_json(description);
  report["players"]["evicted"] =
      std::set(record.evicted_players.begin(), record.evicted_players.end()).size();
  report["players"]["sessions"] = audience.session_count;
  report["on_time_fraction"] = compute_ratio(audience.on_time_count, audience.due_count);
  report["skip_free_fraction"] = audience.get_skip_free_fraction();
  report["delay_ms"] = {{"p50", to_json_value(delays.get_quantile(500))},
                        {"p99", to_json_value(delays.get_quantile(990))},
                        {"p999", to_json_value(delays.get_quantile(999))},
                        {"worst_window_p99", to_json_value(worst_windows.p99_ms)},
                        {"worst_window_p99_without_slow_lines",
                         to_json_value(worst_windows.p99_without_slow_lines_ms)}};
  report["join_ms"] = create_join_json(record, audience, audience.get_carried_count(description));
  report["edge"] = create_edge_json(description, record);
  report["edge"]["cap_mbps"] = static_cast<double>(edge_cap) / 1e6;
  add_locality_figures(description, record, report);
  add_rendition_figures(description, audience, report);
  report["gap_ms"] = {{"p99", audience.get_gap_quantile_ms(990)},
                      {"max", audience.get_gap_quantile_ms(1000)}};
  report["origin_gap_ms"] = to_milliseconds(
      std::ranges::max_element(catalogs, {}, &ChunkCatalog::longest_gap)->longest_gap);
  std::size_t published_count = 0;
  for (const ChunkCatalog& catalog : catalogs) published_count += catalog.chunks.size();
  report["chunks"] = {{"published", published_count},
                      {"due", audience.due_count},
                      {"skipped", delays.infinite_count},
                      {"skipped_by_impaired_players", sessions.impaired_skip_count},
                      {"catch_up_skipped", sessions.catch_up_skip_count},
                      {"skips_checked", sessions.checked_skip_count}};
  report["harness"] = {
      {"lateness_p99_ms",
       static_cast<double>(record.lateness_us.get_quantile(990).value_or(0)) / 1e3},
      {"durability_audits", record.audit_times.size()}};
  for (std::size_t index = 0; index < promise_names.size(); ++index) {
    report["violations"][std::string{promise_names[index]}] =
        record.violations.get_count(static_cast<Promise>(index));
  }
  report["violation_details"] = create_violation_details(description, record, record.violations);
  report["excused"] = create_excuse_json(record.excuses);
  report["liveness"] = {
      {"start_s", to_seconds(liveness.start_time)},
      {"checked_players", liveness.checked_count},
      {"violations", liveness.violations.get_count(Promise::liveness)},
      {"violation_details", create_violation_details(description, record, liveness.violations)}};
  report["groups"] = Json::array();
  for (const Audience& group : groups) {
    Json& row = report["groups"].emplace_back(group.to_json(description));
    row["on_time_fraction"] = compute_ratio(group.on_time_count, group.due_count);
    row["gap_ms_p99"] = group.get_gap_quantile_ms(990);
    row["skip_free_fraction"] = group.get_skip_free_fraction();
  }
  report["timing"] = create_timing_json(record, catalogs, delays);
  report["sites"] = create_site_json(description, record, sites);
  report["faults"] = Json::array();
  for (const FaultLabel& fault : description.faults) {
    report["faults"].push_back({{"start_s", to_seconds(fault.start)},
                                {"end_s", to_seconds(std::min(fault.end, description.duration))},
                                {"is_permanent", fault.is_permanent},
                                {"text", fault.text}});
  }
  report["timeline"] = create_timeline_json(record, sessions, audience);
  if (description.get_track_count() > 1)
    add_rendition_timeline(description, record, audience, report["timeline"]);
  return report;
}

}  // namespace fogrelay::checker
