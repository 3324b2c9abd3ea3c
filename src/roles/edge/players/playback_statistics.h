// Which of an edge's players skip now, and their present delay. ViewerMeter has the counts.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "transport/channel.h"
#include "wire/messages.h"

namespace fogrelay::edge {

class PlaybackStatistics {
 public:
  // A modified player can report anything, so each channel counts for one delay in each window.
  void add_update(TimePoint now, PeerIndex peer, const PlayerUpdate& update) {
    if (peer >= reporters_.size()) reporters_.resize(peer + 1);
    Reporter& reporter = reporters_[peer];
    if (update.skipped_count > 0) {
      SkipReport& report = skips_[peer];
      slow_line_count_ -= report.is_line_slow ? 1 : 0;
      report = {now, update.is_downlink_slow || update.downlink_rate != Bitrate{}};
      slow_line_count_ += report.is_line_slow ? 1 : 0;
    }
    if (update.max_delay <= 0us) return;
    if (std::exchange(reporter.window_time, delay_window_time_) != delay_window_time_) {
      reporter.sample_index = delay_samples_.size();
      delay_samples_.emplace_back();
    }
    Duration& sample = delay_samples_[reporter.sample_index];
    sample = std::max(sample, std::min(update.max_delay, max_reported_delay));
  }

  // Call a few times per second.
  void advance_time(TimePoint now) {
    std::erase_if(skips_,
                  [&](const auto& entry) { return now - entry.second.time > skipping_duration; });
    slow_line_count_ = static_cast<std::size_t>(
        std::ranges::count_if(skips_, [](const auto& entry) { return entry.second.is_line_slow; }));
    if (now - delay_window_time_ < delay_window) return;
    delay_window_time_ = now;
    const auto percentile = delay_samples_.begin() + std::ssize(delay_samples_) * 99 / 100;
    std::ranges::nth_element(delay_samples_, percentile);
    delay_p99_ = delay_samples_.empty() ? 0us : *percentile;
    delay_samples_.clear();
  }

  [[nodiscard]] std::size_t get_skipping_count() const { return skips_.size(); }
  // The part of get_skipping_count that is limited by its own line.
  [[nodiscard]] std::size_t get_slow_line_count() const { return slow_line_count_; }

  void collect_metrics(MetricSink& sink) const {
    sink.add_count("edge_players_skipping", "Players that reported a skip in the last 2.5 s.",
                   skips_.size());
    sink.add_metric("edge_player_delay_p99_seconds",
                    "99th percentile of the worst delay in each player's last report.",
                    to_seconds(delay_p99_));
  }

 private:
  struct SkipReport {
    TimePoint time;
    bool is_line_slow = false;
  };

  static constexpr Duration delay_window = 2500ms;
  static constexpr Duration skipping_duration = 2500ms;  // Longer than the renewal interval.
  static constexpr Duration max_reported_delay = 60s;

  struct Reporter {
    TimePoint window_time = infinite_past;  // Of the window in which sample_index is valid.
    std::size_t sample_index = 0;
  };

  std::vector<Reporter> reporters_;        // By PeerIndex.
  std::map<PeerIndex, SkipReport> skips_;  // Each player's last, if it is recent.
  std::size_t slow_line_count_ = 0;
  std::vector<Duration> delay_samples_;
  TimePoint delay_window_time_;
  Duration delay_p99_{};
};

}  // namespace fogrelay::edge
