// Sends one MP4 fragment per frame to any number of HTTP readers.
#pragma once

#include "drivers/http/http_server.h"
#include "media/containers/timeline/strict_decoder_filter.h"
#include "media/remux/mp4_fragmenter.h"

namespace fogrelay::playback {

// Runs on the HTTP server's thread. A response starts at the latest keyframe, and ends if its
// reader falls behind. A `free` box with a JSON object precedes each fragment and initialization
// section:
//   size            of the fragment or section, in bytes
//   time_s          the decoding time of its last frame
//   origin_time_ms  when that frame reached the origin, since the Unix epoch
//   tracks          {codecs, has_video, has_audio}, only for an initialization section
class FragmentBroadcaster final : public containers::FrameSink {
 public:
  // An `audio_index` that the stream lacks selects the first audio track.
  void add_reader(std::shared_ptr<http::HttpStream> stream, std::size_t audio_index);
  [[nodiscard]] bool has_readers() const;
  // Passes the current period to `sink`, from its latest keyframe.
  void replay_frames(containers::FrameSink& sink) const;

  void start_period(const containers::TrackSet& tracks) override;
  void add_frames(const containers::FrameGroup& group) override;
  void flush_frames() override { recent_groups_.clear(); }

 private:
  struct Reader {
    std::shared_ptr<http::HttpStream> stream;
    std::size_t audio_index;
    std::optional<containers::TrackSet> tracks;             // Of its last initialization section.
    std::optional<containers::StrictDecoderFilter> filter;  // Unset while it waits for a keyframe.
    std::uint64_t fragment_count = 0;
  };

  void send_groups(Reader& reader, std::vector<containers::FrameGroup> groups) const;
  [[nodiscard]] Bytes write_groups(Reader& reader, std::span<containers::FrameGroup> groups) const;

  containers::TrackSet tracks_;
  std::vector<Reader> readers_;
  std::vector<containers::FrameGroup> recent_groups_;  // Empty, or from the latest keyframe.
  std::size_t recent_size_ = 0;
};

}  // namespace fogrelay::playback
