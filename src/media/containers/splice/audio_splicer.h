// Ends an audio stream after a whole frame, and removes what the next input would repeat.
#pragma once

#include "media/containers/splice/audio_pes_buffer.h"
#include "media/containers/splice/stream_splicer.h"

namespace fogrelay::containers {

// AAC in ADTS is cut between frames, and other audio between PES packets.
class AudioSplicer final : public StreamSplicer {
 public:
  void add_packet(QueuedPacket& packet) override;
  void release_packets() override;
  void end_input(bool ends_at_keyframe) override;

 private:
  void finish_pes_packet(bool is_end_of_input);
  [[nodiscard]] bool is_repetition(AudioBoundary start, AudioBoundary end) const;
  void replace_packets(ByteView pes_packet);

  // The finished PES packets that have bytes of an incomplete frame. They are held too.
  std::vector<QueuedPacket*> partial_frame_packets_;
  Bytes pes_without_partial_frame_;          // Replaces them if the input ends.
  std::vector<QueuedPacket*> held_packets_;  // Of the unfinished PES packet.
  AudioPesBuffer buffer_;                    // Has the payloads of held_packets_.
  std::optional<std::int64_t> end_pts_;      // Of the released audio.
  bool follows_splice_ = false;              // Until a frame of this input is released.
};

}  // namespace fogrelay::containers
