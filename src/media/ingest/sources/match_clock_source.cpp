// Encodes the match clock in real time: H.264 at a constant rate with a keyframe every second, and
// AAC with a tone at the start of every second. All renditions have the same timestamps.
#include <cmath>
#include <numbers>

#include "drivers/posix/clock.h"
#include "media/containers/ffmpeg/muxer.h"
#include "media/ingest/sources/match_picture.h"
#include "media/ingest/sources/source.h"

namespace fogrelay::ingest {
namespace {

constexpr int frame_rate = 30;
constexpr int sample_rate = 48000;
constexpr int audio_bitrate = 48000;
// Audio, tables and the padding of each frame's last packet, in bit/s of transport stream.
constexpr double non_video_bitrate = 150'000;
constexpr double video_payload_fraction = 0.97;  // Packet headers, and 1% of margin.
constexpr int rate_buffers_per_second = 4;
constexpr Duration max_lateness = 200ms;
const std::string sender_name = "the match clock";

class Encoder {
 public:
  Encoder(const char* name, const std::function<void(AVCodecContext&)>& configure_context,
          containers::FfmpegOptions options) {
    const AVCodec* codec = ffmpeg_.avcodec_find_encoder_by_name(name);
    if (codec == nullptr) {
      throw std::runtime_error(fmt::format("the match clock needs FFmpeg's {} encoder", name));
    }
    context_.reset(ffmpeg_.avcodec_alloc_context3(codec));
    configure_context(*context_);
    containers::check_ffmpeg_result(
        ffmpeg_.avcodec_open2(context_.get(), codec, options.get_dictionary()),
        fmt::format("opening the {} encoder", name));
    containers::check_ffmpeg_result(
        ffmpeg_.avcodec_parameters_from_context(parameters_.get(), context_.get()),
        "reading codec parameters");
    frame_->format = parameters_->format;
    frame_->width = context_->width;
    frame_->height = context_->height;
    frame_->nb_samples = context_->frame_size;
    frame_->ch_layout = context_->ch_layout;
    containers::check_ffmpeg_result(ffmpeg_.av_frame_get_buffer(frame_.get(), 0),
                                    "allocating a frame");
  }

  [[nodiscard]] const AVCodecParameters* get_parameters() const { return parameters_.get(); }

  AVFrame& get_writable_frame() {
    containers::check_ffmpeg_result(ffmpeg_.av_frame_make_writable(frame_.get()),
                                    "allocating a frame");
    return *frame_;
  }

  void encode_frame(std::int64_t pts, containers::Muxer& muxer, int stream_index) {
    frame_->pts = pts;
    containers::check_ffmpeg_result(ffmpeg_.avcodec_send_frame(context_.get(), frame_.get()),
                                    "encoding");
    while (ffmpeg_.avcodec_receive_packet(context_.get(), packet_.get()) == 0) {
      muxer.write_packet(stream_index, *packet_, context_->time_base);
    }
  }

 private:
  const containers::FfmpegApi& ffmpeg_ = containers::get_ffmpeg();
  containers::CodecContextPointer context_;
  containers::CodecParametersPointer parameters_{ffmpeg_.avcodec_parameters_alloc()};
  containers::FramePointer frame_{ffmpeg_.av_frame_alloc()};
  containers::PacketPointer packet_{ffmpeg_.av_packet_alloc()};
};

// Of a lower rendition's width and height. The encoder's CPU time follows the pixel count.
int get_size_divisor(Bitrate rate) {
  if (rate >= Bitrate::from_mbps(3)) return 1;
  return rate >= Bitrate::from_mbps(1) ? 2 : 4;
}

void configure_video(AVCodecContext& context, Bitrate rate, int size_divisor) {
  context.width = match_picture_width / size_divisor;
  context.height = match_picture_height / size_divisor;
  context.pix_fmt = AV_PIX_FMT_YUV420P;
  context.time_base = {1, frame_rate};
  context.framerate = {frame_rate, 1};
  context.gop_size = frame_rate;
  context.thread_count = 1;
  context.bit_rate = static_cast<std::int64_t>(
      (static_cast<double>(rate.bits_per_second) - non_video_bitrate) * video_payload_fraction);
  context.rc_max_rate = context.bit_rate;
  context.rc_buffer_size = static_cast<int>(context.bit_rate / rate_buffers_per_second);
}

void configure_audio(AVCodecContext& context) {
  context.sample_fmt = AV_SAMPLE_FMT_FLTP;
  context.sample_rate = sample_rate;
  context.time_base = {1, sample_rate};
  context.bit_rate = audio_bitrate;
  context.flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  containers::get_ffmpeg().av_channel_layout_default(&context.ch_layout, 1);
}

class RenditionEncoder {
 public:
  RenditionEncoder(Bitrate rate, int size_divisor)
      : size_divisor_(size_divisor),
        video_encoder_(
            "libx264",
            [&](AVCodecContext& context) { configure_video(context, rate, size_divisor); },
            {{"preset", "ultrafast"}, {"tune", "zerolatency"}, {"nal-hrd", "cbr"}}),
        audio_encoder_("aac", configure_audio, {{"aac_coder", "fast"}}),
        muxer_(containers::create_ts_muxer(
            {video_encoder_.get_parameters(), audio_encoder_.get_parameters()})) {}

