#include "media/playback/cdn/index_reader.h"

#include <ranges>
#include <utility>

#include "base/byte_writer.h"

namespace fogrelay::playback {
namespace {

// A splice point that is further from its cue is in another time base, and counts as immediate.
constexpr Duration max_cue_distance = 600s;
constexpr std::ptrdiff_t max_period_count = 32;  // Of the history that a packager serves.

bool is_complete(ByteView section) {
  constexpr std::size_t header_size = 3;
  return section.size() >= header_size &&
         section.size() == header_size + (read_big_endian<std::uint16_t>(&section[1]) & 0xfffU);
}

std::optional<Duration> find_date(const IndexRecord& record, std::uint32_t pts,
                                  Duration max_drift) {
  const std::optional<Ticks> distance =
      record.period ? record.period->find_distance(pts, record.wall_time, max_drift) : std::nullopt;
  if (!distance) return std::nullopt;
  return record.period->wall_time + duration_cast<Duration>(*distance);
}

}  // namespace

TrackTimeline read_timeline(const StreamIndex& index, TrackId track_id) {
  TrackTimeline timeline;
  const RecordChain& spans = index.get_chain(track_id);
  const IndexRecord* span = spans.find_newest_record();
  if (span != nullptr && is_break(span->match) && !spans.find_missing_id().is_set()) {
    timeline.match = span->match;
    timeline.last_sequence = index.find_last_chunk(track_id, span->match.get_match());
  }
  const RecordMap& periods = index.get_chain(track_id, ChainKind::period).get_records();
  for (const auto& [id, record] : periods | std::views::drop(std::max<std::ptrdiff_t>(
                                                0, std::ssize(periods) - max_period_count))) {
    if (record.period) timeline.periods.push_back(*record.period);
  }
  return timeline;
}

std::vector<DatedCue> IndexedCueReader::read_cues(const StreamIndex& index, TrackId track_id,
                                                  SequenceNumber sequence, const MatchId& match) {
  std::vector<DatedCue> cues;
  const RecordChain& spans = index.get_chain(track_id);
  const RecordMap& records = index.get_chain(track_id, ChainKind::cue).get_records();
  for (auto entry = records.upper_bound(read_id_);
       entry != records.end() && entry->second.first_sequence <= sequence; ++entry) {
    const IndexRecord& record = entry->second;
    if (std::exchange(read_id_, record.id) != record.previous_id || record.cue_offset == 0)
      section_.clear();
    if (record.cue_offset != section_.size()) continue;
    append_bytes(section_, record.cue_section);
    const auto span = spans.find_entry(record.first_sequence);
    if (!is_complete(section_) || span == spans.get_records().end() || span->second.match != match)
      continue;
    const Duration arrival_time =
        find_date(record, record.cue_frame_time, 2 * max_timeline_drift).value_or(record.wall_time);
    for (containers::SpliceCue& cue : containers::parse_splice_cues(section_)) {
      const std::optional<Duration> date =
          cue.pts ? find_date(record, static_cast<std::uint32_t>(*cue.pts), max_cue_distance)
                  : std::nullopt;
      cues.push_back({std::move(cue), date.value_or(arrival_time), arrival_time});
    }
  }
  return cues;
}

}  // namespace fogrelay::playback
