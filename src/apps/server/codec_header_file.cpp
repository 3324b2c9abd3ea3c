#include "apps/server/codec_header_file.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "drivers/posix/text_file.h"

namespace fogrelay::server {
namespace {

constexpr std::size_t max_file_size = 1 << 20;
constexpr Duration max_time_base_drift = 2s;
constexpr Duration min_write_interval = 5s;

}  // namespace

nlohmann::json encode_codec_headers(const ingest::CodecHeaders& headers,
                                    Duration wall_clock_offset) {
  return {{"host", headers.host},
          {"codec", headers.codec},
          {"parameter_sets", headers.parameter_sets},
          {"dts", headers.dts},
          {"wall_time_us", (headers.time.time_since_epoch() + wall_clock_offset) / 1us}};
}

ingest::CodecHeaders decode_codec_headers(const nlohmann::json& json, Duration wall_clock_offset) {
  const Duration wall_time{json.at("wall_time_us").get<std::int64_t>()};
  return {json.at("host"), json.at("codec"), json.at("parameter_sets").get<Bytes>(), json.at("dts"),
          TimePoint{wall_time - wall_clock_offset}};
}

CodecHeaderFile::CodecHeaderFile(const std::filesystem::path& state_directory, TrackId track_id,
                                 Duration wall_clock_offset)
    : path_(state_directory / fmt::format("codec_headers_{}.json", track_id.value)) {
  if (!std::filesystem::exists(path_)) return;
  try {
    const auto json = nlohmann::json::parse(posix::read_text_file(path_, max_file_size));
    headers_ = decode_codec_headers(json, wall_clock_offset);
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}, which has no readable codec headers: {}", path_.string(),
                 error.what());
  }
}

void CodecHeaderFile::store_headers(const ingest::CodecHeaders& headers, Duration wall_clock_offset,
                                    StateFileWriter& writer) {
  const bool is_stored = headers_ && headers_->host == headers.host &&
                         headers_->parameter_sets == headers.parameter_sets &&
                         headers.get_time_base_error(*headers_) <= max_time_base_drift;
  if (is_stored || headers.time - write_time_ < min_write_interval) return;
  headers_ = headers;
  write_time_ = headers.time;
  writer.replace_file(
      path_, {encode_codec_headers(headers, wall_clock_offset).dump(), posix::FileAccess::everyone,
              "a restart will lose the codec headers"});
}

}  // namespace fogrelay::server
