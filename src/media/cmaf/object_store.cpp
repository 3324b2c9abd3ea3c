#include "media/cmaf/object_store.h"

#include <utility>

#include "base/byte_writer.h"
#include "base/map_lookup.h"

namespace fogrelay::cmaf {
namespace {

// A new leader's input may be this far behind. A version that stays lower is that of a restart.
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
  for (ByteView payload = chunk.payload; !payload.empty();) {
    const std::optional<ObjectRecord> record = read_object_record(payload);
    if (!record || !add_record(now, *record)) {
      handle_gap();
      return false;
    }
    evict_blocks(now);
  }
  return true;
}

// The gap may have held the end of any object. A later record of an object revives it.
void ObjectStore::handle_gap() {
  for (auto& [id, object] : objects_) object.is_expected_ = false;
  partial_document_.clear();
}

void ObjectStore::handle_timeout(TimePoint now) {
  if (now - chunk_time_ >= silence_timeout) {
    handle_gap();
    for (auto& [id, document] : documents_) document.is_current = false;
  }
  evict_blocks(now);
  std::erase_if(objects_, [&](const auto& entry) {
    return now - entry.second.update_time_ > limits_.retention;
  });
  std::erase_if(documents_, [&](const auto& entry) {
    return now - entry.second.update_time > document_retention;
  });
}

const StoredObject* ObjectStore::find_object(std::string_view name) const {
  return find_value(objects_, derive_object_id(name));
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
      break;
    case RecordKind::copy: {
      const std::optional<CopySource> source = parse_copy_source(record.body);
      if (!source || source->object_id == record.object_id) return false;
      add_copy(now, record, *source);
      break;
    }
    case RecordKind::cancellation:
      open_object(now, record).is_expected_ = false;
      break;
    case RecordKind::reset:
      objects_.clear();
      documents_.clear();
      block_queue_.clear();
      stored_size_ = 0;
      break;
    case RecordKind::padding:
      break;
  }
  return true;
}

StoredObject& ObjectStore::open_object(TimePoint now, const ObjectRecord& record) {
  StoredObject& object = objects_[record.object_id];
  object.is_expected_ = true;
  object.is_shared_ = record.is_shared;
  object.update_time_ = now;
  return object;
}

void ObjectStore::add_data(TimePoint now, const ObjectRecord& record) {
  StoredObject& object = open_object(now, record);
  const auto storage = std::make_shared<const Bytes>(record.body.begin(), record.body.end());
  add_block(now, record.object_id, record.offset, {storage, *storage});
  const std::uint64_t end_offset = record.offset + record.body.size();
  object.end_offset_ = std::max(object.end_offset_, end_offset);
  if (record.is_last) object.size_ = end_offset;
}

void ObjectStore::add_copy(TimePoint now, const ObjectRecord& record, const CopySource& source) {
  StoredObject& object = open_object(now, record);
  const StoredObject* part = find_value(objects_, source.object_id);
  for (std::uint64_t position = 0; part != nullptr && position < source.size;) {
    StoredObject::Block block = part->find_block(source.offset + position);
    if (block.bytes.empty()) break;
    const auto size = static_cast<std::size_t>(
        std::min<std::uint64_t>(block.bytes.size(), source.size - position));
    block.bytes = block.bytes.first(size);
    add_block(now, record.object_id, record.offset + position, std::move(block));
    position += size;
  }
  object.end_offset_ = std::max(object.end_offset_, record.offset + source.size);
}

// Bytes that differ from the stored ones replace the object: the store has missed a reset.
void ObjectStore::add_block(TimePoint now, ObjectId id, std::uint64_t offset,
                            StoredObject::Block block) {
  if (block.bytes.empty()) return;
  StoredObject& object = objects_[id];
  std::size_t equal_size = 0;
  while (equal_size < block.bytes.size()) {
    const ByteView stored = object.find_block(offset + equal_size).bytes;
    const std::size_t size = std::min(stored.size(), block.bytes.size() - equal_size);
    if (size == 0 || !std::ranges::equal(stored.first(size), block.bytes.subspan(equal_size, size)))
      break;
    equal_size += size;
  }
  if (equal_size == block.bytes.size()) return;
  if (object.size_ || offset + equal_size < object.end_offset_) {
    object.blocks_.clear();
    object.size_.reset();
    object.end_offset_ = equal_size = 0;
  }
  block.bytes = block.bytes.subspan(equal_size);
  block_queue_.push_back({now, id, offset + equal_size, block.bytes.size()});
  stored_size_ += block.bytes.size();
  object.blocks_[offset + equal_size] = std::move(block);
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
  StoredDocument* previous = find_value(documents_, record.object_id);
  if (previous != nullptr && encoded->version < previous->version &&
      now - previous->update_time < max_version_lag) {
    return true;
  }
  std::optional<std::string> content =
      decode_content(*encoded, previous == nullptr ? std::string_view{} : previous->content);
  if (!content) {
    if (previous != nullptr) previous->is_current = false;
    return true;
  }
  if (encoded->name == source_description_name) {
    source_ = parse_source_description(*content).value_or(SourceDescription{});
    return true;
  }
  documents_[record.object_id] = {
      {std::string{encoded->name}, std::move(*content), encoded->version},
      true,
      record.is_shared,
      now};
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
    if (StoredObject* object = find_value(objects_, entry.object_id))
      object->blocks_.erase(entry.offset);
    stored_size_ -= entry.size;
    block_queue_.pop_front();
  }
}

}  // namespace fogrelay::cmaf
