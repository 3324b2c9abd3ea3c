#include "testing/checker/rendition_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "testing/checker/fit_model.h"
#include "testing/checker/run_checks.h"

namespace fogrelay::checker {
namespace {

// After the supply has returned, fog nodes register and backlogs drain within this time.
constexpr Duration restore_timeout = 15s;
// A player that avoids oscillation may take this long to find that its link has recovered.
constexpr Duration link_probe_timeout = 30s;

class RenditionChecker {
 public:
  RenditionChecker(const RunDescription& description, const ChunkCatalogs& catalogs, Record& record)
      : description_(description),
        catalogs_(catalogs),
        record_(record),
        switch_timeout_(2 * (description.keyframe_interval + description.playout_deadline)),
        stream_sources_(describe_origins(description, record)) {
    stream_sources_.push_back({.outages = description.encoder_stalls});
    for (const InputOutage& entry : record.input_outages) {
      stream_sources_.push_back({.outages = {{entry.period.start, entry.period.end}}});
    }
    for (const SessionRecord& session : record.sessions) {
      if (session.admission_time) joins_.emplace(*session.admission_time, &session);
    }
  }

  void check_session(const SessionRecord& session) {
    const std::vector<Segment>& segments = session.segments;
    for (std::size_t index = 1; index < segments.size(); ++index) {
      if (segments[index].track <= session.get_admitted_track()) continue;
      if (segments[index].track > segments[index - 1].track) check_lowering(session, index);
      check_joins(session, index);
      check_restoration(session, index);
    }
  }

 private:
  void add_violation(std::string_view rule, RunTime time, const SessionRecord& session,
                     std::string detail) {
    record_.violations.add_violation(
        Promise::admission, rule,
        {.time = time, .node = session.node, .detail = std::move(detail)});
  }

  [[nodiscard]] bool is_link_intact(const SessionRecord& session, Period period,
                                    TrackId track) const {
    return !has_outage(description_.nodes[session.node], period) &&
           is_link_sufficient(description_, session, period, track);
  }

  [[nodiscard]] bool is_stopped(TrackId track, Period period) const {
    return is_track_stopped(description_, record_, catalogs_[track.value], period);
  }

  // A switch needs a keyframe, and a stalled encoder produces none.
  [[nodiscard]] Duration get_stall_duration(Period period) const {
    Duration duration{};
    for (const Outage& stall : description_.encoder_stalls) {
      duration =
          std::max(duration, std::min(stall.end, period.end) - std::max(stall.start, period.start));
    }
    return duration;
  }

  // True if a fault took supply or interrupted the stream in the seconds up to `time`.
  bool has_recent_fault(RunTime time) {
    const RunTime end = std::chrono::ceil<std::chrono::seconds>(time);
    const auto [entry, is_new] = recent_faults_.try_emplace(end);
    if (is_new) {
      const Period period{end - restore_timeout - switch_timeout_, end};
      entry->second = !is_supply_intact(description_, period) ||
                      std::ranges::any_of(stream_sources_, [&](const NodeDescription& source) {
                        return has_outage(source, period);
                      });
    }
    return entry->second;
  }

  // True if every admitted player has fitted at its admitted rendition in the seconds up to `time`.
  bool has_supply(RunTime time) {
    const auto [entry, is_new] = sufficient_supplies_.try_emplace(time);
    if (is_new) {
      const Period period{time - restore_timeout - switch_timeout_, time};
      entry->second =
          !has_recent_fault(time) || (can_publish(description_, record_, period) &&
                                      is_supply_sufficient(description_, record_, period));
    }
    return entry->second;
  }

  // True if the player has left a track whose next chunk was undecodable after half the deadline.
  [[nodiscard]] bool has_left_late_chunk(const SessionRecord& session, std::size_t index) const {
    const Segment& segment = session.segments[index];
    const SwitchDecision& decision = segment.decision;
    const CatalogChunk* chunk =
        catalogs_[session.segments[index - 1].track.value].find_chunk(decision.missing_sequence);
    return chunk != nullptr && decision.target_track == segment.track &&
           decision.time >= segment.start_time - switch_timeout_ &&
           chunk->t0 >= session.admission_time &&
           decision.time > chunk->t0 + description_.playout_deadline / 2;
  }

