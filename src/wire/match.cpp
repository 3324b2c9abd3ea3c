#include "wire/match.h"

#include "base/map_lookup.h"
#include "wire/stream_access.h"

namespace fogrelay::inline wire {

MatchId MatchTable::get_match(std::uint64_t stream_id) const {
  const Entry* entry = find_value(entries_, stream_id);
  return {stream_id, entry != nullptr ? entry->serial : 0};
}

MatchId MatchTable::get_match(std::string_view stream_name) const {
  return get_match(derive_stream_id(stream_name));
}

std::set<std::string> MatchTable::list_ended_streams() const {
  std::set<std::string> names;
  for (const auto& [stream_id, entry] : entries_) {
    if (is_break({stream_id, entry.serial})) names.insert(entry.stream_name);
  }
  return names;
}

std::map<std::string, MatchId> MatchTable::list_matches() const {
  std::map<std::string, MatchId> matches;
  for (const auto& [stream_id, entry] : entries_)
    matches[entry.stream_name] = {stream_id, entry.serial};
  return matches;
}

bool MatchTable::has_assigned_serial(std::string_view stream_name) const {
  const Entry* entry = find_value(entries_, derive_stream_id(stream_name));
  return entry != nullptr && !entry->is_migrated;
}

void MatchTable::set_serial(const std::string& stream_name, std::uint32_t serial) {
  entries_[derive_stream_id(stream_name)] = {stream_name, serial};
  if (serial == 0) entries_.erase(derive_stream_id(stream_name));
}

void MatchTable::end_match(const std::string& stream_name) {
  set_serial(stream_name, get_match(stream_name).get_break().serial);
}

void MatchTable::start_match(const std::string& stream_name) {
  const MatchId match = get_match(stream_name);
  if (is_break(match)) set_serial(stream_name, match.get_next_match().serial);
}

void MatchTable::end_migrated_match(const std::string& stream_name) {
  if (get_match(stream_name).serial > 1) return end_match(stream_name);
  entries_[derive_stream_id(stream_name)] = {stream_name, 1, /*is_migrated=*/true};
}

}  // namespace fogrelay::inline wire
