#include "media/playback/cdn/cdn_responder.h"

#define ZLIB_CONST
#include <zlib.h>

namespace fogrelay::playback {
namespace {

std::string compress_gzip(std::string_view text) {
  constexpr int gzip_window_bits = MAX_WBITS + 16;
  z_stream stream{.next_in = to_byte_view(text).data(), .avail_in = static_cast<uInt>(text.size())};
  if (deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, gzip_window_bits, /*memLevel=*/8,
                   Z_DEFAULT_STRATEGY) != Z_OK) {
    throw std::bad_alloc();
  }
  std::string output(deflateBound(&stream, text.size()), '\0');
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = static_cast<uInt>(output.size());
  deflate(&stream, Z_FINISH);
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return output;
}

class CdnResponder final : public http::HttpResponder {
 public:
  CdnResponder(std::shared_ptr<http::HttpResponder> responder, const http::HttpRequest& request,
               std::string allowed_origin)
      : responder_(std::move(responder)),
        allowed_origin_(std::move(allowed_origin)),
        is_playlist_(request.path.ends_with(".m3u8")),
        is_blocking_reload_(request.query.contains("_HLS_msn")),
        accepts_gzip_(request.accepts_encoding("gzip")) {}

  // Errors stay uncached: otherwise one early request for a part would hide it from every viewer.
  void send(http::HttpResponse response) override {
    response.headers.emplace_back("Access-Control-Allow-Origin", allowed_origin_);
    if (allowed_origin_ != "*") {  // The CDN can then check a cookie.
      response.headers.emplace_back("Access-Control-Allow-Credentials", "true");
    }
    response.headers.emplace_back("Access-Control-Expose-Headers", "Age, Date");
    if (response.status == 200) {
      response.headers.emplace_back("Cache-Control", get_cache_control());
      if (is_playlist_) response.headers.emplace_back("Vary", "Accept-Encoding");
      if (is_playlist_ && accepts_gzip_) {
        response.headers.emplace_back("Content-Encoding", "gzip");
        response.body = compress_gzip(response.body);
      }
    }
    responder_->send(std::move(response));
  }

  std::shared_ptr<http::HttpStream> start_stream(http::HttpResponse head,
                                                 http::QueueLimits limits) override {
    return responder_->start_stream(std::move(head), limits);
  }

 private:
  // For playlists: six times, and half of, the shortest target duration.
  [[nodiscard]] const char* get_cache_control() const {
    if (!is_playlist_) return "public, max-age=3600, immutable";
    return is_blocking_reload_ ? "public, max-age=12" : "public, max-age=1";
  }

  std::shared_ptr<http::HttpResponder> responder_;
  std::string allowed_origin_;
  bool is_playlist_;
  bool is_blocking_reload_;
  bool accepts_gzip_;
};

}  // namespace

std::shared_ptr<http::HttpResponder> create_cdn_responder(
    std::shared_ptr<http::HttpResponder> responder, const http::HttpRequest& request,
    std::string allowed_origin) {
  return std::make_shared<CdnResponder>(std::move(responder), request, std::move(allowed_origin));
}

}  // namespace fogrelay::playback
