#include "media/playback/page/video_transcoder.h"

extern "C" {
#include <libswscale/swscale.h>
}

#include <utility>

#include "media/containers/ts/sequence_parameters.h"

namespace fogrelay::playback {
namespace {

constexpr double max_output_width = 1920;
constexpr double max_output_height = 1080;
constexpr std::int64_t max_input_pixel_count = std::int64_t{4096} * 2304;
constexpr int thread_count = 4;
constexpr int keyframe_interval = 50;
constexpr std::size_t max_future_picture_count = 8;

struct ScalerApi {
  containers::SharedLibrary library{"libswscale.so." AV_STRINGIFY(LIBSWSCALE_VERSION_MAJOR)};

  FOGRELAY_IMPORT(sws_freeContext);
  FOGRELAY_IMPORT(sws_getCachedContext);
  FOGRELAY_IMPORT(sws_scale_frame);
};

const ScalerApi& get_scaler_api() {
  static const ScalerApi api;
  return api;
}

}  // namespace

VideoTranscoder::VideoTranscoder(const containers::VideoFormat& input_format)
    // Frame threads would add one frame of delay each.
    : decoder_(containers::open_decoder(containers::get_codec_id(input_format.codec),
                                        {{"threads", std::to_string(thread_count)},
                                         {"thread_type", "slice"},
                                         {"max_pixels", std::to_string(max_input_pixel_count)}})) {}

void VideoTranscoder::decode_frame(const containers::VideoFrame& frame) {
  input_frame_duration_ = frame.duration;
  input_end_time_ = frame.dts + frame.duration;
  if (!frame.bytes.empty()) {
    const containers::PacketPointer packet =
        containers::create_packet(frame.bytes, frame.dts, frame.duration);
    packet->pts = frame.pts;
    // An undecodable frame yields no picture, so the previous one is repeated.
    ffmpeg_.avcodec_send_packet(decoder_.get(), packet.get());
    containers::FramePointer picture(ffmpeg_.av_frame_alloc());
    while (ffmpeg_.avcodec_receive_frame(decoder_.get(), picture.get()) == 0) {
      future_pictures_.push_back(
          std::exchange(picture, containers::FramePointer(ffmpeg_.av_frame_alloc())));
    }
  }
  bool is_due = !future_pictures_.empty() && future_pictures_.front()->pts < input_end_time_;
  while (std::exchange(is_due, false) || future_pictures_.size() > max_future_picture_count) {
    picture_ = std::move(future_pictures_.front());
    future_pictures_.pop_front();
  }
}

std::optional<containers::VideoFrame> VideoTranscoder::encode_frame() {
  if (!picture_) {
    return std::nullopt;
  }
  if (!encoder_) {
    open_encoder();
    output_end_time_ = input_end_time_ - input_frame_duration_;
  }
  const std::int64_t time = std::exchange(output_end_time_, input_end_time_);
  const containers::FramePointer picture = scale_picture();
  picture->pts = time;
  const containers::PacketPointer packet(ffmpeg_.av_packet_alloc());
  containers::check_ffmpeg_result(ffmpeg_.avcodec_send_frame(encoder_.get(), picture.get()),
                                  "encoding");
  containers::check_ffmpeg_result(ffmpeg_.avcodec_receive_packet(encoder_.get(), packet.get()),
                                  "encoding");
  containers::VideoFrame frame{.bytes = Bytes(packet->data, packet->data + packet->size),
                               .dts = time,
                               .pts = time,
                               .duration = input_end_time_ - time,
                               .is_keyframe = (packet->flags & AV_PKT_FLAG_KEY) != 0};
  if (output_track_.parameter_sets.empty()) {
    containers::ParameterSetStore store;
    store.add_parameter_sets(
        containers::parse_access_unit_start(containers::Codec::h264, frame.bytes).parameter_sets);
    output_track_ = {.format = {.width = encoder_->width, .height = encoder_->height},
                     .parameter_sets = store.to_annex_b()};
    output_track_.format.sample_aspect_ratio =
        containers::read_sample_aspect_ratio(containers::Codec::h264, output_track_.parameter_sets);
  }
  return frame;
}

void VideoTranscoder::open_encoder() {
  const AVCodec* codec = ffmpeg_.avcodec_find_encoder_by_name("libx264");
  encoder_.reset(ffmpeg_.avcodec_alloc_context3(codec));
  const double scale =
      std::min({1.0, max_output_width / picture_->width, max_output_height / picture_->height});
  const auto scale_size = [scale](int size) {
    return 2 * std::max(1, static_cast<int>(size * scale / 2));
  };
  encoder_->width = scale_size(picture_->width);
  encoder_->height = scale_size(picture_->height);
  encoder_->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder_->sample_aspect_ratio = picture_->sample_aspect_ratio;
  encoder_->colorspace = picture_->colorspace;
  encoder_->color_primaries = picture_->color_primaries;
  encoder_->color_trc = picture_->color_trc;
  encoder_->time_base = {1, containers::ticks_per_second};
  encoder_->framerate = {containers::ticks_per_second, static_cast<int>(input_frame_duration_)};
  encoder_->gop_size = keyframe_interval;
  encoder_->thread_count = thread_count;
  encoder_->thread_type = FF_THREAD_SLICE;
  containers::FfmpegOptions options{
      {"preset", "ultrafast"}, {"tune", "zerolatency"}, {"crf", "23"}};
  containers::check_ffmpeg_result(
      ffmpeg_.avcodec_open2(encoder_.get(), codec, options.get_dictionary()),
      "opening the libx264 encoder");
}

containers::FramePointer VideoTranscoder::scale_picture() {
  const ScalerApi& api = get_scaler_api();
  scaler_.reset(api.sws_getCachedContext(scaler_.release(), picture_->width, picture_->height,
                                         static_cast<AVPixelFormat>(picture_->format),
                                         encoder_->width, encoder_->height, encoder_->pix_fmt,
                                         SWS_BILINEAR, nullptr, nullptr, nullptr));
  containers::check_ffmpeg_result(scaler_ ? 0 : AVERROR(EINVAL), "creating a scaler");
  containers::FramePointer output(ffmpeg_.av_frame_alloc());
  containers::check_ffmpeg_result(api.sws_scale_frame(scaler_.get(), output.get(), picture_.get()),
                                  "scaling a picture");
  return output;
}

void VideoTranscoder::ScalerDeleter::operator()(SwsContext* scaler) const {
  get_scaler_api().sws_freeContext(scaler);
}

}  // namespace fogrelay::playback
