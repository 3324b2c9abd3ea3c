// The segments and parts of a Low-Latency HLS media playlist (RFC 8216, second edition).
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "http/output_queue.h"
#include "media/ts/ts_packet.h"

namespace fogrelay {

// 334 ms: whole frames at all common rates fill the required 85% of it.
inline constexpr std::int64_t hls_part_target_ticks = ticks_per_second * 334 / 1000;

struct PartBytes {
  Bytes normal;
  Bytes start_variant;  // For a client that starts in this segment. Empty: the same as `normal`.
};

// The resources are hls/init/<index>.mp4, hls/segment/<index>.m4s and hls/part/<index>.m4s. Part
// indices count across segments, so the preload hint is right wherever a segment ends.
class HlsPlaylist {
 public:
  // Ends the current segment. The next one starts a discontinuity and uses `initialization`.
  void start_period(Bytes initialization);
  // `start_wall_time` is the time since the Unix epoch. The first part after end_segment() or
  // start_period() starts a segment. So does one that would break a duration rule in the current
  // one.
  void add_part(PartBytes bytes, std::int64_t duration_ticks, bool is_independent,
                Duration start_wall_time);
  void end_segment();

  [[nodiscard]] std::string format_playlist() const;
  // Until this call, the target duration follows the longest segment. Call it before a client gets
  // the playlist, because clients must not see it change.
  void fix_target_duration() { max_target_duration_ = target_duration_; }
  // In seconds.
  [[nodiscard]] std::int64_t get_target_duration() const { return target_duration_; }
  // The index of the incomplete segment, or of the next one.
  [[nodiscard]] std::uint64_t get_complete_segment_count() const { return complete_segment_count_; }
  [[nodiscard]] std::uint64_t get_part_count() const { return part_count_; }
  // True if the playlist has reached that part of the segment, or without one, the segment's end.
  [[nodiscard]] bool has_reached(std::uint64_t segment_index,
                                 std::optional<std::uint64_t> part_offset) const;
  // True if that position is further ahead than a blocking request may wait for.
  [[nodiscard]] bool is_too_far_ahead(std::uint64_t segment_index, std::uint64_t part_offset) const;

  // Each returns no block if the resource does not exist yet, or no longer exists.
  [[nodiscard]] std::vector<SharedBytes> find_initialization(std::uint64_t period_index) const;
  [[nodiscard]] std::vector<SharedBytes> find_segment(std::uint64_t segment_index,
                                                      bool is_start) const;
  [[nodiscard]] std::vector<SharedBytes> find_part(std::uint64_t part_index, bool is_start) const;

 private:
  struct Part {
    std::uint64_t index;
    SharedBytes bytes;
    SharedBytes start_bytes;
    std::int64_t duration;
    bool is_independent;
  };
  struct Segment {
    std::uint64_t index;
    std::uint64_t period_index;
    SharedBytes initialization;
    std::int64_t start_time;  // The duration of all earlier segments, in ticks.
    std::int64_t end_time;
    Duration wall_time;
    std::vector<Part> parts;
  };

  [[nodiscard]] bool can_extend_segment(std::int64_t duration_ticks) const;
  [[nodiscard]] bool is_older_than(const Segment& segment, std::int64_t reference_time,
                                   std::int64_t target_duration_count) const;
  void format_segment(std::string& text, const Segment& segment) const;

  std::deque<Segment> segments_;
  SharedBytes next_initialization_;
  std::uint64_t complete_segment_count_ = 0;
  std::uint64_t part_count_ = 0;
  std::int64_t end_time_ = 0;
  std::int64_t complete_end_time_ = 0;  // Of the last complete segment.
  std::int64_t target_duration_ = 2;
  std::int64_t max_target_duration_ = 10;  // Bounds memory.
  bool is_segment_open_ = false;
};

}  // namespace fogrelay
