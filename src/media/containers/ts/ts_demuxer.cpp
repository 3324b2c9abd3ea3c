#include "media/containers/ts/ts_demuxer.h"

#include <utility>

#include "media/containers/codec_backend.h"

namespace fogrelay::containers {
namespace {

constexpr std::size_t max_frame_size = 16 << 20;

}  // namespace

void TsDemuxer::demux_packets(ByteView packets) {
  for_each_packet(packets, [this](ByteView bytes) { demux_packet(parse_ts_packet(bytes)); });
}

// A parser reports a frame once it has read the start of the next access unit.
void TsDemuxer::end_video_frame() {
  constexpr std::array<std::uint8_t, 16> h264_delimiter{0, 0, 0, 1, 0x09, 0xf0};
  constexpr std::array<std::uint8_t, 16> hevc_delimiter{0, 0, 0, 1, 0x46, 0x01, 0x50};
  constexpr std::array<std::uint8_t, 16> mpeg2_group_start{0, 0, 1, 0xb8};
  for (auto& [pid, stream] : pes_streams_) {
    const Codec codec = stream.description.codec;
    if (!stream.parser || stream.description.kind != StreamKind::video) continue;
    const auto& nal_delimiter = codec == Codec::h264 ? h264_delimiter : hevc_delimiter;
    stream.parser->append_payload(has_nal_units(codec) ? nal_delimiter : mpeg2_group_start);
    stream.parser->parse_frames();
  }
}

void TsDemuxer::demux_packet(const TsPacket& packet) {
  if (packet.payload.empty()) {
    return;
  }
  tracker_.handle_packet(packet);
  if (tracker_.get_streams() != pmt_streams_) {
    select_streams();
  }
  if (const auto stream = pes_streams_.find(packet.pid); stream != pes_streams_.end()) {
    read_pes_packet(stream->second, packet);
  } else if (const auto entry = cue_streams_.find(packet.pid); entry != cue_streams_.end()) {
    for (const Bytes& section : entry->second.add_packet(packet)) {
      for (const SpliceCue& cue : parse_splice_cues(section)) output_->handle_cue(cue);
    }
  }
}

// A stream that stays in the PMT keeps its incomplete frame.
void TsDemuxer::select_streams() {
  pmt_streams_ = tracker_.get_streams();
  std::erase_if(pes_streams_, [this](const auto& entry) {
    return std::ranges::count(pmt_streams_, entry.second.description) == 0;
  });
  auto previous_streams = std::exchange(pes_streams_, {});
  cue_streams_.clear();
  DemuxedStreams selection;
  for (const ElementaryStream& stream : pmt_streams_) {
    if (stream.codec == Codec::scte35) {
      cue_streams_.try_emplace(stream.pid);
    }
    const bool is_video =
        stream == tracker_.get_program().video && stream.codec != Codec::other_video;
    const bool is_audio = stream.kind == StreamKind::audio && can_carry_audio(stream.codec) &&
                          selection.audio.size() < max_audio_stream_count_;
    const bool is_metadata = stream.codec == Codec::timed_metadata;
    if ((!is_video && !is_audio && !is_metadata) || pes_streams_.contains(stream.pid)) {
      continue;
    }
    pes_streams_.insert(previous_streams.extract(stream.pid));
    pes_streams_[stream.pid].description = stream;
    if (is_video) {
      selection.video = stream;
    } else if (is_audio) {
      selection.audio.push_back(stream);
    }
  }
  std::ranges::stable_partition(
      selection.audio, [](const ElementaryStream& stream) { return stream.codec == Codec::aac; });
  output_->handle_streams(selection);
}

// Video is parsed as it arrives. Audio is parsed in whole PES packets, which FFmpeg's Opus parser
// requires.
void TsDemuxer::read_pes_packet(PesStream& stream, const TsPacket& packet) {
  const bool is_video = stream.description.kind == StreamKind::video;
  const PesFragment fragment = stream.reader.read_packet(packet);
  if (fragment.follows_loss && stream.parser) {
    if (is_video) {
      stream.parser->mark_loss();
    } else {
      std::exchange(stream.parser, nullptr)->parse_frames();
    }
  }
  if (fragment.header) {
    start_pes_packet(stream, *fragment.header);
  }
  if (!stream.parser) {
    return;
  }
  ByteView payload = fragment.stream_bytes;
  if (stream.remaining_size) {
    payload = payload.first(std::min(payload.size(), *stream.remaining_size));
    *stream.remaining_size -= payload.size();
  }
  stream.parser->append_payload(payload);
  if (is_video || stream.remaining_size == 0) {
    stream.parser->parse_frames();
  }
  if (stream.parser->get_buffered_size() > max_frame_size) {
    stream.parser.reset();
  }
}

FrameParser::FrameHandler TsDemuxer::create_frame_handler(const ElementaryStream& stream) const {
  return [output = output_, kind = stream.kind, pid = stream.pid](const ParsedFrame& frame) {
    if (kind == StreamKind::video) return output->handle_video_frame(frame);
    if (kind == StreamKind::audio) return output->handle_audio_frame(pid, frame);
    if (!to_string_view(frame.bytes).starts_with("ID3")) return;
    output->handle_metadata(
        {.bytes = Bytes(frame.bytes.begin(), frame.bytes.end()),
         .pts = frame.timestamps ? std::optional(frame.timestamps->pts) : std::nullopt});
  };
}

void TsDemuxer::start_pes_packet(PesStream& stream, const PesHeader& header) {
  const bool is_video = stream.description.kind == StreamKind::video;
  if (!stream.parser) {
    stream.parser =
        std::make_unique<FrameParser>(stream.description.codec, stream.description.decoder_config,
                                      create_frame_handler(stream.description));
  }
  stream.parser->parse_frames();
  if (header.pts) {
    stream.parser->add_timestamps({.pts = *header.pts, .dts = *header.dts});
    const std::optional<std::int64_t> last_dts = std::exchange(stream.last_dts, header.dts);
    if (stream.description.codec != Codec::timed_metadata && last_dts &&
        subtract_timestamps(*header.dts, *last_dts) < 0) {
      reset_metadata_readers();
    }
  }
  stream.remaining_size = !is_video && header.packet_size >= header.header_size
                              ? std::optional(header.packet_size - header.header_size)
                              : std::nullopt;
}

// If a looped file has a single tag, its packet recurs with the same continuity counter, like a
// duplicate.
void TsDemuxer::reset_metadata_readers() {
  for (auto& [pid, stream] : pes_streams_) {
    if (stream.description.codec == Codec::timed_metadata) stream.reader = {};
  }
}

}  // namespace fogrelay::containers
