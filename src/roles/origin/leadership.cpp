#include "roles/origin/leadership.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "roles/origin/logging.h"
#include "roles/origin/wall_clock_election.h"

namespace fogrelay::origin {
namespace {

constexpr Duration leader_timeout = 500ms;
// Beyond the round trip. A chunk is already up to max_chunk_duration old when it is sealed, and the
// failover must end within the backlog budget.
constexpr Duration commit_stall_timeout = 400ms;
// Each origin that is better placed gets this long to win before the next one campaigns.
constexpr Duration campaign_stagger = 200ms;
// Only a leader stores unpublished input, so a standby with older input gets this long to win.
constexpr Duration older_input_delay = 1s;
// A leader is replaced once a standby has had the input of more tracks for this long. It must
// exceed the skew between the origins' inputs, or each gap in the input causes two failovers.
constexpr Duration preemption_delay = 500ms;
// This delay suffices while the standby's input is continuous, because no gap then explains it.
constexpr Duration continuous_preemption_delay = 200ms;
constexpr Duration candidacy_timeout = 1s;
// A campaign that has no result after this time is joined by a request for votes.
constexpr Duration campaign_hedge_delay = 500ms;
// A leader without input has no chunk whose commit could time out.
constexpr Duration isolation_timeout = 1s;
constexpr Duration failure_memory = 3s;
// After a start, how long a lone origin listens for edges, which report the newest chunk.
constexpr Duration edge_report_timeout = 400ms;
// After a start, how long a replica waits for the third origin, if the election has answered.
constexpr Duration third_origin_timeout = 1s;
// The encoder may not send to this origin at all.
constexpr Duration input_join_timeout = 20s;
// An input is damaged if it has lost packets in this many seconds of the damage mask. A standby
// replaces the leader only with a fraction of its damage, so similar inputs do not alternate.
constexpr int min_damaged_second_count = 3;
constexpr int min_damage_ratio = 4;
constexpr Duration min_damage_observation = 5s;
// An origin with clean input may be unable to lead for another reason.
constexpr Duration damage_preemption_backoff = 60s;
// Loss on the origins' common path reaches a standby within this time.
constexpr Duration damage_preemption_delay = 1s;

// An origin that has not recovered its fence acknowledges nothing.
bool can_acknowledge(const OriginLink& peer) {
  return peer.status.role != OriginRole::recovering || peer.status.epoch != 0;
}

Duration get_longest_round_trip(const std::vector<OriginLink>& peers) {
  Duration round_trip_time{};
  for (const OriginLink& peer : peers) {
    round_trip_time = std::max(round_trip_time, peer.round_trip_time.value_or(0us));
  }
  return round_trip_time;
}

}  // namespace

Leadership::Leadership(const OriginConfig& config, Election& election,
                       const std::vector<OriginLink>& peers, TimePoint now)
    : config_{config},
      election_{election},
      peers_{peers},
      start_time_{now},
      votes_{config.origin_index, peers} {
  // A disk may be stale, so the newest epoch is never taken from the log alone.
  if (!peers_.empty()) start_campaign({.start_time = now});
}

void Leadership::start_campaign(const Proposal& proposal) {
  proposal_ = proposal;
  election_.start_campaign(proposal.start_time, proposal.campaign);
}

void Leadership::observe_epoch(TimePoint now, std::uint32_t epoch) {
  if (epoch <= epoch_) return;
  if (holds_epoch()) {
    write_log(config_, OriginLogLevel::warning, "epoch {} is fenced by epoch {}: now a standby",
              epoch_, epoch);
    role_ = OriginRole::standby;
  }
  epoch_ = epoch;
  votes_.start_epoch(role_ != OriginRole::recovering);
  remaining_epoch_count_ = 0;
  has_free_successors_ = false;
  leader_link_index_.reset();
  leader_contact_time_ = now;
  campaign_cause_time_.reset();
}

void Leadership::handle_peer_status(TimePoint now, std::size_t link_index,
                                    const OriginStatus& status) {
  observe_epoch(now, status.epoch);
  has_free_successors_ |= status.epoch == epoch_ && status.has_free_successors;
  if (status.epoch == epoch_ && status.role >= OriginRole::candidate) {
    leader_link_index_ = link_index;
    if (role_ == OriginRole::standby) votes_.handle_candidate(link_index, status);
    // A leader that receives no acknowledgement cannot commit.
    leader_contact_time_ = std::max(leader_contact_time_, now - status.isolation_duration);
  } else if (leader_link_index_ == link_index) {  // It has resigned or restarted.
    leader_link_index_.reset();
    leader_contact_time_ = infinite_past;
  }
}

void Leadership::handle_stall(TimePoint now) {
  // If the timers restarted, stalls that recur within leader_timeout would prevent any campaign.
  const Duration duration = now - std::exchange(update_time_, now);
  if (leader_link_index_) leader_contact_time_ = std::min(now, leader_contact_time_ + duration);
  if (campaign_cause_time_) *campaign_cause_time_ += duration;
  stall_end_time_ = now;
}

void Leadership::update_role(TimePoint now, const LocalHealth& health) {
  health_ = health;
  update_time_ = now;
  if (const auto result = proposal_ ? election_.poll_campaign_result(now) : std::nullopt) {
    handle_campaign_result(now, std::exchange(proposal_, std::nullopt).value(), *result);
  }
  if (role_ == OriginRole::recovering) update_recovery(now);
  has_joined_input_ =
      has_joined_input_ || (role_ != OriginRole::recovering && !is_awaiting_input(now));
  if (has_joined_input_ && has_active_leader(now)) lacks_old_input_ = false;
  if (role_ == OriginRole::candidate &&
      now - candidacy_time_ > candidacy_timeout + 2 * get_longest_round_trip(peers_)) {
    resign_epoch(now, "no other origin accepted it in time");
  }
  if (role_ == OriginRole::leader &&
      std::min(get_isolation_duration(now), now - stall_end_time_) > isolation_timeout) {
    resign_epoch(now, "no other origin answers");
  }
  const bool is_degraded = election_.is_degraded(now);
  if (role_ == OriginRole::standby) consider_campaign(now);
  if (role_ != OriginRole::leader) return;
  if (is_degraded) votes_.waive_vote(now);
  // The register must learn of this epoch, in case two origins lose their memory of it.
  if (!is_recorded_ && !is_degraded && !proposal_) {
    start_campaign(
        {.campaign = {.known_epoch = epoch_ - 1, .proposed_epoch = epoch_}, .start_time = now});
  }
}

void Leadership::activate_epoch() {
  role_ = OriginRole::leader;
  write_log(config_, OriginLogLevel::info, "active in epoch {}", epoch_);
}

void Leadership::resign_epoch(TimePoint now, std::string_view reason) {
  write_log(config_, OriginLogLevel::error, "resigned epoch {}: {}", epoch_, reason);
  role_ = OriginRole::standby;
  failure_time_ = now;
  leader_contact_time_ = infinite_past;
}

bool Leadership::has_voted(const OriginStatus& peer) const {
  return peer.epoch == epoch_ && peer.role == OriginRole::standby;
}

TimePoint Leadership::get_next_timeout() const {
  return proposal_ ? election_.get_next_timeout() : infinite_future;
}

OriginStatus Leadership::get_status(TimePoint now) const {
  return {.role = role_,
          .epoch = has_recovered_fence_ ? epoch_ : 0,
          .has_leader = has_leader(now),
          .input_count = health_.input_count,
          .is_storage_healthy = health_.is_storage_healthy,
          // An origin that has yet to join the input would lose some of it at a takeover.
          .has_failed_recently = now - failure_time_ < failure_memory || !has_joined_input_,
          .is_current = role_ != OriginRole::recovering && health_.has_caught_up && has_quorum(now),
          .isolation_duration = get_isolation_duration(now),
          .has_free_successors = has_free_successors_,
          .damage_mask = health_.damage_mask,
          .vote_mask = votes_.get_vote_mask(),
          .has_waiver = votes_.has_waiver(),
          .lacks_old_input = lacks_old_input_};
}

bool Leadership::has_leader(TimePoint now) const {
  return holds_epoch() ||
         (!peers_.empty() && now - leader_contact_time_ < leader_timeout &&
          health_.commit_stall_duration < commit_stall_timeout + get_longest_round_trip(peers_));
}

bool Leadership::has_active_leader(TimePoint now) const {
  return role_ == OriginRole::leader ||
         (leader_link_index_ && peers_[*leader_link_index_].status.role == OriginRole::leader &&
          has_leader(now));
}

bool Leadership::has_peer_with_older_input(TimePoint now) const {
  return lacks_old_input_ && std::ranges::any_of(peers_, [&](const OriginLink& peer) {
           return peer.is_serving(now) && !peer.status.lacks_old_input &&
                  peer.status.input_count >= std::max(health_.input_count, 1U);
         });
}

bool Leadership::expects_takeover(TimePoint now) const {
  return holds_epoch() && std::ranges::any_of(peers_, [&](const OriginLink& peer) {
           return peer.is_serving(now) && peer.status.input_count > health_.input_count;
         });
}

std::size_t Leadership::count_responsive_peers(TimePoint now) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      peers_, [&](const OriginLink& peer) { return peer.is_responsive(now); }));
}

