// Arithmetic on the cumulative chunk counts of PlayerUpdate. See journal/cumulative-counts.md.
#pragma once

#include <span>

#include "wire/messages.h"

namespace fogrelay::inline transport {

// A player renews every 2.5 s at the latest, and asks again every 3.75 s while it waits.
inline constexpr Duration viewer_silence_timeout = 4s;
inline constexpr Duration viewer_expiry_interval = 1s;  // How often an edge applies that timeout.
inline constexpr Duration viewer_stall_threshold = 2s;  // Without a new chunk.

inline constexpr std::array viewer_count_members{
    &ViewerCounts::played_count, &ViewerCounts::skipped_count, &ViewerCounts::first_skip_count,
    &ViewerCounts::absence_ms};

// Each difference is at least zero.
[[nodiscard]] PlaybackTotals subtract_totals(const PlaybackTotals& left,
                                             const PlaybackTotals& right);
// These two concern the four counts of `update`, and not update.totals.
[[nodiscard]] PlaybackTotals get_playback_counts(const PlayerUpdate& update);
void set_playback_counts(PlayerUpdate& update, const PlaybackTotals& counts);
// Reduces the counts of `update` to those beyond `received_totals`, and advances that.
void remove_received_counts(PlayerUpdate& update, PlaybackTotals& received_totals);

// A code from 1 to 255, which has `delay` to within 1/32 or 2 ms.
[[nodiscard]] std::uint8_t encode_delay(Duration delay);
// Sorts the codes from the highest down, and divides them into groups of 1, 1, 2, 4, 8, 16 and 32
// codes and the rest. Byte i of the result is the median of group i, or 0 if that is empty.
[[nodiscard]] std::uint64_t encode_delay_ranks(std::span<const std::uint8_t> codes);
struct DelayGroup {
  Duration delay{};
  std::uint32_t chunk_count = 0;
};
// Divides `chunk_count` chunks among the groups of `ranks`.
[[nodiscard]] std::array<DelayGroup, 8> decode_delay_ranks(std::uint64_t ranks,
                                                           std::uint32_t chunk_count);

}  // namespace fogrelay::inline transport
