// The FFmpeg functions in use, and owning pointers to FFmpeg's objects.
#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libavutil/audio_fifo.h>
#include <libswresample/swresample.h>
}

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "media/containers/shared_library.h"
#include "media/containers/ts/stream_format.h"

namespace fogrelay::containers {

struct FfmpegApi {
  SharedLibrary library{"libavformat.so." AV_STRINGIFY(LIBAVFORMAT_VERSION_MAJOR)};

  FOGRELAY_IMPORT(av_audio_fifo_alloc);
  FOGRELAY_IMPORT(av_audio_fifo_free);
  FOGRELAY_IMPORT(av_audio_fifo_read);
  FOGRELAY_IMPORT(av_audio_fifo_size);
  FOGRELAY_IMPORT(av_audio_fifo_write);
  FOGRELAY_IMPORT(av_channel_layout_default);
  FOGRELAY_IMPORT(av_channel_layout_from_mask);
  FOGRELAY_IMPORT(av_dict_copy);
  FOGRELAY_IMPORT(av_dict_free);
  FOGRELAY_IMPORT(av_dict_get);
  FOGRELAY_IMPORT(av_dict_set);
  FOGRELAY_IMPORT(av_frame_alloc);
  FOGRELAY_IMPORT(av_frame_free);
  FOGRELAY_IMPORT(av_frame_get_buffer);
  FOGRELAY_IMPORT(av_frame_make_writable);
  FOGRELAY_IMPORT(av_free);
  FOGRELAY_IMPORT(av_log_set_level);
  FOGRELAY_IMPORT(av_mallocz);
  FOGRELAY_IMPORT(av_new_packet);
  FOGRELAY_IMPORT(av_packet_alloc);
  FOGRELAY_IMPORT(av_packet_free);
  FOGRELAY_IMPORT(av_packet_rescale_ts);
  FOGRELAY_IMPORT(av_parser_close);
  FOGRELAY_IMPORT(av_parser_init);
  FOGRELAY_IMPORT(av_parser_parse2);
  FOGRELAY_IMPORT(av_read_frame);
  FOGRELAY_IMPORT(av_samples_set_silence);
  FOGRELAY_IMPORT(av_strerror);
  FOGRELAY_IMPORT(av_write_frame);
  FOGRELAY_IMPORT(av_write_trailer);
  FOGRELAY_IMPORT(avcodec_alloc_context3);
  FOGRELAY_IMPORT(avcodec_decode_subtitle2);
  FOGRELAY_IMPORT(avcodec_find_decoder);
  FOGRELAY_IMPORT(avcodec_find_encoder_by_name);
  FOGRELAY_IMPORT(avcodec_free_context);
  FOGRELAY_IMPORT(avcodec_open2);
  FOGRELAY_IMPORT(avcodec_parameters_alloc);
  FOGRELAY_IMPORT(avcodec_parameters_copy);
  FOGRELAY_IMPORT(avcodec_parameters_free);
  FOGRELAY_IMPORT(avcodec_parameters_from_context);
  FOGRELAY_IMPORT(avcodec_receive_frame);
  FOGRELAY_IMPORT(avcodec_receive_packet);
  FOGRELAY_IMPORT(avcodec_send_frame);
  FOGRELAY_IMPORT(avcodec_send_packet);
  FOGRELAY_IMPORT(avformat_alloc_context);
  FOGRELAY_IMPORT(avformat_alloc_output_context2);
  FOGRELAY_IMPORT(avformat_close_input);
  FOGRELAY_IMPORT(avformat_find_stream_info);
  FOGRELAY_IMPORT(avformat_free_context);
  FOGRELAY_IMPORT(avformat_new_stream);
  FOGRELAY_IMPORT(avformat_open_input);
  FOGRELAY_IMPORT(avformat_write_header);
  FOGRELAY_IMPORT(avio_alloc_context);
  FOGRELAY_IMPORT(avio_closep);
  FOGRELAY_IMPORT(avio_context_free);
  FOGRELAY_IMPORT(avio_flush);
  FOGRELAY_IMPORT(avio_open2);
  FOGRELAY_IMPORT(avio_r8);
  FOGRELAY_IMPORT(avio_read_partial);
  FOGRELAY_IMPORT(avio_seek);
  FOGRELAY_IMPORT(avsubtitle_free);
  FOGRELAY_IMPORT(swr_alloc);
  FOGRELAY_IMPORT(swr_convert_frame);
  FOGRELAY_IMPORT(swr_free);
};

// Loads the libraries at the first call, or throws std::runtime_error.
[[nodiscard]] const FfmpegApi& get_ffmpeg();
// Throws std::runtime_error with `operation` and FFmpeg's message if `result` is negative.
void check_ffmpeg_result(int result, std::string_view operation);
template <typename Object, auto free_function>
struct FfmpegDeleter {
  void operator()(Object* object) const { (get_ffmpeg().*free_function)(&object); }
};
template <typename Object, auto free_function>
using FfmpegPointer = std::unique_ptr<Object, FfmpegDeleter<Object, free_function>>;

using CodecContextPointer = FfmpegPointer<AVCodecContext, &FfmpegApi::avcodec_free_context>;
using CodecParametersPointer =
    FfmpegPointer<AVCodecParameters, &FfmpegApi::avcodec_parameters_free>;
using FramePointer = FfmpegPointer<AVFrame, &FfmpegApi::av_frame_free>;
using PacketPointer = FfmpegPointer<AVPacket, &FfmpegApi::av_packet_free>;

class FfmpegOptions {
 public:
  using List = std::initializer_list<std::pair<const char*, std::string>>;

  FfmpegOptions(List options);
  ~FfmpegOptions();
  FfmpegOptions(const FfmpegOptions&) = delete;
  FfmpegOptions& operator=(const FfmpegOptions&) = delete;

  [[nodiscard]] AVDictionary** get_dictionary() { return &dictionary_; }

 private:
  AVDictionary* dictionary_ = nullptr;
};

// Returns AV_CODEC_ID_NONE for a codec that players do not demultiplex.
[[nodiscard]] AVCodecID get_codec_id(Codec codec);
void set_extradata(AVCodecParameters& parameters, ByteView extradata);
void set_extradata(AVCodecContext& context, ByteView extradata);
[[nodiscard]] CodecContextPointer open_decoder(AVCodecID codec_id, FfmpegOptions options,
                                               ByteView extradata = {});
// Copies `bytes`. The presentation timestamp equals `dts`.
[[nodiscard]] PacketPointer create_packet(ByteView bytes, std::int64_t dts, std::int64_t duration);

}  // namespace fogrelay::containers
