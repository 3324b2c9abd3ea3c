#include "roles/player/fog/substitute_stripes.h"

#include <algorithm>

namespace fogrelay::player {
namespace {

// Beyond the round trip. The node must fetch the stripe, and has other subscribers.
constexpr Duration substitute_timeout = 250ms;
// With less slack, no time is left to replace a lost stripe, so the chunk gets spare ones.
constexpr Duration min_retry_slack = 600ms;
constexpr std::size_t spare_count = 2;

struct Candidate {
  FogSource* source = nullptr;
  std::uint8_t stripe_index = 0;
};

// A source that has changed its track is connecting until the node answers.
bool is_usable(const FogSource& source) {
  return source.substitutes.is_supported && !source.is_silent() && source.corrupt_share == 0;
}

// A node sends the oldest chunk first, so an earlier chunk shows progress, and a later one a loss.
bool is_lost(TimePoint now, const FogSource& source, const PendingSubstitute& request) {
  const SubstituteState& state = source.substitutes;
  const bool is_overtaken = state.last_header.sequence > request.sequence;
  if (is_overtaken && state.last_header.stripe_index == request.stripe_index &&
      state.last_request_time >= request.time) {
    return true;
  }
  const TimePoint progress_time =
      is_overtaken ? request.time : std::max(request.time, state.arrival_time);
  return now - progress_time > source.rtt + substitute_timeout;
}

// The lowest position needs the fewest stripes from the edges. Among equal ones, the source with
// the fewest requests is chosen.
std::optional<Candidate> choose_candidate(TimePoint now, std::span<FogSource> sources,
                                          const StripeSet& excluded, std::uint32_t first_position) {
  for (std::uint32_t position = first_position; position <= max_secondary_count; ++position) {
    std::optional<Candidate> best;
    for (FogSource& source : sources) {
      const SubstituteState& state = source.substitutes;
      const std::uint8_t index = get_secondary_index(source.grant.ticket.stripe_index, position);
      if (is_usable(source) && !excluded[index] &&
          !state.is_stalled(now, source.rtt + substitute_timeout) &&
          (!best || state.requests.size() < best->source->substitutes.requests.size())) {
        best = {&source, index};
      }
    }
    if (best) return best;
  }
  return std::nullopt;
}

}  // namespace

void plan_substitutes(TimePoint now, std::span<FogSource> sources, ChunkRepair& repair,
                      const SubstituteRepair& substitute) {
  StripeSet requested;
  for (FogSource& source : sources) {
    for (PendingSubstitute& request : source.substitutes.find_requests(repair.sequence)) {
      requested.set(request.stripe_index);
      request.is_lost = request.is_lost || is_lost(now, source, request);
      if (is_usable(source) && !request.is_lost) repair.expected.set(request.stripe_index);
    }
  }
  if (requested.none() && repair.expected.count() >= data_stripe_count) return;
  const bool needs_spares = substitute.takes_spares && substitute.slack < min_retry_slack;
  while (repair.expected.count() < data_stripe_count + (needs_spares ? spare_count : 0)) {
    const std::optional<Candidate> candidate = choose_candidate(
        now, sources, repair.expected | requested, substitute.is_previous_track ? 0 : 1);
    if (!candidate) return;
    requested.set(candidate->stripe_index);
    if (candidate->source->substitutes.try_add_request(now, substitute.track_id, repair.sequence,
                                                       candidate->stripe_index)) {
      repair.expected.set(candidate->stripe_index);
    }
  }
}

bool has_substitute_sources(std::span<const FogSource> sources) {
  return 2 * std::ranges::count_if(sources, is_usable) >
         std::ranges::count(sources, false, &FogSource::is_silent);
}

}  // namespace fogrelay::player
