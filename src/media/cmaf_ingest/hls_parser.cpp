#include "media/cmaf_ingest/hls_parser.h"

#include <boost/algorithm/string.hpp>
#include <map>
#include <set>
#include <utility>

#include "media/cmaf/decimal.h"
#include "media/cmaf_ingest/date_time.h"
#include "media/cmaf_ingest/source_error.h"
#include "wire/coding/object_record.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr double max_duration_s = 3600;

// A URI line has an empty tag.
struct Line {
  std::size_t number;
  std::string_view tag;
  std::string_view value;

  [[nodiscard]] std::optional<std::string_view> find_attribute(std::string_view name) const {
    bool is_quoted = false;
    for (std::size_t start = 0, end = 0; end <= value.size(); ++end) {
      if (end < value.size() && value[end] == '"') is_quoted = !is_quoted;
      if (end < value.size() && (is_quoted || value[end] != ',')) continue;
      std::string_view pair = value.substr(start, end - start);
      start = end + 1;
      while (pair.starts_with(' ')) pair.remove_prefix(1);
      if (!pair.starts_with(name) || !pair.substr(name.size()).starts_with('=')) continue;
      pair.remove_prefix(name.size() + 1);
      return pair.size() >= 2 && pair.starts_with('"') ? pair.substr(1, pair.size() - 2) : pair;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::string_view get_attribute(std::string_view name) const {
    if (const auto text = find_attribute(name)) return *text;
    throw SourceError{"line {}: {} lacks the attribute {}", number, tag, name};
  }

  [[nodiscard]] std::uint64_t parse_integer(std::string_view text) const {
    if (const auto integer = cmaf::parse_decimal(text)) return *integer;
    throw SourceError{"line {}: {} expects an integer, not \"{}\"", number, tag, text};
  }

  [[nodiscard]] Duration parse_duration(std::string_view text) const {
    double seconds = -1;
    std::from_chars(text.data(), text.data() + text.size(), seconds);
    if (seconds >= 0 && seconds <= max_duration_s) return from_seconds(seconds);
    throw SourceError{"line {}: {} expects 0 to {} seconds, not \"{}\"", number, tag,
                      max_duration_s, text};
  }

  // `range` is "SIZE[@OFFSET]". Without an offset, it continues `previous`.
  [[nodiscard]] HlsResource parse_resource(std::string_view uri,
                                           std::optional<std::string_view> range,
                                           const HlsResource& previous) const {
    HlsResource resource{std::string{uri}};
    if (!range) return resource;
    const std::size_t separator = range->find('@');
    resource.size = parse_integer(range->substr(0, separator));
    resource.offset = separator == std::string_view::npos
                          ? previous.offset + previous.size.value_or(0)
                          : parse_integer(range->substr(separator + 1));
    if (resource.size == 0 || resource.offset + *resource.size > max_object_size) {
      throw SourceError{"line {}: the byte range {} is empty or ends beyond {} bytes", number,
                        *range, max_object_size};
    }
    return resource;
  }
};

std::vector<Line> split_lines(std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  if (!text.starts_with("#EXTM3U"))
    throw SourceError{"not an HLS playlist: it does not start with #EXTM3U"};
  std::vector<Line> lines;
  for (std::size_t number = 1; !text.empty(); ++number) {
    std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    line = line.substr(0, line.find_last_not_of(" \t\r") + 1);
    if (line.starts_with("#EXT")) {
      const std::string_view tag = line.substr(0, line.find(':'));
      lines.push_back({number, tag, line.substr(std::min(line.size(), tag.size() + 1))});
    } else if (!line.empty() && !line.starts_with('#')) {
      lines.push_back({number, {}, line});
    }
  }
  return lines;
}

bool is_audio_only(const Line& variant_line) {
  const std::optional<std::string_view> codecs = variant_line.find_attribute("CODECS");
  if (!codecs || variant_line.find_attribute("RESOLUTION")) return false;
  std::vector<std::string> names;
  boost::split(names, *codecs, boost::is_any_of(", "), boost::token_compress_on);
  return std::ranges::all_of(names, [](const std::string& name) {
    static const std::set<std::string> audio_types{"mp4a", "ac-3", "ec-3", "ac-4",
                                                   "opus", "flac", "alac"};
    return audio_types.contains(boost::to_lower_copy(name.substr(0, name.find('.'))));
  });
}

// Returns false if `line` does not describe the playlist as a whole.
bool read_playlist_tag(const Line& line, MediaPlaylist& playlist) {
  if (line.tag == "#EXT-X-MEDIA-SEQUENCE") {
    playlist.first_sequence = line.parse_integer(line.value);
  } else if (line.tag == "#EXT-X-TARGETDURATION") {
    playlist.target_duration = std::max<Duration>(line.parse_duration(line.value), 1s);
  } else if (line.tag == "#EXT-X-PART-INF") {
    playlist.part_target = line.parse_duration(line.get_attribute("PART-TARGET"));
  } else if (line.tag == "#EXT-X-SERVER-CONTROL") {
    playlist.can_block_reload = line.find_attribute("CAN-BLOCK-RELOAD") == "YES";
  } else if (line.tag == "#EXT-X-DISCONTINUITY" || line.tag == "#EXT-X-DATERANGE" ||
             line.tag.starts_with("#EXT-X-CUE") ||
             (line.tag == "#EXT-X-DISCONTINUITY-SEQUENCE" && line.value != "0")) {
    playlist.has_splice = true;
  } else if (line.tag == "#EXT-X-ENDLIST") {
    playlist.has_ended = true;
  } else if (line.tag == "#EXT-X-PRELOAD-HINT" && line.find_attribute("TYPE") == "PART") {
    HlsResource hint{std::string{line.get_attribute("URI")},
                     line.parse_integer(line.find_attribute("BYTERANGE-START").value_or("0"))};
    if (const auto size = line.find_attribute("BYTERANGE-LENGTH"))
      hint.size = line.parse_integer(*size);
    playlist.hinted_part = playlist.hinted_part.value_or(hint);
  } else {
    return false;
  }
  return true;
}

}  // namespace

cmaf::DocumentVersion MediaPlaylist::get_version() const {
  const std::size_t complete_count = segments.size() - 1;
  return {first_sequence + complete_count, segments.back().parts.size(),
          complete_count == 0 ? 0 : segments[complete_count - 1].parts.size(), has_ended};
}

MultivariantPlaylist parse_multivariant_playlist(std::string_view text) {
  MultivariantPlaylist playlist;
  std::vector<HlsVariant> variants;
  std::vector<HlsVariant> audio_variants;  // Beside a video, these stay on the CDN.
  std::set<std::string> uris;
  const Line* variant_line = nullptr;
  const std::vector<Line> lines = split_lines(text);
  for (const Line& line : lines) {
    if (line.tag == "#EXT-X-TARGETDURATION") return {.variants = {HlsVariant{}}};
    if (line.tag == "#EXT-X-DEFINE")
      throw SourceError{"line {}: #EXT-X-DEFINE is not supported", line.number};
    if (line.tag == "#EXT-X-STREAM-INF") {
      variant_line = &line;
    } else if (line.tag.empty() && variant_line != nullptr) {
      const std::string_view bandwidth = variant_line->get_attribute("BANDWIDTH");
      (is_audio_only(*variant_line) ? audio_variants : variants)
          .push_back({std::string{line.value},
                      {variant_line->parse_integer(bandwidth.substr(0, bandwidth.find('.')))}});
      variant_line = nullptr;
    } else if (line.tag == "#EXT-X-MEDIA") {
      const std::string_view type = line.get_attribute("TYPE");
      const std::optional<std::string_view> uri = line.find_attribute("URI");
      if (!uri || (type != "AUDIO" && type != "SUBTITLES") || !uris.emplace(*uri).second) continue;
      (type == "AUDIO" ? playlist.audio_uris : playlist.subtitle_uris).emplace_back(*uri);
    }
  }
  if (variants.empty()) variants = std::move(audio_variants);
  std::map<std::string, std::size_t> indices;
  for (HlsVariant& variant : variants) {
    if (!uris.contains(variant.uri))
      variant.listed_index = indices.emplace(variant.uri, indices.size()).first->second;
  }
  std::ranges::stable_sort(variants, std::greater{}, &HlsVariant::bandwidth);
  for (HlsVariant& variant : variants) {
    if (uris.insert(variant.uri).second) playlist.variants.push_back(std::move(variant));
  }
  if (playlist.variants.empty())
    throw SourceError{"the playlist has no #EXT-X-STREAM-INF with video"};
  if (uris.size() > max_source_track_count) {
    throw SourceError{"the playlist has {} tracks: expected at most {}", uris.size(),
                      max_source_track_count};
  }
  return playlist;
}

MediaPlaylist parse_media_playlist(std::string_view text) {
  MediaPlaylist playlist;
  HlsSegment segment;
  HlsResource previous_segment;
  HlsResource previous_part;
  std::optional<std::string_view> range;
  bool is_gap = false;
  std::string_view date;  // The last one, and the duration of the segments since.
  Duration date_offset{};
  for (const Line& line : split_lines(text)) {
    if (read_playlist_tag(line, playlist)) continue;
    if (line.tag.empty()) {
      previous_segment =
          line.parse_resource(line.value, std::exchange(range, {}), previous_segment);
      previous_segment.is_gap = std::exchange(is_gap, false);
      segment.resource = previous_segment;
      date_offset += segment.duration;
      playlist.segments.push_back(std::exchange(segment, {.map_index = segment.map_index}));
    } else if (line.tag == "#EXTINF") {
      segment.duration = line.parse_duration(line.value);
    } else if (line.tag == "#EXT-X-PROGRAM-DATE-TIME") {
      date = line.value;
      date_offset = 0s;
    } else if (line.tag == "#EXT-X-BYTERANGE") {
      range = line.value;
    } else if (line.tag == "#EXT-X-GAP") {
      is_gap = true;
    } else if (line.tag == "#EXT-X-MAP") {
      segment.map_index = playlist.maps.size();
      playlist.maps.push_back(
          line.parse_resource(line.get_attribute("URI"), line.find_attribute("BYTERANGE"), {}));
    } else if (line.tag == "#EXT-X-PART") {
      previous_part = line.parse_resource(line.get_attribute("URI"),
                                          line.find_attribute("BYTERANGE"), previous_part);
      previous_part.is_gap = line.find_attribute("GAP") == "YES";
      segment.parts.push_back(previous_part);
    } else if (line.tag == "#EXT-X-DEFINE" || line.tag == "#EXT-X-SKIP") {
      throw SourceError{"line {}: {} is not supported", line.number, line.tag};
    }
  }
  if (playlist.target_duration == 0s)
    throw SourceError{"the media playlist has no #EXT-X-TARGETDURATION"};
  playlist.segments.push_back(std::move(segment));
  if (const auto time = parse_date_time(date)) playlist.end_date = *time + date_offset;
  return playlist;
}

}  // namespace fogrelay::cmaf_ingest
