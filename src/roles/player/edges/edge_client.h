// A player's updates to its edges, and their statuses: the join, renewals and direct stripes.
#pragma once

#include "policy/site_selector.h"
#include "roles/player/chunks/timeline.h"
#include "roles/player/edges/direct_planner.h"
#include "roles/player/edges/edge_set.h"
#include "roles/player/repair/request_budget.h"
#include "wire/catalog.h"

namespace fogrelay::player {

struct QueuedRepair {
  std::size_t edge_index = 0;
  bool is_catch_up = false;
  StripeRequest request;
};
using RepairBatch = std::vector<QueuedRepair>;

class EdgeClient {
 public:
  // The references must outlive *this.
  EdgeClient(const PlayerConfig& config, SiteSelector& sites, Random& random, PlayerLease& lease,
             EdgeSet& edges, Timeline& timeline);

  // Changes the indices of the edges.
  void set_sites(TimePoint now, const std::vector<Site>& sites);
  // Leaves the answers to repairs and audits to the caller. An admission changes the indices of the
  // edges.
  [[nodiscard]] Reception handle_control_packet(TimePoint now, EdgeConnection& edge,
                                                ByteView datagram);
  // Asks for admission. Returns when to call again.
  [[nodiscard]] TimePoint run_join(TimePoint now);
  // The first search for fog nodes has ended, so edges must supply the rest.
  void complete_discovery(TimePoint now) {
    is_discovery_complete_ = true;
    edges_.get_current().next_request_time = now;
  }
  // Requests all direct stripes from `stream_edges`, whatever `supply` is.
  void run_tick(TimePoint now, const FogSupply& supply, EdgeSelection stream_edges);
  // Checks soon whether the edge still answers.
  void probe_edge(TimePoint now, EdgeConnection& edge);
  void probe_all_edges(TimePoint now);
  // Opens, or keeps open, the channel to the edge that is asked if the home edge is silent.
  void connect_second_edge(TimePoint now);
  // Sends a RepairRequest or an AuditRequest, by default for the subscription's track.
  void send_with_lease(TimePoint now, EdgeConnection& edge, auto request,
                       std::optional<TrackId> track_id = std::nullopt) const {
    if (!edge.is_lease_confirmed) request.lease = lease_.get_bytes();
    request.track_id = track_id.value_or(timeline_.get_stream().get_track_id());
    edge.use_time = now;
    edge.send_notification(now, request);
  }
  // Sends the requests of `batch` in as few messages as possible, and empties it. The reported
  // delay of the downlink is multiplied by `queue_weight`.
  void send_repairs(TimePoint now, TrackId track_id, RepairBatch& batch, int queue_weight = 1);
  // Ends the session at all edges.
  void leave_edges(TimePoint now);
  // Returns true if the grace period has just ended. The player must then connect and join again.
  [[nodiscard]] bool end_expired_session(TimePoint now, TimePoint previous_tick_time);
  void set_nat_type(std::optional<NatType> nat_type) { nat_type_ = nat_type; }
  // Sets these fields of the next updates and repair requests.
  void describe_downlink(Bitrate rate, bool is_slow, Duration delay) {
    downlink_rate_ = rate;
    is_downlink_slow_ = is_slow;
    downlink_delay_ = delay;
  }
  // Sets these fields of the next updates. Returns true if `max_rate` has changed.
  bool set_rendition_request(Bitrate max_rate, SequenceNumber playback_sequence) {
    playback_sequence_ = playback_sequence;
    return std::exchange(max_rate_, max_rate) != max_rate;
  }
  // `step_down_sequence` is that of the next updates. During a request surge, a switch is about to
  // replace the track's chunks from `replaced_sequence` on, if that is set.
  void describe_step_down(SequenceNumber step_down_sequence, SequenceNumber replaced_sequence) {
    step_down_sequence_ = step_down_sequence;
    replaced_sequence_ = replaced_sequence;
  }
  [[nodiscard]] bool is_replaced(TrackId track_id, SequenceNumber sequence) const {
    return replaced_sequence_.is_set() && sequence >= replaced_sequence_ &&
           track_id == get_track_id();
  }
  // True once an edge has set EdgeStatus::should_hold_keyframes.
  [[nodiscard]] bool has_held_keyframes() const { return standby_start_time_ != infinite_future; }
  [[nodiscard]] bool has_surge(TimePoint now) const { return edges_.get_current().has_surge(now); }
  // Moves the sessions to the track of a new subscription, which ends all direct stripes.
  void restart_sessions(TimePoint now);

  // True if a refusal of needed direct stripes is in force until the next tick: by any edge, or by
  // `edge`.
  [[nodiscard]] bool is_refused(TimePoint now) const {
    return planner_.is_refused(now + get_refusal_margin());
  }
  [[nodiscard]] bool is_refused_by(TimePoint now, const EdgeConnection& edge) const {
    return is_refused(now) && now + get_refusal_margin() < edge.shortage_end_time;
  }
  // The track of the sessions and of the direct stripes.
  [[nodiscard]] TrackId get_track_id() const { return timeline_.get_stream().get_track_id(); }
  [[nodiscard]] std::uint64_t get_requested_count() const { return requested_count_; }
  [[nodiscard]] bool is_discovery_complete() const { return is_discovery_complete_; }
  [[nodiscard]] bool is_downlink_narrow() const { return downlink_rate_ != Bitrate{}; }
  [[nodiscard]] bool is_downlink_slow() const { return is_downlink_slow_; }
  [[nodiscard]] const PlayerLease& get_lease() const { return lease_; }
  [[nodiscard]] TimePoint get_discovery_start_time() const {
    return std::max(lease_.get_admission_time(), track_time_);
  }
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_.get_catalog(); }
  [[nodiscard]] std::size_t count_sites() const { return sites_.get_cluster().sites.size(); }
  [[nodiscard]] Timeline& get_timeline() const { return timeline_; }
  [[nodiscard]] EdgeSet& get_edges() const { return edges_; }
  [[nodiscard]] const DirectPlanner& get_planner() const { return planner_; }
  [[nodiscard]] const RequestBudget& get_budget() const { return budget_; }
  // True if this may be the last tick before an update that can carry a request to the home edge.
  [[nodiscard]] bool is_update_imminent(TimePoint now) const;
  // A request that is due by this time must leave in this tick.
  [[nodiscard]] TimePoint get_request_horizon(TimePoint now) const {
    return edges_.get_request_horizon(now) + budget_.get_backoff(now);
  }

