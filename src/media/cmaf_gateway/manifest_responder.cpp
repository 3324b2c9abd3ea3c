#include "media/cmaf_gateway/manifest_responder.h"

#include "media/cmaf_gateway/object_response.h"

namespace fogrelay::cmaf_gateway {
namespace {

// What precedes a URL in an HLS playlist or an MPD.
constexpr std::array<std::string_view, 7> url_markers{
    "\n", "URI=\"", "media=\"", "initialization=\"", "sourceURL=\"", "index=\"", "<BaseURL>"};

struct UrlBase {
  void rebase_urls(std::string& text) const {
    for (const std::string_view marker : url_markers) insert_path(text, marker);
    insert_path(text, origin);
  }
  // At each single slash that follows `marker`.
  void insert_path(std::string& text, std::string_view marker) const {
    for (std::size_t offset = 0; (offset = text.find(marker, offset)) != std::string::npos;) {
      offset += marker.size();
      if (text[offset] == '/' && text[offset + 1] != '/') text.insert(offset, path);
    }
  }

  std::string origin;
  std::string path;
};

// A manifest from a CDN arrives in blocks, whose boundaries may split a URL.
class ManifestStream final : public http::HttpStream {
 public:
  ManifestStream(std::shared_ptr<http::HttpStream> stream, UrlBase base)
      : stream_(std::move(stream)), base_(std::move(base)) {}

  bool write(http::SharedBytes block) override {
    if (text_.size() + block->size() > cmaf::max_document_size) {
      abort_response();
    } else {
      text_ += to_string_view(*block);
    }
    return true;
  }
  void finish() override {
    base_.rebase_urls(text_);
    stream_->write(http::copy_to_shared_bytes(to_byte_view(text_))) ? stream_->finish()
                                                                    : abort_response();
  }
  void abort_response() override { stream_->abort_response(); }
  [[nodiscard]] bool is_open() const override { return stream_->is_open(); }

 private:
  std::shared_ptr<http::HttpStream> stream_;
  UrlBase base_;
  std::string text_;
};

class ManifestResponder final : public http::HttpResponder {
 public:
  ManifestResponder(std::shared_ptr<http::HttpResponder> responder, UrlBase base)
      : responder_(std::move(responder)), base_(std::move(base)) {}

  void send(http::HttpResponse response) override {
    base_.rebase_urls(response.body);
    responder_->send(std::move(response));
  }
  std::shared_ptr<http::HttpStream> start_stream(http::HttpResponse head,
                                                 http::QueueLimits limits) override {
    return std::make_shared<ManifestStream>(responder_->start_stream(std::move(head), limits),
                                            base_);
  }

 private:
  std::shared_ptr<http::HttpResponder> responder_;
  UrlBase base_;
};

}  // namespace

void rebase_manifest_response(const std::string& base_path, http::HttpRequest& request,
                              std::shared_ptr<http::HttpResponder>& responder) {
  if (!parse_object_request(request).is_manifest()) return;
  request.headers.erase("range");  // The insertions change the offsets.
  responder = std::make_shared<ManifestResponder>(
      std::move(responder),
      UrlBase{"http://" + request.get_header("host").value_or(""), base_path});
}

}  // namespace fogrelay::cmaf_gateway
