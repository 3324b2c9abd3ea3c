#include "media/containers/timeline/audio_aligner.h"

#include <utility>

namespace fogrelay::containers {
namespace {

constexpr std::size_t max_frame_count = 1024;
// Continuous audio that steps further from the video has a time base of its own.
constexpr std::int64_t max_timestamp_step = to_ticks(3s);
// A common timestamp jump can show this much later in the video, whose parser retains a frame.
constexpr std::int64_t jump_detection_delay = to_ticks(120ms);
// Audio can continue in the old time base for this long after a jump in the video.
constexpr std::int64_t max_jump_skew = to_ticks(500ms);
// The absence timeout is twice the recent peak interval between PES packets, within these bounds.
constexpr std::int64_t min_absence_timeout = to_ticks(400ms);
constexpr std::int64_t max_absence_timeout = to_ticks(2s);
// A broadcast multiplex can start its audio seconds after the video of the same time.
constexpr std::int64_t start_timeout = to_ticks(3s);
// The peak interval decreases by the elapsed time divided by this.
constexpr std::int64_t peak_decay_divisor = 16;

}  // namespace

AudioAligner::AudioAligner(const VideoClock& clock, AudioTiming timing)
    : clock_(clock), timing_(timing), peak_idle_duration_(min_absence_timeout) {}

AudioAligner::~AudioAligner() = default;

void AudioAligner::add_frame(CodedAudioFrame frame) {
  if (frame.config == std::exchange(last_config_, frame.config)) {
    repeated_config_ = frame.config;
  }
  if (idle_duration_ < max_absence_timeout) {
    peak_idle_duration_ = std::max(peak_idle_duration_, idle_duration_);
  }
  idle_duration_ = 0;
  has_new_frame_ = true;
  if (queue_.size() >= max_frame_count) {
    queue_.pop_front();
  }
  if (timing_ == AudioTiming::encoder) frame.pts = grid_.add_frame(frame);
  queue_.push_back({std::move(frame), clock_.get_time()});
}

void AudioAligner::count_video_frame(std::int64_t duration) {
  idle_duration_ += std::exchange(has_new_frame_, false) ? 0 : duration;
  peak_idle_duration_ -= std::min(peak_idle_duration_, duration / peak_decay_divisor);
}

bool AudioAligner::is_absent() const {
  if (!repeated_config_) {
    return idle_duration_ > start_timeout;
  }
  return idle_duration_ >
         std::clamp(2 * peak_idle_duration_, min_absence_timeout, max_absence_timeout);
}

bool AudioAligner::has_reached(std::int64_t time) const {
  if (queue_.empty()) {
    return false;
  }
  const std::int64_t lead = subtract_timestamps(queue_.back().pts + clock_.get_offset(), time);
  return lead >= 0 || lead < -get_max_video_distance();
}

bool AudioAligner::has_frame_near(std::int64_t stream_pts) const {
  return std::ranges::any_of(queue_, [stream_pts](const CodedAudioFrame& frame) {
    return std::abs(subtract_timestamps(frame.pts, stream_pts)) <= 2 * max_audio_jitter;
  });
}

AudioConfig AudioAligner::get_input_config() const {
  return repeated_config_.value_or(last_config_);
}

std::uint64_t AudioAligner::get_history_tag() const {
  if (idle_duration_ > start_timeout) {
    const AudioConfig config = output_config_.value_or(AudioConfig{});
    const auto [first_byte, second_byte] = config.to_audio_specific_config();
    return config == AudioConfig{} ? 0 : (std::uint64_t{first_byte} << 8) | second_byte;
  }
  const std::int64_t skew = subtract_timestamps(offset_, clock_.get_offset());
  return has_own_time_base_ ? static_cast<std::uint64_t>(skew) : 0;
}

void AudioAligner::set_output_config(AudioConfig config, std::int64_t time) {
  if (config != output_config_) {
    end_sample_index_ =
        (output_config_ ? get_end_time() : time) * config.get_sample_rate() / ticks_per_second;
    silence_ = encode_silence(config);
    output_config_ = config;
    transcoder_ = nullptr;
    is_aligned_ = false;
  }
}

void AudioAligner::restart_output(std::int64_t time) {
  if (timing_ != AudioTiming::encoder) return;
  set_end_time(round_to_grid(time + ((output_config_->get_frame_duration() - 1) / 2)));
  is_aligned_ = false;
}

bool AudioAligner::align_frames(std::int64_t end_time, bool can_wait) {
  while (get_end_time() < end_time) {
    transcode_first_frames();
    const Action action = select_action(can_wait);
    if (action == Action::wait) {
      return false;
    }
    is_aligned_ = action == Action::output_frame;
    if (action != Action::discard_frame) {
      is_playing_ = is_aligned_;
      std::int64_t pts = get_end_time();
      if (timing_ == AudioTiming::encoder) {
        pts = is_aligned_ ? pts + subtract_timestamps(queue_.front().pts + offset_, pts)
                          : round_to_grid(pts);
        set_end_time(pts);
      }
      const std::int64_t start_index =
          start_time_ * output_config_->get_sample_rate() / ticks_per_second;
      output_.push_back({.bytes = is_aligned_ ? std::move(queue_.front().bytes) : silence_,
                         .sample_index = start_index + end_sample_index_,
                         .pts = pts});
      end_sample_index_ += output_config_->get_frame_sample_count();
    }
    if (action != Action::output_silence) {
      queue_.pop_front();
    }
  }
  return true;
}

std::vector<AudioFrame> AudioAligner::take_frames() { return std::exchange(output_, {}); }

void AudioAligner::discard_input() {
  queue_.clear();
  is_playing_ = false;
}

// A track's configuration can change only at a video keyframe, and the input's at any frame.
void AudioAligner::transcode_first_frames() {
  while (!queue_.empty() && queue_.front().config != output_config_) {
    const QueuedFrame input = std::move(queue_.front());
    queue_.pop_front();
    if (!transcoder_ || transcoder_config_ != input.config) {
      transcoder_ = create_frame_converter(Codec::aac, input.config.to_audio_specific_config(),
                                           *output_config_);
      transcoder_config_ = input.config;
    }
    std::vector<CodedAudioFrame> frames = transcoder_(input.bytes, input.pts);
    for (; !frames.empty(); frames.pop_back()) {
      queue_.push_front({std::move(frames.back()), input.arrival_time});
    }
  }
}

// Decides about the first queued frame, and updates `offset_` accordingly.
AudioAligner::Action AudioAligner::select_action(bool can_wait) {
  if (queue_.empty()) {
    return can_wait ? Action::wait : Action::output_silence;
  }
  const QueuedFrame& frame = queue_.front();
  const std::int64_t half_frame_duration = (frame.config.get_frame_duration() / 2) + 1;
  const bool allows_jitter = is_aligned_ && timing_ == AudioTiming::contiguous;
  const std::int64_t tolerance =
      std::max(half_frame_duration, allows_jitter ? max_audio_jitter : 0);
  // The gap before the frame with the video's offset, and with that of the previous audio frame.
  const std::int64_t gap = subtract_timestamps(frame.pts + clock_.get_offset(), get_end_time());
  const std::int64_t own_gap = subtract_timestamps(frame.pts + offset_, get_end_time());

  if (std::abs(gap) <= tolerance) {
    offset_ = clock_.get_offset();
    has_own_time_base_ = false;
    return Action::output_frame;
  }
  if (is_aligned_ && std::abs(own_gap) <= tolerance &&
      get_end_time() < clock_.get_jump_time() + max_jump_skew) {
    return Action::output_frame;
  }
  if (can_wait && clock_.get_time() - frame.arrival_time < jump_detection_delay) {
    return Action::wait;
  }
  if (has_video_time_base(frame)) {
    const bool is_outlier =
        std::ranges::any_of(queue_, [&frame](const CodedAudioFrame& later_frame) {
          return subtract_timestamps(later_frame.pts, frame.pts) < 0;
        });
    return gap < 0 || is_outlier ? Action::discard_frame : Action::output_silence;
  }
  if (has_video_time_base(queue_.back())) {
    return Action::discard_frame;
  }
  if (own_gap > tolerance && own_gap <= max_timestamp_step) {
    return Action::output_silence;
  }
  offset_ -= std::abs(own_gap) > tolerance ? own_gap : 0;
  has_own_time_base_ = true;
  return Action::output_frame;
}

bool AudioAligner::has_video_time_base(const CodedAudioFrame& frame) const {
  const std::int64_t time = frame.pts + clock_.get_offset();
  return subtract_timestamps(time, get_end_time()) >= -get_max_video_distance() &&
         subtract_timestamps(time, clock_.get_time()) <= get_max_video_distance();
}

// Only audio that starts or resumes can show a new skew of the multiplex.
std::int64_t AudioAligner::get_max_video_distance() const {
  return is_playing_ ? max_timestamp_step : max_multiplex_skew;
}

std::int64_t AudioAligner::get_end_time() const {
  return start_time_ + (end_sample_index_ * ticks_per_second / output_config_->get_sample_rate());
}

void AudioAligner::set_end_time(std::int64_t time) {
  start_time_ = time;
  end_sample_index_ = 0;
}

std::int64_t AudioAligner::round_to_grid(std::int64_t time) const {
  return clock_.get_offset() + round_to_audio_grid(time - clock_.get_offset(), *output_config_);
}

}  // namespace fogrelay::containers
