#include "media/cmaf_ingest/hls_follower.h"

namespace fogrelay::cmaf_ingest {

namespace {

std::string remove_queries(std::string_view text) {
  std::string result;
  for (std::size_t start = 0; start < text.size();) {
    const std::size_t end = std::min(text.find('?', start), text.size());
    result += text.substr(start, end - start);
    start = text.find_first_of("\"\r\n", end);
  }
  return result;
}

}  // namespace

void remove_external_playlists(SourceContext& context, MultivariantPlaylist& playlist) {
  const auto resolve_uri = [&](const std::string& uri) {
    return context.resolve_any_url(context.manifest_url, uri);
  };
  const auto is_external = [&](const std::string& uri) {
    return context.is_external(resolve_uri(uri));
  };
  const HttpUrl first_url = resolve_uri(playlist.variants.front().uri);
  std::erase_if(playlist.variants,
                [&](const HlsVariant& variant) { return is_external(variant.uri); });
  if (playlist.variants.empty()) throw SourceError{"{}", describe_external_url(first_url)};
  std::erase_if(playlist.audio_uris, is_external);
  std::erase_if(playlist.subtitle_uris, is_external);
}

void HlsFollower::handle_manifest(const std::string& new_text) {
  // A source may start a session for each request. The first one is kept while it is valid.
  const bool keeps_session = remove_queries(new_text) == remove_queries(text_) &&
                             std::ranges::none_of(followers_, [](const auto& entry) {
                               return entry.second.is_session_invalid();
                             });
  const std::string text = keeps_session ? text_ : new_text;
  MultivariantPlaylist playlist = parse_multivariant_playlist(text);
  remove_external_playlists(context_, playlist);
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
                           destination, std::ranges::count(playlist.subtitle_uris, uri) > 0);
    destinations_[uri] = destination;
  }
  text_ = text;
  context_.check_video_count(patterns.size());
  context_.publish_description(patterns, selection, /*run_id=*/0);
  if (destinations.contains("")) return;
  context_.multiplexer.publish_document({base.get_path(), text}, {},
                                        context_.get_expiry_time(get_reload_interval()));
}

void HlsFollower::advance_downloads() {
  const auto reference = std::ranges::find_if(
      destinations_, [](const auto& entry) { return entry.second.contains(0); });
  for (auto& [uri, follower] : followers_) {
    follower.align_sequence(followers_.at(reference->first));
    follower.advance_downloads();
  }
}

}  // namespace fogrelay::cmaf_ingest
