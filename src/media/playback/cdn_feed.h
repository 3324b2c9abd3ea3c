// Continues an MPEG-TS stream's HTTP outputs from the CDN's HLS. A client that is playing cannot
// follow a redirect. See journal/cdn-feed.md.
#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "media/playback/owned_chunk.h"

namespace fogrelay::playback {

class CdnFeed {
 public:
  // Gets one frame of MPEG-TS at a time, on the feed's thread. After each change of the source, the
  // first one follows a skip, and is a random access point.
  using ChunkHandler = std::function<void(std::shared_ptr<const OwnedChunk> chunk)>;

  explicit CdnFeed(ChunkHandler handle_chunk) : handle_chunk_{std::move(handle_chunk)} {}

  // The feed reads the first of `urls` that works, and stops if there is none. It selects the
  // highest variant up to `max_rate`, or the lowest. Zero is no limit. Does not block.
  void set_sources(std::vector<std::string> urls, Bitrate max_rate);

 private:
  struct Sources {
    std::vector<std::string> urls;
    Bitrate max_rate;
  };

  [[nodiscard]] Sources get_sources() const;
  // These two run on thread_.
  void run_feed(const std::stop_token& stop_token);
  void read_playlist(const std::string& url, Bitrate max_rate, const std::stop_token& stop_token);

  ChunkHandler handle_chunk_;
  std::optional<Duration> keyframe_time_;  // The CDN's timestamp of the last one. For thread_.
  mutable std::mutex mutex_;
  Sources sources_;
  std::jthread thread_;  // Starts with the first URL.
};

}  // namespace fogrelay::playback
