#include "testing/checker/session_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "testing/checker/fit_model.h"
#include "testing/checker/loss_evidence.h"
#include "testing/checker/match_history.h"
#include "testing/checker/skip_check.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

// From the first chunk of a segment that was played or skipped to the last.
using ReleasedChunks = std::span<const CatalogChunk>;

struct DueChunks {
  std::size_t first_index = 0;  // In the catalog.
  SequenceNumber last_released;
  RunTime switch_time = never;  // Where the next segment starts on the stream's timeline.
};

class SessionChecker {
 public:
  SessionChecker(const RunDescription& description, const ChunkCatalogs& catalogs, Record& record)
      : description_(description), catalogs_(catalogs), record_(record) {
    results_.overdue_counts.resize(record.seconds.size());
  }

  SessionResults check_sessions() {
    for (SessionRecord& session : record_.sessions) {
      results_.outcomes.push_back({.due_count = session.played_count});
      if (session.admission_time) check_session(session, *session.admission_time);
    }
    return std::move(results_);
  }

 private:
  [[nodiscard]] const ChunkCatalog& get_catalog() const { return catalogs_[segment_->track.value]; }

  void add_violation(std::string_view rule, const SessionRecord& session, RunTime time,
                     SequenceNumber sequence, std::string detail = {}) {
    record_.violations.add_violation(
        Promise::skip, rule, {time, session.node, sequence, std::move(detail), segment_->track});
  }

  // The latest chunk with which a player admitted at `admission_time` may start.
  [[nodiscard]] std::size_t find_latest_start(const ChunkCatalog& catalog,
                                              RunTime admission_time) const {
    const auto& chunks = catalog.chunks;
    auto chunk = std::ranges::partition_point(
        chunks, [&](const CatalogChunk& other) { return other.t0 < admission_time; });
    if (chunk == chunks.end()) return chunks.size();
    // The limit is on the stream's timeline, which is behind the clock while the encoder stalls.
    RunTime limit = std::min(admission_time, chunk->span.start) + description_.keyframe_interval;
    for (; chunk != chunks.end(); ++chunk) {
      // The keyframe may have been in the input that was lost.
      if (chunk->follows_gap)
        limit = std::max(limit, chunk->span.start + description_.keyframe_interval);
      const auto next = chunk + 1;
      // The stream may end before its next keyframe.
      if (next != chunks.end() && next->span.start > limit && !next->follows_gap) break;
    }
    return chunk - chunks.begin();
  }

  // A player whose track stops at its admission may start another as late as that one resumes.
  [[nodiscard]] std::size_t find_first_due_chunk(const SessionRecord& session,
                                                 RunTime admission_time) const {
    const std::size_t index = find_latest_start(get_catalog(), admission_time);
    const ChunkCatalog& offered = catalogs_[session.start_track.value];
    if (&offered == &get_catalog() ||
        !is_track_stopped(description_, record_, offered,
                          {admission_time, admission_time + description_.keyframe_interval})) {
      return index;
    }
    const std::size_t offered_index = find_latest_start(offered, admission_time);
    // Liveness limits the wait for a track that never resumes.
    const RunTime time =
        offered_index + 1 < offered.chunks.size() ? offered.chunks[offered_index].t0 : never;
    return std::max(index, find_latest_start(get_catalog(), time - description_.keyframe_interval));
  }

  // Removes and reports the logged skips that match no unplayed chunk, and sorts the rest.
  void remove_spurious_skips(const SessionRecord& session, Segment& segment) {
    segment_ = &segment;
    std::ranges::stable_sort(segment.skips, {}, &SkipRecord::sequence);
    std::vector<SkipRecord> skips;
    for (SkipRecord& skip : segment.skips) {
      if (!skips.empty() && skips.back().sequence == skip.sequence) {
        add_violation("skip_logged_twice", session, skip.time, skip.sequence);
      } else if (segment.has_played(skip.sequence)) {
        add_violation("skip_logged_for_played_chunk", session, skip.time, skip.sequence);
      } else if (get_catalog().find_chunk(skip.sequence) == nullptr) {
        add_violation("skip_logged_for_unpublished_chunk", session, skip.time, skip.sequence);
      } else if (!is_in_joined_match(session, skip.sequence)) {
        add_violation("skip_logged_between_matches", session, skip.time, skip.sequence);
      } else if (is_in_suspension(session, *get_catalog().find_chunk(skip.sequence))) {
        add_violation("skip_logged_without_session", session, skip.time, skip.sequence);
      } else {
        skips.push_back(std::move(skip));
      }
    }
    segment.skips = std::move(skips);
  }

