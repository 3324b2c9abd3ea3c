#include "apps/wasm_player/page_cues.h"

#include <utility>

#include "apps/wasm_player/page_host.h"

namespace fogrelay::wasm_player {
namespace {

double convert_to_seconds(std::int64_t ticks) { return to_seconds(containers::to_duration(ticks)); }

}  // namespace

void PageCues::add_frames(const containers::FrameGroup& group) {
  const containers::VideoFrame& frame = group.video;
  if (frame.caption_data.empty()) return;
  post_message({{"type", "captionData"},
                {"timeSeconds", convert_to_seconds(frame.pts)},
                {"nextDecodingSeconds", convert_to_seconds(frame.dts + frame.duration)}},
               frame.caption_data);
}

// Encoders repeat the section of a scheduled splice until its time.
void PageCues::add_cue(const containers::SpliceCue& cue) {
  const auto previous = std::exchange(last_cue_, cue);
  if (previous.section == cue.section && previous.pts == cue.pts) return;
  constexpr std::array kind_names{"out", "in", "other"};
  nlohmann::json detail{{"format", "scte35"},
                        {"timeSeconds", convert_to_seconds(cue.pts.value())},
                        {"kind", kind_names.at(static_cast<std::size_t>(cue.kind))},
                        {"eventId", cue.event_id}};
  if (cue.duration) detail["durationSeconds"] = convert_to_seconds(*cue.duration);
  post_message({{"type", "cue"}, {"detail", detail}}, cue.section);
}

void PageCues::add_metadata(const containers::TimedMetadata& metadata) {
  const nlohmann::json detail{{"format", "id3"},
                              {"timeSeconds", convert_to_seconds(metadata.pts.value())}};
  post_message({{"type", "cue"}, {"detail", detail}}, metadata.bytes);
}

}  // namespace fogrelay::wasm_player
