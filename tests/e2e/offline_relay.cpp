// Usage: offline_relay INPUT OUTPUT_DIRECTORY [FIRST_SKIPPED_BYTE END_OF_SKIPPED_BYTES]
//
// Passes a transport stream through the media code of the origin and the player, without a network
// or a clock. It writes stream.ts, hls/index.m3u8, and in the directory of each rendition, every
// version of media.m3u8 and one file <period>.<variant>.mp4 per period and variant. The file
// <segment>.start.mp4 has what a strict client receives if it starts at that segment.
// INPUT can be a comma-separated list of renditions: each keyframe then switches to the next one.
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "media/containers/splice/audio_overlap.h"
#include "media/containers/splice/rendition_splicer.h"
#include "media/containers/splice/whole_frame_cursor.h"
#include "media/ingest/input_pipeline.h"
#include "media/playback/hls/hls_service.h"
#include "roles/origin/chunker.h"
#include "unit/media/playback/recording_responder.h"

namespace fogrelay {
namespace {

class OutputRecorder {
 public:
  void add_chunk(const PlayedChunk& chunk, bool follows_skip) {
    if (follows_skip) cursor_.handle_skip();
    append_to_file("stream.ts", to_string_view(cursor_.select_bytes({}, chunk)));
    source_.add_chunk({}, 1800000000s, playback::OwnedChunk(chunk, follows_skip));
    if (chunk.random_access_offset || ++chunk_count_ % 16 == 0) download_renditions();
  }

  void finish_recording() {
    append_to_file("stream.ts", to_string_view(cursor_.take_held_bytes()));
    source_.handle_timeout(TimePoint{10s});
    download_renditions();
    append_to_file("hls/index.m3u8", fetch_resource("hls/index.m3u8"));
  }

 private:
  static void append_to_file(const std::string& path, std::string_view content) {
    std::filesystem::create_directories(std::filesystem::absolute(path).parent_path());
    std::ofstream(path, std::ios::app) << content;
  }

  std::string fetch_resource(const std::string& path, const std::string& variant = "normal") {
    const auto responder = std::make_shared<playback::RecordingResponder>();
    service_.handle_media_request({}, path.substr(std::strlen("hls/")), {.query = {{variant, ""}}},
                                  responder);
    return responder->response && responder->response->status == 200 ? responder->get_body() : "";
  }

  void download_renditions() {
    for (const std::string directory :
         {"hls/", "hls/video/", "hls/audio0/", "hls/audio1/", "hls/audio2/"}) {
      std::istringstream playlist(fetch_resource(directory + "media.m3u8"));
      append_to_file(directory + "media.m3u8", playlist.str());
      std::string map_uri;
      for (std::string line; std::getline(playlist, line);) {
        if (line.starts_with("#EXT-X-MAP")) {
          map_uri = line.substr(line.find('"') + 1);
          map_uri.pop_back();
        } else if (!line.starts_with('#') && segment_paths_.insert(directory + line).second) {
          download_segment(directory, map_uri, line);
        }
      }
    }
  }

  void download_segment(const std::string& directory, const std::string& map_uri,
                        const std::string& uri) {
    const auto get_index = [](const std::string& name) {
      return std::stoi(name.substr(name.find('/') + 1));
    };
    const auto append_segment = [&](int index, const char* suffix, const char* variant) {
      const std::string path = fmt::format("{}{:03}.{}.mp4", directory, index, suffix);
      if (!std::filesystem::exists(path)) append_to_file(path, fetch_resource(directory + map_uri));
      append_to_file(path, fetch_resource(directory + uri, variant));
    };
    append_segment(get_index(map_uri), "normal", "normal");
    append_segment(get_index(map_uri), "strict", "strict");
    append_segment(get_index(uri), "start", "start");
    for (int index = std::max(get_index(uri) - 2, 0); index < get_index(uri); ++index) {
      append_segment(index, "start", "strict");
    }
  }

