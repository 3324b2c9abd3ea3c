// Collects the HostRecord from all threads of one machine.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "apps/rehearsal/host_record.h"
#include "base/stream/player_output.h"

namespace fogrelay::rehearsal {

struct HostProgress {
  std::int64_t admitted_count = 0;
  std::int64_t waiting_count = 0;
  PlaybackTotals totals;
  Duration worst_lateness{};  // Since the previous call of HostRecorder::take_progress.
  std::string denial;         // The detail of the latest refusal of a token or a stream.
};

// Thread-safe.
class HostRecorder {
 public:
  HostRecorder(const RehearsalPlan& plan, std::uint32_t host_index);

  // Calls `edit(record, progress)` under the lock.
  void update_record(const auto& edit) {
    const std::lock_guard lock{mutex_};
    edit(record_, progress_);
  }
  // Counts the player with the others that have released the same bytes for that chunk.
  void add_payload(Duration time, std::uint32_t viewer_index, const PlayedChunk& chunk);
  [[nodiscard]] HostProgress take_progress();
  // Call once, after all sessions have ended.
  [[nodiscard]] HostRecord finish_record(Duration end_time);

 private:
  // The first payload of a chunk. A comparison with it costs a tenth of a digest.
  struct FirstPayload {
    Bytes bytes;
    Key128 digest{};
  };
  using ChunkKey = std::pair<TrackId, SequenceNumber>;

  std::mutex mutex_;
  HostRecord record_;
  HostProgress progress_;
  std::map<TrackId, std::map<SequenceNumber, std::shared_ptr<const FirstPayload>>> first_payloads_;
  std::map<std::pair<ChunkKey, Key128>, PayloadVariant> variants_;
};

// The entry for the chunks whose first byte reached the origin at `time`, or the nearest one.
[[nodiscard]] checker::SecondRecord& get_second(HostRecord& record, Duration time);

}  // namespace fogrelay::rehearsal
