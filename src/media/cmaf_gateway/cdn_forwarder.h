// Where a gateway passes the requests that its store cannot answer.
#pragma once

#include <boost/algorithm/string/replace.hpp>

#include "media/cmaf_gateway/response_prefix.h"

namespace fogrelay::cmaf_gateway {

// A replacement in the body of a response.
struct UrlRewrite {
  std::string old_prefix;
  std::string new_prefix;

  // Also replaces the prefix without its scheme, "//HOST/".
  [[nodiscard]] std::string rewrite_urls(std::string text) const {
    boost::replace_all(text, old_prefix, new_prefix);
    const std::string authority = old_prefix.substr(old_prefix.find(':') + 1);
    for (const char delimiter : {'\n', '"', '>'})
      boost::replace_all(text, delimiter + authority, delimiter + new_prefix);
    return text;
  }
};

class CdnForwarder {
 public:
  virtual ~CdnForwarder() = default;
  [[nodiscard]] virtual bool has_route(const http::HttpRequest& request) const = 0;
  // The "SCHEME://AUTHORITY" whose response would answer `request`. Empty if none would.
  [[nodiscard]] virtual std::string get_origin(const http::HttpRequest& /*request*/) const {
    return "";
  }
  // Returns false, with no effect, if it cannot answer `request`, or continue `prefix`.
  [[nodiscard]] virtual bool forward_request(const http::HttpRequest& request,
                                             std::shared_ptr<http::HttpResponder> responder,
                                             std::optional<UrlRewrite> rewrite,
                                             ResponsePrefix prefix) = 0;
};

}  // namespace fogrelay::cmaf_gateway
