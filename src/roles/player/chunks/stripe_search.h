// Finds 20 intact stripes of a chunk that has failed verification, without the help of an edge.
#pragma once

#include <functional>
#include <map>

#include "roles/player/chunks/pending_chunk.h"

namespace fogrelay::player {

class StripeSearch {
 public:
  void add_corrupt_node(std::uint64_t node_id) { set_verdict(node_id, Verdict::corrupt); }
  // Calls `verify_stripes` with subsets of `stripes` until it returns true. The number of calls is
  // bounded.
  void search_subsets(const StripeBuffer& stripes,
                      const std::function<bool(const StripeBuffer&)>& verify_stripes);

 private:
  enum class Verdict : std::uint8_t { intact, unknown, corrupt };

  // Tries subsets with the stripes of the edges and of some fog nodes. Returns true if
  // `verify_stripes` has accepted one.
  [[nodiscard]] bool search_by_node(const StripeBuffer& stripes,
                                    const std::function<bool(const StripeBuffer&)>& verify_stripes);
  void set_verdict(std::uint64_t node_id, Verdict verdict);
  [[nodiscard]] Verdict get_verdict(std::uint64_t node_id) const;

  std::map<std::uint64_t, Verdict> verdicts_;  // The latest of each fog node.
};

}  // namespace fogrelay::player
