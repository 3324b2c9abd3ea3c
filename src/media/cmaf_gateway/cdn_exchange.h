// One request that is forwarded to a CDN, and to its backup if that fails.
#pragma once

#include <atomic>

#include "drivers/http_client/http_client.h"
#include "media/cmaf_gateway/cdn_forwarder.h"

namespace fogrelay::cmaf_gateway {

struct ExchangeOptions {
  http::HttpRequest request;
  std::shared_ptr<http::HttpResponder> responder;
  std::optional<UrlRewrite> rewrite;
  // The response is aborted unless the CDN's body starts with the same bytes.
  ResponsePrefix prefix;
  int receive_buffer_size = 0;  // As in http_client::Request.
  // These run on the client's thread.
  std::function<void(const std::string& origin)> handle_failure;
  std::function<TimePoint(std::size_t size)> pace_body;  // As in http_client::Request.
  std::function<void(std::uint64_t size)> handle_content_length;
  // Released once the response has ended, or has proved to be of an object that still grows.
  std::shared_ptr<void> download_token;
  // Optional. It gets the whole body of a manifest, before the client has any of it.
  std::function<void(std::string_view body)> handle_manifest;
};

// Except for the constructor, use it on the client's thread. The references must outlive it.
class CdnExchange : public std::enable_shared_from_this<CdnExchange> {
 public:
  CdnExchange(http::HttpServer& server, http_client::Requester& client, ExchangeOptions options);

  // Tries `origins` in their order.
  void send_request(std::vector<std::string> origins);

 private:
  bool handle_head(unsigned status, const http_client::Headers& headers);
  bool handle_body(ByteView bytes);
  // An exception fails this response, and not the client's thread.
  bool catch_exceptions(const std::function<bool()>& operation);
  void handle_end(std::string error);
  bool write_bytes(ByteView bytes);

  http::HttpServer& server_;
  http_client::Requester& client_;
  ExchangeOptions options_;
  std::vector<std::string> origins_;  // The first is the present one.
  // What a further response must have, to continue the one whose head the player has received.
  struct ExpectedHead {
    unsigned status = 200;
    std::string content_range;

    bool operator==(const ExpectedHead&) const = default;
  };
  std::optional<ExpectedHead> expected_head_;
  BodyDigest sent_body_;
  BodyDigest received_body_;        // These four are of the present origin's response.
  std::uint64_t skipped_size_ = 0;  // Of the bytes before ResponsePrefix::offset.
  std::string response_error_;
  std::string body_;                          // Only with handle_manifest.
  std::shared_ptr<http::HttpStream> stream_;  // For the server's thread.
  std::atomic<bool> is_abandoned_ = false;
};

}  // namespace fogrelay::cmaf_gateway
