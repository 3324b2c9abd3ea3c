// Passes splice cues, ID3 tags and caption data to the page, with times on the media timeline.
#pragma once

#include <deque>

#include "media/containers/timeline/frame_sink.h"

namespace fogrelay::wasm_player {

class PageCues final : public containers::FrameSink {
 public:
  void start_period(const containers::TrackSet& /*tracks*/) override {}
  void add_frames(const containers::FrameGroup& group) override;
  void add_cue(const containers::SpliceCue& cue) override;
  void add_metadata(const containers::TimedMetadata& metadata) override;

 private:
  bool has_captions_ = false;
  std::deque<containers::SpliceCue> recent_cues_;
  std::deque<containers::TimedMetadata> recent_tags_;
};

}  // namespace fogrelay::wasm_player
