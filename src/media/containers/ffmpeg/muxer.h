// An FFmpeg muxer that writes to memory.
#pragma once

#include "media/containers/ffmpeg/ffmpeg_api.h"
#include "media/containers/ts/program_tables.h"

namespace fogrelay::containers {

// All methods throw std::runtime_error on failure.
class Muxer {
 public:
  // Writes the header. Stream indices follow the order of `streams`, and so do their ids, from
  // `first_stream_id` on. `entries` is empty, or has the id, language and role of each stream.
  Muxer(const char* format_name, const std::vector<const AVCodecParameters*>& streams,
        FfmpegOptions options, int first_stream_id, std::span<const ElementaryStream> entries = {});
  ~Muxer();
  Muxer(const Muxer&) = delete;
  Muxer& operator=(const Muxer&) = delete;

  // Converts the timestamps of `packet` from `time_base`. They must increase within a stream.
  void write_packet(int stream_index, AVPacket& packet, AVRational time_base);
  [[nodiscard]] Bytes take_output();

 private:
  struct ContextDeleter {
    void operator()(AVFormatContext* context) const;
  };

  Bytes output_;
  std::unique_ptr<AVFormatContext, ContextDeleter> context_;
};

// An MPEG-TS muxer that delays no packet. The audio has the same PID with and without video.
// For `entries`, see Muxer.
[[nodiscard]] std::unique_ptr<Muxer> create_ts_muxer(
    const std::vector<const AVCodecParameters*>& streams, int table_version = 0,
    PatEntry program = {.program_number = 1, .pmt_pid = 0x1000},
    std::span<const ElementaryStream> entries = {});

}  // namespace fogrelay::containers
