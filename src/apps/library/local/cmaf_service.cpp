#include "apps/library/local/cmaf_service.h"

#include "media/cmaf_gateway/cors.h"
#include "media/cmaf_gateway/manifest_responder.h"

namespace fogrelay::library {

void CmafService::handle_request(TimePoint now, http::HttpRequest request,
                                 std::shared_ptr<http::HttpResponder> responder) {
  cmaf_gateway::rebase_manifest_response(base_path_, request, responder);
  gateway_.handle_request(now, request, std::move(responder));
}

bool CmafService::forward_request(const http::HttpRequest& request,
                                  std::shared_ptr<http::HttpResponder> responder,
                                  std::optional<cmaf_gateway::UrlRewrite> /*rewrite*/,
                                  cmaf_gateway::ResponsePrefix prefix) {
  if (cdn_url_.empty() || prefix.stream) return false;
  responder->send(cmaf_gateway::add_cors_headers(create_redirect(cdn_url_ + request.target)));
  return true;
}

}  // namespace fogrelay::library
