// Rebuilds the HTTP objects of a CMAF stream from a player's chunks. It does no I/O and throws
// nothing, so that every kind of client can use it.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/stream/player_output.h"
#include "media/cmaf/document.h"
#include "media/cmaf/source_description.h"
#include "wire/coding/object_record.h"

namespace fogrelay::cmaf {

enum class ReadStatus : std::uint8_t {
  available,
  pending,  // The track is expected to bring the byte.
  end,      // The object ends before the byte.
  missing,  // Only the CDN has the byte.
};

struct ReadResult {
  ReadStatus status = ReadStatus::missing;
  ByteView bytes;  // Not empty if available. Valid until the store changes.
};

// A media segment or a part.
class StoredObject {
 public:
  // Returns some of the bytes from `offset` on.
  [[nodiscard]] ReadResult read_bytes(std::uint64_t offset) const;
  // The offset of the first stored byte at or after `offset`, which must not be available.
  [[nodiscard]] std::optional<std::uint64_t> find_next_offset(std::uint64_t offset) const;
  [[nodiscard]] std::optional<std::uint64_t> get_size() const { return size_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }  // Empty until announced.
  // Changes whenever bytes are replaced, so a reader must not join the bytes of two versions.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  friend class ObjectStore;
  struct Block {
    std::shared_ptr<const Bytes> storage;  // A segment shares it with its parts.
    ByteView bytes;
    std::uint32_t prefix_checksum = initial_checksum;  // These two are set only in blocks_.
    TimePoint arrival_time;
  };
  [[nodiscard]] Block find_block(std::uint64_t offset) const;  // From `offset` on, or empty.
  // True if the byte before `offset` is stored, and is of another version than `checksum`.
  [[nodiscard]] bool has_other_prefix(std::uint64_t offset, std::uint32_t checksum) const;

  std::string name_;
  std::map<std::uint64_t, Block> blocks_;  // By offset.
  std::uint64_t end_offset_ = 0;           // The track has passed the bytes before it.
  std::optional<std::uint64_t> size_;
  std::uint64_t version_ = 0;
  std::uint64_t gap_count_ = 0;  // Of the store, when the last bytes arrived.
  bool is_expected_ = true;
  bool is_shared_ = false;
  TimePoint update_time_;
};

struct StoredDocument : Document {
  bool is_current = true;  // False if the store or the origin may have missed a later version.
  bool is_shared = false;
  TimePoint update_time;
  std::uint64_t gap_count = 0;  // Of the store, at update_time.
};

struct StoreLimits {
  Duration retention = 30s;
  std::size_t max_size = std::size_t{128} << 20;  // Of the media bytes.
  // After this time without a played or held chunk, no byte is pending and no document is current.
  Duration silence_timeout = 3s;
};

// `now` must not decrease.
class ObjectStore {
 public:
  // `handle_restart` runs before the store discards the objects of a packager that has restarted.
  explicit ObjectStore(StoreLimits limits = {}, std::function<void()> handle_restart = {})
      : limits_{limits}, handle_restart_{std::move(handle_restart)} {}

  // Returns false if the payload is malformed. Its remainder then counts as a gap.
  bool add_chunk(TimePoint now, const PlayedChunk& chunk);
  // See PlayerOutput::report_held_chunk.
  void handle_held_chunk(TimePoint now) { chunk_time_ = now; }
  // Call it for a skip, and for the notices `gap` and `ended`.
  void handle_gap();
  void handle_silence();  // No byte is pending and no document is current, until a chunk says so.
  void handle_timeout(TimePoint now);  // Call it several times a second.

  // These return nullptr for an unknown name. A result is valid until the store changes.
  [[nodiscard]] const StoredObject* find_object(std::string_view name) const;
  [[nodiscard]] const StoredDocument* find_document(std::string_view name) const;
  // False if the packager may have restarted unnoticed since the bytes of `object` arrived.
  [[nodiscard]] bool is_run_confirmed(const StoredObject& object) const;
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  // True if the source's own URLs with `path` have a query parameter `name`, which so selects one.
  [[nodiscard]] bool is_source_parameter(std::string_view path, const std::string& name) const {
    return parameter_times_.contains({derive_object_id(path), name});
  }
  [[nodiscard]] const SourceDescription& get_source() const { return source_; }  // Empty at first.
  [[nodiscard]] const std::map<ObjectId, StoredObject>& get_objects() const { return objects_; }
  [[nodiscard]] const std::map<ObjectId, StoredDocument>& get_documents() const {
    return documents_;
  }

 private:
  struct Alias {
    ObjectId object_id;
    TimePoint time;
  };
  struct BlockEntry {
    TimePoint arrival_time;
    ObjectId object_id;
    std::uint64_t offset;
    std::size_t size;
  };

  [[nodiscard]] bool add_record(TimePoint now, const ObjectRecord& record);
  StoredObject& open_object(TimePoint now, const ObjectRecord& record);
  void add_data(TimePoint now, const ObjectRecord& record);
  void add_copy(TimePoint now, const ObjectRecord& record, const CopySource& source);
  void add_block(TimePoint now, ObjectId id, std::uint64_t offset, StoredObject::Block block);
  [[nodiscard]] bool add_document_part(TimePoint now, const ObjectRecord& record);
  void record_parameters(TimePoint now, std::string_view name);
  void set_source(std::string text);
  void truncate_object(StoredObject& object, std::uint64_t offset);
  void replace_bytes(StoredObject& object, std::uint64_t offset);
  void discard_previous_run();
  void leave_rendition();
  void evict_blocks(TimePoint now);

  StoreLimits limits_;
  std::function<void()> handle_restart_;
  std::map<ObjectId, StoredObject> objects_;
  std::map<ObjectId, StoredDocument> documents_;
  std::map<ObjectId, Alias> aliases_;  // By the id of the further name.
  SourceDescription source_;
  std::string source_text_;
  std::uint64_t last_version_ = 0;
  std::uint64_t gap_count_ = 0;
  std::uint64_t chunk_gap_count_ = 0;  // After the latest chunk.
  // After the latest gap that was a silence too, unless the run id has shown that the run
  // continues.
  std::uint64_t outage_gap_count_ = 0;
  bool is_silent_ = false;
  // When a name last had each path and parameter.
  std::map<std::pair<ObjectId, std::string>, TimePoint> parameter_times_;
  std::deque<BlockEntry> block_queue_;  // Oldest first.
  std::size_t stored_size_ = 0;
  Bytes partial_document_;  // The records of one document are consecutive.
  TrackId track_id_;
  TimePoint chunk_time_ = infinite_past;
};

}  // namespace fogrelay::cmaf
