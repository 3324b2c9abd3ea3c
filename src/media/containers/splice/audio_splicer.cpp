#include "media/containers/splice/audio_splicer.h"

#include <tuple>
#include <utility>

namespace fogrelay::containers {
namespace {

// Audio that steps back further is in another time base.
constexpr std::int64_t max_overlap = 3 * ticks_per_second;

Bytes trim_pes_packet(const AudioPesPacket& pes, AudioBoundary start, AudioBoundary end) {
  Bytes trimmed;
  if (start.offset == end.offset) return trimmed;
  append_bytes(trimmed, ByteView{pes.bytes}.first(pes.header.header_size));
  append_bytes(trimmed, ByteView{pes.bytes}.subspan(start.offset, end.offset - start.offset));
  if (start.pts == end.pts) {
    remove_timestamps(trimmed);  // No frame starts in it.
  } else if (pes.header.pts) {
    write_pts(trimmed, start.pts);
    write_dts(trimmed, start.pts);
  }
  if (pes.header.packet_size > 0) write_big_endian<std::uint16_t>(&trimmed[4], trimmed.size() - 6);
  return trimmed;
}

void release_packet_list(std::vector<QueuedPacket*>& packets) {
  for (QueuedPacket* packet : packets) packet->state = QueuedPacket::State::released;
  packets.clear();
}

}  // namespace

void AudioSplicer::add_packet(QueuedPacket& packet) {
  const TsPacket fields = parse_ts_packet(packet.bytes);
  if (fields.is_unit_start) {
    if (!held_packets_.empty()) finish_pes_packet(/*is_end_of_input=*/false);
  } else if (held_packets_.empty()) {
    if (follows_splice_) packet.state = QueuedPacket::State::dropped;
    return;
  }
  packet.state = QueuedPacket::State::held;
  held_packets_.push_back(&packet);
  if (buffer_.add_payload(fields.payload)) finish_pes_packet(/*is_end_of_input=*/false);
}

void AudioSplicer::release_packets() {
  // The rest of the unfinished PES packet will bypass buffer_.
  if (!held_packets_.empty()) std::ignore = buffer_.take_packet(/*is_end_of_input=*/true);
  release_packet_list(partial_frame_packets_);
  release_packet_list(held_packets_);
}

void AudioSplicer::end_input(bool /*ends_at_keyframe*/) {
  finish_pes_packet(/*is_end_of_input=*/true);
  if (!partial_frame_packets_.empty()) {
    overwrite_packets(partial_frame_packets_, pes_without_partial_frame_);
    release_packet_list(partial_frame_packets_);
  }
  follows_splice_ = true;
}

void AudioSplicer::finish_pes_packet(bool is_end_of_input) {
  const AudioPesPacket pes = buffer_.take_packet(is_end_of_input);
  const std::vector<AudioBoundary>& boundaries = pes.boundaries;
  if (held_packets_.empty()) return;
  if (boundaries.empty() && pes.ends_within_frame && !partial_frame_packets_.empty()) {
    std::ranges::copy(std::exchange(held_packets_, {}), std::back_inserter(partial_frame_packets_));
    return;
  }
  if (is_end_of_input &&
      (boundaries.empty() || boundaries.back().offset == pes.header.header_size)) {
    return replace_packets({});
  }
  release_packet_list(partial_frame_packets_);
  if (boundaries.empty()) {
    return follows_splice_ ? replace_packets({}) : release_packet_list(held_packets_);
  }

  AudioBoundary start{pes.header.header_size, boundaries.front().pts};
  if (follows_splice_) {
    const auto first_new = std::ranges::adjacent_find(
        boundaries, [this](auto first, auto second) { return !is_repetition(first, second); });
    if (first_new == boundaries.end()) return replace_packets({});
    start = *first_new;
    follows_splice_ = false;
  }
  const AudioBoundary end = pes.get_whole_frames_end();
  end_pts_ = end.pts;
  if (is_end_of_input) return replace_packets(trim_pes_packet(pes, start, end));
  if (start.offset > pes.header.header_size) {
    overwrite_packets(held_packets_, trim_pes_packet(pes, start, boundaries.back()));
  }
  if (!pes.ends_within_frame) return release_packet_list(held_packets_);
  partial_frame_packets_ = std::exchange(held_packets_, {});
  pes_without_partial_frame_ = trim_pes_packet(pes, start, end);
}

// True if most of the frame precedes the end of the previous input's audio.
bool AudioSplicer::is_repetition(AudioBoundary start, AudioBoundary end) const {
  if (!follows_splice_ || !end_pts_) return false;
  const std::int64_t overlap = subtract_timestamps(*end_pts_, (start.pts + end.pts) / 2);
  return overlap >= 0 && overlap < max_overlap;
}

// `pes_packet` is no longer than the original, so it fits in the held packets.
void AudioSplicer::replace_packets(ByteView pes_packet) {
  overwrite_packets(held_packets_, pes_packet);
  release_packet_list(held_packets_);
}

}  // namespace fogrelay::containers
