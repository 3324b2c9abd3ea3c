#include "media/containers/splice/video_splicer.h"

#include <utility>

#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

constexpr std::int64_t min_dts_step = ticks_per_second / 250;

// A payload of another size also replaces the adaptation field.
void replace_payload(QueuedPacket& packet, ByteView payload) {
  const TsPacket fields = parse_ts_packet(packet.bytes);
  Bytes bytes;
  if (payload.size() == fields.payload.size()) {
    append_bytes(bytes, ByteView{packet.bytes}.first(ts_packet_size - payload.size()));
    append_bytes(bytes, payload);
  } else {
    append_pes_packets(bytes, fields.pid, 0, payload);
    write_continuity_counter(bytes, fields.continuity_counter);
    bytes[1] = packet.bytes[1];  // Keeps the unit start indicator.
  }
  copy_bytes(ByteView{bytes}.first(ts_packet_size), packet.bytes.data());
  packet.inserted_packets.assign(bytes.begin() + ts_packet_size, bytes.end());
}

}  // namespace

VideoSplicer::VideoSplicer(const ElementaryStream& stream) : codec_(stream.codec) {
  finder_.set_stream(stream);
}

void VideoSplicer::add_packet(QueuedPacket& packet) {
  adjust_dts(packet);
  const TsPacket fields = parse_ts_packet(packet.bytes);
  const std::uint64_t offset = finder_.get_stream_size();
  finder_.add_bytes(reader_.read_packet(fields).stream_bytes);
  packet.state = QueuedPacket::State::held;
  HeldPacket& held =
      held_packets_.emplace_back(HeldPacket{&packet, offset, finder_.get_stream_size()});
  if (leading_filter_) {
    append_bytes(held.payload, fields.payload);
    if (const auto header = fields.is_unit_start ? parse_pes_header(held.payload) : std::nullopt) {
      held.unused_pts = header->pts;
      // With a PES_packet_length of 0, a replacement can be longer than its frame.
      if (codec_ == Codec::h264) write_big_endian<std::uint16_t>(&held.payload[4], 0);
      replace_payload(packet, held.payload);
    }
  }
  find_frame_starts(fields.is_unit_start, offset);
  for (; !held_packets_.empty() && held_packets_.front().end_offset <= frame_offset_ &&
         held_packets_.front().start_offset < frame_offset_ &&
         !(leading_filter_ && held_packets_.front().unused_pts);
       held_packets_.pop_front()) {
    held_packets_.front().packet->state = QueuedPacket::State::released;
  }
}

void VideoSplicer::release_packets() {
  for (const HeldPacket& held : held_packets_) held.packet->state = QueuedPacket::State::released;
  held_packets_.clear();
}

void VideoSplicer::end_input(bool ends_at_keyframe) {
  if (!ends_at_keyframe || precedes_random_access_) {
    for (; !held_packets_.empty() && held_packets_.back().start_offset >= frame_offset_;
         held_packets_.pop_back()) {
      held_packets_.back().packet->state = QueuedPacket::State::dropped;
    }
    if (!held_packets_.empty() && held_packets_.back().end_offset > frame_offset_) {
      const HeldPacket& held = held_packets_.back();
      const ByteView payload = held.payload.empty() ? parse_ts_packet(held.packet->bytes).payload
                                                    : ByteView{held.payload};
      replace_payload(*held.packet,
                      payload.first(payload.size() - (held.end_offset - frame_offset_)));
    }
  }
  release_packets();
  reader_ = {};
  finder_.handle_loss();
  frame_offset_ = finder_.get_stream_size();
  follows_splice_ = true;
  leading_filter_.emplace(codec_);
}

void VideoSplicer::end_frame(std::uint64_t end_offset) {
  if (leading_filter_ && end_offset > frame_offset_) {
    filter_held_frame(*leading_filter_, end_offset);
    if (leading_filter_->is_finished()) leading_filter_.reset();
  }
  frame_offset_ = end_offset;
}

void VideoSplicer::filter_held_frame(LeadingPictureFilter& filter, std::uint64_t end_offset) {
  HeldPacket* header_packet = nullptr;
  std::optional<std::int64_t> pts;
  Bytes frame;
  for (HeldPacket& held : held_packets_) {
    if (held.unused_pts && held.start_offset <= frame_offset_) {
      pts = std::exchange(held.unused_pts, std::nullopt);
      header_packet = &held;
    }
    append_bytes(frame, held.select_bytes(frame_offset_, end_offset));
  }
  const bool is_whole =
      frame.size() == end_offset - frame_offset_ && to_string_view(frame).find(nal_start_code) <= 1;
  std::optional<Bytes> replacement = is_whole ? filter.filter_frame(pts, frame) : std::nullopt;
  if (!replacement || try_replace_pes_packets(end_offset, *replacement)) return;
  if (replacement->empty() && header_packet != nullptr) {
    remove_timestamps(header_packet->payload);
    replace_payload(*header_packet->packet, header_packet->payload);
  }
  overwrite_frame(end_offset, std::move(*replacement));
}

