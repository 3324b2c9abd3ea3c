#include "media/ingest/browser_limits.h"

#include <fmt/format.h>

#include <set>

namespace fogrelay::ingest {
namespace {

using containers::Codec;
using containers::ElementaryStream;
using containers::StreamKind;

constexpr std::string_view conversion_command =
    "ffmpeg -i INPUT -map 0:v:0 -map '0:a?' -vf yadif=deint=interlaced -c:v libx264 -preset "
    "veryfast "
    "-tune zerolatency -pix_fmt yuv420p -g 50 -sc_threshold 0 -b:v 3600k -maxrate 3600k "
    "-bufsize 900k -c:a aac -ac 2 -f mpegts OUTPUT";

}  // namespace

std::vector<ElementaryStream> list_audio_without_aac(std::span<const ElementaryStream> streams) {
  std::vector<ElementaryStream> result;
  std::ranges::copy_if(streams, std::back_inserter(result), [streams](const auto& stream) {
    return stream.kind == StreamKind::audio &&
           std::ranges::none_of(streams, [&stream](const ElementaryStream& other) {
             return other.language == stream.language &&
                    (other.codec == Codec::aac || other.codec == Codec::aac_latm);
           });
  });
  return result;
}

std::vector<std::string> describe_browser_limits(std::span<const ElementaryStream> streams) {
  std::vector<std::string> sentences;
  std::set<std::string_view> convertible_names;
  std::set<std::string_view> other_names;
  for (const ElementaryStream& stream : list_audio_without_aac(streams)) {
    (stream.codec == Codec::other_audio ? other_names : convertible_names)
        .insert(stream.format_name);
  }
  if (!convertible_names.empty()) {
    sentences.push_back(
        fmt::format("Not every browser plays {}. Set add_aac_audio = true in origin.toml, or pass "
                    "--add-aac-audio to fogrelay up.",
                    fmt::join(convertible_names, " or ")));
  }
  if (!other_names.empty()) {
    sentences.push_back(fmt::format("No browser plays {}. Set the encoder to AAC.",
                                    fmt::join(other_names, " or ")));
  }
  const auto video = std::ranges::find(streams, StreamKind::video, &ElementaryStream::kind);
  if (video != streams.end() && video->codec != Codec::h264) {
    sentences.push_back(
        fmt::format("{} {}. This converts it: {}",
                    video->codec == Codec::hevc ? "Not every browser plays" : "No browser plays",
                    video->format_name, conversion_command));
  }
  return sentences;
}

}  // namespace fogrelay::ingest
