// What the endpoints of one node share with each other and with its sending threads.
#pragma once

#include <atomic>

#include "drivers/webrtc/stream_table.h"

namespace fogrelay::webrtc {

struct EndpointGroup {
  StreamTable streams;
  std::atomic<bool> has_had_connection = false;
  // Bytes that the role has counted against its limit, and header compression has saved.
  alignas(64) std::atomic<std::size_t> upload_credit = 0;
  std::atomic<std::size_t> excess_size = 0;  // Sent beyond what the role has counted.
};

}  // namespace fogrelay::webrtc
