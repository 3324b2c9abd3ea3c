#include "media/playback/cdn_playlist_filter.h"

#include <algorithm>
#include <charconv>
#include <stdexcept>
#include <utility>
#include <vector>

namespace fogrelay::playback {
namespace {

constexpr Duration max_cache_age = 1s;
// A larger decrease of the media sequence number is a packager's restart, and not a cached copy.
constexpr std::uint64_t max_cached_segment_count = 2;

struct Segment {
  std::size_t offset = 0;  // In the text, after the previous segment's URI.
  std::string_view map_tag;
  bool is_discontinuity = false;
};

struct Playlist {
  std::uint64_t first_sequence = 0;
  std::uint16_t target_duration_s = 0;
  std::vector<Segment> segments;
  bool is_multivariant = false;
  bool is_encrypted = false;
  bool has_ended = false;
};

void parse_integer_tag(std::string_view line, std::string_view prefix, auto& value) {
  if (!line.starts_with(prefix)) return;
  line.remove_prefix(prefix.size());
  std::from_chars(line.data(), line.data() + line.size(), value);
}

Playlist parse_playlist(std::string_view text) {
  Playlist playlist;
  Segment segment;
  for (std::size_t offset = 0; offset < text.size();) {
    const std::size_t end = std::min(text.find_first_of("\r\n", offset), text.size());
    const std::string_view line = text.substr(offset, end - offset);
    offset = end + 1;
    parse_integer_tag(line, "#EXT-X-MEDIA-SEQUENCE:", playlist.first_sequence);
    parse_integer_tag(line, "#EXT-X-TARGETDURATION:", playlist.target_duration_s);
    playlist.is_multivariant |= line.starts_with("#EXT-X-STREAM-INF:");
    playlist.is_encrypted |=
        line.starts_with("#EXT-X-KEY:") && line.find("METHOD=NONE") == std::string_view::npos;
    playlist.has_ended |= line.starts_with("#EXT-X-ENDLIST");
    segment.is_discontinuity |=
        line.starts_with("#EXT-X-DISCONTINUITY") && !line.starts_with("#EXT-X-DISCONTINUITY-");
    if (line.starts_with("#EXT-X-MAP:")) segment.map_tag = line;
    if (line.find_first_not_of(" \t") != std::string_view::npos && !line.starts_with('#')) {
      playlist.segments.push_back(segment);
      segment = {.offset = offset, .map_tag = segment.map_tag};
    }
  }
  return playlist;
}

}  // namespace

std::optional<std::string> CdnPlaylistFilter::filter_playlist(TimePoint now, const std::string& url,
                                                              std::string text) {
  const Playlist playlist = parse_playlist(text);
  if (playlist.is_multivariant) return text;
  if (playlist.is_encrypted) throw std::runtime_error("the playlist is encrypted (EXT-X-KEY)");
  const std::vector<Segment>& segments = playlist.segments;
  const std::uint64_t end_sequence = playlist.first_sequence + segments.size();
  const auto entry = positions_.find(url);
  if (entry == positions_.end()) {
    // In a break, the CDN may still have the previous match.
    if (playlist.has_ended) throw std::runtime_error("the playlist has ended");
    is_live_ |=
        std::exchange(previous_end_sequence_, end_sequence).value_or(end_sequence) < end_sequence;
    const bool is_continuous =
        segments.size() == 1 || (segments.size() > 1 && !segments.back().is_discontinuity &&
                                 segments.back().map_tag == segments[segments.size() - 2].map_tag);
    if (is_live_ && is_continuous) {
      wait_start_time_.reset();
      positions_[url] = {end_sequence, std::string{segments.back().map_tag}};
      return text;
    }
    wait_start_time_ = wait_start_time_.value_or(now);
    // RFC 8216, section 6.2.1, requires a new segment within 1.5 target durations.
    if (now - *wait_start_time_ <= playlist.target_duration_s * 1500ms + max_cache_age)
      return std::nullopt;
    throw std::runtime_error(is_live_ ? "the playlist has no two continuous segments at its end"
                                      : "the playlist does not advance");
  }
  Position& position = entry->second;
  std::size_t size = text.size();
  if (playlist.first_sequence > position.end_sequence ||
      end_sequence + max_cached_segment_count < position.end_sequence) {
    has_discontinuity_ = true;
    size = 0;
  }
  for (; size > 0 && position.end_sequence < end_sequence; ++position.end_sequence) {
    const Segment& segment = segments[position.end_sequence - playlist.first_sequence];
    if (segment.is_discontinuity || segment.map_tag != position.map_tag) {
      has_discontinuity_ = true;
      size = segment.offset;
      break;
    }
  }
  if (!has_discontinuity_) return text;
  return (size == 0 ? "#EXTM3U" : text.substr(0, size)) + "\n#EXT-X-ENDLIST\n";
}

}  // namespace fogrelay::playback
