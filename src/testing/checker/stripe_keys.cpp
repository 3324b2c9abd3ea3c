#include "testing/checker/stripe_keys.h"

#include <algorithm>

namespace fogrelay::checker {

void EpochReferences::add_sequence(SequenceNumber sequence) {
  if (!sequence.is_set()) return;
  const auto entry =
      std::ranges::find(sequences_, sequence.get_epoch(), &SequenceNumber::get_epoch);
  if (entry == sequences_.end()) return sequences_.push_back(sequence);
  *entry = std::max(*entry, sequence);
}

void StripeKeys::end_session() {
  for (const auto& [sender, key] : keys_) {
    if (std::ranges::count(earlier_senders_, sender) == 0) earlier_senders_.push_back(sender);
  }
  keys_.clear();
}

std::optional<SequenceNumber> StripeKeys::find_sequence(NodeIndex sender,
                                                        const StripePacket& packet,
                                                        const StripeEstimate& estimate) const {
  const std::vector<SequenceNumber>& references = estimate.references.get_sequences();
  const bool is_earlier_sender = std::ranges::count(earlier_senders_, sender) > 0;
  // In a large run, this saves the hash of nearly every packet.
  if (!is_earlier_sender && references.size() == 1 && estimate.sequence <= references.front())
    return estimate.sequence;
  bool has_key = is_earlier_sender;
  for (auto entry = keys_.rbegin(); entry != keys_.rend(); ++entry) {
    if (entry->sender != sender) continue;
    has_key = true;
    if (packet.has_valid_tag(entry->key, estimate.track, estimate.sequence))
      return estimate.sequence;
    for (const SequenceNumber reference : references) {
      const SequenceNumber sequence = packet.expand_sequence(reference);
      if (packet.has_valid_tag(entry->key, estimate.track, sequence)) return sequence;
    }
  }
  return has_key ? std::nullopt : std::optional{estimate.sequence};
}

}  // namespace fogrelay::checker
