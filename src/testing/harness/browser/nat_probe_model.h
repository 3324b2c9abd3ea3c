// web/package/src/nat_probe.js, with the slower timers of Chromium and Firefox.
#pragma once

#include "base/node.h"

namespace fogrelay::harness {

// The retransmissions of one ICE check.
struct CheckTimer {
  TimePoint send_time;
  Duration retry_interval;

  [[nodiscard]] bool take_if_due(TimePoint now);
};

class SiteQueryModel {
 public:
  // `network` must outlive *this.
  SiteQueryModel(Network& network, TimePoint now, const Address& scheduler);

  void handle_datagram(const Address& source, ByteView datagram);
  // Returns the mapped port, once there is one.
  [[nodiscard]] std::optional<std::uint16_t> handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  [[nodiscard]] bool has_expired(TimePoint now) const;

 private:
  Network& network_;
  Address scheduler_;
  TimePoint start_time_;
  TimePoint next_timeout_ = start_time_;
  CheckTimer check_;
  std::optional<std::uint16_t> port_;
};

class NatProbeModel {
 public:
  // `network` must outlive *this.
  NatProbeModel(Network& network, TimePoint now, const Address& edge, const Address& scheduler);

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  // Returns the result, once there is one.
  [[nodiscard]] std::optional<NatBehavior> handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  [[nodiscard]] bool has_expired(TimePoint now) const;

 private:
  Network& network_;
  Address edge_;
  Address scheduler_;
  TimePoint start_time_;
  TimePoint next_timeout_ = start_time_;
  CheckTimer mapping_check_;
  CheckTimer filter_check_;
  std::optional<std::uint16_t> edge_port_;  // These two are public ports that the servers observe.
  std::optional<std::uint16_t> scheduler_port_;
  bool has_reverse_check_ = false;
};

}  // namespace fogrelay::harness
