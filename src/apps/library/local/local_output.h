// Serves a player's output on a loopback URL: MPEG-TS as Low-Latency HLS, and CMAF as it is.
#pragma once

#include "apps/library/local/cmaf_service.h"
#include "drivers/portable/loopback_server.h"
#include "media/containers/splice/rendition_splicer.h"
#include "media/playback/hls/hls_service.h"
#include "media/playback/viewer_messages.h"

namespace fogrelay::library {

struct LocalOutputOptions {
  CdnUrl cdn_url;
  playback::CdnFallback cdn_fallback;
  std::vector<std::string> edge_names;
  bool has_data_callback = false;  // It needs an MPEG-TS stream without any HTTP client.
};

// Use it on the thread that runs `context`.
class LocalOutput {
 public:
  // Throws std::runtime_error if it cannot listen.
  LocalOutput(boost::asio::io_context& context, const LocalOutputOptions& options);

  void play_chunk(TimePoint now, const PlayedChunk& chunk);
  void report_held_chunk(TimePoint now);
  void report_skip(SequenceNumber sequence);
  void report_notice(TimePoint now, PlayerNotice notice, std::string_view detail);
  void handle_timeout(TimePoint now);                  // Call it several times a second.
  void set_servers_unreachable(bool is_unreachable) {  // See ViewerMessages.
    messages_.set_servers_unreachable(is_unreachable);
  }
  void set_stream_format(TrackFormat format) { format_ = format; }  // Of the catalog.
  // Returns the argument for Player::set_suspended. Call it several times a second.
  [[nodiscard]] bool poll_suspension(TimePoint now, const DownlinkUse& downlink);
  void close_sockets() { server_.close_sockets(); }

  [[nodiscard]] std::string get_url() const;
  [[nodiscard]] std::vector<TrackId> list_requested_tracks() const {
    return cmaf_.get_gateway().list_requested_tracks();
  }

 private:
  // A request for get_url() that waits for the stream's format.
  struct EntryRequest {
    std::shared_ptr<http::HttpResponder> responder;
    TimePoint start_time;
  };

  void handle_request(const http::HttpRequest& request,
                      std::shared_ptr<http::HttpResponder> responder);
  void answer_requests(TimePoint now);
  [[nodiscard]] bool try_answer_request(TimePoint now, const EntryRequest& entry);
  [[nodiscard]] bool can_serve_manifest(TimePoint now, const EntryRequest& entry) const;
  [[nodiscard]] std::vector<std::string> list_cdn_urls(TimePoint now) const;
  void redirect_to_cdn(http::HttpResponse redirect,
                       const std::shared_ptr<http::HttpResponder>& responder);
  void leave_stream(TimePoint now);
  void package_chunk(const PlayedChunk& chunk);

  portable::LoopbackServer server_;
  playback::ViewerMessages messages_;
  std::optional<TrackFormat> format_;
  cmaf_gateway::ClientTraffic traffic_;
  cmaf_gateway::SubscriptionPolicy subscription_policy_;
  std::size_t cdn_url_index_ = 0;  // These two are of the latest redirect of get_url().
  TimePoint redirect_time_ = infinite_past;
  std::vector<EntryRequest> entry_requests_;
  CmafService cmaf_;
  containers::RenditionSplicer splicer_;
  playback::FrameSource frame_source_;
  playback::HlsService hls_{frame_source_};
  bool follows_skip_ = false;
  bool has_data_callback_;
  bool is_admitted_ = false;
};

}  // namespace fogrelay::library