  [[nodiscard]] ReleasedChunks find_released_chunks(const Segment& segment) const {
    std::vector<SequenceNumber> bounds;
    if (!segment.played_ranges.empty()) {
      bounds = {segment.played_ranges.front().first, segment.played_ranges.back().last};
    }
    if (!segment.skips.empty()) {
      bounds.insert(bounds.end(), {segment.skips.front().sequence, segment.skips.back().sequence});
    }
    if (bounds.empty()) return {};
    const ChunkCatalog& catalog = catalogs_[segment.track.value];
    const auto [first, last] = std::ranges::minmax(bounds);
    const std::size_t first_index = catalog.find_index(first);
    return std::span{catalog.chunks}.subspan(first_index,
                                             catalog.find_index(last.get_next()) - first_index);
  }

  void check_session(SessionRecord& session, RunTime admission_time) {
    for (Segment& segment : session.segments) remove_spurious_skips(session, segment);
    gap_ = {};
    Period span{-never, -never};  // The part of the stream's timeline that is due from a segment.
    for (std::size_t index = 0; index < session.segments.size(); ++index) {
      segment_ = &session.segments[index];
      const ReleasedChunks released = find_released_chunks(*segment_);
      span = {span.end, never};
      if (index + 1 < session.segments.size()) {
        const ReleasedChunks next = find_released_chunks(session.segments[index + 1]);
        span.end = released.empty() ? span.start : released.back().span.end;
        if (!next.empty()) span.end = next.front().span.start;
      }
      const std::vector<CatalogChunk>& chunks = get_catalog().chunks;
      std::size_t first_index = released.empty() ? chunks.size() : released.data() - chunks.data();
      if (index == 0) {
        first_index = std::min(first_index, find_first_due_chunk(session, admission_time));
      } else if (released.empty() && is_left_after_stop(session.segments[index - 1])) {
        first_index = find_latest_start(get_catalog(), segment_->switch_time);
      } else if (released.empty()) {
        first_index =
            std::ranges::partition_point(
                chunks, [&](const CatalogChunk& chunk) { return chunk.span.start < span.start; }) -
            chunks.begin();
      } else {
        check_switch(session, session.segments[index - 1], released.front());
      }
      check_segment(
          session,
          {first_index, released.empty() ? SequenceNumber{} : released.back().sequence, span.end});
    }
  }

  // True if the player gave a gap notice after the last chunk that the track of `previous` had
  // before the switch. The next track then starts like a join, and not where that one ends.
  [[nodiscard]] bool is_left_after_stop(const Segment& previous) const {
    const ReleasedChunks released = find_released_chunks(previous);
    if (released.empty() ||
        !std::ranges::binary_search(previous.reported_gaps, previous.played_ranges.size())) {
      return false;
    }
    const ChunkCatalog& catalog = catalogs_[previous.track.value];
    const std::size_t next_index = catalog.find_index(released.back().sequence.get_next());
    return next_index == catalog.chunks.size() || catalog.chunks[next_index].follows_gap;
  }

