#include "media/containers/splice/audio_pes_buffer.h"

#include <utility>

#include "media/containers/audio/aac.h"

namespace fogrelay::containers {
namespace {

// Selects adts_fixed_header, which is equal in the frames of a stream.
constexpr std::array<std::uint8_t, 4> fixed_header_mask = {0xff, 0xff, 0xff, 0xf0};
constexpr std::size_t max_adts_frame_size = 8191;

// `bytes` may end within the header.
bool matches_fixed_header(ByteView bytes, ByteView header) {
  if (header.empty()) return false;
  for (std::size_t index = 0; index < std::min(bytes.size(), fixed_header_mask.size()); ++index) {
    if (((bytes[index] ^ header[index]) & fixed_header_mask[index]) != 0) return false;
  }
  return true;
}

}  // namespace

bool AudioPesBuffer::add_payload(ByteView payload) {
  append_bytes(bytes_, payload);
  const std::size_t size = parse_pes_header(bytes_).value_or(PesHeader{}).packet_size;
  return size > 0 && bytes_.size() >= size;
}

AudioPesPacket AudioPesBuffer::take_packet(bool is_end_of_input) {
  AudioPesPacket packet{.bytes = std::exchange(bytes_, {})};
  packet.header = parse_pes_header(packet.bytes).value_or(PesHeader{});
  const std::optional<std::int64_t> pts = packet.header.pts;
  if (pts && last_pts_) {
    pts_interval_ =
        std::clamp<std::int64_t>(subtract_timestamps(*pts, *last_pts_), 0, ticks_per_second);
  }
  last_pts_ = is_end_of_input ? std::nullopt : pts;
  if (!try_split_adts_frames(packet) && pts) {
    packet.boundaries.push_back({packet.header.header_size, *pts});
    if (!is_end_of_input) {
      packet.boundaries.push_back({packet.bytes.size(), *pts + pts_interval_});
      fixed_header_.clear();
      next_frame_pts_.reset();
    }
  }
  if (is_end_of_input) {
    unparsed_bytes_.clear();
    next_frame_pts_.reset();
  }
  return packet;
}

bool AudioPesBuffer::try_split_adts_frames(AudioPesPacket& packet) {
  const ByteView payload = ByteView{packet.bytes}.subspan(packet.header.header_size);
  if (packet.header.header_size == 0 || payload.empty()) return false;
  Bytes joined_bytes = std::exchange(unparsed_bytes_, {});
  append_bytes(joined_bytes, payload);
  ByteView bytes = joined_bytes;
  while (!bytes.empty() &&
         (bytes[0] != 0xff || !is_frame_start(bytes, bytes.size() == payload.size()))) {
    bytes = bytes.subspan(1);
  }
  if (bytes.empty()) {
    append_bytes(unparsed_bytes_,
                 ByteView{joined_bytes}.last(std::min(joined_bytes.size(), max_adts_frame_size)));
    return false;
  }

  // A PTS belongs to the first frame that starts in its PES packet.
  const std::optional<std::int64_t> pts = packet.header.pts ? packet.header.pts : next_frame_pts_;
  const auto add_boundary = [&](std::size_t remaining_size) {
    if (!pts || remaining_size > payload.size()) return;
    const std::int64_t sample_count = std::ssize(packet.boundaries) * aac_frame_sample_count;
    const std::int64_t boundary_pts = *pts + (sample_count * ticks_per_second / sample_rate_);
    packet.boundaries.push_back({packet.bytes.size() - remaining_size, boundary_pts});
    next_frame_pts_ = boundary_pts;
  };
  add_boundary(bytes.size());
  while (const auto frame = parse_adts_frame(bytes)) {
    has_spanning_frames_ |= bytes.size() > payload.size();
    fixed_header_.assign(bytes.begin(), bytes.begin() + fixed_header_mask.size());
    sample_rate_ = frame->config.get_sample_rate();
    bytes = bytes.subspan(read_adts_frame_size(bytes));
    add_boundary(bytes.size());
  }
  if (bytes.empty() || bytes.size() >= max_adts_frame_size) return true;
  append_bytes(unparsed_bytes_, bytes);
  packet.ends_within_frame = matches_fixed_header(bytes, fixed_header_);
  if (packet.ends_within_frame && !packet.boundaries.empty()) add_boundary(0);
  return true;
}

// A sync word also occurs inside frames, so the header must equal that of another frame.
bool AudioPesBuffer::is_frame_start(ByteView bytes, bool starts_payload) const {
  const bool has_known_header = matches_fixed_header(bytes, fixed_header_);
  if (!parse_adts_frame(bytes)) {
    return has_known_header &&
           (starts_payload || has_spanning_frames_ || bytes.size() >= fixed_header_mask.size());
  }
  const ByteView next_bytes = bytes.subspan(read_adts_frame_size(bytes));
  return starts_payload || (matches_fixed_header(next_bytes, bytes) &&
                            (has_known_header || next_bytes.size() >= fixed_header_mask.size()));
}

}  // namespace fogrelay::containers
