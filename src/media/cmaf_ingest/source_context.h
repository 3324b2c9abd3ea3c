// What the parts that follow one source share.
#pragma once

#include <utility>

#include "drivers/http_client/http_client.h"
#include "drivers/http_client/http_url.h"
#include "media/cmaf/source_description.h"
#include "media/cmaf_ingest/object_fingerprints.h"
#include "media/cmaf_ingest/source_error.h"
#include "media/cmaf_ingest/track_multiplexer.h"

namespace fogrelay::cmaf_ingest {

using http_client::HttpUrl;

inline constexpr Duration upload_retention = 60s;
// A pulled source that is further ahead of the origin is continued at its live edge.
inline constexpr std::uint64_t max_lag_segment_count = 4;

// Where a follower joins the source.
enum class StartPosition : std::uint8_t {
  live_edge,
  first_segment,  // Of a period that has just been announced.
  backlog,        // The recent segments of a new run, or the uploads in the store.
  next_segment,   // After a restart that the manifest does not show: it may be the previous run's.
};

struct PulledTrack {
  TrackId id;
  Bitrate declared_rate;
  std::size_t video_index = 0;  // In the source's ladder, highest bandwidth first.
  // In the manifest's order. It takes precedence, in a period that lists enough videos.
  std::optional<std::size_t> listed_index;
};

// For each track, the index of its video in a ladder.
using VideoSelection = std::vector<std::size_t>;

// The tracks that carry a video. Empty if none does.
[[nodiscard]] Destination list_tracks(const VideoSelection& selection, std::size_t video_index);

struct SourceContext {
  http_client::Requester& requester;
  HttpUrl manifest_url;
  std::vector<PulledTrack> tracks;
  bool is_pushed = false;  // The requester serves finished or open uploads, of one run.
  TrackMultiplexer multiplexer;
  TimePoint now;
  Duration wall_time{};     // Since the Unix epoch, by the source's clock.
  Duration clock_offset{};  // Of that clock against the origin's.
  bool has_absolute_urls = false;
  bool has_restarted = false;  // A follower sets it, and is then replaced.
  // In this run, the times in an initialization segment have changed while its media went on.
  bool has_volatile_timestamps = false;
  std::string error;  // The latest one.
  TimePoint error_time = infinite_past;
  std::string
      stall;  // Describes an audio or video that has stopped. Followers set it in each pass.
  // These four outlast a restart. Each position is the end of a manifest's media, by its path.
  std::uint64_t run_index = 0;
  ObjectFingerprints fingerprints;
  std::optional<Duration> previous_run_modification_time;  // Of its newest object.
  std::map<std::string, cmaf::DocumentVersion> manifest_positions;

  // These two throw SourceError for an invalid URL, and the second for one on another host.
  [[nodiscard]] HttpUrl resolve_any_url(const HttpUrl& base, const std::string& reference);
  [[nodiscard]] HttpUrl resolve_url(const HttpUrl& base, const std::string& reference);
  [[nodiscard]] bool is_external(const HttpUrl& url) const {
    return url.origin != manifest_url.origin;
  }
  // Of a document that has just been confirmed, and will be again after `reload_interval`.
  [[nodiscard]] TimePoint get_expiry_time(Duration reload_interval) const {
    constexpr Duration reload_timeout = 3s;
    return now + reload_interval + reload_timeout;
  }
  // Of the media before the live edge that StartPosition::backlog includes.
  [[nodiscard]] Duration get_backlog_duration() const { return is_pushed ? upload_retention : 10s; }
  // The store serves the versions of a manifest in turn, so a new one may have a successor already.
  [[nodiscard]] bool is_new_upload(std::string_view manifest, std::size_t& previous_hash) const {
    if (!is_pushed) return false;
    const std::size_t hash = std::hash<std::string_view>{}(manifest);
    return std::exchange(previous_hash, hash) != hash;
  }
  // `continues_position`: the manifest could be one of the previous run.
  [[nodiscard]] StartPosition choose_start_position(bool continues_position) const;
  // `videos` is not empty. A period of advertisements may have fewer than the match.
  template <typename Video>
  [[nodiscard]] VideoSelection select_videos(const std::vector<Video>& videos) const {
    VideoSelection selection;
    for (const PulledTrack& track : tracks) {
      const auto video = std::ranges::find(videos, track.listed_index, &Video::listed_index);
      selection.push_back(video != videos.end() ? static_cast<std::size_t>(video - videos.begin())
                                                : std::min(track.video_index, videos.size() - 1));
    }
    return selection;
  }
  // Leaves a segment to the CDN. `cause` is an error if the source has supplied no video so far,
  // and its manifest does not show an advertisement break.
  void skip_segment(const Destination& destination, const SegmentStart& start,
                    std::string_view cause, bool is_in_break);
  // Sets `stall` if the last segment of `subject` arrived too long ago, at `progress_time`.
  void check_progress(const HttpUrl& url, std::string_view subject, TimePoint progress_time,
                      Duration segment_duration);
  // Reports an error unless the tracks' videos exist.
  void check_video_count(std::size_t video_count);
  // `patterns` has an entry for each video, without its track_id.
  void publish_description(const std::vector<cmaf::RenditionPattern>& patterns,
                           const VideoSelection& selection, std::uint64_t run_id);
  // The message omits the query of `url`, which can hold a secret.
  void report_error(const HttpUrl& url, std::string_view cause);
};

[[nodiscard]] std::string describe_external_url(const HttpUrl& url);

// Follows the manifest at SourceContext::manifest_url.
class ManifestFollower {
 public:
  virtual ~ManifestFollower() = default;
  // These two throw SourceError. Call the second after each network event, and every few
  // milliseconds.
  virtual void handle_manifest(const std::string& text) = 0;
  virtual void advance_downloads() = 0;
  [[nodiscard]] virtual Duration get_reload_interval() const = 0;
};

}  // namespace fogrelay::cmaf_ingest