  void check_switch(const SessionRecord& session, const Segment& previous,
                    const CatalogChunk& first) {
    if (!first.content || !first.content->offset) return;
    const ViolationExample example{segment_->start_time, session.node, first.sequence,
                                   fmt::format("after track {}", previous.track.value),
                                   segment_->track};
    if (!description_.is_keyframe_start(*first.content->offset)) {
      record_.violations.add_violation(Promise::order, "switch_not_at_keyframe", example);
    }
    const ReleasedChunks earlier = find_released_chunks(previous);
    if (earlier.empty()) return;
    check_stopped_track(previous, earlier.back(), first, example);
    const std::optional<ChunkContentId>& last = earlier.back().content;
    // The player's recorder reports a moment that was played twice.
    if (last && last->offset &&
        description_.get_capture_time(*last->offset + last->size - 1) >= first.span.start &&
        !(previous.has_played(earlier.back().sequence) && segment_->has_played(first.sequence))) {
      record_.violations.add_violation(Promise::skip, "skip_overlaps_other_rendition", example);
    }
  }

  // The previous track may have stopped before `first`. It then has no chunks to skip, so the
  // player must give a gap notice for the moments that it omits.
  void check_stopped_track(const Segment& previous, const CatalogChunk& last,
                           const CatalogChunk& first, const ViolationExample& example) {
    const Period omission{last.span.end, first.span.start};
    const ChunkCatalog& catalog = catalogs_[previous.track.value];
    const std::size_t next_index = catalog.find_index(last.sequence.get_next());
    if (omission.start >= omission.end || !last.is_t0_exact ||
        (next_index < catalog.chunks.size() &&
         catalog.chunks[next_index].span.start < omission.end) ||
        get_catalog().has_gap(omission)) {
      return;
    }
    extend_gap(omission);
    if (!std::ranges::binary_search(previous.reported_gaps, previous.played_ranges.size())) {
      record_.violations.add_violation(Promise::skip, "omission_not_logged", example);
    }
  }

  void check_segment(const SessionRecord& session, const DueChunks& due) {
    const ChunkCatalog& catalog = get_catalog();
    const std::vector<SequenceRange>& ranges = segment_->played_ranges;
    auto range = ranges.begin();
    auto skip = segment_->skips.begin();
    for (std::size_t index = due.first_index; index < catalog.chunks.size();) {
      const CatalogChunk& chunk = catalog.chunks[index++];
      if (chunk.sequence > due.last_released && chunk.span.start >= due.switch_time) break;
      const bool precedes_release = chunk.sequence < due.last_released || due.switch_time != never;
      while (range != ranges.end() && range->last < chunk.sequence) ++range;
      if (range != ranges.end() && range->first <= chunk.sequence) {
        index = catalog.find_index(range->last.get_next());
        gap_ = {};
      } else if (skip != segment_->skips.end() && skip->sequence == chunk.sequence) {
        const LoggedSkip logged_skip{session, segment_->track, chunk, *skip};
        if (is_between_accounts(session, chunk, skip++->time)) {
          ++record_.excuses.account_change_skip_count;
          check_skip_time(description_, record_, logged_skip);
          continue;
        }
        count_skip(session, chunk);
        results_.checked_skip_count += check_skip(description_, record_, logged_skip) ? 1 : 0;
      } else if (!is_due(session, chunk)) {
        continue;
      } else if (precedes_release || precedes_session_end(session, chunk)) {
        if (!is_between_accounts(session, chunk, never)) count_skip(session, chunk);
        check_omitted_chunk(session, chunk, range - ranges.begin(), precedes_release);
      } else if (get_deadline(chunk) < session.end_time) {
        check_unreleased_chunk(session, chunk);
      } else {
        break;
      }
    }
  }

  // True if the index puts the chunk into the match of `session`, or of an earlier session of its
  // process. The recorder may attribute a late skip to a later session.
  [[nodiscard]] bool is_in_joined_match(const SessionRecord& session,
                                        SequenceNumber sequence) const {
    const std::uint32_t serial = find_chunk_serial(record_, segment_->track, sequence);
    return std::ranges::any_of(list_process_sessions(session), [&](const SessionRecord& other) {
      return other.admission_time && other.match_serial.value_or(0) == serial;
    });
  }

