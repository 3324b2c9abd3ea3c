// Forwards requests to the configured hosts. A request selects a path, never a host, and the
// player follows any redirect itself.
#pragma once

#include <mutex>
#include <thread>

#include "base/stream/cdn_route.h"
#include "base/token_bucket.h"
#include "media/cmaf/object_store.h"
#include "media/cmaf_gateway/cdn_exchange.h"

namespace fogrelay::cmaf_gateway {

struct CdnOptions {
  std::vector<CdnRoute> routes;
  std::optional<std::filesystem::path> ca_path;
  Duration timeout = 1s;  // After this time without a chunk, the CDN takes over.

  [[nodiscard]] cmaf::StoreLimits get_store_limits() const {
    return routes.empty() ? cmaf::StoreLimits{} : cmaf::StoreLimits{.silence_timeout = timeout};
  }
};

// Call the methods on the server's thread.
class CdnProxy final : public CdnForwarder {
 public:
  CdnProxy(http::HttpServer& server, CdnOptions options);  // `server` must outlive *this.

  [[nodiscard]] bool has_route(const http::HttpRequest& request) const override {
    return find_route(request) != nullptr;
  }
  [[nodiscard]] std::string get_origin(const http::HttpRequest& request) const override {
    const CdnRoute* route = find_route(request);
    return route != nullptr ? route->origin : "";
  }
  [[nodiscard]] bool forward_request(const http::HttpRequest& request,
                                     std::shared_ptr<http::HttpResponder> responder,
                                     std::optional<UrlRewrite> rewrite,
                                     ResponsePrefix prefix) override;
  // Limits all responses together, so that the player selects a lower rendition. Zero: no limit.
  void set_max_rate(Bitrate rate) { max_byte_rate_ = rate.get_bytes_per_second(); }

 private:
  [[nodiscard]] const CdnRoute* find_route(const http::HttpRequest& request) const;
  // These three run on thread_.
  void run_requests(const std::stop_token& stop_token);
  [[nodiscard]] std::vector<std::string> list_origins(const CdnRoute& route) const;
  void pace_body(std::size_t size);

  http::HttpServer& server_;
  std::vector<CdnRoute> routes_;  // Longest prefix first.
  std::atomic<double> max_byte_rate_ = 0;
  TokenBucket rate_limit_{0, 0};                    // These two are for thread_.
  std::map<std::string, TimePoint> failure_times_;  // By origin.
  http_client::HttpClient client_;
  std::mutex mutex_;
  std::vector<std::pair<const CdnRoute*, std::shared_ptr<CdnExchange>>> new_exchanges_;
  std::jthread thread_;  // Starts with the first request.
};

}  // namespace fogrelay::cmaf_gateway