bool Leadership::has_quorum(TimePoint now) const {
  return peers_.empty() || std::ranges::any_of(peers_, [&](const OriginLink& peer) {
           return peer.is_responsive(now) && can_acknowledge(peer);
         });
}

// The others may have heard this origin last one poll interval before it heard them, and a caller's
// `now` may be one interval old.
bool Leadership::is_active(TimePoint now) const {
  return role_ == OriginRole::leader &&
         get_isolation_duration(now) < leader_timeout - 3 * peer_poll_interval;
}

TimePoint Leadership::get_quorum_time(TimePoint now) const {
  TimePoint quorum_time = peers_.empty() ? now : start_time_;
  for (const OriginLink& peer : peers_) {
    if (can_acknowledge(peer)) quorum_time = std::max(quorum_time, peer.answered_time);
  }
  return quorum_time;
}

Duration Leadership::get_isolation_duration(TimePoint now) const {
  return std::max(0us,
                  now - get_quorum_time(now) - peer_poll_interval - get_longest_round_trip(peers_));
}

// The fence needs the election or both other origins. A single one may be a deposed leader.
void Leadership::update_recovery(TimePoint now) {
  const std::size_t responsive_count = count_responsive_peers(now);
  if (!has_recovered_fence_ && has_read_register_ && responsive_count == 1) recover_fence(now);
  const bool has_heard_enough =
      peers_.empty()
          ? now - start_time_ >= edge_report_timeout
          : responsive_count == peers_.size() || (has_recovered_fence_ && responsive_count > 0 &&
                                                  now - start_time_ >= third_origin_timeout);
  has_recovered_fence_ |= has_heard_enough;
  if (!has_recovered_fence_ && !peers_.empty() && !proposal_ && !has_read_register_ &&
      now - failure_time_ >= campaign_stagger) {
    start_campaign({.start_time = now});
  }
  if (!has_heard_enough || !health_.has_caught_up) return;
  role_ = OriginRole::standby;
  if (!peers_.empty()) {
    write_log(config_, OriginLogLevel::info, "caught up with {} of {} other origins in {:.0f} ms",
              responsive_count, peers_.size(), to_seconds(now - start_time_) * 1000);
  }
}

