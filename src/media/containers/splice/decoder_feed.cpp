#include "media/containers/splice/decoder_feed.h"

#include <utility>

namespace fogrelay::containers {
namespace {

// Between frames that continue each other, with reordering and without a DTS.
constexpr std::int64_t max_frame_step = ticks_per_second / 4;

}  // namespace

void DecoderFeed::add_chunk(TimePoint now, const PlayedChunk& chunk) {
  now_ = now;
  splicer_.add_chunk(chunk);
}

void DecoderFeed::handle_skip(SequenceNumber sequence) {
  splicer_.handle_skip(sequence);
  flush_packets();
  forget_timestamps();
  cursor_.handle_skip();
}

void DecoderFeed::start_rendition(TrackId track_id) {
  splicer_.start_rendition(track_id);
  flush_packets();
  if (!splicer_.is_splicing()) cursor_.restart_at_random_access();
}

void DecoderFeed::end_stream() {
  splicer_.end_stream();
  cursor_.restart_at_random_access();
  flush_packets();
  forget_timestamps();
}

void DecoderFeed::handle_timeout(TimePoint now) {
  now_ = now;
  add_packets(cursor_.handle_timeout(now));
  if (deviating_dts_ && now - deviation_time_ >= WholeFrameCursor::max_hold_duration) report_step();
}

void DecoderFeed::add_spliced_chunk(const PlayedChunk& chunk) {
  if (chunk.is_discontinuity) {
    flush_packets();
    // In a ladder, the splicer omits the frame before the origin's mark, which is another loss.
    const bool is_reported = has_reported_step_ && chunk.random_access_offset &&
                             !chunk.can_switch && continues_timestamps(chunk.payload);
    if (!is_reported && std::exchange(has_delivered_, false)) callbacks_.handle_discontinuity();
    forget_timestamps();
  }
  if (chunk.random_access_offset) has_reported_step_ = false;
  add_packets(cursor_.select_bytes(now_, chunk));
  if (chunk.precedes_skip) {
    flush_packets();
    forget_timestamps();
  }
}

bool DecoderFeed::continues_timestamps(ByteView packets) const {
  std::optional<std::int64_t> dts;
  for_each_packet(packets, [&](ByteView packet) { dts = dts ? dts : read_video_dts(packet); });
  return dts && last_dts_ && std::abs(subtract_timestamps(*dts, *last_dts_)) <= max_frame_step;
}

std::optional<std::int64_t> DecoderFeed::read_video_dts(ByteView packet) const {
  const TsPacket fields = parse_ts_packet(packet);
  const bool is_video = video_pid_ ? video_pid_ == fields.pid : find_video_frame_start(packet) == 0;
  return is_video ? read_dts(fields) : std::nullopt;
}

void DecoderFeed::add_packets(ByteView packets) {
  for_each_packet(packets, [this](ByteView packet) {
    if (const auto dts = read_video_dts(packet)) {
      video_pid_ = parse_ts_packet(packet).pid;
      check_timestamp(*dts);
    }
    append_bytes(packets_, packet);
  });
  append_bytes(packets_, packets.last(packets.size() % ts_packet_size));
  if (!deviating_dts_) deliver_packets();
}

void DecoderFeed::check_timestamp(std::int64_t dts) {
  const auto is_step = [&] {
    return is_timestamp_jump(subtract_timestamps(dts, last_dts_.value_or(dts)));
  };
  if (dts == deviating_dts_) return;  // A further PES packet of that frame.
  if (deviating_dts_ && is_step()) report_step();
  deviating_dts_.reset();
  if (is_step()) {
    deliver_packets();
    deviating_dts_ = dts;
    deviation_time_ = now_;
  } else {
    last_dts_ = dts;
  }
}

void DecoderFeed::flush_packets() {
  add_packets(cursor_.take_held_bytes());
  if (deviating_dts_) report_step();
}

void DecoderFeed::report_step() {
  last_dts_ = std::exchange(deviating_dts_, std::nullopt);
  has_reported_step_ = true;
  callbacks_.handle_discontinuity();
  deliver_packets();
}

void DecoderFeed::deliver_packets() {
  if (packets_.empty()) return;
  has_delivered_ = true;
  callbacks_.handle_data(packets_);
  packets_.clear();
}

void DecoderFeed::forget_timestamps() {
  video_pid_.reset();
  last_dts_.reset();
}

}  // namespace fogrelay::containers
