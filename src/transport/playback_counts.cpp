#include "transport/playback_counts.h"

#include <algorithm>
#include <bit>

namespace fogrelay::inline transport {
namespace {

PlaybackTotals combine_totals(const PlaybackTotals& left, const PlaybackTotals& right,
                              const auto& combine_counts) {
  return {combine_counts(left.played_count, right.played_count),
          combine_counts(left.skipped_count, right.skipped_count),
          combine_counts(left.refused_count, right.refused_count),
          combine_counts(left.corrupt_count, right.corrupt_count)};
}

constexpr std::size_t delay_group_count = 8;

Duration decode_delay(std::uint8_t code) {
  return code < 32 ? (code + 1) * 1ms : ((33 + 2 * (code % 16)) << (code / 16 - 2)) * 1ms;
}

// The number of chunks up to the end of the group `index`.
std::size_t get_group_end(std::size_t index, std::size_t chunk_count) {
  return index + 1 == delay_group_count ? chunk_count
                                        : std::min(std::size_t{1} << index, chunk_count);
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

std::uint8_t encode_delay(Duration delay) {
  const auto delay_ms = static_cast<std::uint32_t>(
      std::chrono::ceil<std::chrono::milliseconds>(std::clamp<Duration>(delay, 2ms, 500s)).count());
  if (delay_ms <= 32) return static_cast<std::uint8_t>(delay_ms - 1);
  const int shift = static_cast<int>(std::bit_width(delay_ms - 1)) - 5;
  return static_cast<std::uint8_t>(16 * shift + ((delay_ms - 1) >> shift));
}

std::uint64_t encode_delay_ranks(std::span<const std::uint8_t> codes) {
  std::vector<std::uint8_t> sorted_codes(codes.begin(), codes.end());
  std::ranges::sort(sorted_codes, std::greater{});
  std::uint64_t ranks = 0;
  for (std::size_t index = 0, start = 0; start < codes.size(); ++index) {
    const std::size_t end = get_group_end(index, codes.size());
    ranks |= std::uint64_t{sorted_codes[(start + end - 1) / 2]} << (8 * index);
    start = end;
  }
  return ranks;
}

std::array<DelayGroup, 8> decode_delay_ranks(std::uint64_t ranks, std::uint32_t chunk_count) {
  std::array<DelayGroup, delay_group_count> groups{};
  for (std::size_t index = 0, start = 0; ranks != 0; ++index, ranks >>= 8) {
    const std::size_t end = get_group_end(index, chunk_count);
    groups.at(index) = {decode_delay(static_cast<std::uint8_t>(ranks)),
                        static_cast<std::uint32_t>(end - start)};
    start = end;
  }
  return groups;
}

}  // namespace fogrelay::inline transport
