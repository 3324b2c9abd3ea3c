// A copy of a PlayedChunk for another thread.
#pragma once

#include "player/player.h"

namespace fogrelay {

class StoredChunk {
 public:
  StoredChunk(const PlayedChunk& chunk, bool follows_skip)
      : payload_(chunk.payload.begin(), chunk.payload.end()),
        preamble_(chunk.preamble.begin(), chunk.preamble.end()),
        view_(chunk),
        follows_skip_(follows_skip) {
    view_.payload = payload_;
    view_.preamble = preamble_;
  }
  StoredChunk(const StoredChunk&) = delete;
  StoredChunk& operator=(const StoredChunk&) = delete;

  [[nodiscard]] const PlayedChunk& get_view() const { return view_; }
  // The payload does not continue that of the previous chunk.
  [[nodiscard]] bool follows_gap() const { return follows_skip_ || view_.is_discontinuity; }
  [[nodiscard]] bool follows_skip() const { return follows_skip_; }

 private:
  Bytes payload_;
  Bytes preamble_;
  PlayedChunk view_;
  bool follows_skip_;
};

}  // namespace fogrelay
