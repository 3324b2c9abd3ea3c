#include "roles/player/edges/direct_planner.h"

#include <algorithm>
#include <utility>

namespace fogrelay::player {
namespace {

std::uint32_t get_deficit(const StripeSet& stripes, StripeMask direct_mask) {
  return count_missing_stripes((stripes | StripeSet{direct_mask}).count());
}

}  // namespace

DirectPlanner::Masks DirectPlanner::plan_stripes(TimePoint now, std::span<EdgeConnection> edges,
                                                 const FogSupply& supply, Duration backlog_budget) {
  // A direct stripe stays until the fog stripe that replaces it is live.
  Masks masks{};
  StripeMask kept_mask = 0;
  StripeMask granted_mask = 0;
  for (std::size_t index = 0; index < edges.size(); ++index) {
    const EdgeConnection& edge = edges[index];
    granted_mask |= edge.granted_mask;
    if (edge.granted_mask == 0 || !edge.is_usable(now)) continue;
    masks.at(index) = take_stripes(edge.granted_mask & ~get_data_mask(supply.live) & ~kept_mask,
                                   get_deficit(supply.live, kept_mask));
    kept_mask |= masks.at(index);
  }
  is_complete_ = get_deficit(supply.live, kept_mask) == 0;
  is_optional_ = get_deficit(supply.tolerated, kept_mask) == 0;
  const StripeSet& relied_stripes = is_optional_ ? supply.expected : supply.tolerated;
  const std::uint32_t shortfall = get_deficit(relied_stripes, kept_mask);
  const bool is_essential = shortfall > 0 && get_deficit(supply.delivering, granted_mask) > 0;
  if (!is_essential) {
    is_urgent_ = false;
    // A node that hands the player over stops only once it has used up the backlog budget, so the
    // wait for a replacement counts from its notice.
    if (shortfall == 0 || is_optional_) supplied_time_ = now;
    is_starved_ = is_starved_ && get_deficit(supply.live, granted_mask) > 0 && shortfall == 0;
    urgent_refusal_count_ = 0;
    if (!is_starved_) refusal_end_time_.reset();
  }
  if (std::exchange(delivering_count_, supply.delivering.count()) < supply.delivering.count())
    recovery_time_ = now;
  if (shortfall == 0) return masks;

  const auto usable_count = static_cast<std::size_t>(std::ranges::count_if(
      edges, [&](const EdgeConnection& edge) { return edge.is_usable(now); }));
  // After an outage the sources return one by one.
  const bool is_recovering = now - recovery_time_ <= backlog_budget / 3;
  is_starved_ |= now - supplied_time_ > backlog_budget && !is_recovering && usable_count > 0 &&
                 urgent_refusal_count_ >= usable_count;
  has_starved_ |= is_starved_;
  std::uint32_t free_count = 0;
  for (const EdgeConnection& edge : edges)
    free_count += edge.is_usable(now) ? edge.free_stripe_count : 0;
  const bool can_split = is_starved_ && free_count >= shortfall;
  if (is_starved_ && is_essential && kept_mask != 0 && usable_count > 0 && !can_split) return {};

  // An edge that drains keeps serving until another one has taken over.
  for (std::size_t index = 0; index < edges.size(); ++index) {
    if (!edges[index].is_usable(now)) masks.at(index) = edges[index].granted_mask;
  }
  StripeMask missing_mask =
      take_stripes(all_data_stripes_mask & ~get_data_mask(relied_stripes) & ~kept_mask, shortfall);
  if (can_split) {
    for (std::size_t index = 0; index < edges.size(); ++index) {
      if (!edges[index].is_usable(now)) continue;
      const StripeMask part = take_stripes(missing_mask, edges[index].free_stripe_count);
      masks.at(index) |= part;
      missing_mask &= ~part;
    }
  } else if (const EdgeConnection* edge = choose_edge(now, edges, is_essential)) {
    masks.at(static_cast<std::size_t>(edge - edges.data())) |= missing_mask;
  }
  return masks;
}

void DirectPlanner::handle_grant(TimePoint now, EdgeConnection& edge, const EdgeStatus& status,
                                 Duration chunk_interval) {
  const StripeMask mask = status.direct_mask & all_data_stripes_mask;
  const bool is_reply = status.echoed_send_time != 0us;
  const bool is_revoked = count_stripes(mask) < count_stripes(edge.granted_mask);
  if (!is_reply && !(is_revoked && status.retry_after > 0us)) return;
  const StripeMask held_mask = std::exchange(edge.held_mask, 0);
  if (count_stripes(mask) < count_stripes(edge.requested_mask & edge.sent_mask)) {
    // The next request leaves early enough for its answer to arrive before this refusal ends.
    const Duration duration = std::min(status.retry_after, max_retry_after);
    edge.refusal_end_time =
        now + std::max(duration / 2, duration - edge.get_retry_timeout() - chunk_interval / 2);
    edge.requested_mask = mask;
    edge.change_time = std::max(edge.change_time, edge.get_request_time());
    if (!edge.is_optional) {
      edge.shortage_end_time = now + duration;
      edge.has_shortfall = true;
      refusal_end_time_ = std::max(refusal_end_time_.value_or(now), now + duration);
      urgent_refusal_count_ += edge.is_urgent ? 1 : 0;
    }
  }
  if (mask == edge.granted_mask) return;
  // An edge that was paused still has the held stripes in its backlog.
  edge.previous_mask = std::exchange(edge.granted_mask, mask) | held_mask;
  edge.grant_sequence = status.latest_sequence;
  edge.data_time = now;
}

EdgeConnection* DirectPlanner::choose_edge(TimePoint now, std::span<EdgeConnection> edges,
                                           bool is_essential) {
  EdgeConnection* choice = nullptr;
  EdgeConnection* first_usable = nullptr;
  for (EdgeConnection& edge : edges) {
    if (!edge.is_usable(now)) continue;
    if (first_usable == nullptr) first_usable = &edge;
    if (now < edge.refusal_end_time) continue;
    if (count_stripes(edge.requested_mask) > count_stripes(edge.granted_mask)) return &edge;
    // The edge that refused longest ago, so that slow answers cannot keep the last from its turn.
    if (choice == nullptr || edge.refusal_end_time < choice->refusal_end_time) choice = &edge;
  }
  // The edges are asked in turn, so the oldest refusal of a round ends before the last arrives.
  const bool have_all_refused =
      first_usable != nullptr &&
      (choice == nullptr ||
       now - choice->refusal_end_time < 1s + std::ssize(edges) * first_usable->get_rtt());
  if (have_all_refused && is_essential && !is_urgent_) {
    is_urgent_ = true;
    for (EdgeConnection& edge : edges) edge.refusal_end_time = infinite_past;
    return first_usable;
  }
  return choice;
}

}  // namespace fogrelay::player
