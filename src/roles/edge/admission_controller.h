// Measures the conditions under which the ledger admits, and exchanges them with other edges as
// rates. See journal/local-admission.md.
#pragma once

#include "roles/edge/capacity/headroom_exchange.h"
#include "roles/edge/egress/feed_service.h"
#include "roles/edge/players/player_service.h"

namespace fogrelay::edge {

// An edge stops admitting only for its own overload, or if the shortfalls of all edges together
// exceed their spare capacity.
class AdmissionController {
 public:
  // The references must outlive *this.
  AdmissionController(EdgeContext& context, const ClientIdentity& identity, PlayerService& players,
                      FeedService& feeds, TimePoint now);

  void set_sites(const ClusterInfo& cluster) { exchange_.set_sites(cluster); }
  [[nodiscard]] HeadroomExchange& get_exchange() { return exchange_; }
  // Returns false if the datagram is no neighbor's reply.
  [[nodiscard]] bool handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
    return exchange_.handle_datagram(now, source, datagram);
  }
  void handle_report(TimePoint now, PeerIndex peer, const HeadroomReport& request);
  void prepare_poll(OriginPoll& poll) const;
  void handle_status(TimePoint now, const OriginStatus& status);

  // Admitted players draw little from an edge, so one that has been away takes its reserve for free
  // capacity. It admits again once those players have renewed, and the other edges have reported.
  void restart_warm_up(TimePoint now);
  // A track with players has no input, so they cannot verify their fog nodes.
  void record_break(TimePoint now) { break_time_ = now; }
  // The link, the CPU or the host limits what the edge sends.
  void record_saturation(TimePoint now) { overload_.record_saturation(now); }
  void set_joins_frozen(TimePoint now, bool is_frozen);
  // Call at each tick of the edge. `capacity` is the rate that its egress can sustain.
  void run_tick(TimePoint now, ByteRate capacity, bool are_origins_silent);

  [[nodiscard]] bool is_warm(TimePoint now) const { return now >= warm_time_; }
  // True if this edge or a neighbor has admitted players.
  [[nodiscard]] bool has_audience(TimePoint now) const;

 private:
  void update_referrals(TimePoint now);
  void measure_population(TimePoint now);
  void update_balance(TimePoint now, const SkipCounts& own_counts, const SkipCounts& nearby_counts);
  void update_conditions(TimePoint now);
  [[nodiscard]] SkipCounts count_skips(TimePoint now) const;
  [[nodiscard]] ByteRate get_largest_stream_rate() const;
  [[nodiscard]] HeadroomReport make_report(TimePoint now) const;

  EdgeContext& context_;
  PlayerService& players_;
  FeedService& feeds_;
  HeadroomExchange exchange_;
  OverloadDetector overload_;
  CapacityBalance balance_;
  bool are_joins_frozen_ = false;
  std::uint32_t feed_count_ = 0;
  std::optional<JoinReferral> relayed_join_referral_;
  std::optional<std::uint32_t> spare_neighbor_id_;
  TimePoint warm_time_;
  TimePoint break_time_ = infinite_past;
  TimePoint shortage_time_ = infinite_past;   // When an origin's sum last showed a shortage.
  TimePoint shortfall_time_ = infinite_past;  // When one last showed any shortfall.
  TimePoint status_time_;                     // Of any origin, or of the construction.
  TimePoint sample_time_;
  TimePoint report_time_;
};

}  // namespace fogrelay::edge
