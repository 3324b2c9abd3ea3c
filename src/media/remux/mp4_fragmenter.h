// Writes normalized frames as fragmented MP4.
#pragma once

#include "media/containers/timeline/frame_sink.h"

namespace fogrelay::remux {

// A selected track that the TrackSet lacks is ignored.
struct TrackSelection {
  bool has_video = true;
  std::optional<std::size_t> audio_index = 0;
};

// Fragments do not depend on each other, so a reader can start at any keyframe.
class Mp4Fragmenter {
 public:
  // Selected video must be H.264 or HEVC.
  Mp4Fragmenter(const containers::TrackSet& tracks, TrackSelection selection);

  // Throws std::runtime_error if the video has no sequence parameter set.
  [[nodiscard]] Bytes write_initialization() const;
  // `fragment_index` must increase for a reader. Returns no bytes if no frame is selected.
  [[nodiscard]] Bytes write_fragment(std::span<const containers::FrameGroup> groups,
                                     std::uint64_t fragment_index) const;
  // The value of the `codecs` parameter (RFC 6381), such as "avc1.64001f,mp4a.40.2".
  [[nodiscard]] std::string format_codecs() const;

 private:
  std::optional<containers::VideoTrack> video_;
  std::optional<containers::AudioTrack> audio_;
  std::size_t audio_index_ = 0;
};

}  // namespace fogrelay::remux