  // True if `chunk` follows a denial or an exit from the rollout, and is too old to be a catch-up
  // chunk of the next admission.
  [[nodiscard]] bool is_in_suspension(const SessionRecord& session,
                                      const CatalogChunk& chunk) const {
    bool is_suspended = false;
    for (const SessionRecord& other : list_process_sessions(session)) {
      if (other.admission_time.value_or(never) <= get_deadline(chunk)) is_suspended = false;
      is_suspended |= other.end_time < chunk.t0 && (other.end_cause == SessionEnd::denial ||
                                                    other.end_cause == SessionEnd::rollout);
    }
    return is_suspended;
  }

  // True if `chunk` follows the session of one account and precedes the first chunk of the next
  // one. It is due to neither viewer, although the player must log it.
  [[nodiscard]] bool is_between_accounts(const SessionRecord& session, const CatalogChunk& chunk,
                                         RunTime log_time) const {
    // After an absence, the player may wait to rejoin before it changes the account.
    const bool is_waiting = session.end_cause == SessionEnd::absence &&
                            &session != &record_.sessions.back() && (&session)[1].is_rejoin &&
                            !(&session)[1].admission_time;
    const SessionRecord& last = (&session)[is_waiting ? 1 : 0];
    if (last.end_cause == SessionEnd::account_change && log_time >= last.end_time &&
        get_deadline(chunk) > last.end_time) {
      return true;
    }
    return is_first_release_after_account_change(session) && segment_ == session.segments.data() &&
           (segment_->played_ranges.empty() ||
            chunk.sequence < segment_->played_ranges.front().first) &&
           get_catalog().find_index(chunk.sequence) <
               find_first_due_chunk(session, session.admission_time.value_or(never));
  }

  // True if only absences, in sessions that released nothing, lie between a change of account and
  // `session`.
  [[nodiscard]] bool is_first_release_after_account_change(const SessionRecord& session) const {
    const auto is_empty = [&](const Segment& segment) {
      return find_released_chunks(segment).empty();
    };
    const SessionRecord* first = &session;  // Sessions are ordered by node and join time.
    while (first->is_rejoin && std::ranges::all_of(first[-1].segments, is_empty)) --first;
    return first->previous_end_cause == SessionEnd::account_change;
  }

  // False if the player need not release `chunk` in this session: another session of its process
  // has, or the index puts the chunk outside its match.
  [[nodiscard]] bool is_due(const SessionRecord& session, const CatalogChunk& chunk) const {
    if (find_chunk_serial(record_, segment_->track, chunk.sequence) !=
        session.match_serial.value_or(0))
      return false;
    for (const SessionRecord& other : list_process_sessions(session)) {
      // is_released_across_rejoin also limits the time.
      const bool is_rejoin = (&other == &session + 1 && other.is_rejoin) ||
                             (&other + 1 == &session && session.is_rejoin);
      if (&other != &session && !is_rejoin && has_released(other, chunk.sequence, never))
        return false;
    }
    return true;
  }

  [[nodiscard]] std::span<const SessionRecord> list_process_sessions(
      const SessionRecord& session) const {
    const std::span<const SessionRecord> sessions = record_.sessions;  // By node and join time.
    auto first = sessions.begin() + (&session - sessions.data());
    auto end = first + 1;
    while (first != sessions.begin() && first->previous_end_cause != SessionEnd::exit) --first;
    while (end != sessions.end() && end->previous_end_cause != SessionEnd::exit) ++end;
    return {first, end};
  }

  // True if the player has reported the end of the match of `chunk`, which is due, or has resumed
  // after it with another account. On another track, a gap notice replaces the skips.
  [[nodiscard]] bool precedes_session_end(const SessionRecord& session,
                                          const CatalogChunk& chunk) const {
    if (find_released_chunks(*segment_).empty()) return false;
    for (const SessionRecord* next = &session;
         next != &record_.sessions.back() && next->end_cause == SessionEnd::account_change;) {
      const Segment& segment = (++next)->segments.front();
      const ReleasedChunks released = find_released_chunks(segment);
      if (released.empty()) continue;
      if (segment.track == segment_->track) return chunk.sequence < released.front().sequence;
      return chunk.span.end <= released.front().span.start &&
             !std::ranges::binary_search(segment.reported_gaps, 0U);
    }
    return session.end_cause == SessionEnd::match_end;
  }

