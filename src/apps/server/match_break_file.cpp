#include "apps/server/match_break_file.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "drivers/posix/text_file.h"

namespace fogrelay::server {
namespace {

constexpr std::size_t max_file_size = 16 << 20;

edge::MatchBreak parse_break(const nlohmann::json& json) {
  edge::MatchBreak entry{
      .last_match_sequence = {json.at("last_match_sequence").get<std::uint64_t>()},
      .is_exact = json.at("is_exact"),
      .match_key_id = json.at("match_key_id"),
      .has_expired_chunk = json.at("has_expired_chunk"),
      .stream_name = json.at("stream_name")};
  if (json.contains("last_key_id")) entry.last_key_id = json.at("last_key_id").get<std::uint32_t>();
  return entry;
}

nlohmann::json format_break(const edge::MatchBreak& entry) {
  nlohmann::json json{{"last_match_sequence", entry.last_match_sequence.value},
                      {"is_exact", entry.is_exact},
                      {"match_key_id", entry.match_key_id},
                      {"has_expired_chunk", entry.has_expired_chunk},
                      {"stream_name", entry.stream_name}};
  if (entry.last_key_id) json["last_key_id"] = *entry.last_key_id;
  return json;
}

edge::BreaksByTrack read_breaks(const std::filesystem::path& path) {
  edge::BreaksByTrack breaks;
  for (const auto& track : nlohmann::json::parse(posix::read_text_file(path, max_file_size))) {
    std::deque<edge::MatchBreak> entries;
    for (const auto& entry : track.at("breaks")) entries.push_back(parse_break(entry));
    breaks.emplace(TrackId{track.at("track_id").get<std::uint16_t>()}, std::move(entries));
  }
  return breaks;
}

void write_breaks(const std::filesystem::path& path, const edge::BreaksByTrack& breaks) {
  auto tracks = nlohmann::json::array();
  for (const auto& [track_id, track_breaks] : breaks) {
    auto entries = nlohmann::json::array();
    for (const edge::MatchBreak& entry : track_breaks.get_breaks())
      entries.push_back(format_break(entry));
    tracks.push_back({{"track_id", track_id.value}, {"breaks", entries}});
  }
  posix::write_text_file(path, tracks.dump(), posix::FileAccess::owner_only);
}

}  // namespace

void persist_match_breaks(edge::EdgeConfig& config, const std::filesystem::path& path) {
  try {
    if (exists(path)) config.breaks = read_breaks(path);
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}, which has no readable match breaks: {}", path.string(),
                 error.what());
  }
  config.save_breaks = [path](const edge::BreaksByTrack& breaks) {
    try {
      write_breaks(path, breaks);
    } catch (const std::system_error& error) {
      spdlog::warn("a restart will lose the last chunk number of the match: {}", error.what());
    }
  };
}

}  // namespace fogrelay::server
