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
  for (const auto& [stream_id, entry] : entries_) {
    if (entry.serial > 0) matches[entry.stream_name] = {stream_id, entry.serial};
  }
  return matches;
}

std::optional<BreakStart> MatchTable::find_break_start(std::uint64_t stream_id) const {
  const Entry* entry = find_value(entries_, stream_id);
  if (entry == nullptr || entry->break_times.empty()) return std::nullopt;
  return BreakStart{entry->break_times.rbegin()->first, entry->break_times.rbegin()->second};
}

std::optional<BreakStart> MatchTable::find_break_start_after(const MatchId& match) const {
  const Entry* entry = find_value(entries_, match.stream_id);
  if (entry == nullptr) return std::nullopt;
  const auto start = entry->break_times.upper_bound(match.serial);
  if (start == entry->break_times.end()) return std::nullopt;
  return BreakStart{start->first, start->second};
}

std::multimap<std::string, BreakStart> MatchTable::list_break_starts() const {
  std::multimap<std::string, BreakStart> starts;
  for (const auto& [stream_id, entry] : entries_) {
    for (const auto& [serial, time] : entry.break_times)
      starts.emplace(entry.stream_name, BreakStart{serial, time});
  }
  return starts;
}

void MatchTable::set_serial(const std::string& stream_name, std::uint32_t serial) {
  const auto entry = entries_.try_emplace(derive_stream_id(stream_name), Entry{stream_name}).first;
  entry->second.serial = serial;
  if (serial == 0 && entry->second.break_times.empty()) entries_.erase(entry);
}

void MatchTable::end_match(const std::string& stream_name) {
  set_serial(stream_name, get_match(stream_name).get_break().serial);
}

void MatchTable::start_match(const std::string& stream_name) {
  const MatchId match = get_match(stream_name);
  if (is_break(match)) set_serial(stream_name, match.get_next_match().serial);
}

bool MatchTable::add_break_start(const std::string& stream_name, const BreakStart& start) {
  constexpr std::size_t max_break_count = 4;  // A leader may miss that many in one outage.
  std::map<std::uint32_t, Duration>& times =
      entries_.try_emplace(derive_stream_id(stream_name), Entry{stream_name})
          .first->second.break_times;
  const auto [entry, is_new] = times.try_emplace(start.serial, start.wall_time);
  if (!is_new && entry->second <= start.wall_time) return false;
  entry->second = start.wall_time;
  if (times.size() > max_break_count) times.erase(times.begin());
  return times.contains(start.serial);
}

}  // namespace fogrelay::inline wire
