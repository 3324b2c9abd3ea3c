#include "playback/hls/mp4_fragmenter.h"

#include "media/ffmpeg/muxer.h"

namespace fogrelay {
namespace {

CodecParametersPointer create_video_parameters(const TrackConfig& config, ByteView keyframe) {
  const FfmpegApi& ffmpeg = get_ffmpeg();
  const bool is_h264 = config.video_codec == Codec::h264;
  CodecParametersPointer parameters(ffmpeg.avcodec_parameters_alloc());
  parameters->codec_type = AVMEDIA_TYPE_VIDEO;
  parameters->codec_id = is_h264 ? AV_CODEC_ID_H264 : AV_CODEC_ID_HEVC;
  // Apple's players require hvc1 instead of FFmpeg's default, hev1.
  parameters->codec_tag = is_h264 ? MKTAG('a', 'v', 'c', '1') : MKTAG('h', 'v', 'c', '1');
  set_extradata(*parameters, config.parameter_sets);

  Bytes input = config.parameter_sets;
  append_bytes(input, keyframe);
  const auto input_size = static_cast<int>(input.size());
  input.resize(input.size() + AV_INPUT_BUFFER_PADDING_SIZE);
  const CodecContextPointer context(ffmpeg.avcodec_alloc_context3(nullptr));
  context->codec_id = parameters->codec_id;
  const std::unique_ptr<AVCodecParserContext, decltype(ffmpeg.av_parser_close)> parser(
      ffmpeg.av_parser_init(parameters->codec_id), ffmpeg.av_parser_close);
  parser->flags |= PARSER_FLAG_COMPLETE_FRAMES;
  std::uint8_t* output = nullptr;
  int output_size = 0;
  ffmpeg.av_parser_parse2(parser.get(), context.get(), &output, &output_size, input.data(),
                          input_size, AV_NOPTS_VALUE, AV_NOPTS_VALUE, 0);
  parameters->width = parser->width;
  parameters->height = parser->height;
  return parameters;
}

CodecParametersPointer create_audio_parameters(const AacConfig& config) {
  CodecParametersPointer parameters(get_ffmpeg().avcodec_parameters_alloc());
  parameters->codec_type = AVMEDIA_TYPE_AUDIO;
  parameters->codec_id = AV_CODEC_ID_AAC;
  parameters->sample_rate = config.get_sample_rate();
  parameters->frame_size = aac_frame_sample_count;
  const auto channel_count = static_cast<int>(config.channel_configuration);
  get_ffmpeg().av_channel_layout_default(&parameters->ch_layout,
                                         channel_count == 7 ? 8 : channel_count);
  const auto audio_specific_config =
      static_cast<std::uint16_t>((config.object_type << 11) | (config.sample_rate_index << 7) |
                                 (config.channel_configuration << 3));
  set_extradata(*parameters, to_big_endian(audio_specific_config));
  return parameters;
}

}  // namespace

Mp4Fragmenter::Mp4Fragmenter(const TrackConfig& config, ByteView keyframe) {
  const CodecParametersPointer video = create_video_parameters(config, keyframe);
  CodecParametersPointer audio;
  std::vector<const AVCodecParameters*> streams{video.get()};
  if (config.audio) {
    audio = create_audio_parameters(*config.audio);
    streams.push_back(audio.get());
    sample_rate_ = audio->sample_rate;
  }
  // frag_discont without an edit list makes each fragment's tfdt equal to its first DTS.
  muxer_ = std::make_unique<Muxer>(
      "mp4", streams,
      FfmpegOptions::List{{"movflags", "frag_custom+empty_moov+default_base_moof+frag_discont"},
                          {"use_editlist", "0"},
                          {"avoid_negative_ts", "make_non_negative"}});
}

Mp4Fragmenter::~Mp4Fragmenter() = default;

void Mp4Fragmenter::write_video_frame(const VideoFrame& frame, std::int64_t duration) {
  const PacketPointer packet = create_packet(frame.bytes, frame.dts, duration);
  packet->pts += frame.composition_offset;
  packet->flags = frame.is_keyframe ? AV_PKT_FLAG_KEY : 0;
  muxer_->write_packet(0, *packet, {1, ticks_per_second});
}

void Mp4Fragmenter::write_audio_frame(ByteView bytes, std::int64_t pts) {
  // Timestamps from RTMP are rounded to milliseconds. A deviation below half a frame is removed.
  constexpr int tolerance = aac_frame_sample_count / 2;
  std::int64_t sample_index = pts * sample_rate_ / ticks_per_second;
  if (next_sample_index_ && sample_index < *next_sample_index_ + tolerance) {
    if (sample_index < *next_sample_index_ - tolerance) {
      return;
    }
    sample_index = *next_sample_index_;
  }
  next_sample_index_ = sample_index + aac_frame_sample_count;
  const PacketPointer packet = create_packet(bytes, sample_index, aac_frame_sample_count);
  packet->flags = AV_PKT_FLAG_KEY;
  muxer_->write_packet(1, *packet, {1, sample_rate_});
}

Bytes Mp4Fragmenter::take_output() {
  muxer_->flush_packets();
  return muxer_->take_output();
}

}  // namespace fogrelay
