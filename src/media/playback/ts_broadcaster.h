// Sends the transport stream to any number of HTTP readers.
#pragma once

#include "drivers/http/http_server.h"
#include "media/containers/splice/whole_frame_cursor.h"
#include "media/playback/owned_chunk.h"

namespace fogrelay::playback {

// Runs on the HTTP server's thread. A reader that falls behind loses its queue and continues at the
// next random access point.
class TsBroadcaster {
 public:
  // With `ends_at_gap`, the response ends at a skip or discontinuity, and when the reader falls
  // behind. Browsers need that: their decoders must be restarted at such a point.
  void add_reader(TimePoint now, http::HttpResponder& responder, bool ends_at_gap);
  void add_chunk(TimePoint now, const std::shared_ptr<const OwnedChunk>& chunk);
  [[nodiscard]] bool has_readers() const { return !readers_.empty(); }
  // Each response ends with a whole frame, and continues at a keyframe.
  void end_match();
  void handle_timeout(TimePoint now);  // Call it several times a second.

 private:
  struct Reader {
    std::shared_ptr<http::HttpStream> stream;
    bool ends_at_gap;
    containers::WholeFrameCursor cursor;
  };
  static void send_chunk(TimePoint now, Reader& reader, const OwnedChunk& chunk);
  static void send_bytes(Reader& reader, const http::SharedBytes& bytes);
  void expire_recent_chunks(TimePoint now);

  std::vector<Reader> readers_;
  // From the latest random access point, so that a new reader starts at once.
  std::vector<std::shared_ptr<const OwnedChunk>> recent_chunks_;
  TimePoint random_access_time_ = infinite_past;
};

}  // namespace fogrelay::playback
