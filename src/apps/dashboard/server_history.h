// One server's counters over the last few seconds, and across its restarts.
#pragma once

#include <array>
#include <deque>

#include "apps/admin/cluster_summary.h"

namespace fogrelay::dashboard {

enum class ServerCounter : std::uint8_t {
  sent_bytes,
  skipped_chunks,
  repair_stripes,
  expected_stripes,
  lost_stripes,
};

class ServerHistory {
 public:
  static constexpr Duration window_duration = 10s;  // Two reports from each player, by default.

  void add_reply(TimePoint now, const admin::ServerReply& reply);  // `now` must increase.

  [[nodiscard]] std::optional<TimePoint> get_answer_time() const;
  // These two are as of an edge's last answer.
  [[nodiscard]] admin::Figure get_skipped_count() const { return skipped_count_; }
  [[nodiscard]] admin::Figure get_viewer_count() const { return viewer_count_; }
  // These two are unknown unless the server answered the last poll and an earlier one.
  [[nodiscard]] admin::Figure get_rate(
      ServerCounter counter) const;  // Per second, since that poll.
  [[nodiscard]] admin::Figure get_window_increase(ServerCounter counter) const;

 private:
  using Counters = std::array<double, 5>;  // By ServerCounter.
  struct Reading {
    TimePoint time;
    Counters totals{};
  };
  [[nodiscard]] double get_increase(ServerCounter counter, const Reading& start) const;

  bool is_reachable_ = false;
  double uptime_seconds_ = 0;
  admin::Figure skipped_count_;
  admin::Figure viewer_count_;
  Counters reported_values_{};
  std::deque<Reading> readings_;  // Those in the window, and at least the last two.
};

}  // namespace fogrelay::dashboard
