// The boundary between the origin's state machine and the service that elects the active origin.
//
// The service holds one linearizable register: the newest epoch. An origin wins an epoch by a
// compare-and-swap on it, so no two origins ever win the same one. The origins detect a failed
// leader themselves, and a leader resigns by telling them; see journal/origin-election.md. While
// the service is down, they can elect a leader by votes alone; see roles/origin/epoch_votes.h.
#pragma once

#include <optional>
#include <string>

#include "base/units.h"

namespace fogrelay::inline base {

struct Campaign {
  // The newest epoch that the candidate knows, and whose leader it considers gone.
  std::uint32_t known_epoch = 0;
  // Replaces the register's value unless that exceeds known_epoch. Zero only reads the register.
  std::uint32_t proposed_epoch = 0;

  [[nodiscard]] constexpr bool can_replace(std::uint32_t stored_epoch) const {
    return proposed_epoch > known_epoch && stored_epoch <= known_epoch;
  }
};

struct CampaignResult {
  bool is_elected = false;
  std::uint32_t epoch = 0;  // The register's value after the campaign.
  std::string error;        // If not empty, the outcome is unknown and the rest is not set.
};

// The origin polls its election from Node::handle_timeout, and includes get_next_timeout() in its
// own, so a driver never calls these methods.
class Election {
 public:
  virtual ~Election() = default;
  // The result of the previous call must have been polled. Every campaign has a result.
  virtual void start_campaign(TimePoint now, Campaign campaign) = 0;
  [[nodiscard]] virtual std::optional<CampaignResult> poll_campaign_result(TimePoint now) = 0;
  // When poll_campaign_result returns a result, or infinite_future if that is not known yet.
  [[nodiscard]] virtual TimePoint get_next_timeout() const = 0;
  // True if the service has failed, or would fail together with one more member.
  [[nodiscard]] virtual bool is_degraded(TimePoint /*now*/) { return false; }
};

}  // namespace fogrelay::inline base
