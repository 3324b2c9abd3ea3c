#include "media/cmaf_ingest/track_multiplexer.h"

#include <utility>

#include "base/byte_writer.h"
#include "base/map_lookup.h"

namespace fogrelay::cmaf_ingest {
namespace {

// Larger documents are repeated within a budget, and so less often than every segment.
constexpr std::size_t max_small_document_size = 8192;
constexpr double compact_repetition_rate = 6000;  // These two are in bytes per second.
constexpr double plain_repetition_rate = 3000;
constexpr double repetition_burst_size = 48000;
constexpr Duration deferral_timeout = 500ms;

bool includes_track(const Destination& destination, std::size_t track_index) {
  return destination.empty() || destination.contains(track_index);
}

}  // namespace

void TrackMultiplexer::add_track(Bitrate declared_rate, RecordPacer::InputHandler handle_input) {
  tracks_.push_back({{declared_rate, std::move(handle_input)},
                     {{compact_repetition_rate, repetition_burst_size}},
                     {{plain_repetition_rate, repetition_burst_size}}});
}

void TrackMultiplexer::announce_object(const std::string& name, const Destination& destination) {
  if (!open_objects_.emplace(name, OpenObject{destination}).second) return;
  send_object_record(name, {.kind = RecordKind::announcement, .body = to_byte_view(name)});
}

void TrackMultiplexer::start_range(const std::string& name, std::uint64_t offset) {
  if (OpenObject* object = find_value(open_objects_, name)) *object = {object->destination, offset};
}

void TrackMultiplexer::add_bytes(const std::string& name, std::uint64_t offset, ByteView bytes) {
  const OpenObject* object = find_value(open_objects_, name);
  if (object != nullptr && offset >= object->offset &&
      offset - object->offset < object->bytes.size()) {
    const ByteView known = ByteView{object->bytes}.subspan(offset - object->offset);
    const auto size =
        static_cast<std::size_t>(std::ranges::mismatch(bytes, known).in1 - bytes.begin());
    offset += size;
    bytes = bytes.subspan(size);
  }
  if (!bytes.empty()) append_to_object(name, {.offset = offset, .body = bytes}, bytes);
}

void TrackMultiplexer::add_copy(const std::string& name, std::uint64_t offset, ByteView bytes,
                                const CopySource& source) {
  append_to_object(name,
                   {.kind = RecordKind::copy, .offset = offset, .body = encode_copy_source(source)},
                   bytes);
}

void TrackMultiplexer::end_object(const std::string& name, std::uint64_t size) {
  append_to_object(name, {.offset = size, .is_last = true}, {});
  open_objects_.erase(name);
}

void TrackMultiplexer::cancel_object(const std::string& name) {
  send_object_record(name, {RecordKind::cancellation});
  open_objects_.erase(name);
}

void TrackMultiplexer::publish_alias(const std::string& alias, const std::string& name,
                                     const Destination& destination) {
  std::array<std::uint8_t, sizeof(ObjectId)> body{};
  write_big_endian(body.data(), derive_object_id(alias));
  send_record(destination, {RecordKind::padding, derive_object_id(name), 0, body});
}

void TrackMultiplexer::start_segment(const Destination& destination, const SegmentStart& start) {
  if (destination.empty()) return;
  delivery_interval_ = start.delivery_interval;
  const Duration media_time = std::ranges::max_element(tracks_, {}, &Track::media_time)->media_time;
  // A track that has missed the previous segment has stalled, so it does not wait.
  for (Track& track : tracks_) {
    if (start.media_time > media_time && track.media_time == media_time)
      track.deferral_start_time = now_;
  }
  for (const std::size_t index : destination) {
    Track& track = tracks_[index];
    track.media_time = start.media_time;
    track.pacer.start_segment(now_, start);
    end_deferral(track);
    repeat_state(index, /*ignores_budget=*/false);
  }
}

void TrackMultiplexer::skip_segment(const Destination& destination, const SegmentStart& start) {
  if (destination.empty()) return;
  start_segment(destination, {start.media_time, start.duration, start.duration});
  video_time_ = now_;
}

void TrackMultiplexer::publish_document(cmaf::Document document, const Destination& destination,
                                        TimePoint expiry_time) {
  has_run_content_ |= document.version != cmaf::DocumentVersion{};
  PublishedDocument& entry = documents_[document.name];
  entry.expiry_time = expiry_time;
  if (entry.document.content == document.content && !entry.is_withdrawn) return;
  const std::string_view base = entry.is_withdrawn ? std::string_view{} : entry.document.content;
  const bool is_compact = base.empty() && document.content.size() > max_small_document_size;
  send_record(destination, {.kind = RecordKind::document,
                            .object_id = is_compact ? 0 : derive_object_id(document.name),
                            .body = is_compact ? encode_compact_document(document)
                                               : encode_document(document, base),
                            .is_last = true});
  entry = {.document = std::move(document), .destination = destination, .expiry_time = expiry_time};
}

void TrackMultiplexer::set_expiry_time(const std::string& name, TimePoint expiry_time) {
  if (const PublishedDocument* entry = find_value(documents_, name))
    publish_document(entry->document, Destination{entry->destination}, expiry_time);
}

void TrackMultiplexer::withdraw_document(const std::string& name) {
  PublishedDocument* entry = find_value(documents_, name);
  if (entry != nullptr && !std::exchange(entry->is_withdrawn, true))
    send_record(entry->destination, {RecordKind::cancellation, derive_object_id(name)});
}

const std::string* TrackMultiplexer::find_document(const std::string& name) const {
  const PublishedDocument* entry = find_value(documents_, name);
  return entry == nullptr ? nullptr : &entry->document.content;
}

void TrackMultiplexer::repeat_documents() {
  for (std::size_t index = 0; index < tracks_.size(); ++index)
    repeat_state(index, /*ignores_budget=*/true);
}

bool TrackMultiplexer::restart_source() {
  open_objects_.clear();
  documents_.clear();
  for (Track& track : tracks_) {
    end_deferral(track);
    track.media_time = Duration::min();
    if (has_run_content_) track.pacer.restart_source(now_);
  }
  return std::exchange(has_run_content_, false);
}

void TrackMultiplexer::release_records() {
  for (const auto& [name, entry] : documents_) {
    if (now_ >= entry.expiry_time) withdraw_document(name);
  }
  for (Track& track : tracks_) {
    if (now_ - track.deferral_start_time.value_or(now_) >= deferral_timeout) end_deferral(track);
    track.pacer.release_records(now_);
  }
}

void TrackMultiplexer::release_late_records() {
  for (Track& track : tracks_) {
    end_deferral(track);
    track.pacer.release_late_records();
  }
}

void TrackMultiplexer::mark_damage() {
  for (Track& track : tracks_) track.pacer.mark_damage(now_);
}

std::uint64_t TrackMultiplexer::get_discarded_size() const {
  std::uint64_t size = 0;
  for (const Track& track : tracks_) size += track.pacer.get_discarded_size();
  return size;
}

void TrackMultiplexer::append_to_object(const std::string& name, ObjectRecord record,
                                        ByteView bytes) {
  OpenObject* object = find_value(open_objects_, name);
  if (object == nullptr) return;
  has_run_content_ = true;
  if (record.offset < object->offset || record.offset - object->offset > object->bytes.size()) {
    start_range(name, record.offset);
  } else if (record.offset - object->offset < object->bytes.size()) {
    object->bytes.resize(record.offset - object->offset);
    object->checksum = extend_checksum(initial_checksum, object->bytes);
  }
  record.prefix_checksum =
      std::exchange(object->checksum, extend_checksum(object->checksum, bytes));
  append_bytes(object->bytes, bytes);
  send_object_record(name, record);
}

void TrackMultiplexer::send_object_record(const std::string& name, ObjectRecord record) {
  record.object_id = derive_object_id(name);
  if (const OpenObject* object = find_value(open_objects_, name))
    send_record(object->destination, record);
}

void TrackMultiplexer::send_record(const Destination& destination, ObjectRecord record) {
  record.is_shared = destination.empty();
  for (std::size_t index = 0; index < tracks_.size(); ++index) {
    if (includes_track(destination, index)) send_to_track(tracks_[index], record);
  }
}

void TrackMultiplexer::send_to_track(Track& track, ObjectRecord record) {
  const bool is_video = record.kind == RecordKind::data && !record.is_shared;
  if (is_video) video_time_ = now_;
  has_carried_video_ |= is_video;
  do {
    const std::size_t size = std::min(record.body.size(), max_record_body_size);
    Bytes bytes = encode_record(record.get_prefix(size));
    record = record.remove_prefix(size);
    if (record.is_shared && track.deferral_start_time) {
      track.deferred_records.push_back(std::move(bytes));
    } else if (record.kind == RecordKind::data && size == 0) {
      track.pacer.add_end_record(std::move(bytes));
    } else {
      track.pacer.add_record(now_, std::move(bytes), is_video);
    }
  } while (!record.body.empty());
}

void TrackMultiplexer::end_deferral(Track& track) {
  track.deferral_start_time.reset();
  for (Bytes& record : std::exchange(track.deferred_records, {}))
    track.pacer.add_record(now_, std::move(record), false);
}

// Sends what a viewer needs who joins here.
void TrackMultiplexer::repeat_state(std::size_t track_index, bool ignores_budget) {
  Track& track = tracks_[track_index];
  for (const auto& [name, object] : open_objects_) {
    if (!includes_track(object.destination, track_index)) continue;
    send_to_track(track, {.kind = RecordKind::announcement,
                          .object_id = derive_object_id(name),
                          .body = to_byte_view(name),
                          .is_shared = object.destination.empty()});
  }
  for (auto& [name, entry] : documents_) {
    if (!includes_track(entry.destination, track_index)) continue;
    if (entry.is_withdrawn) {
      send_to_track(track, {.kind = RecordKind::cancellation,
                            .object_id = derive_object_id(name),
                            .is_shared = entry.destination.empty()});
    } else if (entry.document.content.size() <= max_small_document_size) {
      send_snapshot(track, entry, /*is_compact=*/false);
    }
  }
  repeat_large_documents(track_index, /*is_compact=*/true, ignores_budget);
  repeat_large_documents(track_index, /*is_compact=*/false, /*ignores_budget=*/false);
}

void TrackMultiplexer::repeat_large_documents(std::size_t track_index, bool is_compact,
                                              bool ignores_budget) {
  Track& track = tracks_[track_index];
  auto& [budget, last_name] = is_compact ? track.compact_repetition : track.plain_repetition;
  for (std::size_t count = 0; count < documents_.size(); ++count) {
    if (!ignores_budget && budget.get_token_count(now_) <= 0) return;
    const auto next = documents_.upper_bound(last_name);
    auto& [name, entry] = next == documents_.end() ? *documents_.begin() : *next;
    last_name = name;
    if (includes_track(entry.destination, track_index) && !entry.is_withdrawn &&
        entry.document.content.size() > max_small_document_size)
      budget.consume_tokens(now_, static_cast<double>(send_snapshot(track, entry, is_compact)));
  }
}

std::size_t TrackMultiplexer::send_snapshot(Track& track, PublishedDocument& entry,
                                            bool is_compact) {
  Bytes& snapshot = is_compact ? entry.compact_snapshot : entry.snapshot;
  if (snapshot.empty()) {
    snapshot =
        is_compact ? encode_compact_document(entry.document) : encode_document(entry.document, "");
  }
  send_to_track(track, {.kind = RecordKind::document,
                        .object_id = is_compact ? 0 : derive_object_id(entry.document.name),
                        .body = snapshot,
                        .is_last = true,
                        .is_shared = entry.destination.empty()});
  return snapshot.size();
}

}  // namespace fogrelay::cmaf_ingest
