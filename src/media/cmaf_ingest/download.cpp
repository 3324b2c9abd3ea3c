#include "media/cmaf_ingest/download.h"

#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration creation_poll_interval = 25ms;
constexpr Duration retry_interval = 200ms;
constexpr Duration idle_timeout = 3s;

}  // namespace

Download::Download(SourceContext& context, DownloadOptions options)
    : context_{context},
      options_{std::move(options)},
      position_{options_.offset},
      start_time_{context.now} {
  send_request();
}

Download::~Download() {
  if (request_id_) context_.requester.cancel_request(*request_id_);
}

bool Download::poll_completion() {
  if (!is_complete_ && !request_id_ && context_.now >= retry_time_) send_request();
  return is_complete_;
}

void Download::send_request() {
  http_client::Request request{.url = options_.url.get_text(),
                               .idle_timeout = idle_timeout + options_.creation_timeout,
                               .handle_head = std::bind_front(&Download::handle_head, this),
                               .handle_body = std::bind_front(&Download::handle_body, this),
                               .handle_end = std::bind_front(&Download::handle_end, this)};
  if (!options_.first_query.empty()) {
    request.url += (request.url.find('?') == std::string::npos ? '?' : '&') +
                   std::exchange(options_.first_query, {});
  }
  position_ = options_.offset;
  body_.clear();
  if (options_.size) {
    request.headers["range"] =
        fmt::format("bytes={}-{}", position_, position_ + *options_.size - 1);
  }
  status_ = 0;
  response_error_.clear();
  request_id_ = context_.requester.start_request(std::move(request));
}

bool Download::handle_head(unsigned status, const http_client::Headers& headers) {
  status_ = status;
  response_position_ = status == 206 ? position_ : 0;
  const std::string* range = find_value(headers, "content-range");
  const std::string* encoding = find_value(headers, "content-encoding");
  if (const std::string* location = find_value(headers, "location");
      location != nullptr && status / 100 == 3) {
    response_error_ =
        fmt::format("HTTP status {} redirects to {}, but an origin follows no redirect", status,
                    location->substr(0, location->find('?')));
  } else if (status != 200 && status != 206) {
    response_error_ = fmt::format("HTTP status {}", status);
  } else if (status == 206 &&
             (range == nullptr || !range->starts_with(fmt::format("bytes {}-", position_)))) {
    response_error_ =
        fmt::format("the Content-Range does not start at the requested byte {}", position_);
  } else if (encoding != nullptr && *encoding != "identity") {
    response_error_ =
        fmt::format("the response has the Content-Encoding {}, which was not requested", *encoding);
  } else {
    refusal_time_.reset();
  }
  return response_error_.empty();
}

bool Download::handle_body(ByteView bytes) {
  const std::uint64_t end_offset = options_.size ? options_.offset + *options_.size : UINT64_MAX;
  const std::uint64_t known_size = position_ - std::min(position_, response_position_);
  response_position_ += bytes.size();
  bytes = bytes.subspan(std::min<std::uint64_t>(bytes.size(), known_size));
  bytes = bytes.first(std::min<std::uint64_t>(bytes.size(), end_offset - position_));
  if (position_ + bytes.size() > std::min(options_.offset + options_.max_size, max_object_size)) {
    response_error_ = fmt::format("the response exceeds {} bytes", options_.max_size);
    return false;
  }
  if (!options_.handle_bytes) {
    body_ += to_string_view(bytes);
  } else if (!bytes.empty()) {
    options_.handle_bytes(position_, bytes);
  }
  position_ += bytes.size();
  return status_ == 206 || position_ < end_offset;  // A server may ignore the range.
}

void Download::handle_end(const std::string& error) {
  request_id_.reset();
  std::string cause = error.empty() ? response_error_ : error;
  is_complete_ = options_.size ? position_ == options_.offset + *options_.size : cause.empty();
  if (is_complete_) return;
  if (cause.empty())
    cause = fmt::format("the object ends at byte {}, inside the requested range", position_);
  if (status_ / 100 == 4) refusal_time_ = refusal_time_.value_or(context_.now);
  const bool is_new = status_ == 404 && context_.now - start_time_ < options_.creation_timeout;
  retry_time_ = context_.now + (is_new ? creation_poll_interval : retry_interval);
  if (!is_new) context_.report_error(options_.url, cause);
}

}  // namespace fogrelay::cmaf_ingest
