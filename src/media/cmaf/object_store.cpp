#include "media/cmaf/object_store.h"

#include <utility>

#include "base/byte_writer.h"
#include "base/map_lookup.h"
#include "media/cmaf/query.h"

namespace fogrelay::cmaf {
namespace {

// A new leader's input may be this far behind, if it continues the track without a gap.
constexpr Duration max_version_lag = 6s;
// A track repeats each of its documents more often, unless they exceed several megabytes.
constexpr Duration document_retention = 10min;

}  // namespace

StoredObject::Block StoredObject::find_block(std::uint64_t offset) const {
  const auto next = blocks_.upper_bound(offset);
  if (next == blocks_.begin()) return {};
  const auto& [start, block] = *std::prev(next);
  if (offset - start >= block.bytes.size()) return {};
  return {block.storage, block.bytes.subspan(static_cast<std::size_t>(offset - start))};
}

bool StoredObject::has_other_prefix(std::uint64_t offset, std::uint32_t checksum) const {
  const auto next = blocks_.lower_bound(offset);
  // A segment that is a byte range starts with initial_checksum at any offset.
  if (next == blocks_.begin() || checksum == initial_checksum) return false;
  const auto& [start, block] = *std::prev(next);
  return offset - start <= block.bytes.size() &&
         checksum != extend_checksum(block.prefix_checksum,
                                     block.bytes.first(static_cast<std::size_t>(offset - start)));
}

ReadResult StoredObject::read_bytes(std::uint64_t offset) const {
  if (size_ && offset >= *size_) return {ReadStatus::end};
  if (const ByteView bytes = find_block(offset).bytes; !bytes.empty())
    return {ReadStatus::available, bytes};
  return {is_expected_ && offset >= end_offset_ ? ReadStatus::pending : ReadStatus::missing};
}

std::optional<std::uint64_t> StoredObject::find_next_offset(std::uint64_t offset) const {
  const auto next = blocks_.lower_bound(offset);
  return next == blocks_.end() ? std::nullopt : std::optional{next->first};
}

bool ObjectStore::add_chunk(TimePoint now, const PlayedChunk& chunk) {
  chunk_time_ = now;
  if (std::exchange(track_id_, chunk.track_id) != chunk.track_id) leave_rendition();
  if (chunk.is_discontinuity) handle_gap();
  if (std::exchange(is_silent_, false) && gap_count_ != chunk_gap_count_)
    outage_gap_count_ = gap_count_;
  for (ByteView payload = chunk.payload; !payload.empty();) {
    const std::optional<ObjectRecord> record = read_object_record(payload);
    if (!record || !add_record(now, *record)) {
      handle_gap();
      return false;
    }
    evict_blocks(now);
  }
  chunk_gap_count_ = gap_count_;
  return true;
}

// The gap may have held the end of any object. A later record of an object revives it.
void ObjectStore::handle_gap() {
  ++gap_count_;
  for (auto& [id, object] : objects_) object.is_expected_ = false;
  partial_document_.clear();
}

// It is no gap: a failover continues the track exactly, with playlists that may be older.
void ObjectStore::handle_silence() {
  is_silent_ = true;
  for (auto& [id, object] : objects_) object.is_expected_ = false;
  for (auto& [id, document] : documents_) document.is_current = false;
}

void ObjectStore::handle_timeout(TimePoint now) {
  if (now - chunk_time_ >= limits_.silence_timeout) handle_silence();
  evict_blocks(now);
  std::erase_if(objects_, [&](const auto& entry) {
    return now - entry.second.update_time_ > limits_.retention;
  });
  std::erase_if(documents_, [&](const auto& entry) {
    return now - entry.second.update_time > document_retention;
  });
  std::erase_if(aliases_,
                [&](const auto& entry) { return now - entry.second.time > limits_.retention; });
  std::erase_if(parameter_times_,
                [&](const auto& entry) { return now - entry.second > 2 * limits_.retention; });
}

bool ObjectStore::is_run_confirmed(const StoredObject& object) const {
  return object.blocks_.empty() || (!is_silent_ && object.gap_count_ >= outage_gap_count_);
}

const StoredObject* ObjectStore::find_object(std::string_view name) const {
  const ObjectId id = derive_object_id(name);
  const Alias* alias = objects_.contains(id) ? nullptr : find_value(aliases_, id);
  return find_value(objects_, alias == nullptr ? id : alias->object_id);
}

const StoredDocument* ObjectStore::find_document(std::string_view name) const {
  return find_value(documents_, derive_object_id(name));
}

bool ObjectStore::add_record(TimePoint now, const ObjectRecord& record) {
  switch (record.kind) {
    case RecordKind::data:
      add_data(now, record);
      break;
    case RecordKind::document:
      return add_document_part(now, record);
    case RecordKind::announcement:
      open_object(now, record).name_ = to_string_view(record.body);
      record_parameters(now, to_string_view(record.body));
      break;
    case RecordKind::copy: {
      const std::optional<CopySource> source = parse_copy_source(record.body);
      if (!source || source->object_id == record.object_id) return false;
      add_copy(now, record, *source);
      break;
    }
    case RecordKind::cancellation:
      if (StoredDocument* document = find_value(documents_, record.object_id)) {
        document->is_current = false;
      } else {
        open_object(now, record).is_expected_ = false;
      }
      break;
    case RecordKind::reset:
      handle_gap();
      discard_previous_run();
      source_.run_id = 0;
      break;
    case RecordKind::padding:
      if (record.body.size() == sizeof(ObjectId))
        aliases_[read_big_endian<ObjectId>(record.body.data())] = {record.object_id, now};
      break;
  }
  return true;
}

StoredObject& ObjectStore::open_object(TimePoint now, const ObjectRecord& record) {
  StoredObject& object = objects_[record.object_id];
  if (object.version_ == 0) object.version_ = ++last_version_;
  object.is_expected_ = true;
  object.is_shared_ = record.is_shared;
  object.update_time_ = now;
  if (!record.has_checksum()) return object;
  if (object.has_other_prefix(record.offset, record.prefix_checksum)) replace_bytes(object, 0);
  return object;
}

void ObjectStore::add_data(TimePoint now, const ObjectRecord& record) {
  StoredObject& object = open_object(now, record);
  const auto storage = std::make_shared<const Bytes>(record.body.begin(), record.body.end());
  add_block(now, record.object_id, record.offset, {storage, *storage, record.prefix_checksum});
  const std::uint64_t end_offset = record.offset + record.body.size();
  if (record.is_last && end_offset < object.end_offset_) replace_bytes(object, end_offset);
  object.end_offset_ = std::max(object.end_offset_, end_offset);
  if (record.is_last) object.size_ = end_offset;
}

void ObjectStore::add_copy(TimePoint now, const ObjectRecord& record, const CopySource& source) {
  StoredObject& object = open_object(now, record);
  const StoredObject* part = find_value(objects_, source.object_id);
  std::uint32_t checksum = record.prefix_checksum;
  for (std::uint64_t position = 0; part != nullptr && position < source.size;) {
    StoredObject::Block block = part->find_block(source.offset + position);
    if (block.bytes.empty()) break;
    const auto size = static_cast<std::size_t>(
        std::min<std::uint64_t>(block.bytes.size(), source.size - position));
    block.bytes = block.bytes.first(size);
    block.prefix_checksum = std::exchange(checksum, extend_checksum(checksum, block.bytes));
    add_block(now, record.object_id, record.offset + position, std::move(block));
    position += size;
  }
  object.end_offset_ = std::max(object.end_offset_, record.offset + source.size);
}

// Bytes that differ from the stored ones start a new version of the object.
void ObjectStore::add_block(TimePoint now, ObjectId id, std::uint64_t offset,
                            StoredObject::Block block) {
  StoredObject& object = objects_[id];
  std::size_t equal_size = 0;
  while (equal_size < block.bytes.size()) {
    const ByteView stored = object.find_block(offset + equal_size).bytes;
    const std::size_t size = std::min(stored.size(), block.bytes.size() - equal_size);
    if (size == 0) break;
    if (!std::ranges::equal(stored.first(size), block.bytes.subspan(equal_size, size))) {
      replace_bytes(object, offset);
      equal_size = 0;
      break;
    }
    equal_size += size;
  }
  object.gap_count_ = block.bytes.empty() ? object.gap_count_ : gap_count_;
  if (equal_size == block.bytes.size()) return;
  offset += equal_size;
  if (object.size_ || offset < object.end_offset_) truncate_object(object, offset);
  block.prefix_checksum = extend_checksum(block.prefix_checksum, block.bytes.first(equal_size));
  block.bytes = block.bytes.subspan(equal_size);
  block.arrival_time = now;
  block_queue_.push_back({now, id, offset, block.bytes.size()});
  stored_size_ += block.bytes.size();
  object.blocks_[offset] = std::move(block);
}

void ObjectStore::truncate_object(StoredObject& object, std::uint64_t offset) {
  object.blocks_.erase(object.blocks_.lower_bound(offset), object.blocks_.end());
  if (!object.blocks_.empty()) {
    auto& [start, block] = *object.blocks_.rbegin();
    block.bytes = block.bytes.first(
        static_cast<std::size_t>(std::min<std::uint64_t>(block.bytes.size(), offset - start)));
  }
  object.end_offset_ = std::min(object.end_offset_, offset);
  object.size_.reset();
  object.version_ = ++last_version_;
}

// The source has other bytes from `offset` on. If a gap separates the two versions, it has hidden a
// restart: either the store has missed the reset, or a new origin has not seen the previous run.
void ObjectStore::replace_bytes(StoredObject& object, std::uint64_t offset) {
  if (object.gap_count_ != gap_count_) discard_previous_run();
  truncate_object(object, offset);
}

// Discards what arrived before the last gap. An object that was announced since stays expected.
void ObjectStore::discard_previous_run() {
  if (handle_restart_) handle_restart_();
  aliases_.clear();
  for (auto& [id, object] : objects_) {
    if (object.gap_count_ != gap_count_) truncate_object(object, 0);
  }
  std::erase_if(documents_,
                [&](const auto& entry) { return entry.second.gap_count != gap_count_; });
}

void ObjectStore::record_parameters(TimePoint now, std::string_view name) {
  for (const QueryParameter& parameter : split_query(name))
    parameter_times_[{derive_object_id(name.substr(0, name.find('?'))),
                      std::string{parameter.name}}] = now;
}

void ObjectStore::set_source(std::string text) {
  SourceDescription source = parse_source_description(text).value_or(SourceDescription{});
  if (source_.run_id != 0 && source.run_id != source_.run_id) {
    ++gap_count_;
    discard_previous_run();
  } else if (source_.run_id != 0) {
    outage_gap_count_ = 0;
  }
  source_ = std::move(source);
  source_text_ = std::move(text);
}

bool ObjectStore::add_document_part(TimePoint now, const ObjectRecord& record) {
  if (record.offset != partial_document_.size()) partial_document_.clear();
  if (record.offset != partial_document_.size()) return true;  // Its start was in a gap.
  if (record.offset > 2 * max_document_size) return false;
  append_bytes(partial_document_, record.body);
  if (!record.is_last) return true;
  const Bytes bytes = std::exchange(partial_document_, {});
  const std::optional<EncodedDocument> encoded = parse_document(bytes);
  if (!encoded) return false;
  if (encoded->name == source_description_name) {
    if (auto text = decode_content(*encoded, source_text_)) set_source(std::move(*text));
    return true;
  }
  record_parameters(now, encoded->name.substr(0, encoded->name.find('#')));
  const ObjectId id = derive_object_id(encoded->name);
  StoredDocument* previous = find_value(documents_, id);
  if (previous != nullptr && encoded->version < previous->version) {
    if (previous->gap_count != gap_count_) {
      discard_previous_run();
      previous = nullptr;
    } else if (now - previous->update_time < max_version_lag) {
      return true;
    }
  }
  std::optional<std::string> content =
      decode_content(*encoded, previous == nullptr ? std::string_view{} : previous->content);
  if (!content) {
    if (previous != nullptr) previous->is_current = false;
    return true;
  }
  // An origin sends a reset before a changed initialization segment, unless it has not seen the
  // previous run. Of the other documents, only the input's manifest may lack a version.
  if (previous != nullptr && previous->gap_count != gap_count_ && previous->content != *content &&
      encoded->version == DocumentVersion{} && encoded->name != source_.manifest_path) {
    discard_previous_run();
  }
  documents_[id] = {{std::string{encoded->name}, std::move(*content), encoded->version},
                    true,
                    record.is_shared,
                    now,
                    gap_count_};
  return true;
}

void ObjectStore::leave_rendition() {
  for (auto& [id, object] : objects_) object.is_expected_ &= object.is_shared_;
  for (auto& [id, document] : documents_) document.is_current &= document.is_shared;
  partial_document_.clear();
}

void ObjectStore::evict_blocks(TimePoint now) {
  while (!block_queue_.empty() && (stored_size_ > limits_.max_size ||
                                   now - block_queue_.front().arrival_time > limits_.retention)) {
    const BlockEntry& entry = block_queue_.front();
    if (StoredObject* object = find_value(objects_, entry.object_id)) {
      // A later version may have a block at the same offset.
      const StoredObject::Block* block = find_value(object->blocks_, entry.offset);
      if (block != nullptr && block->arrival_time == entry.arrival_time)
        object->blocks_.erase(entry.offset);
    }
    stored_size_ -= entry.size;
    block_queue_.pop_front();
  }
}

}  // namespace fogrelay::cmaf
