// Adds an AAC version of a program's other audio, for browsers. See journal/page-formats.md.
#pragma once

#include "media/containers/audio/audio_converter.h"
#include "media/containers/ts/ts_demuxer.h"

namespace fogrelay::ingest {

// Only the PMT changes, and all other packets pass in their order. A program that needs no further
// AAC stays as it is.
class AacInserter final : private containers::DemuxerOutput {
 public:
  AacInserter() = default;
  AacInserter(const AacInserter&) = delete;
  AacInserter& operator=(const AacInserter&) = delete;

  // `packets` has one program. Failures of FFmpeg throw std::runtime_error.
  [[nodiscard]] Bytes insert_audio(ByteView packets);

 private:
  struct AddedStream {
    containers::ElementaryStream source;
    std::uint16_t pid;
    containers::AudioConverter converter{source.codec};
  };

  void handle_streams(const containers::DemuxedStreams& streams) override;
  void handle_video_frame(const containers::ParsedFrame& /*frame*/) override {}
  void handle_audio_frame(std::uint16_t pid, const containers::ParsedFrame& frame) override;
  void append_pmt();
  [[nodiscard]] std::uint16_t find_unused_pid(std::uint16_t previous_pid) const;

  containers::TsDemuxer demuxer_{*this, /*max_audio_stream_count=*/SIZE_MAX};
  std::vector<AddedStream> added_streams_;
  Bytes input_pmt_;  // The source of the last one written.
  std::map<std::uint16_t, std::uint8_t> continuity_counters_;  // By PID, of its last packet.
  Bytes output_;
};

}  // namespace fogrelay::ingest
