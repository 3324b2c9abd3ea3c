// A page cannot afford to download FFmpeg, so it plays only what needs no transcoding.
#include "media/containers/codec_backend.h"

#include "apps/wasm_player/decodable_audio.h"
#include "media/containers/ts/ts_packet.h"
#include "media/remux/audio_format.h"
#include "media/remux/frame_splitters.h"
#include "media/remux/mp4_initialization.h"

namespace fogrelay {
namespace {

std::vector<std::string> decodable_audio_codecs;

}  // namespace

void wasm_player::set_decodable_audio(std::vector<std::string> codecs) {
  decodable_audio_codecs = std::move(codecs);
}

std::unique_ptr<containers::FrameSplitter> containers::create_frame_splitter(
    Codec codec, ByteView /*extradata*/) {
  return remux::create_splitter(codec);
}

bool containers::can_carry_audio(Codec audio_codec) {
  if (audio_codec == Codec::aac || audio_codec == Codec::aac_latm) return true;
  return remux::find_audio_format(audio_codec) &&
         std::ranges::count(decodable_audio_codecs, remux::format_audio_codec({audio_codec})) > 0;
}

// AAC becomes silence because, without any output, the video would wait for its audio.
containers::FrameConverter containers::create_frame_converter(Codec codec, ByteView /*extradata*/,
                                                              AudioConfig output_config,
                                                              bool /*is_reproducible*/) {
  remux::AudioFrameParser parse_frame = remux::find_audio_format(codec).value().parse_frame;
  if (codec == Codec::aac) {
    parse_frame = [silence = CodedAudioFrame{output_config, encode_silence(output_config)}](
                      ByteView) { return silence; };
  }
  return [parse_frame, start_pts = std::int64_t{0}, sample_count = std::int64_t{0}](
             ByteView bytes,
             std::optional<std::int64_t> pts) mutable -> std::vector<CodedAudioFrame> {
    if (pts) std::tie(start_pts, sample_count) = std::pair{*pts, 0};
    std::optional<CodedAudioFrame> frame = parse_frame(bytes);
    if (!frame) return {};
    frame->pts = start_pts + (sample_count * ticks_per_second / frame->config.get_sample_rate());
    sample_count += frame->config.get_frame_sample_count();
    return {std::move(*frame)};
  };
}

Bytes containers::encode_silence(const AudioConfig& config) {
  return remux::find_audio_format(config.codec).value().write_silent_frame(config);
}

}  // namespace fogrelay
