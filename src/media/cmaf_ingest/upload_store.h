// The objects that a packager has uploaded. See journal/cmaf-push-ingest.md.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/units.h"

namespace fogrelay::cmaf_ingest {

enum class UploadState : std::uint8_t { open, complete, failed };

// One version of an object.
struct UploadedObject {
  std::string path;
  TimePoint start_time = infinite_past;  // The default is for one of an earlier process.
  std::string content;
  UploadState state = UploadState::open;
  bool is_read = false;                            // A reader has received it up to its last byte.
  std::weak_ptr<UploadedObject> previous_version;  // Of a segment.
};

[[nodiscard]] bool is_manifest_path(std::string_view path);

// A packager uploads initialization segments and multivariant playlists only when it starts. So
// these headers do not expire, and outlast a restart of the origin in `directory`.
class UploadStore {
 public:
  using ObjectPointer = std::shared_ptr<UploadedObject>;

  // Throws std::runtime_error if it cannot read `directory`.
  UploadStore(std::filesystem::path directory, std::string manifest_path);

  // The caller appends the content, and then calls finish_upload or sets the state `failed`.
  [[nodiscard]] ObjectPointer start_upload(TimePoint now, const std::string& path);
  // Throws std::runtime_error if it cannot store a header. The object is readable nevertheless.
  void finish_upload(const ObjectPointer& object);
  void remove_object(const std::string& path);
  // Returns nullptr if there is none. A segment is readable while it is being uploaded.
  [[nodiscard]] ObjectPointer find_object(const std::string& path) const;
  // For an upload that has failed or stalls: another upload of its path that has the same bytes and
  // further ones, or nullptr.
  [[nodiscard]] ObjectPointer find_continuation(const UploadedObject& object) const;
  // True if the latest upload of the path of `object` contradicts its bytes.
  [[nodiscard]] bool has_conflicting_successor(const UploadedObject& object) const;

 private:
  void remove_previous_run(TimePoint recurring_start_time);
  [[nodiscard]] std::filesystem::path get_file_path(const std::string& path) const;
  void add_header(const ObjectPointer& object);
  void check_run(const std::string& mpd);
  void remove_oldest_object();

  std::filesystem::path directory_;
  std::string manifest_path_;
  std::map<std::string, ObjectPointer> headers_;
  std::map<std::string, ObjectPointer> objects_;  // All others.
  std::deque<ObjectPointer> expiry_queue_;        // Of the segments, oldest first.
  std::size_t complete_size_ = 0;                 // Of those that are complete.
  TimePoint header_time_ = infinite_past;         // Of the latest upload of a header.
  std::string run_id_;                            // The MPD's availabilityStartTime.
};

}  // namespace fogrelay::cmaf_ingest
