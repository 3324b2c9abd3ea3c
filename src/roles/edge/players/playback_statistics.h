// Sums what an edge's players report of their playback.
#pragma once

#include <algorithm>
#include <map>

#include "transport/channel.h"
#include "wire/messages.h"

namespace fogrelay::edge {

class PlaybackStatistics {
 public:
  void add_update(TimePoint now, PeerIndex peer, const PlayerUpdate& update) {
    played_count_ += std::min(update.played_count, max_reported_count);
    skipped_count_ += std::min(update.skipped_count, max_reported_count);
    if (update.skipped_count > 0) skip_times_[peer] = now;
    if (update.max_delay > 0us && delay_samples_.size() < max_delay_sample_count) {
      delay_samples_.push_back(update.max_delay);
    }
  }

  // Call a few times per second.
  void advance_time(TimePoint now) {
    std::erase_if(skip_times_,
                  [&](const auto& entry) { return now - entry.second > skipping_duration; });
    if (now - delay_window_time_ < delay_window) return;
    delay_window_time_ = now;
    const auto percentile = delay_samples_.begin() + std::ssize(delay_samples_) * 99 / 100;
    std::ranges::nth_element(delay_samples_, percentile);
    delay_p99_ = delay_samples_.empty() ? 0us : *percentile;
    delay_samples_.clear();
  }

  [[nodiscard]] std::size_t get_skipping_count() const { return skip_times_.size(); }

  void collect_metrics(MetricSink& sink) const {
    sink.add_count("edge_players_skipping", "Players that reported a skip in the last 2.5 s.",
                   skip_times_.size());
    sink.add_count("edge_player_played_chunks_total", "Chunks that players report as played.",
                   played_count_);
    sink.add_count("edge_player_skipped_chunks_total", "Chunks that players report as skipped.",
                   skipped_count_);
    sink.add_metric("edge_player_delay_p99_seconds",
                    "99th percentile of the worst delay in each player's last report.",
                    to_seconds(delay_p99_));
  }

 private:
  static constexpr Duration delay_window = 2500ms;
  static constexpr Duration skipping_duration = 2500ms;  // Longer than the renewal interval.
  static constexpr std::size_t max_delay_sample_count = 1 << 17;
  static constexpr std::uint32_t max_reported_count = 1000;

  std::uint64_t played_count_ = 0;
  std::uint64_t skipped_count_ = 0;
  std::map<PeerIndex, TimePoint> skip_times_;  // Of each player's last report of a skip, if recent.
  std::vector<Duration> delay_samples_;
  TimePoint delay_window_time_;
  Duration delay_p99_{};
};

}  // namespace fogrelay::edge
