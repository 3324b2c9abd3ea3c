#include "media/cmaf_gateway/cdn_proxy.h"

#include <fmt/format.h>

#include <atomic>
#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "media/cmaf/document.h"
#include "media/cmaf_gateway/cors.h"

namespace fogrelay::cmaf_gateway {
namespace {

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

// One forwarded request. The handlers run on the client's thread.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(http::HttpServer& server, std::shared_ptr<http::HttpResponder> responder,
           std::string origin, std::optional<UrlRewrite> rewrite)
      : server_{server},
        responder_{std::move(responder)},
        origin_{std::move(origin)},
        rewrite_{std::move(rewrite)} {}

  bool handle_head(unsigned status, const http_client::Headers& headers) {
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
      responder_->send(std::move(head));
      return false;
    }
    server_.post([self = shared_from_this(), head] {
      self->stream_ = self->responder_->start_stream(head, response_queue_limits);
    });
    return true;
  }

  bool handle_body(ByteView bytes) {
    if (!rewrite_) return write_bytes(bytes);
    body_ += to_string_view(bytes);
    if (body_.size() <= cmaf::max_document_size) return true;
    rewrite_.reset();
    return write_bytes(to_byte_view(body_));
  }

  void handle_end(const std::string& error) {
    if (rewrite_ && !body_.empty())
      write_bytes(
          to_byte_view(boost::replace_all_copy(body_, rewrite_->old_prefix, rewrite_->new_prefix)));
    server_.post([self = shared_from_this(), error] {
      if (!self->stream_) {
        self->responder_->send(add_cors_headers(
            {.status = 502, .body = fmt::format("cannot reach {}: {}\n", self->origin_, error)}));
      } else if (error.empty() && !self->is_abandoned_) {
        self->stream_->finish();
      } else {
        self->stream_->abort_response();
      }
    });
  }

 private:
  bool write_bytes(ByteView bytes) {
    server_.post([self = shared_from_this(), block = http::copy_to_shared_bytes(bytes)] {
      if (self->is_abandoned_ || !self->stream_->is_open() || !self->stream_->write(block))
        self->is_abandoned_ = true;
    });
    return !is_abandoned_;
  }

  http::HttpServer& server_;
  std::shared_ptr<http::HttpResponder> responder_;
  std::string origin_;
  std::optional<UrlRewrite> rewrite_;
  std::string body_;                          // Only with rewrite_.
  std::shared_ptr<http::HttpStream> stream_;  // For the server's thread.
  std::atomic<bool> is_abandoned_ = false;
};

}  // namespace

CdnProxy::CdnProxy(http::HttpServer& server, CdnOptions options)
    : server_{server}, routes_{std::move(options.routes)}, client_{std::move(options.ca_path)} {
  std::ranges::stable_sort(routes_, std::greater{},
                           [](const CdnRoute& route) { return route.path_prefix.size(); });
}

bool CdnProxy::forward_request(const http::HttpRequest& request,
                               std::shared_ptr<http::HttpResponder> responder,
                               std::optional<UrlRewrite> rewrite) {
  const auto route = std::ranges::find_if(routes_, [&](const CdnRoute& candidate) {
    return request.path.starts_with(candidate.path_prefix);
  });
  // A dot segment would leave the route's prefix.
  if (route == routes_.end() || (request.path + '/').find("/../") != std::string::npos)
    return false;
  const auto exchange =
      std::make_shared<Exchange>(server_, std::move(responder), route->origin, std::move(rewrite));
  http_client::Request forwarded{.url = route->origin + request.target,
                                 .method = request.method,
                                 .headers = request.headers,
                                 .body = request.body,
                                 .idle_timeout = 20s,
                                 .handle_head = std::bind_front(&Exchange::handle_head, exchange),
                                 .handle_body = std::bind_front(&Exchange::handle_body, exchange),
                                 .handle_end = std::bind_front(&Exchange::handle_end, exchange)};
  std::erase_if(forwarded.headers,
                [](const auto& header) { return !is_forwarded_header(header.first); });
  if (!thread_.joinable())
    thread_ = std::jthread{[this](const std::stop_token& stop_token) { run_requests(stop_token); }};
  const std::scoped_lock lock{mutex_};
  new_requests_.push_back(std::move(forwarded));
  client_.interrupt_wait();
  return true;
}

void CdnProxy::run_requests(const std::stop_token& stop_token) {
  const std::stop_callback callback{stop_token, [this] { client_.interrupt_wait(); }};
  while (!stop_token.stop_requested()) {
    client_.wait_for_events(1s);
    {
      const std::scoped_lock lock{mutex_};
      for (http_client::Request& request : std::exchange(new_requests_, {}))
        client_.start_request(std::move(request));
    }
    client_.process_events();
  }
}

}  // namespace fogrelay::cmaf_gateway
