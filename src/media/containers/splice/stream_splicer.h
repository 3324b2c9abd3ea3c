// The part of a splice that concerns one elementary stream.
#pragma once

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {

// A stream that stops within a frame must not delay the others for longer.
inline constexpr std::size_t max_idle_chunk_count = 8;

struct QueuedPacket {
  enum class State : std::uint8_t { released, held, dropped };

  std::array<std::uint8_t, ts_packet_size> bytes{};
  State state = State::released;
  std::optional<Bytes> preamble;  // Set if a decoder can start at this packet.
  Bytes inserted_packets;         // The rest of a payload that has grown.
};

// Writes `pes_packet` into `packets`, and drops and removes the remaining ones. No effect if it
// does not fit.
void overwrite_packets(std::vector<QueuedPacket*>& packets, ByteView pes_packet);

// Replaces the optional fields of the PES header at the start of `payload` with stuffing.
void remove_timestamps(Bytes& payload);

// Holds the packets of an incomplete frame, so that an input can end without a truncated one.
class StreamSplicer {
 public:
  virtual ~StreamSplicer() = default;
  // `packet` has a payload, and must stay valid while it is held.
  virtual void add_packet(QueuedPacket& packet) = 0;
  // Releases the held packets as they are.
  virtual void release_packets() = 0;
  // The input so far ends with a whole video frame. end_input must follow.
  virtual void end_video_frame() {}
  // Releases or drops the held packets. The next packet is of another input. With
  // `ends_at_keyframe`, the input is complete up to a video keyframe.
  virtual void end_input(bool ends_at_keyframe) = 0;
};

}  // namespace fogrelay::containers
