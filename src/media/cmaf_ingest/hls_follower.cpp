#include "media/cmaf_ingest/hls_follower.h"

namespace fogrelay::cmaf_ingest {

void HlsFollower::handle_manifest(const std::string& text) {
  const MultivariantPlaylist playlist = parse_multivariant_playlist(text);
  const HttpUrl& base = context_.manifest_url;
  // The query of the input's URL can hold a secret, so viewers do not get it.
  const auto get_name = [&](const std::string& uri) {
    return uri.empty() ? base.get_path() : context_.resolve_url(base, uri).target;
  };
  std::map<std::string, Destination> destinations;
  std::vector<cmaf::RenditionPattern> patterns;
  const VideoSelection selection = context_.select_videos(playlist.variants);
  for (const HlsVariant& variant : playlist.variants) {
    const Destination tracks = list_tracks(selection, patterns.size());
    if (!tracks.empty()) destinations[variant.uri] = tracks;
    patterns.push_back({.pattern = get_name(variant.uri)});
  }
  for (const auto* uris : {&playlist.audio_uris, &playlist.subtitle_uris}) {
    for (const std::string& uri : *uris) destinations[uri] = {};
  }
  if (!std::ranges::includes(destinations, destinations_)) {
    context_.has_restarted = true;
    return;
  }
  for (const auto& [uri, destination] : destinations) {
    followers_.try_emplace(uri, context_, context_.resolve_url(base, uri), get_name(uri),
                           destination);
    destinations_[uri] = destination;
  }
  context_.check_video_count(patterns.size());
  context_.publish_description(patterns, selection, /*run_id=*/0);
  if (destinations.contains("")) return;
  context_.multiplexer.publish_document({base.get_path(), text}, {},
                                        context_.get_expiry_time(get_reload_interval()));
}

void HlsFollower::advance_downloads() {
  for (auto& [uri, follower] : followers_) follower.advance_downloads();
}

}  // namespace fogrelay::cmaf_ingest
