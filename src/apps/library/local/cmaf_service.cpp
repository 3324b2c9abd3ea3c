#include "apps/library/local/cmaf_service.h"

#include "base/stream/overflow_url.h"
#include "media/cmaf_gateway/cors.h"

namespace fogrelay::library {

CdnUrl parse_cdn_url(std::string_view text) {
  if (text.empty()) return {};
  const std::string_view origin = text.substr(0, text.find_first_of("/?#", text.find("//") + 2));
  const std::string_view target = text.substr(origin.size());
  const std::string_view path = target.substr(0, target.find('?'));
  const bool is_origin = target.empty() || target == "/";
  if (!is_http_url(text) || text.find('#') != std::string_view::npos ||
      (!is_origin && !cmaf_gateway::ObjectRequest{std::string{path}}.is_manifest())) {
    throw std::invalid_argument(
        "cdn_url: expected the http or https URL of a .m3u8 or .mpd manifest, or only its "
        "SCHEME://HOST[:PORT]");
  }
  if (is_origin) return {std::string{origin}};
  return {std::string{origin}, std::string{path}, std::string{target.substr(path.size())}};
}

CmafService::CmafService(CdnUrl cdn, Duration cdn_timeout, std::string base_path,
                         cmaf_gateway::ClientTraffic& traffic, TimePoint now)
    : cdn_(std::move(cdn)),
      base_path_(std::move(base_path)),
      traffic_(traffic),
      gateway_(*this,
               has_cdn() ? cmaf::StoreLimits{.silence_timeout = cdn_timeout} : cmaf::StoreLimits{},
               now) {}

bool CmafService::forward_request(const http::HttpRequest& request,
                                  std::shared_ptr<http::HttpResponder> responder,
                                  std::optional<cmaf_gateway::UrlRewrite> /*rewrite*/,
                                  cmaf_gateway::ResponsePrefix prefix) {
  if (!has_cdn() || prefix.stream) return false;
  ++traffic_.redirect_count;
  traffic_.has_client_left = cmaf_gateway::parse_object_request(request).is_manifest();
  const std::string target = request.target == get_manifest_path() && !cdn_.manifest_path.empty()
                                 ? cdn_.manifest_path + cdn_.manifest_query
                                 : request.target;
  responder->send(cmaf_gateway::add_cors_headers(create_redirect(cdn_.origin + target)));
  return true;
}

}  // namespace fogrelay::library
