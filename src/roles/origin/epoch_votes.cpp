#include "roles/origin/epoch_votes.h"

#include <algorithm>

namespace fogrelay::origin {

void EpochVotes::start_epoch(bool can_vote) {
  vote_mask_ = 0;
  can_vote_ = can_vote;
}

void EpochVotes::handle_candidate(std::size_t link_index, const OriginStatus& status) {
  if (can_vote_ && vote_mask_ == 0)
    vote_mask_ = 1U << (link_index < origin_index_ ? link_index : link_index + 1);
  // A candidate may have missed a leader that gave no waiver, so it cannot restore one.
  has_waiver_ = status.has_waiver && (has_waiver_ || status.role == OriginRole::leader);
}

void EpochVotes::waive_vote(TimePoint now) { has_waiver_ = has_waiver_ || has_all_voters(now); }

bool EpochVotes::has_all_voters(TimePoint now) const {
  return std::ranges::all_of(peers_, [&](const OriginLink& peer) {
    return peer.is_serving(now) && peer.status.vote_mask.has_value();
  });
}

bool EpochVotes::has_waiver_majority(TimePoint now) const {
  return has_waiver_ && std::ranges::any_of(peers_, [&](const OriginLink& peer) {
           return peer.is_serving(now) && peer.status.has_waiver;
         });
}

bool EpochVotes::has_won_epoch(std::uint32_t epoch, bool is_recorded) const {
  const std::uint32_t own_mask = 1U << origin_index_;
  const auto has_voted = [&](const OriginLink& peer) {
    return peer.status.epoch == epoch &&
           peer.status.vote_mask.value_or(is_recorded ? own_mask : 0) == own_mask;
  };
  return std::ranges::all_of(peers_, has_voted) ||
         std::ranges::any_of(peers_, [&](const OriginLink& peer) {
           return has_voted(peer) && (is_recorded || (has_waiver_ && peer.status.has_waiver));
         });
}

}  // namespace fogrelay::origin
