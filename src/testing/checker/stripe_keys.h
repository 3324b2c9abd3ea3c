// Identifies a player's stripe packets by their tags. A header names neither the session nor, if it
// is short, the epoch, but the tag depends on both.
#pragma once

#include <vector>

#include "testing/checker/run_description.h"
#include "wire/stripe_packet.h"

namespace fogrelay::checker {

// The highest known sequence number of each epoch of one track.
class EpochReferences {
 public:
  void add_sequence(SequenceNumber sequence);
  [[nodiscard]] const std::vector<SequenceNumber>& get_sequences() const { return sequences_; }

 private:
  std::vector<SequenceNumber> sequences_;
};

// What the checker assumes about a stripe packet before it has read the tag.
struct StripeEstimate {
  TrackId track;
  SequenceNumber sequence;
  const EpochReferences& references;
};

// The keys that one node's present session has had, including those that it has discarded.
class StripeKeys {
 public:
  void add_key(NodeIndex sender, const Key128& key) { keys_.push_back({sender, key}); }
  // The keys so far belong to another account, match or process.
  void end_session();
  // Returns nullopt if the session can authenticate `packet` in no known epoch. Returns
  // estimate.sequence if `sender` has never had a key.
  [[nodiscard]] std::optional<SequenceNumber> find_sequence(NodeIndex sender,
                                                            const StripePacket& packet,
                                                            const StripeEstimate& estimate) const;

 private:
  struct SenderKey {
    NodeIndex sender = 0;
    Key128 key{};
  };
  std::vector<SenderKey> keys_;
  std::vector<NodeIndex> earlier_senders_;
};

}  // namespace fogrelay::checker
