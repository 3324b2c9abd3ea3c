#include "transport/playback_counts.h"

#include <algorithm>

namespace fogrelay::inline transport {
namespace {

PlaybackTotals combine_totals(const PlaybackTotals& left, const PlaybackTotals& right,
                              const auto& combine_counts) {
  return {combine_counts(left.played_count, right.played_count),
          combine_counts(left.skipped_count, right.skipped_count),
          combine_counts(left.refused_count, right.refused_count),
          combine_counts(left.corrupt_count, right.corrupt_count)};
}

}  // namespace

PlaybackTotals subtract_totals(const PlaybackTotals& left, const PlaybackTotals& right) {
  return combine_totals(left, combine_totals(left, right, std::ranges::min), std::minus{});
}

PlaybackTotals get_playback_counts(const PlayerUpdate& update) {
  return {update.played_count, update.skipped_count, update.refused_count, update.corrupt_count};
}

void set_playback_counts(PlayerUpdate& update, const PlaybackTotals& counts) {
  update.played_count = counts.played_count;
  update.skipped_count = counts.skipped_count;
  update.refused_count = counts.refused_count;
  update.corrupt_count = counts.corrupt_count;
}

void remove_received_counts(PlayerUpdate& update, PlaybackTotals& received_totals) {
  set_playback_counts(
      update, combine_totals(get_playback_counts(update),
                             subtract_totals(update.totals, received_totals), std::ranges::min));
  received_totals = combine_totals(received_totals, update.totals, std::ranges::max);
}

}  // namespace fogrelay::inline transport
