// Keeps the codec headers of a track's encoder across a restart, because the encoder may never
// repeat them.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "apps/server/state_file_writer.h"
#include "media/ingest/codec_header_cache.h"
#include "roles/origin/origin.h"

namespace fogrelay::server {

[[nodiscard]] nlohmann::json encode_codec_headers(const ingest::CodecHeaders& headers,
                                                  Duration wall_clock_offset);
// Throws nlohmann::json::exception.
[[nodiscard]] ingest::CodecHeaders decode_codec_headers(const nlohmann::json& json,
                                                        Duration wall_clock_offset);

class CodecHeaderFile {
 public:
  // An unreadable file is logged and ignored. The wall time is a TimePoint plus
  // `wall_clock_offset`.
  CodecHeaderFile(const std::filesystem::path& state_directory, TrackId track_id,
                  Duration wall_clock_offset);

  [[nodiscard]] const std::optional<ingest::CodecHeaders>& get_headers() const { return headers_; }
  // Writes the file if the encoder, its parameter sets or its time base have changed.
  void store_headers(const ingest::CodecHeaders& headers, Duration wall_clock_offset,
                     StateFileWriter& writer);

 private:
  std::filesystem::path path_;
  std::optional<ingest::CodecHeaders> headers_;
  TimePoint write_time_ = infinite_past;
};

}  // namespace fogrelay::server
