#include "roles/origin/chain_tail.h"

#include <algorithm>
#include <cstring>

#include "roles/origin/late_chunk.h"

namespace fogrelay::origin {
namespace {

// Two origins divide the same input into different runs.
constexpr Duration media_time_tolerance = 100ms;
constexpr Duration max_nearby_distance = 1s;  // Longer than any chunk.
constexpr std::size_t clock_sample_count = 16;
constexpr Duration max_clock_sample_error = 500ms;
// Of the chain's last packets, those that may have timestamps, or follow one that has.
constexpr std::size_t max_unequal_packet_count = 32;

// At most the first two offsets of `pattern`. memmem takes linear time on null packets.
std::vector<std::size_t> find_matches(ByteView bytes, ByteView pattern) {
  std::vector<std::size_t> offsets;
  for (std::size_t start = 0; offsets.size() < 2 && start < bytes.size();) {
    const void* match =
        memmem(bytes.data() + start, bytes.size() - start, pattern.data(), pattern.size());
    if (match == nullptr) break;
    start = offsets.emplace_back(static_cast<const std::uint8_t*>(match) - bytes.data()) + 1;
  }
  return offsets;
}

// Each muxer has its own phase for these, such as the service description table.
bool is_service_packet(ByteView packet) {
  const unsigned pid = ((packet[1] & 0x1fU) << 8U) | packet[2];
  return pid >= 0x10 && pid < 0x20;
}

// Returns the size of the prefix of `input` whose packets have the PIDs and flags of `packets`.
std::optional<std::size_t> match_packet_headers(ByteView input, ByteView packets) {
  std::size_t offset = 0;
  for (; !packets.empty(); packets = packets.subspan(packable_packet_size)) {
    if (is_service_packet(packets)) continue;
    while (offset + packable_packet_size <= input.size() &&
           is_service_packet(input.subspan(offset)))
      offset += packable_packet_size;
    if (offset + packable_packet_size > input.size() ||
        !std::ranges::equal(input.subspan(offset + 1, 2), packets.subspan(1, 2)))
      return std::nullopt;
    offset += packable_packet_size;
  }
  return offset;
}

}  // namespace

const TimedInput& get_run_at(const RunRange& runs, std::size_t offset) {
  for (const SharedRun& run : runs) {
    if (offset < run->data.bytes.size()) return *run;
    offset -= run->data.bytes.size();
  }
  return *runs.back();
}

ChainTail::ChainTail(const OriginConfig& config, const std::vector<ChainLink>& chain,
                     std::optional<TimePoint> origin_time, Duration input_lag)
    : config_{config}, origin_time_{origin_time} {
  Duration depth{};
  Bytes buffer;
  for (const ChainLink& link : chain) {
    if (link.chunk == nullptr || depth >= get_max_chain_distance(config) + input_lag) break;
    const ChunkHeader& header = link.chunk->header;
    const std::optional<ChunkContent> content =
        open_chunk(link.chunk->sealed_chunk,
                   config.keys->derive_content_key(header.track_id, header.key_id), buffer);
    if (!content) break;
    is_published_ = !is_late_track(header.track_id);
    Bytes& payload = parts_.emplace_back(Part{.media_time = header.media_time}).payload;
    append_normalized_bytes(payload, content->payload);
    if (depth < min_pattern_duration) {
      pattern_.insert(pattern_.begin(), payload.begin(), payload.end());
      ++pattern_part_count_;
    }
    if (header.is_discontinuity) break;
    depth = link.depth;
  }
}

// The history grows to over a minute while nothing is published, so most of it is not searched.
std::optional<InputPosition> ChainTail::locate_end(const RunRange& runs) {
  if (pattern_.empty()) return std::nullopt;
  if (!has_media_time()) return search_runs(runs);
  const RunRange nearby_runs = find_nearby_runs(runs);
  const Duration clock_offset = clock_offset_;
  if (std::optional<InputPosition> position = search_runs(nearby_runs);
      position && position->is_exact) {
    for (const SharedRun& run : RunRange{runs.begin(), nearby_runs.begin()})
      position->offset += run->data.bytes.size();
    return position;
  }
  clock_offset_ = clock_offset;
  if (!origin_time_) return std::nullopt;
  // This origin may have other timestamps for the same frames.
  const auto end = std::ranges::upper_bound(runs, *origin_time_ + get_max_chain_distance(config_),
                                            {}, &TimedInput::arrival_time);
  return search_runs({runs.begin(), std::max(end, nearby_runs.end())});
}

RunRange ChainTail::find_nearby_runs(const RunRange& runs) const {
  const Part& earlier_part = parts_[std::min(pattern_part_count_, parts_.size() - 1)];
  const auto is_nearby = [&](const SharedRun& run) {
    return find_distance(*run, earlier_part) >= -max_nearby_distance &&
           find_distance(*run, parts_.front()) <= max_nearby_distance;
  };
  const auto first = std::ranges::find_if(runs, is_nearby);
  if (first == runs.end()) return {runs.begin(), runs.begin()};
  auto end = runs.end();
  while (!is_nearby(end[-1])) --end;
  // One further run on each side, because a run can hold several seconds.
  return {std::ranges::prev(first, 1, runs.begin()), std::ranges::next(end, 1, runs.end())};
}

std::optional<InputPosition> ChainTail::search_runs(const RunRange& runs) {
  Bytes input;
  for (const SharedRun& run : runs) append_normalized_bytes(input, run->data.bytes);
  const std::vector<std::size_t> matches = find_matches(input, pattern_);
  if (matches.size() == 1 && matches.front() % config_.payload_alignment == 0) {
    return InputPosition{matches.front() + pattern_.size(), true};
  }
  clock_offset_ += measure_clock_offset(runs, input);
  if (const auto offset = matches.empty() ? match_damaged_pattern(runs, input) : std::nullopt) {
    return InputPosition{*offset, true};
  }
  std::optional<InputPosition> position;
  std::size_t offset = 0;
  for (const SharedRun& run : runs) {
    offset += run->data.bytes.size();
    if (covers_run(*run)) position = {offset, false};
  }
  if (position) position->offset = match_last_packets(runs, input).value_or(position->offset);
  return position;
}

// Two muxers of one RTMP stream differ only in the packets with timestamps, and in some tables.
std::optional<std::size_t> ChainTail::match_last_packets(const RunRange& runs,
                                                         ByteView input) const {
  if (config_.payload_alignment != packable_packet_size) return std::nullopt;
  std::size_t start_offset = input.size();
  std::size_t end_offset = 0;
  std::size_t offset = 0;
  for (const SharedRun& run : runs) {
    const std::size_t run_offset = std::exchange(offset, offset + run->data.bytes.size());
    const std::optional<Duration> distance = find_distance(*run, parts_.front());
    if (!distance || std::chrono::abs(*distance) > max_nearby_distance) continue;
    start_offset = std::min(start_offset, run_offset);
    end_offset = offset;
  }
  if (start_offset >= end_offset) return std::nullopt;
  const ByteView nearby_input = input.subspan(start_offset, end_offset - start_offset);
  constexpr std::size_t pair_size = 2 * packable_packet_size;  // One packet may recur by chance.
  for (std::size_t count = 0; count <= max_unequal_packet_count; ++count) {
    const std::size_t rest_size = count * packable_packet_size;
    if (rest_size + pair_size > pattern_.size()) break;
    const ByteView packets = ByteView{pattern_}.last(rest_size + pair_size);
    const std::vector<std::size_t> matches = find_matches(nearby_input, packets.first(pair_size));
    if (matches.size() != 1 || matches.front() % packable_packet_size != 0) continue;
    const std::size_t pair_end = matches.front() + pair_size;
    const auto size = match_packet_headers(nearby_input.subspan(pair_end), packets.last(rest_size));
    return size ? std::optional{start_offset + pair_end + *size} : std::nullopt;
  }
  return std::nullopt;
}

// A restarted encoder repeats its timestamps, but much later than any skew or stall explains.
bool ChainTail::covers_run(const TimedInput& run) const {
  if (parts_.empty() || !origin_time_) return false;
  const std::optional<Duration> distance = find_distance(run, parts_.front());
  if (!distance || *distance > 0us) return false;
  const Duration skew = run.arrival_time - *distance - *origin_time_;
  return skew >= -get_max_chain_distance(config_) &&
         skew - run.lag <= get_max_chain_distance(config_);
}

// Clears the continuity counters. Each origin numbers the tables of a multiplex from its own start.
void ChainTail::append_normalized_bytes(Bytes& output, ByteView bytes) const {
  const std::size_t start = output.size();
  output.insert(output.end(), bytes.begin(), bytes.end());
  if (config_.payload_alignment != packable_packet_size) return;
  for (std::size_t offset = start + 3; offset < output.size(); offset += packable_packet_size) {
    output[offset] &= 0xf0;
  }
}

// An RTMP encoder may start the timestamps of each connection at zero. Most packets have no
// timestamp, so they show the offset. The result errs towards omitting a frame.
Duration ChainTail::measure_clock_offset(const RunRange& runs, ByteView input) const {
  std::vector<Duration> offsets;
  for (std::size_t index = 0; index + 1 < parts_.size();
       index += 1 + parts_.size() / clock_sample_count) {
    const ByteView payload = parts_[index].payload;
    if (payload.size() < packable_packet_size) continue;
    const std::vector<std::size_t> matches =
        find_matches(input, payload.first(packable_packet_size));
    if (matches.size() != 1) continue;
    const auto offset = find_distance(get_run_at(runs, matches.front()), parts_[index + 1]);
    if (!offset) continue;
    if (std::chrono::abs(*offset) <= media_time_tolerance) return 0us;
    offsets.push_back(*offset);
  }
  // A single match may be a packet that the stream repeats.
  std::ranges::sort(offsets, std::greater{});
  const auto offset = std::ranges::adjacent_find(offsets, [](Duration first, Duration second) {
    return first - second < max_clock_sample_error;
  });
  return offset == offsets.end() ? 0us : *offset;
}

// If the previous leader's input lost packets, pattern_ is a subsequence of this origin's packets.
std::optional<std::size_t> ChainTail::match_damaged_pattern(const RunRange& runs,
                                                            ByteView input) const {
  if (config_.payload_alignment != packable_packet_size || pattern_part_count_ == parts_.size()) {
    return std::nullopt;
  }
  ByteView pattern = pattern_;
  std::size_t end_offset = 0;
  for (const SharedRun& run : runs) {
    std::size_t offset = std::exchange(end_offset, end_offset + run->data.bytes.size());
    if (find_distance(*run, parts_[pattern_part_count_]) < -media_time_tolerance ||
        find_distance(*run, parts_.front()) > media_time_tolerance) {
      continue;
    }
    for (; offset < end_offset; offset += packable_packet_size) {
      const ByteView packet = pattern.first(std::min(pattern.size(), packable_packet_size));
      if (!std::ranges::equal(input.subspan(offset, packable_packet_size), packet)) continue;
      pattern = pattern.subspan(packet.size());
      if (pattern.empty()) return offset + packable_packet_size;
    }
  }
  return std::nullopt;
}

std::optional<Duration> ChainTail::find_distance(const TimedInput& run, const Part& part) const {
  const std::optional<MediaTime>& media_time = run.data.fields.media_time;
  if (!media_time || !part.media_time) return std::nullopt;
  return *media_time - *part.media_time - clock_offset_;
}

}  // namespace fogrelay::origin
