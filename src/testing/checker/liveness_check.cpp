#include "testing/checker/liveness_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>

#include "testing/checker/fit_model.h"
#include "testing/checker/run_checks.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

constexpr Duration recovery_timeout = 10s;  // After a fault.
constexpr Duration resume_timeout = 3s;     // After a return or an admission.

class LivenessChecker {
 public:
  LivenessChecker(const RunDescription& description, const ChunkCatalogs& catalogs, Record& record)
      : description_(description), catalogs_(catalogs), record_(record) {}

  LivenessResults check_recovery() {
    results_.start_time = recovery_timeout;
    for (const FaultLabel& fault : description_.faults) {
      results_.start_time =
          std::max(results_.start_time, fault.end + fault.spread + recovery_timeout);
    }
    const Duration length = description_.playout_deadline;
    for (RunTime start = results_.start_time % length; start + 2 * length <= description_.duration;
         start += length) {
      const Period history{start - recovery_timeout, start + 2 * length};
      if (!has_event(history)) check_window({start, start + length}, history);
    }
    results_.checked_count = checked_sessions_.size();
    return std::move(results_);
  }

  void check_returns(const SessionRecord& session) {
    if (!session.admission_time || description_.nodes[session.node].outages.empty()) return;
    const Duration length = description_.playout_deadline;
    for (const Period& absence : find_impairments(description_, session.node,
                                                  {*session.admission_time, session.end_time})) {
      const Period window{absence.end + resume_timeout, absence.end + resume_timeout + length};
      const Period recovery{absence.end, window.end + length};
      // A player that was starved before its absence had no bandwidth to keep.
      const Period earlier_window{absence.start - 2 * length, absence.start - length};
      if (absence.end - absence.start > description_.grace_period || !is_due(session, window) ||
          !has_link(session, recovery) ||
          (is_due(session, earlier_window) && describe_stall(session, earlier_window))) {
        continue;
      }
      const std::optional<std::string> stall = describe_stall(session, window);
      if (!stall) continue;
      const Period history{earlier_window.start, recovery.end};
      const bool is_displaced = is_due(session, earlier_window) && has_admission(absence) &&
                                can_publish(description_, record_, history) &&
                                is_supply_constant(description_, history);
      const Period supply_period{absence.end - recovery_timeout, recovery.end};
      if (!is_displaced &&
          !(can_publish(description_, record_, supply_period) && has_supply(supply_period))) {
        continue;
      }
      record_.evicted_players.push_back(session.node);
      record_.violations.add_violation(
          Promise::admission, "bandwidth_not_kept",
          {.time = window.start,
           .node = session.node,
           .detail = fmt::format("{} after an absence of {} ms", *stall,
                                 to_milliseconds(absence.end - absence.start))});
    }
  }

 private:
  // True if a scenario event begins in `period`, or a temporary one is in force.
  [[nodiscard]] bool has_event(Period period) const {
    return std::ranges::any_of(description_.faults, [&](const FaultLabel& fault) {
      return fault.start <= period.end && period.start < fault.end + fault.spread;
    });
  }

  // `history` holds the recovery timeout before `window`, and the deadlines of its chunks.
  void check_window(Period window, Period history) {
    std::vector<TrackId> live_tracks;
    for (const ChunkCatalog& catalog : catalogs_) {
      if (!can_publish(description_, record_, history, catalog.track)) continue;
      live_tracks.push_back(catalog.track);
      if (find_chunks(catalog.track, window).empty()) {
        results_.violations.add_violation(Promise::liveness, "stream_not_published",
                                          {.time = window.start, .track = catalog.track});
      }
    }
    if (live_tracks.empty() || !has_supply(history)) return;
    for (const SessionRecord& session : record_.sessions) {
      const TrackId admitted_track = session.get_admitted_track();
      const auto has_link_for = [&](TrackId track) {
        return is_link_sufficient(description_, session, history, track);
      };
      if (!is_due(session, window) || live_tracks.back() < admitted_track) continue;
      const std::optional<std::string> stall = describe_stall(session, window);
      const std::optional<std::string> lowering = describe_lowering(session, window);
      // has_link_for visits every edge, so it runs only if it can change the results.
      if ((!stall && !lowering && checked_sessions_.contains(&session)) ||
          !has_link_for(live_tracks.back())) {
        continue;
      }
      checked_sessions_.insert(&session);
      add_violation("player_not_playing", window.start, session, stall);
      if (lowering && std::ranges::binary_search(live_tracks, admitted_track) &&
          has_link_for(admitted_track)) {
        add_violation("below_entitlement", window.start, session, lowering);
      }
    }
  }

