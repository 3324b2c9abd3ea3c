#include "roles/origin/object_history.h"

#include <ranges>
#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::origin {
namespace {

// A longer replay would exceed the playout deadline on most viewers' connections.
constexpr Duration max_replay_duration = 6s;
constexpr Duration history_duration = 15s;
// Exceeds history_duration by the time that another origin's input may be ahead or behind.
constexpr Duration chain_duration = 30s;

std::optional<ObjectRecord> parse_record(ByteView bytes) { return read_object_record(bytes); }

// Returns nullopt unless the record adds to a media object.
std::optional<std::uint64_t> find_end_offset(const ObjectRecord& record) {
  if (record.kind == RecordKind::data) return record.offset + record.body.size();
  if (record.kind != RecordKind::copy) return std::nullopt;
  return record.offset + parse_copy_source(record.body).value_or(CopySource{}).size;
}

}  // namespace

void ObjectHistory::add_input(TimePoint now, const InputData& input) {
  runs_.push_back({now, OwnedInputData{input}});
  while (now - runs_.front().arrival_time > history_duration) runs_.pop_front();
  if (now - term_start_time_ > chain_duration) published_ranges_.clear();
  release_unpublished_part(now, input);
}

bool ObjectHistory::continue_chain(TimePoint now, const std::vector<ChainLink>& chain) {
  term_start_time_ = now;
  read_published_ranges(chain);
  bool has_overlap = false;
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    const std::optional<ObjectRecord> record = parse_record(runs_[index].data.bytes);
    if (!record || !find_end_offset(*record)) continue;
    if (is_published(*record)) {
      has_overlap = true;
      replay_count_ = runs_.size() - index - 1;
    } else if (now - runs_[index].arrival_time > max_replay_duration) {
      has_overlap = false;
    } else if (has_overlap) {
      break;
    }
  }
  if (!has_overlap) replay_count_ = 0;
  return has_overlap;
}

void ObjectHistory::replay_input(TimePoint now) {
  // Older input would miss its deadline. The viewer's player has a buffer of its own.
  const TimePoint min_arrival_time = now - get_backlog_budget(config_.cluster->settings) / 2;
  for (const Run& run : runs_ | std::views::drop(runs_.size() - std::exchange(replay_count_, 0))) {
    release_unpublished_part(std::max(run.arrival_time, min_arrival_time), run.data.get_view());
  }
}

void ObjectHistory::read_published_ranges(const std::vector<ChainLink>& chain) {
  published_ranges_.clear();
  Bytes buffer;
  for (const ChainLink& link : std::views::reverse(chain)) {
    if (link.chunk == nullptr || link.depth > chain_duration) continue;
    const ChunkHeader& header = link.chunk->header;
    const std::optional<ChunkContent> content =
        open_chunk(link.chunk->sealed_chunk,
                   config_.keys->derive_content_key(header.track_id, header.key_id), buffer);
    if (!content || header.format != TrackFormat::cmaf) continue;
    ByteView payload = content->payload;
    while (const std::optional<ObjectRecord> record = read_object_record(payload)) {
      if (record->kind == RecordKind::reset) published_ranges_.clear();
      if (const std::optional<std::uint64_t> end_offset = find_end_offset(*record)) {
        published_ranges_[record->object_id] = {*end_offset, record->is_last};
      }
    }
  }
}

bool ObjectHistory::is_published(const ObjectRecord& record) const {
  const PublishedRange* range = find_value(published_ranges_, record.object_id);
  if (range == nullptr) return false;
  const std::optional<std::uint64_t> end_offset = find_end_offset(record);
  return end_offset && *end_offset <= range->end_offset && (range->is_complete || !record.is_last);
}

void ObjectHistory::release_unpublished_part(TimePoint arrival_time, const InputData& input) {
  const std::optional<ObjectRecord> record = parse_record(input.bytes);
  if (!record || is_published(*record)) return;
  if (record->kind == RecordKind::reset) published_ranges_.clear();
  const PublishedRange* range = find_value(published_ranges_, record->object_id);
  if (record->kind != RecordKind::data || range == nullptr || range->end_offset <= record->offset) {
    return handle_release_(arrival_time, input);
  }
  Bytes remainder;
  append_object_record(remainder, record->remove_prefix(std::min<std::uint64_t>(
                                      range->end_offset - record->offset, record->body.size())));
  handle_release_(arrival_time, {.bytes = remainder});
}

}  // namespace fogrelay::origin
