#include "roles/edge/players/stream_blocks.h"

#include "base/map_lookup.h"

namespace fogrelay::edge {
namespace {

// A verdict can arrive after the player's contact has ended. The denial then waits for the next
// one, which a player that keeps playing needs within the lifetime of its content keys.
constexpr Duration excess_block_duration = 1h;
constexpr Duration start_block_duration = 1min;
constexpr Duration overuse_block_duration = 10min;
constexpr std::size_t max_block_count = 100'000;

Duration get_block_duration(const StreamClaim& claim) {
  if (claim.verdict == StreamVerdict::excess_stripes) return claim.throttle_ms * 1ms;
  if (claim.verdict == StreamVerdict::overused_lease) return overuse_block_duration;
  return claim.verdict == StreamVerdict::too_many_starts ? start_block_duration
                                                         : excess_block_duration;
}

}  // namespace

void StreamBlocks::add_verdict(TimePoint now, const StreamClaim& claim) {
  if (blocks_.size() + throttle_end_times_.size() >= max_block_count) return;
  const TimePoint end_time = now + get_block_duration(claim);
  if (claim.verdict == StreamVerdict::excess_stripes) {
    throttle_end_times_[{claim.viewer_id, claim.player_id}] = end_time;
    return;
  }
  blocks_[{claim.viewer_id, claim.player_id}] = {claim.verdict, end_time};
  if (claim.verdict == StreamVerdict::too_many_starts)
    account_end_times_[claim.viewer_id] = end_time;
}

StreamVerdict StreamBlocks::find_verdict(std::uint64_t viewer_id, std::uint64_t player_id) const {
  const Block* block = find_value(blocks_, std::pair{viewer_id, player_id});
  return block != nullptr ? block->verdict : StreamVerdict::none;
}

TimePoint StreamBlocks::get_throttle_end_time(std::uint64_t viewer_id,
                                              std::uint64_t player_id) const {
  const TimePoint* time = find_value(throttle_end_times_, std::pair{viewer_id, player_id});
  return time != nullptr ? *time : infinite_past;
}

void StreamBlocks::remove_expired(TimePoint now) {
  std::erase_if(throttle_end_times_, [&](const auto& entry) { return now >= entry.second; });
  std::erase_if(blocks_, [&](const auto& entry) { return now >= entry.second.end_time; });
  std::erase_if(account_end_times_, [&](const auto& entry) { return now >= entry.second; });
}

}  // namespace fogrelay::edge
