// Receives one object or byte range from the source. After a failure it starts again at the first
// byte, because a restarted packager may serve other bytes under the same name.
#pragma once

#include "media/cmaf_ingest/source_context.h"

namespace fogrelay::cmaf_ingest {

inline constexpr std::uint64_t max_segment_size = std::uint64_t{64} << 20;

struct DownloadOptions {
  HttpUrl url;
  std::uint64_t offset = 0;
  std::optional<std::uint64_t> size;  // nullopt: the whole object, and `offset` is 0.
  std::uint64_t max_size = cmaf::max_document_size;
  // For this long, the source may block the request or answer with 404, because the object is new.
  Duration creation_timeout{};
  std::string first_query;  // Further parameters for the first request, which a retry omits.
  // If empty, get_body returns the bytes.
  std::function<void(std::uint64_t offset, ByteView bytes)> handle_bytes;
};

class Download {
 public:
  Download(SourceContext& context, DownloadOptions options);  // `context` must outlive *this.
  ~Download();
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;

  // Sends the request if that is due. Returns true once all bytes have arrived.
  [[nodiscard]] bool poll_completion();
  [[nodiscard]] const std::string& get_body() const { return body_; }
  [[nodiscard]] std::uint64_t get_end_offset() const { return position_; }
  // For how long the source has refused the object with a status of 400 to 499.
  [[nodiscard]] Duration get_refusal_duration() const {
    return context_.now - refusal_time_.value_or(context_.now);
  }

 private:
  void send_request();
  [[nodiscard]] bool handle_head(unsigned status, const http_client::Headers& headers);
  [[nodiscard]] bool handle_body(ByteView bytes);
  void handle_end(const std::string& error);

  SourceContext& context_;
  DownloadOptions options_;
  std::optional<http_client::RequestId> request_id_;
  std::uint64_t position_;               // Of the next byte for the caller.
  std::uint64_t response_position_ = 0;  // Of the response's next byte.
  unsigned status_ = 0;
  std::string response_error_;
  std::string body_;
  bool is_complete_ = false;
  TimePoint start_time_;
  TimePoint retry_time_;
  std::optional<TimePoint> refusal_time_;
};

}  // namespace fogrelay::cmaf_ingest
