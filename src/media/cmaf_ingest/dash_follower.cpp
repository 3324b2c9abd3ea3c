#include "media/cmaf_ingest/dash_follower.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration skipped_segment_duration = 2s;

}  // namespace

void DashFollower::handle_manifest(const std::string& text) {
  Mpd mpd = parse_mpd(text);
  remove_external_media(context_, mpd);
  if (!mpd.is_dynamic) {
    context_.report_error(context_.manifest_url,
                          "the stream is not live: the MPD's type is not \"dynamic\"");
    if (!availability_start_time_) return;
  } else if (availability_start_time_.value_or(mpd.availability_start_time) !=
             mpd.availability_start_time) {
    context_.has_restarted = true;
    return;
  }
  const Duration start_time = availability_start_time_.value_or(mpd.availability_start_time);
  // The description precedes all objects, because its run_id makes viewers discard earlier ones.
  if (const Period* period = mpd.find_last_video_period()) {
    std::vector<cmaf::RenditionPattern> patterns;
    for (const Representation& video : period->videos) {
      has_timeline_ = video.runs.empty() || video.runs.back().count;
      const HttpUrl url = context_.resolve_url(resolve_base_url(context_, video),
                                               video.expand_template(video.media_template, {}));
      patterns.push_back({.pattern = url.target, .representation_id = video.id});
    }
    if (mpd.periods.size() == 1) context_.check_video_count(patterns.size());
    context_.publish_description(patterns, context_.select_videos(period->videos),
                                 static_cast<std::uint64_t>(start_time / 1ms));
  }
  std::set<Key> keys;
  for (const Period& period : mpd.periods) follow_period(period, start_time, keys);
  std::erase_if(followers_, [&](const auto& entry) { return !keys.contains(entry.first); });
  availability_start_time_ = start_time;
  periods_ = std::move(mpd.periods);
  // A static MPD may lack publishTime.
  const cmaf::DocumentVersion version{
      mpd.is_dynamic ? static_cast<std::uint64_t>(mpd.publish_time / 1ms) : UINT64_MAX};
  context_.multiplexer.publish_document({context_.manifest_url.get_path(), text, version}, {},
                                        context_.get_expiry_time(get_reload_interval()));
}

void DashFollower::advance_downloads() {
  for (auto& [key, follower] : followers_) follower.advance_downloads();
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
      period->omission_cause);
}

void DashFollower::follow_period(const Period& period, Duration availability_start_time,
                                 std::set<Key>& keys) {
  const bool is_new_period = !periods_.empty() && period.start > periods_.back().start;
  const auto follow_representation = [&](const Representation& representation,
                                         const Destination& destination) {
    const Key key{period.start, representation.id};
    if (!keys.insert(key).second) return;
    RepresentationFollower& follower =
        followers_.try_emplace(key, context_, destination, !is_new_period).first->second;
    context_.has_restarted |= follower.get_destination() != destination;
    follower.update_representation(representation,
                                   {availability_start_time + period.start, period.duration});
  };
  for (std::size_t index = 0; index < period.videos.size(); ++index) {
    const Destination tracks = list_tracks(context_.select_videos(period.videos), index);
    if (!tracks.empty()) follow_representation(period.videos[index], tracks);
  }
  for (const Representation& representation : period.others)
    follow_representation(representation, {});
}

}  // namespace fogrelay::cmaf_ingest
