#include "media/containers/splice/metadata_splicer.h"

#include <algorithm>
#include <utility>

namespace fogrelay::containers {
namespace {

constexpr std::size_t max_tag_count = 32;
constexpr std::int64_t max_rendition_skew = 15 * ticks_per_second / 1000;  // Of one tag's PTS.

}  // namespace

void MetadataSplicer::add_packet(QueuedPacket& packet) {
  const TsPacket fields = parse_ts_packet(packet.bytes);
  if (fields.is_unit_start) {
    release_packets();
  } else if (held_packets_.empty()) {
    return;
  }
  packet.state = QueuedPacket::State::held;
  held_packets_.push_back(&packet);
  append_bytes(pes_packet_, fields.payload);
  const std::optional<PesHeader> header = parse_pes_header(pes_packet_);
  if (!header || !header->pts || header->packet_size < header->header_size) {
    release_packets();
  } else if (pes_packet_.size() >= header->packet_size) {
    const ByteView tag = ByteView{pes_packet_}.first(header->packet_size);
    finish_tag({*header->pts,
                Bytes(tag.begin() + static_cast<std::ptrdiff_t>(header->header_size), tag.end())});
  }
}

void MetadataSplicer::end_input(bool /*ends_at_keyframe*/) {
  finish_packets(QueuedPacket::State::dropped);
  for (Tag& tag : output_tags_) tag.is_of_previous_input = true;
}

// Equal tags of one input are the encoder's own repetitions.
void MetadataSplicer::finish_tag(Tag tag) {
  const auto copy = std::ranges::find_if(output_tags_, [&](const Tag& other) {
    return other.is_of_previous_input && other.bytes == tag.bytes &&
           std::abs(subtract_timestamps(other.pts, tag.pts)) <= max_rendition_skew;
  });
  if (copy != output_tags_.end()) {
    copy->is_of_previous_input = false;
    return finish_packets(QueuedPacket::State::dropped);
  }
  output_tags_.push_back(std::move(tag));
  if (output_tags_.size() > max_tag_count) output_tags_.pop_front();
  release_packets();
}

void MetadataSplicer::finish_packets(QueuedPacket::State state) {
  for (QueuedPacket* packet : std::exchange(held_packets_, {})) packet->state = state;
  pes_packet_.clear();
}

}  // namespace fogrelay::containers
