#include "media/cmaf_ingest/source_context.h"

namespace fogrelay::cmaf_ingest {

HttpUrl SourceContext::resolve_url(const HttpUrl& base, const std::string& reference) {
  const std::optional<HttpUrl> url = resolve_http_url(base, reference);
  if (!url || url->target.size() > max_object_name_size) {
    throw SourceError{"expected an HTTP URL of at most {} bytes, not \"{}\"", max_object_name_size,
                      reference.substr(0, reference.find('?'))};
  }
  if (url->origin != manifest_url.origin) {
    throw SourceError{"it names media on {}, but an origin pulls only from the input's host",
                      url->origin};
  }
  has_absolute_urls |= http_client::has_http_scheme(reference);
  return *url;
}

// A period of advertisements may have fewer videos than the match.
Destination SourceContext::list_tracks(std::size_t video_index, std::size_t video_count) const {
  Destination destination;
  for (std::size_t index = 0; index < tracks.size(); ++index) {
    if (std::min(tracks[index].video_index, video_count - 1) == video_index)
      destination.insert(index);
  }
  return destination;
}

void SourceContext::check_video_count(std::size_t video_count) {
  const std::size_t expected_count =
      std::ranges::max(tracks, {}, &PulledTrack::video_index).video_index + 1;
  if (video_count >= expected_count) return;
  report_error(manifest_url, fmt::format("the tracks expect {} video renditions, but it has {}",
                                         expected_count, video_count));
}

void SourceContext::publish_description(const std::vector<std::string>& patterns) {
  cmaf::SourceDescription description{manifest_url.get_path(),
                                      has_absolute_urls ? manifest_url.origin : ""};
  for (const PulledTrack& track : tracks) {
    description.renditions.push_back(
        {track.id, patterns[std::min(track.video_index, patterns.size() - 1)]});
  }
  multiplexer.publish_document(
      {std::string{cmaf::source_description_name}, encode_source_description(description)}, {});
}

void SourceContext::report_error(const HttpUrl& url, std::string_view cause) {
  error = fmt::format("{}{}: {}", url.origin, url.get_path(), make_printable(cause));
  error_time = now;
}

}  // namespace fogrelay::cmaf_ingest
