#include "media/ts/ts_demuxer.h"

namespace fogrelay {
namespace {

constexpr std::size_t max_pes_packet_size = 16 << 20;
constexpr std::size_t adts_header_size = 7;
constexpr std::array<int, 13> sample_rates = {96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                              22050, 16000, 12000, 11025, 8000,  7350};

struct AdtsHeader {
  AacConfig config;
  std::size_t header_size;
  std::size_t frame_size;
};

std::optional<AdtsHeader> parse_adts_header(ByteView bytes) {
  const auto fields = read_big_endian<std::uint32_t>(&bytes[2]);
  const bool has_crc = (bytes[1] & 1) == 0;
  const AdtsHeader header{.config = {.object_type = (fields >> 30) + 1,
                                     .sample_rate_index = (fields >> 26) & 0x0f,
                                     .channel_configuration = (fields >> 22) & 0x07},
                          .header_size = adts_header_size + (has_crc ? 2 : 0),
                          .frame_size = (fields >> 5) & 0x1fff};
  const bool is_valid = bytes[0] == 0xff && (bytes[1] & 0xf6) == 0xf0 &&
                        header.config.sample_rate_index < sample_rates.size() &&
                        header.frame_size > header.header_size;
  return is_valid ? std::optional(header) : std::nullopt;
}

}  // namespace

int AacConfig::get_sample_rate() const { return sample_rates.at(sample_rate_index); }

void TsDemuxer::demux_packets(ByteView packets) {
  for_each_packet(packets, [this](ByteView bytes) { demux_packet(parse_ts_packet(bytes)); });
}

void TsDemuxer::demux_packet(const TsPacket& packet) {
  if (tracker_.handle_packet(packet)) {
    video_buffer_.clear();
    audio_buffer_.clear();
  }
  const auto& [video, audio, pcr_pid] = tracker_.get_program();
  if (video && video->pid == packet.pid && video->codec != Codec::other_video) {
    assemble_pes_packet(video_buffer_, video->codec, packet);
  } else if (audio && audio->pid == packet.pid && audio->codec == Codec::aac) {
    assemble_pes_packet(audio_buffer_, audio->codec, packet);
  }
}

void TsDemuxer::assemble_pes_packet(Bytes& buffer, Codec codec, const TsPacket& packet) {
  if (packet.is_unit_start) {
    complete_pes_packet(buffer, codec);
  } else if (buffer.empty() || buffer.size() > max_pes_packet_size) {
    buffer.clear();
    return;
  }
  append_bytes(buffer, packet.payload);
  const auto header = parse_pes_header(buffer);
  if (header && header->packet_size == buffer.size()) {
    complete_pes_packet(buffer, codec);
  }
}

void TsDemuxer::complete_pes_packet(Bytes& buffer, Codec codec) {
  const auto header = parse_pes_header(buffer);
  if (header && buffer.size() >= header->packet_size) {
    const ByteView payload = ByteView(buffer).subspan(header->header_size);
    if (codec == Codec::aac) {
      split_adts_frames(header->pts, payload);
    } else if (header->pts && header->dts) {
      output_->handle_video_frame(codec, *header->pts, *header->dts, payload);
    }
  }
  buffer.clear();
}

void TsDemuxer::split_adts_frames(std::optional<std::int64_t> pts, ByteView payload) {
  append_bytes(adts_buffer_, payload);
  ByteView remaining = adts_buffer_;
  while (remaining.size() >= adts_header_size) {
    const auto header = parse_adts_header(remaining);
    if (!header) {
      remaining = remaining.subspan(1);
      continue;
    }
    // The PTS belongs to the first frame that starts in this PES packet.
    if (pts && remaining.size() <= payload.size()) {
      audio_pts_ = pts;
      audio_frame_count_ = 0;
      pts.reset();
    }
    if (remaining.size() < header->frame_size) {
      break;
    }
    if (audio_pts_) {
      const std::int64_t offset = audio_frame_count_++ * aac_frame_sample_count * ticks_per_second /
                                  header->config.get_sample_rate();
      output_->handle_audio_frame(header->config, *audio_pts_ + offset,
                                  remaining.first(header->frame_size).subspan(header->header_size));
    }
    remaining = remaining.subspan(header->frame_size);
  }
  adts_buffer_.erase(adts_buffer_.begin(),
                     adts_buffer_.end() - static_cast<std::ptrdiff_t>(remaining.size()));
}

}  // namespace fogrelay
