// Answers the requests of a page's HLS or DASH player with the gateway of `fogrelay play`. The page
// makes the requests to the CDN, so that they have its credentials.
#pragma once

#include "apps/wasm_player/page_host.h"
#include "media/cmaf_gateway/gateway.h"

namespace fogrelay::wasm_player {

class PageGateway final : private cmaf_gateway::CdnForwarder {
 public:
  // After `cdn_timeout` plus `cdn_delay` without a chunk, the CDN takes over. It does so earlier if
  // the player's buffer is about to run out, but never before `cdn_delay`, which spreads the CDN's
  // load.
  PageGateway(TimePoint now, Duration cdn_timeout, Duration cdn_delay)
      : cdn_timeout_{cdn_timeout},
        cdn_delay_{cdn_delay},
        gateway_{*this, {.silence_timeout = cdn_timeout + cdn_delay}, now} {}

  // `message` has the type "request" or "bufferLevel".
  void handle_page_message(TimePoint now, const nlohmann::json& message);
  void add_chunk(TimePoint now, const PlayedChunk& chunk);
  void handle_held_chunk(TimePoint now);  // See PlayerOutput::report_held_chunk.
  void set_denied(bool is_denied) { gateway_.set_denied(is_denied); }
  void handle_gap() { gateway_.handle_gap(); }
  void handle_notice(TimePoint now, PlayerNotice notice);
  void handle_timeout(TimePoint now);  // Call it several times a second, and at the next result.
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  [[nodiscard]] bool has_route(const http::HttpRequest& /*request*/) const override { return true; }
  [[nodiscard]] bool forward_request(const http::HttpRequest& request,
                                     std::shared_ptr<http::HttpResponder> responder,
                                     std::optional<cmaf_gateway::UrlRewrite> rewrite,
                                     cmaf_gateway::ResponsePrefix prefix) override;
  void leave_to_cdn(TimePoint now);
  void post_source();  // If it has changed.

  Duration cdn_timeout_;
  Duration cdn_delay_;
  cmaf_gateway::Gateway gateway_;
  TimePoint chunk_time_;                       // Of the latest played or held chunk.
  TimePoint underrun_time_ = infinite_future;  // Of the player's buffer.
  std::optional<TrackId> track_id_;            // Unset while no chunks arrive.
  nlohmann::json posted_source_;
};

}  // namespace fogrelay::wasm_player
