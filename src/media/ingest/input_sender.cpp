#include "media/ingest/input_sender.h"

#include <boost/container_hash/hash.hpp>
#include <utility>

namespace fogrelay::ingest {
namespace {

constexpr std::size_t max_queued_size = 8 << 20;
constexpr std::size_t format_probe_size = 2048;
constexpr Duration program_timeout = 2s;
// Two encoders can code a smaller frame alike, for example one that repeats its predecessor.
constexpr std::size_t min_hashed_frame_size = 512;
constexpr std::size_t max_frame_hash_count = 128;
constexpr std::uint8_t mpeg_ts_payload_type = 33;  // RFC 3551.

}  // namespace

void InputSender::add_bytes(TimePoint now, ByteView bytes) {
  containers::append_bytes(
      first_bytes_, bytes.first(std::min(bytes.size(), format_probe_size - first_bytes_.size())));
  const Bytes aligned_packets = aligner_.align_bytes(bytes);
  size_since_last_packet_ = aligned_packets.empty() ? size_since_last_packet_ + bytes.size() : 0;
  Bytes packets = filter_.filter_packets(aligned_packets);
  if (packets.empty()) {
    return;
  }
  containers::for_each_packet(
      packets, [&](ByteView packet) { record_activity(now, containers::parse_ts_packet(packet)); });
  queued_size_ += packets.size();
  queue_.push_back({now, std::move(packets)});
}

void InputSender::add_frames(TimePoint now, ByteView packets) {
  has_whole_frames_ = true;
  add_bytes(now, packets);
}

void InputSender::add_datagram(TimePoint now, ByteView datagram) {
  if (is_rtcp_packet(datagram) && (rtp_stream_ || !is_bare_transport_stream(datagram))) {
    return;
  }
  const auto packet = parse_rtp_packet(datagram);
  const bool was_rtp = rtp_stream_.has_value();
  if (rtp_stream_ && (!packet || packet->ssrc != rtp_stream_->ssrc ||
                      packet->payload_type != rtp_stream_->payload_type)) {
    add_bytes(now, rtp_stream_->buffer.release_payloads(infinite_future));
    rtp_stream_.reset();
    aligner_.discard_partial_packet();
  }
  if (!rtp_stream_ && packet &&
      !(was_rtp ? containers::is_packet_sequence(datagram) : is_bare_transport_stream(datagram)) &&
      (packet->payload_type == mpeg_ts_payload_type ||
       containers::is_packet_sequence(packet->payload))) {
    rtp_stream_ = {packet->ssrc, packet->payload_type, RtpReorderBuffer(packet->sequence_number)};
  }
  if (rtp_stream_) {
    add_bytes(now, rtp_stream_->buffer.add_packet(now, packet->sequence_number, packet->payload));
  } else {
    add_bytes(now, datagram);
  }
}

void InputSender::handle_timeout(TimePoint now) {
  if (rtp_stream_) {
    add_bytes(now, rtp_stream_->buffer.release_payloads(now));
  }
}

void InputSender::set_preferred_programs(const std::vector<std::uint16_t>& numbers,
                                         std::optional<std::uint16_t> default_number) {
  if (!filter_.set_preferred_numbers(numbers, default_number)) return;
  queue_.clear();
  queued_size_ = 0;
  header_repeater_ = {};
  codec_headers.reset();
  activity_ = {};
}

Bytes InputSender::take_queued_packets() {
  Bytes packets;
  for (const QueuedPackets& entry : queue_) {
    containers::append_bytes(packets, entry.packets);
  }
  queue_.clear();
  queued_size_ = 0;
  has_earlier_packets_ = true;
  return header_repeater_.insert_headers(packets);
}

void InputSender::discard_earlier_packets() {
  while (queue_.size() > 2) discard_first_packets();
}

bool InputSender::discard_packets_before(TimePoint time) {
  const std::size_t previous_size = queued_size_;
  while (queue_.size() > 1 && (queue_.front().time < time || queued_size_ > max_queued_size)) {
    discard_first_packets();
  }
  return queued_size_ < previous_size;
}

bool InputSender::has_queued_packets_until(TimePoint time) const {
  return !queue_.empty() && time >= queue_.front().time;
}

std::optional<CodecHeaders> InputSender::take_codec_headers(TimePoint now) {
  const auto dts = std::exchange(video_dts_, std::nullopt);
  const auto& video = tracker_.get_program().video;
  if (!dts || !video) return std::nullopt;
  return CodecHeaders{.codec = video->codec,
                      .parameter_sets = header_repeater_.get_parameter_sets(),
                      .dts = *dts,
                      .time = now,
                      .frame_hashes = frame_hashes_};
}

std::uint64_t InputSender::take_invalid_size() {
  const std::uint64_t total_size = aligner_.get_discarded_size();
  return total_size - std::exchange(reported_invalid_size_, total_size);
}

std::optional<std::string> InputSender::explain_unusable_input(TimePoint now) const {
  if (size_since_last_packet_ >= format_probe_size) {
    return "is not an MPEG transport stream: " + containers::describe_invalid_input(first_bytes_);
  }
  if (!first_bytes_.empty() && !filter_.get_selected_number() &&
      now - std::max(start_time_, activity_.packet_time) >= program_timeout) {
    return "has no program to relay: " + filter_.explain_missing_program();
  }
  return std::nullopt;
}

// Such a datagram can resemble RTP, if it starts with an M2TS timestamp or the rest of a packet.
bool InputSender::is_bare_transport_stream(ByteView datagram) const {
  return aligner_.is_continuation(datagram) || containers::is_packet_sequence(datagram);
}

void InputSender::discard_first_packets() {
  has_earlier_packets_ = true;
  header_repeater_.read_discarded_packets(queue_.front().packets);
  queued_size_ -= queue_.front().packets.size();
  queue_.pop_front();
}

void InputSender::record_frame_payload(const containers::TsPacket& packet) {
  if (packet.is_unit_start) {
    if (frame_size_ >= min_hashed_frame_size) frame_hashes_.push_back(frame_hash_);
    if (frame_hashes_.size() > max_frame_hash_count) frame_hashes_.erase(frame_hashes_.begin());
    frame_hash_ = frame_size_ = 0;
  }
  boost::hash_combine(frame_hash_, std::hash<std::string_view>{}(to_string_view(packet.payload)));
  frame_size_ += packet.payload.size();
}

void InputSender::record_activity(TimePoint now, const containers::TsPacket& packet) {
  if (now != activity_.packet_time) {
    activity_.previous_packet_time = std::exchange(activity_.packet_time, now);
  }
  tracker_.handle_packet(packet);
  if (const auto& audio = tracker_.get_program().audio;
      audio && packet.pid == audio->pid && !packet.payload.empty()) {
    activity_.audio_time = now;
  }
  if (!tracker_.get_program().has_primary_payload(packet)) {
    return;
  }
  activity_.primary_time = now;
  if (declares_video()) {
    activity_.video_time = now;
    if (const auto dts = containers::read_dts(packet)) video_dts_ = dts;
    record_frame_payload(packet);
  }
  if (packet.is_unit_start) {
    if (packet.has_random_access_indicator) activity_.keyframe_time = now;
    auto& times = activity_.pes_start_times;
    *std::shift_left(times.begin(), times.end(), 1) = now;
  }
}

}  // namespace fogrelay::ingest
