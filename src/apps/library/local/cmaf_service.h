// Serves a CMAF stream below the loopback server's secret path. The library has no TLS, so it
// redirects the media player to the CDN for an object that the store lacks.
#pragma once

#include "media/cmaf_gateway/gateway.h"
#include "media/cmaf_gateway/subscription_policy.h"

namespace fogrelay::library {

// The parts of fogrelay_options.cdn_url. Each may be empty.
struct CdnUrl {
  std::string origin;  // "SCHEME://AUTHORITY".
  std::string manifest_path;
  std::string manifest_query;  // With its '?'.
};

// `text` may be empty. Throws std::invalid_argument.
[[nodiscard]] CdnUrl parse_cdn_url(std::string_view text);

class CmafService final : private cmaf_gateway::CdnForwarder {
 public:
  // `base_path` precedes each of the source's paths. After `cdn_timeout` without a chunk, the CDN
  // takes over. Redirects are recorded in `traffic`, which must outlive *this.
  CmafService(CdnUrl cdn, Duration cdn_timeout, std::string base_path,
              cmaf_gateway::ClientTraffic& traffic, TimePoint now);

  void handle_request(TimePoint now, const http::HttpRequest& request,
                      std::shared_ptr<http::HttpResponder> responder) {
    gateway_.handle_request(now, request, std::move(responder), base_path_);
  }
  [[nodiscard]] bool has_cdn() const { return !cdn_.origin.empty(); }
  // Empty if neither the track nor the CDN's URL has named it.
  [[nodiscard]] const std::string& get_manifest_path() const {
    return gateway_.get_manifest_path().empty() ? cdn_.manifest_path : gateway_.get_manifest_path();
  }
  [[nodiscard]] cmaf_gateway::Gateway& get_gateway() { return gateway_; }
  [[nodiscard]] const cmaf_gateway::Gateway& get_gateway() const { return gateway_; }

 private:
  [[nodiscard]] bool has_route(const http::HttpRequest& /*request*/) const override {
    return has_cdn();
  }
  [[nodiscard]] bool forward_request(const http::HttpRequest& request,
                                     std::shared_ptr<http::HttpResponder> responder,
                                     std::optional<cmaf_gateway::UrlRewrite> rewrite,
                                     cmaf_gateway::ResponsePrefix prefix) override;

  CdnUrl cdn_;
  std::string base_path_;
  cmaf_gateway::ClientTraffic& traffic_;
  cmaf_gateway::Gateway gateway_;
};

[[nodiscard]] inline http::HttpResponse create_redirect(std::string url) {
  return {.status = 302, .headers = {{"Location", std::move(url)}}};
}

}  // namespace fogrelay::library
