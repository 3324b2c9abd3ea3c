// The HTTP server from which a CDN pulls every stream as Low-Latency HLS. See docs/packager.md.
#pragma once

#include <mutex>
#include <set>

#include "media/playback/cdn/ladder_service.h"
#include "media/playback/cdn/pull_server_config.h"
#include "wire/cluster.h"

namespace fogrelay::playback {

// A packager is stalled once it has not been current for this long. Exceeds an origin's failover.
inline constexpr Duration stall_timeout = 3s;

enum class PullState : std::uint8_t {
  starting,  // The recent chunks are being fetched. Requests wait.
  serving,
  stalled,  // The playlists are outdated, and are refused so that the CDN tries another packager.
};

struct PullReport {
  bool is_ready = false;  // The answer of /readyz.
  std::map<TrackId, TimelineCursor> cursors;
};

// The methods pass their work to the server's thread, and never wait for it.
class PullServer {
 public:
  // `keys` verify signed URLs. Throws std::runtime_error if it cannot listen.
  PullServer(PullServerConfig config, KeyRing keys);
  ~PullServer() { server_.stop(); }

  void set_catalog(Catalog catalog);
  void set_keys(KeyRing keys);
  void set_revoked_viewers(std::set<std::uint64_t> viewer_ids);
  // These three have the preconditions of LadderService.
  void set_matches(MatchTable matches);
  void update_timeline(TrackId track_id, TrackTimeline timeline);
  void add_chunk(Duration wall_time, const PlayedChunk& chunk, bool follows_skip,
                 ChunkContext context);
  // Also answers the requests that have timed out. Call it several times a second.
  void update_state(PullState state);
  // As of the last update_state() that the server's thread has run.
  [[nodiscard]] PullReport get_report() const;
  [[nodiscard]] Address get_address() const { return server_.get_address(); }

 private:
  struct PendingRequest {
    TimePoint arrival_time;
    http::HttpRequest request;
    std::shared_ptr<http::HttpResponder> responder;
  };

  void handle_request(const http::HttpRequest& request,
                      std::shared_ptr<http::HttpResponder> responder);
  void authorize_request(TimePoint arrival_time, const http::HttpRequest& request,
                         std::shared_ptr<http::HttpResponder> responder);
  void serve_resource(TimePoint arrival_time, const http::HttpRequest& request,
                      std::shared_ptr<http::HttpResponder> responder);
  void apply_matches();
  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] LadderService* find_track_stream(TrackId track_id);
  [[nodiscard]] bool is_ready() const;

  PullServerConfig config_;
  http::HttpServer server_;
  mutable std::mutex report_mutex_;
  PullReport report_;
  // For the server's thread.
  KeyRing keys_;
  MatchTable matches_;
  std::set<std::uint64_t> revoked_viewer_ids_;
  PullState state_ = PullState::starting;
  TimePoint state_time_ = infinite_past;
  std::vector<PendingRequest> pending_requests_;
  std::string default_stream_name_;
  std::map<std::string, LadderService, std::less<>> streams_;
  std::set<std::string, std::less<>> cmaf_stream_names_;
  std::map<TrackId, std::string> stream_names_;  // Of every track that a catalog has listed.
};

}  // namespace fogrelay::playback
