#include "media/remux/mp4_fragmenter.h"

#include <fmt/format.h>

#include "media/containers/mp4/codec_string.h"
#include "media/remux/mp4_fragment.h"
#include "media/remux/mp4_initialization.h"

namespace fogrelay::remux {

using containers::FrameGroup;

Mp4Fragmenter::Mp4Fragmenter(const containers::TrackSet& tracks, TrackSelection selection)
    : video_(selection.has_video ? tracks.video : std::nullopt),
      audio_index_(selection.audio_index.value_or(tracks.audio.size())) {
  if (audio_index_ < tracks.audio.size()) audio_ = tracks.audio[audio_index_];
}

Bytes Mp4Fragmenter::write_initialization() const {
  return write_mp4_initialization(video_, audio_ ? std::optional{audio_->config} : std::nullopt);
}

Bytes Mp4Fragmenter::write_fragment(std::span<const FrameGroup> groups,
                                    std::uint64_t fragment_index) const {
  Mp4Fragment fragment;
  for (auto group = groups.begin(); group != groups.end(); ++group) {
    if (video_ && !group->video.bytes.empty()) {
      // The samples of a fragment are contiguous, so a frame lasts until the next picture.
      const auto next = std::find_if(group + 1, groups.end(), [](const FrameGroup& later_group) {
        return !later_group.video.bytes.empty();
      });
      if (next == group + 1 || next == groups.end()) {
        fragment.add_video_frame(group->video);
      } else {
        containers::VideoFrame frame = group->video;
        frame.duration = next->video.dts - frame.dts;
        fragment.add_video_frame(frame);
      }
    }
    if (!audio_) continue;
    for (const containers::AudioFrame& frame : group->audio.at(audio_index_))
      fragment.add_audio_frame(frame, audio_->config.get_frame_sample_count());
  }
  return fragment.is_empty() ? Bytes{}
                             : fragment.take_boxes(static_cast<std::uint32_t>(fragment_index + 1));
}

std::string Mp4Fragmenter::format_codecs() const {
  std::vector<std::string> codecs;
  if (video_)
    codecs.push_back(containers::format_video_codec(video_->format.codec, video_->parameter_sets));
  if (audio_) codecs.push_back(format_audio_codec(audio_->config));
  return fmt::to_string(fmt::join(codecs, ","));
}

}  // namespace fogrelay::remux
