#include "edge/direct_allocator.h"

#include <algorithm>

namespace fogrelay {
namespace {

constexpr Duration refusal_duration = 800ms;
constexpr Duration optional_refusal_duration = 4s;
constexpr Duration admission_pause = 2s;  // After the last refusal.
constexpr Duration provisional_duration = 3s;
constexpr Duration move_duration = 3s;
constexpr Duration backlog_drain_duration = 4s;
constexpr double max_utilization = 0.997;
constexpr double shed_fraction = 0.03;

}  // namespace

void DirectAllocator::request_stripes(TimePoint now, PeerIndex peer, StripeMask mask,
                                      Urgency urgency) {
  PlayerSession& session = sessions_.get_session(peer);
  const std::uint32_t current_count = count_stripes(session.direct_mask);
  const std::uint32_t requested_count = count_stripes(mask);
  if (requested_count <= current_count) {
    if (mask != session.direct_mask || session.is_lapsed != lapsed_grants_.contains(peer)) {
      set_grant(now, peer, mask, false);
    }
    return;
  }
  // Only the home edge can tell whether a lapsed lease fits again, so it alone serves one.
  if (session.is_lapsed && !session.is_home) {
    refuse_player(now, peer, urgency);
    return;
  }
  double shortfall =
      context_.get_weight(peer) * (requested_count - current_count) - get_free_slots(urgency);
  if (!session.is_lapsed && urgency != Urgency::optional) {
    shortfall = preempt_lapsed_players(now, shortfall);
  }
  const bool may_preempt =
      urgency == Urgency::urgent && !session.is_lapsed && context_.settings.smallest_deficit_first;
  if (shortfall <= 0 ||
      (may_preempt &&
       preempt_players(now, shortfall, requested_count - session.guaranteed_count))) {
    session.grant_time = now;
    session.refusal_end_time = infinite_past;
    set_grant(now, peer, mask, urgency == Urgency::budgeted);
  } else {
    refuse_player(now, peer, urgency);
  }
}

void DirectAllocator::remove_session(PeerIndex peer) {
  provisional_grants_.erase({sessions_.get_session(peer).get_provisional_count(), peer});
  lapsed_grants_.erase(peer);
}

void DirectAllocator::rebalance_grants(TimePoint now) {
  std::erase_if(provisional_grants_, [&](const auto& grant) {
    PlayerSession& session = sessions_.get_session(grant.second);
    if (now - session.grant_time < provisional_duration) return false;
    session.guaranteed_count = count_stripes(session.direct_mask);
    return true;
  });
  const double excess = context_.ledger.get_load() - context_.ledger.get_capacity();
  if (preempt_lapsed_players(now, excess) > 0) shed_load(now);
}

double DirectAllocator::get_free_slots(Urgency urgency) const {
  if (urgency == Urgency::optional) {
    return context_.ledger.get_admission_capacity() - context_.ledger.get_committed();
  }
  // An ordinary request leaves part of the margin, so that the edges fill up evenly.
  const double utilization = std::min(
      max_utilization, urgency == Urgency::ordinary ? 1 - context_.settings.edge_margin / 2 : 1);
  const Duration backlog = context_.get_excess_backlog() - context_.settings.playout_deadline / 5;
  const double drain_share =
      std::max(0.0, to_seconds(backlog) / to_seconds(backlog_drain_duration));
  return context_.ledger.get_capacity() * (utilization - drain_share) - context_.ledger.get_load();
}

double DirectAllocator::preempt_lapsed_players(TimePoint now, double slot_count) {
  while (slot_count > 0 && !lapsed_grants_.empty()) {
    const PeerIndex victim = *lapsed_grants_.begin();
    slot_count -= sessions_.get_session(victim).commitment.direct_slots;
    revoke_stripes(now, victim, 0);
  }
  return slot_count;
}

bool DirectAllocator::preempt_players(TimePoint now, double slot_count,
                                      std::uint32_t provisional_count) {
  std::vector<PeerIndex> victims;
  for (auto grant = provisional_grants_.rbegin(); slot_count > 0; ++grant) {
    if (grant == provisional_grants_.rend() || grant->first <= provisional_count) return false;
    victims.push_back(grant->second);
    slot_count -= grant->first;
  }
  for (const PeerIndex victim : victims) {
    revoke_stripes(now, victim, sessions_.get_session(victim).guaranteed_count);
  }
  return true;
}

void DirectAllocator::set_grant(TimePoint now, PeerIndex peer, StripeMask mask,
                                bool is_guaranteed) {
  remove_session(peer);
  sessions_.set_direct_mask(now, peer, mask);
  PlayerSession& session = sessions_.get_session(peer);
  if (is_guaranteed) session.guaranteed_count = count_stripes(mask);
  if (session.is_lapsed && mask != 0) {
    lapsed_grants_.insert(peer);
  } else if (session.get_provisional_count() > 0) {
    provisional_grants_.emplace(session.get_provisional_count(), peer);
  }
}

void DirectAllocator::refuse_player(TimePoint now, PeerIndex peer, Urgency urgency) {
  const Duration duration =
      urgency == Urgency::optional ? optional_refusal_duration : refusal_duration;
  sessions_.get_session(peer).refusal_end_time = now + context_.random.add_jitter(duration);
  sessions_.update_commitment(now, peer);
  if (urgency != Urgency::urgent) return;
  refusal_end_time_ = now + admission_pause;
  ++refusal_count_;
}

void DirectAllocator::revoke_stripes(TimePoint now, PeerIndex peer, std::uint32_t kept_count) {
  set_grant(now, peer, take_stripes(sessions_.get_session(peer).direct_mask, kept_count), false);
  refuse_player(now, peer, Urgency::urgent);
  context_.queue.cancel_all(peer);
  context_.send_message(peer, sessions_.make_status(now, peer));
}

// The edge has lost capacity, or the stream has grown. It asks its largest users to move, and
// refuses them only if the backlog would otherwise make every player miss the deadline.
void DirectAllocator::shed_load(TimePoint now) {
  const bool must_revoke = context_.get_excess_backlog() > context_.settings.playout_deadline / 2;
  const double capacity = context_.ledger.get_capacity();
  double excess = context_.ledger.get_load() - capacity * (1 - (must_revoke ? shed_fraction : 0));
  std::vector<PeerIndex> peers = sessions_.list_direct_peers();
  std::ranges::stable_sort(peers, std::greater{}, [&](PeerIndex peer) {
    return count_stripes(sessions_.get_session(peer).direct_mask);
  });
  for (auto peer = peers.begin(); peer != peers.end() && excess > 0; ++peer) {
    PlayerSession& session = sessions_.get_session(*peer);
    excess -= session.commitment.direct_slots;
    if (must_revoke) {
      revoke_stripes(now, *peer, 0);
    } else if (now >= session.move_end_time) {
      session.move_end_time = now + move_duration;
      context_.send_message(*peer, sessions_.make_status(now, *peer));
    }
  }
}

}  // namespace fogrelay
