// Serves a player's output on a loopback URL: MPEG-TS as Low-Latency HLS, and CMAF as it is.
#pragma once

#include "apps/library/local/cmaf_service.h"
#include "drivers/portable/loopback_server.h"
#include "media/containers/splice/rendition_splicer.h"
#include "media/playback/hls/hls_service.h"
#include "media/playback/viewer_messages.h"

namespace fogrelay::library {

struct LocalOutputOptions {
  std::string cdn_url;  // See CmafService.
  playback::CdnFallback cdn_fallback;
  std::vector<std::string> edge_names;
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
  void handle_timeout(TimePoint now);  // Call it several times a second.
  void close_sockets() { server_.close_sockets(); }

  [[nodiscard]] std::string get_url() const;
  [[nodiscard]] std::vector<TrackId> list_requested_tracks() const {
    return cmaf_.get_gateway().list_requested_tracks();
  }

 private:
  // A request for get_url() that waits for the stream's format.
  struct EntryRequest {
    std::shared_ptr<http::HttpResponder> responder;
    TimePoint deadline;
  };

  void handle_request(const http::HttpRequest& request,
                      std::shared_ptr<http::HttpResponder> responder);
  void answer_requests(TimePoint now);
  [[nodiscard]] bool try_answer_request(TimePoint now, const EntryRequest& entry);
  void package_chunk(const PlayedChunk& chunk);

  portable::LoopbackServer server_;
  playback::ViewerMessages messages_;
  std::optional<TrackFormat> format_;  // Of the latest chunk.
  std::vector<EntryRequest> entry_requests_;
  CmafService cmaf_;
  containers::RenditionSplicer splicer_;
  playback::FrameSource frame_source_;
  playback::HlsService hls_{frame_source_};
  bool follows_skip_ = false;
};

}  // namespace fogrelay::library
