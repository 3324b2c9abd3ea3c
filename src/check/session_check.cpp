#include "check/session_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "check/supply.h"

namespace fogrelay::check {
namespace {

// A player has this long after a deadline, or after an outage, to log the skip.
constexpr Duration skip_logging_timeout = 1s;

class SessionChecker {
 public:
  SessionChecker(const RunDescription& description, const ChunkCatalog& catalog, Record& record)
      : description_(description), catalog_(catalog), record_(record) {
    results_.overdue_counts.resize(record.seconds.size());
    for (NodeIndex index = 0; index < description.nodes.size(); ++index) {
      if (description.nodes[index].role == Role::edge) edges_.push_back(index);
    }
  }

  SessionResults check_sessions() {
    for (SessionRecord& session : record_.sessions) {
      results_.outcomes.push_back({.due_count = session.played_count});
      if (session.admission_time) check_session(session, *session.admission_time);
    }
    return std::move(results_);
  }

 private:
  void add_violation(std::string_view rule, const SessionRecord& session, RunTime time,
                     SequenceNumber sequence, std::string detail = {}) {
    record_.violations.add_violation(Promise::skip, rule,
                                     {time, session.node, sequence, std::move(detail)});
  }

  // The latest chunk with which a player admitted at `admission_time` may start.
  [[nodiscard]] std::size_t find_latest_start(RunTime admission_time) const {
    const auto& chunks = catalog_.chunks;
    auto chunk = std::ranges::partition_point(
        chunks, [&](const CatalogChunk& other) { return other.t0 < admission_time; });
    RunTime limit = admission_time + description_.keyframe_interval;
    for (; chunk != chunks.end(); ++chunk) {
      // The keyframe may have been in the input that was lost.
      if (chunk->follows_gap) limit = std::max(limit, chunk->t0 + description_.keyframe_interval);
      const auto next = chunk + 1;
      if (next == chunks.end() || (next->t0 > limit && !next->follows_gap)) break;
    }
    return chunk - chunks.begin();
  }

  // True if a fault kept the player from all edges at some time in [start, end].
  [[nodiscard]] bool is_impaired(const SessionRecord& session, RunTime start, RunTime end) const {
    return is_ever_unreachable(description_.nodes[session.node], Role::edge, start, end) ||
           !has_reachable_edge(start, end, std::nullopt);
  }

  [[nodiscard]] bool has_reachable_edge(RunTime start, RunTime end,
                                        std::optional<NodeIndex> excluded_edge) const {
    return std::ranges::any_of(edges_, [&](NodeIndex edge) {
      return edge != excluded_edge &&
             !is_ever_unreachable(description_.nodes[edge], Role::player, start, end);
    });
  }

  // Removes and reports the logged skips that match no unplayed chunk, and sorts the rest.
  void remove_spurious_skips(SessionRecord& session) {
    std::ranges::stable_sort(session.skips, {}, &SkipRecord::sequence);
    std::vector<SkipRecord> skips;
    for (SkipRecord& skip : session.skips) {
      const auto range =
          std::ranges::lower_bound(session.played_ranges, skip.sequence, {}, &SequenceRange::last);
      if (!skips.empty() && skips.back().sequence == skip.sequence) {
        add_violation("skip_logged_twice", session, skip.time, skip.sequence);
      } else if (range != session.played_ranges.end() && range->first <= skip.sequence) {
        add_violation("skip_logged_for_played_chunk", session, skip.time, skip.sequence);
      } else if (catalog_.find_chunk(skip.sequence) == nullptr) {
        add_violation("skip_logged_for_unpublished_chunk", session, skip.time, skip.sequence);
      } else {
        skips.push_back(std::move(skip));
      }
    }
    session.skips = std::move(skips);
  }

  void check_session(SessionRecord& session, RunTime admission_time) {
    remove_spurious_skips(session);
    std::size_t index = find_latest_start(admission_time);
    SequenceNumber last_released;
    if (!session.played_ranges.empty()) {
      index = std::min(index, catalog_.find_index(session.played_ranges.front().first));
      last_released = session.played_ranges.back().last;
    }
    if (!session.skips.empty()) {
      index = std::min(index, catalog_.find_index(session.skips.front().sequence));
      last_released = std::max(last_released, session.skips.back().sequence);
    }
    auto range = session.played_ranges.begin();
    auto skip = session.skips.begin();
    while (index < catalog_.chunks.size()) {
      const CatalogChunk& chunk = catalog_.chunks[index++];
      while (range != session.played_ranges.end() && range->last < chunk.sequence) ++range;
      if (range != session.played_ranges.end() && range->first <= chunk.sequence) {
        index = catalog_.find_index(range->last.get_next());
      } else if (skip != session.skips.end() && skip->sequence == chunk.sequence) {
        count_skip(session, chunk);
        check_skip(session, admission_time, chunk, *skip++);
      } else if (chunk.sequence < last_released) {
        count_skip(session, chunk);
        add_violation("skip_not_logged", session, get_deadline(chunk), chunk.sequence,
                      "a later chunk was released");
      } else if (get_deadline(chunk) < session.end_time) {
        check_unreleased_chunk(session, chunk);
      } else {
        break;
      }
    }
  }

