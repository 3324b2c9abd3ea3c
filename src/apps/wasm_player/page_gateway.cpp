#include "apps/wasm_player/page_gateway.h"

#include <utility>

#include "base/byte_writer.h"

namespace fogrelay::wasm_player {
namespace {

// A track has a chunk every 200 ms, so a shorter silence is no fault.
constexpr Duration min_silence_duration = 400ms;
// For a playlist and a part from the CDN, and for the decoder.
constexpr Duration underrun_margin = 800ms;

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

void PageGateway::handle_page_message(TimePoint now, const nlohmann::json& message) {
  if (message.at("type") == "bufferLevel") {
    const nlohmann::json& seconds = message.at("seconds");
    underrun_time_ =
        seconds.is_null() ? infinite_future : now + from_seconds(seconds.get<double>());
    return;
  }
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

void PageGateway::handle_held_chunk(TimePoint now) {
  chunk_time_ = now;
  gateway_.handle_held_chunk(now);
}

void PageGateway::handle_notice(TimePoint now, PlayerNotice notice) {
  const bool has_left = notice == PlayerNotice::waiting || notice == PlayerNotice::ended;
  if (has_left || notice == PlayerNotice::gap) handle_gap();
  if (has_left) leave_to_cdn(now);
}

void PageGateway::handle_timeout(TimePoint now) {
  now >= get_next_timeout() ? leave_to_cdn(now) : post_source();
  gateway_.handle_timeout(now);
}

TimePoint PageGateway::get_next_timeout() const {
  if (!track_id_) return infinite_future;
  return std::clamp(underrun_time_ - underrun_margin,
                    chunk_time_ + std::max(min_silence_duration, cdn_delay_),
                    chunk_time_ + std::max(min_silence_duration, cdn_timeout_ + cdn_delay_));
}

void PageGateway::leave_to_cdn(TimePoint now) {
  track_id_.reset();
  post_source();
  gateway_.handle_silence(now);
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
