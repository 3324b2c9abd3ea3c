// The objects that a packager has uploaded. See journal/cmaf-push-ingest.md.
#pragma once

#include <atomic>
#include <list>
#include <optional>

#include "base/units.h"
#include "media/cmaf_ingest/header_directory.h"

namespace fogrelay::cmaf_ingest {

inline constexpr std::size_t max_upload_memory_size = std::size_t{1} << 30;

enum class UploadState : std::uint8_t { open, complete, failed };
// A packager uploads a header, an initialization segment or a multivariant playlist, only when it
// starts. A manifest is an MPD or a media playlist.
enum class UploadKind : std::uint8_t { segment, manifest, header };

// One version of an object.
struct UploadedObject {
  std::string path;
  std::uint64_t serial = 0;               // Increases with the start of each upload.
  UploadKind kind = UploadKind::segment;  // Until it is complete, that of the previous version.
  TimePoint use_time = infinite_past;     // Of the latest upload or request.
  std::string content;
  UploadState state = UploadState::open;
  bool is_requested = false;
  bool is_read = false;                              // A reader has received its last byte.
  std::shared_ptr<UploadedObject> previous_version;  // Null once this one is complete.
  // Of a manifest, oldest first. A backlog of uploads can be longer than the manifest's window.
  std::list<std::shared_ptr<UploadedObject>> unread_versions;

  // A media playlist may have any name, and may start with a byte order mark.
  [[nodiscard]] bool is_playlist_or_mpd() const;
};

// It does no I/O. Headers do not expire, and list_stored_uploads has what must outlast a restart.
class UploadStore {
 public:
  using ObjectPointer = std::shared_ptr<UploadedObject>;

  UploadStore(TimePoint now, const StoredUploads& stored, std::string manifest_path,
              std::size_t max_size = max_upload_memory_size);

  // The caller appends the content, and then calls finish_upload or sets the state `failed`.
  [[nodiscard]] ObjectPointer start_upload(TimePoint now, const std::string& path);
  // Returns false, with no effect on `object`, if the uploads would exceed `max_size`.
  [[nodiscard]] bool append_bytes(TimePoint now, UploadedObject& object, std::string_view bytes);
  void finish_upload(TimePoint now, const ObjectPointer& object);
  // A segment stays until it has been read, or expires.
  void remove_object(const std::string& path);

  // Returns nullptr if there is none. A segment is readable while it is being uploaded.
  [[nodiscard]] ObjectPointer request_object(TimePoint now, const std::string& path);
  // For an upload that has failed or stalls: another upload of its path that has the same bytes and
  // further ones, or nullptr.
  [[nodiscard]] ObjectPointer find_continuation(const UploadedObject& object) const;
  // True if the latest upload of the path of `object` contradicts its bytes.
  [[nodiscard]] bool has_conflicting_successor(const UploadedObject& object) const;

  [[nodiscard]] StoredUploads list_stored_uploads() const;
  // Increases whenever the result of list_stored_uploads may change.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }

 private:
  [[nodiscard]] ObjectPointer create_object(UploadedObject object);
  [[nodiscard]] ObjectPointer find_object(const std::string& path) const;
  void remove_objects(const auto& is_removed);
  void record_initialization(const UploadedObject& object);
  void check_conflict(UploadedObject& object, std::string_view bytes);
  void check_mpd_run(const UploadedObject& mpd);
  void check_playlist_run(TimePoint now, const UploadedObject& playlist,
                          const UploadedObject* previous);
  void start_run(std::uint64_t first_serial);
  void evict_header(TimePoint now);

  std::string manifest_path_;
  std::size_t max_size_;
  // Of all objects that exist, including open uploads and those that only a reader holds.
  std::shared_ptr<std::atomic<std::size_t>> size_ = std::make_shared<std::atomic<std::size_t>>();
  std::map<std::string, ObjectPointer> objects_;
  TimePoint expiry_check_time_ = infinite_past;
  std::uint64_t last_serial_;
  std::uint64_t manifest_serial_;  // These two are of the latest upload of that kind.
  std::uint64_t header_serial_ = 0;
  // Of the first of the latest group of initialization segments. A restarted packager begins there.
  std::uint64_t initialization_serial_ = 0;
  std::uint64_t run_serial_ = 0;  // Earlier uploads are of a previous run.
  std::string run_id_;
  std::map<std::string, std::uint64_t> playlist_sequences_;
  TimePoint sequence_time_ = infinite_past;  // When those were last cleared.
  std::uint64_t revision_ = 0;
};

}  // namespace fogrelay::cmaf_ingest
