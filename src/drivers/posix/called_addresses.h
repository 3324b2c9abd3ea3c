// Remembers which of the host's addresses each peer of a wildcard socket has called. The kernel
// would reply from the route's source address, which the peer and its NAT do not recognize.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "base/address.h"

namespace fogrelay::posix {

// A cache: a peer that has been evicted returns with its next datagram. Thread-safe, and
// lock-free except for the first call of each local address.
class CalledAddresses {
 public:
  using IpAddress = decltype(Address::ip);

  void record_call(const Address& peer, const IpAddress& local_ip);
  // Returns nullptr if the route is to choose the source address.
  [[nodiscard]] const IpAddress* find_local_ip(const Address& peer) const;
  void forget_peer(const Address& peer);

 private:
  static constexpr std::size_t set_count = 1 << 15;
  static constexpr std::size_t way_count = 8;
  static constexpr std::uint32_t index_mask = 0xff;

  struct Key {
    std::size_t first_index;
    std::uint32_t tag;  // Never 0. Its low 8 bits are 0.
  };
  [[nodiscard]] static Key make_key(const Address& peer);
  // Returns local_ips_.size() if `local_ip` is new and the array is full.
  [[nodiscard]] std::uint32_t get_ip_index(const IpAddress& local_ip);

  // Each is 0, or a tag plus an index into local_ips_.
  std::vector<std::atomic<std::uint32_t>> entries_ =
      std::vector<std::atomic<std::uint32_t>>(set_count * way_count);
  std::array<IpAddress, index_mask + 1> local_ips_{};  // Only appended to.
  std::mutex append_mutex_;
  std::atomic<std::uint32_t> local_ip_count_ = 0;
  std::atomic<std::size_t> eviction_count_ = 0;
};

}  // namespace fogrelay::posix
