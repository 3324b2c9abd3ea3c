// Selects the site that keeps an account's limits for the whole cluster.
#pragma once

#include <cstddef>
#include <cstdint>

namespace fogrelay::inline policy {

// An index into the cluster's sites, sorted by id. Rank 0 is the account's home, and each further
// rank takes over while those before it are silent. Account ids are hashes, so the load is even.
[[nodiscard]] constexpr std::size_t get_home_index(std::uint64_t account_id, std::size_t site_count,
                                                   std::size_t rank) {
  return static_cast<std::size_t>((account_id % site_count + rank) % site_count);
}

}  // namespace fogrelay::inline policy
