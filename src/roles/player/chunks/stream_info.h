// What a player learns about one track from edges: its clock, its pace and its keys.
#pragma once

#include <algorithm>
#include <array>

#include "base/settings.h"
#include "roles/player/chunks/deadline_estimator.h"
#include "wire/coding/chunk.h"
#include "wire/messages.h"

namespace fogrelay::player {

class StreamInfo {
 public:
  // `settings` must outlive *this.
  StreamInfo(const Settings& settings, TrackId track_id)
      : settings_(settings), track_id_(track_id) {}

  // All tracks have one clock, and one path to the edges.
  void copy_clock(const StreamInfo& other) { clock_ = other.clock_; }
  // `rtt` is the round trip that `status` completed, or an estimate.
  void handle_status(TimePoint now, const EdgeStatus& status, Duration rtt);
  void add_keys(const std::vector<ContentKey>& keys);
  void add_edge_sequence(SequenceNumber sequence) {
    edge_sequence_ = std::max(edge_sequence_, sequence);
  }
  void add_match_sequence(SequenceNumber sequence) {
    match_sequence_ = std::max(match_sequence_, sequence);
  }
  void add_verified_chunk(const ChunkHeader& header);

  // The chunk's origin time on the player's clock, if that epoch's clock is known.
  [[nodiscard]] std::optional<TimePoint> get_origin_time(const ChunkHeader& header) const;
  // A lower bound on the origin time of the highest verified chunk, if its epoch's clock is known.
  [[nodiscard]] std::optional<TimePoint> find_min_verified_origin_time() const;
  // A lower bound on when the edge sent `status`, on the player's clock.
  [[nodiscard]] TimePoint get_earliest_send_time(const EdgeStatus& status) const;
  // An upper bound on when the edge sent `status`, on the player's clock.
  [[nodiscard]] TimePoint get_latest_send_time(const EdgeStatus& status) const;
  // Half the round trip behind the clock estimate, plus the uncertainty of that edge's clock.
  [[nodiscard]] Duration get_clock_error() const { return clock_.error; }
  // By how much an edge has recently moved the deadlines earlier than another reply had allowed.
  [[nodiscard]] Duration get_disputed_step(TimePoint now) const {
    return now < clock_.dispute_end_time ? clock_.disputed_step : 0us;
  }
  // True if the last status came from an edge that may lack chunks which the origin has.
  [[nodiscard]] bool is_edge_behind() const { return is_edge_behind_; }
  // True if such a status has followed the last contact of any other edge with the origin, and that
  // contact precedes `time`. Unlike is_edge_behind, it does not alternate with two edges' replies.
  [[nodiscard]] bool has_lost_origin(TimePoint time) const {
    return origin_contact_time_ < time && origin_contact_time_ <= behind_time_;
  }
  // The last status named every chunk that reached the origin before this time.
  [[nodiscard]] TimePoint get_status_bound() const { return status_bound_; }
  // The same, except for chunks that an outage of the origin has kept from the edge.
  [[nodiscard]] TimePoint get_announcement_bound() const { return announcement_bound_; }
  [[nodiscard]] TimePoint get_status_time() const { return status_time_; }
  // The shortest recent round trip to an edge.
  [[nodiscard]] Duration get_min_rtt() const { return clock_.min_rtt; }
  // True if a request could be due for a chunk that is newer than the last status of an edge
  // with the stream.
  [[nodiscard]] bool is_status_stale(TimePoint now) const {
    return status_bound_ <= deadlines_.get_due_origin_time(now);
  }
  [[nodiscard]] DeadlineEstimator& get_deadlines() { return deadlines_; }
  [[nodiscard]] const DeadlineEstimator& get_deadlines() const { return deadlines_; }
  [[nodiscard]] TrackId get_track_id() const { return track_id_; }
  [[nodiscard]] Duration get_chunk_interval() const { return chunk_interval_; }
  // As in EdgeStatus.
  [[nodiscard]] Bitrate get_recent_wire_rate() const { return recent_wire_rate_; }
  [[nodiscard]] SequenceNumber get_latest_sequence() const { return latest_sequence_; }
  [[nodiscard]] SequenceNumber get_verified_sequence() const { return verified_sequence_; }
  [[nodiscard]] std::uint32_t get_verified_key_id() const { return verified_key_id_; }
  // The highest chunk that an edge has named or the player has verified.
  [[nodiscard]] SequenceNumber get_confirmed_sequence() const {
    return std::max({latest_sequence_, edge_sequence_, verified_sequence_});
  }
  // The highest chunk that is known to be in the session's match. An edge's status, stripe or
  // refusal names no other chunk, and a status has the key of no other. A fog node's stripe may be
  // of a later match.
  [[nodiscard]] SequenceNumber get_match_sequence() const {
    return std::max(latest_sequence_, match_sequence_);
  }
  [[nodiscard]] SequenceNumber get_expired_sequence() const { return expired_sequence_; }
  void add_expired_sequence(SequenceNumber sequence) {
    expired_sequence_ = std::max(expired_sequence_, sequence);
  }

  // Remembers a miss, so that the next update asks for the key.
  [[nodiscard]] const ContentKey* find_key(std::uint32_t key_id);
  // As find_key, but has no effect on get_missing_key_id.
  [[nodiscard]] const ContentKey* find_received_key(std::uint32_t key_id) const;
  [[nodiscard]] std::optional<std::uint32_t> get_missing_key_id() const { return missing_key_id_; }
  [[nodiscard]] std::uint32_t get_newest_key_id() const { return newest_key_id_; }

 private:
  struct Clock {
    std::uint32_t epoch = 0;
    Duration offset{};  // These three are of the most exact sample.
    Duration error{};
    TimePoint time;
    Duration min_rtt{};
    std::optional<TimePoint> min_rtt_time;
    Duration disputed_step{};
    TimePoint dispute_end_time = infinite_past;
  };

  void update_clock(TimePoint now, const EdgeStatus& status, Duration rtt);
  void add_status_bounds(TimePoint now, const EdgeStatus& status, Duration rtt);

  const Settings& settings_;
  TrackId track_id_;
  DeadlineEstimator deadlines_{settings_.playout_deadline};
  TimePoint status_time_ = infinite_past;
  TimePoint status_bound_ = infinite_past;
  TimePoint announcement_bound_ = infinite_past;
  bool is_edge_behind_ = false;
  std::optional<TimePoint> behind_time_;  // Of the last status that set is_edge_behind_.
  TimePoint origin_contact_time_ = infinite_past;
  Clock clock_;
  Duration chunk_interval_ = 100ms;
  Bitrate recent_wire_rate_;
  SequenceNumber latest_sequence_;
  SequenceNumber verified_sequence_;  // These three are of the highest verified chunk.
  Duration verified_origin_time_{};   // On its epoch's clock.
  std::uint32_t verified_key_id_ = 0;
  SequenceNumber edge_sequence_;  // The highest of which an edge has sent a stripe.
  SequenceNumber expired_sequence_;
  SequenceNumber match_sequence_;
  std::vector<ContentKey> keys_;
  std::uint32_t newest_key_id_ = 0;
  std::optional<std::uint32_t> missing_key_id_;
};

}  // namespace fogrelay::player
