#include "media/cmaf_ingest/dash_follower.h"

namespace fogrelay::cmaf_ingest {

void DashFollower::handle_manifest(const std::string& text) {
  const Mpd mpd = parse_mpd(text);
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
  std::set<Key> keys;
  for (const Period& period : mpd.periods) follow_period(period, start_time, keys);
  std::erase_if(followers_, [&](const auto& entry) { return !keys.contains(entry.first); });
  availability_start_time_ = start_time;

  std::vector<std::string> patterns;
  for (const Representation& video : mpd.periods.back().videos) {
    has_timeline_ = video.runs.empty() || video.runs.back().count;
    patterns.push_back(context_
                           .resolve_url(resolve_base_url(context_, video),
                                        video.expand_template(video.media_template, {}))
                           .target);
  }
  if (mpd.periods.size() == 1) context_.check_video_count(patterns.size());
  context_.publish_description(patterns);
  // A static MPD may lack publishTime.
  const cmaf::DocumentVersion version{
      mpd.is_dynamic ? static_cast<std::uint64_t>(mpd.publish_time / 1ms) : UINT64_MAX};
  context_.multiplexer.publish_document({context_.manifest_url.get_path(), text, version}, {});
}

void DashFollower::advance_downloads() {
  for (auto& [key, follower] : followers_) follower.advance_downloads();
}

void DashFollower::follow_period(const Period& period, Duration availability_start_time,
                                 std::set<Key>& keys) {
  const bool is_new_period = availability_start_time_ && !followers_.empty() &&
                             period.start > std::get<Duration>(followers_.rbegin()->first);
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
    const Destination tracks = context_.list_tracks(index, period.videos.size());
    if (!tracks.empty()) follow_representation(period.videos[index], tracks);
  }
  for (const Representation& representation : period.others)
    follow_representation(representation, {});
}

}  // namespace fogrelay::cmaf_ingest
