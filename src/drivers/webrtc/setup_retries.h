// The timers with which a node repeats the end of a connection's setup. A browser would repeat its
// SCTP INIT only after a second.
#pragma once

#include <algorithm>
#include <set>
#include <unordered_map>

#include "base/address.h"
#include "base/units.h"

namespace fogrelay::webrtc {

class SetupRetries {
 public:
  static constexpr int max_retry_count = 4;
  static constexpr Duration min_retry_interval = 50ms;

  void start_timer(TimePoint now, const Address& peer, Duration rtt) {
    stop_timer(peer);
    timers_[peer].interval = std::max(min_retry_interval, rtt * 3 / 2);
    restart_timer(now, peer);
  }
  // No effect if `peer` has no timer.
  void restart_timer(TimePoint now, const Address& peer) {
    const auto entry = timers_.find(peer);
    if (entry == timers_.end()) return;
    Timer& timer = entry->second;
    queue_.erase({timer.expiry_time, peer});
    timer.expiry_time = now + timer.interval;
    queue_.emplace(timer.expiry_time, peer);
  }
  void stop_timer(const Address& peer) {
    if (const auto node = timers_.extract(peer)) queue_.erase({node.mapped().expiry_time, peer});
  }
  // Returns a peer whose timer has expired, and counts a retry for it.
  [[nodiscard]] std::optional<Address> take_expired_peer(TimePoint now) {
    if (now < get_next_timeout()) return std::nullopt;
    const Address peer = queue_.begin()->second;
    ++timers_.at(peer).retry_count < max_retry_count ? restart_timer(now, peer) : stop_timer(peer);
    return peer;
  }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return queue_.empty() ? infinite_future : queue_.begin()->first;
  }

 private:
  struct Timer {
    Duration interval{};
    TimePoint expiry_time;
    int retry_count = 0;
  };

  std::unordered_map<Address, Timer> timers_;
  std::set<std::pair<TimePoint, Address>> queue_;
};

}  // namespace fogrelay::webrtc