// From the register and the one responsive peer.
void Leadership::recover_fence(TimePoint now) {
  const OriginStatus& peer = std::ranges::find_if(peers_, [&](const OriginLink& link) {
                               return link.is_responsive(now);
                             })->status;
  if (may_lack_epoch(peer)) {
    if (peer.role >= OriginRole::candidate || now - start_time_ < third_origin_timeout) return;
    // The peer may be a deposed leader, which must not resume with a reserved epoch.
    if (epoch_ != 0) observe_epoch(now, to_wall_epoch(config_.get_wall_time(start_time_)));
  }
  has_recovered_fence_ = true;
}

bool Leadership::is_awaiting_input(TimePoint now) const {
  return !holds_epoch() && now - start_time_ < input_join_timeout &&
         std::ranges::any_of(peers_, [&](const OriginLink& peer) {
           return peer.is_serving(now) && peer.status.input_count > health_.joined_input_count;
         });
}

// Compares only the seconds in which this origin had input.
bool Leadership::has_cleaner_input(TimePoint now, const OriginStatus& leader) const {
  if (leader.input_count > health_.input_count || health_.input_duration < min_damage_observation ||
      !health_.is_storage_healthy || now - candidacy_time_ < damage_preemption_backoff) {
    return false;
  }
  const std::uint64_t observed_mask =
      (std::uint64_t{1} << std::min<std::int64_t>(health_.input_duration / 1s, 32)) - 1;
  return std::popcount(leader.damage_mask & observed_mask) >=
         min_damaged_second_count + min_damage_ratio * std::popcount(health_.damage_mask);
}

