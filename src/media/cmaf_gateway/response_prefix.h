// The start of a response that a player has received, so that another source can continue it.
#pragma once

#include "drivers/http/http_server.h"
#include "wire/coding/object_record.h"

namespace fogrelay::cmaf_gateway {

inline constexpr http::QueueLimits response_queue_limits{std::size_t{64} << 20, 30s};

struct BodyDigest {
  std::uint64_t size = 0;
  std::uint32_t checksum = initial_checksum;

  void add_bytes(ByteView bytes) {
    size += bytes.size();
    checksum = extend_checksum(checksum, bytes);
  }
  bool operator==(const BodyDigest&) const = default;
};

struct ResponsePrefix {
  std::shared_ptr<http::HttpStream> stream;  // Null until the head is sent.
  std::uint64_t offset = 0;  // In the object, of the body. The head promises all from there on.
  BodyDigest body;
};

}  // namespace fogrelay::cmaf_gateway
