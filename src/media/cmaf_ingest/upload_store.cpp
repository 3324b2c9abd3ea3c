#include "media/cmaf_ingest/upload_store.h"

#include <utility>

#include "base/map_lookup.h"
#include "media/cmaf/decimal.h"
#include "media/cmaf/document.h"
#include "media/cmaf_ingest/hls_parser.h"
#include "media/cmaf_ingest/initialization_segment.h"
#include "media/cmaf_ingest/mpd_parser.h"
#include "media/cmaf_ingest/source_error.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration retention = 60s;
constexpr Duration expiry_check_interval = 1s;
constexpr Duration min_retention = 5s;  // The reader requests each header that it uses more often.
constexpr Duration sequence_storage_interval = 10s;
constexpr std::size_t max_header_count = 256;
// The serials of an earlier process: its headers before and after its last manifest.
constexpr std::uint64_t earlier_header_serial = 0;
constexpr std::uint64_t stored_manifest_serial = 1;
constexpr std::uint64_t later_header_serial = 2;

std::size_t get_memory_size(const UploadedObject& object) {
  return sizeof(UploadedObject) + (2 * object.path.size()) + object.content.size();
}

bool is_initialization_segment(std::string_view content) {
  constexpr std::string_view webm_header_id = "\x1a\x45\xdf\xa3";
  constexpr std::string_view webm_cluster_id = "\x1f\x43\xb6\x75";
  if (content.size() < 8) return false;
  return content.starts_with(webm_header_id)
             ? content.find(webm_cluster_id) == std::string_view::npos
             : content.substr(4, 4) == "ftyp" && content.find("mdat") == std::string_view::npos;
}

UploadKind classify_upload(const UploadedObject& object) {
  const bool is_manifest = object.is_playlist_or_mpd();
  if (object.content.size() <= cmaf::max_document_size &&
      (is_manifest ? object.content.find("#EXT-X-STREAM-INF") != std::string::npos
                   : is_initialization_segment(object.content)))
    return UploadKind::header;
  return is_manifest ? UploadKind::manifest : UploadKind::segment;
}

// A large manifest has a long window, so its newest version lists the whole backlog.
void keep_unread_versions(UploadedObject& manifest, const UploadStore::ObjectPointer& previous) {
  constexpr std::size_t max_version_count = 256;
  constexpr std::size_t max_version_size = 32768;
  manifest.unread_versions = std::exchange(previous->unread_versions, {});
  if (previous->is_read || previous->content == manifest.content ||
      previous->content.size() > max_version_size)
    return;
  manifest.unread_versions.push_back(previous);
  if (manifest.unread_versions.size() > max_version_count) manifest.unread_versions.pop_front();
}

// Throws SourceError.
std::uint64_t parse_end_sequence(const UploadedObject& playlist) {
  return parse_media_playlist(playlist.content).get_version().sequence;
}

}  // namespace

bool UploadedObject::is_playlist_or_mpd() const {
  return path.ends_with(".mpd") || path.ends_with(".m3u8") ||
         content.substr(0, 16).find("#EXTM3U") != std::string::npos;
}

UploadStore::UploadStore(TimePoint now, const StoredUploads& stored, std::string manifest_path,
                         std::size_t max_size)
    : manifest_path_{std::move(manifest_path)},
      max_size_{max_size},
      last_serial_{later_header_serial},
      manifest_serial_{stored_manifest_serial},
      run_id_{stored.run_id},
      playlist_sequences_{stored.playlist_sequences},
      sequence_time_{now} {
  for (const auto& [path, header] : stored.headers) {
    const std::uint64_t serial =
        header.precedes_manifest ? earlier_header_serial : later_header_serial;
    initialization_serial_ = header_serial_ = std::max(header_serial_, serial);
    // Any of them may be in use, until the reader has shown which are.
    objects_[path] = create_object(
        {path, serial, UploadKind::header, now, *header.content, UploadState::complete, true});
  }
}

UploadStore::ObjectPointer UploadStore::create_object(UploadedObject object) {
  *size_ += get_memory_size(object);
  return {std::make_unique<UploadedObject>(std::move(object)).release(),
          [size = size_](UploadedObject* pointer) {
            *size -= get_memory_size(*std::unique_ptr<UploadedObject>{pointer});
          }};
}

void UploadStore::remove_objects(const auto& is_removed) {
  std::erase_if(objects_, [&](const auto& entry) {
    if (!is_removed(*entry.second)) return false;
    if (entry.second->kind == UploadKind::header) ++revision_;
    return true;
  });
}

