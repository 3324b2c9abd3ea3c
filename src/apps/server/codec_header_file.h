// Keeps the codec headers of a track's encoder across a restart, and shares them with the other
// origins, because the encoder may never repeat them.
#pragma once

#include <filesystem>

#include "media/ingest/codec_header_cache.h"
#include "media/ingest/ingest.h"
#include "roles/origin/origin.h"

namespace fogrelay::server {

// Passes the headers between the ingest and the other origins. Call it several times a second.
void exchange_codec_headers(ingest::Ingest& ingest, std::size_t track_index, origin::Origin& origin,
                            const origin::OriginConfig& config);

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
