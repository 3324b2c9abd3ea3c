#include "media/containers/flv/flv_remuxer.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/printable_text.h"
#include "media/containers/h264/missing_parameter_sets.h"
#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {
namespace {

constexpr std::int64_t ticks_per_millisecond = ticks_per_second / 1000;
// A smaller step back is jitter of the encoder's clock, and a larger one is a restart.
constexpr std::int64_t max_timestamp_jitter = ticks_per_second / 10;
// Keeps decoding timestamps positive after the shift for negative composition offsets.
constexpr std::int64_t timestamp_base = ticks_per_second;
// The muxer requires a sample rate, but each audio frame carries the true one.
constexpr int nominal_sample_rate = 48000;

struct FlvCodec {
  std::string_view name;
  AVCodecID id;
  bool is_video;
  bool has_headers;
};
constexpr std::array<FlvCodec, 6> supported_codecs{{{"avc1", AV_CODEC_ID_H264, true, true},
                                                    {"hvc1", AV_CODEC_ID_HEVC, true, true},
                                                    {"mp4a", AV_CODEC_ID_AAC, false, true},
                                                    {".mp3", AV_CODEC_ID_MP3, false, false},
                                                    {"ac-3", AV_CODEC_ID_AC3, false, false},
                                                    {"ec-3", AV_CODEC_ID_EAC3, false, false}}};

const FlvCodec& find_codec(const FlvTag& tag) {
  for (const FlvCodec& codec : supported_codecs) {
    if (codec.name == tag.codec_name && codec.is_video == tag.is_video) {
      return codec;
    }
  }
  const std::string name = tag.codec_name.empty() ? "unknown" : make_printable(tag.codec_name);
  throw std::runtime_error(fmt::format(
      "its {} codec is \"{}\"; RTMP input must be H.264 or HEVC, with AAC, MP3, AC-3 or E-AC-3",
      tag.is_video ? "video" : "audio", name));
}

// FFmpeg 5.1 trusts the counts in an HEVCDecoderConfigurationRecord, and allocates for each unit.
bool is_complete_hevc_record(ByteView record) {
  constexpr std::size_t array_count_offset = 22;
  std::size_t offset = array_count_offset;
  const auto read_number = [&](std::size_t size) {
    std::size_t value = 0;
    for (; size > 0; --size, ++offset) {
      value = (value << 8) | (offset < record.size() ? record[offset] : 0);
    }
    return value;
  };
  for (std::size_t array_count = read_number(1); array_count > 0; --array_count) {
    ++offset;  // The NAL unit type.
    for (std::size_t unit_count = read_number(2); unit_count > 0; --unit_count) {
      const std::size_t unit_size = read_number(2);
      offset += unit_size;
    }
  }
  return offset <= record.size();
}

}  // namespace

Bytes FlvRemuxer::remux_bytes(ByteView bytes) {
  append_bytes(input_, bytes);
  if (input_.size() < header_size_) {
    return {};
  }
  ByteView remaining = ByteView(input_).subspan(std::exchange(header_size_, 0));
  while (const std::size_t size = get_flv_tag_size(remaining)) {
    handle_tag(parse_flv_tag(remaining.first(size)));
    remaining = remaining.subspan(size);
  }
  input_.erase(input_.begin(), input_.end() - static_cast<std::ptrdiff_t>(remaining.size()));
  return std::exchange(output_, {});
}