  [[nodiscard]] int get_size_divisor() const { return size_divisor_; }

  // Valid until encode_frame.
  PicturePlanes get_writable_planes() {
    const AVFrame& frame = video_encoder_.get_writable_frame();
    return {.data = {frame.data[0], frame.data[1], frame.data[2]},
            .stride = {frame.linesize[0], frame.linesize[1], frame.linesize[2]}};
  }

  // Returns the transport stream packets of the frame and its audio.
  Bytes encode_frame(std::int64_t frame_index) {
    const std::int64_t video_pts = frame_rate + frame_index;
    video_encoder_.encode_frame(video_pts, *muxer_, 0);
    while (sample_index_ * frame_rate < (video_pts + 1) * sample_rate) {
      sample_index_ += encode_audio(sample_index_);
    }
    return muxer_->take_output();
  }

 private:
  // Returns the number of samples.
  int encode_audio(std::int64_t first_sample_index) {
    const AVFrame& frame = audio_encoder_.get_writable_frame();
    auto* samples = reinterpret_cast<float*>(frame.data[0]);
    for (int index = 0; index < frame.nb_samples; ++index) {
      const double seconds =
          static_cast<double>((first_sample_index + index) % sample_rate) / sample_rate;
      samples[index] = static_cast<float>(0.2 * std::exp(-30 * seconds) *
                                          std::sin(2 * std::numbers::pi * 880 * seconds));
    }
    audio_encoder_.encode_frame(first_sample_index, *muxer_, 1);
    return frame.nb_samples;
  }

  int size_divisor_;
  Encoder video_encoder_;
  Encoder audio_encoder_;
  std::unique_ptr<containers::Muxer> muxer_;
  // Timestamps start at 1 s, because the audio encoder's delay would make them negative.
  std::int64_t sample_index_ = sample_rate;
};

class MatchClockSource final : public Source {
 public:
  explicit MatchClockSource(const std::vector<Bitrate>& rates) {
    for (const Bitrate rate : rates) {
      renditions_.emplace_back(rate, renditions_.empty() ? 1 : get_size_divisor(rate));
    }
  }

  void read_input(const std::stop_token& stop_token, ProgramSplitter& splitter) override {
    TimePoint start_time = posix::get_monotonic_time();
    for (std::int64_t frame_index = 0;; ++frame_index) {
      const Duration match_time = Duration{1s} * frame_index / frame_rate;
      // After a stall, the clock resumes without a burst of frames.
      start_time = std::max(start_time, posix::get_monotonic_time() - match_time - max_lateness);
      if (!sleep_until(stop_token, start_time + match_time)) {
        return;
      }
      draw_frames(match_time);
      for (std::size_t index = 0; index < renditions_.size(); ++index) {
        const Bytes packets = renditions_[index].encode_frame(frame_index);
        splitter.get_pipeline(index).add_frames(posix::get_monotonic_time(), sender_name, packets);
      }
    }
  }

 private:
  void draw_frames(Duration match_time) {
    const PicturePlanes full_planes = renditions_.front().get_writable_planes();
    picture_.draw_frame(full_planes, match_time, posix::get_wall_time());
    for (auto rendition = renditions_.begin() + 1; rendition != renditions_.end(); ++rendition) {
      subsample_picture(full_planes, rendition->get_writable_planes(),
                        rendition->get_size_divisor());
    }
  }

  MatchPicture picture_;
  std::deque<RenditionEncoder> renditions_;
};

}  // namespace

std::unique_ptr<Source> open_match_clock_source(const std::vector<Bitrate>& rates) {
  return std::make_unique<MatchClockSource>(rates);
}

}  // namespace fogrelay::ingest
