// What the parts that follow one source share.
#pragma once

#include "drivers/http_client/http_client.h"
#include "drivers/http_client/http_url.h"
#include "media/cmaf/source_description.h"
#include "media/cmaf_ingest/source_error.h"
#include "media/cmaf_ingest/track_multiplexer.h"

namespace fogrelay::cmaf_ingest {

using http_client::HttpUrl;

struct PulledTrack {
  TrackId id;
  Bitrate declared_rate;
  std::size_t video_index = 0;  // In the source's ladder, highest bandwidth first.
};

struct SourceContext {
  http_client::Requester& requester;
  HttpUrl manifest_url;
  std::vector<PulledTrack> tracks;
  TrackMultiplexer multiplexer;
  TimePoint now;
  Duration wall_time{};  // Since the Unix epoch.
  bool has_absolute_urls = false;
  bool has_restarted = false;  // A follower sets it, and is then replaced.
  std::string error;           // The latest one.
  TimePoint error_time = infinite_past;

  // Throws SourceError for a URL on another host than the manifest's.
  [[nodiscard]] HttpUrl resolve_url(const HttpUrl& base, const std::string& reference);
  // The tracks that carry one of `video_count` videos. Empty if none does.
  [[nodiscard]] Destination list_tracks(std::size_t video_index, std::size_t video_count) const;
  // Reports an error unless the tracks' videos exist.
  void check_video_count(std::size_t video_count);
  // `patterns` has the RenditionPattern::pattern of each video.
  void publish_description(const std::vector<std::string>& patterns);
  // The message omits the query of `url`, which can hold a secret.
  void report_error(const HttpUrl& url, std::string_view cause);
};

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
