#include "roles/origin/input_history.h"

#include <algorithm>
#include <cstring>
#include <ranges>

namespace fogrelay::origin {
namespace {

// MPEG-TS has a PCR in every interval of this length, so even a padded stream does not repeat.
constexpr Duration min_pattern_duration = 100ms;
// The previous leader may have received the input this much later or earlier.
constexpr Duration max_input_skew = 4s;

// Returns nullopt unless `pattern` occurs exactly once. memmem takes linear time on null packets.
std::optional<std::size_t> find_pattern_end(ByteView bytes, ByteView pattern) {
  const auto find_offset = [&](std::size_t start) -> std::optional<std::size_t> {
    const void* match =
        memmem(bytes.data() + start, bytes.size() - start, pattern.data(), pattern.size());
    if (match == nullptr) return std::nullopt;
    return static_cast<const std::uint8_t*>(match) - bytes.data();
  };
  const std::optional<std::size_t> offset = find_offset(0);
  if (!offset || find_offset(*offset + 1)) return std::nullopt;
  return *offset + pattern.size();
}

}  // namespace

void InputHistory::add_input(TimePoint now, const InputData& input) {
  if (config_.origins.size() == 1) return;
  runs_.push_back({now, OwnedInputData{input}});
  while (now - runs_.front().arrival_time >
         config_.cluster->settings.playout_deadline + max_input_skew) {
    runs_.pop_front();
  }
}

UnpublishedInput InputHistory::continue_chain(TimePoint now, const std::vector<ChainLink>& chain,
                                              std::optional<TimePoint> origin_time,
                                              bool is_input_continuous, bool allows_delay) {
  const Duration budget = get_backlog_budget(config_.cluster->settings);
  const ChainTail tail = read_chain_tail(chain);
  if (const std::optional<std::size_t> offset = locate_chain_end(tail)) {
    std::vector<TimedInput> runs = copy_runs(*offset);
    if (runs.empty()) return {.is_contiguous = true};
    const Duration age = now - runs.front().arrival_time;
    Duration delay{};
    // The shaper could mistake the silence after a delayed burst for a stall.
    if (allows_delay && origin_time && (is_input_continuous || age > budget)) {
      const TimePoint arrival_time =
          copy_runs(*offset - tail.last_payload_size).front().arrival_time;
      delay = std::max(0us, std::min(*origin_time - arrival_time, age - budget / 2));
    }
    if (age - delay <= budget) return {std::move(runs), true, delay};
  }
  if (!origin_time) return {};
  const TimePoint chain_end_time = *origin_time + config_.cluster->settings.max_chunk_duration;
  // Older input shortens the commit timeout, so with slow disks every new term could fail.
  const TimePoint min_arrival_time = std::max(chain_end_time, now - budget / 2);
  const auto keyframe = std::ranges::find_if(runs_, [&](const TimedInput& run) {
    return run.data.fields.is_random_access && run.arrival_time > min_arrival_time;
  });
  return {{keyframe, runs_.end()}};
}

InputData InputHistory::remove_published_bytes(InputData input) {
  const ByteView expected_bytes = ByteView{published_bytes_}.subspan(received_size_);
  const std::size_t size = std::min(input.bytes.size(), expected_bytes.size());
  Bytes bytes;
  append_normalized_bytes(bytes, input.bytes.first(size));
  if (!std::ranges::equal(bytes, expected_bytes.first(size))) {
    received_size_ = published_bytes_.size();
    input.is_discontinuity = true;
    return input;
  }
  received_size_ += size;
  return input.get_suffix(size);
}

InputHistory::ChainTail InputHistory::read_chain_tail(const std::vector<ChainLink>& chain) const {
  std::vector<Bytes> payloads;
  ChainTail tail;
  Duration depth{};
  Bytes buffer;
  for (const ChainLink& link : chain) {
    if (link.chunk == nullptr ||
        depth >= config_.cluster->settings.playout_deadline + max_input_skew)
      break;
    const ChunkHeader& header = link.chunk->header;
    const std::optional<ChunkContent> content =
        open_chunk(link.chunk->sealed_chunk,
                   config_.keys->derive_content_key(header.track_id, header.key_id), buffer);
    if (!content) break;
    payloads.emplace_back(content->payload.begin(), content->payload.end());
    if (depth < min_pattern_duration) tail.pattern_size += content->payload.size();
    depth = link.depth;
  }
  for (const Bytes& payload : std::views::reverse(payloads)) {
    append_normalized_bytes(tail.bytes, payload);
    tail.last_payload_size = payload.size();
  }
  return tail;
}

std::optional<std::size_t> InputHistory::locate_chain_end(const ChainTail& tail) {
  published_bytes_.clear();
  received_size_ = 0;
  Bytes bytes;
  for (const TimedInput& run : runs_) append_normalized_bytes(bytes, run.data.bytes);
  if (tail.pattern_size == 0 || bytes.size() < tail.pattern_size) return std::nullopt;
  if (const auto offset = find_pattern_end(bytes, ByteView{tail.bytes}.last(tail.pattern_size))) {
    return *offset % config_.payload_alignment == 0 ? offset : std::nullopt;
  }
  const auto offset = find_pattern_end(tail.bytes, ByteView{bytes}.last(tail.pattern_size));
  if (!offset || *offset % config_.payload_alignment != 0) return std::nullopt;
  published_bytes_.assign(tail.bytes.begin() + static_cast<std::ptrdiff_t>(*offset),
                          tail.bytes.end());
  return bytes.size();
}

std::vector<TimedInput> InputHistory::copy_runs(std::size_t offset) const {
  std::vector<TimedInput> runs;
  for (const auto& [arrival_time, data] : runs_) {
    if (offset == 0 || offset < data.bytes.size()) {
      runs.push_back({arrival_time, OwnedInputData{data.get_view().get_suffix(offset)}});
    }
    offset -= std::min(offset, data.bytes.size());
  }
  return runs;
}

// Clears the continuity counters. Each origin numbers the tables of a multiplex from its own start.
void InputHistory::append_normalized_bytes(Bytes& output, ByteView bytes) const {
  const std::size_t start = output.size();
  output.insert(output.end(), bytes.begin(), bytes.end());
  if (config_.payload_alignment != packable_packet_size) return;
  for (std::size_t offset = start + 3; offset < output.size(); offset += packable_packet_size) {
    output[offset] &= 0xf0;
  }
}

}  // namespace fogrelay::origin
