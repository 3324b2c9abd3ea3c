// Follows a multivariant playlist: each media playlist that a track carries.
#pragma once

#include "media/cmaf_ingest/playlist_follower.h"

namespace fogrelay::cmaf_ingest {

class HlsFollower final : public ManifestFollower {
 public:
  explicit HlsFollower(SourceContext& context) : context_{context} {}  // Must outlive *this.

  void handle_manifest(const std::string& text) override;
  void advance_downloads() override;
  [[nodiscard]] Duration get_reload_interval() const override { return 1s; }

 private:
  SourceContext& context_;
  std::string text_;                                 // The published version.
  std::map<std::string, Destination> destinations_;  // These two are by the playlist's URI.
  std::map<std::string, PlaylistFollower> followers_;
};

// Removes the playlists on other hosts, such as a backup. Throws SourceError if no variant remains.
void remove_external_playlists(SourceContext& context, MultivariantPlaylist& playlist);

}  // namespace fogrelay::cmaf_ingest