  [[nodiscard]] RunTime get_deadline(const CatalogChunk& chunk) const {
    return chunk.t0 + description_.playout_deadline;
  }

  [[nodiscard]] bool is_counted(const SessionRecord& session, const CatalogChunk& chunk) const {
    return chunk.t0 >= session.admission_time && chunk.t0 >= 0us &&
           chunk.t0 < description_.duration;
  }

  void extend_gap(Period span) {
    gap_ += span.end - span.start;
    Duration& longest_gap = results_.outcomes.back().longest_gap;
    longest_gap = std::max(longest_gap, gap_);
  }

  // True if rendition outages have stopped, in `span`, every track whose rate the player's
  // downlink carries.
  [[nodiscard]] bool is_below_live_tracks(NodeIndex player, Period span) const {
    TrackId track = description_.get_lowest_track();
    while (track > segment_->track &&
           is_track_stopped(description_, record_, catalogs_[track.value], span)) {
      --track.value;
    }
    return description_.nodes[player].true_cap < description_.get_rate(track);
  }

  // True if `session` played the chunk of the current track, or logged its skip by `time`.
  [[nodiscard]] bool has_released(const SessionRecord& session, SequenceNumber sequence,
                                  RunTime time) const {
    return std::ranges::any_of(session.segments, [&](const Segment& segment) {
      if (segment.track != segment_->track) return false;
      const auto skip = std::ranges::find(segment.skips, sequence, &SkipRecord::sequence);
      return segment.has_played(sequence) || (skip != segment.skips.end() && skip->time <= time);
    });
  }

  // A player that is readmitted at once releases a part of its gap in each of the two sessions.
  [[nodiscard]] bool is_released_across_rejoin(const SessionRecord& session,
                                               const CatalogChunk& chunk) const {
    const std::vector<SessionRecord>& sessions = record_.sessions;  // By node and join time.
    const std::size_t index = &session - sessions.data();
    if (session.is_rejoin && has_released(sessions[index - 1], chunk.sequence, never)) return true;
    if (index + 1 == sessions.size() || !sessions[index + 1].is_rejoin) return false;
    const SessionRecord& next = sessions[index + 1];
    return has_released(next, chunk.sequence,
                        next.admission_time.value_or(never) + skip_logging_timeout);
  }

  void count_skip(const SessionRecord& session, const CatalogChunk& chunk) {
    if (chunk.t0 >= session.end_time) return;  // Logged while the player waited to rejoin.
    if (!is_counted(session, chunk)) {
      ++results_.catch_up_skip_count;
      return;
    }
    ++results_.outcomes.back().due_count;
    ++results_.outcomes.back().skipped_count;
    RunTime& first_skip_t0 = results_.outcomes.back().first_skip_t0;
    first_skip_t0 = std::min(first_skip_t0, chunk.t0);
    extend_gap(chunk.span);
    SecondRecord& second = record_.seconds[chunk.t0 / 1s];
    ++second.delays_ms.infinite_count;
    if (has_slow_line(description_, session.node) ||
        is_below_live_tracks(session.node, chunk.span)) {
      ++second.slow_line_delays_ms.infinite_count;
    }
    if (is_impaired(description_, session.node, {chunk.t0, get_deadline(chunk)})) {
      ++results_.impaired_skip_count;
    }
  }

  // True if the track stopped after the last chunk that the player released of it, and before
  // `chunk`.
  [[nodiscard]] bool has_resumed_after_switch(const CatalogChunk& chunk) const {
    const ReleasedChunks released = find_released_chunks(*segment_);
    if (released.empty() || released.back().sequence >= chunk.sequence) return false;
    const CatalogChunk& last = released.back();
    const CatalogChunk& next =
        get_catalog().chunks[get_catalog().find_index(last.sequence.get_next())];
    return next.follows_gap && is_track_stopped(description_, record_, get_catalog(),
                                                {last.span.start, next.span.start});
  }