void FlvRemuxer::handle_tag(const FlvTag& tag) {
  if (tag.content == FlvContent::additional_track) {
    if (!std::exchange(has_reported_additional_track_, true)) {
      spdlog::warn("RTMP input has several video or audio tracks; only the first is relayed");
    }
    return;
  }
  // FFmpeg sends empty codec headers if it has none yet.
  if (tag.content == FlvContent::other || tag.payload.empty()) {
    return;
  }
  const FlvCodec& codec = find_codec(tag);
  Track& track = tag.is_video ? video_ : audio_;
  if (tag.content == FlvContent::codec_headers) {
    if (codec.id == AV_CODEC_ID_HEVC && !is_complete_hevc_record(tag.payload)) {
      throw std::runtime_error("its HEVC codec headers are truncated, or not in hvcC format");
    }
    set_codec(track, codec.id, codec.has_headers ? tag.payload : ByteView{});
    return;
  }
  if (!codec.has_headers) {
    set_codec(track, codec.id, {});
  } else if (!track.parameters || track.parameters->codec_id != codec.id) {
    if (!tag.is_video) return report_invalid_frame(track, tag, "it precedes the codec headers");
    throw std::runtime_error(
        fmt::format("its first {} frame precedes the codec headers", codec.name));
  }
  write_frame(track, tag);
}

void FlvRemuxer::set_codec(Track& track, AVCodecID codec_id, ByteView codec_headers) {
  CodecParametersPointer& parameters = track.parameters;
  if (parameters && parameters->codec_id == codec_id &&
      std::ranges::equal(codec_headers,
                         ByteView(parameters->extradata, parameters->extradata_size))) {
    return;
  }
  parameters.reset(get_ffmpeg().avcodec_parameters_alloc());
  parameters->codec_type = &track == &video_ ? AVMEDIA_TYPE_VIDEO : AVMEDIA_TYPE_AUDIO;
  parameters->codec_id = codec_id;
  parameters->sample_rate = nominal_sample_rate;
  set_extradata(*parameters, codec_headers);
  track.needs_parameter_sets = codec_id == AV_CODEC_ID_H264;
  muxer_.reset();
}

void FlvRemuxer::report_invalid_frame(Track& track, const FlvTag& tag, std::string_view cause) {
  if (std::exchange(track.has_reported_invalid_frame, true)) return;
  spdlog::warn("the RTMP {} frame at {} ms is omitted, as are further invalid ones: {}",
               tag.is_video ? "video" : "audio", tag.dts_ms, cause);
}

// The muxer requires strictly increasing decoding timestamps, none after its presentation time.
void FlvRemuxer::write_frame(Track& track, const FlvTag& tag) {
  const std::int64_t tag_time = timestamp_base + (tag.dts_ms * ticks_per_millisecond);
  const std::int64_t composition_offset = tag.composition_offset_ms * ticks_per_millisecond;
  const std::int64_t previous_shift = track.min_composition_offset;
  track.min_composition_offset = std::clamp(composition_offset, -timestamp_base, previous_shift);
  if (track.last_dts && tag_time + previous_shift < *track.last_dts - max_timestamp_jitter) {
    muxer_.reset();
    video_.last_dts.reset();
    audio_.last_dts.reset();
  }
  const std::int64_t dts =
      std::max(tag_time + track.min_composition_offset, track.last_dts.value_or(-1) + 1);
  track.last_dts = dts;

  if (!muxer_) {
    std::vector<const AVCodecParameters*> streams{video_.parameters.get(), audio_.parameters.get()};
    std::erase(streams, nullptr);
    muxer_ = create_ts_muxer(streams, table_version_++);
  }
  const ByteView codec_headers(track.parameters->extradata, track.parameters->extradata_size);
  Bytes frame =
      track.needs_parameter_sets ? get_missing_parameter_sets(codec_headers, tag.payload) : Bytes{};
  append_bytes(frame, tag.payload);
  const PacketPointer packet = create_packet(frame, dts, 0);
  packet->pts = std::max(dts, tag_time + composition_offset);
  packet->flags = tag.is_keyframe ? AV_PKT_FLAG_KEY : 0;
  try {
    muxer_->write_packet(!tag.is_video && video_.parameters ? 1 : 0, *packet,
                         {1, ticks_per_second});
    track.needs_parameter_sets = false;
  } catch (const std::runtime_error& error) {
    report_invalid_frame(track, tag, error.what());
  }
  append_bytes(output_, muxer_->take_output());
}

}  // namespace fogrelay::containers
