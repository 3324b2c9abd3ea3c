#include "transport/playback_counts.h"

#include <algorithm>

namespace fogrelay::inline transport {
namespace {

constexpr std::array count_members{
    std::pair{&PlayerUpdate::played_count, &PlaybackTotals::played_count},
    std::pair{&PlayerUpdate::skipped_count, &PlaybackTotals::skipped_count},
    std::pair{&PlayerUpdate::refused_count, &PlaybackTotals::refused_count},
    std::pair{&PlayerUpdate::corrupt_count, &PlaybackTotals::corrupt_count}};

}  // namespace

void PlaybackCountSender::add_totals(PlayerUpdate& update) {
  last_send_time_ = update.send_time;
  PlaybackTotals totals = totals_.value_or(PlaybackTotals{update.send_time});
  for (const auto& [count, total] : count_members) totals.*total += update.*count;
  if (totals_) update.totals = totals;
  if (totals.played_count > 0 || totals.skipped_count > 0) totals_ = totals;
}

void PlaybackCountReceiver::recover_counts(PlayerUpdate& update) {
  if (!update.is_home) return;
  const Duration first_send_time =
      update.totals ? update.totals->first_send_time : update.send_time;
  if (first_send_time != totals_.first_send_time) totals_ = {first_send_time};
  for (const auto& [count, total] : count_members) {
    if (update.totals)
      update.*count = std::max((*update.totals).*total, totals_.*total) - totals_.*total;
    totals_.*total += update.*count;
  }
}

}  // namespace fogrelay::inline transport
