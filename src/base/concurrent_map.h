// A hash table for several threads. Each of its shards has a mutex, so threads rarely contend.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <optional>

namespace fogrelay::inline base {

template <typename Key, typename Value, std::size_t ShardCount = 64>
class ConcurrentMap {
 public:
  void set_value(const Key& key, Value value) {
    Shard& shard = get_shard(key);
    const std::lock_guard lock{shard.mutex};
    shard.values.insert_or_assign(key, std::move(value));
  }
  void remove_key(const Key& key) {
    Shard& shard = get_shard(key);
    const std::lock_guard lock{shard.mutex};
    shard.values.erase(key);
  }
  [[nodiscard]] std::optional<Value> find_value(const Key& key) const {
    Shard& shard = get_shard(key);
    const std::lock_guard lock{shard.mutex};
    const auto entry = shard.values.find(key);
    return entry == shard.values.end() ? std::nullopt : std::optional{entry->second};
  }

 private:
  struct Shard {
    std::mutex mutex;
    boost::unordered_flat_map<Key, Value, std::hash<Key>> values;
  };

  [[nodiscard]] Shard& get_shard(const Key& key) const {
    return shards_[std::hash<Key>{}(key) % ShardCount];
  }

  mutable std::array<Shard, ShardCount> shards_;
};

}  // namespace fogrelay::inline base
