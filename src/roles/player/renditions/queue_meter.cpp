#include "roles/player/renditions/queue_meter.h"

namespace fogrelay::player {
namespace {

constexpr std::ptrdiff_t min_history_size = 512;  // About 1 s of packets at 6 Mbps.

}  // namespace

void QueueMeter::add_reply(TimePoint now, Duration queue_delay) {
  add_entry(replies_, {now, sum_entries(packets_, now - queue_delay).size, queue_delay});
}

Bitrate QueueMeter::get_drain_rate(TimePoint start_time) const {
  const Entry total = sum_entries(replies_, start_time);
  return Bitrate::from_bytes_per_second(static_cast<double>(total.size) /
                                        to_seconds(total.queue_delay + 1us));
}

void QueueMeter::add_entry(std::vector<Entry>& entries, const Entry& entry) {
  if (std::ssize(entries) == 2 * min_history_size)
    entries.erase(entries.begin(), entries.begin() + min_history_size);
  entries.push_back(entry);
}

QueueMeter::Entry QueueMeter::sum_entries(const std::vector<Entry>& entries, TimePoint start_time) {
  Entry total;
  for (auto entry = entries.rbegin(); entry != entries.rend() && entry->time > start_time;
       ++entry) {
    total.size += entry->size;
    total.queue_delay += entry->queue_delay;
  }
  return total;
}

}  // namespace fogrelay::player
