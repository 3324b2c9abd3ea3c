#include "wire/record_chain.h"

#include <numeric>

namespace fogrelay::inline wire {

bool try_append_record(IndexUpdate& update, const SignedRecord& record, std::size_t max_size) {
  constexpr std::size_t max_update_overhead = 40;  // The other fields, and the enclosing tags.
  constexpr std::size_t max_record_overhead = 3;
  std::size_t size = max_update_overhead + record.signed_bytes.size() + max_record_overhead;
  for (const Bytes& signed_bytes : update.signed_records)
    size += signed_bytes.size() + max_record_overhead;
  if (size > max_size) return false;
  update.signed_records.push_back(record.signed_bytes);
  return true;
}

bool RecordChain::add_record(SignedRecord record) {
  const RecordId id = record.id;
  const std::size_t max_count = get_max_record_count(record.kind);
  const auto count_hole_before = [this](RecordMap::const_iterator entry) -> std::size_t {
    return entry != records_.begin() && entry != records_.end() && !is_linked(std::prev(entry));
  };
  const auto successor = records_.lower_bound(id);
  if (successor != records_.end() && successor->first == id) return false;
  hole_count_ -= count_hole_before(successor);
  const auto entry = records_.emplace_hint(successor, id, std::move(record));
  hole_count_ += count_hole_before(entry) + count_hole_before(successor);
  committed_id_ = std::max(committed_id_, id);
  if (records_.size() <= max_count) return true;
  const bool is_kept = entry != records_.begin();
  hole_count_ -= count_hole_before(std::next(records_.begin()));
  records_.erase(records_.begin());
  return is_kept;
}

void RecordChain::add_checkpoint(const IndexCheckpoint& checkpoint) {
  committed_id_ = std::max(committed_id_, checkpoint.record_id);
  if (checkpoint.record_id.is_set() && checkpoint.record_id <= get_checkpoint().record_id)
    indexed_sequence_ = std::max(indexed_sequence_, checkpoint.sequence);
}

RecordId RecordChain::find_missing_id(SequenceNumber position) const {
  if (committed_id_ > get_checkpoint().record_id || records_.empty()) return committed_id_;
  for (auto entry = std::prev(records_.end()); hole_count_ > 0 && entry != records_.begin();
       --entry) {
    if (entry->second.first_sequence <= position) return {};
    if (!is_linked(std::prev(entry))) return entry->second.previous_id;
  }
  const IndexRecord& oldest = records_.begin()->second;
  const bool is_full = records_.size() == get_max_record_count(oldest.kind);
  return is_full || oldest.first_sequence <= position ? RecordId{} : oldest.previous_id;
}

// first_sequence never decreases along a chain, so this is a bisection of the ids.
RecordMap::const_iterator RecordChain::find_entry(SequenceNumber sequence) const {
  const auto is_later = [&](RecordMap::const_iterator entry) {
    return entry->second.first_sequence > sequence;
  };
  if (records_.empty()) return records_.end();
  auto high = std::prev(records_.end());
  if (!is_later(high)) return high;
  auto low = records_.begin();
  if (is_later(low)) return records_.end();
  while (is_later(std::prev(high))) {
    --high;
    const auto middle = records_.upper_bound({std::midpoint(low->first.value, high->first.value)});
    (is_later(middle) ? high : low) = middle;
  }
  return std::prev(high);
}

const IndexRecord* RecordChain::find_record(SequenceNumber sequence) const {
  const auto entry = find_entry(sequence);
  if (entry == records_.end()) return nullptr;
  const bool is_certain =
      std::next(entry) == records_.end() ? sequence <= indexed_sequence_ : is_linked(entry);
  return is_certain ? &entry->second : nullptr;
}

bool RecordChain::has_hash_of(const SignedRecord& record) const {
  const auto successor = records_.upper_bound(record.id);
  return successor != records_.end() &&
         successor->second.previous_hash == hash_signed_record(record);
}

void RecordChain::append_records(const IndexRequest& request, IndexUpdate& update,
                                 std::size_t max_size) const {
  // Appends the records in (known_id, last_id].
  const auto append_range = [&](RecordId known_id, RecordId last_id) {
    for (auto entry = records_.upper_bound(last_id); entry != records_.begin();) {
      const SignedRecord& record = (--entry)->second;
      if (record.id <= known_id || !record.is_signed() ||
          !try_append_record(update, record, max_size) ||
          record.first_sequence <= request.position) {
        return;
      }
    }
  };
  append_range(request.newest_id, committed_id_);
  if (request.missing_id <= request.newest_id && records_.contains(request.missing_id))
    append_range({}, request.missing_id);
}

}  // namespace fogrelay::inline wire
