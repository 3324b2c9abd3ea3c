// The HTTP output of a player: MPEG-TS, Low-Latency HLS, a status document and a page. For a CMAF
// stream, it is the gateway and the status document.
#pragma once

#include <mutex>

#include "drivers/http/http_server.h"
#include "media/cmaf_gateway/cdn_proxy.h"
#include "media/cmaf_gateway/gateway.h"
#include "media/cmaf_gateway/subscription_policy.h"
#include "media/playback/cdn_feed.h"
#include "media/playback/device_authorizer.h"
#include "media/playback/hls/hls_service.h"
#include "media/playback/page/page_service.h"
#include "media/playback/ts_broadcaster.h"
#include "media/playback/viewer_messages.h"

namespace fogrelay::playback {

// Call the methods from one thread. They pass their work to the server's thread and never block.
class PlaybackServer {
 public:
  // Throws std::runtime_error if `address` cannot be bound. With `device_policy`, it serves only
  // the stream, and only to devices with a valid token. Without it, find_page_refusal applies.
  PlaybackServer(const Address& address, Bitrate max_rate, const cmaf_gateway::CdnOptions& cdn,
                 const std::optional<DevicePolicy>& device_policy,
                 std::vector<std::string> allowed_origins, bool has_cdn_playlist);
  ~PlaybackServer() { server_.stop(); }

  void play_chunk(const PlayedChunk& chunk);   // From a RenditionSplicer.
  void count_chunk(const PlayedChunk& chunk);  // From the player.
  void play_cmaf_chunk(const PlayedChunk& chunk);
  void report_held_chunk();
  void report_gap();
  void report_departure();
  void count_skip();
  // The next chunk does not continue the previous one.
  void report_skip();
  void end_match();
  void set_messages(TimePoint now, const ViewerMessages& messages);
  void set_rendition_rate(Bitrate rate);       // CdnFeed selects no higher variant.
  void set_stream_format(TrackFormat format);  // Of the catalog, which can precede any chunk.
  // Call it several times a second, unless another output needs the stream. See SubscriptionPolicy.
  void update_subscription(const DownlinkUse& downlink);
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }
  // Call it several times a second, so that blocked HLS requests time out.
  void expire_requests();
  [[nodiscard]] Address get_address() const { return server_.get_address(); }
  [[nodiscard]] std::vector<TrackId> list_requested_tracks() const {
    const std::scoped_lock lock{track_mutex_};
    return requested_track_ids_;
  }

 private:
  struct Status {
    std::string message = "Connecting.";
    std::string interruption;
    std::string_view interruption_cause;
    std::string overflow_url;
    std::vector<std::string> overflow_urls;
    Bitrate max_rate;
    Bitrate cdn_max_rate;
    std::uint64_t played_count = 0;
    std::uint64_t skipped_count = 0;
    std::uint64_t fog_bytes = 0;
    std::uint64_t edge_bytes = 0;
    Duration delay{};
  };

  // Both return true if they answer the request.
  [[nodiscard]] bool intercept_device_request(http::HttpRequest& request,
                                              std::shared_ptr<http::HttpResponder>& responder);
  [[nodiscard]] bool intercept_request(const http::HttpRequest& request,
                                       const std::shared_ptr<http::HttpResponder>& responder,
                                       const std::string& base_path);
  [[nodiscard]] bool is_gateway_request(const http::HttpRequest& request) const;
  void redirect_to_cdn(http::HttpResponse redirect, std::shared_ptr<http::HttpResponder> responder);
  void add_chunk(std::shared_ptr<const OwnedChunk> chunk, bool is_from_cdn);
  void update_cdn_feed();
  [[nodiscard]] http::HttpResponse get_status_response() const;

  http::HttpServer server_;
  bool follows_skip_ = false;
  // For the server's thread.
  std::optional<DeviceAuthorizer> authorizer_;
  std::vector<std::string> allowed_origins_;
  TsBroadcaster broadcaster_;
  FrameSource frame_source_;
  HlsService hls_service_{frame_source_};
  PageService page_service_{server_};
  Status status_;
  cmaf_gateway::CdnProxy cdn_proxy_;
  cmaf_gateway::Gateway gateway_;
  cmaf_gateway::ClientTraffic traffic_;
  cmaf_gateway::SubscriptionPolicy subscription_policy_;
  std::optional<TrackFormat> format_;
  Bitrate rendition_rate_;
  Bytes program_tables_;        // The latest PAT and PMT of the played chunks.
  bool is_fed_by_cdn_ = false;  // Concerns the latest chunk.
  bool has_cdn_route_;
  bool has_cdn_playlist_;
  std::atomic<bool> is_suspended_ = false;  // These are for the player's thread too.
  mutable std::mutex track_mutex_;
  std::vector<TrackId> requested_track_ids_;  // A copy of the gateway's.
  CdnFeed cdn_feed_;
};

}  // namespace fogrelay::playback
