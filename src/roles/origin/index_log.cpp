#include "roles/origin/index_log.h"

#include <ranges>
#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::origin {
namespace {

constexpr std::size_t max_rewrite_count = 256;  // In one write, which also commits live chunks.
constexpr std::size_t min_dense_record_count = 1024;

}  // namespace

bool IndexLog::add_record(SignedRecord record, RecordState state) {
  if (state == RecordState::committed) return commit_record(std::move(record));
  const RecordKey key{record.track_id, record.kind, record.id};
  const RecordId committed_id = index_.get_chain(key.track_id).get_checkpoint().record_id;
  RecordMap& pending = pending_records_[key.track_id];
  const bool is_linked = record.previous_id <= committed_id || pending.contains(record.previous_id);
  if (key.kind != ChainKind::span || key.id <= committed_id || !is_linked ||
      !pending.try_emplace(key.id, std::move(record)).second) {
    return false;
  }
  unwritten_keys_.insert(key);
  return true;
}

bool IndexLog::commit_record(SignedRecord record) {
  const RecordKey key{record.track_id, record.kind, record.id};
  RecordId previous_id = record.previous_id;
  if (!index_.add_record(std::move(record))) return false;
  unwritten_keys_.insert(key);
  const RecordMap& committed = index_.get_chain(key.track_id, key.kind).get_records();
  if (key.kind == ChainKind::span) {
    RecordMap& pending = pending_records_[key.track_id];
    while (auto ancestor = pending.extract(previous_id)) {
      unwritten_keys_.insert({key.track_id, key.kind, previous_id});
      previous_id = ancestor.mapped().previous_id;
      index_.add_record(std::move(ancestor.mapped()));
    }
    while (!pending.empty() && pending.begin()->first <= key.id) {
      const RecordId id = pending.extract(pending.begin()).key();
      if (!committed.contains(id)) forget_segment({key.track_id, key.kind, id});
    }
  }
  // A full chain has dropped its oldest records.
  const RecordKey oldest_key{key.track_id, key.kind, committed.begin()->first};
  for (auto entry = segment_ids_.lower_bound({key.track_id, key.kind, {}});
       entry != segment_ids_.end() && entry->first < oldest_key;) {
    forget_segment(RecordKey{(entry++)->first});
  }
  return true;
}

void IndexLog::set_segment(const RecordKey& key, SegmentId segment_id) {
  forget_segment(key);
  segment_ids_[key] = segment_id;
  SegmentRecords& segment = segments_[segment_id];
  segment.keys.insert(key);
  ++segment.written_count;
}

void IndexLog::forget_segment(const RecordKey& key) {
  const auto entry = segment_ids_.extract(key);
  if (!entry) return;
  std::set<RecordKey>& keys = segments_.at(entry.mapped()).keys;
  keys.erase(key);
  if (!keys.empty()) return;
  segments_.erase(entry.mapped());
  vacating_segment_ids_.erase(entry.mapped());
}

void IndexLog::recover_record(const LoggedRecord& logged, SegmentId segment_id) {
  const RecordKey key{logged.record.track_id, logged.record.kind, logged.record.id};
  if (!add_record(logged.record, logged.state)) return;
  unwritten_keys_.erase(key);
  set_segment(key, segment_id);
  durable_head_ids_[key.track_id] = get_head_id(key.track_id);
}

std::vector<const SignedRecord*> IndexLog::list_pending_records(TrackId track_id) const {
  std::vector<const SignedRecord*> records;
  const RecordMap* pending = find_value(pending_records_, track_id);
  if (pending == nullptr || pending->empty()) return records;
  for (const SignedRecord* record = &pending->rbegin()->second; record != nullptr;
       record = find_value(*pending, record->previous_id)) {
    records.push_back(record);
  }
  return records;
}

std::optional<Key128> IndexLog::find_span_hash(TrackId track_id, RecordId id) const {
  const std::optional<LoggedRecord> logged = find_record({track_id, ChainKind::span, id});
  return logged ? std::optional{hash_signed_record(logged->record)} : std::nullopt;
}

RecordId IndexLog::get_head_id(TrackId track_id) const {
  const RecordMap* pending = find_value(pending_records_, track_id);
  return pending != nullptr && !pending->empty()
             ? pending->rbegin()->first
             : index_.get_chain(track_id).get_checkpoint().record_id;
}

RecordId IndexLog::get_durable_head_id(TrackId track_id) const {
  const RecordId* id = find_value(durable_head_ids_, track_id);
  return id != nullptr ? *id : RecordId{};
}

std::optional<LoggedRecord> IndexLog::find_record(const RecordKey& key) const {
  if (const SignedRecord* record =
          find_value(index_.get_chain(key.track_id, key.kind).get_records(), key.id)) {
    return LoggedRecord{*record, RecordState::committed};
  }
  const RecordMap* pending = find_value(pending_records_, key.track_id);
  if (key.kind != ChainKind::span || pending == nullptr || !pending->contains(key.id))
    return std::nullopt;
  return LoggedRecord{pending->at(key.id), RecordState::pending};
}

std::vector<LoggedRecord> IndexLog::start_write() {
  if (!vacating_segment_ids_.empty()) {
    for (const RecordKey& key :
         segments_.at(*vacating_segment_ids_.begin()).keys | std::views::take(max_rewrite_count)) {
      unwritten_keys_.insert(key);
    }
  }
  std::vector<LoggedRecord> records;
  for (const RecordKey& key : std::exchange(unwritten_keys_, {})) {
    if (std::optional<LoggedRecord> logged = find_record(key)) {
      records.push_back(std::move(*logged));
      writing_keys_.insert(key);
    }
  }
  return records;
}

std::set<TrackId> IndexLog::finish_write(std::optional<SegmentId> segment_id) {
  std::set<TrackId> track_ids;
  for (const RecordKey& key : std::exchange(writing_keys_, {})) {
    if (!segment_id) {
      unwritten_keys_.insert(key);
      continue;
    }
    if (find_record(key)) set_segment(key, *segment_id);
    if (key.kind == ChainKind::span && key.id > get_durable_head_id(key.track_id)) {
      durable_head_ids_[key.track_id] = key.id;
      track_ids.insert(key.track_id);
    }
  }
  return track_ids;
}

bool IndexLog::vacate_segment(SegmentId segment_id) {
  if (!segments_.contains(segment_id)) return true;
  vacating_segment_ids_.insert(segment_id);
  return false;
}

bool IndexLog::is_segment_dense(SegmentId segment_id) const {
  const SegmentRecords* segment = find_value(segments_, segment_id);
  return segment != nullptr &&
         segment->keys.size() >= std::max(min_dense_record_count, segment->written_count / 2);
}

}  // namespace fogrelay::origin
