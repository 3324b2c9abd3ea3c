// A set of sequence numbers, held as ranges.
#pragma once

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>

#include "protocol/origin_messages.h"

namespace fogrelay {

using SequenceInterval = boost::icl::right_open_interval<std::uint64_t>;
using SequenceSet = boost::icl::interval_set<std::uint64_t, std::less, SequenceInterval>;

inline SequenceSet to_sequence_set(const std::vector<SequenceRange>& ranges) {
  SequenceSet set;
  for (const SequenceRange& range : ranges) {
    set += SequenceInterval{range.first.value, range.first.value + range.count};
  }
  return set;
}

inline bool contains_sequence(const std::vector<SequenceRange>& ranges, SequenceNumber sequence) {
  return std::ranges::any_of(ranges, [&](const SequenceRange& range) {
    return sequence.value - range.first.value < range.count;
  });
}

}  // namespace fogrelay
