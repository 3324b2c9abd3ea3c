// The stripes of one track that a fog node's feed has lost.
#pragma once

#include <bitset>
#include <vector>

#include "base/stripes.h"
#include "wire/messages.h"

namespace fogrelay::fog {

// Without a stripe of the feed, every subscriber needs a repair. So the node repeats its request
// for as long as the chunk could be played.
class FeedGaps {
 public:
  // Forgets all gaps. The next chunk to expect follows `sequence`.
  void restart_feed(SequenceNumber sequence);
  // `held_indices` are the stripes that the node has asked for.
  // Returns true if the stripe has revealed a gap.
  bool add_stripe(TimePoint now, SequenceNumber sequence, std::uint8_t stripe_index,
                  ByteView held_indices);
  struct RequestLimits {
    TimePoint retry_time;
    std::int64_t max_distance = 0;  // From the highest chunk. Older gaps are forgotten.
    std::size_t max_count = 0;
  };
  // Returns the requests that are due, for FeedUpdate::missing_stripes.
  [[nodiscard]] std::vector<StripeRequest> take_requests(TimePoint now, ByteView held_indices,
                                                         const RequestLimits& limits);

  [[nodiscard]] SequenceNumber get_highest_sequence() const { return highest_.sequence; }
  // When the next request is due.
  [[nodiscard]] TimePoint get_due_time() const;

 private:
  struct ChunkArrivals {
    SequenceNumber sequence;
    std::bitset<stripe_index_count> indices;
    TimePoint due_time;

    [[nodiscard]] StripeMask get_missing_mask(ByteView held_indices) const;
  };

  ChunkArrivals highest_;
  std::vector<ChunkArrivals> gaps_;  // By sequence number.
};

}  // namespace fogrelay::fog
