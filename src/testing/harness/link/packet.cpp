#include "testing/harness/link/packet.h"

#include <algorithm>

namespace fogrelay::harness {

PacketArena::Block& PacketArena::reserve_space(std::size_t size) {
  if (used_blocks_.empty() || used_blocks_.back()->used_size + size > Block::capacity) {
    if (free_blocks_.empty()) free_blocks_.push_back(std::make_unique_for_overwrite<Block>());
    used_blocks_.push_back(std::move(free_blocks_.back()));
    free_blocks_.pop_back();
  }
  return *used_blocks_.back();
}

PacketArena::Allocation PacketArena::store_bytes(TimePoint packet_time, ByteView first,
                                                 ByteView second) {
  const std::size_t size = first.size() + second.size();
  Block& block = reserve_space(size);
  std::uint8_t* data = block.bytes.data() + block.used_size;
  copy_bytes(second, copy_bytes(first, data));
  block.used_size += size;
  block.keep_until(packet_time);
  return {data, &block};
}

void PacketArena::recycle_blocks(TimePoint time) {
  std::erase_if(used_blocks_, [&](std::unique_ptr<Block>& block) {
    if (block->expiry >= time) return false;
    block->used_size = 0;
    ++block->generation;
    free_blocks_.push_back(std::move(block));
    return true;
  });
}

void PacketCalendar::take_packets(TimePoint end, std::vector<Packet>& packets) {
  packets.clear();
  const std::size_t end_bucket_number =
      std::min(get_bucket_number(end + bucket_width_ - 1us), first_bucket_number_ + bucket_count);
  for (std::size_t number = first_bucket_number_; number < end_bucket_number; ++number) {
    std::erase_if(buckets_[number % bucket_count], [&](const Entry& entry) {
      if (entry.due_time >= end) return false;
      packets.push_back(entry.packet);
      return true;
    });
  }
  first_bucket_number_ = get_bucket_number(end);
}

TimePoint PacketCalendar::get_next_bucket_time() const {
  std::size_t number = first_bucket_number_;
  while (number < first_bucket_number_ + bucket_count && buckets_[number % bucket_count].empty())
    ++number;
  return TimePoint{bucket_width_ * static_cast<std::int64_t>(number)};
}

}  // namespace fogrelay::harness
