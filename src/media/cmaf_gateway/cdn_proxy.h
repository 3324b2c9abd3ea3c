// Forwards requests to the configured hosts. A request selects a path, never a host, and the
// player follows any redirect itself.
#pragma once

#include <mutex>
#include <thread>

#include "base/stream/cdn_route.h"
#include "drivers/http/http_server.h"
#include "drivers/http_client/http_client.h"

namespace fogrelay::cmaf_gateway {

inline constexpr http::QueueLimits response_queue_limits{std::size_t{64} << 20, 30s};

struct CdnOptions {
  std::vector<CdnRoute> routes;
  std::optional<std::filesystem::path> ca_path;
};

// A replacement in the body of a response.
struct UrlRewrite {
  std::string old_prefix;
  std::string new_prefix;
};

class CdnProxy {
 public:
  CdnProxy(http::HttpServer& server, CdnOptions options);  // `server` must outlive *this.

  // Returns false, with no effect, if no route matches. Call it on the server's thread.
  [[nodiscard]] bool forward_request(const http::HttpRequest& request,
                                     std::shared_ptr<http::HttpResponder> responder,
                                     std::optional<UrlRewrite> rewrite);

 private:
  void run_requests(const std::stop_token& stop_token);

  http::HttpServer& server_;
  std::vector<CdnRoute> routes_;  // Longest prefix first.
  http_client::HttpClient client_;
  std::mutex mutex_;
  std::vector<http_client::Request> new_requests_;
  std::jthread thread_;  // Starts with the first request.
};

}  // namespace fogrelay::cmaf_gateway
