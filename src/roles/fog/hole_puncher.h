// Opens a fog node's NAT for the players that a scheduler introduces.
//
// A NAT that tracks unsolicited packets gives its own host's later flow another public port. The
// first punch therefore expires before it reaches the player's NAT. See journal/punch-order.md.
#pragma once

#include <algorithm>

#include "roles/fog/fog_node.h"
#include "transport/paced_network.h"
#include "wire/channel_packet.h"
#include "wire/messages.h"

namespace fogrelay::fog {

class HolePuncher {
 public:
  // The references must outlive *this.
  HolePuncher(PacedNetwork& network, const FogConfig& config, std::uint64_t node_id)
      : network_(network), config_(config), node_id_(node_id) {}

  void add_target(TimePoint now, const Introduction& introduction, NatType own_nat_type) {
    remove_target(introduction.player_address);
    if (targets_.size() == max_target_count) return;
    const bool is_symmetric = own_nat_type == NatType::symmetric;
    Target& target =
        targets_.emplace_back(Target{introduction.player_address, introduction.ice_check});
    // Behind a symmetric NAT, the player learns the node's port from the punch.
    if (is_symmetric || !config_.send_with_hop_limit) {
      send_punch(target);
    } else {
      send_limited_punch(target);
    }
    target.due_time = now + punch_interval;
    next_timeout_ = std::min(next_timeout_, target.due_time);
  }
  void remove_target(const Address& address) {
    std::erase_if(targets_, [&](const Target& target) { return target.address == address; });
  }
  void handle_timeout(TimePoint now) {
    if (now < next_timeout_) return;
    next_timeout_ = infinite_future;
    for (Target& target : targets_) {
      if (now >= target.due_time) {
        send_punch(target);
        target.due_time = now + punch_interval;
      }
      if (target.remaining_count > 0) next_timeout_ = std::min(next_timeout_, target.due_time);
    }
    std::erase_if(targets_, [](const Target& target) { return target.remaining_count == 0; });
  }
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  static constexpr Duration punch_interval = 100ms;
  static constexpr std::size_t max_target_count = 1024;
  static constexpr int first_hop_limit = 2;  // The packet expires after the home's router.
  struct Target {
    Address address;
    Bytes ice_check;
    std::uint32_t remaining_count = 3;
    TimePoint due_time{};
  };

  void send_punch(Target& target) {
    const auto punch = channel_packet::make_prefix(PacketType::punch, node_id_);
    network_.send(target.address, target.ice_check.empty() ? ByteView{punch} : target.ice_check,
                  {});
    --target.remaining_count;
  }

  void send_limited_punch(Target& target) {
    const auto punch = channel_packet::make_prefix(PacketType::punch, node_id_);
    if (network_.reserve_upload(punch.size() + target.address.get_wire_overhead(),
                                TrafficClass::control)) {
      config_.send_with_hop_limit(target.address, punch, first_hop_limit);
    }
    --target.remaining_count;
  }

  PacedNetwork& network_;
  const FogConfig& config_;
  std::uint64_t node_id_;
  std::vector<Target> targets_;
  TimePoint next_timeout_ = infinite_future;
};

}  // namespace fogrelay::fog
