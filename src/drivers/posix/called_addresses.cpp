#include "drivers/posix/called_addresses.h"

#include <algorithm>
#include <span>

namespace fogrelay::posix {

CalledAddresses::Key CalledAddresses::make_key(const Address& peer) {
  const std::uint64_t hash =
      mix_bits(mix_bits(read_big_endian<std::uint64_t>(peer.ip.data()) + peer.port) ^
               read_big_endian<std::uint64_t>(&peer.ip[8]));
  return {.first_index = static_cast<std::size_t>(hash % set_count) * way_count,
          .tag = std::max(static_cast<std::uint32_t>(hash >> 32) & ~index_mask, index_mask + 1)};
}

std::uint32_t CalledAddresses::get_ip_index(const IpAddress& local_ip) {
  const auto find_index = [&](std::uint32_t count) {
    const std::span known_ips{local_ips_.data(), count};
    return static_cast<std::uint32_t>(std::ranges::find(known_ips, local_ip) - known_ips.begin());
  };
  const std::uint32_t known_count = local_ip_count_;
  if (const std::uint32_t index = find_index(known_count); index < known_count) return index;
  const std::lock_guard lock{append_mutex_};
  const std::uint32_t index = find_index(local_ip_count_);
  if (index == local_ip_count_ && index < local_ips_.size()) {
    local_ips_.at(index) = local_ip;
    ++local_ip_count_;
  }
  return index;
}

void CalledAddresses::record_call(const Address& peer, const IpAddress& local_ip) {
  const std::uint32_t ip_index = get_ip_index(local_ip);
  if (ip_index == local_ips_.size()) return forget_peer(peer);

  const Key key = make_key(peer);
  const auto ways = std::span{entries_}.subspan(key.first_index, way_count);
  auto entry = std::ranges::find_if(
      ways, [&](const auto& candidate) { return (candidate & ~index_mask) == key.tag; });
  if (entry == ways.end()) {
    entry = std::ranges::find_if(ways, [](const auto& candidate) { return candidate == 0; });
  }
  auto& target = entry != ways.end() ? *entry : ways[++eviction_count_ % way_count];
  // A store would take the cache line from the sending threads.
  if (target != (key.tag | ip_index)) target = key.tag | ip_index;
}

const CalledAddresses::IpAddress* CalledAddresses::find_local_ip(const Address& peer) const {
  const Key key = make_key(peer);
  for (const std::uint32_t entry : std::span{entries_}.subspan(key.first_index, way_count)) {
    if ((entry & ~index_mask) == key.tag) return &local_ips_.at(entry & index_mask);
  }
  return nullptr;
}

void CalledAddresses::forget_peer(const Address& peer) {
  const Key key = make_key(peer);
  for (auto& entry : std::span{entries_}.subspan(key.first_index, way_count)) {
    if ((entry & ~index_mask) == key.tag) entry = 0;
  }
}

}  // namespace fogrelay::posix
