#include "media/cmaf_ingest/upload_store.h"

#include <utility>

#include "base/map_lookup.h"
#include "drivers/posix/text_file.h"
#include "media/cmaf/document.h"
#include "media/cmaf_ingest/mpd_parser.h"
#include "media/cmaf_ingest/source_error.h"
#include "wire/coding/object_record.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration segment_retention = 60s;
constexpr Duration max_track_skew = 1s;  // Between the uploads of one segment number.
constexpr std::size_t max_total_size = std::size_t{1} << 30;
constexpr std::size_t max_header_count = 256;
constexpr std::string_view run_file_name = "run_id";
constexpr std::string_view header_extension = ".header";  // The path, a newline and the content.

bool is_header(const UploadedObject& object) {
  const std::string_view content = object.content;
  if (content.size() < 8 || content.size() > cmaf::max_document_size) return false;
  return object.path.ends_with(".m3u8")
             ? content.find("#EXT-X-STREAM-INF") != std::string_view::npos
             : content.substr(4, 4) == "ftyp" && content.find("mdat") == std::string_view::npos;
}

}  // namespace

bool is_manifest_path(std::string_view path) {
  return path.ends_with(".mpd") || path.ends_with(".m3u8");
}

UploadStore::UploadStore(std::filesystem::path directory, std::string manifest_path)
    : directory_{std::move(directory)}, manifest_path_{std::move(manifest_path)} {
  std::filesystem::create_directories(directory_);
  for (const std::filesystem::path& path : std::filesystem::directory_iterator{directory_}) {
    if (path.filename() != run_file_name && path.extension() != header_extension) continue;
    const std::string text = posix::read_text_file(path, 2 * cmaf::max_document_size);
    if (path.filename() == run_file_name) {
      run_id_ = text;
    } else if (const std::size_t end = text.find('\n'); end != std::string::npos) {
      headers_[text.substr(0, end)] = std::make_shared<UploadedObject>(UploadedObject{
          text.substr(0, end), infinite_past, text.substr(end + 1), UploadState::complete});
    }
  }
}

UploadStore::ObjectPointer UploadStore::start_upload(TimePoint now, const std::string& path) {
  while (!expiry_queue_.empty() && (now - expiry_queue_.front()->start_time > segment_retention ||
                                    complete_size_ > max_total_size)) {
    remove_oldest_object();
  }
  auto object = std::make_shared<UploadedObject>(UploadedObject{path, now});
  // The previous version of these stays readable until the new one is complete.
  if (is_manifest_path(path) || headers_.contains(path)) return object;
  if (const ObjectPointer previous = find_object(path);
      previous && previous->state == UploadState::complete) {
    remove_previous_run(previous->start_time);
  }
  object->previous_version = find_object(path);
  objects_[path] = object;
  expiry_queue_.push_back(object);
  return object;
}

void UploadStore::finish_upload(const ObjectPointer& object) {
  object->state = UploadState::complete;
  if (std::ranges::count(expiry_queue_, object) > 0) complete_size_ += object->content.size();
  if (is_header(*object)) return add_header(object);
  if (!is_manifest_path(object->path) && !headers_.contains(object->path)) return;
  remove_object(object->path);
  objects_[object->path] = object;
  if (object->path == manifest_path_ && object->path.ends_with(".mpd")) check_run(object->content);
}

void UploadStore::remove_object(const std::string& path) {
  objects_.erase(path);
  std::error_code ignored_error;  // A remaining file only repeats what was uploaded.
  if (headers_.erase(path) > 0) std::filesystem::remove(get_file_path(path), ignored_error);
}

UploadStore::ObjectPointer UploadStore::find_object(const std::string& path) const {
  for (const auto* objects : {&headers_, &objects_}) {
    if (const ObjectPointer* object = find_value(*objects, path)) return *object;
  }
  return nullptr;
}

UploadStore::ObjectPointer UploadStore::find_continuation(const UploadedObject& object) const {
  // An open upload without bytes does not show that it equals an earlier one.
  const bool accepts_earlier = object.state == UploadState::failed || !object.content.empty();
  for (ObjectPointer version = find_object(object.path); version;
       version = version->previous_version.lock()) {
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

// A restarted packager uploads its headers, and then reuses names. A reader must not get the
// previous run's segment for one that the packager has yet to upload. After a reconnection, a
// packager also repeats a header and a segment, so the other tracks' current segments stay.
void UploadStore::remove_previous_run(TimePoint recurring_start_time) {
  std::erase_if(objects_, [&](const auto& entry) {
    const UploadedObject& object = *entry.second;
    const bool is_current =
        object.state == UploadState::open ||
        (!object.is_read && object.start_time <= recurring_start_time + max_track_skew);
    return object.start_time < header_time_ && !is_manifest_path(object.path) && !is_current;
  });
}

std::filesystem::path UploadStore::get_file_path(const std::string& path) const {
  return directory_ / fmt::format("{:016x}{}", derive_object_id(path), header_extension);
}

void UploadStore::add_header(const ObjectPointer& object) {
  header_time_ = object->start_time;
  objects_.erase(object->path);
  const ObjectPointer previous = std::exchange(headers_[object->path], object);
  if (headers_.size() > max_header_count) {
    const auto get_time = [](const auto& entry) { return entry.second->start_time; };
    remove_object(std::string{std::ranges::min_element(headers_, {}, get_time)->first});
  }
  if (previous && previous->content == object->content) return;
  posix::write_text_file(get_file_path(object->path), object->path + '\n' + object->content,
                         posix::FileAccess::owner_only);
}

// The stored headers are outdated if the packager has restarted while the origin was down.
void UploadStore::check_run(const std::string& mpd) {
  std::string run_id;
  try {
    run_id = std::to_string(parse_mpd(mpd).availability_start_time / 1ms);
  } catch (const SourceError&) {
    return;  // The MPD's reader reports it.
  }
  if (run_id == run_id_ || run_id == "0") return;
  for (const auto& [path, header] : std::map{headers_}) {
    if (header->start_time == infinite_past && !run_id_.empty()) remove_object(path);
  }
  run_id_ = run_id;
  posix::write_text_file(directory_ / run_file_name, run_id, posix::FileAccess::owner_only);
}

void UploadStore::remove_oldest_object() {
  const ObjectPointer object = expiry_queue_.front();
  expiry_queue_.pop_front();
  if (object->state == UploadState::complete) complete_size_ -= object->content.size();
  if (const ObjectPointer* entry = find_value(objects_, object->path); entry && *entry == object)
    objects_.erase(object->path);
}

}  // namespace fogrelay::cmaf_ingest
