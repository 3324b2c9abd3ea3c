#include "roles/origin/ladder_monitor.h"

#include <algorithm>
#include <utility>

#include "roles/origin/logging.h"

namespace fogrelay::origin {
namespace {

// The renditions of one encoder stop and resume within this time of each other.
constexpr Duration removal_delay = 200ms;
// A takeover fails if etcd is down.
constexpr Duration takeover_timeout = 1500ms;
// Viewers have 10 s to return to a rendition, but one that stops repeatedly must stay longer first.
constexpr Duration relisting_delay = 500ms;
constexpr Duration unstable_relisting_delay = 2s;
constexpr Duration instability_duration = 60s;
// Two renditions are aligned if their recent keyframes include a common one. The others may be
// scene cuts.
constexpr Duration keyframe_history_duration = 6s;
constexpr std::size_t min_keyframe_count = 3;
constexpr std::size_t max_keyframe_count = 512;
// If every frame is a keyframe, only the first of each interval ends a chunk. In 90 kHz ticks.
constexpr std::uint32_t max_frame_tick_count = 4'500;
constexpr std::uint32_t intra_only_interval_tick_count = 45'000;

TrackId get_track_id(const auto& rendition) { return rendition.input->get_track().id; }

}  // namespace

LadderMonitor::LadderMonitor(const OriginConfig& config,
                             const std::vector<const TrackInput*>& inputs)
    : config_{config} {
  for (const TrackInput* input : inputs) renditions_.push_back({input});
  std::ranges::stable_sort(renditions_, std::greater{}, [](const Rendition& rendition) {
    return rendition.input->get_track().contract.mean_rate;
  });
}

bool LadderMonitor::add_keyframe(TimePoint now, TrackId track_id, std::uint32_t switch_point) {
  if (renditions_.size() == 1) return false;
  Rendition& rendition = *std::ranges::find(renditions_, track_id, get_track_id<Rendition>);
  std::deque<Keyframe>& keyframes = rendition.keyframes;
  const bool ends_chunk = keyframes.empty() ||
                          switch_point - keyframes.back().switch_point > max_frame_tick_count ||
                          switch_point / intra_only_interval_tick_count !=
                              keyframes.back().switch_point / intra_only_interval_tick_count;
  keyframes.push_back({now, switch_point});
  while (keyframes.size() > max_keyframe_count ||
         (keyframes.size() > min_keyframe_count &&
          now - keyframes.front().arrival_time > keyframe_history_duration)) {
    keyframes.pop_front();
    rendition.has_full_history = true;
  }
  const auto reference = std::ranges::find_if(renditions_, &Rendition::has_full_history);
  if (rendition.has_full_history && ends_chunk) update_alignment(rendition, *reference);
  return ends_chunk;
}

// A rendition is stopped only if no origin can publish it: a fault of one origin's input must not
// move viewers, whether that origin is about to lose the leadership or about to gain it.
void LadderMonitor::update_renditions(TimePoint now, const Catalog& catalog,
                                      bool expects_takeover) {
  for (Rendition& rendition : renditions_) {
    if (rendition.input->has_input(now)) {
      const bool is_published = find_track(catalog, get_track_id(rendition)) != nullptr;
      const Duration delay =
          now < rendition.instability_end_time ? unstable_relisting_delay : relisting_delay;
      update_listing(now, rendition, is_published ? 0us : delay);
      continue;
    }
    update_listing(now, rendition, expects_takeover ? takeover_timeout : removal_delay);
    rendition.keyframes.clear();
    rendition.has_full_history = rendition.is_misaligned = false;
  }
}

bool LadderMonitor::is_stopped(TimePoint now, TrackId track_id) const {
  const Rendition& rendition = *std::ranges::find(renditions_, track_id, get_track_id<Rendition>);
  return !rendition.is_listed && !rendition.input->has_input(now) && has_listed_input(now);
}

bool LadderMonitor::has_listed_input(TimePoint now) const {
  return std::ranges::any_of(renditions_, [&](const Rendition& rendition) {
    return rendition.is_listed && rendition.input->has_input(now);
  });
}

// While no listed rendition has input, viewers have nowhere to move, so none is removed.
void LadderMonitor::update_listing(TimePoint now, Rendition& rendition, Duration change_delay) {
  const bool has_alternative = has_listed_input(now);
  const bool has_input = rendition.input->has_input(now);
  if (rendition.is_listed ? has_input || !has_alternative : !has_input) {
    return rendition.change_time.reset();
  }
  rendition.change_time = rendition.change_time.value_or(now);
  if (has_alternative && now - *rendition.change_time < change_delay) return;
  rendition.is_listed = has_input;
  if (has_input) rendition.instability_end_time = now + instability_duration;
  rendition.change_time.reset();
  write_track_log(config_, rendition.input->get_track(),
                  has_input ? OriginLogLevel::info : OriginLogLevel::error,
                  has_input ? "the input has resumed, so viewers can return"
                            : "there is no input, so viewers move to the other renditions");
}

void LadderMonitor::update_alignment(Rendition& rendition, const Rendition& reference) const {
  const Duration max_skew = get_backlog_budget(config_.cluster->settings);
  const auto is_same_moment = [&](const Keyframe& first, const Keyframe& second) {
    return first.switch_point == second.switch_point &&
           std::chrono::abs(first.arrival_time - second.arrival_time) <= max_skew;
  };
  const bool is_misaligned =
      std::ranges::find_first_of(rendition.keyframes, reference.keyframes, is_same_moment) ==
      rendition.keyframes.end();
  if (std::exchange(rendition.is_misaligned, is_misaligned) == is_misaligned) return;
  const TrackConfig& track = rendition.input->get_track();
  if (!is_misaligned) {
    return write_track_log(config_, track, OriginLogLevel::info, "the keyframes are aligned again");
  }
  const auto list_timestamps = [](const Rendition& source) {
    std::vector<std::uint32_t> timestamps;
    std::ranges::transform(source.keyframes.end() - min_keyframe_count, source.keyframes.end(),
                           std::back_inserter(timestamps), &Keyframe::switch_point);
    return fmt::format("{}", fmt::join(timestamps, ", "));
  };
  write_log(config_, OriginLogLevel::error,
            "renditions {} and {} of stream {} are misaligned, so viewers cannot switch between "
            "them: their last keyframes have the PTS {} and the PTS {}; expected keyframes with "
            "equal PTS that arrive within {} s of each other",
            reference.input->get_track().rendition_name, track.rendition_name, track.stream_name,
            list_timestamps(reference), list_timestamps(rendition), to_seconds(max_skew));
}

CatalogStream LadderMonitor::get_catalog_entry() const {
  CatalogStream stream{renditions_.front().input->get_track().stream_name};
  stream.format = config_.get_format(renditions_.front().input->get_track());
  for (const Rendition& rendition : renditions_) {
    (rendition.is_listed ? stream.renditions : stream.stopped_renditions)
        .push_back(rendition.input->get_catalog_entry());
  }
  std::ranges::stable_sort(stream.renditions, std::greater{}, &CatalogTrack::mean_rate);
  return stream;
}

InputMetrics LadderMonitor::get_input_metrics(TrackId track_id) const {
  const Rendition& rendition = *std::ranges::find(renditions_, track_id, get_track_id<Rendition>);
  InputMetrics metrics = rendition.input->get_input_metrics();
  metrics.is_stopped = rendition.is_listed ? 0 : 1;
  metrics.is_misaligned = rendition.is_misaligned ? 1 : 0;
  return metrics;
}

}  // namespace fogrelay::origin