std::optional<Duration> Leadership::get_campaign_delay(TimePoint now) const {
  const auto healthy_peer_count = std::ranges::count_if(peers_, [&](const OriginLink& peer) {
    return peer.is_responsive(now) && peer.status.is_storage_healthy;
  });
  if (healthy_peer_count + (health_.is_storage_healthy ? 1 : 0) < (peers_.empty() ? 1 : 2)) {
    return std::nullopt;
  }
  if (peers_.empty()) return 0us;
  const Duration stagger = campaign_stagger * count_preferred_peers(now);
  if (has_leader(now)) {
    if (!leader_link_index_ || !peers_[*leader_link_index_].is_responsive(now)) return std::nullopt;
    const OriginStatus& leader = peers_[*leader_link_index_].status;
    if (leader.input_count < health_.input_count) {
      return (health_.is_input_continuous ? continuous_preemption_delay : preemption_delay) +
             stagger;
    }
    return has_cleaner_input(now, leader) ? std::optional{damage_preemption_delay + stagger}
                                          : std::nullopt;
  }
  // An origin that alone has lost the leader must not depose it.
  const bool has_support = std::ranges::any_of(peers_, [&](const OriginLink& peer) {
    return peer.is_serving(now) && !peer.status.has_leader;
  });
  if (!has_support) return std::nullopt;
  return stagger + (has_peer_with_older_input(now) ? older_input_delay : 0us);
}

std::size_t Leadership::count_preferred_peers(TimePoint now) const {
  const auto get_rank = [](const OriginStatus& status, std::size_t origin_index) {
    return std::tuple{-std::int64_t{status.input_count},
                      status.lacks_old_input,
                      status.has_failed_recently,
                      !status.is_storage_healthy,
                      std::popcount(status.damage_mask) >= min_damaged_second_count,
                      origin_index};
  };
  const auto own_rank = get_rank(get_status(now), config_.origin_index);
  std::size_t preferred_count = 0;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const std::size_t origin_index = index < config_.origin_index ? index : index + 1;
    if (peers_[index].is_serving(now) && peers_[index].status.role == OriginRole::standby &&
        get_rank(peers_[index].status, origin_index) < own_rank) {
      ++preferred_count;
    }
  }
  return preferred_count;
}

