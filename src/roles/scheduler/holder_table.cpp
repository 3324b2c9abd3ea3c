#include "roles/scheduler/holder_table.h"

#include <algorithm>

#include "base/stripes.h"

namespace fogrelay::scheduler {
namespace {

constexpr Duration sweep_interval = 10s;
constexpr std::size_t max_slot_count = std::size_t{2} * max_stripes_per_player;

}  // namespace

std::span<const HeldSlot> HolderTable::Holder::get_inherited_slots(TimePoint now) const {
  return now < takeover_end_time_ ? std::span{slots_} : std::span<const HeldSlot>{};
}

void HolderTable::Holder::set_slots(TimePoint now, const std::vector<HeldSlot>& slots) {
  if (now >= takeover_end_time_) slots_.clear();
  slots_.reserve(std::min(slots.size(), max_slot_count));
  for (const HeldSlot& slot : slots) {
    if (slots_.size() < max_slot_count && std::ranges::count(slots_, slot) == 0)
      slots_.push_back(slot);
  }
}

HolderTable::Holder& HolderTable::record_request(TimePoint now, const Lease& lease) {
  const std::uint64_t hash = hash_player(lease.viewer_id, lease.player_id);
  const auto [entry, is_new] = holders_.try_emplace(hash);
  Holder& holder = entry->second;
  if (is_new) {
    holder.id_ = static_cast<std::uint32_t>(hash) | 1;  // Zero means no holder.
    const auto predecessor =
        lease.predecessor_player_id == 0
            ? holders_.end()
            : holders_.find(hash_player(lease.viewer_id, lease.predecessor_player_id));
    if (predecessor != holders_.end() && predecessor != entry) {
      holder = std::move(predecessor->second);
      holder.takeover_end_time_ = now + takeover_duration;
      holders_.erase(predecessor);
    }
  }
  holder.request_time_ = now;
  return holder;
}

void HolderTable::remove_expired(TimePoint now) {
  if (now < sweep_time_) return;
  sweep_time_ = now + sweep_interval;
  erase_if(holders_,
           [&](const auto& entry) { return now - entry.second.request_time_ > retention; });
}

std::uint64_t HolderTable::hash_player(std::uint64_t viewer_id, std::uint64_t player_id) const {
  std::array<std::uint8_t, 2 * sizeof(std::uint64_t)> message{};
  write_big_endian(message.data(), viewer_id);
  write_big_endian(&message[sizeof(std::uint64_t)], player_id);
  return compute_short_mac(key_, message);
}

}  // namespace fogrelay::scheduler
