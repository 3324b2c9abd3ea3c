// Sums the shortfalls and the spare capacity that the edges report in their polls.
#pragma once

#include <map>

#include "wire/origin_messages.h"

namespace fogrelay::origin {

// Every edge that admits polls the origins, so this sum reaches it in one round trip whatever the
// number of sites, and also across a partition between edges.
class EdgeBalances {
 public:
  void add_report(TimePoint now, const Address& edge, const CapacityBalance& balance) {
    reports_[edge] = {balance, now};
  }

  // Returns nullopt if no edge has a shortfall.
  [[nodiscard]] std::optional<CapacityBalance> get_sum(TimePoint now) {
    if (now - sum_time_ >= sum_interval) update_sum(now);
    return sum_.shortfall_rate > Bitrate{} ? std::optional{sum_} : std::nullopt;
  }

 private:
  static constexpr Duration sum_interval = 50ms;
  // An overloaded edge loses polls, so its shortfall outlasts the spare capacity of a silent one.
  static constexpr Duration shortfall_lifetime = 3s;
  static constexpr Duration spare_lifetime = 1s;
  static constexpr std::uint64_t max_bits_per_second = 1'000'000'000'000;  // Of one edge.

  struct Report {
    CapacityBalance balance;
    TimePoint time;
  };

  void update_sum(TimePoint now) {
    const auto add_rate = [](Bitrate& sum, Bitrate rate) {
      sum.bits_per_second += std::min(rate.bits_per_second, max_bits_per_second);
    };
    std::erase_if(reports_,
                  [&](const auto& entry) { return now - entry.second.time > shortfall_lifetime; });
    sum_ = {};
    sum_time_ = now;
    for (const auto& [edge, report] : reports_) {
      add_rate(sum_.shortfall_rate, report.balance.shortfall_rate);
      add_rate(sum_.skipping_rate,
               std::min(report.balance.skipping_rate, report.balance.shortfall_rate));
      if (now - report.time > spare_lifetime) continue;
      add_rate(sum_.spare_rate, report.balance.spare_rate);
      add_rate(sum_.idle_rate, std::max(report.balance.idle_rate, report.balance.spare_rate));
    }
  }

  std::map<Address, Report> reports_;
  CapacityBalance sum_;
  TimePoint sum_time_ = infinite_past;
};

}  // namespace fogrelay::origin
