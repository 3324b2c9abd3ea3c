// Lets a standby detect a leader whose statuses arrive, but whose chunks do not.
#pragma once

#include <map>

#include "roles/origin/track_log.h"
#include "wire/origin_messages.h"

namespace fogrelay::origin {

class CommitMonitor {
 public:
  // `log` is this origin's log of status.track_id.
  void handle_status(TimePoint now, const OriginStatus& status, const TrackLog& log) {
    if (status.role != OriginRole::leader || status.epoch < epoch_) return;
    if (std::exchange(epoch_, status.epoch) != status.epoch) missing_chunks_.clear();
    // If no origin can commit, faster elections would make the epochs outrun the wall clock.
    if (status.published_sequence.get_epoch() != epoch_) return;
    SequenceNumber sequence = status.published_sequence.get_next();
    while (log.find_chunk(sequence) != nullptr) sequence = sequence.get_next();
    if (sequence > status.sealed_sequence) {
      missing_chunks_.erase(status.track_id);
    } else if (MissingChunk& chunk = missing_chunks_[status.track_id]; chunk.sequence != sequence) {
      chunk = {sequence, now};
    }
  }

  // For how long this origin has lacked a chunk that the leader of `epoch` has yet to commit.
  [[nodiscard]] Duration get_stall_duration(TimePoint now, std::uint32_t epoch) const {
    Duration duration{};
    for (const auto& [track_id, chunk] : missing_chunks_) {
      duration = std::max(duration, now - chunk.report_time);
    }
    return epoch == epoch_ ? duration : 0us;
  }

  // This origin did not run, so the chunks may be waiting in its socket.
  void handle_pause() { missing_chunks_.clear(); }

 private:
  struct MissingChunk {
    SequenceNumber sequence;
    TimePoint report_time;
  };

  std::uint32_t epoch_ = 0;
  std::map<TrackId, MissingChunk> missing_chunks_;  // The oldest one of each track.
};

}  // namespace fogrelay::origin
