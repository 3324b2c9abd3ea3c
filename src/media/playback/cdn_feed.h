// Continues an MPEG-TS stream's HTTP outputs from the CDN's HLS. A client that is playing cannot
// follow a redirect. See journal/cdn-feed.md.
#pragma once

#include <filesystem>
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

  struct Sources {
    std::vector<std::string> urls;  // The feed reads the first that works, and stops without any.
    Bitrate max_rate;               // See select_cdn_variant.
    Bytes program_tables;           // The PAT and the PMT that the clients have, as packets.
  };

  // Without `ca_path`, the system's certificate authorities apply.
  CdnFeed(std::optional<std::filesystem::path> ca_path, ChunkHandler handle_chunk)
      : ca_path_{std::move(ca_path)}, handle_chunk_{std::move(handle_chunk)} {}

  void set_sources(Sources sources);  // Does not block.

 private:
  [[nodiscard]] Sources get_sources() const;
  // These two run on thread_.
  void run_feed(const std::stop_token& stop_token);
  // Returns at a discontinuity or if it is cancelled, and throws std::runtime_error otherwise.
  void read_playlist(const Sources& sources, std::size_t url_index,
                     const std::stop_token& stop_token);

  std::optional<std::filesystem::path> ca_path_;
  ChunkHandler handle_chunk_;
  std::optional<Duration> keyframe_time_;      // The CDN's timestamp of the last one. For thread_.
  std::optional<std::size_t> live_url_index_;  // Set if the last attempt had frames. For thread_.
  mutable std::mutex mutex_;
  Sources sources_;
  std::jthread thread_;  // Starts with the first URL.
};

}  // namespace fogrelay::playback