void Leadership::consider_campaign(TimePoint now) {
  const std::optional<Duration> delay = get_campaign_delay(now);
  const bool skips_election = can_skip_election(now);
  if (!delay || (proposal_ && !skips_election)) {
    campaign_cause_time_.reset();
    return;
  }
  if (!campaign_cause_time_) campaign_cause_time_ = now;
  if (now - *campaign_cause_time_ < *delay) return;
  if (has_election_failed_ && now - failure_time_ < campaign_stagger) return;
  campaign_cause_time_.reset();
  if (!skips_election) return start_campaign(make_proposal(now));
  // With the epoch of the pending campaign, its late success counts for this candidacy.
  const bool is_pending = proposal_ && proposal_->campaign.can_replace(epoch_);
  accept_proposal(now, is_pending ? *proposal_ : make_proposal(now), false);
  write_log(config_, OriginLogLevel::warning, "asks for votes in epoch {} without etcd", epoch_);
}

Leadership::Proposal Leadership::make_proposal(TimePoint now) const {
  // Following the wall clock keeps epochs rising when a cluster changes between one origin and
  // three, and when etcd loses its data.
  const std::uint32_t wall_epoch = to_wall_epoch(config_.get_wall_time(now));
  // A lone origin's election cannot fail, and its epochs must not be ahead of the wall clock.
  const std::uint32_t reserved_count = peers_.empty() ? 0 : reserved_epoch_count;
  const std::uint32_t free_epoch = epoch_ + (has_free_successors_ ? 0 : reserved_count) + 1;
  return {.campaign = {.known_epoch = epoch_, .proposed_epoch = std::max(free_epoch, wall_epoch)},
          // Reservations must not drive the epochs ahead of the wall clock.
          .reserved_count = wall_epoch > epoch_ + reserved_count ? reserved_count : 0,
          .start_time = now};
}

bool Leadership::can_skip_election(TimePoint now) {
  if (peers_.empty()) return false;
  const bool is_overdue = proposal_ && now - proposal_->start_time >= campaign_hedge_delay;
  return (is_overdue && votes_.has_all_voters(now)) ||
         ((is_overdue || election_.is_degraded(now)) && votes_.has_waiver_majority(now));
}

void Leadership::handle_campaign_result(TimePoint now, const Proposal& proposal,
                                        const CampaignResult& result) {
  if (!result.error.empty()) {
    if (!std::exchange(has_election_failed_, true)) {
      write_log(config_, OriginLogLevel::warning, "the election has failed: {}", result.error);
    }
    if (holds_epoch()) return;
    failure_time_ = now;
    if (remaining_epoch_count_ > 0 && proposal.campaign.known_epoch == epoch_)
      start_candidacy(now, epoch_ + 1, remaining_epoch_count_ - 1);
    return;
  }
  has_election_failed_ = false;
  has_read_register_ = true;
  has_empty_register_ = result.epoch == 0;
  is_recorded_ |= result.epoch >= epoch_ && role_ == OriginRole::leader;
  // Another origin can learn of this campaign's epoch from the election, and report it first.
  const bool is_elected = result.is_elected && result.epoch >= epoch_;
  observe_epoch(now, result.epoch);
  if (!is_elected || votes_.has_voted_for_peer()) return;
  if (votes_.get_vote_mask() != 0) {  // This origin has already asked for votes in this epoch.
    is_recorded_ = true;
    return;
  }
  // Campaigns that await the end of an outage lose their order. A standby with older input gets
  // one more attempt.
  if (has_peer_with_older_input(now) && !std::exchange(has_declined_epoch_, true)) return;
  votes_.clear_waiver();
  accept_proposal(now, proposal, true);
}

void Leadership::accept_proposal(TimePoint now, const Proposal& proposal, bool is_recorded) {
  start_candidacy(now, proposal.campaign.proposed_epoch, proposal.reserved_count);
  has_free_successors_ = proposal.reserved_count == 0;
  is_recorded_ = is_recorded;
}

void Leadership::start_candidacy(TimePoint now, std::uint32_t epoch,
                                 std::uint32_t remaining_epoch_count) {
  observe_epoch(now, epoch);
  votes_.vote_for_self();
  remaining_epoch_count_ = remaining_epoch_count;
  role_ = OriginRole::candidate;
  candidacy_time_ = now;
}

}  // namespace fogrelay::origin
