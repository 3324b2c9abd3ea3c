#include "roles/edge/players/direct_allocator.h"

#include <algorithm>
#include <cmath>

#include "transport/subscription_packet.h"

namespace fogrelay::edge {
namespace {

constexpr Duration refusal_duration = 800ms;
constexpr Duration optional_refusal_duration = 4s;
// A renewal interval, so that refused players cost an edge that lacks CPU time no further requests.
constexpr Duration cpu_refusal_duration = 2s;
// Revoking takes CPU time too, so the capacity that is measured meanwhile is too low.
constexpr Duration cpu_capacity_hold_duration = 3s;
constexpr Duration move_duration = 3s;
constexpr Duration sample_window = 1100ms;
// Per call of shed_load, which must not stall an edge that lacks CPU time. Further players learn of
// a move with their next renewal, and are revoked by the next call.
constexpr std::size_t max_move_status_count = 500;
constexpr std::size_t max_revocation_count = 3000;
constexpr double feed_gain = 0.15;
constexpr double shed_fraction = 0.03;
constexpr double lowest_margin_share = 0.75;  // Of Settings::edge_margin.

}  // namespace

void DirectAllocator::request_stripes(TimePoint now, PeerIndex peer, StripeMask mask,
                                      Demand demand) {
  EdgeSession& session = sessions_.get_session(peer);
  if (mask == session.direct_mask) return;
  const bool is_increase = count_stripes(mask) > count_stripes(session.direct_mask);
  // A refusal by this rule is no shortfall, because the edge has promised the player nothing.
  if (is_increase && sessions_.is_throttled(now, session)) {
    session.refusal_end_time = now + context_.random.add_jitter(refusal_duration);
    return;
  }
  if (!sessions_.try_grant_stripes(now, peer, mask,
                                   demand == Demand::urgent_grant ? get_urgent_demand() : demand,
                                   get_kept_rate(peer)))
    return refuse_player(now, peer, demand);
  if (is_increase) session.refusal_end_time.reset();
}

std::uint32_t DirectAllocator::count_free_stripes(PeerIndex peer) {
  const ByteRate rate = context_.ledger.get_budget(get_urgent_demand()).rate - get_kept_rate(peer);
  return static_cast<std::uint32_t>(std::clamp<double>(
      rate / context_.get_stripe_rate(sessions_.get_session(peer).track->id, peer), 0,
      data_stripe_count));
}

// Repairs can keep the backlog at its limit for long, and they delay no direct stripe until it
// expires. A refusal for that backlog starves a player unless it can step down.
Demand DirectAllocator::get_urgent_demand() const {
  const StripeUsage<ByteRate>& rates = context_.ledger.get_rates();
  const bool can_complete_players =
      rates.feed + rates.direct + rates.unfilled <= context_.ledger.get_admission_capacity() &&
      !context_.has_lost_capacity && !context_.queue.lacks_cpu_time();
  return can_complete_players && !context_.tracks.has_ladder() ? Demand::completing_grant
                                                               : Demand::urgent_grant;
}

// A refused player can switch down, unless it is on the lowest rendition. Without a priority, the
// others would take all that its switch has freed.
ByteRate DirectAllocator::get_kept_rate(PeerIndex peer) {
  const EdgeSession& session = sessions_.get_session(peer);
  if (!session.is_streaming() || !session.track->has_live_stream()) return {};
  const EdgeTrack& lowest_track = *session.track->stream->renditions.back();
  if (session.track == &lowest_track) return {};
  return context_.ledger.get_margin() * lowest_margin_share +
         context_.ledger.get_owed_rate(lowest_track.id);
}

void DirectAllocator::refuse_player(TimePoint now, PeerIndex peer, Demand demand) {
  EdgeSession& session = sessions_.get_session(peer);
  const Duration duration =
      std::max(demand == Demand::optional_grant ? optional_refusal_duration : refusal_duration,
               context_.queue.lacks_cpu_time() ? cpu_refusal_duration : 0us);
  session.refusal_end_time = now + context_.random.add_jitter(duration);
  // The home edge hears when the player has all its stripes again, so it reports the shortfall.
  const bool is_urgent = demand == Demand::urgent_grant && session.is_streaming();
  if (!session.has_shortfall() && is_urgent && session.is_home)
    session.shortfall = Shortfall::refused;
  session.shortfall_time = now;
  refusal_count_ += is_urgent ? 1 : 0;
  sessions_.update_reservations(now, peer);
}

void DirectAllocator::revoke_stripes(TimePoint now, PeerIndex peer) {
  sessions_.release_direct_stripes(now, peer);
  sessions_.get_session(peer).shortfall = Shortfall::withdrawn;
  refuse_player(now, peer, Demand::urgent_grant);
  context_.queue.cancel_all(peer);
  context_.send_message(peer, sessions_.make_status(now, peer));
}

// An edge revokes only if its capacity is below the nominal one, and the backlog would otherwise
// make every player miss the deadline. It counts only feeds and the grants of players in contact,
// at the stream's recent rate.
ByteRate DirectAllocator::get_revocable_rate(TimePoint now,
                                             const std::vector<PeerIndex>& peers) const {
  const Duration max_backlog = context_.settings.playout_deadline / 2;
  if (!context_.has_lost_capacity || context_.is_unavailable ||
      context_.get_excess_backlog() <= max_backlog)
    return {};
  const Ledger& ledger = context_.ledger;
  // Feeds that the queue discards take no egress.
  const ByteRate sent_feed_rate{
      static_cast<double>(samples_.back().feed_wire_size - samples_.front().feed_wire_size) /
      to_seconds(now - samples_.front().time + 1us)};
  ByteRate load = std::min(steady_feed_rate_, sent_feed_rate);
  bool has_late_stripe = false;
  for (const PeerIndex peer : peers) {
    const EdgeSession& session = sessions_.get_session(peer);
    if (now - session.renewal_time >= renewal_timeout) continue;
    load += ledger.get_egress_rate(session.supply.get_usage());
    // A player that has not renewed since may have moved.
    const TimePoint time = context_.queue.get_enqueue_time(peer, session.direct_mask);
    const TimePoint due_time = time + session.track->meter.get_chunk_interval();
    has_late_stripe |= due_time < session.renewal_time && now - due_time > max_backlog;
  }
  // The backlog above rests on an estimate, and this delay does not.
  if (!has_late_stripe) return {};
  // A falling estimate undershoots for a moment.
  const ByteRate capacity = std::max({ledger.get_capacity(), previous_capacity_,
                                      now < cpu_capacity_end_time_ ? cpu_capacity_ : ByteRate{}}) /
                            context_.tracks.get_largest_track().meter.get_recent_cost_ratio();
  return load > capacity ? load - capacity * (1 - shed_fraction) : ByteRate{};
}

// An overloaded edge asks its largest users to move, before it revokes their stripes.
void DirectAllocator::shed_load(TimePoint now) {
  const ByteRate feed_rate = context_.ledger.get_rates().feed;
  steady_feed_rate_ =
      std::min(feed_rate, steady_feed_rate_ + (feed_rate - steady_feed_rate_) * feed_gain);
  if (!samples_.empty()) previous_capacity_ = samples_.back().capacity;
  samples_.push_back(
      {now, context_.queue.get_counters().feed_wire_size, context_.ledger.get_capacity()});
  while (now - samples_.front().time > sample_window) samples_.pop_front();
  if (context_.get_excess_backlog() > get_backlog_budget(context_.settings)) {
    // Stripes that were released, or whose player has long been silent, must not make the remaining
    // grants expire.
    const std::vector<DirectGrant>& grants = sessions_.get_direct_grants();
    for (PeerIndex peer = 0; peer < grants.size(); ++peer) {
      const bool is_silent = now - sessions_.get_session(peer).renewal_time >= subscription_timeout;
      context_.queue.keep_direct_stripes(peer, is_silent ? 0 : grants[peer].mask);
    }
  }
  ByteRate excess_rate = context_.ledger.get_load() - context_.ledger.get_capacity();
  if (excess_rate <= ByteRate{}) return;
  std::vector<PeerIndex> peers = sessions_.list_direct_peers();
  std::vector<ByteRate> direct_rates(sessions_.get_direct_grants().size());
  for (const PeerIndex peer : peers)
    direct_rates[peer] =
        context_.ledger.get_egress_rate(sessions_.get_session(peer).supply.get_usage());
  std::ranges::stable_sort(peers, std::greater{},
                           [&](PeerIndex peer) { return direct_rates[peer]; });
  ByteRate revocable_rate = get_revocable_rate(now, peers);
  if (revocable_rate > ByteRate{} && context_.queue.lacks_cpu_time()) {
    if (now >= cpu_capacity_end_time_) cpu_capacity_ = context_.ledger.get_capacity();
    cpu_capacity_end_time_ = now + cpu_capacity_hold_duration;
  }
  std::size_t move_count = 0;
  std::size_t revocation_count = 0;
  for (const PeerIndex peer : peers) {
    if (std::max(revocable_rate, excess_rate) <= ByteRate{}) break;
    EdgeSession& session = sessions_.get_session(peer);
    const ByteRate direct_rate = direct_rates[peer];
    if (revocable_rate > ByteRate{} && now - session.renewal_time < renewal_timeout) {
      if (revocation_count++ == max_revocation_count) break;
      revoke_stripes(now, peer);
      revocable_rate -= direct_rate;
    } else if (excess_rate > ByteRate{} && now >= session.move_end_time) {
      session.move_end_time = now + move_duration;
      if (move_count++ < max_move_status_count)
        context_.send_message(peer, sessions_.make_status(now, peer));
    }
    excess_rate -= direct_rate;
  }
}

}  // namespace fogrelay::edge