  // Adds nothing without `detail`, and each rule only once for a session.
  void add_violation(std::string_view rule, RunTime time, const SessionRecord& session,
                     const std::optional<std::string>& detail) {
    if (!detail || !reported_sessions_.emplace(rule, &session).second) return;
    results_.violations.add_violation(Promise::liveness, rule,
                                      {.time = time, .node = session.node, .detail = *detail});
  }

  // Returns nullopt if the session is at or above its admitted track throughout `window`.
  [[nodiscard]] static std::optional<std::string> describe_lowering(const SessionRecord& session,
                                                                    Period window) {
    for (std::size_t index = 1; index < session.segments.size(); ++index) {
      const TrackId track = session.segments[index].track;
      const Period period = session.get_segment_period(index);
      if (track > session.get_admitted_track() && period.start < window.end &&
          window.start < period.end) {
        return fmt::format("on track {} from {:.3f} s to {:.3f} s, although admitted to track {}",
                           track.value, to_seconds(period.start), to_seconds(period.end),
                           session.get_admitted_track().value);
      }
    }
    return std::nullopt;
  }

  // An intact supply carries whomever the system has admitted, or the admission was wrong.
  [[nodiscard]] bool has_supply(Period period) const {
    return is_supply_intact(description_, period) ||
           is_supply_sufficient(description_, record_, period);
  }

  [[nodiscard]] bool has_admission(Period period) const {
    return std::ranges::any_of(record_.sessions, [&](const SessionRecord& session) {
      return session.admission_time > period.start && session.admission_time < period.end;
    });
  }

  [[nodiscard]] bool is_due(const SessionRecord& session, Period window) const {
    return session.admission_time.value_or(never) + description_.keyframe_interval +
                   resume_timeout <=
               window.start &&
           window.end + description_.playout_deadline <= session.end_time;
  }

  [[nodiscard]] std::span<const CatalogChunk> find_chunks(TrackId track, Period window) const {
    const std::vector<CatalogChunk>& chunks = catalogs_[track.value].chunks;
    const auto first = std::ranges::lower_bound(chunks, window.start, {}, &CatalogChunk::t0);
    return {first,
            std::ranges::lower_bound(first, chunks.end(), window.end, {}, &CatalogChunk::t0)};
  }

  // Returns nullopt if the session played at least half of the chunks whose t0 is in `window`.
  [[nodiscard]] std::optional<std::string> describe_stall(const SessionRecord& session,
                                                          Period window) const {
    const auto is_silent = [&](const ChunkCatalog& catalog) {
      return find_chunks(catalog.track, window).empty();
    };
    if (std::ranges::all_of(catalogs_, is_silent)) return std::nullopt;
    double played_share = 0;
    for (const Segment& segment : session.segments) {
      const std::span<const CatalogChunk> chunks = find_chunks(segment.track, window);
      if (chunks.empty()) continue;
      const auto played_count = std::ranges::count_if(
          chunks, [&](const CatalogChunk& chunk) { return segment.has_played(chunk.sequence); });
      played_share += static_cast<double>(played_count) / static_cast<double>(chunks.size());
    }
    if (played_share >= 0.5) return std::nullopt;
    return fmt::format("played {:.0f}% of the chunks", 100 * played_share);
  }

  [[nodiscard]] bool has_link(const SessionRecord& session, Period period) const {
    return is_link_sufficient(description_, session, period, description_.get_lowest_track());
  }

  const RunDescription& description_;
  const ChunkCatalogs& catalogs_;
  Record& record_;
  LivenessResults results_;
  std::set<const SessionRecord*> checked_sessions_;
  std::set<std::pair<std::string_view, const SessionRecord*>> reported_sessions_;
};

}  // namespace

LivenessResults check_liveness(const RunDescription& description, const ChunkCatalogs& catalogs,
                               Record& record) {
  LivenessChecker checker(description, catalogs, record);
  for (const SessionRecord& session : record.sessions) checker.check_returns(session);
  return checker.check_recovery();
}

}  // namespace fogrelay::checker
