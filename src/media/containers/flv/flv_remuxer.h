// Converts the FLV stream of an RTMP publisher to MPEG-TS.
#pragma once

#include <optional>

#include "media/containers/ffmpeg/muxer.h"
#include "media/containers/flv/flv_tag.h"

namespace fogrelay::containers {

// FLV declares no streams in advance. The muxer is replaced, and with it the PMT, whenever a stream
// appears, its codec or codec headers change, or its timestamps restart.
class FlvRemuxer {
 public:
  // `bytes` continues the stream, from its file header. Returns the packets of the tags that it
  // completes. An invalid frame is omitted. Throws std::runtime_error, naming the cause, if the
  // stream cannot be converted.
  [[nodiscard]] Bytes remux_bytes(ByteView bytes);

 private:
  // Times are in ticks.
  struct Track {
    CodecParametersPointer parameters;
    std::optional<std::int64_t> last_dts;
    std::int64_t min_composition_offset = 0;
    bool needs_parameter_sets = false;  // H.264 has had no frame since its codec headers.
    bool has_reported_invalid_frame = false;
  };

  void handle_tag(const FlvTag& tag);
  void set_codec(Track& track, AVCodecID codec_id, ByteView codec_headers);
  static void report_invalid_frame(Track& track, const FlvTag& tag, std::string_view cause);
  void write_frame(Track& track, const FlvTag& tag);

  Bytes input_;
  Bytes output_;
  std::size_t header_size_ = flv_header_size;  // 0 once the header is removed from `input_`.
  Track video_;
  Track audio_;
  std::unique_ptr<Muxer> muxer_;
  int table_version_ = 0;
  bool has_reported_additional_track_ = false;
};

}  // namespace fogrelay::containers
