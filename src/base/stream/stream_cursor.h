// Selects the bytes of each played chunk that one reader receives.
#pragma once

#include <utility>

#include "base/stream/player_output.h"

namespace fogrelay::inline base {

// A reader starts with the preamble of a random access point, and then receives every payload byte.
class StreamCursor {
 public:
  // The result is valid until the next call, and while `chunk` is. `has_codec_headers` is true if
  // chunk.preamble has any, which the reader then also receives after a discontinuity.
  [[nodiscard]] ByteView select_bytes(const PlayedChunk& chunk, bool has_codec_headers = false) {
    follows_discontinuity_ |= chunk.is_discontinuity;
    if (chunk.random_access_offset && std::exchange(follows_discontinuity_, false) &&
        has_codec_headers) {
      handle_skip();
    }
    if (state_ == State::playing || !chunk.random_access_offset) {
      return state_ == State::waiting ? ByteView{} : chunk.payload;
    }
    const auto random_access_point = chunk.payload.begin() + *chunk.random_access_offset;
    buffer_.assign(state_ == State::waiting ? random_access_point : chunk.payload.begin(),
                   random_access_point);
    buffer_.insert(buffer_.end(), chunk.preamble.begin(), chunk.preamble.end());
    buffer_.insert(buffer_.end(), random_access_point, chunk.payload.end());
    state_ = State::playing;
    return buffer_;
  }

  // The skipped chunk may have held the only copy of new codec headers, so the next random access
  // point gets its preamble.
  void handle_skip() {
    if (state_ == State::playing) {
      state_ = State::recovering;
    }
  }

  // Selects nothing until the next random access point.
  void restart_at_random_access() { state_ = State::waiting; }
  [[nodiscard]] bool is_waiting() const { return state_ == State::waiting; }

 private:
  enum class State : std::uint8_t { waiting, playing, recovering };
  State state_ = State::waiting;
  bool follows_discontinuity_ = false;  // Since the last random access point.
  Bytes buffer_;
};

}  // namespace fogrelay::inline base
