#include "media/cmaf_ingest/dash_follower.h"

#include <ranges>
#include <utility>

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration skipped_segment_duration = 2s;
constexpr Duration max_clock_step = 10ms;  // For each MPD, because a cache may have held it.
constexpr Duration max_cache_lag = 10s;
constexpr Duration description_lead = 2s;  // A player requests a segment ahead of its time.

// Where the timeline of the highest video ends, since availabilityStartTime.
struct TimelineEnd {
  const Representation* video = nullptr;
  DashSegment segment;
  Duration time{};
};

std::optional<TimelineEnd> find_timeline_end(const std::vector<Period>& periods) {
  for (const Period& period : std::views::reverse(periods)) {
    if (period.videos.empty()) continue;
    const Representation& video = period.videos.front();
    if (!video.has_timeline()) break;
    if (const std::optional<DashSegment> last = video.find_latest_segment({}))
      return TimelineEnd{&video, *last,
                         period.start + video.to_period_time(last->time + last->duration)};
  }
  return std::nullopt;
}

cmaf::DocumentVersion get_position(const Mpd& mpd, Duration start_time) {
  const Duration end_time = find_timeline_end(mpd.periods).value_or(TimelineEnd{}).time;
  return {static_cast<std::uint64_t>(start_time / 1ms),
          static_cast<std::uint64_t>(std::max<Duration>(end_time, 0s) / 1ms)};
}

}  // namespace

void DashFollower::handle_manifest(const std::string& text) {
  Mpd mpd = parse_mpd(text);
  remove_external_media(context_, mpd);
  restore_period_starts(periods_, mpd.periods);
  const std::optional<HttpUrl> location = resolve_http_url(context_.manifest_url, mpd.location);
  context_.has_absolute_urls |=
      mpd.location.find("//") != std::string::npos && location && !context_.is_external(*location);
  if (!mpd.is_dynamic) {
    context_.report_error(context_.manifest_url,
                          "the stream is not live: the MPD's type is not \"dynamic\"");
    if (!availability_start_time_) return;
  } else if (!check_version(mpd)) {
    return;
  }
  update_clock_offset(mpd);
  const Duration start_time = availability_start_time_.value_or(mpd.availability_start_time);
  const cmaf::DocumentVersion position = get_position(mpd, start_time);
  const cmaf::DocumentVersion previous_position =
      std::exchange(context_.manifest_positions[context_.manifest_url.get_path()], position);
  if (!std::exchange(availability_start_time_, start_time)) {
    start_position_ = context_.choose_start_position(
        position.sequence == previous_position.sequence && position >= previous_position);
    if (start_position_ == StartPosition::next_segment) withheld_text_ = text;
  }
  prepared_periods_.add_periods(mpd.periods, context_.wall_time - start_time);
  // The description precedes all objects, because its run_id makes viewers discard earlier ones.
  if (const Period* period = find_described_period(mpd)) {
    std::vector<cmaf::RenditionPattern> patterns;
    for (const Representation& video : period->videos) {
      has_timeline_ = video.has_timeline();
      const HttpUrl url = context_.resolve_url(resolve_base_url(context_, video),
                                               video.expand_template(video.media_template, {}));
      patterns.push_back({.pattern = url.target, .representation_id = video.id});
    }
    if (mpd.periods.size() == 1) context_.check_video_count(patterns.size());
    context_.publish_description(patterns, context_.select_videos(period->videos),
                                 static_cast<std::uint64_t>(start_time / 1ms));
  }
  std::set<Key> keys;
  for (const Period& period : mpd.periods) {
    const bool is_new = !periods_.empty() && period.start > periods_.back().start;
    follow_period(period, is_new ? StartPosition::first_segment : start_position_, keys);
  }
  std::erase_if(followers_, [&](const auto& entry) { return !keys.contains(entry.first); });
  periods_ = std::move(mpd.periods);
  if (mpd.is_dynamic) publish_time_ = mpd.publish_time;
  max_publish_time_ = std::max(max_publish_time_, mpd.publish_time);
  earlier_publish_time_start_.reset();
  if (text == withheld_text_ && !context_.multiplexer.has_run_content()) return;
  // A static MPD may lack publishTime.
  const cmaf::DocumentVersion version{
      mpd.is_dynamic ? static_cast<std::uint64_t>(max_publish_time_ / 1ms) : UINT64_MAX};
  context_.multiplexer.publish_document({context_.manifest_url.get_path(), text, version}, {},
                                        context_.get_expiry_time(get_reload_interval()));
}

bool DashFollower::check_version(const Mpd& mpd) {
  if (!availability_start_time_) return true;
  const bool has_other_start = std::chrono::abs(mpd.availability_start_time -
                                                *availability_start_time_) > start_time_tolerance;
  if (has_other_start && mpd.publish_time >= publish_time_) {
    context_.has_restarted = true;
    return false;
  }
  const std::optional<TimelineEnd> end = find_timeline_end(mpd.periods);
  const std::optional<TimelineEnd> newest_end = find_timeline_end(periods_);
  const bool ends_earlier =
      end && newest_end && end->time + start_time_tolerance < newest_end->time;
  if (!ends_earlier && !has_other_start) {
    regression_check_.handle_newest_manifest();
    return mpd.publish_time >= publish_time_ ||
           poll_clock_step(mpd, end && newest_end && end->time > newest_end->time);
  }
  OlderManifest manifest{.version = {static_cast<std::uint64_t>(mpd.publish_time / 1ms),
                                     get_position(mpd, {}).part_count},
                         .has_other_run_id = has_other_start};
  if (const Period* period = mpd.find_last_video_period()) {
    const Representation& video = period->videos.front();
    manifest.segment_duration =
        std::max<Duration>(video.to_duration(video.get_max_duration()), 1ms);
  }
  if (ends_earlier && mpd.publish_time >= publish_time_) {
    manifest.missing_segment_count = (newest_end->time - end->time) / manifest.segment_duration;
    manifest.last_url =
        context_.resolve_url(resolve_base_url(context_, *end->video),
                             end->video->expand_template(end->video->media_template, end->segment));
  }
  regression_check_.handle_older_manifest(manifest);
  return false;
}

