#include "media/cmaf_ingest/download.h"

#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration retry_interval = 200ms;
constexpr Duration idle_timeout = 3s;
// A request for a suffix repeats this many bytes, which show whether it continues the same version.
constexpr std::size_t overlap_size = 256;

std::string get_header(const http_client::Headers& headers, const std::string& name) {
  const std::string* value = find_value(headers, name);
  return value == nullptr ? "" : *value;
}

}  // namespace

Download::Download(SourceContext& context, DownloadOptions options)
    : context_{context}, options_{std::move(options)}, growth_time_{context.now} {
  send_request(RequestScope::whole);
}

Download::~Download() {
  if (request_id_) context_.requester.cancel_request(*request_id_);
}

bool Download::poll_completion() {
  if (response_.state == ResponseState::failed && !retry_time_) {
    context_.report_error(options_.url, response_.error);
    retry_time_ = context_.now + retry_interval;
  }
  if (context_.now >= retry_time_.value_or(infinite_future)) send_request(RequestScope::whole);
  return response_.state == ResponseState::complete;
}

void Download::send_request(RequestScope scope) {
  http_client::Request request{.url = options_.url.get_text(),
                               .idle_timeout = idle_timeout + options_.blocking_timeout,
                               .decodes_content = decodes_content_,
                               .uses_cookies = true,
                               .handle_head = std::bind_front(&Download::handle_head, this),
                               .handle_body = std::bind_front(&Download::handle_body, this),
                               .handle_end = std::bind_front(&Download::handle_end, this)};
  if (!options_.first_query.empty())
    request.url += (request.url.find('?') == std::string::npos ? '?' : '&') + options_.first_query;
  if (!decodes_content_) request.headers["accept-encoding"] = "identity";
  // RFC 9111, section 5.2.1.5: other clients of a cache must not get a 404 or a partial file.
  if (!options_.is_cacheable) request.headers["cache-control"] = "no-store";
  request_offset_ = options_.offset;
  if (options_.size) {
    request.headers["range"] =
        fmt::format("bytes={}-{}", request_offset_, request_offset_ + *options_.size - 1);
  } else if (scope == RequestScope::suffix && body_size_ > overlap_size && !decodes_content_) {
    request_offset_ = body_size_ - overlap_size;
    request.headers["range"] = fmt::format("bytes={}-", request_offset_);
  }
  if (scope == RequestScope::if_modified) request.headers["if-modified-since"] = last_modified_;
  body_size_ = 0;
  response_ = {};
  retry_time_.reset();
  request_id_ = context_.requester.start_request(std::move(request));
}

bool Download::handle_head(unsigned status, const http_client::Headers& headers) {
  response_.status = status;
  response_.head_time = context_.now;
  const std::string location = get_header(headers, "location");
  const std::string encoding = get_header(headers, "content-encoding");
  // Amazon S3 repeats the coding `aws-chunked` of an upload, although it has removed it.
  const bool is_encoded = !encoding.empty() && encoding != "identity" && encoding != "aws-chunked";
  if (!location.empty() && status / 100 == 3) {
    response_.error =
        fmt::format("HTTP status {} redirects to {}, but an origin follows no redirect", status,
                    location.substr(0, location.find('?')));
  } else if (status != 200 && status != 206) {
    response_.error = fmt::format("HTTP status {}", status);
    needs_other_request_ = status == 416 && request_offset_ != options_.offset;
  } else if (status == 206 && !get_header(headers, "content-range")
                                   .starts_with(fmt::format("bytes {}-", request_offset_))) {
    response_.error =
        fmt::format("the Content-Range does not start at the requested byte {}", request_offset_);
  } else if (is_encoded && !decodes_content_) {
    response_.error = fmt::format("a byte range has the Content-Encoding {}", encoding);
    needs_other_request_ = decodes_content_ = !options_.size;
  } else {
    body_size_ = status == 206 ? request_offset_ - options_.offset : 0;
    skipped_size_ = status == 206 ? 0 : options_.offset;
    last_modified_ = get_header(headers, "last-modified");
    response_.state = ResponseState::receiving;
    response_.modification_time = http_client::parse_http_date(last_modified_);
    response_.is_chunked = headers.contains("transfer-encoding") && !is_encoded;
  }
  // Declining a response closes its connection, so a short error page is read.
  return response_.error.empty() || response_.is_absent();
}

bool Download::handle_body(ByteView bytes) {
  if (response_.state != ResponseState::receiving) return true;
  std::string_view text = to_string_view(bytes);
  const std::size_t skipped_size = std::min<std::uint64_t>(text.size(), skipped_size_);
  skipped_size_ -= skipped_size;
  text = text.substr(skipped_size, options_.size.value_or(UINT64_MAX) - body_size_);
  if (body_size_ + text.size() > options_.max_size) {
    response_.error = fmt::format("the response exceeds {} bytes", options_.max_size);
    return false;
  }
  const std::string_view known = std::string_view{body_}.substr(body_size_, text.size());
  if (!text.starts_with(known)) {
    ++replacement_count_;
    needs_other_request_ = response_.status == 206 && request_offset_ != options_.offset;
    body_.resize(needs_other_request_ ? 0 : body_size_);
    if (needs_other_request_) return false;
  }
  if (body_size_ + text.size() > body_.size()) {
    body_ += text.substr(body_.size() - body_size_);
    growth_time_ = context_.now;
  }
  body_size_ += text.size();
  return response_.status == 206 || body_size_ != options_.size;  // A server may ignore the range.
}

void Download::handle_end(const std::string& error) {
  request_id_.reset();
  if (std::exchange(needs_other_request_, false)) return send_request(RequestScope::whole);
  options_.first_query.clear();
  if (!error.empty()) response_.error = error;
  if (options_.size ? body_size_ == options_.size : response_.error.empty()) {
    replacement_count_ += body_size_ < body_.size() ? 1 : 0;
    body_.resize(body_size_);
    response_.state = ResponseState::complete;
    return;
  }
  response_.state = ResponseState::failed;
  if (response_.error.empty()) {
    response_.error = fmt::format("the object ends at byte {}, inside the requested range",
                                  options_.offset + body_size_);
  }
}

}  // namespace fogrelay::cmaf_ingest
