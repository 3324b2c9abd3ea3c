// The recent input of one track, from which a new leader continues its predecessor's last chunk.
//
// The origins' inputs share no offsets, so the position comes from a search for the payload of the
// last chunks. See journal/bugs/failover-loses-input.md.
#pragma once

#include <deque>

#include "roles/origin/input_shaper.h"
#include "roles/origin/origin.h"
#include "roles/origin/track_log.h"

namespace fogrelay::origin {

struct UnpublishedInput {
  std::vector<TimedInput> runs;
  bool is_contiguous = false;  // With the last chunk. If `runs` is empty, the next input is.
  Duration delay{};            // To add to the arrival times; see InputDelayLine.
};

class InputHistory {
 public:
  explicit InputHistory(const OriginConfig& config) : config_{config} {}  // Must outlive *this.

  void add_input(TimePoint now, const InputData& input);
  void clear_input() { runs_.clear(); }
  // Returns the input after `chain`, which is newest first, if that is within the backlog budget.
  // Otherwise, returns the input from a recent keyframe that arrived after the chain's end.
  // `origin_time` is that of chain.front(). If `allows_delay`, the time by which the previous
  // leader received the input later does not count against the budget.
  [[nodiscard]] UnpublishedInput continue_chain(TimePoint now, const std::vector<ChainLink>& chain,
                                                std::optional<TimePoint> origin_time,
                                                bool is_input_continuous, bool allows_delay);
  // The previous leader's input may have been ahead of this origin's. Removes the bytes of `input`
  // that the chain already has, or marks a discontinuity if they differ from it.
  [[nodiscard]] InputData remove_published_bytes(InputData input);

 private:
  struct ChainTail {
    Bytes bytes;
    std::size_t pattern_size = 0;  // This many bytes identify a position in the stream.
    std::size_t last_payload_size = 0;
  };

  [[nodiscard]] ChainTail read_chain_tail(const std::vector<ChainLink>& chain) const;
  // The offset in `runs_` at which the unpublished input starts. Sets published_bytes_.
  [[nodiscard]] std::optional<std::size_t> locate_chain_end(const ChainTail& tail);
  [[nodiscard]] std::vector<TimedInput> copy_runs(std::size_t offset) const;
  void append_normalized_bytes(Bytes& output, ByteView bytes) const;

  const OriginConfig& config_;
  std::deque<TimedInput> runs_;
  Bytes published_bytes_;  // Normalized. The end of the chain, which has yet to arrive as input.
  std::size_t received_size_ = 0;  // Of published_bytes_.
};

}  // namespace fogrelay::origin