  containers::WholeFrameCursor cursor_;
  playback::FrameSource source_;
  playback::HlsService service_{source_};
  std::set<std::string> segment_paths_;
  std::size_t chunk_count_ = 0;
};

struct InputRun : OwnedInputData {
  std::size_t offset;
  std::vector<origin::ChunkDraft> chunks;
};
using KeyframeInterval = std::vector<InputRun>;

// The first interval has the runs before the first keyframe.
std::vector<KeyframeInterval> scan_file(const std::string& path) {
  std::ostringstream content;
  content << std::ifstream(path).rdbuf();
  std::vector<KeyframeInterval> intervals(1);
  std::size_t offset = 0;
  ingest::InputPipeline pipeline([&](const InputData& input) {
    if (input.is_random_access) intervals.emplace_back();
    intervals.back().push_back({OwnedInputData(input), offset});
  });
  constexpr std::size_t datagram_size = 7 * containers::ts_packet_size;
  for (; offset < content.view().size(); offset += datagram_size) {
    pipeline.add_bytes({}, "file", to_byte_view(content.view().substr(offset, datagram_size)));
  }
  pipeline.remove_sender("file");
  return intervals;
}

void extend_preambles(std::vector<std::vector<KeyframeInterval>>& renditions) {
  containers::AudioOverlap overlap(origin::get_max_unpacked_preamble_size({}));
  const auto process_run = [&](std::size_t id, InputRun& run) {
    run.preamble = OwnedInputData(overlap.extend_preamble(id, run.get_view())).preamble;
  };
  // As from one encoder, the renditions reach each keyframe together.
  for (std::size_t index = 0; index < renditions[0].size(); ++index) {
    for (const bool is_keyframe : {true, false}) {
      for (std::size_t id = 0; id < renditions.size(); ++id) {
        for (InputRun& run : renditions[id].at(index)) {
          if (run.fields.is_random_access == is_keyframe) process_run(id, run);
        }
      }
    }
  }
}

// Each run ends a chunk, as if the input paused after it.
void cut_chunks(std::vector<KeyframeInterval>& rendition) {
  const Settings settings;
  origin::Chunker chunker(settings, containers::ts_packet_size, 1, settings.max_chunk_duration);
  chunker.set_contiguous(true);
  for (KeyframeInterval& interval : rendition) {
    for (InputRun& run : interval) {
      const auto add_chunk = [&](const origin::ChunkDraft& draft) { run.chunks.push_back(draft); };
      chunker.add_input({}, run.get_view(), add_chunk);
      chunker.handle_timeout(TimePoint{settings.max_chunk_duration}, add_chunk);
    }
  }
}

}  // namespace
}  // namespace fogrelay

int main(int argument_count, char** arguments) {
  using namespace fogrelay;
  std::vector<std::vector<KeyframeInterval>> renditions;
  std::istringstream paths(arguments[1]);
  for (std::string path; std::getline(paths, path, ',');) renditions.push_back(scan_file(path));
  if (renditions.size() > 1) extend_preambles(renditions);
  std::ranges::for_each(renditions, cut_chunks);
  std::filesystem::current_path(arguments[2]);
  const std::size_t skip_start = argument_count > 4 ? std::stoul(arguments[3]) : 0;
  const std::size_t skip_end = argument_count > 4 ? std::stoul(arguments[4]) : 0;

  OutputRecorder recorder;
  bool follows_skip = false;
  containers::RenditionSplicer splicer([&](const PlayedChunk& chunk) {
    recorder.add_chunk(chunk, !chunk.precedes_skip && std::exchange(follows_skip, false));
  });
  for (std::size_t index = 0; index < renditions[0].size(); ++index) {
    const TrackId track_id{
        static_cast<std::uint16_t>((std::max(index, 1UL) - 1) % renditions.size())};
    for (const InputRun& run : renditions[track_id.value].at(index)) {
      for (const origin::ChunkDraft& chunk : run.chunks) {
        if (run.offset >= skip_start && run.offset < skip_end && track_id == TrackId{}) {
          splicer.handle_skip(chunk.sequence);
          follows_skip = true;
          continue;
        }
        splicer.add_chunk({.sequence = chunk.sequence,
                           .payload = chunk.payload,
                           .random_access_offset = chunk.random_access_offset,
                           .preamble = chunk.preamble,
                           .is_discontinuity = chunk.is_discontinuity,
                           .track_id = track_id,
                           .can_switch = renditions.size() > 1,
                           .frame_end_mask = chunk.frame_end_mask});
      }
    }
  }
  splicer.flush_packets();
  recorder.finish_recording();
}
