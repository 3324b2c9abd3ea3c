#include "apps/wasm_player/page_gateway.h"

#include <utility>

#include "base/byte_writer.h"

namespace fogrelay::wasm_player {
namespace {

// The page ignores the messages of a request that it has aborted.
class PageResponder final : public http::HttpResponder,
                            public http::HttpStream,
                            public std::enable_shared_from_this<PageResponder> {
 public:
  explicit PageResponder(std::uint32_t id) : id_{id} {}

  void send(http::HttpResponse response) override {
    Bytes body{response.body.begin(), response.body.end()};
    for (const http::SharedBytes& block : response.body_blocks) append_bytes(body, *block);
    response.headers.emplace_back("Content-Length", std::to_string(body.size()));
    post_head(response);
    post_step("responseData", body);
    finish();
  }
  std::shared_ptr<http::HttpStream> start_stream(http::HttpResponse head,
                                                 http::QueueLimits /*limits*/) override {
    post_head(head);
    return shared_from_this();
  }
  bool write(http::SharedBytes block) override {
    post_step("responseData", *block);
    return true;
  }
  void finish() override { post_step("responseEnd"); }
  [[nodiscard]] bool is_open() const override { return true; }

  void post_step(std::string_view type, ByteView bytes = {}) const {
    post_message({{"type", type}, {"id", id_}}, bytes);
  }

 private:
  void post_head(const http::HttpResponse& head) const {
    post_message({{"type", "responseHead"},
                  {"id", id_},
                  {"status", head.status},
                  {"headers", http::list_headers(head)}});
  }

  std::uint32_t id_;
};

}  // namespace

void PageGateway::handle_request(TimePoint now, const nlohmann::json& message) {
  http::HttpRequest request{.method = "GET", .target = message.at("target")};
  for (const auto& [name, value] : message.at("query").items()) request.query[name] = value;
  request.headers["range"] = message.at("range");
  gateway_.handle_request(now, request,
                          std::make_shared<PageResponder>(message.at("id").get<std::uint32_t>()));
}

void PageGateway::add_chunk(TimePoint now, const PlayedChunk& chunk) {
  chunk_time_ = now;
  // The page selects the next rendition before it learns that a segment has ended.
  if (std::exchange(track_id_, chunk.track_id) != chunk.track_id) post_source();
  gateway_.add_chunk(now, chunk);
}

void PageGateway::handle_notice(TimePoint now, PlayerNotice notice) {
  if (notice == PlayerNotice::gap) handle_gap();
  if (notice != PlayerNotice::waiting && notice != PlayerNotice::ended) return;
  track_id_.reset();
  post_source();
  gateway_.handle_departure(now);
}

void PageGateway::handle_timeout(TimePoint now) {
  if (now - chunk_time_ >= cdn_timeout_) track_id_.reset();
  post_source();
  gateway_.handle_timeout(now);
}

// The page has the bytes of `prefix`, and compares them with the CDN's.
bool PageGateway::forward_request(const http::HttpRequest& /*request*/,
                                  std::shared_ptr<http::HttpResponder> responder,
                                  std::optional<cmaf_gateway::UrlRewrite> /*rewrite*/,
                                  cmaf_gateway::ResponsePrefix /*prefix*/) {
  std::static_pointer_cast<PageResponder>(responder)->post_step("responseMissing");
  return true;
}

void PageGateway::post_source() {
  const cmaf::SourceDescription& source = gateway_.get_source();
  nlohmann::json videos = nlohmann::json::array();
  for (const cmaf::RenditionPattern& rendition : source.renditions) {
    videos.push_back({{"trackId", rendition.track_id.value},
                      {"pattern", rendition.pattern},
                      {"representationId", rendition.representation_id}});
  }
  nlohmann::json message{{"type", "source"},
                         {"manifestPath", gateway_.has_manifest() ? source.manifest_path : ""},
                         {"absoluteUrlPrefix", source.absolute_url_prefix},
                         {"videos", std::move(videos)},
                         {"trackId", track_id_ ? nlohmann::json(track_id_->value) : nullptr}};
  if (message == posted_source_) return;
  post_message(message);
  posted_source_ = std::move(message);
}

}  // namespace fogrelay::wasm_player
