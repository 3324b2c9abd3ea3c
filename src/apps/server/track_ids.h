// Keeps each track's id, and with it its log, keys and controls, when [[tracks]] change.
#pragma once

#include "apps/server/server_config.h"

namespace fogrelay::server {

inline constexpr std::uint16_t max_track_id = 255;

// Gives each track without an explicit track_id the id that the state directory records for it, and
// records the result. Throws std::runtime_error if the record is unreadable, or if one of three
// origins would use another id than an origin without the record.
void restore_track_ids(OriginFile& file);
// Does the same with the record at `path`, but leaves `file` unchanged. Returns the ids that differ
// from the tracks' indices, by index. Also throws if the record cannot be written.
[[nodiscard]] std::map<std::size_t, std::uint16_t> record_track_ids(
    const OriginFile& file, const std::filesystem::path& path);

}  // namespace fogrelay::server
