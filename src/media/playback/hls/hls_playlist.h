// The segments and parts of Low-Latency HLS media playlists (RFC 8216, second edition).
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "drivers/http/output_queue.h"
#include "media/containers/ts/ts_packet.h"
#include "media/playback/hls/date_ranges.h"

namespace fogrelay::playback {

// The directory of a rendition's resources below /hls/, with a final slash unless it is empty.
using RenditionName = std::string;
inline constexpr const char* main_rendition = "";
// "audio1_spa/" means "audio1/", unless only other indexes of `languages` have "spa": then it means
// the first of those. A name without a language means itself.
[[nodiscard]] RenditionName resolve_rendition(const RenditionName& name,
                                              const std::vector<std::string>& languages = {});
// Of the segment with index 0. hls.js 1.7.5 reloads the parts of media sequence number 0 in a loop:
// see journal/page-recovery.md.
inline constexpr std::uint64_t first_media_sequence = 1;

// A variant that a part lacks equals the preceding one.
enum class MediaVariant : std::uint8_t {
  normal,
  strict,  // For a decoder that stops at its first error.
  start,   // For such a decoder if it starts in this segment.
};

struct HlsPart {
  std::map<RenditionName, std::map<MediaVariant, http::SharedBytes>> bytes;
  std::int64_t duration = 0;  // In ticks.
  std::int64_t frame_count = 0;
  bool is_independent = false;
  bool is_open_gop = false;
  Duration capture_time{};  // Of its first frame.
};

// Of the retained segments of the main rendition.
struct PlaylistStatistics {
  std::int64_t peak_bits_per_second = 0;
  std::int64_t mean_bits_per_second = 0;
  double frame_rate = 0;  // The highest of a segment.
  bool are_segments_independent = true;
};

// All renditions have the same segments and parts. The resources of each are init/<index>.mp4,
// segment/<index>.m4s and part/<index>.m4s. Part indices count across segments, so the preload hint
// is right wherever a segment ends. Wall times are times since the Unix epoch.
class HlsPlaylist {
 public:
  using Initializations = std::map<RenditionName, http::SharedBytes>;

  // With `follows_grid`, only the caller ends and numbers segments, and the name of a resource does
  // not depend on when the playlist started.
  explicit HlsPlaylist(bool follows_grid = false);

  // Ends the current segment. The next one starts a discontinuity and has these renditions. With a
  // grid, `content_hash` names them. `languages` has one entry for each audio track.
  void start_period(Initializations initializations, std::uint64_t content_hash = 0,
                    std::vector<std::string> languages = {});
  // The first part after end_segment() or start_period() starts a segment. So does one that would
  // break a duration rule in the current one.
  void add_part(HlsPart part, Duration start_wall_time);
  [[nodiscard]] DateRanges& get_date_ranges() { return date_ranges_; }
  void end_segment();
  // Ends a segment that another playlist of the grid may continue. The parts that `add_last_parts`
  // adds are named by their content, the segment is segment/<index>_<tag>.m4s, and the hinted part
  // is never added.
  void truncate_segment(const std::function<void()>& add_last_parts);
  // If a number does not continue the playlist, the earlier segments are no longer listed. Call it
  // between segments, after any start_period(). `index` must exceed that of the last segment.
  // With a `name_tag`, the segment is segment/<index>_<tag>.m4s, and its parts have the tag too.
  void number_next_segment(std::uint64_t index, std::uint64_t discontinuity_sequence,
                           std::uint64_t name_tag = 0);
  void end_playlist();
  // Ends the current segment, and lists only later ones.
  void unlist_segments();

