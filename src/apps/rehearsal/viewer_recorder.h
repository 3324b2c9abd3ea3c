// Turns one player's output into sessions, delays and violations.
#pragma once

#include "apps/rehearsal/host_recorder.h"

namespace fogrelay::rehearsal {

class ViewerRecorder final : public PlayerOutput {
 public:
  // The viewer joins at `time`. `host` must outlive *this.
  ViewerRecorder(HostRecorder& host, std::uint32_t viewer_index, Duration time,
                 Duration playout_deadline);

  // Call before each call of the player.
  void set_time(Duration time) { time_ = time; }
  // `count` is the player's metric of failed verifications, which restarts with each session.
  void set_corrupt_count(std::uint64_t count);
  // Call once, after the player has stopped.
  void finish_viewer() { end_session(SessionEnd::exit); }

  void play_chunk(const PlayedChunk& chunk) override;
  void report_skip(SequenceNumber sequence, SkipReason reason) override;
  void report_late_skip(TrackId track_id, SequenceNumber sequence, SkipReason reason) override;
  void report_notice(PlayerNotice notice, std::string_view detail) override;
  void report_rendition(const RenditionChange& change) override;

 private:
  void start_session();
  void end_session(SessionEnd cause);
  void restart_session(SessionEnd cause);
  void add_skip();
  // Counts the chunks that were due since the last play or skip, and of which the player has never
  // heard, as skips.
  void add_unreleased_chunks(HostRecord& record);
  void check_continuity(SequenceNumber sequence);
  void add_violation(checker::Promise promise, std::string_view rule, SequenceNumber sequence);

  HostRecorder& host_;
  std::uint32_t viewer_index_;
  Duration time_;
  Duration playout_deadline_;
  ViewerSession session_;
  std::uint64_t corrupt_count_ = 0;
  TrackId track_id_;
  std::map<TrackId, SequenceNumber> played_sequences_;  // The highest of each track.
  SequenceNumber released_sequence_;  // Unset after an admission, a switch or a logged gap.
  Duration release_time_{};           // Of the admission, or of the last play or skip.
  Duration played_origin_time_{};     // Of the admission, or of the last played chunk.
  bool is_in_gap_ = false;            // A chunk was skipped since played_origin_time_.
};

}  // namespace fogrelay::rehearsal
