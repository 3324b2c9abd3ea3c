#include "media/ts/ts_scanner.h"

#include <utility>

namespace fogrelay {
namespace {

constexpr std::size_t max_retained_size = 348 * ts_packet_size;  // 64 KiB.
// A larger step between consecutive decoding timestamps means that the encoder restarted.
constexpr std::int64_t max_timestamp_step = 2 * ticks_per_second;
// Every audio frame is a random access point, but each marked one costs a preamble.
constexpr std::int64_t audio_random_access_interval = ticks_per_second / 2;
constexpr std::string_view mpeg2_sequence_header{"\0\0\1\xb3", 4};

bool has_parameter_sets(Codec codec) { return codec == Codec::h264 || codec == Codec::hevc; }

}  // namespace

void TsScanner::scan_packets(ByteView packets) {
  for_each_packet(packets, [this](ByteView packet) { scan_packet(packet); });
  if (!unit_) {
    flush_packets();
  }
}

void TsScanner::mark_discontinuity() {
  flush_packets();
  is_discontinuity_ = has_delivered_;
  last_continuity_counter_.reset();
  last_dts_.reset();
  last_random_access_dts_.reset();
}

void TsScanner::flush_packets() {
  unit_.reset();
  if (packets_.empty()) {
    return;
  }
  handle_input_({.bytes = packets_,
                 .is_random_access = std::exchange(is_random_access_, false),
                 .preamble = preamble_,
                 .is_discontinuity = std::exchange(is_discontinuity_, false)});
  has_delivered_ = true;
  packets_.clear();
  preamble_.clear();
}

std::string_view TsScanner::explain_missing_random_access() const {
  const auto& stream = tracker_.get_program().get_primary_stream();
  if (!stream) {
    return "no PAT and PMT name a known video or audio stream";
  }
  if (!last_dts_) {
    return "the stream that the PMT names is absent or scrambled";
  }
  if (has_parameter_sets(stream->codec) && !parameter_sets_.is_complete()) {
    return "no codec headers (SPS and PPS) have arrived; restart the encoder, or make it repeat "
           "them";
  }
  return "the encoder sends no keyframes";
}

void TsScanner::scan_packet(ByteView bytes) {
  const TsPacket packet = parse_ts_packet(bytes);
  const bool had_program = tracker_.get_program().get_primary_stream().has_value();
  if (tracker_.handle_packet(packet) && had_program) {
    mark_discontinuity();
  }
  const auto& stream = tracker_.get_program().get_primary_stream();
  if (stream && packet.pid == stream->pid && !packet.payload.empty()) {
    if (is_packet_lost_before(packet)) {
      mark_discontinuity();
    }
    last_continuity_counter_ = packet.continuity_counter;
    if (packet.is_unit_start) {
      classify_unit(true);
      flush_packets();
      unit_ = {.stream = *stream,
               .continuity_counter = packet.continuity_counter,
               .has_random_access_indicator = packet.has_random_access_indicator,
               .table_packets = tracker_.get_table_packets()};
    }
    if (unit_) {
      append_bytes(unit_->bytes, packet.payload);
      classify_unit(false);
    }
  }
  append_bytes(packets_, bytes);
  if (packets_.size() >= max_retained_size) {
    flush_packets();
  }
}

bool TsScanner::is_packet_lost_before(const TsPacket& packet) {
  // The standard permits a duplicate packet, which repeats the counter.
  return last_continuity_counter_ && !packet.has_discontinuity_indicator &&
         ((packet.continuity_counter - *last_continuity_counter_) & 0x0f) > 1;
}

void TsScanner::classify_unit(bool is_complete) {
  const auto header = unit_ ? parse_pes_header(unit_->bytes) : std::nullopt;
  if (!unit_ || !header) {
    return;
  }
  if (header->dts) {
    check_timestamp(*header->dts);
  }
  UnitStart& unit = *unit_;
  if (has_parameter_sets(unit.stream.codec)) {
    if (!classify_video_unit(unit, *header, is_complete)) {
      return;
    }
  } else if (unit.stream.codec == Codec::other_video) {
    if (unit.has_random_access_indicator ||
        to_string_view(unit.bytes).substr(header->header_size).starts_with(mpeg2_sequence_header)) {
      mark_random_access(std::move(unit.table_packets));
    }
  } else if (header->dts && (!last_random_access_dts_ ||
                             subtract_timestamps(*header->dts, *last_random_access_dts_) >=
                                 audio_random_access_interval)) {
    last_random_access_dts_ = header->dts;
    mark_random_access(std::move(unit.table_packets));
  }
  unit_.reset();
}

// Returns false if further bytes are needed.
bool TsScanner::classify_video_unit(UnitStart& unit, const PesHeader& header, bool is_complete) {
  const Codec codec = unit.stream.codec;
  const AccessUnitStart start =
      parse_access_unit_start(codec, ByteView(unit.bytes).subspan(header.header_size));
  if (!start.has_slice && !is_complete) {
    return false;
  }
  if (parameter_sets_.get_codec() != codec) {
    parameter_sets_ = ParameterSetStore(codec);
  }
  parameter_sets_.add_parameter_sets(start.parameter_sets);
  if (!start.is_keyframe || !parameter_sets_.is_complete()) {
    return true;
  }
  ParameterSetStore inline_parameter_sets(codec);
  inline_parameter_sets.add_parameter_sets(start.parameter_sets);
  if (inline_parameter_sets.get_count() < parameter_sets_.get_count()) {
    // A PES packet of its own, with the keyframe's header and therefore its timestamps.
    Bytes pes_packet;
    append_bytes(pes_packet, ByteView(unit.bytes).first(header.header_size));
    append_bytes(pes_packet, parameter_sets_.to_annex_b());
    write_big_endian(&pes_packet[4], static_cast<std::uint16_t>(pes_packet.size() - 6));
    append_pes_packets(unit.table_packets, unit.stream.pid, unit.continuity_counter - 1,
                       pes_packet);
  }
  mark_random_access(std::move(unit.table_packets));
  return true;
}

void TsScanner::check_timestamp(std::int64_t dts) {
  // Some encoders omit the DTS of reordered frames, so a small negative step is normal.
  const std::int64_t step = subtract_timestamps(dts, last_dts_.value_or(dts));
  if (step < -max_timestamp_step / 4 || step > max_timestamp_step) {
    is_discontinuity_ = true;
    last_random_access_dts_.reset();
  }
  last_dts_ = dts;
}

void TsScanner::mark_random_access(Bytes preamble) {
  is_random_access_ = true;
  preamble_ = std::move(preamble);
}

}  // namespace fogrelay
