// Serves every rendition of one stream as Low-Latency HLS, aligned so that clients can switch.
#pragma once

#include "media/playback/hls/hls_service.h"
#include "wire/catalog.h"

namespace fogrelay::playback {

// Runs on the HTTP server's thread. The resources of a track are in the directory "<track id>/".
class LadderService {
 public:
  // The multivariant playlist lists these. A track that leaves keeps its resources.
  void set_renditions(std::vector<CatalogTrack> renditions) { renditions_ = std::move(renditions); }
  // A period must be added before the chunk with its first keyframe.
  void add_periods(TrackId track_id, const std::vector<TimelinePeriod>& periods);
  // The chunks of each track must be in order. `wall_time` is the present time since the Unix
  // epoch, on the origin's clock.
  void add_chunk(TimePoint now, Duration wall_time, const OwnedChunk& chunk);
  void handle_timeout(TimePoint now);  // Call it several times a second.
  // The end of the match ends the playlists, and later chunks are discarded. The next match starts
  // with empty playlists.
  void set_ended(TimePoint now, bool has_ended);

  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] std::optional<TimelineCursor> get_cursor(TrackId track_id) const;
  // Returns nullopt until a rendition has a segment. `uri_prefix` leads to the stream's directory.
  [[nodiscard]] std::optional<std::string> get_multivariant_playlist(
      std::string_view uri_prefix) const;
  // The response for a playlist that does not exist at present.
  [[nodiscard]] http::HttpResponse get_unavailable_response() const;
  // `path` is relative to the stream's directory.
  void handle_media_request(TimePoint now, std::string_view path, const http::HttpRequest& request,
                            std::shared_ptr<http::HttpResponder> responder);

 private:
  struct Track {
    explicit Track(RenditionReportFormatter format_reports)
        : service(source, {&grid, std::move(format_reports)}) {}

    SegmentGrid grid;
    FrameSource source;
    HlsService service;
  };

  [[nodiscard]] Track& get_track(TrackId track_id);
  [[nodiscard]] const HlsService* find_listed_service(const CatalogTrack& rendition) const;
  [[nodiscard]] std::string format_rendition_reports(const std::string& own_directory) const;

  bool has_ended_ = false;
  std::vector<CatalogTrack> renditions_;
  std::map<std::string, Track, std::less<>> tracks_;  // By directory, with the final slash.
};

}  // namespace fogrelay::playback
