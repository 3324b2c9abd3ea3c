#include "media/cmaf_ingest/source_puller.h"

#include "media/cmaf_ingest/dash_follower.h"
#include "media/cmaf_ingest/hls_follower.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration error_hold_duration = 5s;  // Longer than the timeout of a request.
constexpr Duration max_error_duration = 15s;
constexpr Duration stall_tolerance = 2s;
constexpr Duration start_timeout = 15s;

}  // namespace

HttpUrl parse_manifest_url(const std::string& source) {
  const std::optional<HttpUrl> url = http_client::parse_http_url(source);
  if (!url) throw SourceError{"the input is not a valid HTTP URL"};
  if (url->has_credentials)
    throw SourceError{"the input URL on {} has a user name; pass a token in its query instead",
                      url->origin};
  if (!is_dash_url(*url) && !url->get_path().ends_with(".m3u8")) {
    throw SourceError{"input {}{} is invalid: expected a path that ends with .m3u8 or .mpd",
                      url->origin, url->get_path()};
  }
  return *url;
}

bool is_dash_url(const HttpUrl& url) { return url.get_path().ends_with(".mpd"); }

SourcePuller::SourcePuller(http_client::Requester& requester, HttpUrl url,
                           std::vector<PulledTrack> tracks, bool is_pushed,
                           const TrackInputHandler& handle_input, TimePoint now)
    : context_{requester, std::move(url), std::move(tracks), is_pushed},
      start_time_{now},
      error_free_time_{now} {
  for (std::size_t index = 0; index < context_.tracks.size(); ++index) {
    context_.multiplexer.add_track(context_.tracks[index].declared_rate,
                                   std::bind_front(handle_input, index));
  }
  create_follower();
}

void SourcePuller::set_time(TimePoint now, Duration wall_time) {
  if (context_.now - context_.error_time >= error_hold_duration) error_free_time_ = now;
  context_.now = now;
  context_.wall_time = wall_time + context_.clock_offset;
  context_.multiplexer.set_time(now);
}

void SourcePuller::advance_downloads() {
  if (!manifest_download_ && context_.now >= reload_time_) {
    manifest_download_ =
        std::make_unique<Download>(context_, DownloadOptions{context_.manifest_url});
  }
  try {
    if (manifest_download_ && manifest_download_->poll_completion()) {
      const std::unique_ptr<Download> download = std::move(manifest_download_);
      reload_time_ = context_.now + follower_->get_reload_interval();
      if (context_.is_new_upload(download->get_body(), upload_hash_)) reload_time_ = context_.now;
      follower_->handle_manifest(std::string{download->get_body()});
    }
    context_.stall.clear();
    if (!context_.has_restarted) follower_->advance_downloads();
  } catch (const SourceError& error) {
    context_.report_error(context_.manifest_url, error.what());
  }
  if (context_.has_restarted) {
    create_follower();
    // A restart changes several initialization segments and manifests, one after the other.
    restart_count_ += context_.multiplexer.restart_source() ? 1 : 0;
    ++context_.run_index;
    context_.previous_run_modification_time = context_.fingerprints.get_newest_modification_time();
  }
  context_.multiplexer.release_records();
}

std::string SourcePuller::describe_problem() const {
  // An error must not hide a stall: `fogrelay status` makes only "has stalled" critical.
  const auto prepend_error = [&](const std::string& stall) {
    if (context_.now - context_.error_time >= error_hold_duration) return stall;
    if (!stall.empty()) return fmt::format("{}; {}", context_.error, stall);
    // A segment that is left to the CDN counts as progress, even if all of them are.
    if (context_.now - error_free_time_ < max_error_duration) return context_.error;
    return fmt::format("{}; the source has stalled or failed for over {:.0f} s", context_.error,
                       to_seconds(max_error_duration));
  };
  const TrackMultiplexer& multiplexer = context_.multiplexer;
  const bool has_started = multiplexer.get_video_time() != infinite_past;
  const Duration timeout =
      has_started ? (2 * multiplexer.get_delivery_interval()) + stall_tolerance : start_timeout;
  if (context_.now - std::max(start_time_, multiplexer.get_video_time()) < timeout)
    return prepend_error(context_.stall);
  return prepend_error(fmt::format("{}{}: the source has stalled: no new video for over {:.0f} s",
                                   context_.manifest_url.origin, context_.manifest_url.get_path(),
                                   to_seconds(timeout)));
}

void SourcePuller::create_follower() {
  if (is_dash_url(context_.manifest_url)) {
    follower_ = std::make_unique<DashFollower>(context_);
  } else {
    follower_ = std::make_unique<HlsFollower>(context_);
  }
  context_.has_restarted = context_.has_volatile_timestamps = false;
  reload_time_ = context_.now;
}

}  // namespace fogrelay::cmaf_ingest
