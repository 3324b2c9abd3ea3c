// Serves every rendition of one stream as Low-Latency HLS, aligned so that clients can switch.
#pragma once

#include "media/playback/cdn/match_state.h"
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
  void update_timeline(TrackId track_id, const TimelineStatus& status);
  // The chunks of each track must be in order. `wall_time` is the present time since the Unix
  // epoch, on the origin's clock. Without `can_change_match`, the origin has sealed the chunk for
  // the same match as its predecessor.
  void add_chunk(TimePoint now, Duration wall_time, const OwnedChunk& chunk,
                 bool can_change_match = false);
  void handle_timeout(TimePoint now);  // Call it several times a second.
  // After the end of the match, a playlist ends at TimelineStatus::last_match_chunk, or at once if
  // the leader reports none. Later chunks are discarded. The next match starts with
  // empty playlists, and gets no chunk from before its start. `wall_time` is when the packager has
  // learned of `match`.
  void set_match(TimePoint now, Duration wall_time, const MatchState& match);
  void reject_blocked_requests(const http::HttpResponse& response);

  [[nodiscard]] bool has_ended() const { return match_ && match_->has_ended; }
  [[nodiscard]] std::optional<TimelineCursor> get_cursor(TrackId track_id) const;
  [[nodiscard]] std::vector<SpliceOut> list_splice_outs(TrackId track_id) const;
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
    std::optional<SequenceNumber> last_sequence;
    bool awaits_random_access = true;  // Until then, `source` discards cues.
    Duration last_read_wall_time{};    // Of the latest chunk whose cues it has read.
  };

  // These two require has_ended().
  [[nodiscard]] std::optional<SequenceNumber> find_end_sequence(TrackId track_id);
  [[nodiscard]] bool extends_ended_match(const PlayedChunk& chunk, bool can_change_match);
  void end_complete_playlists(TimePoint now);
  [[nodiscard]] Track& get_track(TrackId track_id);
  [[nodiscard]] const HlsService* find_listed_service(const CatalogTrack& rendition) const;
  [[nodiscard]] std::string format_rendition_reports(const std::string& own_directory) const;

  std::optional<MatchState> match_;
  // The origin has started the match between these two.
  Duration min_start_wall_time_{};
  Duration max_start_wall_time_{};
  // These two are when the packager has learned of the end of the match.
  TimePoint end_time_;
  Duration end_wall_time_{};
  std::map<TrackId, TimelineStatus> timelines_;  // The latest.
  std::vector<CatalogTrack> renditions_;
  std::map<std::string, Track, std::less<>> tracks_;  // By directory, with the final slash.
};

}  // namespace fogrelay::playback
