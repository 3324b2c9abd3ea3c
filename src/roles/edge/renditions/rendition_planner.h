// Applies the policies of policy/rendition_mix.h to the players of one edge.
#pragma once

#include <deque>

#include "policy/rendition_mix.h"
#include "roles/edge/capacity/headroom_exchange.h"
#include "roles/edge/renditions/audience_survey.h"

namespace fogrelay::edge {

// In order of priority: a lowered player's return to its entitlement, a join, and a raise above the
// entitlement, which is revoked for either of the others. Raises level the audience from the
// bottom.
class RenditionPlanner {
 public:
  // The references must outlive *this.
  RenditionPlanner(EdgeContext& context, PlayerSessions& sessions, TrackSwitcher& switcher,
                   const JoinClasses& join_classes)
      : context_(context),
        sessions_(sessions),
        switcher_(switcher),
        join_classes_(join_classes),
        expected_count_(context.settings.expected_viewers) {}

  void set_expected_viewers(std::uint32_t viewer_count) { expected_count_ = viewer_count; }
  void set_remote_audience(const RemoteAudience& audience) { remote_ = audience; }
  // The track on which the waiting `session` would start.
  [[nodiscard]] const EdgeTrack& get_join_track(const EdgeSession& session) const;
  // Sets the track and the entitlement of a player that is being admitted.
  void admit_player(TimePoint now, PeerIndex peer);
  // Call a few times per second. `waiting_count` players wait for admission.
  void plan_switches(TimePoint now, std::size_t waiting_count);

  // How much of the reserve joins may take, because revocations will return it.
  [[nodiscard]] ByteRate get_join_room() const;
  // True while players should exchange their direct stripes for fog slots that switches have freed.
  [[nodiscard]] bool needs_direct_stripes(TimePoint now) const { return now < shortage_end_time_; }
  // Players that have been lowered for long, and have yet to take the offer of their entitlement. A
  // further fault may still prevent their return, so joins must not overtake them.
  [[nodiscard]] std::uint32_t count_overdue_returns(TimePoint now) const;
  [[nodiscard]] std::optional<AudienceReport> get_report() const;
  void collect_metrics(MetricSink& sink) const;

 private:
  struct JoinChoice {
    const EdgeTrack* admitted_track = nullptr;
    const EdgeTrack* track = nullptr;
    ByteRate credit;
  };

  [[nodiscard]] JoinChoice choose_join(const EdgeSession& session) const;
  // Of the cluster, if the edges reserve `cut_ratio` of what fog nodes supply.
  [[nodiscard]] ByteRate estimate_capacity(double cut_ratio) const;
  [[nodiscard]] Audience estimate_audience() const;
  [[nodiscard]] double get_own_share(const Audience& audience) const;
  [[nodiscard]] ByteRate get_own_raise_budget(const Audience& audience,
                                              const EdgeTrack& track) const;
  // Up to this many of the edge's players may be lowered, starved or revoked for causes of their
  // own.
  [[nodiscard]] double get_routine_count() const;
  // What the edge keeps free for its own lowered and starved players, up to get_routine_count.
  [[nodiscard]] ByteRate get_routine_rate(const Audience& audience) const;
  // What the cluster certainly carries for players within their entitlements.
  [[nodiscard]] ByteRate get_entitled_capacity(const Audience& audience) const;
  // The same, with the part of the reserve that restorations may take.
  [[nodiscard]] ByteRate get_restore_capacity(const Audience& audience) const;
  // True if admitted players need the capacity that raises have, here or at other edges.
  [[nodiscard]] bool has_shortfall(const Audience& audience) const;
  // True if fog slots are idle, so that only the edge's own capacity is scarce.
  [[nodiscard]] bool has_idle_fog() const;
  // True if raises may reserve less than they could need, because players can step down.
  [[nodiscard]] bool can_overcommit() const;
  // The part of the reserve that raises may borrow once there are enough of them.
  [[nodiscard]] ByteRate get_lendable_reserve() const;
  // Decides whether players hold keyframes, and lends a part of the reserve to raises if they do.
  void update_step_down();
  void measure_growth(TimePoint now);
  void measure_supply(TimePoint now);
  void update_cut_rate(TimePoint now);
  // Of the fog nodes that players can already use, with `increase` beyond the pending switches.
  [[nodiscard]] double get_fog_utilization(ByteRate increase) const;
  // The share of the higher `target` that the player will need from the edge during its switch.
  [[nodiscard]] double get_switch_share(const SwitchCandidate& candidate,
                                        const EdgeTrack& target) const;
  void restore_players(TimePoint now);
  // What revocations must free because of the egress backlog.
  [[nodiscard]] ByteRate get_drain_rate(TimePoint now) const;
  [[nodiscard]] ByteRate get_revocation_demand(TimePoint now, const Audience& audience) const;
  void revoke_raises(TimePoint now, const Audience& audience);
  // What a switch above the entitlement may reserve.
  [[nodiscard]] ByteRate get_raise_room(const EdgeTrack& target) const;
  void raise_players(TimePoint now, const Audience& audience);
  void start_switch(TimePoint now, const SwitchCandidate& candidate, const EdgeTrack& target,
                    double edge_share = 1);

  EdgeContext& context_;
  PlayerSessions& sessions_;
  TrackSwitcher& switcher_;
  const JoinClasses& join_classes_;
  std::uint32_t expected_count_;
  AudienceSurvey survey_;
  std::uint32_t waiting_count_ = 0;
  RemoteAudience remote_;
  ByteRate join_credit_;
  std::deque<std::pair<TimePoint, double>> player_counts_;  // Of the cluster.
  double join_rate_ = 0;
  std::deque<std::pair<TimePoint, ByteRate>> supply_samples_;  // Of Ledger::get_player_supply.
  TimePoint surplus_time_;                                     // When the reserve was last whole.
  ByteRate cut_rate_;                           // The part of the reserve that is in use for a cut.
  TimePoint raise_start_time_ = infinite_past;  // No raise before it.
  std::optional<TimePoint> shortage_end_time_;
  TimePoint restored_time_;              // When no player last waited for its restoration.
  bool is_restoration_covered_ = false;  // Joins at other edges cannot delay it.
  TimePoint progress_time_;              // When a restoration last started, or none was due.
  bool is_restoration_blocked_ = false;
};

}  // namespace fogrelay::edge