  // The player released a later chunk or ended the session, after `range_count` played ranges.
  void check_omitted_chunk(const SessionRecord& session, const CatalogChunk& chunk,
                           std::size_t range_count, bool precedes_release) {
    // No skip may precede its deadline, so the time limit of any other chunk applies.
    const RunTime exit_time = list_process_sessions(session).back().end_time;
    if (is_released_across_rejoin(session, chunk) ||
        (is_between_accounts(session, chunk, never) &&
         exit_time <= get_deadline(chunk) + skip_logging_timeout)) {
      return;
    }
    const bool has_origin_failed =
        std::ranges::any_of(record_.origin_outages,
                            [&](const OriginOutage& entry) { return entry.outage.end > chunk.t0; });
    const bool has_gap = std::ranges::binary_search(segment_->reported_gaps, range_count);
    if (has_gap && !chunk.is_known_to_edges && has_origin_failed) {
      ++record_.excuses.lost_epoch_chunk_count;
    } else if (has_gap && has_resumed_after_switch(chunk)) {
      ++record_.excuses.resumed_track_chunk_count;
    } else {
      const char* end_detail = session.end_cause == SessionEnd::match_end
                                   ? "the player reported the end of its match"
                                   : "the player continued with another account";
      add_violation("skip_not_logged", session, get_deadline(chunk), chunk.sequence,
                    precedes_release ? "a later chunk was released" : end_detail);
    }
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
    if (session.end_time <= logging_deadline || is_released_across_rejoin(session, chunk)) return;
    const std::string_view fault = find_logging_fault(session, chunk);
    if (fault.empty()) return;
    add_violation("skip_not_logged", session, get_deadline(chunk), chunk.sequence,
                  std::string{fault});
  }

  // Returns an empty string if the player could not have logged the chunk.
  std::string_view find_logging_fault(const SessionRecord& session, const CatalogChunk& chunk) {
    const bool has_gap =
        std::ranges::binary_search(segment_->reported_gaps, segment_->played_ranges.size());
    if (session.has_returned) {
      if (!has_gap || chunk.sequence <= session.named_sequence ||
          !is_return_position_lost(description_, session, chunk.t0)) {
        return "the player returned without logging the gap";
      }
      ++record_.excuses.unknown_at_return_chunk_count;
      return {};
    }
    const Period last_period{session.end_time - max_timely_delay, session.end_time};
    if (is_ever_frozen(description_.nodes[session.node], last_period)) return {};
    // A player cannot name chunks of which it has not heard, but it can say that some are missing.
    if (!has_gap) return "the player released nothing more, and reported no gap";
    if (chunk.sequence <= session.named_sequence)
      return "an edge, or 20 delivered stripes, named the chunk";
    const Period period{chunk.t0, session.end_time - description_.playout_deadline};
    const bool is_cut_off = is_impaired(description_, session.node, last_period);
    if (!is_cut_off && !is_stream_position_lost(description_, record_, session, period) &&
        !is_contact_lost(description_, record_, session, period)) {
      return "lost packets do not explain why the player never heard of the chunk";
    }
    const auto has_lost_stream = [&](NodeIndex edge) {
      return is_ever_unreachable(description_.nodes[edge], Role::origin, period.start, period.end);
    };
    ++(!is_cut_off && std::ranges::any_of(list_edges(description_), has_lost_stream)
           ? record_.excuses.unknown_position_chunk_count
           : record_.excuses.unheard_chunk_count);
    return {};
  }

  const RunDescription& description_;
  const ChunkCatalogs& catalogs_;
  Record& record_;
  SessionResults results_;
  const Segment* segment_ = nullptr;  // The one being checked.
  Duration gap_{};                    // Skipped since the session's last played chunk.
};

}  // namespace

SessionResults check_sessions(const RunDescription& description, const ChunkCatalogs& catalogs,
                              Record& record) {
  return SessionChecker{description, catalogs, record}.check_sessions();
}

}  // namespace fogrelay::checker
