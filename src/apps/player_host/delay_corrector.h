// A player dates a chunk by its last datagram's arrival, but a deferred datagram is read later.
#pragma once

#include "drivers/posix/event_loop.h"
#include "roles/player/player.h"

namespace fogrelay::player_host {

// Adds that wait to PlayedChunk::delay.
class DelayCorrector final : public PlayerOutput {
 public:
  // Both must outlive *this.
  DelayCorrector(const posix::EventLoop& loop, PlayerOutput& output)
      : loop_(loop), output_(output) {}

  void play_chunk(const PlayedChunk& chunk) override {
    PlayedChunk corrected_chunk = chunk;
    corrected_chunk.delay += loop_.get_input_age();
    output_.play_chunk(corrected_chunk);
  }
  void report_held_chunk() override { output_.report_held_chunk(); }
  [[nodiscard]] bool accepts_chunks() const override { return output_.accepts_chunks(); }
  void report_skip(SequenceNumber sequence, SkipReason reason) override {
    output_.report_skip(sequence, reason);
  }
  void report_late_skip(TrackId track_id, SequenceNumber sequence, SkipReason reason) override {
    output_.report_late_skip(track_id, sequence, reason);
  }
  void report_notice(PlayerNotice notice, std::string_view detail) override {
    output_.report_notice(notice, detail);
  }
  void report_rendition(const RenditionChange& change) override {
    output_.report_rendition(change);
  }

 private:
  const posix::EventLoop& loop_;
  PlayerOutput& output_;
};

}  // namespace fogrelay::player_host
