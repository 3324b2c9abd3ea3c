// The streams and accounts that an edge refuses after a scheduler's verdict.
#pragma once

#include <map>

#include "wire/messages.h"

namespace fogrelay::edge {

// Without it, a modified player would connect again and present its lease.
class StreamBlocks {
 public:
  void add_verdict(TimePoint now, const StreamClaim& claim);
  // The verdict in force on the stream, or StreamVerdict::none.
  [[nodiscard]] StreamVerdict find_verdict(std::uint64_t viewer_id, std::uint64_t player_id) const;
  // Until then the stream gets stripes only from its home edge.
  [[nodiscard]] TimePoint get_throttle_end_time(std::uint64_t viewer_id,
                                                std::uint64_t player_id) const;
  // True if the account may start no further stream here.
  [[nodiscard]] bool blocks_admission(std::uint64_t viewer_id) const {
    return account_end_times_.contains(viewer_id);
  }
  void remove_expired(TimePoint now);

 private:
  struct Block {
    StreamVerdict verdict{};
    TimePoint end_time;
  };

  std::map<std::pair<std::uint64_t, std::uint64_t>, Block> blocks_;  // By viewer and player id.
  std::map<std::pair<std::uint64_t, std::uint64_t>, TimePoint> throttle_end_times_;
  std::map<std::uint64_t, TimePoint> account_end_times_;
};

}  // namespace fogrelay::edge
