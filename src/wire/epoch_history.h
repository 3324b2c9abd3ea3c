// Where each recent epoch began, which tells the chunks that exist from those that never did.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "wire/origin_messages.h"

namespace fogrelay::inline wire {

class EpochHistory {
 public:
  void add_start(const EpochStart& start) {
    started_epochs_.insert(start.epoch);
    if (started_epochs_.size() > max_epoch_count) started_epochs_.erase(started_epochs_.begin());
    add_sequence(start.predecessor);
  }
  // Records that `sequence` exists, if it is set. A new leader that inherits none of an epoch's
  // last chunks names an earlier predecessor.
  void add_sequence(SequenceNumber sequence) {
    if (!sequence.is_set()) return;
    SequenceNumber& last_sequence = last_sequences_[sequence.get_epoch()];
    last_sequence = std::max(last_sequence, sequence);
    if (last_sequences_.size() > max_epoch_count) last_sequences_.erase(last_sequences_.begin());
  }
  // The highest known chunk of the epochs before `epoch`. It is not set if there is none.
  [[nodiscard]] SequenceNumber find_last_before(std::uint32_t epoch) const {
    const auto next = last_sequences_.lower_bound(epoch);
    return next == last_sequences_.begin() ? SequenceNumber{} : std::prev(next)->second;
  }
  [[nodiscard]] const std::map<std::uint32_t, SequenceNumber>& get_last_sequences() const {
    return last_sequences_;
  }
  // Returns the first `max_count` known starts after `epoch`, in order.
  [[nodiscard]] std::vector<EpochStart> list_starts_after(std::uint32_t epoch,
                                                          std::size_t max_count) const {
    std::vector<EpochStart> starts;
    for (auto entry = started_epochs_.upper_bound(epoch);
         entry != started_epochs_.end() && starts.size() < max_count; ++entry) {
      starts.push_back({*entry, find_last_before(*entry)});
    }
    return starts;
  }

 private:
  static constexpr std::size_t max_epoch_count = 1024;

  std::set<std::uint32_t> started_epochs_;
  std::map<std::uint32_t, SequenceNumber> last_sequences_;  // By epoch.
};

}  // namespace fogrelay::inline wire
