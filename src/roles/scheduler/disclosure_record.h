// What a scheduler stores of an account that knows many fog nodes.
#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"

namespace fogrelay::scheduler {

inline constexpr std::size_t max_disclosure_record_count = 4096;

struct DisclosureRecord {
  std::uint64_t account_id = 0;
  Duration expiry{};  // Since the Unix epoch.
  std::vector<std::uint64_t> node_ids;
};

}  // namespace fogrelay::scheduler
