// Feeds arbitrary packets to the demuxer, the timeline and the HLS packager, which must survive
// whatever an encoder sends. The timeline's output must be continuous.
#include <spdlog/spdlog.h>

#include "media/playback/frame_source.h"
#include "media/playback/hls/hls_packager.h"

namespace fogrelay {
namespace {

struct ContinuityChecker final : containers::FrameSink {
  void start_period(const containers::TrackSet& /*tracks*/) override { end_time.reset(); }
  void add_frames(const containers::FrameGroup& group) override {
    const containers::VideoFrame& frame = group.video;
    const bool is_continuous = end_time ? frame.dts == end_time : frame.is_keyframe;
    if (!is_continuous || frame.duration <= 0 || frame.pts < frame.dts) std::abort();
    end_time = frame.dts + frame.duration;
  }
  std::optional<std::int64_t> end_time;
};

}  // namespace
}  // namespace fogrelay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  spdlog::set_level(spdlog::level::off);
  playback::HlsPlaylist playlist;
  playback::HlsPackager packager(playlist);
  ContinuityChecker checker;
  playback::FrameSource source;
  source.add_sink(checker);
  source.add_sink(packager);
  source.add_chunk(
      {}, {}, playback::OwnedChunk({.payload = {data, size}, .random_access_offset = 0}, false));
  source.handle_timeout(TimePoint{10s});
  if (playlist.has_rendition(playback::main_rendition)) {
    std::ignore = playlist.format_playlist(playback::main_rendition, "");
    std::ignore = playback::format_multivariant_playlist(
        {{playlist.get_statistics(), &packager.get_presentation(), ""}});
  }
  // In a stream, a checksum protects these sections.
  std::ignore = containers::parse_splice_cues({data, size});
  return 0;
}
