#include "media/ingest/ts_scanner.h"

#include <utility>

#include "media/containers/ts/splice_cue.h"

namespace fogrelay::ingest {
namespace {

constexpr std::size_t max_retained_size = 348 * containers::ts_packet_size;  // 64 KiB.
// Keeps a preamble within max_preamble_size together with the tables and the parameter sets.
constexpr std::size_t max_preamble_frame_size = 1024;
// A frame is recognized from its first 6 bytes, each of which can be in a PES packet of its own.
constexpr std::size_t max_pes_header_count = 8;
// Every audio frame is a random access point, but each marked one costs a preamble.
constexpr std::int64_t audio_random_access_interval = containers::ticks_per_second / 2;
constexpr std::int64_t video_start_timeout = 3 * containers::ticks_per_second;
constexpr std::size_t max_cue_count_per_frame = 16;

}  // namespace

void TsScanner::scan_packets(ByteView packets, bool ends_with_whole_frame) {
  containers::for_each_packet(packets, [this](ByteView packet) { scan_packet(packet); });
  deliver_packets(pending_start_ ? std::exchange(pending_start_->offset, 0) : packets_.size(),
                  ends_with_whole_frame && !pending_start_);
}

void TsScanner::mark_discontinuity() {
  discard_pending_frame();
  flush_packets();
  is_discontinuity_ = has_delivered_;
  preamble_.reset();
  pes_reader_ = {};
  last_dts_.reset();
  media_time_.reset();
  first_audio_dts_.reset();
  last_random_access_dts_.reset();
  timestamp_jump_sum_ = 0;
  has_program_changed_ = false;
}

void TsScanner::flush_packets() {
  deliver_packets(packets_.size());
  if (pending_start_) {
    pending_start_ = create_start_after_last_packet(std::move(pending_start_->pes_header));
  }
}

std::string_view TsScanner::explain_missing_random_access() const {
  if (!tracker_.get_program().get_primary_stream()) {
    return "no PAT and PMT name a video or audio stream";
  }
  if (!last_dts_) {
    return "the stream that the PMT names is absent or scrambled";
  }
  if (keyframe_finder_.lacks_parameter_sets()) {
    return "no codec headers (SPS and PPS) have arrived; restart the encoder, or make it repeat "
           "them";
  }
  return "the encoder sends no keyframes";
}

void TsScanner::scan_packet(ByteView bytes) {
  const containers::TsPacket packet = containers::parse_ts_packet(bytes);
  track_program(packet);
  containers::append_bytes(packets_, bytes);
  if (tracker_.get_program().has_primary_payload(packet)) {
    scan_primary_packet(packet);
    size_since_primary_packet_ = 0;
  } else if (size_since_primary_packet_) {
    *size_since_primary_packet_ += bytes.size();
  }
  if (const auto& audio = tracker_.get_program().audio; audio && packet.pid == audio->pid) {
    scan_audio_packet(packet);
  }
  scan_cue_packet(packet);
  if (pending_start_ && packets_.size() - pending_start_->offset >= max_retained_size) {
    flush_packets();
  }
}

void TsScanner::track_program(const containers::TsPacket& packet) {
  const auto previous_stream = tracker_.get_program().get_primary_stream();
  if (!tracker_.handle_packet(packet)) {
    return;
  }
  cue_streams_.clear();
  for (const containers::ElementaryStream& listed : tracker_.get_streams()) {
    if (listed.codec == containers::Codec::scte35) cue_streams_.try_emplace(listed.pid);
  }
  const auto& stream = tracker_.get_program().get_primary_stream();
  if (stream == previous_stream) {
    has_program_changed_ = last_dts_.has_value();  // Otherwise a discontinuity precedes it.
    return;
  }
  if (previous_stream) {
    mark_discontinuity();
  }
  if (stream) {
    keyframe_finder_.set_stream(*stream);
  }
}

void TsScanner::scan_cue_packet(const containers::TsPacket& packet) {
  const auto stream = cue_streams_.find(packet.pid);
  if (stream == cue_streams_.end()) return;
  for (Bytes& section : stream->second.add_packet(packet)) {
    if (cue_sections_.size() < max_cue_count_per_frame &&
        !containers::parse_splice_cues(section).empty())
      cue_sections_.push_back(std::move(section));
  }
}

void TsScanner::scan_primary_packet(const containers::TsPacket& packet) {
  const containers::PesFragment fragment = pes_reader_.read_packet(packet);
  continuity_counter_ = packet.continuity_counter;
  if (fragment.follows_loss) {
    ++continuity_error_count_;
    is_damaged_ = true;
    discard_pending_frame();  // A truncated parameter set must not be stored.
  }
  const std::optional<std::int64_t> dts = fragment.header.value_or(containers::PesHeader{}).dts;
  if (dts) {
    check_timestamp(*dts);
    if (const auto bytes = std::exchange(next_parameter_sets_, std::nullopt);
        bytes && !bytes->empty() && keyframe_finder_.lacks_parameter_sets()) {
      keyframe_finder_.set_parameter_sets(*bytes);
    }
  }
  if (const auto& video = tracker_.get_program().video) {
    if (!containers::has_nal_units(video->codec) && packet.is_unit_start && fragment.header &&
        packet.has_random_access_indicator) {
      mark_random_access(create_start_at_last_packet(), fragment.header->pts);
    }
    scan_video_bytes(packet, fragment);
  }
}

// Players start at audio frames if the program has no video, or its video has never arrived.
void TsScanner::scan_audio_packet(const containers::TsPacket& packet) {
  const auto dts = containers::read_dts(packet);
  if (!dts) {
    return;
  }
  if (tracker_.get_program().video) {
    first_audio_dts_ = first_audio_dts_.value_or(*dts);
    if (last_dts_ || pending_start_ ||
        std::abs(containers::subtract_timestamps(*dts, *first_audio_dts_)) < video_start_timeout) {
      return;
    }
  }
  if (!last_random_access_dts_ ||
      std::abs(containers::subtract_timestamps(*dts, *last_random_access_dts_)) >=
          audio_random_access_interval) {
    last_random_access_dts_ = dts;
    mark_random_access(create_start_at_last_packet(), dts);
  }
}

void TsScanner::scan_video_bytes(const containers::TsPacket& packet,
                                 const containers::PesFragment& fragment) {
  if (fragment.header) {
    pes_headers_[keyframe_finder_.get_stream_size()].assign(fragment.header_bytes.begin(),
                                                            fragment.header_bytes.end());
    if (pes_headers_.size() > max_pes_header_count) {
      pes_headers_.erase(pes_headers_.begin());
    }
  }
  const ByteView bytes = fragment.stream_bytes;
  keyframe_finder_.add_bytes(bytes);
  using enum containers::KeyframeFinder::Event;
  for (auto event = keyframe_finder_.poll_event(); event != none;
       event = keyframe_finder_.poll_event()) {
    auto start = std::exchange(pending_start_, std::nullopt);
    if (event == keyframe && start) {
      const auto header = containers::parse_pes_header(start->pes_header);
      mark_random_access(std::move(*start), header ? header->pts : std::nullopt);
    } else if (event == frame_start) {
      const std::size_t frame_size = keyframe_finder_.get_frame_bytes().size();
      Bytes header = take_pes_header(keyframe_finder_.get_stream_size() - frame_size);
      // `packets_` is empty if an earlier keyframe was marked after this packet.
      const bool starts_packet =
          !packets_.empty() && frame_size <= bytes.size() &&
          std::ranges::none_of(bytes.first(bytes.size() - frame_size), std::identity{});
      if (starts_packet && size_since_primary_packet_) {
        deliver_packets(packets_.size() - containers::ts_packet_size);
        frame_end_distance_ = size_since_primary_packet_;
      }
      const bool starts_pes_packet = starts_packet && packet.is_unit_start;
      pending_start_ = starts_pes_packet ? create_start_at_last_packet(std::move(header))
                                         : create_start_after_last_packet(std::move(header));
    }
  }
}

void TsScanner::check_timestamp(std::int64_t dts) {
  const std::int64_t step = containers::subtract_timestamps(dts, last_dts_.value_or(dts));
  if (containers::is_timestamp_jump(step)) {
    timestamp_jump_sum_ = containers::subtract_timestamps(timestamp_jump_sum_ + step, 0);
  }
  last_dts_ = dts;
  timestamps_.push_back(
      {packets_.size() - containers::ts_packet_size, {static_cast<std::uint32_t>(dts)}});
  timestamps_.back().cue_sections = std::exchange(cue_sections_, {});
}

// The timestamps of a PES header belong to the first frame that starts in its packet.
Bytes TsScanner::take_pes_header(std::uint64_t frame_offset) {
  const auto end = pes_headers_.upper_bound(frame_offset);
  if (end == pes_headers_.begin()) {
    return {0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0};  // No optional field.
  }
  Bytes header = std::move(std::prev(end)->second);
  pes_headers_.erase(pes_headers_.begin(), end);
  return header;
}

TsScanner::StartPoint TsScanner::create_start_at_last_packet(Bytes pes_header) const {
  return {.offset = packets_.size() - containers::ts_packet_size,
          .table_packets = tracker_.get_table_packets(),
          .previous_continuity_counter = static_cast<std::uint8_t>(continuity_counter_ - 1),
          .pes_header = std::move(pes_header)};
}

// The preamble repeats the frame's bytes so far, without the end of the previous frame.
std::optional<TsScanner::StartPoint> TsScanner::create_start_after_last_packet(
    Bytes pes_header) const {
  const ByteView frame_bytes = keyframe_finder_.get_frame_bytes();
  if (frame_bytes.size() > max_preamble_frame_size) {
    return std::nullopt;
  }
  return StartPoint{.offset = packets_.size(),
                    .table_packets = tracker_.get_table_packets(),
                    .previous_continuity_counter = continuity_counter_,
                    .pes_header = std::move(pes_header),
                    .frame_prefix = Bytes(frame_bytes.begin(), frame_bytes.end())};
}

void TsScanner::mark_random_access(StartPoint start, std::optional<std::int64_t> pts) {
  deliver_packets(start.offset);
  if (pts) switch_point_ = *pts & 0x7fff'ffff;
  is_discontinuity_ |= std::exchange(has_program_changed_, false);
  is_discontinuity_ |= containers::is_timestamp_jump(std::exchange(timestamp_jump_sum_, 0));

  preamble_ = std::move(start.table_packets);
  const Bytes& parameter_sets = keyframe_finder_.get_missing_parameter_sets();
  if (start.pes_header.empty() || (parameter_sets.empty() && start.frame_prefix.empty())) {
    return;
  }
  Bytes pes_packet = std::move(start.pes_header);
  containers::append_bytes(pes_packet, parameter_sets);
  containers::append_bytes(pes_packet, start.frame_prefix);
  // With a PES_packet_length of 0, the stream's next packets continue this PES packet.
  write_big_endian<std::uint16_t>(&pes_packet[4],
                                  start.frame_prefix.empty() ? pes_packet.size() - 6 : 0);
  containers::append_pes_packets(*preamble_, tracker_.get_program().video->pid,
                                 start.previous_continuity_counter, pes_packet);
}

void TsScanner::discard_pending_frame() {
  pending_start_.reset();
  pes_headers_.clear();
  size_since_primary_packet_.reset();
  keyframe_finder_.handle_loss();
}

// Delivers the first `size` bytes of `packets_`.
void TsScanner::deliver_packets(std::size_t size, bool ends_with_whole_frame) {
  if (size == 0) {
    return;
  }
  std::vector<InputCue> cues;
  for (; !timestamps_.empty() && timestamps_.front().offset < size; timestamps_.pop_front()) {
    media_time_ = timestamps_.front().media_time;
    for (Bytes& section : timestamps_.front().cue_sections)
      cues.push_back({std::move(section), *media_time_});
  }
  for (Timestamp& timestamp : timestamps_) timestamp.offset -= size;
  handle_input_({.bytes = ByteView(packets_).first(size),
                 .is_random_access = preamble_.has_value(),
                 .preamble = preamble_ ? *preamble_ : ByteView{},
                 .is_discontinuity = std::exchange(is_discontinuity_, false),
                 .switch_point = std::exchange(switch_point_, std::nullopt),
                 .media_time = media_time_,
                 .is_damaged = std::exchange(is_damaged_, false),
                 .cues = std::move(cues),
                 .frame_end_distance = std::exchange(frame_end_distance_, std::nullopt),
                 .ends_with_whole_frame = ends_with_whole_frame});
  has_delivered_ = true;
  preamble_.reset();
  containers::erase_prefix(packets_, size);
}

}  // namespace fogrelay::ingest
