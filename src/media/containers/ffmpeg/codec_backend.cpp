#include "media/containers/codec_backend.h"

#include "media/containers/audio/audio_transcoder.h"
#include "media/containers/ffmpeg/reproducible_transcoder.h"

namespace fogrelay::containers {
namespace {

class FfmpegSplitter final : public FrameSplitter {
 public:
  FfmpegSplitter(Codec codec, ByteView extradata)
      : codec_(codec),
        context_(get_ffmpeg().avcodec_alloc_context3(nullptr)),
        parser_(get_ffmpeg().av_parser_init(get_codec_id(codec)), get_ffmpeg().av_parser_close) {
    check_ffmpeg_result(parser_ ? 0 : AVERROR_DECODER_NOT_FOUND, "creating a frame parser");
    context_->codec_id = get_codec_id(codec);
    if (!extradata.empty()) set_extradata(*context_, extradata);
  }

  void split_frames(Bytes& bytes, const FrameHandler& handle_frame) override {
    const auto size = static_cast<int>(bytes.size());
    bytes.resize(size + AV_INPUT_BUFFER_PADDING_SIZE);
    for (int offset = 0; offset < size;) {
      std::uint8_t* frame = nullptr;
      int frame_size = 0;
      offset += get_ffmpeg().av_parser_parse2(parser_.get(), context_.get(), &frame, &frame_size,
                                              &bytes[offset], size - offset, AV_NOPTS_VALUE,
                                              AV_NOPTS_VALUE, 0);
      if (frame_size > 0) {
        report_frame({frame, static_cast<std::size_t>(frame_size)}, handle_frame);
      }
    }
  }

 private:
  void report_frame(ByteView bytes, const FrameHandler& handle_frame) const {
    // FFmpeg's HEVC parser leaves the first byte of a 4-byte start code with the previous frame.
    const std::int64_t next_frame_byte_count = codec_ == Codec::hevc && bytes.back() == 0 ? 1 : 0;
    handle_frame({.bytes = bytes,
                  .format = {.codec = codec_,
                             .width = parser_->width,
                             .height = parser_->height,
                             .profile = context_->profile,
                             .pixel_format = parser_->format},
                  .picture_order_count = parser_->output_picture_number,
                  .is_field = parser_->picture_structure == AV_PICTURE_STRUCTURE_TOP_FIELD ||
                              parser_->picture_structure == AV_PICTURE_STRUCTURE_BOTTOM_FIELD},
                 parser_->next_frame_offset - next_frame_byte_count);
  }

  Codec codec_;
  CodecContextPointer context_;
  std::unique_ptr<AVCodecParserContext, void (*)(AVCodecParserContext*)> parser_;
};

}  // namespace

std::unique_ptr<FrameSplitter> create_frame_splitter(Codec codec, ByteView extradata) {
  const bool is_pcm = codec == Codec::blu_ray_pcm || codec == Codec::smpte_302m;
  return is_pcm ? nullptr : std::make_unique<FfmpegSplitter>(codec, extradata);
}

bool can_carry_audio(Codec audio_codec) { return audio_codec != Codec::other_audio; }

FrameConverter create_frame_converter(Codec codec, ByteView extradata, AudioConfig output_config,
                                      bool is_reproducible) {
  if (is_reproducible) {
    return std::bind_front(
        &ReproducibleTranscoder::transcode_frame,
        std::make_shared<ReproducibleTranscoder>(codec, extradata, output_config));
  }
  return std::bind_front(&AudioTranscoder::transcode_frame,
                         std::make_shared<AudioTranscoder>(codec, extradata, output_config));
}

}  // namespace fogrelay::containers
