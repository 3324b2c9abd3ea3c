#include "media/containers/audio/audio_transcoder.h"

#include "media/containers/audio/audio_grid.h"

namespace fogrelay::containers {
namespace {

constexpr int bits_per_second_per_channel = 80'000;
// For the channel configurations from 1 on.
constexpr std::array<std::uint64_t, 7> channel_masks = {
    AV_CH_LAYOUT_MONO,    AV_CH_LAYOUT_STEREO,       AV_CH_LAYOUT_SURROUND,
    AV_CH_LAYOUT_4POINT0, AV_CH_LAYOUT_5POINT0_BACK, AV_CH_LAYOUT_5POINT1_BACK,
    AV_CH_LAYOUT_7POINT1};

CodecContextPointer open_encoder(const AudioConfig& config) {
  const FfmpegApi& ffmpeg = get_ffmpeg();
  const AVCodec* encoder = ffmpeg.avcodec_find_encoder_by_name("aac");
  CodecContextPointer context(ffmpeg.avcodec_alloc_context3(encoder));
  context->sample_fmt = AV_SAMPLE_FMT_FLTP;
  context->sample_rate = config.get_sample_rate();
  context->time_base = {1, context->sample_rate};
  context->bit_rate = bits_per_second_per_channel * config.get_channel_count();
  context->flags |= AV_CODEC_FLAG_BITEXACT;  // No version string in the frames.
  ffmpeg.av_channel_layout_from_mask(&context->ch_layout,
                                     channel_masks.at(config.channel_configuration - 1));
  FfmpegOptions options({{"aac_coder", "fast"}});
  check_ffmpeg_result(ffmpeg.avcodec_open2(context.get(), encoder, options.get_dictionary()),
                      "opening the AAC encoder");
  return context;
}

// With a `sample_count` of 0, the frame has no buffer.
FramePointer create_frame(const AVCodecContext& encoder, int sample_count) {
  FramePointer frame(get_ffmpeg().av_frame_alloc());
  frame->format = encoder.sample_fmt;
  frame->sample_rate = encoder.sample_rate;
  frame->ch_layout = encoder.ch_layout;
  frame->nb_samples = sample_count;
  if (sample_count > 0) {
    check_ffmpeg_result(get_ffmpeg().av_frame_get_buffer(frame.get(), 0), "allocating samples");
  }
  return frame;
}

FramePointer create_silent_frame(const AVCodecContext& encoder, int sample_count) {
  FramePointer frame = create_frame(encoder, sample_count);
  get_ffmpeg().av_samples_set_silence(frame->extended_data, 0, sample_count,
                                      encoder.ch_layout.nb_channels, encoder.sample_fmt);
  return frame;
}

// Returns nullptr while the encoder fills its lookahead.
PacketPointer encode_frame(AVCodecContext& encoder, const AVFrame& frame) {
  PacketPointer packet(get_ffmpeg().av_packet_alloc());
  const bool has_packet = get_ffmpeg().avcodec_send_frame(&encoder, &frame) == 0 &&
                          get_ffmpeg().avcodec_receive_packet(&encoder, packet.get()) == 0;
  return has_packet ? std::move(packet) : nullptr;
}

}  // namespace

AudioTranscoder::AudioTranscoder(Codec codec, ByteView extradata, AudioConfig output_config,
                                 bool starts_on_grid)
    : output_config_(output_config),
      needs_padding_(starts_on_grid),
      decoder_(open_decoder(get_codec_id(codec), {}, extradata)),
      encoder_(open_encoder(output_config)),
      resampler_(get_ffmpeg().swr_alloc()),
      samples_(get_ffmpeg().av_audio_fifo_alloc(
                   encoder_->sample_fmt, output_config.get_channel_count(), aac_frame_sample_count),
               get_ffmpeg().av_audio_fifo_free) {}

std::vector<CodedAudioFrame> AudioTranscoder::transcode_frame(ByteView bytes,
                                                              std::optional<std::int64_t> pts) {
  const FfmpegApi& ffmpeg = get_ffmpeg();
  const auto to_ticks = [this](std::int64_t sample_count) {
    return sample_count * ticks_per_second / encoder_->sample_rate;
  };
  if (pts) {
    start_pts_ = *pts - to_ticks(encoded_sample_count_ + ffmpeg.av_audio_fifo_size(samples_.get()));
  }
  ffmpeg.avcodec_send_packet(decoder_.get(), create_packet(bytes, AV_NOPTS_VALUE, 0).get());
  const FramePointer decoded_frame(ffmpeg.av_frame_alloc());
  while (ffmpeg.avcodec_receive_frame(decoder_.get(), decoded_frame.get()) == 0) {
    if (needs_padding_ && pts) pad_to_grid(*pts);
    if (!needs_padding_) resample_frame(*decoded_frame);
  }

  std::vector<CodedAudioFrame> output;
  while (ffmpeg.av_audio_fifo_size(samples_.get()) >= aac_frame_sample_count) {
    const FramePointer frame = create_frame(*encoder_, aac_frame_sample_count);
    frame->pts = encoded_sample_count_;
    encoded_sample_count_ += ffmpeg.av_audio_fifo_read(
        samples_.get(), reinterpret_cast<void**>(frame->extended_data), frame->nb_samples);
    if (const PacketPointer packet = encode_frame(*encoder_, *frame)) {
      output.push_back({.config = output_config_,
                        .bytes = Bytes(packet->data, packet->data + packet->size),
                        .pts = start_pts_ + to_ticks(packet->pts)});
    }
  }
  return output;
}

void AudioTranscoder::pad_to_grid(std::int64_t pts) {
  start_pts_ = round_to_audio_grid(pts - output_config_.get_frame_duration(), output_config_);
  const FramePointer frame = create_silent_frame(
      *encoder_, static_cast<int>((pts - start_pts_) * encoder_->sample_rate / ticks_per_second));
  get_ffmpeg().av_audio_fifo_write(samples_.get(), reinterpret_cast<void**>(frame->extended_data),
                                   frame->nb_samples);
  needs_padding_ = false;
}

void AudioTranscoder::resample_frame(const AVFrame& input) {
  const FfmpegApi& ffmpeg = get_ffmpeg();
  const FramePointer output = create_frame(*encoder_, 0);
  int result = ffmpeg.swr_convert_frame(resampler_.get(), output.get(), &input);
  if (result < 0) {  // The input format changed. A new resampler takes it from the frame.
    resampler_.reset(ffmpeg.swr_alloc());
    result = ffmpeg.swr_convert_frame(resampler_.get(), output.get(), &input);
  }
  if (result == 0) {
    ffmpeg.av_audio_fifo_write(samples_.get(), reinterpret_cast<void**>(output->extended_data),
                               output->nb_samples);
  }
}

Bytes encode_silence(const AudioConfig& config) {
  const CodecContextPointer encoder = open_encoder(config);
  const FramePointer frame = create_silent_frame(*encoder, aac_frame_sample_count);
  encode_frame(*encoder, *frame);  // The lookahead.
  const PacketPointer packet = encode_frame(*encoder, *frame);
  check_ffmpeg_result(packet ? 0 : AVERROR(EAGAIN), "encoding silence");
  return {packet->data, packet->data + packet->size};
}

}  // namespace fogrelay::containers
