// Tells the viewer when a session's access, connection or supply changes.
#pragma once

#include "roles/player/edges/edge_client.h"
#include "roles/player/edges/transport_selector.h"
#include "roles/player/fog/scheduler_set.h"

namespace fogrelay::player {

// Each report_ method gives a notice only if the state differs from the last reported one.
class StatusNotices {
 public:
  // The references must outlive *this.
  StatusNotices(const PlayerConfig& config, PlayerOutput& output, PlayerLease& lease,
                EdgeClient& client, const SchedulerSet& schedulers)
      : config_(config), output_(output), lease_(lease), client_(client), schedulers_(schedulers) {}

  // `status` answers a player that is not admitted.
  void report_stream_error(const EdgeStatus& status);
  void report_denial(TimePoint now);
  // It arrives with each lease, for the notice `servers_unreachable`.
  void set_overflow_url(std::string url) { overflow_url_ = std::move(url); }
  void report_network_state(TimePoint now, TransportSelector& transport, const LinkEstimator& link);
  // Returns true if starvation has started or ended.
  [[nodiscard]] bool report_starvation();
  // For the end of an admission, which has its own notice.
  void clear_starvation() { is_starved_ = false; }
  // The cause with which an edge or a scheduler has ended the admitted session.
  [[nodiscard]] std::optional<DenialCause> find_session_denial(TimePoint now) const;
  void report_session_denial(DenialCause cause);
  void collect_metrics(MetricSink& sink) const;

  [[nodiscard]] bool are_servers_unreachable() const { return are_servers_unreachable_; }
  [[nodiscard]] bool is_denied() const { return denial_cause_.has_value(); }
  [[nodiscard]] bool is_starved() const { return is_starved_; }

 private:
  const PlayerConfig& config_;
  PlayerOutput& output_;
  PlayerLease& lease_;
  EdgeClient& client_;
  const SchedulerSet& schedulers_;
  std::string overflow_url_;
  bool are_edges_silent_ = false;
  bool are_servers_unreachable_ = false;
  bool is_downlink_slow_ = false;
  bool is_starved_ = false;
  std::optional<DenialCause> denial_cause_;
  StreamError stream_error_{};
};

}  // namespace fogrelay::player
