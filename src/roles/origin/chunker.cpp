#include "roles/origin/chunker.h"

#include <algorithm>

#include "base/stripes.h"
#include "roles/origin/packing_monitor.h"
#include "wire/coding/object_record.h"
#include "wire/stripe_packet.h"

namespace fogrelay::origin {
namespace {

// A player waits for the end of a playlist or segment, so that does not wait for a full chunk.
// The delay lets the playlists of one moment share a chunk.
constexpr Duration document_flush_delay = 40ms;
constexpr std::size_t max_end_offset_count = 63;  // The bits of frame_end_mask above bit 0.

}  // namespace

std::size_t get_max_unpacked_preamble_size(const Settings& settings) {
  return (data_stripe_count * get_max_stripe_size(settings, {})) - chunk_overhead -
         packable_packet_size;
}

Chunker::Chunker(const Settings& settings, std::size_t payload_alignment, std::uint32_t epoch,
                 Duration max_duration, TrackFormat format)
    : settings_{settings},
      payload_alignment_{format == TrackFormat::cmaf ? 1 : payload_alignment},
      max_duration_{max_duration},
      is_packing_{uses_packing(settings, payload_alignment_)},
      draft_{.sequence = SequenceNumber::from_parts(epoch, 0),
             .is_discontinuity = true,
             .format = format} {}

void Chunker::add_input(TimePoint arrival_time, const InputData& input,
                        const DraftHandler& handle_draft) {
  if (input.is_discontinuity) {
    emit_draft(arrival_time, handle_draft);
    draft_.is_discontinuity = true;
    end_offsets_.clear();
  } else if (input.frame_end_distance) {
    mark_frame_end(*input.frame_end_distance);
  }
  if (input.bytes.empty()) return;
  if (input.is_random_access && input.switch_point) {
    emit_draft(arrival_time, handle_draft);
    draft_.switch_point = input.switch_point;
  }
  if (draft_.format == TrackFormat::cmaf) return add_record(arrival_time, input, handle_draft);
  if (input.is_random_access && !draft_.random_access_offset) {
    mark_random_access(arrival_time, input.preamble, handle_draft);
  }
  if (input.ends_with_whole_frame) {
    frame_end_offset_ = draft_offset_ + draft_.payload.size() + input.bytes.size();
  }
  for (std::size_t position = 0; position < input.bytes.size();) {
    if (draft_.payload.empty()) {
      draft_.first_byte_time = arrival_time;
      draft_.input_offset = input.offset + position;
    }
    draft_.media_time = input.media_time;
    const std::size_t max_size =
        is_packing_ ? packable_packet_size : get_free_size(stored_preamble_.size());
    const ByteView part =
        input.bytes.subspan(position, std::min(input.bytes.size() - position, max_size));
    draft_.payload.insert(draft_.payload.end(), part.begin(), part.end());
    if (is_packing_) packer_.pack_last_packet(draft_.payload);
    position += part.size();
    if (get_free_size(stored_preamble_.size()) == 0) emit_draft(arrival_time, handle_draft);
  }
}

// Divides the record, so that each chunk is full and starts with a record header.
void Chunker::add_record(TimePoint arrival_time, const InputData& input,
                         const DraftHandler& handle_draft) {
  ByteView bytes = input.bytes;
  ObjectRecord record = read_object_record(bytes).value();
  const std::size_t min_body_size = record.is_divisible() ? 1 : record.body.size();
  if (get_free_size(0) < max_record_header_size + min_body_size)
    emit_draft(arrival_time, handle_draft);
  if (input.is_random_access && !draft_.random_access_offset) {
    draft_.random_access_offset = static_cast<std::uint32_t>(draft_.payload.size());
  }
  while (true) {
    if (draft_.payload.empty()) draft_.first_byte_time = arrival_time;
    const std::size_t max_size = get_free_size(0) - max_record_header_size;
    if (record.body.size() <= max_size) break;
    append_object_record(draft_.payload, record.get_prefix(max_size));
    record = record.remove_prefix(max_size);
    emit_draft(arrival_time, handle_draft);
  }
  append_object_record(draft_.payload, record);
  if (record.is_last) {
    flush_time_ = std::min(flush_time_, arrival_time + document_flush_delay);
  }
}

// The chunk that marks a random access point holds its preamble and its first byte.
void Chunker::mark_random_access(TimePoint arrival_time, ByteView preamble,
                                 const DraftHandler& handle_draft) {
  if (preamble.size() > max_preamble_size) {
    emit_draft(arrival_time, handle_draft);
    is_packing_ = false;
  }
  Bytes stored_preamble =
      is_packing_ ? pack_packets(preamble) : Bytes(preamble.begin(), preamble.end());
  if (get_free_size(stored_preamble.size()) == 0) emit_draft(arrival_time, handle_draft);
  stored_preamble_ = std::move(stored_preamble);
  draft_.preamble.assign(preamble.begin(), preamble.end());
  draft_.random_access_offset = static_cast<std::uint32_t>(draft_.payload.size());
}

// The last `distance` bytes lie between two video frames.
void Chunker::mark_frame_end(std::size_t distance) {
  frame_end_offset_ = draft_offset_ + draft_.payload.size();
  for (std::size_t index = 0;
       index < end_offsets_.size() && *frame_end_offset_ - end_offsets_[index] <= distance;
       ++index) {
    frame_end_mask_ |= std::uint64_t{2} << index;
  }
}

// The mask takes no room from the payload, so a full chunk can lack the bits of the oldest chunks.
std::uint64_t Chunker::take_frame_end_mask() {
  draft_offset_ += draft_.payload.size();
  end_offsets_.push_front(draft_offset_);
  if (end_offsets_.size() > max_end_offset_count) end_offsets_.pop_back();
  const std::uint64_t mask = frame_end_mask_ | (frame_end_offset_ == draft_offset_ ? 1 : 0);
  frame_end_mask_ = mask << 1;
  const std::size_t size = get_unused_size(stored_preamble_.size());
  return size < sizeof(mask) ? mask & ((std::uint64_t{1} << (8 * size)) - 1) : mask;
}

void Chunker::handle_timeout(TimePoint now, const DraftHandler& handle_draft) {
  if (now >= get_next_timeout()) emit_draft(get_next_timeout(), handle_draft);
}

TimePoint Chunker::get_next_timeout() const {
  return draft_.payload.empty() ? infinite_future
                                : std::min(flush_time_, draft_.first_byte_time + max_duration_);
}

std::size_t Chunker::get_unused_size(std::size_t preamble_size) const {
  const std::size_t capacity = data_stripe_count * get_max_stripe_size(settings_, draft_.sequence);
  const std::size_t size = chunk_overhead + preamble_size +
                           (is_packing_ ? packer_.get_output().size() : draft_.payload.size());
  return capacity - std::min(capacity, size);
}

std::size_t Chunker::get_free_size(std::size_t preamble_size) const {
  const std::size_t free_size = get_unused_size(preamble_size);
  if (!is_packing_) return free_size / payload_alignment_ * payload_alignment_;
  return packable_packet_size *
         std::min(free_size / max_packed_packet_size,
                  (max_unpacked_size - draft_.payload.size()) / packable_packet_size);
}

void Chunker::emit_draft(TimePoint end_time, const DraftHandler& handle_draft) {
  if (draft_.payload.empty()) return;
  const TimePoint start_time =
      draft_.is_discontinuity ? draft_.first_byte_time : previous_end_time_;
  draft_.duration = std::clamp(end_time - start_time, 0us, max_duration_);
  previous_end_time_ = end_time;
  draft_.frame_end_mask = take_frame_end_mask();
  if (is_packing_) draft_.packed = {.preamble = stored_preamble_, .payload = packer_.get_output()};
  handle_draft(draft_);
  is_packing_ = uses_packing(settings_, payload_alignment_);
  flush_time_ = infinite_future;
  stored_preamble_.clear();
  packer_.start_run();
  draft_.sequence = draft_.sequence.get_next();
  draft_.preamble.clear();
  draft_.payload.clear();
  draft_.packed.reset();
  draft_.random_access_offset.reset();
  draft_.switch_point.reset();
  draft_.is_discontinuity = false;
}

}  // namespace fogrelay::origin