UploadStore::ObjectPointer UploadStore::start_upload(TimePoint now, const std::string& path) {
  if (now >= expiry_check_time_) {
    expiry_check_time_ = now + expiry_check_interval;
    remove_objects([&](const UploadedObject& object) {
      return object.kind != UploadKind::header && now - object.use_time > retention;
    });
  }
  ObjectPointer object = create_object({.path = path, .serial = ++last_serial_, .use_time = now});
  ObjectPointer previous = find_object(path);
  while (previous && previous->state == UploadState::failed) previous = previous->previous_version;
  object->previous_version = previous;
  if (previous) object->kind = previous->kind;
  if (object->kind == UploadKind::header) record_initialization(*object);
  // The previous version of any other kind stays readable until the new one is complete.
  if (object->kind == UploadKind::segment && !object->is_playlist_or_mpd()) objects_[path] = object;
  return object;
}

bool UploadStore::append_bytes(TimePoint now, UploadedObject& object, std::string_view bytes) {
  if (*size_ + bytes.size() > max_size_) {
    remove_objects([&](const UploadedObject& other) {
      return other.kind == UploadKind::segment && now - other.use_time > min_retention &&
             (other.is_read || (other.state == UploadState::failed && !other.previous_version));
    });
    if (*size_ + bytes.size() > max_size_) return false;
  }
  check_conflict(object, bytes);
  object.content += bytes;
  object.use_time = now;
  *size_ += bytes.size();
  return true;
}

void UploadStore::finish_upload(TimePoint now, const ObjectPointer& object) {
  object->state = UploadState::complete;
  object->previous_version.reset();
  const UploadKind previous_kind = std::exchange(object->kind, classify_upload(*object));
  if (object->kind == UploadKind::segment && previous_kind == UploadKind::segment) return;
  const ObjectPointer current = find_object(object->path);
  // The first connection of a repeated upload may complete after later versions.
  if (current && current->serial > object->serial && current->state == UploadState::complete)
    return;
  if (object->kind != UploadKind::header && object->serial < run_serial_) return;
  if (object->kind == UploadKind::manifest) {
    try {
      object->path.ends_with(".mpd") ? check_mpd_run(*object)
                                     : check_playlist_run(now, *object, current.get());
    } catch (const SourceError&) {  // NOLINT(bugprone-empty-catch): the reader reports it.
    }
    if (header_serial_ > manifest_serial_) ++revision_;
    manifest_serial_ = std::max(manifest_serial_, object->serial);
  }
  if (object->kind == UploadKind::header || previous_kind == UploadKind::header) ++revision_;
  if (object->kind == UploadKind::header && previous_kind != UploadKind::header)
    record_initialization(*object);
  if (current) object->is_requested |= current->is_requested;
  if (current && current != object && object->kind == UploadKind::manifest &&
      current->is_requested && current->serial >= run_serial_)
    keep_unread_versions(*object, current);
  objects_[object->path] = object;
  if (object->kind != UploadKind::header) return;
  header_serial_ = std::max(header_serial_, object->serial);
  sequence_time_ = infinite_past;
  evict_header(now);
}

void UploadStore::remove_object(const std::string& path) {
  const ObjectPointer object = find_object(path);
  if (!object || (object->kind == UploadKind::segment && object->state != UploadState::failed &&
                  !object->is_read))
    return;
  if (object->kind == UploadKind::header) ++revision_;
  objects_.erase(path);
}

UploadStore::ObjectPointer UploadStore::request_object(TimePoint now, const std::string& path) {
  ObjectPointer object = find_object(path);
  if (object && object->state == UploadState::complete) object->use_time = now;
  if (object) object->is_requested = true;
  if (object && !object->unread_versions.empty()) {
    ObjectPointer version = object->unread_versions.front();
    object->unread_versions.pop_front();
    return version;
  }
  return object;
}

UploadStore::ObjectPointer UploadStore::find_object(const std::string& path) const {
  const ObjectPointer* object = find_value(objects_, path);
  return object != nullptr ? *object : nullptr;
}

UploadStore::ObjectPointer UploadStore::find_continuation(const UploadedObject& object) const {
  // An open upload without bytes does not show that it equals an earlier one.
  const bool accepts_earlier = object.state == UploadState::failed || !object.content.empty();
  for (ObjectPointer version = find_object(object.path); version && version->serial >= run_serial_;
       version = version->previous_version) {
    if (version.get() == &object && !accepts_earlier) break;
    if (version->state != UploadState::failed && version->content.starts_with(object.content) &&
        (version->state == UploadState::complete ||
         version->content.size() > object.content.size())) {
      return version;
    }
  }
  return nullptr;
}

bool UploadStore::has_conflicting_successor(const UploadedObject& object) const {
  const ObjectPointer latest = find_object(object.path);
  return latest && latest->state != UploadState::failed &&
         !latest->content.starts_with(object.content) &&
         !object.content.starts_with(latest->content);
}

