// Makes the codec headers of a track's encoder outlast a restart, because it may never repeat them.
#pragma once

#include <filesystem>

#include "media/ingest/codec_header_cache.h"

namespace fogrelay::server {

class CodecHeaderFile {
 public:
  // An unreadable file is logged and ignored. The wall time is a TimePoint plus
  // `wall_clock_offset`.
  CodecHeaderFile(const std::filesystem::path& state_directory, TrackId track_id,
                  Duration wall_clock_offset);

  [[nodiscard]] const std::optional<ingest::CodecHeaders>& get_headers() const { return headers_; }
  // Writes the file if the encoder, its parameter sets or its time base have changed.
  void store_headers(const ingest::CodecHeaders& headers, Duration wall_clock_offset);

 private:
  std::filesystem::path path_;
  std::optional<ingest::CodecHeaders> headers_;
  TimePoint write_time_ = infinite_past;
};

}  // namespace fogrelay::server
