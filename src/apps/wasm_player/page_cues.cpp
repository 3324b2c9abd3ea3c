#include "apps/wasm_player/page_cues.h"

#include <algorithm>

#include "apps/wasm_player/page_host.h"

namespace fogrelay::wasm_player {
namespace {

constexpr std::size_t max_recent_cue_count = 64;
constexpr std::int64_t max_rendition_skew = containers::to_ticks(15ms);  // Of the same frame's PTS.

double convert_to_seconds(std::int64_t ticks) { return to_seconds(containers::to_duration(ticks)); }

}  // namespace

void PageCues::add_frames(const containers::FrameGroup& group) {
  const containers::VideoFrame& frame = group.video;
  // A frame without data extends the caption on screen.
  has_captions_ = has_captions_ || !frame.caption_data.empty();
  if (!has_captions_) return;
  post_message({{"type", "captionData"},
                {"isDiscontinuity", frame.is_discontinuity},
                {"timeSeconds", convert_to_seconds(frame.pts)},
                {"nextDecodingSeconds", convert_to_seconds(frame.dts + frame.duration)}},
               frame.caption_data);
}

// Encoders repeat the section of a scheduled splice until its time. The page gets a copy only
// if lost video has moved the splice to an earlier time.
void PageCues::add_cue(const containers::SpliceCue& cue) {
  const auto is_same_cue = [&cue](const containers::SpliceCue& other) {
    return is_same_event(cue, other) &&
           cue.pts.value() - other.pts.value() <=
               containers::to_ticks(containers::max_cue_repetition_distance);
  };
  const auto previous = std::ranges::find_if(recent_cues_, is_same_cue);
  const bool is_repetition = previous != recent_cues_.end() &&
                             previous->pts.value() - cue.pts.value() <= max_rendition_skew;
  std::erase_if(recent_cues_, is_same_cue);
  recent_cues_.push_back(cue);
  if (recent_cues_.size() > max_recent_cue_count) recent_cues_.pop_front();
  if (is_repetition) return;
  constexpr std::array kind_names{"out", "in", "other"};
  nlohmann::json detail{{"format", "scte35"},
                        {"timeSeconds", convert_to_seconds(cue.pts.value())},
                        {"kind", kind_names.at(static_cast<std::size_t>(cue.kind))},
                        {"eventId", cue.event_id}};
  if (cue.duration) detail["durationSeconds"] = convert_to_seconds(*cue.duration);
  post_message({{"type", "cue"}, {"detail", detail}}, cue.section);
}

// A tag can precede a keyframe in one rendition, and follow it in another.
void PageCues::add_metadata(const containers::TimedMetadata& metadata) {
  const auto is_same_tag = [&metadata](const containers::TimedMetadata& other) {
    return std::abs(other.pts.value() - metadata.pts.value()) <= max_rendition_skew &&
           other.bytes == metadata.bytes;
  };
  if (std::ranges::any_of(recent_tags_, is_same_tag)) return;
  recent_tags_.push_back(metadata);
  if (recent_tags_.size() > max_recent_cue_count) recent_tags_.pop_front();
  const nlohmann::json detail{{"format", "id3"},
                              {"timeSeconds", convert_to_seconds(metadata.pts.value())}};
  post_message({{"type", "cue"}, {"detail", detail}}, metadata.bytes);
}

}  // namespace fogrelay::wasm_player
