#include "media/cmaf_gateway/cdn_exchange.h"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "base/map_lookup.h"
#include "media/cmaf/decimal.h"
#include "media/cmaf/document.h"
#include "media/cmaf_gateway/cors.h"

namespace fogrelay::cmaf_gateway {
namespace {

constexpr Duration idle_timeout = 20s;
constexpr Duration failover_timeout = 4s;  // A CDN may hold a request until its part exists.

// Cookies for the gateway's host belong to other local programs, not to the CDN.
bool is_forwarded_header(const std::string& name) {
  static const std::set<std::string> names{"accept-encoding",
                                           "alt-svc",
                                           "cache-control",
                                           "connection",
                                           "content-length",
                                           "cookie",
                                           "expect",
                                           "host",
                                           "keep-alive",
                                           "set-cookie",
                                           "strict-transport-security",
                                           "te",
                                           "timing-allow-origin",
                                           "trailer",
                                           "transfer-encoding",
                                           "upgrade",
                                           "x-content-type-options"};
  return !names.contains(name) && !name.starts_with("access-control-") &&
         !name.starts_with("proxy-");
}

}  // namespace

CdnExchange::CdnExchange(http::HttpServer& server, http_client::Requester& client,
                         ExchangeOptions options)
    : server_{server},
      client_{client},
      options_{std::move(options)},
      expected_head_{options_.prefix.stream ? std::optional{ExpectedHead{}} : std::nullopt},
      sent_body_{options_.prefix.body},
      stream_{std::move(options_.prefix.stream)} {}

void CdnExchange::send_request(std::vector<std::string> origins) {
  origins_ = std::move(origins);
  received_body_ = {};
  skipped_size_ = 0;
  response_error_.clear();
  body_.clear();
  const http::HttpRequest& request = options_.request;
  http_client::Request forwarded{
      .url = origins_.front() + request.target,
      .method = request.method,
      .headers = request.headers,
      .body = request.body,
      .idle_timeout = origins_.size() > 1 ? failover_timeout : idle_timeout,
      .receive_buffer_size = options_.receive_buffer_size,
      .handle_head =
          [this](unsigned status, const http_client::Headers& headers) {
            return catch_exceptions([&] { return handle_head(status, headers); });
          },
      .handle_body =
          [this](ByteView bytes) { return catch_exceptions([&] { return handle_body(bytes); }); },
      .pace_body = options_.pace_body,
      .handle_end = std::bind_front(&CdnExchange::handle_end, shared_from_this())};
  std::erase_if(forwarded.headers,
                [](const auto& header) { return !is_forwarded_header(header.first); });
  // For a range of a growing object, a CDN may send only the bytes that exist (RFC 8673, 2.1). A
  // rewrite changes the offsets.
  if (options_.rewrite || (expected_head_ && expected_head_->status != 206))
    forwarded.headers.erase("range");
  client_.start_request(std::move(forwarded));
}

bool CdnExchange::handle_head(unsigned status, const http_client::Headers& headers) {
  const std::string* range = find_value(headers, "content-range");
  const ExpectedHead received_head{status, range != nullptr ? *range : ""};
  if (expected_head_ ? *expected_head_ != received_head : status >= 500 && origins_.size() > 1) {
    response_error_ = fmt::format("HTTP status {}", status);
    return false;
  }
  if (const std::string* length = find_value(headers, "content-length")) {
    options_.handle_content_length(cmaf::parse_decimal(*length).value_or(0));
  } else {
    options_.download_token.reset();
  }
  if (std::exchange(expected_head_, received_head)) return true;
  http::HttpResponse head = add_cors_headers(
      {.status = status, .content_type = "application/octet-stream", .is_chunked = true});
  for (const auto& [name, value] : headers) {
    if (name == "content-type") {
      head.content_type = value;
    } else if (is_forwarded_header(name)) {
      head.headers.emplace_back(name, value);
    }
  }
  if (status == 204 || status == 304) {  // These have no body.
    head.is_chunked = false;
    options_.responder->send(std::move(head));
    return false;
  }
  server_.post([self = shared_from_this(), head] {
    self->stream_ = self->options_.responder->start_stream(head, response_queue_limits);
  });
  return true;
}

bool CdnExchange::handle_body(ByteView bytes) {
  const auto skipped_size = static_cast<std::size_t>(
      std::min<std::uint64_t>(bytes.size(), options_.prefix.offset - skipped_size_));
  skipped_size_ += skipped_size;
  bytes = bytes.subspan(skipped_size);
  if (!options_.handle_manifest) return write_bytes(bytes);
  body_ += to_string_view(bytes);
  if (body_.size() <= cmaf::max_document_size) return true;
  options_.handle_manifest = nullptr;
  return write_bytes(to_byte_view(body_));
}

bool CdnExchange::catch_exceptions(const std::function<bool()>& operation) {
  try {
    return operation();
  } catch (const std::exception& exception) {
    response_error_ = exception.what();
    return false;
  }
}

void CdnExchange::handle_end(std::string error) {
  if (error.empty() && response_error_.empty() && options_.handle_manifest) {
    catch_exceptions([this] {
      options_.handle_manifest(body_);
      if (options_.rewrite) body_ = options_.rewrite->rewrite_urls(body_);
      return write_bytes(to_byte_view(body_));
    });
  }
  if (error.empty()) error = response_error_;
  if (!error.empty()) {
    options_.handle_failure(origins_.front());
    if (origins_.size() > 1 && !is_abandoned_)
      return send_request({origins_.begin() + 1, origins_.end()});
  }
  if (received_body_ != sent_body_) is_abandoned_ = true;
  server_.post([self = shared_from_this(), error] {
    if (!self->stream_) {
      self->options_.responder->send(add_cors_headers(
          {.status = 502,
           .body = fmt::format("cannot reach {}: {}\n", self->origins_.front(), error)}));
    } else if (error.empty() && !self->is_abandoned_) {
      self->stream_->finish();
    } else {
      self->stream_->abort_response();
    }
    // The client's thread may hold the last reference to `self`, and must not close a connection.
    self->stream_.reset();
    self->options_.responder.reset();
  });
}

// Omits the bytes that the player has, and returns false if they are of another version.
bool CdnExchange::write_bytes(ByteView bytes) {
  const auto known_size = static_cast<std::size_t>(
      std::min<std::uint64_t>(bytes.size(), sent_body_.size - received_body_.size));
  received_body_.add_bytes(bytes.first(known_size));
  if (received_body_.size < sent_body_.size) return true;
  if (received_body_ != sent_body_) return false;
  bytes = bytes.subspan(known_size);
  if (bytes.empty()) return true;
  received_body_.add_bytes(bytes);
  sent_body_ = received_body_;
  server_.post([self = shared_from_this(), block = http::copy_to_shared_bytes(bytes)] {
    if (self->is_abandoned_ || !self->stream_->is_open() || !self->stream_->write(block))
      self->is_abandoned_ = true;
  });
  return !is_abandoned_;
}

}  // namespace fogrelay::cmaf_gateway
