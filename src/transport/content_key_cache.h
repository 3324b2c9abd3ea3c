// The content keys that origins have given to an edge or a packager, which cannot derive them.
#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "wire/track.h"

namespace fogrelay::inline transport {

class ContentKeyCache {
 public:
  // Beyond max_key_count, it evicts the track's key that was added least recently.
  void add_key(const ContentKey& key) {
    std::deque<ContentKey>& keys = keys_by_track_[key.track_id];
    std::erase_if(keys, [&](const ContentKey& other) { return other.id == key.id; });
    keys.push_front(key);
    if (keys.size() > max_key_count) keys.pop_back();
  }

  // The result is valid until the next add_key.
  [[nodiscard]] const ContentKey* find_key(TrackId track_id, std::uint32_t key_id) const {
    const auto track = keys_by_track_.find(track_id);
    if (track == keys_by_track_.end()) return nullptr;
    const auto key = std::ranges::find(track->second, key_id, &ContentKey::id);
    return key == track->second.end() ? nullptr : &*key;
  }

 private:
  // More than an origin's log needs at the shortest key_rotation_interval, in two generations.
  static constexpr std::size_t max_key_count = 256;

  std::map<TrackId, std::deque<ContentKey>> keys_by_track_;
};

}  // namespace fogrelay::inline transport
