#include "roles/player/fog/secondary_stripes.h"

#include <algorithm>

namespace fogrelay::player {
namespace {

// The node's edge may have refused the feed, or the request may be lost.
bool is_secondary_missing(const FogSource& source, Duration chunk_interval) {
  constexpr std::int64_t max_missing_chunk_count = 3;
  return source.secondary_count > 0 &&
         source.arrival_time >
             source.secondary_time + source.rtt + max_missing_chunk_count * chunk_interval;
}

std::size_t count_distinct_stripes(std::span<FogSource* const> sources) {
  StripeSet stripes;
  for (const FogSource* source : sources) stripes |= source->get_stripes();
  return stripes.count();
}

}  // namespace

std::vector<FogSource*> plan_secondary_stripes(TimePoint now, std::span<FogSource> sources,
                                               const StripeSet& usable_stripes,
                                               const SecondaryGoal& goal) {
  std::vector<std::uint8_t> previous_counts;
  std::vector<FogSource*> usable_sources;
  for (FogSource& source : sources) {
    previous_counts.push_back(source.secondary_count);
    if (is_secondary_missing(source, goal.chunk_interval))
      source.secondary_limit = source.secondary_count - 1;
    // A new source has yet to show that it is reachable.
    const bool is_proven = source.state == SourceState::live || source.start_sequence.is_set();
    if (is_proven && source.is_healthy() && usable_stripes[source.grant.ticket.stripe_index])
      usable_sources.push_back(&source);
    source.secondary_count =
        std::min({source.secondary_count, source.secondary_limit,
                  source.grant.is_revocable ? std::uint8_t{0} : goal.max_count});
  }
  for (std::uint8_t count = 0; count < goal.max_count; ++count) {
    for (FogSource* source : usable_sources) {
      if (source->secondary_count == count && count < source->secondary_limit &&
          !source->grant.is_revocable &&
          count_distinct_stripes(usable_sources) < goal.stripe_count) {
        ++source->secondary_count;
      }
    }
  }
  for (std::uint8_t count = goal.max_count; count > 0; --count) {
    for (FogSource* source : usable_sources) {
      if (source->secondary_count == count &&
          count_distinct_stripes(usable_sources) > goal.stripe_count) {
        --source->secondary_count;
      }
    }
  }
  std::vector<FogSource*> changed_sources;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    if (sources[index].secondary_count == previous_counts[index]) continue;
    sources[index].secondary_time = now;
    changed_sources.push_back(&sources[index]);
  }
  return changed_sources;
}

}  // namespace fogrelay::player
