// Applies the list of sources of a UDP or RTMP input, and logs the senders that it rejects.
#pragma once

#include <spdlog/spdlog.h>

#include "base/units.h"
#include "media/ingest/source_url.h"

namespace fogrelay::ingest {

class SenderFilter {
 public:
  explicit SenderFilter(SourceUrl url) : url_(std::move(url)) {}

  [[nodiscard]] bool accept_sender(TimePoint now, const Address& sender) {
    if (url_.allows_sender(sender)) return true;
    if (now >= next_log_time_) {
      next_log_time_ = now + log_interval;
      spdlog::warn(
          "input from {} is rejected; if it is an encoder, list its IP address in the input's URL, "
          "as in ?sources=PRIMARY,BACKUP",
          format_address({sender.ip, sender.port}));
    }
    return false;
  }

 private:
  static constexpr Duration log_interval = 5s;

  SourceUrl url_;
  TimePoint next_log_time_ = infinite_past;
};

}  // namespace fogrelay::ingest