// Such an MPD is from a cache, or the packager's clock has stepped back. No cache has later media.
bool DashFollower::poll_clock_step(const Mpd& mpd, bool ends_later) {
  earlier_publish_time_start_ = earlier_publish_time_start_.value_or(context_.now);
  // The accepted version lacks no segment, so it stays valid.
  context_.multiplexer.set_expiry_time(context_.manifest_url.get_path(),
                                       context_.get_expiry_time(get_reload_interval()));
  return ends_later || (!periods_.empty() && mpd.periods.back().start > periods_.back().start) ||
         context_.now - *earlier_publish_time_start_ > max_cache_lag;
}

const Period* DashFollower::find_described_period(const Mpd& mpd) const {
  const Duration max_start = context_.wall_time - availability_start_time_.value() +
                             prepared_periods_.get_lead() + description_lead;
  const Period* result = nullptr;
  for (const Period& period : mpd.periods) {
    if (!period.videos.empty() && (result == nullptr || period.start <= max_start))
      result = &period;
  }
  return result;
}

// The stated time is older than the response, so it only shows a clock that is ahead.
void DashFollower::update_clock_offset(const Mpd& mpd) {
  const Duration local_time = context_.wall_time - context_.clock_offset;
  const Duration offset =
      std::max<Duration>(mpd.current_time.value_or(local_time) - local_time, 0s);
  context_.clock_offset = std::max(offset, context_.clock_offset - max_clock_step);
  context_.wall_time = local_time + context_.clock_offset;
}

void DashFollower::advance_downloads() {
  context_.has_restarted |= regression_check_.poll_restart();
  Duration period_start = Duration::min();
  std::optional<Duration> previous_lag;
  std::optional<Duration> lag;
  for (auto& [key, follower] : followers_) {
    if (std::exchange(period_start, std::get<Duration>(key)) != std::get<Duration>(key))
      previous_lag = std::exchange(lag, std::nullopt);
    if (previous_lag) follower.inherit_lag(*previous_lag);
    follower.advance_downloads();
    lag = std::max(lag.value_or(0s), follower.get_lag());
  }
  skip_omitted_period();
}

// While the current period's video stays on the CDN, the tracks have empty segments.
void DashFollower::skip_omitted_period() {
  const Duration time = context_.wall_time - (context_.wall_time % skipped_segment_duration);
  if (!availability_start_time_ || time == skipped_time_) return;
  const Duration offset = context_.wall_time - *availability_start_time_;
  const auto period = std::find_if(periods_.rbegin(), periods_.rend(),
                                   [&](const Period& entry) { return entry.start <= offset; });
  if (period == periods_.rend() || !period->videos.empty() ||
      (period->duration && offset >= period->start + *period->duration))
    return;
  skipped_time_ = time;
  context_.skip_segment(
      list_tracks(VideoSelection(context_.tracks.size()), 0),
      {std::max(time, *availability_start_time_ + period->start), skipped_segment_duration},
      period->omission_cause, /*is_in_break=*/periods_.size() > 1 || period->start > 0s);
}

void DashFollower::follow_period(const Period& period, StartPosition position,
                                 std::set<Key>& keys) {
  PeriodTiming timing{availability_start_time_.value() + period.start, period.duration};
  // An upload that waits for its time would expire.
  if (prepared_periods_.is_prepared(period) && !context_.is_pushed)
    timing.prepared_lead = prepared_periods_.get_lead();
  std::map<std::string, std::vector<std::string>> patterns_by_id;
  const auto follow_representation = [&](const Representation& representation,
                                         const Destination& destination) {
    // Adaptation sets may repeat a representation, or reuse its id for other media.
    std::vector<std::string>& patterns = patterns_by_id[representation.id];
    const std::string pattern =
        context_
            .resolve_url(resolve_base_url(context_, representation),
                         representation.expand_template(representation.media_template, {}))
            .target;
    if (std::ranges::count(patterns, pattern) > 0) return;
    const Key key{period.start, representation.id, patterns.size()};
    patterns.push_back(pattern);
    if (!keys.insert(key).second) return;
    RepresentationFollower& follower =
        followers_.try_emplace(key, context_, destination, position).first->second;
    context_.has_restarted |= follower.get_destination() != destination;
    follower.update_representation(representation, timing);
  };
  for (std::size_t index = 0; index < period.videos.size(); ++index) {
    const Destination tracks = list_tracks(context_.select_videos(period.videos), index);
    if (!tracks.empty()) follow_representation(period.videos[index], tracks);
  }
  for (const Representation& representation : period.others)
    follow_representation(representation, {});
}

}  // namespace fogrelay::cmaf_ingest