  void check_lowering(const SessionRecord& session, std::size_t index) {
    const Segment& segment = session.segments[index];
    const TrackId previous_track =
        std::max(session.segments[index - 1].track, session.get_admitted_track());
    const Period decision{segment.start_time - switch_timeout_, segment.start_time};
    if (!is_link_intact(session, decision, previous_track)) {
      ++record_.excuses.link_lowering_count;
      return;
    }
    if (is_stopped(previous_track, decision) ||
        is_stopped(session.segments[index - 1].track, decision)) {
      ++record_.excuses.stopped_rendition_lowering_count;
      return;
    }
    const bool has_fault = has_recent_fault(segment.start_time);
    if (has_fault &&
        (segment.shortage_time >= decision.start || has_left_late_chunk(session, index))) {
      ++record_.excuses.shortage_lowering_count;
      return;
    }
    record_.evicted_players.push_back(session.node);
    add_violation(
        "rendition_lowered", segment.start_time, session,
        fmt::format("to track {}, although its link is sufficient and {}", segment.track.value,
                    has_fault ? "it had no shortage" : "the supply is intact"));
  }

  // The joins prove that there was room, once their rates add up to what the player lacks.
  void check_joins(const SessionRecord& session, std::size_t index) {
    // A join may fit on fog nodes that the player cannot use.
    if (!description_.nodes[session.node].is_fog_compatible) return;
    const Period period = session.get_segment_period(index);
    const TrackId admitted_track = session.get_admitted_track();
    std::uint64_t rate = description_.get_rate(session.segments[index].track).bits_per_second;
    // News of the switch takes up to a playout deadline to reach the other edges.
    for (auto join = joins_.upper_bound(period.start + description_.playout_deadline);
         join != joins_.end() && join->first + switch_timeout_ < period.end;) {
      const auto& [time, other] = *join++;
      const Period link_period{time - link_probe_timeout, time + switch_timeout_};
      if (!is_link_intact(session, link_period, admitted_track)) {
        const RunTime change_time = find_next_link_change(description_, session, link_period.start);
        join = joins_.lower_bound(std::min(change_time, period.end) + link_probe_timeout);
        continue;
      }
      if (is_stopped(admitted_track, {time, time + switch_timeout_}) ||
          time + switch_timeout_ + get_stall_duration({time, period.end}) >= period.end) {
        continue;
      }
      rate += description_.get_rate(other->get_admitted_track()).bits_per_second;
      if (rate < description_.get_rate(admitted_track).bits_per_second) continue;
      add_violation("join_overtook_lowered_player", time, session,
                    fmt::format("player {} joined while it stayed on track {}", other->node,
                                session.segments[index].track.value));
      return;
    }
  }

  void check_restoration(const SessionRecord& session, std::size_t index) {
    const Period period = session.get_segment_period(index);
    for (RunTime time = std::chrono::ceil<std::chrono::seconds>(period.start + restore_timeout);
         time < period.end; time += 1s) {
      const Period link_period{time - link_probe_timeout - switch_timeout_, time};
      if (has_supply(time) && is_link_intact(session, link_period, session.get_admitted_track())) {
        add_violation("rendition_not_restored", time, session,
                      fmt::format("on track {} since {:.3f} s", session.segments[index].track.value,
                                  to_seconds(period.start)));
        return;
      }
    }
  }

  const RunDescription& description_;
  const ChunkCatalogs& catalogs_;
  Record& record_;
  // From a decision to the first chunk of the new track, if the next keyframe is missed.
  Duration switch_timeout_;
  std::vector<NodeDescription> stream_sources_;  // The origins, the encoder and the inputs.
  std::multimap<RunTime, const SessionRecord*> joins_;
  std::map<RunTime, bool> recent_faults_;
  std::map<RunTime, bool> sufficient_supplies_;
};

}  // namespace

void check_renditions(const RunDescription& description, const ChunkCatalogs& catalogs,
                      Record& record) {
  if (description.get_track_count() == 1) return;
  RenditionChecker checker(description, catalogs, record);
  for (const SessionRecord& session : record.sessions) checker.check_session(session);
}

}  // namespace fogrelay::checker
