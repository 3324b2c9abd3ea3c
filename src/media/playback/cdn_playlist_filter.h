// Limits the media playlists that FFmpeg's HLS demuxer gets to what it reads correctly: live,
// unencrypted segments without a discontinuity. See journal/cdn-feed.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/units.h"

namespace fogrelay::playback {

// For one demuxer, which starts at the second last segment of each playlist.
class CdnPlaylistFilter {
 public:
  // Unless `is_known_live`, the first media playlist must gain a segment before it is used.
  explicit CdnPlaylistFilter(bool is_known_live) : is_live_{is_known_live} {}

  // Returns `text`, which ends before a discontinuity if it has a new one. Returns nullopt if the
  // caller must load `url` again. Throws std::runtime_error if the playlist must not be played.
  [[nodiscard]] std::optional<std::string> filter_playlist(TimePoint now, const std::string& url,
                                                           std::string text);
  // If so, each playlist ends at its next reload, and a new demuxer can continue.
  [[nodiscard]] bool has_discontinuity() const { return has_discontinuity_; }

 private:
  struct Position {
    std::uint64_t end_sequence = 0;  // The successor of the last segment's sequence number.
    std::string map_tag;
  };

  std::map<std::string, Position> positions_;  // By URL.
  std::optional<std::uint64_t> previous_end_sequence_;
  std::optional<TimePoint> wait_start_time_;
  bool is_live_;
  bool has_discontinuity_ = false;
};

}  // namespace fogrelay::playback
