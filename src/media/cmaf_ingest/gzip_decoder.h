// Decodes the content codings gzip and deflate (RFC 9110, 8.4.1) as their bytes arrive.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

struct z_stream_s;  // NOLINT(readability-identifier-naming)

namespace fogrelay::cmaf_ingest {

class GzipDecoder {
 public:
  GzipDecoder();
  ~GzipDecoder();
  GzipDecoder(const GzipDecoder&) = delete;
  GzipDecoder& operator=(const GzipDecoder&) = delete;

  // Returns false if `input` is malformed, or once `handle_output` has returned false.
  [[nodiscard]] bool decode_bytes(std::string_view input,
                                  const std::function<bool(std::string_view)>& handle_output);
  // True if the input so far ends with a valid checksum.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  std::unique_ptr<z_stream_s> stream_;
  bool is_complete_ = false;
};

}  // namespace fogrelay::cmaf_ingest
