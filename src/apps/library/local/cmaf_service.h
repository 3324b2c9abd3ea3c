// Serves a CMAF stream below the loopback server's secret path. The library has no TLS, so it
// redirects the media player to the CDN for an object that the store lacks.
#pragma once

#include "media/cmaf_gateway/gateway.h"

namespace fogrelay::library {

class CmafService final : private cmaf_gateway::CdnForwarder {
 public:
  // `cdn_url` is "SCHEME://AUTHORITY", or empty. `base_path` precedes each of the source's paths.
  CmafService(std::string cdn_url, std::string base_path, TimePoint now)
      : cdn_url_(std::move(cdn_url)), base_path_(std::move(base_path)), gateway_(*this, {}, now) {}

  void handle_request(TimePoint now, http::HttpRequest request,
                      std::shared_ptr<http::HttpResponder> responder);
  [[nodiscard]] cmaf_gateway::Gateway& get_gateway() { return gateway_; }
  [[nodiscard]] const cmaf_gateway::Gateway& get_gateway() const { return gateway_; }

 private:
  [[nodiscard]] bool has_route(const http::HttpRequest& /*request*/) const override {
    return !cdn_url_.empty();
  }
  [[nodiscard]] bool forward_request(const http::HttpRequest& request,
                                     std::shared_ptr<http::HttpResponder> responder,
                                     std::optional<cmaf_gateway::UrlRewrite> rewrite,
                                     cmaf_gateway::ResponsePrefix prefix) override;

  std::string cdn_url_;
  std::string base_path_;
  cmaf_gateway::Gateway gateway_;
};

[[nodiscard]] inline http::HttpResponse create_redirect(std::string url) {
  return {.status = 302, .headers = {{"Location", std::move(url)}}};
}

}  // namespace fogrelay::library
