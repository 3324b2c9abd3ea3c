// What the source has served under each name, in this run of its packager and in earlier ones.
#pragma once

#include <deque>
#include <map>

#include "wire/coding/object_record.h"

namespace fogrelay::cmaf_ingest {

struct Fingerprint {
  std::uint64_t run_index = 0;
  std::size_t size = 0;  // The object may have grown beyond it.
  std::uint32_t checksum = initial_checksum;
  std::optional<Duration> modification_time;

  [[nodiscard]] bool matches_prefix(std::string_view content) const {
    return content.size() >= size &&
           extend_checksum(initial_checksum, to_byte_view(content.substr(0, size))) == checksum;
  }
};

class ObjectFingerprints {
 public:
  void add_fingerprint(std::string_view name, const Fingerprint& fingerprint) {
    newest_time_ = std::max(newest_time_, fingerprint.modification_time);
    const ObjectId id = derive_object_id(name);
    if (fingerprints_.insert_or_assign(id, fingerprint).second) ids_.push_back(id);
    if (ids_.size() <= max_count) return;
    fingerprints_.erase(ids_.front());
    ids_.pop_front();
  }

  [[nodiscard]] std::optional<Fingerprint> find_fingerprint(std::string_view name) const {
    const auto entry = fingerprints_.find(derive_object_id(name));
    return entry == fingerprints_.end() ? std::nullopt : std::optional{entry->second};
  }

  [[nodiscard]] std::optional<Duration> get_newest_modification_time() const {
    return newest_time_;
  }

 private:
  static constexpr std::size_t max_count = 32768;  // About 3 MB.

  std::map<ObjectId, Fingerprint> fingerprints_;
  std::deque<ObjectId> ids_;  // Oldest first.
  std::optional<Duration> newest_time_;
};

}  // namespace fogrelay::cmaf_ingest