 private:
  // `rtt_estimate` applies if `status` is an announcement.
  void handle_status(TimePoint now, EdgeConnection& edge, const EdgeStatus& status,
                     Duration rtt_estimate);
  void restart_discovery();
  [[nodiscard]] Duration get_refusal_margin() const {
    return std::max<Duration>(15ms, timeline_.get_stream().get_chunk_interval() / 4);
  }
  [[nodiscard]] DirectPlanner::Masks plan_stripes(TimePoint now, const FogSupply& supply,
                                                  EdgeSelection stream_edges);
  // Sends an update to edges_[index] if one is due, or if `mask` or the home edge has changed.
  // `usable_index` is that of the first usable edge.
  void update_edge(TimePoint now, std::size_t index, StripeMask mask, std::size_t usable_index);
  [[nodiscard]] SupplyCounts count_supply() const;
  [[nodiscard]] bool is_supply_report_needed(const EdgeConnection& edge) const;
  // True if playback or the edge's direct stripes have stalled, and it has not been asked lately.
  [[nodiscard]] bool needs_stall_probe(TimePoint now, const EdgeConnection& edge,
                                       bool is_home) const;
  // True while the edges may have all their players' requests about a large failure to answer.
  [[nodiscard]] bool is_paced(TimePoint now) const;
  // The earliest time of an update to `edge` that is neither periodic nor expedited.
  [[nodiscard]] TimePoint get_paced_time(TimePoint now, const EdgeConnection& edge) const;
  // True if the channel to edges_[index] should be open in case the player needs a second edge.
  [[nodiscard]] bool needs_standby(TimePoint now, std::size_t index) const;
  // Ends the handshake with `edge` if nothing has used it lately, and two other edges answer.
  void cancel_idle_handshake(TimePoint now, EdgeConnection& edge);
  void close_if_idle(TimePoint now, EdgeConnection& edge);
  // With `is_last_offer`, the edge gets the counts that no edge has accepted.
  void leave_edge(TimePoint now, EdgeConnection& edge, bool is_last_offer = false);
  [[nodiscard]] PlaybackReporter& get_reporter() { return timeline_.get_log().get_reporter(); }
  // Adds the chunk counts and the delay that no update has had, and repeats unanswered counts.
  void add_playback_report(TimePoint now, EdgeConnection& edge, PlayerUpdate& update);
  // True if the periodic update to `edge` is due within `advance`, and could leave now instead.
  [[nodiscard]] static bool can_advance_update(TimePoint now, const EdgeConnection& edge,
                                               Duration advance);
  void send_update(TimePoint now, EdgeConnection& edge, std::optional<RepairRequest> repair = {});

  const PlayerConfig& config_;
  SiteSelector& sites_;
  Random& random_;
  PlayerLease& lease_;
  EdgeSet& edges_;
  Timeline& timeline_;
  DirectPlanner planner_;
  RequestBudget budget_{config_.cluster->settings};
  CatalogStore catalog_;
  TimePoint start_time_ = infinite_future;  // Of the first update.
  std::uint64_t player_id_;
  std::uint32_t fog_stripe_count_ = 0;
  std::uint64_t requested_count_ = 0;      // Stripes in repair requests.
  std::uint64_t marked_stripe_count_ = 0;  // AssemblyCounters::stripe_count at stripe_time_.
  TimePoint stripe_time_ = infinite_past;  // When another chunk's worth of stripes had arrived.
  std::optional<NatType> nat_type_;
  bool is_discovery_complete_ = false;
  Bitrate downlink_rate_;
  bool is_downlink_slow_ = false;
  Duration downlink_delay_{};
  TimePoint track_time_ = infinite_past;  // Of the last restart_sessions.
  TimePoint switch_report_time_ = infinite_past;
  Bitrate max_rate_ = config_.max_rate;
  SequenceNumber playback_sequence_;
  SequenceNumber step_down_sequence_;
  SequenceNumber replaced_sequence_;
  std::uint32_t live_stripe_count_ = 0;  // From fog nodes, at most data_stripe_count.
  std::uint32_t lost_stripe_count_ = 0;  // Since the last update to the home edge.
  // Between these, the player opens a channel to the second edge, and keeps it until the end.
  TimePoint standby_start_time_ = infinite_future;
  TimePoint standby_end_time_ = infinite_past;
  // Of the latest update with totals, which went to the edge of report_site_id_.
  PlaybackTotals reported_totals_;
  std::optional<std::uint32_t> report_site_id_;
  Duration report_send_time_{};
  PlaybackTotals acknowledged_totals_;
  PlaybackTotals base_totals_;  // Acknowledged, or sent to another edge.
  bool has_overflow_url_ = false;
  std::optional<MatchId> match_;  // Of the first admission.
};

}  // namespace fogrelay::player
