#include "media/containers/splice/audio_splicer.h"

namespace fogrelay::containers {
namespace {

// Audio that steps back further is in another time base.
constexpr std::int64_t max_overlap = 3 * ticks_per_second;

Bytes trim_pes_packet(const AudioPesPacket& pes, AudioBoundary start, AudioBoundary end) {
  Bytes trimmed;
  append_bytes(trimmed, ByteView{pes.bytes}.first(pes.header.header_size));
  append_bytes(trimmed, ByteView{pes.bytes}.subspan(start.offset, end.offset - start.offset));
  write_pts(trimmed, start.pts);
  write_dts(trimmed, start.pts);
  if (pes.header.packet_size > 0) write_big_endian<std::uint16_t>(&trimmed[4], trimmed.size() - 6);
  return trimmed;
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
  for (QueuedPacket* packet : held_packets_) packet->state = QueuedPacket::State::released;
  held_packets_.clear();
}

void AudioSplicer::end_input(bool /*ends_at_keyframe*/) {
  finish_pes_packet(/*is_end_of_input=*/true);
  follows_splice_ = true;
}

void AudioSplicer::finish_pes_packet(bool is_end_of_input) {
  const AudioPesPacket pes = buffer_.take_packet(is_end_of_input);
  const std::vector<AudioBoundary>& boundaries = pes.boundaries;
  if (held_packets_.empty()) return;
  if (boundaries.empty()) {
    return is_end_of_input || follows_splice_ ? replace_packets({}) : release_packets();
  }
  std::size_t index = 0;
  while (index + 1 < boundaries.size() && is_repetition(boundaries[index], boundaries[index + 1])) {
    ++index;
  }
  if (index + 1 == boundaries.size()) return replace_packets({});
  end_pts_ = boundaries.back().pts;
  follows_splice_ = false;
  if (index == 0 && !is_end_of_input) return release_packets();
  replace_packets(trim_pes_packet(pes, boundaries[index], boundaries.back()));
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
  release_packets();
}

}  // namespace fogrelay::containers
