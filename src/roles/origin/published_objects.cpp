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
  bool lacks_gap_time = false;
  for (const ChainLink& link : std::views::reverse(chain)) {
    if (link.depth > max_depth) continue;
    const bool follows_gap = std::exchange(follows_missing_chunk, link.chunk == nullptr);
    if (link.chunk == nullptr) continue;
    const ChunkHeader& header = link.chunk->header;
    // A standby may learn an epoch's clock only after its first chunks, whose wall time is then 0.
    lacks_gap_time |= follows_gap || header.is_discontinuity;
    if (link.chunk->wall_time != 0us && std::exchange(lacks_gap_time, false))
      gap_wall_time_ = link.chunk->wall_time;
    if (start_wall_time_ == 0us) start_wall_time_ = link.chunk->wall_time;
    const std::optional<ChunkContent> content =
        open_chunk(link.chunk->sealed_chunk,
                   config.keys->derive_content_key(header.track_id, header.key_id), buffer);
    if (!content || header.format != TrackFormat::cmaf) continue;
    if (header.switch_point) switch_points_.insert(*header.switch_point);
    add_payload(content->payload, link.chunk->wall_time);
  }
}

void PublishedObjects::add_payload(ByteView payload, Duration wall_time) {
  while (const std::optional<ObjectRecord> record = read_object_record(payload)) {
    if (record->kind == RecordKind::reset) {
      ranges_.clear();
      switch_points_.clear();
      reset_wall_time_ = wall_time;
    }
    if (const std::optional<std::uint64_t> end_offset = find_end_offset(*record)) {
      Range& range = ranges_[record->object_id];
      range.start_offset = std::min(range.start_offset, record->offset);
      range.end_offset = *end_offset;
      range.is_complete = record->is_last;
      range.wall_time = wall_time;
      // A record before the end starts another version.
      range.bodies.erase(range.bodies.lower_bound(record->offset), range.bodies.end());
      if (!range.bodies.empty()) {
        auto& [offset, body] = *range.bodies.rbegin();
        body.resize(std::min<std::uint64_t>(body.size(), record->offset - offset));
      }
      if (record->kind == RecordKind::data)
        range.bodies[record->offset].assign(record->body.begin(), record->body.end());
    }
  }
}

std::optional<std::uint64_t> PublishedObjects::find_start_offset(ObjectId id) const {
  const Range* range = find_value(ranges_, id);
  return range != nullptr ? std::optional{range->start_offset} : std::nullopt;
}

bool PublishedObjects::contains_record(const ObjectRecord& record) const {
  const Range* range = find_value(ranges_, record.object_id);
  if (range == nullptr) return false;
  const std::optional<std::uint64_t> end_offset = find_end_offset(record);
  return end_offset && *end_offset <= range->end_offset &&
         (range->is_complete || !record.is_last) && !contradicts_record(record);
}

bool PublishedObjects::contradicts_record(const ObjectRecord& record) const {
  const Range* range = find_value(ranges_, record.object_id);
  if (record.kind != RecordKind::data || range == nullptr) return false;
  const std::uint64_t end_offset = record.offset + record.body.size();
  if (record.is_last && end_offset < range->end_offset) return true;
  auto entry = range->bodies.upper_bound(record.offset);
  if (entry != range->bodies.begin()) --entry;
  for (; entry != range->bodies.end() && entry->first < end_offset; ++entry) {
    const auto& [offset, body] = *entry;
    const std::uint64_t start = std::max(offset, record.offset);
    const std::uint64_t end = std::min(offset + body.size(), end_offset);
    if (start < end && !std::ranges::equal(ByteView{body}.subspan(start - offset, end - start),
                                           record.body.subspan(start - record.offset, end - start)))
      return true;
  }
  return false;
}

bool PublishedObjects::has_record_since(ObjectId id, Duration wall_time) const {
  const Range* range = find_value(ranges_, id);
  return range != nullptr && range->wall_time >= wall_time;
}

void PublishedObjects::insert_reset(Duration wall_time) {
  std::erase_if(ranges_, [&](const auto& entry) { return entry.second.wall_time < wall_time; });
  reset_wall_time_ = wall_time;
}

std::size_t PublishedObjects::get_prefix_size(const ObjectRecord& record) const {
  const Range* range = find_value(ranges_, record.object_id);
  if (record.kind != RecordKind::data || range == nullptr) return 0;
  return std::clamp(range->end_offset, record.offset, record.offset + record.body.size()) -
         record.offset;
}

}  // namespace fogrelay::origin
