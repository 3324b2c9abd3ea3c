// Arithmetic on the cumulative chunk counts of PlayerUpdate. See journal/cumulative-counts.md.
#pragma once

#include "wire/messages.h"

namespace fogrelay::inline transport {

// Each difference is at least zero.
[[nodiscard]] PlaybackTotals subtract_totals(const PlaybackTotals& left,
                                             const PlaybackTotals& right);
// These two concern the four counts of `update`, and not update.totals.
[[nodiscard]] PlaybackTotals get_playback_counts(const PlayerUpdate& update);
void set_playback_counts(PlayerUpdate& update, const PlaybackTotals& counts);
// Reduces the counts of `update` to those beyond `received_totals`, and advances that.
void remove_received_counts(PlayerUpdate& update, PlaybackTotals& received_totals);

}  // namespace fogrelay::inline transport
