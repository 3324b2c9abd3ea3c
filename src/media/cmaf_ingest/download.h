// Receives one object or byte range from the source. A repeated request is compared with the
// earlier bytes, because a restarted packager may serve other bytes under the same name.
#pragma once

#include "media/cmaf_ingest/source_context.h"

namespace fogrelay::cmaf_ingest {

inline constexpr std::uint64_t max_segment_size = std::uint64_t{64} << 20;

struct DownloadOptions {
  HttpUrl url;
  std::uint64_t offset = 0;
  std::optional<std::uint64_t> size;  // nullopt: the whole object, and `offset` is 0.
  std::uint64_t max_size = cmaf::max_document_size;
  Duration blocking_timeout{};  // For this long, the source may hold the request.
  std::string first_query;      // Further parameters for the first request, which a retry omits.
  bool is_cacheable = true;     // False if the source may not have finished the object.
};

enum class RequestScope : std::uint8_t {
  whole,
  suffix,       // The bytes that were appended since the last response.
  if_modified,  // Status 304 counts as an absent object.
};

enum class ResponseState : std::uint8_t { waiting, receiving, complete, failed };

struct Response {
  ResponseState state = ResponseState::waiting;
  unsigned status = 0;
  std::string error;
  TimePoint head_time;
  std::optional<Duration> modification_time;  // Since the Unix epoch.
  bool is_chunked = false;  // The server did not know the size when it sent the head.

  [[nodiscard]] bool has_ended() const { return state >= ResponseState::complete; }
  [[nodiscard]] bool is_absent() const { return status == 304 || status == 404 || status == 425; }
};

class Download {
 public:
  // Sends the first request. `context` must outlive *this.
  Download(SourceContext& context, DownloadOptions options);
  ~Download();
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;

  // Reports and repeats a failed request. Returns true once a response is complete.
  [[nodiscard]] bool poll_completion();
  // The alternative to poll_completion. The previous response must have ended.
  void send_request(RequestScope scope);

  [[nodiscard]] const DownloadOptions& get_options() const { return options_; }
  [[nodiscard]] const Response& get_response() const { return response_; }
  // From the options' offset, as far as the latest response has come.
  [[nodiscard]] std::string_view get_body() const {
    return std::string_view{body_}.substr(0, body_size_);
  }
  // How often a response has contradicted the bytes of an earlier one.
  [[nodiscard]] std::uint64_t get_replacement_count() const { return replacement_count_; }
  // When the last byte arrived that no earlier response had.
  [[nodiscard]] TimePoint get_growth_time() const { return growth_time_; }

 private:
  [[nodiscard]] bool handle_head(unsigned status, const http_client::Headers& headers);
  [[nodiscard]] bool handle_body(ByteView bytes);
  void handle_end(const std::string& error);

  SourceContext& context_;
  DownloadOptions options_;
  std::optional<http_client::RequestId> request_id_;
  std::uint64_t request_offset_ = 0;
  std::uint64_t skipped_size_ = 0;  // What remains before the range, if the server ignores it.
  bool decodes_content_ = false;
  bool needs_other_request_ = false;  // The response shows that a whole, decoded one is needed.
  Response response_;
  std::string last_modified_;  // The header of the last object.
  std::string body_;           // Beyond body_size_, it has the bytes of earlier responses.
  std::size_t body_size_ = 0;
  std::uint64_t replacement_count_ = 0;
  TimePoint growth_time_;
  std::optional<TimePoint> retry_time_;
};

}  // namespace fogrelay::cmaf_ingest
