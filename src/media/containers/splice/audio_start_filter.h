// Starts each audio stream of an MPEG-TS output at a frame. See journal/audio-start.md.
#pragma once

#include "media/containers/ts/program_tracker.h"

namespace fogrelay::containers {

// A stream whose first PES packet starts with a frame passes unchanged and without delay. The
// packets of another one are held until two frame headers confirm each other, and then lose the
// bytes before the first. No other stream waits for them.
class AudioStartFilter {
 public:
  // The result is valid until the next call, and while `packets` is.
  [[nodiscard]] ByteView filter_packets(ByteView packets);
  // The next packets do not continue the previous ones.
  void restart_streams();

 private:
  struct Stream {
    Bytes held_packets;       // From the start of a PES packet.
    bool is_delayed = false;  // An earlier call has held packets.
    bool has_started = false;
    bool has_output = false;  // So its continuity counter must not skip a value.
  };

  // Returns nullptr unless `pid` is an audio stream that has not started.
  [[nodiscard]] Stream* find_waiting_stream(std::uint16_t pid);
  [[nodiscard]] Codec get_codec(std::uint16_t pid) const;

  ProgramTracker tracker_;
  std::map<std::uint16_t, Stream> streams_;  // By PID.
  Bytes output_;
};

}  // namespace fogrelay::containers
