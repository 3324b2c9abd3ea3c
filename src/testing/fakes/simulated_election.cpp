#include "testing/fakes/simulated_election.h"

#include <algorithm>

namespace fogrelay::fakes {

void SimulatedElection::start_campaign(TimePoint now, Campaign campaign) {
  if (!can_reach_etcd()) {
    result_ = {.error = "etcd request timed out"};
    result_time_ = now + etcd_.request_timeout;
    return;
  }
  const bool is_elected = campaign.can_replace(etcd_.epoch);
  const bool is_failover = campaign.proposed_epoch != 0 && etcd_.epoch != 0;
  if (is_elected) etcd_.epoch = campaign.proposed_epoch;
  result_ = {.is_elected = is_elected, .epoch = etcd_.epoch};
  result_time_ = now + etcd_.campaign_latency + (is_failover ? etcd_.failover_delay : 0us);
}

std::optional<CampaignResult> SimulatedElection::poll_campaign_result(TimePoint now) {
  if (now < result_time_) return std::nullopt;
  result_time_ = infinite_future;
  // The campaign has taken effect, but a partition can still lose its reply.
  if (!can_reach_etcd()) return CampaignResult{.error = "etcd request timed out"};
  return result_;
}

bool SimulatedElection::is_degraded(TimePoint now) {
  if (can_reach_etcd()) {
    outage_start_time_.reset();
    return false;
  }
  // A restarted origin can have an earlier clock.
  outage_start_time_ = std::min(now, outage_start_time_.value_or(now));
  return now - *outage_start_time_ >= etcd_.detection_delay;
}

}  // namespace fogrelay::fakes
