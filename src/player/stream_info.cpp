#include "player/stream_info.h"

#include <algorithm>

namespace fogrelay {
namespace {

constexpr std::size_t max_key_count = 6;
constexpr double clock_aging_ratio = 0.001;  // Lets a newer sample win, as clocks drift.

}  // namespace

void StreamInfo::handle_status(TimePoint now, const EdgeStatus& status, Duration rtt) {
  for (const ContentKey& key : status.keys) {
    std::erase_if(keys_, [&](const ContentKey& known) { return known.id == key.id; });
    if (keys_.size() == max_key_count) keys_.erase(keys_.begin());
    keys_.push_back(key);
    newest_key_id_ = key.id;
    missing_key_id_.reset();
  }
  if (!status.latest_sequence.is_set() || status.chunk_interval <= 0us) return;
  if (status.latest_sequence > latest_sequence_) {
    latest_sequence_ = status.latest_sequence;
    epoch_predecessor_ = status.epoch_predecessor;
  }
  add_expired_sequence(status.expired_sequence);
  if (!status.is_unavailable) chunk_interval_ = status.chunk_interval;

  const std::uint32_t epoch = status.latest_sequence.get_epoch();
  const bool is_more_exact =
      rtt < clock_rtt_ + scale_duration(now - clock_time_, clock_aging_ratio);
  if (epoch > clock_epoch_ ||
      (epoch == clock_epoch_ && is_more_exact && status.echoed_send_time != 0us)) {
    clock_epoch_ = epoch;
    clock_offset_ = (now - rtt / 2).time_since_epoch() - status.stream_time;
    clock_rtt_ = rtt;
    clock_time_ = now;
  }
}

std::optional<TimePoint> StreamInfo::get_origin_time(const ChunkHeader& header) const {
  if (header.sequence.get_epoch() != clock_epoch_) return std::nullopt;
  return TimePoint{header.origin_time + clock_offset_};
}

const Key256* StreamInfo::find_key(std::uint32_t key_id) {
  const auto entry = std::ranges::find(keys_, key_id, &ContentKey::id);
  if (entry != keys_.end()) {
    missing_key_id_.reset();
    return &entry->key;
  }
  missing_key_id_ = key_id;
  return nullptr;
}

}  // namespace fogrelay
