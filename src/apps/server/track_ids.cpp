#include "apps/server/track_ids.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "drivers/posix/text_file.h"

namespace fogrelay::server {
namespace {

constexpr std::size_t max_record_size = 1 << 20;

struct StoredTrack {
  std::string name;  // Such as "main/720p".
  std::uint16_t id = 0;
  bool operator==(const StoredTrack&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoredTrack, name, id)

struct TrackRecord {
  std::vector<StoredTrack> configured;  // At the previous start, in the file's order.
  std::vector<StoredTrack> removed;
  bool operator==(const TrackRecord&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrackRecord, configured, removed)

TrackRecord read_record(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  try {
    return nlohmann::json::parse(posix::read_text_file(path, max_record_size)).get<TrackRecord>();
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error{fmt::format(
        "{} is damaged ({}): set each track_id in the configuration, and remove the file",
        path.string(), error.what())};
  }
}

template <typename Value>
const StoredTrack* find_track(const std::vector<StoredTrack>& tracks, Value StoredTrack::*member,
                              const Value& value) {
  const auto track = std::ranges::find(tracks, value, member);
  return track == tracks.end() ? nullptr : &*track;
}

// Returns nullptr unless `tracks` have exactly one rendition of the stream of `track`.
const StoredTrack* find_only_rendition(const std::vector<StoredTrack>& tracks,
                                       const StoredTrack& track) {
  const std::string prefix = track.name.substr(0, track.name.find('/') + 1);
  const auto has_prefix = [&](const StoredTrack& other) { return other.name.starts_with(prefix); };
  return std::ranges::count_if(tracks, has_prefix) == 1 ? &*std::ranges::find_if(tracks, has_prefix)
                                                        : nullptr;
}

// `tracks` have their explicit ids, or their indices. `indices` are those of the latter.
void assign_ids(const TrackRecord& record, std::set<std::size_t> indices,
                std::vector<StoredTrack>& tracks) {
  std::set<std::uint16_t> taken_ids;
  for (std::size_t index = 0; index < tracks.size(); ++index) {
    if (!indices.contains(index)) taken_ids.insert(tracks[index].id);
  }
  const auto assign_stored_ids = [&](const auto& find_stored_track) {
    std::erase_if(indices, [&](std::size_t index) {
      const StoredTrack* stored = find_stored_track(index);
      if (stored == nullptr || !taken_ids.insert(stored->id).second) return false;
      tracks[index].id = stored->id;
      return true;
    });
  };
  for (const auto* stored_tracks : {&record.configured, &record.removed}) {
    assign_stored_ids([&](std::size_t index) {
      return find_track(*stored_tracks, &StoredTrack::name, tracks[index].name);
    });
  }
  // A stream's only rendition keeps its id through a rename, so that its players need not switch.
  assign_stored_ids([&](std::size_t index) {
    return find_only_rendition(tracks, tracks[index]) != nullptr
               ? find_only_rendition(record.configured, tracks[index])
               : nullptr;
  });
  // A new name at the index of a vanished one is a rename, such as by a change of the rate.
  assign_stored_ids([&](std::size_t index) {
    const bool has_predecessor =
        index < record.configured.size() && tracks.size() >= record.configured.size();
    return has_predecessor ? &record.configured[index] : nullptr;
  });
  for (const auto* stored_tracks : {&record.configured, &record.removed}) {
    for (const StoredTrack& stored : *stored_tracks) taken_ids.insert(stored.id);
  }
  for (const std::size_t index : indices) {
    while (!taken_ids.insert(tracks[index].id).second) ++tracks[index].id;
    if (tracks[index].id > max_track_id) {
      throw std::runtime_error{
          fmt::format("no unused id remains for {}: set its track_id", tracks[index].name)};
    }
  }
}

TrackRecord derive_record(const TrackRecord& previous, const OriginFile& file) {
  TrackRecord record;
  for (const origin::TrackConfig& track : file.config.tracks) {
    record.configured.push_back({track.stream_name + "/" + track.rendition_name, track.id.value});
  }
  assign_ids(previous, file.implicit_id_indices, record.configured);
  for (const auto* stored_tracks : {&previous.configured, &previous.removed}) {
    std::ranges::copy_if(
        *stored_tracks, std::back_inserter(record.removed), [&](const StoredTrack& stored) {
          return find_track(record.configured, &StoredTrack::id, stored.id) == nullptr;
        });
  }
  return record;
}

void write_record(const std::filesystem::path& path, const TrackRecord& record) {
  posix::write_text_file(path, nlohmann::json(record).dump() + '\n', posix::FileAccess::owner_only);
}

}  // namespace

std::map<std::size_t, std::uint16_t> record_track_ids(const OriginFile& file,
                                                      const std::filesystem::path& path) {
  const TrackRecord record = derive_record(read_record(path), file);
  write_record(path, record);
  std::map<std::size_t, std::uint16_t> ids;
  for (const std::size_t index : file.implicit_id_indices) {
    if (record.configured[index].id != index) ids[index] = record.configured[index].id;
  }
  return ids;
}

void restore_track_ids(OriginFile& file) {
  const std::filesystem::path path = file.host.state_directory / "tracks.json";
  const TrackRecord previous = read_record(path);
  const TrackRecord record = derive_record(previous, file);
  std::vector<std::string> assignments;
  for (std::size_t index = 0; index < record.configured.size(); ++index) {
    const auto& [name, id] = record.configured[index];
    if (std::exchange(file.config.tracks[index].id.value, id) == id) continue;
    assignments.push_back(fmt::format("track_id = {} for {}", id, name));
  }
  if (!assignments.empty() && file.config.origins.size() > 1) {
    throw std::runtime_error{fmt::format(
        "tracks were removed or reordered, so their indices are ids of other tracks. On all three "
        "origins, set {}; or remove {} to give the stored chunks and controls to the new indices",
        fmt::join(assignments, ", "), path.string())};
  }
  if (record == previous) return;
  try {
    write_record(path, record);
  } catch (const std::system_error& error) {
    // An origin must start on a full disk, to serve its log. The next start repeats the write.
    spdlog::error("cannot record the track ids: {}", error.what());
  }
}

}  // namespace fogrelay::server
