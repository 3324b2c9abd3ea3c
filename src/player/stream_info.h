// What a player learns about the stream from edges: its clock, its pace and its keys.
#pragma once

#include <map>

#include "coding/chunk.h"
#include "protocol/messages.h"

namespace fogrelay {

class StreamInfo {
 public:
  // `rtt` is the round trip that `status` completed, or an estimate.
  void handle_status(TimePoint now, const EdgeStatus& status, Duration rtt);

  // The chunk's origin time on the player's clock, if that epoch's clock is known.
  [[nodiscard]] std::optional<TimePoint> get_origin_time(const ChunkHeader& header) const;
  // Half the round trip behind the clock estimate, which bounds its error.
  [[nodiscard]] Duration get_clock_error() const { return clock_rtt_ / 2; }
  [[nodiscard]] Duration get_chunk_interval() const { return chunk_interval_; }
  [[nodiscard]] SequenceNumber get_latest_sequence() const { return latest_sequence_; }
  [[nodiscard]] SequenceNumber get_expired_sequence() const { return expired_sequence_; }
  // The chunk before the first one of `epoch`, if an edge has named it.
  [[nodiscard]] SequenceNumber get_epoch_predecessor(std::uint32_t epoch) const {
    return epoch == latest_sequence_.get_epoch() ? epoch_predecessor_ : SequenceNumber{};
  }
  void add_expired_sequence(SequenceNumber sequence) {
    expired_sequence_ = std::max(expired_sequence_, sequence);
  }

  // Remembers a miss, so that the next update asks for the key.
  [[nodiscard]] const Key256* find_key(std::uint32_t key_id);
  [[nodiscard]] std::optional<std::uint32_t> get_missing_key_id() const { return missing_key_id_; }
  [[nodiscard]] std::uint32_t get_newest_key_id() const { return newest_key_id_; }

 private:
  std::uint32_t clock_epoch_ = 0;
  Duration clock_offset_{};
  Duration clock_rtt_{};
  TimePoint clock_time_;
  Duration chunk_interval_ = 100ms;
  SequenceNumber latest_sequence_;
  SequenceNumber expired_sequence_;
  SequenceNumber epoch_predecessor_;
  std::vector<ContentKey> keys_;
  std::uint32_t newest_key_id_ = 0;
  std::optional<std::uint32_t> missing_key_id_;
};

}  // namespace fogrelay
