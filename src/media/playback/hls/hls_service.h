// Serves Low-Latency HLS, with blocking playlist reloads and preload hints.
#pragma once

#include "drivers/http/http_server.h"
#include "media/playback/frame_source.h"
#include "media/playback/hls/hls_packager.h"

namespace fogrelay::playback {

// A CDN takes a packager that holds a request any longer for a failed one.
inline constexpr Duration max_hold_duration = 3 * grid_target_duration;

using RenditionReportFormatter = std::function<std::string(const RenditionName&)>;

// The defaults suit a stream that is served by itself.
struct LadderMembership {
  SegmentGrid* grid = nullptr;  // Must outlive the service.
  RenditionReportFormatter format_reports = [](const auto&) { return ""; };
};

// Why a player has nothing to serve.
struct AdmissionWait {
  std::string message;
  std::string overflow_url;  // Empty, or is_http_url().
};

using RedirectSender = std::function<void(http::HttpResponse redirect,
                                          std::shared_ptr<http::HttpResponder> responder)>;

[[nodiscard]] http::HttpResponse create_playlist_response(std::string text);

// Runs on the HTTP server's thread.
class HlsService {
 public:
  // Adds itself to the sinks of `source`, which must outlive *this.
  explicit HlsService(FrameSource& source, LadderMembership ladder = {})
      : source_(source), ladder_(std::move(ladder)) {
    source.add_sink(packager_);
  }

  // For /stream.m3u8: the multivariant playlist if there are several audio tracks, and otherwise
  // the main rendition's playlist.
  void handle_playlist_request(TimePoint now, const http::HttpRequest& request,
                               std::shared_ptr<http::HttpResponder> responder);
  // Always the multivariant playlist. No client reloads that, so each request is from a new one,
  // and is redirected while the viewer waits.
  void handle_entry_request(TimePoint now, std::shared_ptr<http::HttpResponder> responder);
  // `path` is relative to /hls/.
  void handle_media_request(TimePoint now, std::string_view path, const http::HttpRequest& request,
                            std::shared_ptr<http::HttpResponder> responder);
  // Answers the blocked requests that are ready or have timed out. Call it after each chunk, and
  // periodically.
  void answer_blocked_requests(TimePoint now);
  void reject_blocked_requests(const http::HttpResponse& response);
  // Publishes the retained frames and ends the segment, which another packager may continue.
  // Requires a grid. Frames can follow only in a new period.
  void truncate_segment(bool ends_with_whole_frame = false);
  // Truncates the segment first. No frame may follow.
  void end_playlist(TimePoint now);
  // While it is set, new clients are redirected to the overflow URL, and other requests fail soon.
  void set_admission_wait(std::optional<AdmissionWait> wait) { admission_wait_ = std::move(wait); }
  // `sender` then sends those redirects, and may change their target.
  void set_redirect_sender(RedirectSender sender) { send_redirect_ = std::move(sender); }
  // The next client waits for a new segment. Call it while no client plays.
  void unlist_segments() { playlist_.unlist_segments(); }

  // True if a client has recently loaded a media playlist.
  [[nodiscard]] bool has_playing_client(TimePoint now) const {
    return now < playlist_time_ + (5s * playlist_.get_target_duration());
  }
  [[nodiscard]] DateRanges& get_date_ranges() { return playlist_.get_date_ranges(); }
  [[nodiscard]] const HlsPlaylist& get_playlist() const { return playlist_; }
  [[nodiscard]] Variant get_variant(std::string uri_prefix) const;

 private:
  using ResponseGetter = std::function<std::optional<http::HttpResponse>()>;  // nullopt: not ready.
  using ClientId = std::pair<Address, std::string>;  // Without the port, and its User-Agent.
  struct BlockedRequest {
    TimePoint start_time;
    TimePoint deadline;
    ResponseGetter get_response;
    std::shared_ptr<http::HttpResponder> responder;
  };

  [[nodiscard]] bool is_polling_client(TimePoint now, const ClientId& client_id) const;
  [[nodiscard]] bool try_answer_request(TimePoint now, const BlockedRequest& request) const;
  [[nodiscard]] std::optional<http::HttpResponse> get_overflow_redirect() const;
  void block_request(TimePoint now, std::shared_ptr<http::HttpResponder> responder,
                     ResponseGetter get_response);
  void block_playlist_request(TimePoint now, const http::HttpRequest& request,
                              std::shared_ptr<http::HttpResponder> responder,
                              const ResponseGetter& get_response);
  [[nodiscard]] std::optional<http::HttpResponse> get_media_playlist(const RenditionName& rendition,
                                                                     std::string_view uri_prefix);
  [[nodiscard]] std::optional<http::HttpResponse> get_multivariant_playlist(
      std::string_view uri_prefix) const;

  FrameSource& source_;
  LadderMembership ladder_;
  std::optional<AdmissionWait> admission_wait_;
  HlsPlaylist playlist_{/*follows_grid=*/ladder_.grid != nullptr};
  HlsPackager packager_{playlist_, ladder_.grid};
  RedirectSender send_redirect_;
  TimePoint playlist_time_ = infinite_past;
  std::map<ClientId, TimePoint> reload_times_;  // Of /stream.m3u8 as a media playlist.
  std::vector<BlockedRequest> blocked_requests_;
};

}  // namespace fogrelay::playback