// Returns false, with no effect, if the frame shares a PES packet with another one, or if
// `replacement` needs more packets.
bool VideoSplicer::try_replace_pes_packets(std::uint64_t end_offset, ByteView replacement) {
  const auto starts_pes_packet = [](const HeldPacket& held, std::uint64_t offset) {
    return held.start_offset == offset && parse_ts_packet(held.packet->bytes).is_unit_start;
  };
  Bytes pes_packet = held_packets_.front().payload;
  const std::optional<PesHeader> header = parse_pes_header(pes_packet);
  if (!header || !starts_pes_packet(held_packets_.front(), frame_offset_) ||
      !starts_pes_packet(held_packets_.back(), end_offset)) {
    return false;
  }
  pes_packet.resize(header->header_size);
  write_big_endian<std::uint16_t>(&pes_packet[4], 0);  // PES_packet_length
  append_bytes(pes_packet, replacement);
  std::vector<QueuedPacket*> packets(held_packets_.size() - 1);
  if (count_pes_packets(pes_packet) > packets.size()) return false;
  std::ranges::transform(held_packets_.begin(), held_packets_.end() - 1, packets.begin(),
                         &HeldPacket::packet);
  overwrite_packets(packets, replacement.empty() ? ByteView{} : pes_packet);
  held_packets_.erase(held_packets_.begin() + std::ssize(packets), held_packets_.end() - 1);
  return true;
}

// Zero bytes, which may precede any start code, fill the rest of the frame.
void VideoSplicer::overwrite_frame(std::uint64_t end_offset, Bytes replacement) {
  replacement.resize(std::max<std::size_t>(replacement.size(), end_offset - frame_offset_));
  ByteView remainder = replacement;
  for (HeldPacket& held : held_packets_) {
    const MutableByteView bytes = held.select_bytes(frame_offset_, end_offset);
    if (bytes.empty()) continue;
    const std::uint8_t* end = copy_bytes(remainder.first(bytes.size()), bytes.data());
    remainder = remainder.subspan(bytes.size());
    if (held.end_offset >= end_offset) {
      held.payload.insert(held.payload.begin() + (end - held.payload.data()), remainder.begin(),
                          remainder.end());
    }
    replace_payload(*held.packet, held.payload);
  }
}

MutableByteView VideoSplicer::HeldPacket::select_bytes(std::uint64_t start, std::uint64_t end) {
  start = std::clamp(start, start_offset, end_offset);
  end = std::clamp(end, start, end_offset);
  return MutableByteView{payload}.last(end_offset - start).first(end - start);
}

// A rendition with more reordered frames decodes the same keyframe earlier.
void VideoSplicer::adjust_dts(QueuedPacket& packet) {
  const TsPacket fields = parse_ts_packet(packet.bytes);
  auto header = fields.is_unit_start ? parse_pes_header(fields.payload) : std::nullopt;
  if (!header || !header->pts) return;
  if (follows_splice_ && last_header_) {
    const std::int64_t step = subtract_timestamps(*header->dts, *last_header_->dts);
    // A preamble has the timestamps of its keyframe.
    const std::int64_t min_step = header->pts == last_header_->pts ? 0 : min_dts_step;
    const std::int64_t delay =
        std::min(min_step - step, subtract_timestamps(*header->pts, *header->dts));
    follows_splice_ = delay > 0 && !is_timestamp_jump(step);
    if (follows_splice_) {
      *header->dts += delay;
      write_dts(MutableByteView{packet.bytes}.last(fields.payload.size()), *header->dts);
    }
  }
  last_header_ = header;
}

void VideoSplicer::find_frame_starts(bool is_unit_start, std::uint64_t packet_offset) {
  using enum KeyframeFinder::Event;
  if (is_unit_start && codec_ == Codec::other_video) end_frame(packet_offset);
  precedes_random_access_ = false;
  for (auto event = finder_.poll_event(); event != none; event = finder_.poll_event()) {
    if (event == frame_start) {
      end_frame(finder_.get_stream_size() - finder_.get_frame_bytes().size());
      precedes_random_access_ = !is_unit_start || frame_offset_ != packet_offset;
    } else if (event == other_frame) {
      precedes_random_access_ = false;
    }
  }
}

}  // namespace fogrelay::containers
