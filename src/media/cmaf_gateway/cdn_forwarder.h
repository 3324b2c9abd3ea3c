// Where a gateway passes the requests that its store cannot answer.
#pragma once

#include "media/cmaf/document.h"
#include "media/cmaf_gateway/response_prefix.h"
#include "media/cmaf_gateway/url_rewrite.h"

namespace fogrelay::cmaf_gateway {

class CdnForwarder {
 public:
  virtual ~CdnForwarder() = default;
  [[nodiscard]] virtual bool has_route(const http::HttpRequest& request) const = 0;
  // The "SCHEME://AUTHORITY" whose response would answer `request`. Empty if none would.
  [[nodiscard]] virtual std::string get_origin(const http::HttpRequest& /*request*/) const {
    return "";
  }
  // True if a client may have received a later version of `playlist` from the CDN.
  [[nodiscard]] virtual bool has_later_version(TimePoint /*now*/,
                                               const cmaf::Document& /*playlist*/) const {
    return false;
  }
  // Returns false, with no effect, if it cannot answer `request`, or continue `prefix`.
  [[nodiscard]] virtual bool forward_request(const http::HttpRequest& request,
                                             std::shared_ptr<http::HttpResponder> responder,
                                             std::optional<UrlRewrite> rewrite,
                                             ResponsePrefix prefix) = 0;
};

}  // namespace fogrelay::cmaf_gateway
