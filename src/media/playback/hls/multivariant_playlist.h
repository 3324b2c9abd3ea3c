// The renditions of a stream, and the playlist that lists them.
#pragma once

#include "media/playback/hls/hls_playlist.h"
#include "media/remux/mp4_fragmenter.h"

namespace fogrelay::playback {

// The main rendition has the video and the first audio track. Once a stream has had several audio
// tracks, the video and each audio track also have a rendition of their own.
struct Presentation {
  void set_tracks(const containers::TrackSet& new_tracks);
  [[nodiscard]] std::map<RenditionName, remux::TrackSelection> list_renditions() const;
  // Omits those that only earlier tracks have needed.
  [[nodiscard]] std::map<RenditionName, remux::TrackSelection> list_current_renditions() const;
  // The name that playlists give to the rendition of tracks.audio[index].
  [[nodiscard]] RenditionName get_listed_audio_rendition(std::size_t index) const;

  containers::TrackSet tracks;
  std::size_t max_audio_track_count = 0;
  containers::CaptionServices captions;
  bool names_languages = false;  // Set if a language can move to another index.
};

// Returns the rendition whose directory contains `path`, which is relative to /hls/.
[[nodiscard]] RenditionName find_rendition(std::string_view path);

struct Variant : PlaylistStatistics {
  const Presentation* presentation;
  std::string uri_prefix;  // Leads from the playlist's directory to that of the main rendition.
};

[[nodiscard]] std::string format_multivariant_playlist(const std::vector<Variant>& variants);

}  // namespace fogrelay::playback
