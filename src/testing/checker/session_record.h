// What the harness records of one player's session. It is serialized with wire/codec.h.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

#include "base/stripes.h"
#include "testing/checker/packed_list.h"
#include "testing/checker/run_description.h"

namespace fogrelay::checker {

struct Period {
  RunTime start{};
  RunTime end{};

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.start);
    visit(2, self.end);
  }
};

// Inclusive, within one epoch.
struct SequenceRange {
  SequenceNumber first;
  SequenceNumber last;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.first);
    visit(2, self.last);
  }
};

// A repair request for one chunk, or a period with one set of requested direct stripes.
struct EdgeRequest {
  NodeIndex edge = 0;
  StripeMask mask = 0;
  RunTime start{};
  RunTime transmit_time{};  // Later than `start`, or `never`, if it waited for a handshake.
  RunTime end{};            // `never` for a repair request and for current direct stripes.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.edge);
    visit(2, self.mask);
    visit(3, self.start);
    visit(4, self.transmit_time);
    visit(5, self.end);
  }
};

// When one edge's refusal that covers a chunk was in force.
struct EdgeRefusal {
  NodeIndex edge = 0;
  Period period;
  bool lacks_chunk = false;  // An unavailable edge said so, and when to ask again.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.edge);
    visit(2, self.period);
    visit(3, self.lacks_chunk);
  }
};

// The distinct stripes of one chunk that reached a player whole.
struct DeliveredStripes {
  StripeMask data_mask = 0;
  std::uint32_t parity_count = 0;
  StripeMask edge_mask = 0;        // The part of data_mask that edges sent.
  RunTime complete_time = never;   // When edges had sent all 20.
  RunTime decodable_time = never;  // When 20 intact stripes of any senders had arrived.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.data_mask);
    visit(2, self.parity_count);
    visit(3, self.edge_mask);
    visit(4, self.complete_time);
    visit(5, self.decodable_time);
  }
};

// A logged skip, with the evidence that can only be judged once t0 is known.
struct SkipRecord {
  SequenceNumber sequence;
  RunTime time{};
  Duration path_rtt{};  // The longest to an edge that the player has contacted.
  std::vector<EdgeRefusal> refusals;
  std::vector<EdgeRequest> requests;
  DeliveredStripes delivered;
  Duration current_path_rtt{};  // path_rtt with the delay spikes in force at `time`.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.sequence);
    visit(2, self.time);
    visit(3, self.path_rtt);
    visit(4, self.refusals);
    visit(5, self.requests);
    visit(6, self.delivered);
    visit(7, self.current_path_rtt);
  }
};

// A packet of a channel that a player sent to an edge, or was handed from one.
struct ControlPacket {
  RunTime time{};
  NodeIndex edge = 0;
  bool is_sent = false;
  bool is_handshake = false;   // A hello or a cookie, which carry no message.
  bool expects_reply = false;  // A hello, a connect, or a packet with a PlayerUpdate.
  std::uint32_t tag = 0;       // Of a sent packet; see get_packet_tag.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.time);
    visit(2, self.edge);
    visit(3, self.is_sent);
    visit(4, self.is_handshake);
    visit(5, self.expects_reply);
    visit(6, self.tag);
  }
};

// A player released stripes of an edge or a fog node, or learned that they were withdrawn.
struct SourceEnd {
  NodeIndex server = 0;
  std::uint32_t grant_mask = 0;  // See get_grant_mask.
  RunTime time{};
  RunTime restore_time{};  // The first time from `time` on with sources for 20 stripes, or `never`.
  // If the player was probing a silent fog node at `time`: the first time in that silence at which
  // other sources had 20 stripes.
  RunTime replacement_time = never;

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.server);
    visit(2, self.grant_mask);
    visit(3, self.time);
    visit(4, self.restore_time);
    visit(5, self.replacement_time);
  }
};

// docs/promises.md describes the value of each.
enum class PlayerEventKind : std::uint8_t {
  join,
  played_track,
  home_edge,
  requested_track,
  admitted_track,
  switch_reason,
  rate_limit_kbps,
  downlink_kbps,
  fog_stripes,
  direct_requested,
  direct_granted,
  surge,
  direct_refusal,
  repair_refusal,
  offer,
  offer_with_refusal,
  fog_silent,
  fog_withdrawal,
  late_chunk_ms,
  skip
};
inline constexpr std::array<std::string_view, 20> player_event_names{
    "join",           "played_track",     "home_edge",       "requested_track",
    "admitted_track", "switch_reason",    "rate_limit_kbps", "downlink_kbps",
    "fog_stripes",    "direct_requested", "direct_granted",  "surge",
    "direct_refusal", "repair_refusal",   "offer",           "offer_with_refusal",
    "fog_silent",     "fog_withdrawal",   "late_chunk_ms",   "skip"};
static_assert(player_event_names.size() == static_cast<std::size_t>(PlayerEventKind::skip) + 1);

// Evidence for the report. No rule reads it.
struct PlayerEvent {
  RunTime time{};
  PlayerEventKind kind{};
  NodeIndex peer = 0;  // Node 0 is an origin, so it means none.
  std::uint32_t value = 0;
  std::uint32_t count = 1;  // Of the merged events.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.time);
    visit(2, self.kind);
    visit(3, self.peer);
    visit(4, self.value);
    visit(5, self.count);
  }
};

