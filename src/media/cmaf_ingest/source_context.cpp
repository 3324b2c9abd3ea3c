#include "media/cmaf_ingest/source_context.h"

namespace fogrelay::cmaf_ingest {

Destination list_tracks(const VideoSelection& selection, std::size_t video_index) {
  Destination destination;
  for (std::size_t index = 0; index < selection.size(); ++index) {
    if (selection[index] == video_index) destination.insert(index);
  }
  return destination;
}

std::string describe_external_url(const HttpUrl& url) {
  return fmt::format("it names media on {}, but an origin pulls only from the input's host",
                     url.origin);
}

HttpUrl SourceContext::resolve_any_url(const HttpUrl& base, const std::string& reference) {
  const std::optional<HttpUrl> url = resolve_http_url(base, reference);
  if (!url || url->target.size() > max_object_name_size) {
    throw SourceError{"expected an HTTP URL of at most {} bytes, not \"{}\"", max_object_name_size,
                      reference.substr(0, reference.find('?'))};
  }
  has_absolute_urls |= (http_client::has_http_scheme(reference) || reference.starts_with("//")) &&
                       !is_external(*url);
  return *url;
}

HttpUrl SourceContext::resolve_url(const HttpUrl& base, const std::string& reference) {
  HttpUrl url = resolve_any_url(base, reference);
  if (is_external(url)) throw SourceError{"{}", describe_external_url(url)};
  return url;
}

void SourceContext::skip_segment(const Destination& destination, const SegmentStart& start,
                                 std::string_view cause, bool is_in_break) {
  multiplexer.skip_segment(destination, start);
  if (!multiplexer.has_carried_video() && !is_in_break) report_error(manifest_url, cause);
}

StartPosition SourceContext::choose_start_position(bool continues_position) const {
  if (run_index > 0 && continues_position) return StartPosition::next_segment;
  return run_index > 0 || is_pushed ? StartPosition::backlog : StartPosition::live_edge;
}

void SourceContext::check_progress(const HttpUrl& url, std::string_view subject,
                                   TimePoint progress_time, Duration segment_duration) {
  const Duration timeout = (2 * segment_duration) + 4s;
  if (now - progress_time < timeout || !stall.empty()) return;
  stall = fmt::format("{}{}: the source has stalled: {} has had no new segment for over {:.0f} s",
                      url.origin, url.get_path(), make_printable(subject), to_seconds(timeout));
}

void SourceContext::check_video_count(std::size_t video_count) {
  std::size_t expected_count = 0;
  for (const PulledTrack& track : tracks)
    expected_count = std::max(expected_count, track.listed_index.value_or(track.video_index) + 1);
  if (video_count >= expected_count) return;
  report_error(manifest_url, fmt::format("the tracks expect {} video renditions, but it has {}",
                                         expected_count, video_count));
}

void SourceContext::publish_description(const std::vector<cmaf::RenditionPattern>& patterns,
                                        const VideoSelection& selection, std::uint64_t run_id) {
  cmaf::SourceDescription description{
      manifest_url.get_path(), has_absolute_urls ? manifest_url.origin : "", {}, run_id};
  for (std::size_t index = 0; index < tracks.size(); ++index)
    description.renditions.emplace_back(patterns[selection[index]]).track_id = tracks[index].id;
  multiplexer.publish_document(
      {std::string{cmaf::source_description_name}, encode_source_description(description)}, {});
}

void SourceContext::report_error(const HttpUrl& url, std::string_view cause) {
  error = fmt::format("{}{}: {}", url.origin, url.get_path(), make_printable(cause));
  error_time = now;
}

}  // namespace fogrelay::cmaf_ingest
