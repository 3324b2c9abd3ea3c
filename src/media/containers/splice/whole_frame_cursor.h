// Selects the bytes for one reader of MPEG-TS, so that its stream can end on a whole video frame.
#pragma once

#include "base/stream/stream_cursor.h"
#include "media/containers/splice/audio_start_filter.h"

namespace fogrelay::containers {

// A StreamCursor that holds everything from the start of the latest video PES packet, until the
// next one starts or the video has stopped. It holds nothing of a ladder, for which
// RenditionSplicer has done that. Its audio starts at a frame. Each result is valid until the next
// call.
class WholeFrameCursor {
 public:
  // After this long, the encoder has stopped with the held frame.
  static constexpr Duration max_hold_duration = 2s;

  [[nodiscard]] ByteView select_bytes(TimePoint now, const PlayedChunk& chunk);
  // Returns the held bytes once they are overdue. Call it several times a second.
  [[nodiscard]] ByteView handle_timeout(TimePoint now);
  [[nodiscard]] ByteView take_held_bytes();
  // Like take_held_bytes, and no further bytes are held.
  [[nodiscard]] ByteView stop_holding();
  // In a ladder, RenditionSplicer inserts the preamble, without the audio that it would repeat.
  void handle_skip() {
    if (!is_spliced_) cursor_.handle_skip();
  }
  // Discards the held bytes, and selects nothing until the next random access point.
  void restart_at_random_access();
  [[nodiscard]] bool is_waiting() const { return cursor_.is_waiting(); }

 private:
  [[nodiscard]] ByteView select_whole_frames(TimePoint now, const PlayedChunk& chunk);
  [[nodiscard]] ByteView release_held_bytes();

  StreamCursor cursor_;
  AudioStartFilter audio_filter_;
  Bytes held_bytes_;
  Bytes released_bytes_;
  std::optional<std::uint16_t> video_pid_;
  TimePoint release_time_ = infinite_future;
  std::size_t idle_chunk_count_ = 0;  // Since the last video packet.
  bool can_hold_ = true;
  bool is_spliced_ = false;  // Concerns the latest chunk.
};

}  // namespace fogrelay::containers
