#include "roles/player/chunks/stripe_search.h"

#include <algorithm>
#include <random>
#include <unordered_set>

namespace fogrelay::player {
namespace {

constexpr std::size_t max_subset_count = 64;    // Each can cost one signature check.
constexpr std::size_t max_attempt_count = 256;  // Many orders of the nodes give the same subset.
constexpr std::size_t max_verdict_count = 256;

StripeBuffer copy_other_stripes(const StripeBuffer& stripes, std::uint8_t excluded_index) {
  StripeBuffer subset;
  subset.copy_stripes(stripes, std::nullopt);
  stripes.visit_fog_stripes([&](std::uint8_t index, ByteView data, std::uint64_t node_id) {
    if (index != excluded_index) subset.add_stripe(index, data, node_id);
  });
  return subset;
}

}  // namespace

void StripeSearch::search_subsets(const StripeBuffer& stripes,
                                  const std::function<bool(const StripeBuffer&)>& verify_stripes) {
  if (stripes.get_count() < data_stripe_count) return;
  if (const auto subset = stripes.select_consistent_stripes(); subset && verify_stripes(*subset))
    return;
  if (search_by_node(stripes, verify_stripes) || stripes.get_count() != data_stripe_count + 1)
    return;
  // The syndromes of 21 stripes locate no error, and a node may have sent both intact and corrupt
  // stripes. There are at most 21 subsets, so this search is exhaustive.
  bool is_verified = false;
  stripes.visit_fog_stripes([&](std::uint8_t index, ByteView /*data*/, std::uint64_t /*node_id*/) {
    if (is_verified) return;
    const StripeBuffer subset = copy_other_stripes(stripes, index);
    is_verified = subset.get_count() == data_stripe_count && verify_stripes(subset);
  });
}

bool StripeSearch::search_by_node(const StripeBuffer& stripes,
                                  const std::function<bool(const StripeBuffer&)>& verify_stripes) {
  std::vector<std::uint64_t> node_ids = stripes.list_fog_nodes();
  const auto get_rank = [&](std::uint64_t node_id) { return get_verdict(node_id); };
  std::ranges::stable_sort(node_ids, {}, get_rank);
  const std::span candidates{node_ids.begin(),
                             std::ranges::find(node_ids, Verdict::corrupt, get_rank)};
  std::minstd_rand generator{static_cast<std::uint32_t>(stripes.get_count())};
  std::unordered_set<StripeSet> tried_subsets;
  for (std::size_t attempt = 0;
       attempt < max_attempt_count && tried_subsets.size() < max_subset_count; ++attempt) {
    StripeBuffer subset;
    subset.copy_stripes(stripes, std::nullopt);
    std::size_t node_count = 0;
    while (subset.get_count() < data_stripe_count) {
      if (node_count == node_ids.size()) return false;  // The buffer's size limit is exceeded.
      subset.copy_stripes(stripes, node_ids[node_count++]);
    }
    if (tried_subsets.insert(subset.get_indices()).second && verify_stripes(subset)) {
      for (const std::uint64_t node_id : std::span{node_ids}.first(node_count))
        set_verdict(node_id, Verdict::intact);
      return true;
    }
    if (candidates.size() < 2) return false;
    // The rotations put each node last once, which always excludes a single corrupt one.
    if (attempt + 1 < candidates.size()) {
      std::ranges::rotate(candidates, candidates.begin() + 1);
    } else {
      std::ranges::shuffle(candidates, generator);
    }
  }
  return false;
}

void StripeSearch::set_verdict(std::uint64_t node_id, Verdict verdict) {
  if (verdicts_.size() == max_verdict_count) verdicts_.clear();
  verdicts_[node_id] = verdict;
}

StripeSearch::Verdict StripeSearch::get_verdict(std::uint64_t node_id) const {
  const auto entry = verdicts_.find(node_id);
  return entry == verdicts_.end() ? Verdict::unknown : entry->second;
}

}  // namespace fogrelay::player
