#include "roles/origin/published_objects.h"

#include <ranges>
#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::origin {

std::optional<std::uint64_t> find_end_offset(const ObjectRecord& record) {
  if (record.kind == RecordKind::data) return record.offset + record.body.size();
  if (record.kind != RecordKind::copy) return std::nullopt;
  return record.offset + parse_copy_source(record.body).value_or(CopySource{}).size;
}

PublishedObjects::PublishedObjects(const OriginConfig& config, const std::vector<ChainLink>& chain,
                                   Duration max_depth) {
  Bytes buffer;
  bool follows_missing_chunk = false;
  for (const ChainLink& link : std::views::reverse(chain)) {
    if (link.depth > max_depth) continue;
    const bool follows_gap = std::exchange(follows_missing_chunk, link.chunk == nullptr);
    if (link.chunk == nullptr) continue;
    const ChunkHeader& header = link.chunk->header;
    if (follows_gap || header.is_discontinuity) gap_wall_time_ = link.chunk->wall_time;
    const std::optional<ChunkContent> content =
        open_chunk(link.chunk->sealed_chunk,
                   config.keys->derive_content_key(header.track_id, header.key_id), buffer);
    if (!content || header.format != TrackFormat::cmaf) continue;
    if (header.switch_point) switch_points_.insert(*header.switch_point);
    ByteView payload = content->payload;
    while (const std::optional<ObjectRecord> record = read_object_record(payload)) {
      if (record->kind == RecordKind::reset) {
        ranges_.clear();
        switch_points_.clear();
        reset_wall_time_ = link.chunk->wall_time;
      }
      if (const std::optional<std::uint64_t> end_offset = find_end_offset(*record)) {
        ranges_[record->object_id] = {*end_offset, record->is_last};
      }
    }
  }
}

bool PublishedObjects::contains_record(const ObjectRecord& record) const {
  const Range* range = find_value(ranges_, record.object_id);
  if (range == nullptr) return false;
  const std::optional<std::uint64_t> end_offset = find_end_offset(record);
  return end_offset && *end_offset <= range->end_offset && (range->is_complete || !record.is_last);
}

std::size_t PublishedObjects::get_prefix_size(const ObjectRecord& record) const {
  const Range* range = find_value(ranges_, record.object_id);
  if (record.kind != RecordKind::data || range == nullptr) return 0;
  return std::clamp(range->end_offset, record.offset, record.offset + record.body.size()) -
         record.offset;
}

}  // namespace fogrelay::origin
