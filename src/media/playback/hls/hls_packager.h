// Packages normalized frames into the parts and segments of an HLS playlist.
#pragma once

#include "media/containers/timeline/strict_decoder_filter.h"
#include "media/playback/hls/hls_playlist.h"
#include "media/playback/hls/multivariant_playlist.h"
#include "media/playback/hls/segment_grid.h"
#include "media/remux/mp4_fragmenter.h"

namespace fogrelay::playback {

class HlsPackager final : public containers::FrameSink {
 public:
  // Without `grid`, segments are as short as keyframes allow. Both must outlive *this.
  explicit HlsPackager(HlsPlaylist& playlist, SegmentGrid* grid = nullptr);

  void start_period(const containers::TrackSet& source_tracks) override;
  void add_frames(const containers::FrameGroup& source_group) override;
  void add_cue(const containers::SpliceCue& cue) override;
  void flush_frames() override;

  [[nodiscard]] const Presentation& get_presentation() const { return presentation_; }

 private:
  // The frames of the incomplete part, for a strict decoder.
  struct FilteredPart {
    void add_frames(containers::FrameGroup group);

    containers::StrictDecoderFilter filter;
    std::vector<containers::FrameGroup> groups;
    bool is_modified = false;
  };

  struct RenditionWriter {
    remux::Mp4Fragmenter fragmenter;
    std::vector<RenditionName> names;
  };

  [[nodiscard]] bool follow_grid(const containers::FrameGroup& group);
  [[nodiscard]] containers::FrameGroup shift_times(containers::FrameGroup group) const;
  void start_segment(const containers::FrameGroup& group);
  void reset_start_variant(const containers::FrameGroup& group);
  void end_segment();
  void end_part();
  [[nodiscard]] bool can_extend_part(std::int64_t duration) const;
  void extend_part(const containers::FrameGroup& group, std::int64_t duration);
  void divide_frames(const containers::FrameGroup& group);

  HlsPlaylist& playlist_;
  SegmentGrid* grid_;
  std::int64_t time_shift_ = 0;  // The time of the grid minus that of the frames, in ticks.
  Presentation presentation_;
  // By the selection's `has_video` and `audio_index`, since renditions can have the same media.
  std::map<std::pair<bool, std::optional<std::size_t>>, RenditionWriter> writers_;
  std::vector<containers::FrameGroup> groups_;  // Of the incomplete part.
  std::map<MediaVariant, FilteredPart> filtered_parts_;
  std::int64_t part_duration_ = 0;
  std::optional<std::int64_t> last_frame_duration_;
  std::int64_t segment_duration_ = 0;
  bool is_period_start_ = true;
  Duration capture_time_{};              // Of the latest frame.
  std::int64_t composition_offset_ = 0;  // The PTS minus the DTS of the period's first frame.
  // The date of a part minus its first DTS. It never decreases.
  Duration wall_time_offset_{};
};

}  // namespace fogrelay::playback
