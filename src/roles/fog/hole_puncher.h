// Opens a fog node's NAT for the players that a scheduler introduces.
#pragma once

#include <algorithm>

#include "wire/channel_packet.h"
#include "wire/messages.h"

namespace fogrelay::fog {

class HolePuncher {
 public:
  // `network` must outlive *this.
  HolePuncher(Network& network, std::uint64_t node_id) : network_(network), node_id_(node_id) {}

  void add_target(TimePoint now, const Introduction& introduction) {
    remove_target(introduction.player_address);
    if (targets_.size() == max_target_count) return;
    send_punch(targets_.emplace_back(Target{introduction.player_address, introduction.ice_check}));
    next_timeout_ = std::min(next_timeout_, now + punch_interval);
  }
  void remove_target(const Address& address) {
    std::erase_if(targets_, [&](const Target& target) { return target.address == address; });
  }
  void handle_timeout(TimePoint now) {
    if (now < next_timeout_) return;
    for (Target& target : targets_) send_punch(target);
    std::erase_if(targets_, [](const Target& target) { return target.remaining_count == 0; });
    next_timeout_ = targets_.empty() ? infinite_future : now + punch_interval;
  }
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  static constexpr Duration punch_interval = 100ms;
  static constexpr std::size_t max_target_count = 1024;
  struct Target {
    Address address;
    Bytes ice_check;
    std::uint32_t remaining_count = 3;
  };

  void send_punch(Target& target) {
    const auto punch = channel_packet::make_prefix(PacketType::punch, node_id_);
    network_.send(target.address, target.ice_check.empty() ? ByteView{punch} : target.ice_check,
                  {});
    --target.remaining_count;
  }

  Network& network_;
  std::uint64_t node_id_;
  std::vector<Target> targets_;
  TimePoint next_timeout_ = infinite_future;
};

}  // namespace fogrelay::fog