StoredUploads UploadStore::list_stored_uploads() const {
  StoredUploads stored{.run_id = run_id_, .playlist_sequences = playlist_sequences_};
  for (const auto& [path, object] : objects_) {
    if (object->kind == UploadKind::header)
      stored.headers[path] = {{object, &object->content}, object->serial < manifest_serial_};
  }
  return stored;
}

// A group ends with a manifest, or when one of its paths recurs.
void UploadStore::record_initialization(const UploadedObject& object) {
  if (object.is_playlist_or_mpd()) return;
  const UploadedObject* previous = object.previous_version.get();
  if (initialization_serial_ < manifest_serial_ ||
      (previous != nullptr && previous->serial >= initialization_serial_))
    initialization_serial_ = std::max(initialization_serial_, object.serial);
}

// A name that the reader has used gets other bytes only from a restarted packager.
void UploadStore::check_conflict(UploadedObject& object, std::string_view bytes) {
  const ObjectPointer previous = object.previous_version;
  if (!previous || previous->is_playlist_or_mpd()) return;
  const std::string_view earlier_bytes = std::string_view{previous->content}.substr(
      std::min(previous->content.size(), object.content.size()), bytes.size());
  if (bytes.starts_with(earlier_bytes) ||
      (previous->kind == UploadKind::header &&
       is_finalized_prefix(previous->content, object.content + std::string{bytes})))
    return;
  object.previous_version.reset();
  if (previous->kind == UploadKind::header && find_object(object.path) == previous)
    remove_object(object.path);
  if ((previous->is_requested || previous->kind == UploadKind::header) &&
      previous->serial >= run_serial_ && previous->serial < initialization_serial_)
    start_run(initialization_serial_);
}

void UploadStore::check_mpd_run(const UploadedObject& mpd) {
  if (mpd.path != manifest_path_) return;
  const Mpd parsed = parse_mpd(mpd.content);
  const std::optional<std::uint64_t> start_ms = cmaf::parse_decimal(run_id_);
  if (!parsed.is_dynamic ||
      (start_ms && std::chrono::abs(parsed.availability_start_time -
                                    std::chrono::milliseconds{*start_ms}) <= start_time_tolerance))
    return;
  ++revision_;
  run_id_ = std::to_string(parsed.availability_start_time / 1ms);
  if (!start_ms) return;
  // The run begins with its initialization segments, unless its packager sends the MPD first.
  if (initialization_serial_ < manifest_serial_) initialization_serial_ = mpd.serial;
  start_run(initialization_serial_);
  remove_objects([&](const UploadedObject& object) { return object.serial < manifest_serial_; });
}

// HLS has no run id, but the media sequence number of one run never decreases.
void UploadStore::check_playlist_run(TimePoint now, const UploadedObject& playlist,
                                     const UploadedObject* previous) {
  const std::uint64_t* stored_sequence = find_value(playlist_sequences_, playlist.path);
  if (previous == nullptr || previous == &playlist) {
    // The packager has restarted while the origin was down, and its new headers are lost.
    if (stored_sequence != nullptr && parse_end_sequence(playlist) < *stored_sequence) {
      playlist_sequences_.clear();
      remove_objects(
          [](const UploadedObject& object) { return object.serial == earlier_header_serial; });
    }
  } else if (previous->serial < initialization_serial_ &&
             parse_end_sequence(playlist) < parse_end_sequence(*previous)) {
    start_run(initialization_serial_);
  }
  if (previous != nullptr && now > sequence_time_ + sequence_storage_interval) {
    sequence_time_ = now;
    playlist_sequences_.clear();
  }
  if (!playlist_sequences_.contains(playlist.path)) {
    playlist_sequences_[playlist.path] = parse_end_sequence(playlist);
    ++revision_;
  }
}

// A reader must not get the previous run's object for one that the packager has yet to upload. An
// MPD stays, because a packager may have sent it only once, before its headers.
void UploadStore::start_run(std::uint64_t first_serial) {
  run_serial_ = first_serial;
  remove_objects([&](const UploadedObject& object) {
    return object.serial < run_serial_ && object.kind != UploadKind::header &&
           object.path != manifest_path_;
  });
}

// Evicts the header that was used longest ago, but none that the reader still requests.
void UploadStore::evict_header(TimePoint now) {
  std::size_t header_count = 0;
  const UploadedObject* oldest = nullptr;
  for (const auto& [path, object] : objects_) {
    if (object->kind != UploadKind::header) continue;
    ++header_count;
    if (path != manifest_path_ && (!object->is_requested || now - object->use_time > retention) &&
        (oldest == nullptr || object->use_time < oldest->use_time))
      oldest = object.get();
  }
  if (header_count > max_header_count && oldest != nullptr)
    remove_object(std::string{oldest->path});
}

}  // namespace fogrelay::cmaf_ingest
