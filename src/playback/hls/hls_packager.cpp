#include "playback/hls/hls_packager.h"

#include <spdlog/spdlog.h>

namespace fogrelay {
namespace {

// A keyframe ends a segment of at least this length.
constexpr std::int64_t min_segment_ticks = ticks_per_second * 45 / 100;
// Audio is queued until a part covers it. Audio further ahead belongs to another timeline.
constexpr std::int64_t max_audio_lead_ticks = 3 * ticks_per_second;
constexpr std::size_t max_audio_frame_count = 512;
constexpr std::int64_t max_audio_wait_ticks = ticks_per_second * 7 / 10;
constexpr std::size_t max_queued_frame_count = 120;

Duration ticks_to_duration(std::int64_t ticks) {
  return Duration{ticks * 1'000'000 / ticks_per_second};
}

}  // namespace

HlsPackager::StartVariant::StartVariant(const TrackConfig& config, const VideoFrame& keyframe)
    : filter(config.parameter_sets, keyframe.dts + keyframe.composition_offset),
      fragmenter(config, keyframe.bytes) {
  std::ignore = fragmenter.take_output();  // The period's initialization section is the same.
}

void HlsPackager::add_packets(Duration wall_time, ByteView packets) {
  wall_time_ = wall_time;
  try {
    demuxer_.demux_packets(packets);
  } catch (const std::runtime_error& error) {
    if (last_error_ != error.what()) {
      last_error_ = error.what();
      spdlog::error("HLS packaging restarts at the next keyframe: {}", last_error_);
    }
    handle_gap();
  }
}

void HlsPackager::handle_gap() {
  period_.reset();  // With the frames of the incomplete part, of which the last may be truncated.
  playlist_.end_segment();
  demuxer_ = TsDemuxer(*this);
  queued_frames_.clear();
  last_audio_pts_.reset();
  audio_frames_.clear();
}

std::string HlsPackager::explain_missing_output() const {
  const Program& program = demuxer_.get_tracker().get_program();
  if (program.get_primary_stream() &&
      (!program.video || program.video->codec == Codec::other_video)) {
    return describe_limits();
  }
  return last_error_.empty() ? "no new video has arrived" : last_error_;
}

std::string HlsPackager::describe_limits() const {
  if (is_intra_refresh_) {
    return "the encoder uses intra refresh instead of keyframes, and Chromium cannot start there";
  }
  const ProgramTracker& tracker = demuxer_.get_tracker();
  std::string text = tracker.describe_limits();
  if (text.empty() && tracker.get_program().audio && !has_aac_stream()) {
    return "the AAC audio has no standard channel configuration, so HLS and the page omit it";
  }
  return text;
}

void HlsPackager::handle_video_frame(Codec codec, std::int64_t pts, std::int64_t dts,
                                     ByteView bytes) {
  queued_frames_.push_back({codec, pts, dts, Bytes(bytes.begin(), bytes.end())});
  package_queued_frames();
}

// Muxers send audio later than the video of the same time. Video waits for it, so that both tracks
// fill each part, and the first initialization section has both.
void HlsPackager::package_queued_frames() {
  for (; !queued_frames_.empty(); queued_frames_.pop_front()) {
    const QueuedFrame& frame = queued_frames_.front();
    const bool lacks_audio =
        has_aac_stream() &&
        (!last_audio_pts_ || subtract_timestamps(frame.pts, *last_audio_pts_) > 0);
    const std::int64_t wait_ticks = subtract_timestamps(queued_frames_.back().dts, frame.dts);
    if (lacks_audio && wait_ticks >= 0 && wait_ticks < max_audio_wait_ticks &&
        queued_frames_.size() < max_queued_frame_count) {
      return;
    }
    package_video_frame(frame.codec, frame.pts, frame.dts, frame.bytes);
  }
}

// Channel configuration 0 defines the channels inside a frame, which MP4 cannot express.
bool HlsPackager::has_aac_stream() const {
  const auto& audio = demuxer_.get_tracker().get_program().audio;
  return audio && audio->codec == Codec::aac &&
         (!audio_config_ || audio_config_->channel_configuration != 0);
}

void HlsPackager::package_video_frame(Codec codec, std::int64_t pts, std::int64_t dts,
                                      ByteView bytes) {
  const AccessUnitStart start = parse_access_unit_start(codec, bytes);
  if (parameter_sets_.get_codec() != codec) {
    parameter_sets_ = ParameterSetStore(codec);
  }
  parameter_sets_.add_parameter_sets(start.parameter_sets);
  if (!start.has_slice) {
    return;
  }
  VideoFrame frame{.bytes = Bytes(bytes.begin(), bytes.end()),
                   .composition_offset = subtract_timestamps(pts, dts),
                   .is_keyframe = start.is_keyframe,
                   .is_open_gop = start.is_open_gop};
  std::optional<TrackConfig> config;
  if (frame.is_keyframe && parameter_sets_.is_complete()) {
    is_intra_refresh_ = start.is_intra_refresh;
    config = {.video_codec = codec,
              .parameter_sets = parameter_sets_.to_annex_b(),
              .audio = has_aac_stream() ? audio_config_ : std::nullopt};
  }
  if (period_) {
    const std::int64_t duration = subtract_timestamps(dts, period_->last_stream_dts);
    if (duration <= 0 || duration > hls_part_target_ticks) {
      end_period();
    } else {
      continue_period(*period_, frame, dts);
      if (config && *config != period_->config) {
        end_period();
      }
    }
  }
  if (!period_ && config) {
    start_period(std::move(*config), std::move(frame), dts);
  }
}

void HlsPackager::handle_audio_frame(const AacConfig& config, std::int64_t pts, ByteView bytes) {
  if (audio_config_ != config) {
    audio_config_ = config;
    audio_frames_.clear();
  }
  if (audio_frames_.size() == max_audio_frame_count) {
    audio_frames_.pop_front();
  }
  audio_frames_.push_back({pts, Bytes(bytes.begin(), bytes.end())});
  last_audio_pts_ = pts;
  package_queued_frames();
}

void HlsPackager::start_period(TrackConfig config, VideoFrame keyframe, std::int64_t stream_dts) {
  period_ = std::make_unique<Period>(std::move(config), keyframe.bytes);
  playlist_.start_period(period_->fragmenter.take_output());
  keyframe.dts = period_->start_time = period_->part_start_time = end_time_;
  period_->start_wall_time = std::max(wall_time_, end_wall_time_);
  period_->last_frame = std::move(keyframe);
  period_->last_stream_dts = stream_dts;
  start_segment(*period_);
}

// Starts the segment at period.last_frame.
void HlsPackager::start_segment(Period& period) {
  period.segment_start_time = period.last_frame.dts;
  period.start_variant = period.last_frame.is_open_gop
                             ? std::make_unique<StartVariant>(period.config, period.last_frame)
                             : nullptr;
}

void HlsPackager::write_last_frame(Period& period, std::int64_t duration) {
  VideoFrame& frame = period.last_frame;
  period.fragmenter.write_video_frame(frame, duration);
  if (!period.start_variant) {
    return;
  }
  auto& [filter, fragmenter] = *period.start_variant;
  if (auto bytes = filter.filter_frame(frame.dts + frame.composition_offset, frame.bytes)) {
    frame.bytes = std::move(*bytes);
    fragmenter.write_video_frame(frame, duration);
  }
}

void HlsPackager::continue_period(Period& period, VideoFrame frame, std::int64_t stream_dts) {
  const std::int64_t duration = subtract_timestamps(stream_dts, period.last_stream_dts);
  frame.dts = period.last_frame.dts + duration;
  if (frame.dts - period.part_start_time > hls_part_target_ticks) {  // The frame rate fell.
    end_part(period);
  }
  write_last_frame(period, duration);
  period.last_frame = std::move(frame);
  period.last_stream_dts = stream_dts;

  const std::int64_t time = period.last_frame.dts;
  const bool is_keyframe_boundary =
      period.last_frame.is_keyframe && time - period.segment_start_time >= min_segment_ticks;
  if (is_keyframe_boundary || time + duration - period.part_start_time > hls_part_target_ticks) {
    end_part(period);
  }
  if (is_keyframe_boundary) {
    playlist_.end_segment();
    start_segment(period);
  }
}

// Ends the part before period.last_frame.
void HlsPackager::end_part(Period& period) {
  const std::int64_t time = period.last_frame.dts;
  if (time == period.part_start_time) {
    return;
  }
  for (; !audio_frames_.empty(); audio_frames_.pop_front()) {
    const AudioFrame& frame = audio_frames_.front();
    const std::int64_t lead = subtract_timestamps(frame.stream_pts, period.last_stream_dts);
    if (lead >= period.last_frame.composition_offset && lead <= max_audio_lead_ticks) {
      break;
    }
    if (period.config.audio == audio_config_ && lead <= max_audio_lead_ticks &&
        time + lead >= period.start_time) {
      period.fragmenter.write_audio_frame(frame.bytes, time + lead);
      if (period.start_variant) {
        period.start_variant->fragmenter.write_audio_frame(frame.bytes, time + lead);
      }
    }
  }
  playlist_.add_part(
      {.normal = period.fragmenter.take_output(),
       .start_variant =
           period.start_variant ? period.start_variant->fragmenter.take_output() : Bytes{}},
      time - period.part_start_time, period.is_part_independent,
      period.start_wall_time + ticks_to_duration(period.part_start_time - period.start_time));
  end_time_ = period.part_start_time = time;
  end_wall_time_ = period.start_wall_time + ticks_to_duration(time - period.start_time);
  period.is_part_independent = period.last_frame.is_keyframe;
}

void HlsPackager::end_period() {
  end_part(*period_);
  playlist_.end_segment();
  period_.reset();
}

}  // namespace fogrelay
