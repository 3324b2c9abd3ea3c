#include "media/cmaf_ingest/record_pacer.h"

#include <utility>

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration max_backlog = 3s;  // Or one segment, if that is longer.
constexpr std::size_t measured_segment_count = 4;
constexpr double catch_up_ratio = 1.05;  // For a source that exceeds its declared rate.
constexpr Duration segment_burst_duration = 30ms;
constexpr Duration heartbeat_interval = 100ms;
constexpr Duration padding_interval = 200ms;  // A viewer uses the CDN after a silence of 1 s.
constexpr Duration delivery_tolerance = 300ms;
// A standby must take over while the overdue segment is recent enough to be sent.
constexpr Duration max_delivery_delay = 3s;
constexpr Duration damage_duration = 3500ms;  // A standby waits for 3 damaged seconds.

}  // namespace

Bytes encode_record(const ObjectRecord& record) {
  Bytes bytes;
  append_object_record(bytes, record);
  return bytes;
}

RecordPacer::RecordPacer(Bitrate declared_rate, InputHandler handle_input)
    : declared_rate_{declared_rate.get_bytes_per_second()},
      handle_input_{std::move(handle_input)},
      bucket_{declared_rate_, declared_rate_ * to_seconds(record_burst_duration)} {}

void RecordPacer::add_record(TimePoint now, Bytes record, bool is_video) {
  if (is_video) video_time_ = now;
  if (!segments_.empty()) segments_.back().size += static_cast<double>(record.size());
  queued_size_ += record.size();
  queue_.push_back({std::move(record), {.has_video = is_video}});
}

void RecordPacer::add_end_record(Bytes record) {
  const auto get_object_id = [](ByteView bytes) {
    return read_object_record(bytes).value().object_id;
  };
  const ObjectId id = get_object_id(record);
  const auto predecessor = std::find_if(queue_.rbegin(), queue_.rend(), [&](const Entry& entry) {
    return entry.fields.is_random_access || entry.fields.is_discontinuity ||
           get_object_id(entry.record) == id;
  });
  queued_size_ += record.size();
  queue_.insert(predecessor.base(), {std::move(record), {.has_video = false}});
}

void RecordPacer::start_segment(TimePoint now, const SegmentStart& start) {
  delivery_interval_ = start.delivery_interval;
  update_rate(now);
  if (segments_.size() == measured_segment_count) segments_.pop_front();
  segments_.push_back({.duration = start.duration});
  const bool is_late =
      static_cast<double>(queued_size_) >
      bucket_.get_rate() *
          to_seconds(std::max({max_backlog, start.duration, start.delivery_interval}));
  if (is_late) release_late_records();
  add_record(now, encode_record({RecordKind::padding}), true);
  InputData& fields = queue_.back().fields;
  fields.is_random_access = true;
  fields.is_discontinuity = is_late;
  constexpr std::uint32_t ticks_per_millisecond = 90;
  fields.switch_point =
      (static_cast<std::uint32_t>(
           std::chrono::round<std::chrono::milliseconds>(start.media_time).count()) *
       ticks_per_millisecond) &
      INT32_MAX;
}

void RecordPacer::release_late_records() {
  discarded_size_ += std::exchange(queued_size_, 0);
  for (const Entry& entry : std::exchange(queue_, {}))
    handle_input_({.bytes = entry.record, .has_video = false, .is_late = true});
}

void RecordPacer::restart_source(TimePoint now) {
  add_record(now, encode_record({RecordKind::reset}), false);
  queue_.back().fields.is_discontinuity = true;
  segments_.clear();
}

void RecordPacer::mark_damage(TimePoint now) { damage_end_time_ = now + damage_duration; }

void RecordPacer::release_records(TimePoint now) {
  // An MPD may state its start seconds late, so the first segments can be old. Pacing them would
  // delay a low-latency stream for a minute.
  const bool is_paced =
      segments_.size() == measured_segment_count || delivery_interval_ > record_burst_duration;
  for (; !queue_.empty(); queue_.pop_front()) {
    Entry& entry = queue_.front();
    // The end of an object has no body, and does not wait for the rate.
    if (bucket_.get_token_count(now) <= 0 && entry.record.size() > max_record_header_size) break;
    if (is_paced) bucket_.consume_tokens(now, static_cast<double>(entry.record.size()));
    queued_size_ -= entry.record.size();
    entry.fields.bytes = entry.record;
    handle_input_(entry.fields);
    record_time_ = now;
  }
  // Until the next delivery is overdue, neither the origin nor a player may see a stalled input.
  const Duration max_delay = std::min(delivery_interval_ / 2, max_delivery_delay);
  if (now - video_time_ > delivery_interval_ + max_delay + delivery_tolerance ||
      now - heartbeat_time_ < heartbeat_interval)
    return;
  heartbeat_time_ = now;
  const bool is_damaged = now < damage_end_time_;
  if (now - record_time_ < padding_interval) return handle_input_({.is_damaged = is_damaged});
  record_time_ = now;
  handle_input_({.bytes = encode_record({RecordKind::padding}), .is_damaged = is_damaged});
}

void RecordPacer::update_rate(TimePoint now) {
  SegmentSize total;
  for (const SegmentSize& segment : segments_) {
    total.size += segment.size;
    total.duration += segment.duration;
  }
  const double mean_rate = total.duration > 0s ? total.size / to_seconds(total.duration) : 0;
  const double rate = std::max(declared_rate_, catch_up_ratio * mean_rate);
  // A burst saves a whole segment little time, and overflows the queue of a viewer's line.
  const Duration burst_duration =
      delivery_interval_ > record_burst_duration ? segment_burst_duration : record_burst_duration;
  bucket_.set_limits(now, rate, rate * to_seconds(burst_duration));
}

}  // namespace fogrelay::cmaf_ingest
