#include "roles/origin/index_log.h"

#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::origin {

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
  if (key.kind != ChainKind::span) return true;
  RecordMap& pending = pending_records_[key.track_id];
  while (auto ancestor = pending.extract(previous_id)) {
    unwritten_keys_.insert({key.track_id, key.kind, previous_id});
    previous_id = ancestor.mapped().previous_id;
    index_.add_record(std::move(ancestor.mapped()));
  }
  pending.erase(pending.begin(), pending.upper_bound(key.id));
  return true;
}

void IndexLog::recover_record(const LoggedRecord& logged, SegmentId segment_id) {
  const RecordKey key{logged.record.track_id, logged.record.kind, logged.record.id};
  if (!add_record(logged.record, logged.state)) return;
  unwritten_keys_.erase(key);
  segment_ids_[key] = segment_id;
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
    segment_ids_[key] = *segment_id;
    if (key.kind == ChainKind::span && key.id > get_durable_head_id(key.track_id)) {
      durable_head_ids_[key.track_id] = key.id;
      track_ids.insert(key.track_id);
    }
  }
  return track_ids;
}

bool IndexLog::vacate_segment(SegmentId segment_id) {
  std::erase_if(segment_ids_, [&](const auto& entry) {
    return entry.second == segment_id && !find_record(entry.first);
  });
  bool is_vacant = true;
  for (const auto& [key, id] : segment_ids_) {
    if (id != segment_id) continue;
    is_vacant = false;
    if (!writing_keys_.contains(key)) unwritten_keys_.insert(key);
  }
  return is_vacant;
}

}  // namespace fogrelay::origin
