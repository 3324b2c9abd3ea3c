// How far the last chunks of a CMAF track have published each media object.
#pragma once

#include <map>
#include <set>

#include "roles/origin/origin.h"
#include "roles/origin/track_log.h"
#include "wire/coding/object_record.h"

namespace fogrelay::origin {

// Returns nullopt unless `record` adds to a media object.
[[nodiscard]] std::optional<std::uint64_t> find_end_offset(const ObjectRecord& record);

class PublishedObjects {
 public:
  PublishedObjects() = default;
  // Reads `chain`, which is newest first, up to `max_depth` or the source's last restart.
  PublishedObjects(const OriginConfig& config, const std::vector<ChainLink>& chain,
                   Duration max_depth);

  // Adds the records of a later chunk.
  void add_payload(ByteView payload, Duration wall_time);

  // Of the object's first published byte.
  [[nodiscard]] std::optional<std::uint64_t> find_start_offset(ObjectId id) const;
  // True if `record` is of a media object, and adds nothing to it.
  [[nodiscard]] bool contains_record(const ObjectRecord& record) const;
  // True if `record` has other bytes than were published, so it is of another version.
  [[nodiscard]] bool contradicts_record(const ObjectRecord& record) const;
  void remove_object(ObjectId id) { ranges_.erase(id); }
  // True if the last record of that object was published at or after `wall_time`.
  [[nodiscard]] bool has_record_since(ObjectId id, Duration wall_time) const;
  // For a restart at `wall_time` whose reset record the chain lacks.
  void insert_reset(Duration wall_time);
  // How many bytes at the start of a data record's body are published.
  [[nodiscard]] std::size_t get_prefix_size(const ObjectRecord& record) const;
  [[nodiscard]] bool contains_switch_point(std::uint32_t switch_point) const {
    return switch_points_.contains(switch_point);
  }
  // Of the oldest chunk that has one. Zero if there is none.
  [[nodiscard]] Duration get_start_wall_time() const { return start_wall_time_; }
  // Of the newest chunk that follows a discontinuity or a missing chunk. Zero if there is none.
  [[nodiscard]] Duration get_gap_wall_time() const { return gap_wall_time_; }
  // Of the newest chunk with a reset record.
  [[nodiscard]] std::optional<Duration> get_reset_wall_time() const { return reset_wall_time_; }

 private:
  struct Range {
    std::uint64_t start_offset = max_object_size;
    std::uint64_t end_offset = 0;
    bool is_complete = false;
    Duration wall_time{};                   // Of the last record.
    std::map<std::uint64_t, Bytes> bodies;  // Of the data records, by offset.
  };

  std::map<ObjectId, Range> ranges_;
  std::set<std::uint32_t> switch_points_;
  Duration start_wall_time_{};
  Duration gap_wall_time_{};
  std::optional<Duration> reset_wall_time_;
};

}  // namespace fogrelay::origin
