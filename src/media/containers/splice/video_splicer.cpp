#include "media/containers/splice/video_splicer.h"

#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

constexpr std::int64_t min_dts_step = ticks_per_second / 250;

// Replaces the last `size` bytes of the payload with stuffing.
void truncate_payload(QueuedPacket& packet, std::size_t size) {
  const TsPacket fields = parse_ts_packet(packet.bytes);
  Bytes bytes;
  append_pes_packets(bytes, fields.pid, fields.continuity_counter,
                     fields.payload.first(fields.payload.size() - size));
  bytes[1] = packet.bytes[1];  // Keeps the unit start indicator.
  copy_bytes(bytes, packet.bytes.data());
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
  find_frame_starts(fields.is_unit_start, offset);
  if (leading_filter_ && fields.is_unit_start && frame_offset_ == offset) {
    filter_held_frame(*leading_filter_);
    if (leading_filter_->is_finished()) leading_filter_.reset();
  }
  for (; !held_packets_.empty() && held_packets_.front().end_offset <= frame_offset_ &&
         held_packets_.front().start_offset < frame_offset_;
       held_packets_.pop_front()) {
    held_packets_.front().packet->state = QueuedPacket::State::released;
  }
  packet.state = QueuedPacket::State::held;
  held_packets_.push_back({&packet, offset, finder_.get_stream_size()});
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
    if (!held_packets_.empty()) {
      truncate_payload(*held_packets_.back().packet,
                       held_packets_.back().end_offset - frame_offset_);
    }
  }
  release_packets();
  reader_ = {};
  finder_.handle_loss();
  frame_offset_ = finder_.get_stream_size();
  follows_splice_ = true;
  leading_filter_.emplace(codec_);
}

// The held packets end with a frame. It can be replaced only if they also start with it.
void VideoSplicer::filter_held_frame(LeadingPictureFilter& filter) {
  std::vector<QueuedPacket*> packets;
  PesReader reader;
  std::optional<std::int64_t> pts;
  Bytes pes_packet;
  Bytes frame;
  for (const HeldPacket& held : held_packets_) {
    const PesFragment fragment = reader.read_packet(parse_ts_packet(held.packet->bytes));
    if (fragment.header && frame.empty()) {
      pts = fragment.header->pts;
      pes_packet.assign(fragment.header_bytes.begin(), fragment.header_bytes.end());
    }
    append_bytes(frame, fragment.stream_bytes);
    packets.push_back(held.packet);
  }
  if (!pts || to_string_view(frame).find(nal_start_code) > 1) return;
  const std::optional<Bytes> replacement = filter.filter_frame(*pts, frame);
  if (!replacement) return;
  write_big_endian<std::uint16_t>(&pes_packet[4], 0);  // PES_packet_length
  append_bytes(pes_packet, *replacement);
  overwrite_packets(packets, replacement->empty() ? ByteView{} : pes_packet);
  held_packets_.resize(packets.size());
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
  if (is_unit_start && !has_nal_units(codec_)) frame_offset_ = packet_offset;
  precedes_random_access_ = false;
  for (auto event = finder_.poll_event(); event != none; event = finder_.poll_event()) {
    if (event == frame_start) {
      frame_offset_ = finder_.get_stream_size() - finder_.get_frame_bytes().size();
      precedes_random_access_ = !is_unit_start || frame_offset_ > packet_offset;
    } else if (event == other_frame) {
      precedes_random_access_ = false;
    }
  }
}

}  // namespace fogrelay::containers
