// What a player knows of the CDN without any edge. See journal/cdn-fallback.md.
#pragma once

#include <string>
#include <vector>

#include "base/settings.h"

namespace fogrelay::playback {

struct CdnFallback {
  std::vector<std::string> playlist_urls;  // The preferred one first.
  Duration delay{};                        // This player's part of Settings::cdn_spread.
  Bitrate max_rate;                        // While no edge answers. Zero: no limit.
};

// An empty `stream_name` selects the first stream. `random_fraction` is from 0 to 1.
[[nodiscard]] inline CdnFallback create_cdn_fallback(const Settings& settings,
                                                     const std::string& stream_name,
                                                     double random_fraction) {
  constexpr std::string_view placeholder = "{stream}";
  CdnFallback fallback{.delay = scale_duration(settings.cdn_spread, random_fraction),
                       .max_rate = {1000ULL * settings.cdn_max_bitrate_kbps}};
  for (std::string url : {settings.cdn_playlist_url, settings.backup_cdn_playlist_url}) {
    const std::size_t start = url.find(placeholder);
    // A URL without the placeholder is that of the first stream.
    if (url.empty() || (start == std::string::npos && !stream_name.empty())) continue;
    if (start != std::string::npos) {
      // A packager serves the first stream without a directory.
      const bool omits_directory = stream_name.empty() && url[start + placeholder.size()] == '/';
      url.replace(start, placeholder.size() + (omits_directory ? 1 : 0), stream_name);
    }
    fallback.playlist_urls.push_back(std::move(url));
  }
  return fallback;
}

}  // namespace fogrelay::playback
