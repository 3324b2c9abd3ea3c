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

constexpr Duration recovery_timeout = 10s;  // After the last fault.
constexpr Duration resume_timeout = 3s;     // After a return or an admission.

class LivenessChecker {
 public:
  LivenessChecker(const RunDescription& description, const ChunkCatalogs& catalogs, Record& record)
      : description_(description), catalogs_(catalogs), record_(record) {}

  LivenessResults check_recovery() {
    LivenessResults results{.start_time = description_.last_fault_time + recovery_timeout};
    const Duration length = description_.playout_deadline;
    std::set<const SessionRecord*> checked_sessions;
    std::set<const SessionRecord*> stalled_sessions;
    for (RunTime start = results.start_time; start + 2 * length <= description_.duration;
         start += length) {
      const Period window{start, start + length};
      const Period history{start - recovery_timeout, window.end + length};
      for (const ChunkCatalog& catalog : catalogs_) {
        if (find_chunks(catalog.track, window).empty() &&
            can_publish(description_, record_, history, catalog.track)) {
          results.violations.add_violation(Promise::liveness, "stream_not_published",
                                           {.time = start, .track = catalog.track});
        }
      }
      if (!has_supply(history)) continue;
      for (const SessionRecord& session : record_.sessions) {
        if (!is_due(session, window) || !has_link(session, history)) {
          continue;
        }
        checked_sessions.insert(&session);
        const std::optional<std::string> stall = describe_stall(session, window);
        if (stall && stalled_sessions.insert(&session).second) {
          results.violations.add_violation(Promise::liveness, "player_not_playing",
                                           {.time = start, .node = session.node, .detail = *stall});
        }
      }
    }
    results.checked_count = checked_sessions.size();
    return results;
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
      if (!is_displaced && !has_supply({absence.end - recovery_timeout, recovery.end})) continue;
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
  // An intact supply carries whomever the system has admitted, or the admission was wrong.
  [[nodiscard]] bool has_supply(Period period) const {
    return can_publish(description_, record_, period) &&
           (is_supply_intact(description_, period) ||
            is_supply_sufficient(description_, record_, period));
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
    double played_share = 0;
    for (const Segment& segment : session.segments) {
      const std::span<const CatalogChunk> chunks = find_chunks(segment.track, window);
      if (chunks.empty()) return std::nullopt;
      const auto played_count = std::ranges::count_if(
          chunks, [&](const CatalogChunk& chunk) { return segment.has_played(chunk.sequence); });
      played_share += static_cast<double>(played_count) / static_cast<double>(chunks.size());
    }
    if (played_share >= 0.5) return std::nullopt;
    return fmt::format("played {:.0f}% of the chunks", 100 * played_share);
  }

  [[nodiscard]] bool has_link(const SessionRecord& session, Period period) const {
    return is_link_sufficient(description_, session.node, period, description_.get_lowest_track());
  }

  const RunDescription& description_;
  const ChunkCatalogs& catalogs_;
  Record& record_;
};

}  // namespace

LivenessResults check_liveness(const RunDescription& description, const ChunkCatalogs& catalogs,
                               Record& record) {
  LivenessChecker checker(description, catalogs, record);
  for (const SessionRecord& session : record.sessions) checker.check_returns(session);
  return checker.check_recovery();
}

}  // namespace fogrelay::checker
