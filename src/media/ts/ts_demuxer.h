// Extracts H.264 or HEVC access units and AAC frames from a transport stream.
#pragma once

#include "media/ts/program_tracker.h"

namespace fogrelay {

struct AacConfig {
  unsigned object_type = 0;
  unsigned sample_rate_index = 0;
  unsigned channel_configuration = 0;

  [[nodiscard]] int get_sample_rate() const;
  bool operator==(const AacConfig&) const = default;
};

inline constexpr int aac_frame_sample_count = 1024;

// Timestamps are in ticks, as in the stream. The views are valid only during the call.
class FrameOutput {
 public:
  virtual ~FrameOutput() = default;
  // `bytes` is in Annex B format.
  virtual void handle_video_frame(Codec codec, std::int64_t pts, std::int64_t dts,
                                  ByteView bytes) = 0;
  // `bytes` has no ADTS header.
  virtual void handle_audio_frame(const AacConfig& config, std::int64_t pts, ByteView bytes) = 0;
};

// Ignores streams with other codecs. To discard incomplete frames, create a new demuxer.
class TsDemuxer {
 public:
  explicit TsDemuxer(FrameOutput& output) : output_(&output) {}
  void demux_packets(ByteView packets);
  [[nodiscard]] const ProgramTracker& get_tracker() const { return tracker_; }

 private:
  void demux_packet(const TsPacket& packet);
  void assemble_pes_packet(Bytes& buffer, Codec codec, const TsPacket& packet);
  void complete_pes_packet(Bytes& buffer, Codec codec);
  void split_adts_frames(std::optional<std::int64_t> pts, ByteView payload);

  FrameOutput* output_;
  ProgramTracker tracker_;
  Bytes video_buffer_;
  Bytes audio_buffer_;
  Bytes adts_buffer_;  // An ADTS frame can span PES packets.
  std::optional<std::int64_t> audio_pts_;
  std::int64_t audio_frame_count_ = 0;  // Since `audio_pts_`.
};

}  // namespace fogrelay
