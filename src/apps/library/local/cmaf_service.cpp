#include "apps/library/local/cmaf_service.h"

#include "media/cmaf_gateway/cors.h"

namespace fogrelay::library {
namespace {

// What precedes a URL in an HLS playlist or an MPD.
constexpr std::array<std::string_view, 7> url_markers{
    "\n", "URI=\"", "media=\"", "initialization=\"", "sourceURL=\"", "index=\"", "<BaseURL>"};

// Inserts the base path into each of a manifest's URLs that would otherwise replace it.
class ManifestResponder final : public http::HttpResponder {
 public:
  ManifestResponder(std::shared_ptr<http::HttpResponder> responder, std::string origin,
                    std::string base_path)
      : responder_(std::move(responder)),
        origin_(std::move(origin)),
        base_path_(std::move(base_path)) {}

  void send(http::HttpResponse response) override {
    for (const std::string_view marker : url_markers) insert_base_path(response.body, marker);
    insert_base_path(response.body, origin_);
    responder_->send(std::move(response));
  }
  std::shared_ptr<http::HttpStream> start_stream(http::HttpResponse head,
                                                 http::QueueLimits limits) override {
    return responder_->start_stream(std::move(head), limits);
  }

 private:
  // At each single slash that follows `marker`.
  void insert_base_path(std::string& text, std::string_view marker) const {
    for (std::size_t offset = 0; (offset = text.find(marker, offset)) != std::string::npos;) {
      offset += marker.size();
      if (text[offset] == '/' && text[offset + 1] != '/') text.insert(offset, base_path_);
    }
  }

  std::shared_ptr<http::HttpResponder> responder_;
  std::string origin_;
  std::string base_path_;
};

}  // namespace

void CmafService::handle_request(TimePoint now, http::HttpRequest request,
                                 std::shared_ptr<http::HttpResponder> responder) {
  if (cmaf_gateway::parse_object_request(request).is_manifest()) {
    request.headers.erase("range");  // The insertions change the offsets.
    responder = std::make_shared<ManifestResponder>(
        std::move(responder), "http://" + request.get_header("host").value_or(""), base_path_);
  }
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
