// Records which players one edge serves: those whose lease it counts, and those that it sends to.
#pragma once

#include <unordered_map>

#include "testing/checker/record.h"

namespace fogrelay::checker {

class ServiceRecorder {
 public:
  // `periods` must outlive *this.
  ServiceRecorder(NodeIndex edge, std::vector<ServicePeriod>& periods)
      : edge_(edge), periods_(periods) {}

  // Call for each update and repair request of a player.
  void record_request(RunTime now, NodeIndex index, const Address& address) {
    Player& player = players_[index];
    if (player.address && player.address != address) player = {.has_predecessor = true};
    player.address = address;
    player.request_time = now;
  }
  // Call for each status. `is_home`: the player is admitted, and wants this edge to count it.
  void record_status(RunTime now, NodeIndex index, bool is_home) {
    std::optional<std::size_t>& period_index = players_[index].lease_period_index;
    if (period_index && periods_[*period_index].end < now) period_index.reset();
    if (!period_index && !is_home) return;
    if (!period_index) period_index = add_period({edge_, index, now});
    periods_[*period_index].end = is_home ? now + player_silence_timeout : now;
  }
  // A stripe that is not `is_requested` may be for an earlier process on the player's node.
  void record_stripe(RunTime now, NodeIndex index, bool is_requested) {
    Player& player = players_[index];
    if (!is_requested && player.has_predecessor) return;
    std::optional<std::size_t>& period_index = player.stripe_period_index;
    if (!period_index || now - periods_[*period_index].end > 1s)
      period_index = add_period({edge_, index, now, now, true, player.request_time});
    periods_[*period_index].end = now;
  }

 private:
  struct Player {
    std::optional<Address> address;
    RunTime request_time = never;
    bool has_predecessor = false;
    std::optional<std::size_t> lease_period_index;
    std::optional<std::size_t> stripe_period_index;
  };

  std::size_t add_period(const ServicePeriod& period) {
    periods_.push_back(period);
    return periods_.size() - 1;
  }

  NodeIndex edge_;
  std::vector<ServicePeriod>& periods_;
  std::unordered_map<NodeIndex, Player> players_;
};

}  // namespace fogrelay::checker
