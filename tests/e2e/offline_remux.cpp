// Usage: offline_remux AUDIO_INDEX [DECODABLE_AUDIO_CODEC...] <INPUT >OUTPUT
//
// Converts a transport stream to MP4 with the browser player's media code. The first line of
// standard error has the MIME type of each initialization segment that precedes the end of the
// input.
#include <iostream>
#include <sstream>

#include "apps/wasm_player/decodable_audio.h"
#include "media/containers/timeline/timeline.h"
#include "media/remux/segment_writer.h"

int main(int argument_count, char** arguments) {
  using namespace fogrelay;
  wasm_player::set_decodable_audio({arguments + 2, arguments + argument_count});
  remux::SegmentWriter writer([](const remux::MediaSegment& segment) {
    std::cout << to_string_view(segment.bytes);
    std::cerr << segment.mime_type;
  });
  writer.select_audio_track(std::stoul(arguments[1]));
  containers::Timeline timeline(writer);
  std::ostringstream input;
  input << std::cin.rdbuf();
  containers::TsDemuxer(timeline).demux_packets(to_byte_view(input.view()));
  std::cerr << '\n';
  timeline.flush_frames();
}
