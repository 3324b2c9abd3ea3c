#include "media/containers/ffmpeg/reproducible_transcoder.h"

#include <utility>

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {
namespace {

constexpr std::int64_t restart_interval = 4 * ticks_per_second;
// Covers the bit reservoir of MP3, and the lookahead and rate control of the encoder.
constexpr std::size_t preroll_frame_count = 24;

}  // namespace

ReproducibleTranscoder::ReproducibleTranscoder(Codec codec, ByteView extradata,
                                               AudioConfig output_config)
    : codec_(codec),
      extradata_(extradata.begin(), extradata.end()),
      output_config_(output_config),
      transcoder_(std::make_unique<AudioTranscoder>(codec, extradata, output_config,
                                                    /*starts_on_grid=*/true)) {}

std::vector<CodedAudioFrame> ReproducibleTranscoder::transcode_frame(
    ByteView bytes, std::optional<std::int64_t> pts) {
  if (pts) {
    const std::int64_t index = (*pts & (timestamp_modulus - 1)) / restart_interval;
    if (std::exchange(interval_index_, index).value_or(index) != index) {
      successor_ = std::make_unique<AudioTranscoder>(codec_, extradata_, output_config_,
                                                     /*starts_on_grid=*/true);
      successor_frame_count_ = 0;
    }
  }
  std::vector<CodedAudioFrame> frames = transcoder_->transcode_frame(bytes, pts);
  if (!successor_) return frames;
  std::vector<CodedAudioFrame> successor_frames = successor_->transcode_frame(bytes, pts);
  successor_frame_count_ += successor_frames.size();
  if (successor_frame_count_ < preroll_frame_count || frames.empty() || successor_frames.empty()) {
    return frames;
  }
  // With drift, the successor can be one frame ahead.
  if (subtract_timestamps(successor_frames.back().pts, frames.back().pts) >
      output_config_.get_frame_duration() / 2) {
    frames.push_back(std::move(successor_frames.back()));
  }
  transcoder_ = std::move(successor_);
  return frames;
}

}  // namespace fogrelay::containers