  [[nodiscard]] RunTime get_deadline(const CatalogChunk& chunk) const {
    return chunk.t0 + description_.playout_deadline;
  }

  [[nodiscard]] bool is_counted(const SessionRecord& session, const CatalogChunk& chunk) const {
    return chunk.t0 >= session.admission_time && chunk.t0 >= 0us &&
           chunk.t0 < description_.duration;
  }

  void count_skip(const SessionRecord& session, const CatalogChunk& chunk) {
    if (!is_counted(session, chunk)) {
      ++results_.catch_up_skip_count;
      return;
    }
    ++results_.outcomes.back().due_count;
    ++results_.outcomes.back().skipped_count;
    ++record_.seconds[chunk.t0 / 1s].delays_ms.infinite_count;
    if (is_impaired(session, chunk.t0, get_deadline(chunk))) ++results_.impaired_skip_count;
  }

  // The session ended after the chunk's deadline, with neither a play nor a skip for it.
  void check_unreleased_chunk(const SessionRecord& session, const CatalogChunk& chunk) {
    if (session.end_time > chunk.t0 + max_timely_delay) {
      count_skip(session, chunk);
    } else if (is_counted(session, chunk)) {
      ++results_.outcomes.back().due_count;
      ++results_.overdue_counts[chunk.t0 / 1s];
    }
    // A chunk that reached the edges late, or a fault on the player, postpones the logging.
    const RunTime logging_deadline =
        std::max(get_deadline(chunk), chunk.edge_time + description_.playout_deadline) +
        skip_logging_timeout;
    if (session.end_time > logging_deadline &&
        !is_impaired(session, session.end_time - max_timely_delay, session.end_time)) {
      add_violation("skip_not_logged", session, get_deadline(chunk), chunk.sequence,
                    "the player released nothing more");
    }
  }

  void check_skip(const SessionRecord& session, RunTime admission_time, const CatalogChunk& chunk,
                  const SkipRecord& skip) {
    if (!chunk.is_t0_exact) return;
    const RunTime deadline = get_deadline(chunk);
    if (skip.time < deadline - skip.path_rtt) {
      add_violation(
          "skip_before_deadline", session, skip.time, skip.sequence,
          fmt::format("{} ms early; the path RTT is {} ms", to_milliseconds(deadline - skip.time),
                      to_milliseconds(skip.path_rtt)));
      return;
    }
    const bool is_refused = std::ranges::any_of(skip.refusals, [&](const RefusalPeriod& refusal) {
      return refusal.start <= deadline && refusal.end >= deadline - skip.path_rtt;
    });
    // Learning of the chunk and asking for it take one round trip each.
    const bool is_known_in_time =
        std::max(chunk.edge_time, admission_time) + 2 * skip.path_rtt <= deadline;
    if (is_refused || !is_known_in_time || is_impaired(session, chunk.t0, deadline)) return;

    std::set<NodeIndex> silent_edges;
    for (const EdgeRequest& request : skip.requests) {
      const Duration rtt = description_.get_path_rtt(session.node, request.edge);
      if (request.start + rtt > deadline || request.end < chunk.t0) continue;
      if (request.receive_time > std::max(request.start, chunk.t0)) return;
      silent_edges.insert(request.edge);
    }
    if (silent_edges.empty()) {
      add_violation("no_edge_asked", session, skip.time, skip.sequence);
    } else if (silent_edges.size() == 1 &&
               has_reachable_edge(chunk.t0, deadline, *silent_edges.begin())) {
      add_violation("no_second_edge_asked", session, skip.time, skip.sequence,
                    fmt::format("edge {} was silent", *silent_edges.begin()));
    }
  }

  const RunDescription& description_;
  const ChunkCatalog& catalog_;
  Record& record_;
  std::vector<NodeIndex> edges_;
  SessionResults results_;
};

}  // namespace

SessionResults check_sessions(const RunDescription& description, const ChunkCatalog& catalog,
                              Record& record) {
  return SessionChecker{description, catalog, record}.check_sessions();
}

}  // namespace fogrelay::check
