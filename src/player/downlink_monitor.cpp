#include "player/downlink_monitor.h"

namespace fogrelay {
namespace {

constexpr double min_chunk_count = 20;
constexpr double min_loss = 0.1;
constexpr double max_loss = 0.95;  // Beyond it, the link is down rather than slow.
constexpr double max_played_share = 0.7;

}  // namespace

void DownlinkMonitor::add_interval(const ChunkAssembler& assembler, const Receipt& receipt,
                                   bool relies_on_edges, bool is_starved) {
  const PlaybackCounters before = std::exchange(counters_, assembler.get_counters());
  const std::uint64_t previous_due_count = std::exchange(due_count_, assembler.get_due_count());
  const auto chunk_count = static_cast<double>(due_count_ - previous_due_count);
  double expected_count = 0;
  double lost_count = 0;
  if (relies_on_edges) {
    expected_count = chunk_count * data_stripe_count;
    lost_count = expected_count - static_cast<double>(counters_.stripe_count - before.stripe_count);
  } else {
    for (const SourceReport& report : receipt.sources) {
      expected_count += report.expected_count;
      lost_count += report.lost_count;
    }
  }
  const bool plays_little = static_cast<double>(counters_.played_count - before.played_count) <
                            max_played_share * chunk_count;
  const bool loses_much = !std::exchange(is_excused_, is_starved) &&
                          chunk_count > min_chunk_count && lost_count > min_loss * expected_count &&
                          lost_count < max_loss * expected_count;
  // Only playback clears the state: the losses cease whenever the player draws less.
  is_slow_ = plays_little && (loses_much || (is_slow_ && !is_starved));
}

}  // namespace fogrelay
