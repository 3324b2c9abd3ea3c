// Puts the chunks from the origin into sequence order.
#pragma once

#include <map>

#include "roles/edge/stream/origin_follower.h"

namespace fogrelay::edge {

// After an interruption the newest chunk arrives first. Fog nodes and players take a later chunk as
// proof that the earlier ones are lost, so it waits while the gap before it is being filled.
class ChunkSequencer final : public ChunkListener {
 public:
  // `listener` must outlive *this.
  ChunkSequencer(const Settings& settings, ChunkListener& listener)
      : gap_timeout_(settings.playout_deadline / 8), listener_(listener) {}

  void handle_chunk(TimePoint now, const ChunkHeader& header, TimePoint origin_time,
                    Bytes sealed_chunk) override;
  void handle_index_change(TimePoint now) override { listener_.handle_index_change(now); }
  void prepare_poll(OriginPoll& poll) override { listener_.prepare_poll(poll); }
  void handle_status(TimePoint now, const OriginStatus& status) override {
    listener_.handle_status(now, status);
  }
  void handle_expired_chunk(const ChunkHeader& header) override {
    listener_.handle_expired_chunk(header);
  }
  // Releases the chunks behind a gap that no longer shrinks. Call several times per gap timeout.
  void run_tick(TimePoint now);
  // How much of the stream is held behind the chunk of `track_id` that reached the origin at
  // `origin_time`.
  [[nodiscard]] Duration get_held_duration(TrackId track_id, TimePoint origin_time) const {
    const auto& chunks = tracks_.at(track_id).held_chunks;
    return chunks.empty() ? 0us : chunks.rbegin()->second.origin_time - origin_time;
  }

 private:
  struct HeldChunk {
    ChunkHeader header;
    TimePoint origin_time;
    TimePoint arrival_time;
    Bytes sealed_chunk;
  };
  struct Track {
    SequenceNumber released_sequence;  // The highest.
    std::map<SequenceNumber, HeldChunk> held_chunks;
  };
  void release_chunks(TimePoint now, Track& track);

  Duration gap_timeout_;
  ChunkListener& listener_;
  std::map<TrackId, Track> tracks_;
};

}  // namespace fogrelay::edge