// `grant_id` is the index of a direct stripe, or the session id of a subscription.
constexpr std::uint32_t get_grant_mask(std::uint8_t grant_id) { return 1U << (grant_id % 32); }

// A player's first request for a track that it does not play.
struct SwitchDecision {
  RunTime time = -never;
  TrackId target_track;
  SequenceNumber missing_sequence;  // The first chunk of its own track that was not decodable then.

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.time);
    visit(2, self.target_track);
    visit(3, self.missing_sequence);
  }
};

// The part of a session from one rendition switch to the next.
struct Segment {
  TrackId track;
  RunTime start_time{};  // When the player released its first chunk.
  // The last time before that at which the player was refused stripes, lacked a source, skipped, or
  // played a chunk that had become decodable after half the playout deadline.
  RunTime shortage_time{};
  std::vector<SequenceRange> played_ranges;  // Ascending.
  std::vector<SkipRecord> skips;             // In the order of logging.
  // For each gap with a PlayerNotice::gap: the number of played_ranges before it.
  std::vector<std::uint64_t> reported_gaps;
  RunTime switch_time{};  // When the player named the track.
  SwitchDecision decision;

  [[nodiscard]] bool has_played(SequenceNumber sequence) const {
    const auto range = std::ranges::lower_bound(played_ranges, sequence, {}, &SequenceRange::last);
    return range != played_ranges.end() && range->first <= sequence;
  }
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.track);
    visit(2, self.start_time);
    visit(3, self.shortage_time);
    visit(4, self.played_ranges);
    visit(5, self.skips);
    visit(6, self.reported_gaps);
    visit(7, self.switch_time);
    visit(8, self.decision);
  }
};

// What servers still send over a link to a player that has left without telling them.
struct StrayStream {
  TrackId track;
  RunTime end_time{};

  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.track);
    visit(2, self.end_time);
  }
};

// After each but the first, the same process has another session.
enum class SessionEnd : std::uint8_t { exit, absence, match_end, denial, account_change, rollout };

// One viewer's time from a join until a SessionEnd. An event that did not happen has no time.
struct SessionRecord {
  NodeIndex node = 0;
  RunTime join_time{};
  std::optional<RunTime> answer_time;
  std::optional<RunTime> admission_time;
  std::optional<RunTime> first_play_time;
  std::optional<RunTime> fog_play_time;  // The first play with half of its bytes from fog nodes.
  RunTime end_time{};
  // These two leave out catch-up chunks.
  std::uint32_t played_count = 0;
  std::uint32_t on_time_count = 0;
  std::vector<Segment> segments;  // Not empty once the session has ended.
  bool is_rejoin = false;         // It follows a session with a final_absence.
  // The time without an answered PlayerUpdate after which the player declared the session ended.
  std::optional<Period> final_absence;
  // The same, if the player has played nothing since, and returned to an ended match or a denial.
  std::optional<Period> undeclared_absence;
  bool has_returned =
      false;  // Contact resumed at end_time, and the player had time to log the gap.
  std::vector<Period> unanswered_joins;  // Those longer than answer_timeout.
  PackedList<SourceEnd> source_ends;
  // In time order. Complete only around skips, stalls, absences and unanswered joins.
  std::vector<ControlPacket> packets;
  // The highest that an edge or 20 stripes named a playout deadline before end_time. The player
  // then knows that the chunk has expired.
  SequenceNumber named_sequence;  // Of the last segment's track.
  std::uint64_t player_id = 0;  // From PlayerUpdate. It differs between the processes on one node.
  TrackId start_track;          // From the EdgeStatus that admitted the player.
  std::optional<StrayStream> stray_stream;  // Of the last earlier player on the same node.
  std::uint32_t account_index = 0;
  std::optional<std::uint32_t> match_serial;  // From PlayerUpdate, or else from the admission.
  SessionEnd end_cause = SessionEnd::exit;
  SessionEnd previous_end_cause = SessionEnd::exit;  // Of the node's previous session.
  PackedList<PlayerEvent> events;

  [[nodiscard]] Account get_account() const { return {node, account_index}; }
  [[nodiscard]] TrackId get_admitted_track() const { return segments.front().track; }
  [[nodiscard]] Period get_segment_period(std::size_t index) const {
    return {index == 0 ? admission_time.value_or(end_time) : segments[index].start_time,
            index + 1 < segments.size() ? std::min(segments[index + 1].start_time, end_time)
                                        : end_time};
  }
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.node);
    visit(2, self.join_time);
    visit(3, self.answer_time);
    visit(4, self.admission_time);
    visit(5, self.first_play_time);
    visit(6, self.end_time);
    visit(7, self.played_count);
    visit(8, self.on_time_count);
    visit(9, self.segments);
    visit(10, self.player_id);
    visit(11, self.is_rejoin);
    visit(12, self.final_absence);
    visit(13, self.has_returned);
    visit(14, self.unanswered_joins);
    visit(15, self.source_ends);
    visit(16, self.packets);
    visit(17, self.named_sequence);
    visit(18, self.start_track);
    visit(19, self.stray_stream);
    visit(20, self.account_index);
    visit(21, self.end_cause);
    visit(22, self.previous_end_cause);
    visit(23, self.fog_play_time);
    visit(24, self.undeclared_absence);
    visit(25, self.match_serial);
    visit(26, self.events);
  }
};

}  // namespace fogrelay::checker
