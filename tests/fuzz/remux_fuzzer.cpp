// Feeds arbitrary packets to the browser player's media code, which must survive whatever an
// encoder sends. The build links that player's codec back end.
#include "apps/wasm_player/decodable_audio.h"
#include "media/playback/frame_source.h"
#include "media/remux/segment_writer.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  wasm_player::set_decodable_audio({"mp3", "ac-3", "ec-3"});
  remux::SegmentWriter writer([](const remux::MediaSegment&) {});
  playback::FrameSource source;
  source.add_sink(writer);
  source.add_chunk(
      {}, {}, playback::OwnedChunk({.payload = {data, size}, .random_access_offset = 0}, false));
  source.handle_timeout(TimePoint{10s});
  return 0;
}
