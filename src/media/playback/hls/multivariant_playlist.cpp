#include "media/playback/hls/multivariant_playlist.h"

#include <fmt/format.h>

namespace fogrelay::playback {
namespace {

constexpr const char* video_rendition = "video/";

RenditionName get_audio_rendition(std::size_t index) { return fmt::format("audio{}/", index); }

std::string format_audio_tag(const std::vector<containers::AudioTrack>& tracks, std::size_t index,
                             std::string_view group_id) {
  const containers::AudioTrack& track = tracks[index];
  std::string name = track.language.empty() ? "Audio" : track.language;
  if (track.is_description) name += " audio description";
  if (std::ranges::count_if(tracks, [&](const containers::AudioTrack& other) {
        return other.language == track.language && other.is_description == track.is_description;
      }) > 1) {
    name += fmt::format(" {}", index + 1);
  }
  return fmt::format(
      R"(#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="{}",NAME="{}",{}DEFAULT={},AUTOSELECT=YES,{}CHANNELS="{}")",
      group_id, name,
      track.language.empty() ? "" : fmt::format(R"(LANGUAGE="{}",)", track.language),
      index == 0 ? "YES" : "NO",
      track.is_description ? R"(CHARACTERISTICS="public.accessibility.describes-video",)" : "",
      track.config.get_channel_count());
}

// Each variant has its own groups, so that it plays if the input of another one stops.
std::string format_variant(const Variant& variant, std::string_view group_suffix) {
  const Presentation& presentation = *variant.presentation;
  const containers::TrackSet& tracks = presentation.tracks;
  std::string text;
  std::string attributes =
      fmt::format(R"(BANDWIDTH={},AVERAGE-BANDWIDTH={},CODECS="{}")", variant.peak_bits_per_second,
                  variant.mean_bits_per_second, remux::Mp4Fragmenter(tracks, {}).format_codecs());
  RenditionName rendition = main_rendition;
  if (tracks.video) {
    attributes += fmt::format(",FRAME-RATE={:.3f},RESOLUTION={}x{}", variant.frame_rate,
                              tracks.video->format.width, tracks.video->format.height);
  }
  if (tracks.audio.size() > 1) {
    const std::string group_id = fmt::format("audio{}", group_suffix);
    for (std::size_t index = 0; index < tracks.audio.size(); ++index) {
      text += fmt::format("{},URI=\"{}{}media.m3u8\"\n",
                          format_audio_tag(tracks.audio, index, group_id), variant.uri_prefix,
                          presentation.get_listed_audio_rendition(index));
    }
    attributes += fmt::format(R"(,AUDIO="{}")", group_id);
    rendition = tracks.video ? video_rendition : presentation.get_listed_audio_rendition(0);
  }
  if (tracks.video && presentation.captions.any()) {
    for (std::size_t index = 0; index < containers::caption_service_names.size(); ++index) {
      if (presentation.captions[index]) {
        text += fmt::format(
            "#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=\"captions{1}\",NAME=\"{0}\","
            "INSTREAM-ID=\"{0}\"\n",
            containers::caption_service_names.at(index), group_suffix);
      }
    }
    attributes += fmt::format(R"(,CLOSED-CAPTIONS="captions{}")", group_suffix);
  }
  return fmt::format("{}#EXT-X-STREAM-INF:{}\n{}{}media.m3u8\n", text, attributes,
                     variant.uri_prefix, rendition);
}

}  // namespace

void Presentation::set_tracks(const containers::TrackSet& new_tracks) {
  tracks = new_tracks;
  max_audio_track_count = std::max(max_audio_track_count, tracks.audio.size());
}

std::map<RenditionName, remux::TrackSelection> Presentation::list_renditions() const {
  std::map<RenditionName, remux::TrackSelection> renditions{{main_rendition, {}}};
  if (max_audio_track_count <= 1) {
    return renditions;
  }
  if (tracks.video) {
    renditions[video_rendition] = {.audio_index = std::nullopt};
  }
  // A client never reloads the multivariant playlist. If its track is removed, it gets the first.
  for (std::size_t index = 0; index < max_audio_track_count && !tracks.audio.empty(); ++index) {
    renditions[get_audio_rendition(index)] = {
        .has_video = false, .audio_index = index < tracks.audio.size() ? index : 0};
  }
  return renditions;
}

std::map<RenditionName, remux::TrackSelection> Presentation::list_current_renditions() const {
  return Presentation{tracks, tracks.audio.size()}.list_renditions();
}

RenditionName Presentation::get_listed_audio_rendition(std::size_t index) const {
  const std::string& language = tracks.audio.at(index).language;
  return names_languages && !language.empty() ? fmt::format("audio{}_{}/", index, language)
                                              : get_audio_rendition(index);
}

RenditionName find_rendition(std::string_view path) {
  RenditionName directory{path.substr(0, path.find('/') + 1)};
  for (std::size_t index = 0; index < containers::max_carried_audio_stream_count; ++index) {
    if (directory == get_audio_rendition(index) ||
        directory.starts_with(fmt::format("audio{}_", index))) {
      return directory;
    }
  }
  return path.starts_with(video_rendition) ? video_rendition : main_rendition;
}

std::string format_multivariant_playlist(const std::vector<Variant>& variants) {
  std::string text = "#EXTM3U\n#EXT-X-VERSION:7\n";
  if (std::ranges::all_of(variants, &Variant::are_segments_independent)) {
    text += "#EXT-X-INDEPENDENT-SEGMENTS\n";
  }
  for (std::size_t index = 0; index < variants.size(); ++index) {
    text += format_variant(variants[index], index == 0 ? "" : std::to_string(index));
  }
  return text;
}

}  // namespace fogrelay::playback
