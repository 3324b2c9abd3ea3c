#include "roles/origin/chunk_log.h"

#include <ranges>
#include <stdexcept>

#include "roles/origin/late_chunk.h"
#include "roles/origin/log_format.h"
#include "roles/origin/logging.h"

namespace fogrelay::origin {
namespace {

// The unit in which space is freed. Each new segment costs one sync of the directory.
constexpr std::size_t max_segment_size = 4 << 20;
// Bounds how long a replica's catch-up delays its acknowledgement of a live chunk.
constexpr std::size_t max_write_size = 2 << 20;
constexpr Duration write_retry_interval = 200ms;
// Segments are removed asynchronously.
constexpr Duration segment_removal_delay = 20ms;
constexpr Duration retention_margin = 1s;  // For a fetch in progress.
constexpr Duration write_stall_timeout = 1s;
// A catch-up delivers the oldest published chunks last.
constexpr Duration late_retention_margin = 15s;
// A live chunk must not wait for a further sync of a slower disk, so late chunks share its write.
constexpr Duration max_separate_sync_duration = 100ms;
constexpr std::size_t max_expiry_track_count = 32;  // In one call, which traces their chains.
constexpr Duration min_stop_duration = 5s;          // Without a chunk.

void remove_earlier_arrivals(TrackLog& track, TimePoint arrival_time) {
  while (!track.get_chunks().empty() &&
         track.get_chunks().begin()->second.arrival_time < arrival_time) {
    track.remove_chunks_before(track.get_chunks().begin()->first.get_next());
  }
}

}  // namespace

struct ChunkLog::RecoveredSegment {
  SegmentId id = 0;
  std::string error;
  ParsedSegment parsed;  // Its `records` have become `chunks`.
  std::vector<LoggedChunk> chunks;
};

ChunkLog::ChunkLog(const OriginConfig& config, Storage& storage, TimePoint now)
    : config_{config}, storage_{storage} {
  for (const TrackConfig& track : config.tracks) is_configured_[track.id.value] = true;
  RecoveredRecords index_records;
  storage.recover_segments([&](const Segment& segment) -> std::function<void()> {
    return [&, recovered = load_segment(segment)]() mutable {
      recover_segment(now, recovered, index_records);
    };
  });
  recover_index(index_records);
  // A catch-up can have stored a chunk after the record of its expiry.
  for (auto& [track_id, track] : tracks_) track.remove_chunks_before({});
  for (auto& [track_id, track] : tracks_) track.estimate_arrival_times();
  do {
    remove_expired_chunks(now);
  } while (is_expiry_in_progress());
}

ChunkLog::RecoveredSegment ChunkLog::load_segment(const Segment& segment) const {
  RecoveredSegment result{segment.id, segment.error, parse_segment(segment.contents)};
  ParsedSegment& parsed = result.parsed;
  // One process writes a whole segment, so one signature identifies its stream.
  const bool is_authentic =
      parsed.records.empty()
          ? parsed.index_records.empty() ||
                verify_record(parsed.index_records.front().record, config_.keys->list_origin_keys())
          : verify_chunk(parsed.records.front().sealed_chunk,
                         config_.keys->get_chunk_generation(parsed.records.front().header.key_id)
                             .certificate.origin_public_key);
  if (!is_authentic) {
    throw std::runtime_error{
        fmt::format("log segment {} does not match origin_public_key: it belongs to another "
                    "stream; configure an empty log directory",
                    segment.id)};
  }
  for (const auto& [header, wall_time, sealed_chunk] : std::exchange(parsed.records, {}))
    result.chunks.push_back({header, wall_time, {sealed_chunk.begin(), sealed_chunk.end()}});
  return result;
}

void ChunkLog::recover_segment(TimePoint now, RecoveredSegment& segment,
                               RecoveredRecords& index_records) {
  // A start always opens a new segment, so nothing is ever appended after a torn write.
  next_segment_id_ = segment.id + 1;
  ParsedSegment& parsed = segment.parsed;
  if (!segment.error.empty()) {
    write_log(config_, OriginLogLevel::warning, "log segment {}: {}", segment.id, segment.error);
    unreadable_segment_ids_.insert(segment.id);
  }
  if (parsed.damaged_size > 0) {
    write_log(config_, OriginLogLevel::warning,
              "log segment {}: skipped {} torn or damaged bytes and recovered {} chunks",
              segment.id, parsed.damaged_size, segment.chunks.size());
  }
  segments_.try_emplace(segment.id);
  for (LoggedChunk& chunk : segment.chunks) {
    const ChunkId chunk_id{chunk.header.track_id, chunk.header.sequence};
    open_track(chunk_id.track_id).add_chunk(now, std::move(chunk));
    record_durable_chunk(segment.id, chunk_id);
  }
  for (const PublicationRecord& record : parsed.publications) {
    TrackLog& track = open_track(record.track_id);
    track.observe_publication(record.published_sequence);
    track.remove_chunks_before(record.retained_sequence);
    track.observe_epoch_end(record.ended_epoch);
    for (const EpochStart& start : record.epoch_starts) track.observe_epoch_start(start);
  }
  for (LoggedRecord& logged : parsed.index_records)
    index_records.emplace_back(std::move(logged), segment.id);
}

// Records move between segments, and a pending one needs its ancestors first.
void ChunkLog::recover_index(const RecoveredRecords& records) {
  std::vector<std::tuple<TrackId, bool, RecordId, SegmentId, std::size_t>> order;
  for (const auto& [logged, segment_id] : records) {
    order.emplace_back(logged.record.track_id, logged.state == RecordState::pending,
                       logged.record.id, ~segment_id, order.size());
  }
  std::ranges::sort(order);
  for (const auto& key : order) {
    const auto& [logged, segment_id] = records[std::get<4>(key)];
    index_log_.recover_record(logged, segment_id);
    open_track(logged.record.track_id);
  }
  for (const auto& [track_id, track] : tracks_) update_open_spans(track_id);
}

bool ChunkLog::add_record(SignedRecord record, RecordState state) {
  const TrackId track_id = record.track_id;
  if (!index_log_.add_record(std::move(record), state)) return false;
  update_open_spans(track_id);
  return true;
}

void ChunkLog::update_open_spans(TrackId track_id) {
  TrackLog& track = open_track(track_id);
  std::vector<IndexRecord> spans;
  for (const IndexRecord* span : index_log_.list_pending_records(track_id)) spans.push_back(*span);
  if (const IndexRecord* span = index_log_.get_index().get_chain(track_id).find_newest_record()) {
    spans.push_back(*span);
    track.observe_publication(span->predecessor);
  }
  track.set_open_spans(std::move(spans));
}

void ChunkLog::record_durable_chunk(SegmentId segment_id, ChunkId chunk_id) {
  tracks_.at(chunk_id.track_id).set_write_result(chunk_id.sequence, true);
  segments_[segment_id][chunk_id.track_id] += chunk_id.sequence.value;
}

std::set<TrackId> ChunkLog::process_writes(TimePoint now) {
  std::set<TrackId> stored_track_ids;
  if (const std::optional<WriteResult> result = storage_.poll_write_result(now)) {
    if (!is_write_secondary_)
      stored_track_ids =
          index_log_.finish_write(result->error.empty() ? live_segment_.id : std::nullopt);
    for (const ChunkId chunk_id : writing_chunk_ids_) {
      if (result->error.empty()) stored_track_ids.insert(chunk_id.track_id);
    }
    finish_write(now, *result);
    if (is_write_secondary_) start_move(now);
  }
  if (!is_writing_ && now >= get_next_timeout()) start_write(now);
  return stored_track_ids;
}

TimePoint ChunkLog::get_next_timeout() const {
  if (is_writing_) return storage_.get_next_timeout();
  return needs_live_write() || needs_secondary_write() ? retry_time_ : infinite_future;
}

bool ChunkLog::has_unwritten_entries() const {
  return index_log_.has_unwritten_records() ||
         std::ranges::any_of(tracks_ | std::views::values, &TrackLog::has_unwritten_chunks);
}

bool ChunkLog::needs_live_write() const {
  return index_log_.has_unwritten_records() || std::ranges::any_of(tracks_, [](const auto& entry) {
           return entry.second.has_unwritten_epoch_ends() ||
                  (entry.second.has_unwritten_chunks() && !is_late_track(entry.first));
         });
}

bool ChunkLog::needs_secondary_write() const {
  return !unmoved_chunk_ids_.empty() ||
         std::any_of(tracks_.lower_bound({late_track_flag}), tracks_.end(),
                     [](const auto& entry) { return entry.second.has_unwritten_chunks(); });
}

std::set<TrackId> ChunkLog::append_chunks(Bytes& records) {
  // A failing disk is probed with one chunk.
  const std::size_t size_limit = has_failed_ ? 1 : max_write_size;
  const bool takes_late_chunks = is_write_secondary_ || sync_duration_ > max_separate_sync_duration;
  std::set<TrackId> track_ids;
  const auto append_chunk = [&](const LoggedChunk* chunk) {
    if (chunk == nullptr) return false;
    append_log_record(records, chunk->wall_time, chunk->sealed_chunk);
    writing_chunk_ids_.push_back({chunk->header.track_id, chunk->header.sequence});
    track_ids.insert(chunk->header.track_id);
    return true;
  };
  // The newest of each track first, so that live chunks overtake a catch-up.
  for (bool has_appended = true; std::exchange(has_appended, false);) {
    for (auto& [track_id, track] : tracks_) {
      if (records.size() >= size_limit) break;
      if (is_late_track(track_id) ? takes_late_chunks : !is_write_secondary_)
        has_appended |= append_chunk(track.take_unwritten_chunk());
    }
  }
  for (; is_write_secondary_ && records.size() < size_limit && !unmoved_chunk_ids_.empty();
       unmoved_chunk_ids_.pop_back()) {
    const auto [track_id, sequence] = unmoved_chunk_ids_.back();
    append_chunk(tracks_.at(track_id).find_chunk(sequence));
  }
  return track_ids;
}

void ChunkLog::start_write(TimePoint now) {
  is_write_secondary_ =
      !needs_live_write() || (!is_write_secondary_ && !has_failed_ && needs_secondary_write() &&
                              sync_duration_ <= max_separate_sync_duration);
  OpenSegment& segment = get_written_segment();
  if (!segment.id || segment.size >= max_segment_size) segment = {next_segment_id_++};
  Bytes records;
  const std::set<TrackId> track_ids = append_chunks(records);
  for (auto& [track_id, track] : tracks_) {
    // One record for each ended epoch, or else one beside the track's chunks.
    std::set<std::uint32_t> ended_epochs;
    if (!is_write_secondary_) ended_epochs = track.take_unwritten_epoch_ends();
    if (ended_epochs.empty() && track_ids.contains(track_id)) ended_epochs.insert(0);
    for (const std::uint32_t ended_epoch : ended_epochs) {
      // Later records of a segment repeat only the newest start.
      const std::size_t start_count =
          segment.listed_track_ids.insert(track_id).second ? max_epoch_start_count : 1;
      append_publication_record(
          records, {track_id, track.get_published_sequence(), track.get_retained_sequence(),
                    ended_epoch, track.list_epoch_starts(start_count)});
    }
  }
  if (!is_write_secondary_) {
    for (const LoggedRecord& logged : index_log_.start_write())
      append_index_record(records, logged);
  }
  is_writing_ = true;
  segment.size += records.size();
  write_start_time_ = now;
  storage_.append_and_sync(now, *segment.id, std::move(records));
}

void ChunkLog::finish_write(TimePoint now, const WriteResult& result) {
  const bool has_failed = !result.error.empty();
  const SegmentId segment_id = get_written_segment().id.value();
  is_writing_ = false;
  sync_duration_ = now - write_start_time_;
  segments_.try_emplace(segment_id);
  SegmentContents* moved_contents = find_value(segments_, moved_segment_id_);
  for (const ChunkId chunk_id : std::exchange(writing_chunk_ids_, {})) {
    if (has_failed) {
      tracks_.at(chunk_id.track_id).set_write_result(chunk_id.sequence, false);
      continue;
    }
    record_durable_chunk(segment_id, chunk_id);
    if (moved_contents == nullptr) continue;
    SequenceSet& unmoved_set = (*moved_contents)[chunk_id.track_id];
    unmoved_set -= chunk_id.sequence.value;
    if (unmoved_set.empty()) moved_contents->erase(chunk_id.track_id);
  }
  if (!has_failed) {
    if (std::exchange(has_failed_, false)) {
      write_log(config_, OriginLogLevel::info, "storage works again");
    }
    return;
  }
  // After a failed sync, a later sync of the same file can succeed without the lost pages.
  get_written_segment() = {};
  unmoved_chunk_ids_.clear();
  ++error_count_;
  remove_expired_segments(result.is_out_of_space);
  if (result.is_out_of_space && reclaim_segment(now)) {
    retry_time_ = now + segment_removal_delay;
    // If the unwritten chunks have expired too, no retry would clear has_failed_.
    has_failed_ &= has_unwritten_entries();
    return;
  }
  retry_time_ = now + write_retry_interval;
  // Only a retry can clear has_failed_.
  if (has_unwritten_entries() && !std::exchange(has_failed_, true)) {
    write_log(config_, OriginLogLevel::error,
              "cannot store chunks, and publishes none that is not durable: {}", result.error);
  }
}

// Stream time does not advance while the disk is full, so log_retention would never free space.
bool ChunkLog::reclaim_segment(TimePoint now) {
  // A chunk is published within the playout deadline, or never.
  const TimePoint max_arrival_time =
      now - guaranteed_retention - config_.cluster->settings.playout_deadline - retention_margin;
  const auto segment = std::ranges::find_if(segments_, [&](const auto& candidate) {
    return std::ranges::all_of(candidate.second, [&](const auto& entry) {
      const TrackLog& track = tracks_.at(entry.first);
      const SequenceNumber last{boost::icl::last(entry.second)};
      return track.can_remove_chunks(last, max_arrival_time) ||
             (is_late_track(entry.first) && track.has_input_before(last, max_arrival_time));
    });
  });
  if (segment == segments_.end()) return false;
  write_log(config_, OriginLogLevel::warning,
            "the disk is full: removed a log segment that is older than {} s",
            to_seconds(guaranteed_retention));
  for (const auto& [track_id, sequences] : segment->second) {
    tracks_.at(track_id).remove_chunks_before({boost::icl::last(sequences) + 1});
  }
  unreadable_segment_ids_.erase(segment->first);
  remove_expired_segments(/*needs_space=*/true);
  return true;
}

void ChunkLog::remove_expired_chunks(TimePoint now) {
  auto entry = tracks_.lower_bound(expiry_cursor_);
  for (std::size_t count = 0; count < max_expiry_track_count && entry != tracks_.end(); ++count) {
    auto& [track_id, track] = *entry++;
    track.remove_expired_chunks(config_.cluster->settings);
    track.remove_abandoned_chunks(config_.cluster->settings, now - log_retention);
    if (is_configured(track_id) || track.get_chunks().empty()) continue;
    // Late input outlasts the published chunks around it, which do not expire without input.
    if (const auto& published_chunks = get_track(get_published_track_id(track_id)).get_chunks();
        is_late_track(track_id) && !published_chunks.empty()) {
      remove_earlier_arrivals(
          track, published_chunks.begin()->second.arrival_time - late_retention_margin);
      continue;
    }
    const LoggedChunk& newest_chunk = track.get_chunks().rbegin()->second;
    if (now - newest_chunk.arrival_time >= log_retention) {
      track.remove_chunks_before(newest_chunk.header.sequence.get_next());
    }
  }
  expiry_cursor_ = entry != tracks_.end() ? entry->first : TrackId{};
  if (is_expiry_in_progress()) return;
  remove_expired_segments();
  start_move(now);
}

void ChunkLog::start_move(TimePoint now) {
  if (!unmoved_chunk_ids_.empty() || (is_writing_ && is_write_secondary_) || now < retry_time_)
    return;
  const auto has_expired = [this](const auto& entry) {
    return tracks_.at(entry.first).has_removed(entry.second);
  };
  const auto has_expired_or_stopped = [&](const auto& entry) {
    const auto& chunks = get_track(get_published_track_id(entry.first)).get_chunks();
    return chunks.empty() || now - chunks.rbegin()->second.arrival_time > min_stop_duration ||
           has_expired(entry);
  };
  for (const auto& [segment_id, contents] : segments_) {
    if (segment_id == live_segment_.id || unreadable_segment_ids_.contains(segment_id) ||
        !std::ranges::all_of(contents, has_expired_or_stopped) ||
        std::ranges::none_of(contents, has_expired)) {
      continue;
    }
    for (const auto& [track_id, sequences] : contents) {
      const auto& chunks = tracks_.at(track_id).get_chunks();
      for (const SequenceInterval& interval : sequences) {
        for (auto entry = chunks.lower_bound({interval.lower()});
             entry != chunks.end() && entry->first.value < interval.upper(); ++entry) {
          unmoved_chunk_ids_.push_back({track_id, entry->first});
        }
      }
    }
    if (unmoved_chunk_ids_.empty()) continue;
    if (segment_id == secondary_segment_.id) secondary_segment_ = {};
    moved_segment_id_ = segment_id;
    return;
  }
}

void ChunkLog::remove_expired_segments(bool needs_space) {
  const auto has_expired = [this](const auto& entry) {
    return tracks_.at(entry.first).has_removed(entry.second);
  };
  std::erase_if(segments_, [&](const auto& segment) {
    // Without input, the same index records would move from one segment to the next for ever.
    if (segment.second.empty() && !needs_space && index_log_.is_segment_dense(segment.first))
      return false;
    const bool is_written =
        segment.first == live_segment_.id ||
        (segment.first == secondary_segment_.id && is_writing_ && is_write_secondary_);
    const bool is_expired = !is_written && !unreadable_segment_ids_.contains(segment.first) &&
                            std::ranges::all_of(segment.second, has_expired) &&
                            (index_log_.vacate_segment(segment.first) || needs_space);
    if (is_expired && !segment.second.empty()) {
      unreadable_segment_ids_.erase(unreadable_segment_ids_.begin(),
                                    unreadable_segment_ids_.lower_bound(segment.first));
    }
    if (is_expired && segment.first == secondary_segment_.id) secondary_segment_ = {};
    if (is_expired) storage_.remove_segment(segment.first);
    return is_expired;
  });
}

const TrackLog& ChunkLog::get_track(TrackId track_id) const {
  static const TrackLog empty_log;
  const auto entry = tracks_.find(track_id);
  return entry == tracks_.end() ? empty_log : entry->second;
}

std::vector<TrackId> ChunkLog::list_track_ids(TrackId polled_id, TrackId& cursor) const {
  std::vector<TrackId> track_ids;
  const auto add_track = [&](TrackId id) {
    if ((is_configured(id) || !get_track(id).get_chunks().empty()) &&
        std::ranges::count(track_ids, id) == 0) {
      track_ids.push_back(id);
    }
  };
  const bool lists_all_configured = config_.tracks.size() + 2 < max_status_track_count;
  for (const TrackConfig& track :
       config_.tracks | std::views::take(lists_all_configured ? config_.tracks.size() : 1))
    track_ids.push_back(track.id);
  add_track(polled_id);
  add_track(get_late_track_id(polled_id));
  auto entry = tracks_.upper_bound(cursor);
  for (std::size_t count = tracks_.size(); count > 0 && track_ids.size() < max_status_track_count;
       --count, ++entry) {
    if (entry == tracks_.end()) entry = tracks_.begin();
    add_track(cursor = entry->first);
  }
  return track_ids;
}

bool ChunkLog::is_healthy(TimePoint now) const {
  return !has_failed_ && (!is_writing_ || now - write_start_time_ < write_stall_timeout);
}

void ChunkLog::collect_metrics(TimePoint now, MetricSink& sink) const {
  sink.add_count("origin_storage_healthy", "0 while log writes fail or stall.", is_healthy(now));
  sink.add_count("origin_storage_errors_total", "Failed log writes.", error_count_);
  sink.add_metric("origin_sync_seconds", "Duration of the last log write and sync.",
                  to_seconds(sync_duration_));
  std::uint64_t durable_count = 0;
  for (const auto& [track_id, track] : tracks_) {
    durable_count += boost::icl::length(track.get_durable_set());
  }
  sink.add_count("origin_stored_chunks", "Durable chunks in the log.", durable_count);
}

}  // namespace fogrelay::origin
