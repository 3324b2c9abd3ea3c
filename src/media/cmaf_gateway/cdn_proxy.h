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
  [[nodiscard]] bool has_later_version(TimePoint now,
                                       const cmaf::Document& playlist) const override;
  [[nodiscard]] bool forward_request(const http::HttpRequest& request,
                                     std::shared_ptr<http::HttpResponder> responder,
                                     std::optional<UrlRewrite> rewrite,
                                     ResponsePrefix prefix) override;
  // Requests `urls` in turn, and passes the first that answers without an error to `handle_url`, on
  // the server's thread. If none does, or there is only one, it passes the first.
  void find_working_url(std::vector<std::string> urls,
                        std::function<void(const std::string& url)> handle_url);
  // Limits all responses together, except for manifests and licences. Zero: no limit.
  // With `is_line_shared`, no burst may exceed the limit, because it would displace the stream.
  void set_max_rate(Bitrate rate, bool is_line_shared) {
    max_byte_rate_ = rate.get_bytes_per_second();
    is_line_shared_ = is_line_shared;
  }
  // These two are of those responses: their received bytes, and their Content-Length.
  [[nodiscard]] std::uint64_t get_received_size() const { return received_size_; }
  [[nodiscard]] std::uint64_t get_announced_size() const { return announced_size_; }
  // As in ClientTraffic.
  [[nodiscard]] bool is_downloading() const { return download_token_.use_count() > 1; }

 private:
  struct UrlSearch;
  struct ForwardedVersion {
    cmaf::DocumentVersion version;
    TimePoint time;
  };

  [[nodiscard]] const CdnRoute* find_route(const http::HttpRequest& request) const;
  void post_task(std::function<void()> task);  // To thread_.
  // These run on thread_.
  void run_requests(const std::stop_token& stop_token);
  [[nodiscard]] std::vector<std::string> list_origins(const CdnRoute& route) const;
  [[nodiscard]] TimePoint get_failure_time(const std::string& url) const;
  void probe_url(const std::shared_ptr<UrlSearch>& search, std::size_t index);
  [[nodiscard]] TimePoint pace_body(bool is_media, std::size_t size);
  void record_version(const std::string& name, std::string_view playlist);

  http::HttpServer& server_;
  std::vector<CdnRoute> routes_;  // Longest prefix first.
  std::atomic<double> max_byte_rate_ = 0;
  std::atomic<std::uint64_t> received_size_ = 0;
  std::atomic<std::uint64_t> announced_size_ = 0;
  std::shared_ptr<void> download_token_ = std::make_shared<char>();
  bool is_line_shared_ = false;
  std::map<std::string, ForwardedVersion> forwarded_versions_;  // By the playlist's name.
  TokenBucket rate_limit_{0, 0};                                // These two are for thread_.
  std::map<std::string, TimePoint> failure_times_;              // By origin or URL.
  http_client::HttpClient client_;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
  std::jthread thread_;  // Starts with the first request.
};

}  // namespace fogrelay::cmaf_gateway
