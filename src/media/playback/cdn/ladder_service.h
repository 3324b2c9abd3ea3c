// Serves every rendition of one stream as Low-Latency HLS, aligned so that clients can switch.
#pragma once

#include "media/playback/cdn/index_reader.h"
#include "media/playback/hls/hls_service.h"
#include "wire/catalog.h"

namespace fogrelay::playback {

// Of the video that a starting packager serves. Older chunks only initialize its audio state.
inline constexpr Duration max_history_age = 20s;

// Runs on the HTTP server's thread. The resources of a track are in the directory "<track id>/".
class LadderService {
 public:
  // The multivariant playlist lists these. A track that leaves keeps its resources.
  void set_renditions(std::vector<CatalogTrack> renditions) { renditions_ = std::move(renditions); }
  // A period must be added before the chunk with its first keyframe.
  void update_timeline(TrackId track_id, TrackTimeline timeline);
  // The chunks of each track must be in order. `wall_time` is the present time since the Unix
  // epoch, on the origin's clock. A chunk of a break ends its track's playlist, and one of a later
  // match starts an empty one.
  void add_chunk(TimePoint now, Duration wall_time, const OwnedChunk& chunk,
                 const ChunkContext& context);
  void handle_timeout(TimePoint now);  // Call it several times a second.
  // `match` is that of the stream index. It discards the playlists of earlier matches.
  void set_match(const MatchId& match);
  void reject_blocked_requests(const http::HttpResponse& response);

  [[nodiscard]] bool has_ended() const { return is_break(match_); }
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
    FrameSource source{containers::AudioTiming::encoder};
    HlsService service;
    MatchId match;
    SequenceNumber last_sequence;
    bool ends_with_whole_frame = false;  // By that chunk's own frame_end_mask.
  };

  // Returns nullptr if no playlist takes a chunk of `match`.
  [[nodiscard]] Track* select_track(TimePoint now, TrackId track_id, const MatchId& match);
  void end_complete_playlists(TimePoint now);
  [[nodiscard]] const HlsService* find_listed_service(const CatalogTrack& rendition) const;
  [[nodiscard]] std::string format_rendition_reports(const std::string& own_directory) const;

  MatchId match_;
  std::map<TrackId, TrackTimeline> timelines_;
  std::vector<CatalogTrack> renditions_;
  std::map<std::string, Track, std::less<>> tracks_;  // By directory, with the final slash.
};

}  // namespace fogrelay::playback
