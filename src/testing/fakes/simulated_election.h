// A model of the etcd election in virtual time.
#pragma once

#include "base/election.h"

namespace fogrelay::fakes {

// The state of the etcd cluster. Not thread-safe: run all origins on one thread.
struct SimulatedEtcd {
  std::uint32_t epoch = 0;
  bool is_down = false;  // For all origins.
  Duration campaign_latency = 20ms;
  Duration
      failover_delay{};  // Added to each campaign but the first, as by an election within etcd.
  Duration request_timeout = 1s;
  Duration detection_delay = 4s;  // Until an origin's monitor reports that etcd is unreachable.
};

// One origin's client. It needs no event from the simulator: the origin's own timeouts drive it,
// so it also stops while the origin is paused. It can be reused after the origin restarts.
class SimulatedElection final : public Election {
 public:
  explicit SimulatedElection(SimulatedEtcd& etcd) : etcd_{etcd} {}  // `etcd` must outlive *this.

  // While etcd is unreachable, campaigns time out.
  void set_reachable(bool is_reachable) { is_reachable_ = is_reachable; }

  void start_campaign(TimePoint now, Campaign campaign) override;
  [[nodiscard]] std::optional<CampaignResult> poll_campaign_result(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override { return result_time_; }
  [[nodiscard]] bool is_degraded(TimePoint now) override;

 private:
  [[nodiscard]] bool can_reach_etcd() const { return is_reachable_ && !etcd_.is_down; }

  SimulatedEtcd& etcd_;
  bool is_reachable_ = true;
  std::optional<TimePoint> outage_start_time_;
  CampaignResult result_;
  TimePoint result_time_ = infinite_future;
};

}  // namespace fogrelay::fakes
