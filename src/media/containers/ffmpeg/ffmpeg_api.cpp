#include "media/containers/ffmpeg/ffmpeg_api.h"

#include <algorithm>

namespace fogrelay::containers {
namespace {

template <typename Owner>
void copy_extradata(Owner& owner, ByteView extradata) {
  get_ffmpeg().av_free(owner.extradata);
  owner.extradata = static_cast<std::uint8_t*>(
      get_ffmpeg().av_mallocz(extradata.size() + AV_INPUT_BUFFER_PADDING_SIZE));
  owner.extradata_size = static_cast<int>(extradata.size());
  std::ranges::copy(extradata, owner.extradata);
}

}  // namespace

const FfmpegApi& get_ffmpeg() {
  static const FfmpegApi api = [] {
    FfmpegApi loaded_api;
    loaded_api.av_log_set_level(AV_LOG_QUIET);
    return loaded_api;
  }();
  return api;
}

void check_ffmpeg_result(int result, std::string_view operation) {
  if (result < 0) {
    std::array<char, AV_ERROR_MAX_STRING_SIZE> message{};
    get_ffmpeg().av_strerror(result, message.data(), message.size());
    throw std::runtime_error(fmt::format("{} failed: {}", operation, message.data()));
  }
}

FfmpegOptions::FfmpegOptions(List options) {
  for (const auto& [key, value] : options) {
    check_ffmpeg_result(get_ffmpeg().av_dict_set(&dictionary_, key, value.c_str(), 0), key);
  }
}

FfmpegOptions::~FfmpegOptions() { get_ffmpeg().av_dict_free(&dictionary_); }

AVCodecID get_codec_id(Codec codec) {
  switch (codec) {
    case Codec::h264:
      return AV_CODEC_ID_H264;
    case Codec::hevc:
      return AV_CODEC_ID_HEVC;
    case Codec::mpeg2_video:
      return AV_CODEC_ID_MPEG2VIDEO;
    case Codec::aac:
      return AV_CODEC_ID_AAC;
    case Codec::aac_latm:
      return AV_CODEC_ID_AAC_LATM;
    case Codec::mpeg_audio:
      return AV_CODEC_ID_MP3;  // Its parser and decoder accept all three layers.
    case Codec::ac3:
      return AV_CODEC_ID_AC3;
    case Codec::eac3:
      return AV_CODEC_ID_EAC3;
    case Codec::opus:
      return AV_CODEC_ID_OPUS;
    case Codec::dts:
      return AV_CODEC_ID_DTS;
    case Codec::blu_ray_pcm:
      return AV_CODEC_ID_PCM_BLURAY;
    case Codec::smpte_302m:
      return AV_CODEC_ID_S302M;
    default:
      return AV_CODEC_ID_NONE;
  }
}

void set_extradata(AVCodecParameters& parameters, ByteView extradata) {
  copy_extradata(parameters, extradata);
}

void set_extradata(AVCodecContext& context, ByteView extradata) {
  copy_extradata(context, extradata);
}

CodecContextPointer open_decoder(AVCodecID codec_id, FfmpegOptions options, ByteView extradata) {
  const FfmpegApi& ffmpeg = get_ffmpeg();
  const AVCodec* decoder = ffmpeg.avcodec_find_decoder(codec_id);
  check_ffmpeg_result(decoder != nullptr ? 0 : AVERROR_DECODER_NOT_FOUND, "finding a decoder");
  CodecContextPointer context(ffmpeg.avcodec_alloc_context3(decoder));
  if (!extradata.empty()) {
    copy_extradata(*context, extradata);
  }
  check_ffmpeg_result(ffmpeg.avcodec_open2(context.get(), decoder, options.get_dictionary()),
                      "opening a decoder");
  return context;
}

PacketPointer create_packet(ByteView bytes, std::int64_t dts, std::int64_t duration) {
  PacketPointer packet(get_ffmpeg().av_packet_alloc());
  check_ffmpeg_result(get_ffmpeg().av_new_packet(packet.get(), static_cast<int>(bytes.size())),
                      "allocating a packet");
  copy_bytes(bytes, packet->data);
  packet->dts = dts;
  packet->pts = dts;
  packet->duration = duration;
  return packet;
}

}  // namespace fogrelay::containers
