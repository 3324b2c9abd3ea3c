#include "media/ingest/codec_header_cache.h"

#include <algorithm>
#include <tuple>

namespace fogrelay::ingest {
namespace {

constexpr std::size_t max_entry_count = 32;
// Covers the queue that a sender may deliver after a reconnection.
constexpr Duration max_time_base_error = 5s;
constexpr Duration max_connection_overlap = 500ms;

bool has_common_frame(const CodecHeaders& first, const CodecHeaders& second) {
  return std::ranges::find_first_of(first.frame_hashes, second.frame_hashes) !=
         first.frame_hashes.end();
}

}  // namespace

Duration CodecHeaders::get_time_base_error(const CodecHeaders& other) const {
  constexpr std::int64_t ticks_per_ms = containers::ticks_per_second / 1000;
  const std::int64_t expected_dts = other.dts + (time - other.time) / 1ms * ticks_per_ms;
  return std::abs(containers::subtract_timestamps(dts, expected_dts)) / ticks_per_ms * 1ms;
}

CodecHeaders CodecHeaderCache::update_sender(const std::string& sender_name, CodecHeaders headers) {
  const std::pair key{sender_name, headers.start_time};
  if (headers.parameter_sets.empty()) {
    const auto entry = headers_by_sender_.find(key);
    headers.parameter_sets =
        entry != headers_by_sender_.end() && entry->second.codec == headers.codec
            ? entry->second.parameter_sets
            : find_parameter_sets(headers);
  }
  if (!headers.parameter_sets.empty()) headers_by_sender_[key] = headers;
  if (headers_by_sender_.size() > max_entry_count) {
    headers_by_sender_.erase(std::ranges::min_element(
        headers_by_sender_, {}, [](const auto& entry) { return entry.second.time; }));
  }
  return headers;
}

Bytes CodecHeaderCache::find_parameter_sets(const CodecHeaders& headers) const {
  std::map<std::tuple<bool, bool, bool, Duration>, const CodecHeaders*> candidates_by_rank;
  const auto add_candidate = [&](const CodecHeaders& candidate, bool is_restored) {
    const Duration error = headers.get_time_base_error(candidate);
    const bool is_continuous = error <= max_time_base_error;
    const bool has_same_host = candidate.host == headers.host;
    const bool has_ended = candidate.time <= headers.start_time + max_connection_overlap;
    // An encoder can have restarted with other settings while the origin was down. A backup encoder
    // can share the primary's time base.
    const bool is_match = has_same_host ? is_continuous || (has_ended && !is_restored)
                                        : is_continuous && has_common_frame(headers, candidate);
    if (is_match && candidate.codec == headers.codec) {
      candidates_by_rank[{has_same_host, is_continuous, has_ended, -error}] = &candidate;
    }
  };
  if (restored_headers_) add_candidate(*restored_headers_, true);
  for (const CodecHeaders& candidate : peer_headers_) add_candidate(candidate, true);
  for (const auto& [key, candidate] : headers_by_sender_) add_candidate(candidate, false);
  return candidates_by_rank.empty() ? Bytes{} : candidates_by_rank.rbegin()->second->parameter_sets;
}

}  // namespace fogrelay::ingest
