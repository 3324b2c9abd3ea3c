#include "media/containers/audio/audio_converter.h"

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {
namespace {

// About 1 s. A stream without a timestamp by then starts at 0.
constexpr std::size_t max_untimed_frame_count = 48;

}  // namespace

std::vector<CodedAudioFrame> AudioConverter::convert_frame(const ParsedFrame& frame) {
  std::vector<CodedAudioFrame> frames = convert_timed_frame(frame);
  if (!untimed_frames_ || frames.empty()) {
    return frames;
  }
  if (!last_pts_ && untimed_frames_->size() < max_untimed_frame_count) {
    std::ranges::move(frames, std::back_inserter(*untimed_frames_));
    return {};
  }
  for (; !untimed_frames_->empty(); untimed_frames_->pop_back()) {
    CodedAudioFrame& previous = untimed_frames_->back();
    previous.pts = frames.front().pts - previous.config.get_frame_duration();
    frames.insert(frames.begin(), std::move(previous));
  }
  untimed_frames_.reset();
  return frames;
}

// Before the first timestamp, times count from 0.
std::vector<CodedAudioFrame> AudioConverter::convert_timed_frame(const ParsedFrame& frame) {
  if (frame.timestamps) {
    last_pts_ = frame.timestamps->pts;
    sample_count_ = 0;
  }
  const std::int64_t pts = last_pts_.value_or(0);
  if (auto coded_frame = codec_ == Codec::aac ? parse_adts_frame(frame.bytes) : std::nullopt) {
    coded_frame->pts =
        pts + (sample_count_ * ticks_per_second / coded_frame->config.get_sample_rate());
    sample_count_ += aac_frame_sample_count;
    transcoder_ = nullptr;
    return {std::move(*coded_frame)};
  }
  if (!std::ranges::equal(frame.decoder_config, decoder_config_)) {
    decoder_config_.assign(frame.decoder_config.begin(), frame.decoder_config.end());
    transcoder_ = nullptr;
  }
  const bool needs_pts = frame.timestamps || !transcoder_;
  if (!transcoder_) {
    transcoder_ = create_frame_converter(codec_, decoder_config_, AudioConfig{}, is_reproducible_);
  }
  return transcoder_(frame.bytes, needs_pts ? std::optional(pts) : std::nullopt);
}

}  // namespace fogrelay::containers
