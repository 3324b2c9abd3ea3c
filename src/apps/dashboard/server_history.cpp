#include "apps/dashboard/server_history.h"

#include <algorithm>

namespace fogrelay::dashboard {
namespace {

constexpr std::array<std::string_view, 5> metric_names{
    "edge_sent_bytes_total", "edge_player_skipped_chunks_total", "edge_repair_stripes_total",
    "scheduler_expected_stripes_total", "scheduler_lost_stripes_total"};

}  // namespace

void ServerHistory::add_reply(TimePoint now, const admin::ServerReply& reply) {
  is_reachable_ = reply.status.has_value();
  if (!is_reachable_) return;
  skipped_count_ = admin::find_chunk_count(reply, "skipped");
  viewer_count_ = admin::count_served_viewers(reply);
  Counters values{};
  std::ranges::transform(metric_names, values.begin(),
                         [&](std::string_view name) { return reply.status->get_metric(name); });
  // A server that was unreachable for a while may have restarted and passed its former uptime.
  const bool has_restarted = reply.status->uptime_seconds < uptime_seconds_ ||
                             !std::ranges::equal(values, reported_values_, std::greater_equal{});
  if (has_restarted) reported_values_ = {};
  Counters totals = readings_.empty() ? Counters{} : readings_.back().totals;
  for (std::size_t index = 0; index < totals.size(); ++index) {
    totals.at(index) += values.at(index) - reported_values_.at(index);
  }
  reported_values_ = values;
  uptime_seconds_ = reply.status->uptime_seconds;
  readings_.push_back({now, totals});
  while (readings_.size() > 2 && now - readings_.front().time > window_duration) {
    readings_.pop_front();
  }
}

std::optional<TimePoint> ServerHistory::get_answer_time() const {
  return readings_.empty() ? std::nullopt : std::optional{readings_.back().time};
}

admin::Figure ServerHistory::get_rate(ServerCounter counter) const {
  if (!is_reachable_ || readings_.size() < 2) return std::nullopt;
  const Reading& previous = readings_[readings_.size() - 2];
  return get_increase(counter, previous) / to_seconds(readings_.back().time - previous.time);
}

admin::Figure ServerHistory::get_window_increase(ServerCounter counter) const {
  if (!is_reachable_ || readings_.size() < 2) return std::nullopt;
  return get_increase(counter, readings_.front());
}

double ServerHistory::get_increase(ServerCounter counter, const Reading& start) const {
  const auto index = static_cast<std::size_t>(counter);
  return readings_.back().totals.at(index) - start.totals.at(index);
}

}  // namespace fogrelay::dashboard
