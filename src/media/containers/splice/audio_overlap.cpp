#include "media/containers/splice/audio_overlap.h"

#include <utility>

namespace fogrelay::containers {
namespace {

constexpr std::size_t max_pes_count = 64;
constexpr std::size_t max_position_count = 32;
// A rendition whose audio is further behind has stopped, or has another time base.
constexpr std::int64_t max_audio_lag = 2 * ticks_per_second;
constexpr std::int64_t min_audio_lag = ticks_per_second / 100;  // Less is timestamp rounding.

}  // namespace

InputData AudioOverlap::extend_preamble(std::size_t rendition_id, InputData input) {
  Rendition& rendition = renditions_[rendition_id];
  if (input.is_discontinuity) {
    rendition.streams = {};
    rendition.metadata = {};
  }
  if (input.switch_point) {
    preamble_.assign(input.preamble.begin(), input.preamble.end());
    for (std::size_t index = 0; index < rendition.streams.size(); ++index) {
      AudioStream& stream = rendition.streams[index];
      if (stream.sent.empty()) continue;
      stream.positions.push_front({*input.switch_point, stream.sent.front().end_pts});
      if (stream.positions.size() > max_position_count) stream.positions.pop_back();
      append_missing_audio(rendition, index);
    }
    if (renditions_.size() > 1) rendition.metadata.append_packets(preamble_, max_preamble_size_);
    input.preamble = preamble_;
  }
  for_each_packet(input.bytes, [&](ByteView bytes) { read_packet(rendition, bytes); });
  return input;
}

void AudioOverlap::append_missing_audio(const Rendition& rendition, std::size_t stream_index) {
  const AudioStream& stream = rendition.streams[stream_index];
  const std::int64_t end_pts = stream.sent.front().end_pts;
  std::int64_t max_lag = 0;
  for (const auto& [id, other] : renditions_) {
    const AudioStream& other_stream = other.streams[stream_index];
    if (other_stream.sent.empty()) continue;
    const std::int64_t lag = subtract_timestamps(end_pts, other_stream.predict_end_pts(stream));
    if (lag < max_audio_lag) max_lag = std::max(max_lag, lag);
  }
  const std::ptrdiff_t offset = std::ssize(preamble_);
  const auto try_prepend_packets = [&](const Bytes& packets) {
    if (preamble_.size() + packets.size() > max_preamble_size_) return false;
    preamble_.insert(preamble_.begin() + offset, packets.begin(), packets.end());
    return true;
  };
  if (!try_prepend_packets(stream.open_packets)) return;
  for (const SentPes& pes : stream.sent) {
    if (subtract_timestamps(end_pts, pes.last_frame_end_pts) > max_lag - min_audio_lag ||
        !try_prepend_packets(pes.packets)) {
      return;
    }
  }
}

void AudioOverlap::read_packet(Rendition& rendition, ByteView bytes) const {
  const TsPacket packet = parse_ts_packet(bytes);
  rendition.tracker.handle_packet(packet);
  std::size_t index = 0;
  for (const ElementaryStream& description : rendition.tracker.get_streams()) {
    if (description.pid == packet.pid) rendition.metadata.add_packet(description, bytes);
    if (description.kind != StreamKind::audio || index == rendition.streams.size()) continue;
    if (description.pid == packet.pid)
      rendition.streams[index].add_packet(bytes, max_preamble_size_);
    ++index;
  }
}

void AudioOverlap::AudioStream::add_packet(ByteView bytes, std::size_t max_size) {
  const TsPacket packet = parse_ts_packet(bytes);
  if (packet.is_unit_start) finish_pes_packet();
  if (packet.payload.empty() || (!packet.is_unit_start && open_packets.empty())) return;
  append_bytes(open_packets, bytes);
  if (buffer.add_payload(packet.payload) || open_packets.size() > max_size) finish_pes_packet();
}

void AudioOverlap::AudioStream::finish_pes_packet() {
  if (open_packets.empty()) return;
  const AudioPesPacket pes = buffer.take_packet(/*is_end_of_input=*/false);
  if (!pes.boundaries.empty()) {
    sent.push_front(
        {std::move(open_packets), pes.get_whole_frames_end().pts, pes.boundaries.back().pts});
  } else if (pes.ends_within_frame && !sent.empty()) {
    append_bytes(sent.front().packets, open_packets);
  } else {
    sent.clear();  // A preamble's packets must be consecutive.
  }
  if (sent.size() > max_pes_count) sent.pop_back();
  open_packets.clear();
}

std::int64_t AudioOverlap::AudioStream::get_last_pes_duration() const {
  return sent.size() > 1 ? subtract_timestamps(sent[0].end_pts, sent[1].end_pts) : 0;
}

// If this rendition has yet to reach the keyframe, it lags at most as it did at recent keyframes.
// Unless both are interleaved alike, the phases of their PES packets can add one packet of each.
std::int64_t AudioOverlap::AudioStream::predict_end_pts(const AudioStream& other) const {
  const KeyframePosition& latest = other.positions.front();
  std::optional<std::int64_t> max_lag;
  const std::int64_t margin = get_last_pes_duration() + other.get_last_pes_duration();
  for (const KeyframePosition& position : other.positions) {
    const auto own =
        std::ranges::find(positions, position.switch_point, &KeyframePosition::switch_point);
    if (own == positions.end()) continue;
    if (&position == &latest) return own->audio_end_pts;
    const std::int64_t lag = subtract_timestamps(position.audio_end_pts, own->audio_end_pts);
    max_lag = std::max(max_lag.value_or(0), lag + (std::abs(lag) >= min_audio_lag ? margin : 0));
  }
  const std::int64_t current_lag = subtract_timestamps(latest.audio_end_pts, sent.front().end_pts);
  return latest.audio_end_pts - std::min(current_lag, max_lag.value_or(current_lag));
}

}  // namespace fogrelay::containers
