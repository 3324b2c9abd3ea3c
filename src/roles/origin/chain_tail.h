// The last stored chunks of a track, and the position of their end in this origin's own input.
//
// The origins' inputs share no offsets. The bytes give an exact position. If they differ, the
// packets without timestamps give it, or else the media time gives an approximate one. See
// journal/origin-media-time.md.
#pragma once

#include <deque>
#include <ranges>

#include "roles/origin/input_shaper.h"
#include "roles/origin/origin.h"
#include "roles/origin/track_log.h"

namespace fogrelay::origin {

// MPEG-TS has a PCR in every interval of this length, so even a padded stream does not repeat.
inline constexpr Duration min_pattern_duration = 100ms;

// The previous leader may have received the input 4 s later or earlier, and not committed all of
// it.
[[nodiscard]] inline Duration get_max_chain_distance(const OriginConfig& config) {
  return 4s + config.cluster->settings.playout_deadline;
}

using RunRange = std::ranges::subrange<std::deque<SharedRun>::const_iterator>;

// The run with the byte at `offset`, or else the last one. `runs` is not empty.
[[nodiscard]] const TimedInput& get_run_at(const RunRange& runs, std::size_t offset);

struct InputPosition {
  std::size_t offset = 0;
  bool is_exact = false;  // The input at `offset` continues the chain's last byte.
};

class ChainTail {
 public:
  // `chain` is newest first, and `origin_time` is that of chain.front(). `config` must outlive
  // *this. A stall has left this origin's input `input_lag` behind the chain.
  ChainTail(const OriginConfig& config, const std::vector<ChainLink>& chain,
            std::optional<TimePoint> origin_time, Duration input_lag = {});

  // Where the input that the chain lacks starts in `runs`. Also calibrates covers_run.
  [[nodiscard]] std::optional<InputPosition> locate_end(const RunRange& runs);
  // True if the chain reaches the frame of `run`, by its media time.
  [[nodiscard]] bool covers_run(const TimedInput& run) const;
  // False if the chain is empty, or has input that was too late to send.
  [[nodiscard]] bool is_published() const { return is_published_; }
  [[nodiscard]] bool has_media_time() const { return !parts_.empty() && parts_.front().media_time; }
  [[nodiscard]] std::optional<TimePoint> get_origin_time() const { return origin_time_; }
  [[nodiscard]] std::size_t get_last_payload_size() const { return parts_.front().payload.size(); }

 private:
  struct Part {
    Bytes payload;  // Normalized.
    std::optional<MediaTime> media_time;
  };

  void append_normalized_bytes(Bytes& output, ByteView bytes) const;
  // The runs from the first to the last one whose media time is near that of pattern_.
  [[nodiscard]] RunRange find_nearby_runs(const RunRange& runs) const;
  [[nodiscard]] std::optional<InputPosition> search_runs(const RunRange& runs);
  // In these three, `input` has the normalized bytes of `runs`.
  [[nodiscard]] Duration measure_clock_offset(const RunRange& runs, ByteView input) const;
  [[nodiscard]] std::optional<std::size_t> match_damaged_pattern(const RunRange& runs,
                                                                 ByteView input) const;
  [[nodiscard]] std::optional<std::size_t> match_last_packets(const RunRange& runs,
                                                              ByteView input) const;
  // How much later the frame of `run` is than the last one of `part`.
  [[nodiscard]] std::optional<Duration> find_distance(const TimedInput& run,
                                                      const Part& part) const;

  const OriginConfig& config_;
  std::optional<TimePoint> origin_time_;
  std::vector<Part> parts_;  // One for each chunk since the last discontinuity, newest first.
  Bytes pattern_;            // The last bytes, which identify a position in the stream.
  std::size_t pattern_part_count_ = 0;
  bool is_published_ = false;
  Duration clock_offset_{};  // This origin's media time of a frame, minus the chain's.
};

}  // namespace fogrelay::origin