  // True if the latest complete segment, and any later one, has `rendition`.
  [[nodiscard]] bool has_rendition(const RenditionName& rendition) const;
  // Requires has_rendition(rendition). `uri_prefix` leads to the rendition's directory.
  [[nodiscard]] std::string format_playlist(const RenditionName& rendition,
                                            std::string_view uri_prefix) const;
  // For the other playlists of a ladder, which reach this one at `uri`. Requires a part.
  [[nodiscard]] std::string format_rendition_report(std::string_view uri) const;
  // Until this call, the target durations follow the longest segment and the frame rate. Call it
  // before a client gets a playlist, because clients must not see them change.
  void fix_target_durations() { are_targets_fixed_ = true; }
  // In ticks.
  [[nodiscard]] std::int64_t get_part_target() const { return part_target_; }
  [[nodiscard]] PlaylistStatistics get_statistics() const;
  // In seconds.
  [[nodiscard]] std::int64_t get_target_duration() const { return target_duration_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] bool has_complete_segment() const {
    return complete_segment_count_ > first_listed_index_;
  }
  // The index of the next part.
  [[nodiscard]] std::uint64_t get_part_count() const { return part_count_; }
  // The sequence number in the MP4 fragment of the next part.
  [[nodiscard]] std::uint64_t get_next_fragment_number() const;
  // True for the hinted part, and for what another packager that is slightly ahead can have listed.
  [[nodiscard]] bool is_part_expected(std::uint64_t part_index) const;
  [[nodiscard]] bool is_segment_expected(std::uint64_t segment_index) const;
  // True if the playlist has reached that part of the segment, or without one, the segment's end.
  [[nodiscard]] bool has_reached(std::uint64_t segment_index,
                                 std::optional<std::uint64_t> part_offset) const;
  // True if that position is further ahead than a blocking request may wait for.
  [[nodiscard]] bool is_too_far_ahead(std::uint64_t segment_index, std::uint64_t part_offset) const;

  // Each returns no block if the resource does not exist yet, or no longer exists.
  [[nodiscard]] std::vector<http::SharedBytes> find_initialization(
      const RenditionName& rendition, std::uint64_t period_index) const;
  [[nodiscard]] std::vector<http::SharedBytes> find_segment(
      const RenditionName& rendition, std::uint64_t segment_index, MediaVariant variant,
      std::optional<std::uint64_t> name_tag = std::nullopt) const;
  [[nodiscard]] std::vector<http::SharedBytes> find_part(const RenditionName& rendition,
                                                         std::uint64_t part_index,
                                                         MediaVariant variant) const;

 private:
  // Whole frames at all common rates fill the required 85% of it.
  static constexpr std::int64_t default_part_target = containers::ticks_per_second * 334 / 1000;

  struct Part : HlsPart {
    void append_block(std::vector<http::SharedBytes>& blocks, const RenditionName& rendition,
                      MediaVariant variant) const;

    std::uint64_t index;
  };
  struct Segment {
    std::uint64_t index;
    std::uint64_t period_index;
    std::uint64_t discontinuity_sequence;
    std::shared_ptr<const Initializations> initializations;
    std::vector<std::string> languages;
    std::int64_t start_time;  // The duration of all earlier segments, in ticks.
    std::int64_t end_time;
    Duration wall_time;
    std::vector<Part> parts;
    // The end of the playlist from which it is no longer available. Set once it is unlisted.
    std::optional<std::int64_t> expiry_time;
    std::optional<std::uint64_t> name_tag;  // Set if other playlists can have other media.
  };

  [[nodiscard]] bool can_extend_segment(std::int64_t duration_ticks) const;
  [[nodiscard]] bool is_older_than(const Segment& segment, std::int64_t reference_time,
                                   std::int64_t target_duration_count) const;
  [[nodiscard]] bool is_outside_window(const Segment& segment) const;
  [[nodiscard]] std::string format_origin_times(std::uint64_t first_segment_index) const;
  void format_segment(std::string& text, const Segment& segment, std::string_view uri_prefix) const;

  bool follows_grid_;
  std::deque<Segment> segments_;
  std::shared_ptr<const Initializations> next_initializations_;
  std::vector<std::string> next_languages_;
  std::uint64_t next_period_index_ = 0;  // With a grid, a hash of the initializations.
  DateRanges date_ranges_;
  std::uint64_t complete_segment_count_ = 0;
  std::uint64_t first_listed_index_ = 0;
  std::uint64_t next_discontinuity_sequence_ = 0;
  std::uint64_t part_count_ = 0;
  std::uint64_t name_tag_ = 0;  // Of the latest numbered segment. Part indices are XORed with it.
  std::int64_t end_time_ = 0;
  std::int64_t complete_end_time_ = 0;  // Of the last complete segment.
  std::int64_t target_duration_ = 2;
  std::int64_t part_target_ = default_part_target;
  std::int64_t last_part_duration_ = 0;
  bool are_targets_fixed_ = false;
  bool is_segment_open_ = false;
  bool is_hint_void_ = true;  // Other playlists of the grid can have other media under its name.
  bool is_truncating_ = false;
  bool has_ended_ = false;
};

}  // namespace fogrelay::playback
