// Decides an origin's role: when it has recovered, when it campaigns, and when it is fenced.
//
// Safety never depends on a timeout here. The election and the votes make epochs unique, and an
// origin that has seen an epoch acknowledges nothing to the leader of an earlier one.
#pragma once

#include <set>

#include "roles/origin/epoch_votes.h"
#include "roles/origin/origin.h"
#include "transport/origin_client.h"

namespace fogrelay::origin {

// Of the polls between origins.
inline constexpr Duration peer_poll_interval = 50ms;
// The winner of an epoch also owns this many of its successors, which need no election, if the wall
// clock is more seconds past the previous epoch. Otherwise epochs would outrun the clock.
inline constexpr std::uint32_t reserved_epoch_count = 7;

struct LocalHealth {
  std::uint32_t input_count = 0;     // Tracks that have input.
  bool is_input_continuous = true;   // On each of those tracks.
  Duration input_duration{};         // For how long all of those tracks have had input.
  std::uint32_t damage_mask = 0;     // As in OriginStatus.
  Duration commit_stall_duration{};  // See CommitMonitor.
  // Until has_joined_input: the tracks for which TrackPublisher::can_continue_chain holds.
  std::uint32_t joined_input_count = 0;
  bool is_storage_healthy = false;
  bool has_caught_up = false;  // With every responsive origin.
};

class Leadership {
 public:
  // `peers` are the links to the other origins, in index order. The references must outlive *this.
  Leadership(const OriginConfig& config, Election& election, const std::vector<OriginLink>& peers,
             TimePoint now);

  // A newer epoch fences this origin's own.
  void observe_epoch(TimePoint now, std::uint32_t epoch);
  void handle_peer_status(TimePoint now, std::size_t link_index, const OriginStatus& status);
  // The origin did not run for a while, which counts towards no timeout.
  void handle_stall(TimePoint now);
  void update_role(TimePoint now, const LocalHealth& health);
  // Candidate to leader.
  void activate_epoch();
  void resign_epoch(TimePoint now, std::string_view reason);
  void leave_cluster() { role_ = OriginRole::recovering; }

  [[nodiscard]] OriginRole get_role() const { return role_; }
  [[nodiscard]] std::uint32_t get_epoch() const { return epoch_; }
  // True if the election has lost its data, or if a successor of `peer` needed no election, so that
  // an epoch may be newer than get_epoch().
  [[nodiscard]] bool may_lack_epoch(const OriginStatus& peer) const {
    return has_empty_register_ || peer.has_waiver;
  }
  // True if this candidate has enough votes.
  [[nodiscard]] bool has_won_epoch() const { return votes_.has_won_epoch(epoch_, is_recorded_); }
  // True if the peer has caught up, and has accepted this origin's epoch.
  [[nodiscard]] bool has_voted(const OriginStatus& peer) const;
  // True if this origin leads, and another one has the input of more tracks.
  [[nodiscard]] bool expects_takeover(TimePoint now) const;
  [[nodiscard]] std::size_t count_responsive_peers(TimePoint now) const;
  // True if this origin is alone by configuration, or another one that can acknowledge answers it.
  [[nodiscard]] bool has_quorum(TimePoint now) const;
  // False after a start, until this origin could continue the leader's input without a loss.
  [[nodiscard]] bool has_joined_input() const { return has_joined_input_; }
  // True if this origin leads, and the others cannot have timed it out yet.
  [[nodiscard]] bool is_active(TimePoint now) const;
  // When this origin sent the newest poll that its quorum has answered; `now` if it is alone.
  [[nodiscard]] TimePoint get_quorum_time(TimePoint now) const;
  [[nodiscard]] TimePoint get_next_timeout() const;
  // Sets the fields that describe the role and the health.
  [[nodiscard]] OriginStatus get_status(TimePoint now) const;

 private:
  struct Proposal {
    Campaign campaign;
    std::uint32_t reserved_count = 0;
    TimePoint start_time;
  };

  [[nodiscard]] bool holds_epoch() const { return role_ >= OriginRole::candidate; }
  [[nodiscard]] bool has_leader(TimePoint now) const;
  [[nodiscard]] bool has_active_leader(TimePoint now) const;
  [[nodiscard]] bool has_peer_with_older_input(TimePoint now) const;
  [[nodiscard]] Duration get_isolation_duration(TimePoint now) const;
  void start_campaign(const Proposal& proposal);
  void update_recovery(TimePoint now);
  void recover_fence(TimePoint now);
  [[nodiscard]] bool is_awaiting_input(TimePoint now) const;
  [[nodiscard]] bool has_cleaner_input(TimePoint now, const OriginStatus& leader) const;
  // How long a cause to campaign must last before this origin does; nullopt if there is none.
  [[nodiscard]] std::optional<Duration> get_campaign_delay(TimePoint now) const;
  [[nodiscard]] std::size_t count_preferred_peers(TimePoint now) const;
  void consider_campaign(TimePoint now);
  [[nodiscard]] Proposal make_proposal(TimePoint now) const;
  [[nodiscard]] bool can_skip_election(TimePoint now);
  void handle_campaign_result(TimePoint now, const Proposal& proposal,
                              const CampaignResult& result);
  void accept_proposal(TimePoint now, const Proposal& proposal, bool is_recorded);
  void start_candidacy(TimePoint now, std::uint32_t epoch, std::uint32_t remaining_epoch_count);

  const OriginConfig& config_;
  Election& election_;
  const std::vector<OriginLink>& peers_;
  TimePoint start_time_;
  EpochVotes votes_;
  LocalHealth health_;
  OriginRole role_ = OriginRole::recovering;
  std::uint32_t epoch_ = 0;
  std::uint32_t remaining_epoch_count_ = 0;  // Successors of epoch_ that this process owns.
  bool has_free_successors_ = false;         // As in OriginStatus.
  bool is_recorded_ = true;           // False if this origin took epoch_ without the election.
  std::optional<Proposal> proposal_;  // Of the pending campaign.
  bool has_read_register_ = false;
  bool has_declined_epoch_ = false;
  bool has_recovered_fence_ = false;
  bool has_empty_register_ = false;
  bool has_joined_input_ = false;
  bool lacks_old_input_ = true;  // As in OriginStatus.
  bool has_election_failed_ = false;
  std::optional<std::size_t> leader_link_index_;
  TimePoint leader_contact_time_ = infinite_past;
  TimePoint candidacy_time_ = infinite_past;
  TimePoint update_time_ = start_time_;  // Of the latest update_role or handle_stall.
  TimePoint stall_end_time_ = infinite_past;
  TimePoint failure_time_ = infinite_past;
  std::optional<TimePoint> campaign_cause_time_;  // Since when get_campaign_delay has had a value.
};

}  // namespace fogrelay::origin
