#include "testing/checker/player_history.h"

#include <utility>

namespace fogrelay::checker {
namespace {

constexpr Duration merge_interval = 250ms;
constexpr Duration retention_duration = 5s;
constexpr std::size_t max_recent_count = 32;
// The report has examples of the earliest violations, so the earliest events are retained.
constexpr std::size_t max_retained_count = 512;

std::uint32_t to_kbps(Bitrate rate) { return rate.bits_per_second / 1000; }

}  // namespace

void PlayerHistory::add_event(const PlayerEvent& event) {
  for (auto entry = events_.rbegin();
       entry != events_.rend() && event.time - entry->time < merge_interval; ++entry) {
    if (entry->kind != event.kind) continue;
    *entry = {entry->time, event.kind, event.peer, event.value, entry->count + 1};
    return;
  }
  events_.push_back(event);
  if (event.time <= retention_end_time_)
    retained_count_ = std::min(events_.size(), max_retained_count);
  if (events_.size() > retained_count_ + max_recent_count)
    events_.erase(events_.begin() + static_cast<std::ptrdiff_t>(retained_count_));
}

void PlayerHistory::add_change(const PlayerEvent& event) {
  if (std::exchange(values_[static_cast<std::size_t>(event.kind)], event.value) != event.value)
    add_event(event);
}

void PlayerHistory::add_update(RunTime now, NodeIndex edge, const PlayerUpdate& update) {
  using enum PlayerEventKind;
  if (!update.is_home) return;
  if (std::exchange(home_edge_, edge) != edge) add_event({now, home_edge, edge});
  add_change({now, requested_track, edge, update.track_id.value});
  add_change({now, switch_reason, edge, update.switch_reason});
  add_change({now, rate_limit_kbps, edge, to_kbps(update.max_rate)});
  add_change({now, downlink_kbps, edge, to_kbps(update.downlink_rate)});
  add_change({now, fog_stripes, edge, update.fog_stripe_count});
  add_change(
      {now, direct_requested, edge, count_stripes(update.direct_mask) + update.other_direct_count});
}

void PlayerHistory::add_status(RunTime now, NodeIndex edge, const EdgeStatus& status) {
  using enum PlayerEventKind;
  if (edge != home_edge_) return;
  add_change({now, direct_granted, edge, count_stripes(status.direct_mask)});
  add_change({now, surge, edge, status.has_request_surge ? 1U : 0U});
  if (status.admitted_track_id)
    add_change({now, admitted_track, edge, status.admitted_track_id->value});
}

void PlayerHistory::retain_events(RunTime now) {
  retention_end_time_ = now + retention_duration;
  retained_count_ = std::min(events_.size(), max_retained_count);
}

PackedList<PlayerEvent> PlayerHistory::take_events() {
  retained_count_ = 0;
  return PackedList<PlayerEvent>::pack_elements(std::exchange(events_, {}));
}

}  // namespace fogrelay::checker
