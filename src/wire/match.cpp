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
  return entry != nullptr ? entry->break_start : std::nullopt;
}

std::map<std::string, BreakStart> MatchTable::list_break_starts() const {
  std::map<std::string, BreakStart> starts;
  for (const auto& [stream_id, entry] : entries_) {
    if (entry.break_start) starts[entry.stream_name] = *entry.break_start;
  }
  return starts;
}

void MatchTable::set_serial(const std::string& stream_name, std::uint32_t serial) {
  const auto entry = entries_.try_emplace(derive_stream_id(stream_name), Entry{stream_name}).first;
  entry->second.serial = serial;
  if (serial == 0 && !entry->second.break_start) entries_.erase(entry);
}

void MatchTable::end_match(const std::string& stream_name) {
  set_serial(stream_name, get_match(stream_name).get_break().serial);
}

void MatchTable::start_match(const std::string& stream_name) {
  const MatchId match = get_match(stream_name);
  if (is_break(match)) set_serial(stream_name, match.get_next_match().serial);
}

bool MatchTable::add_break_start(const std::string& stream_name, const BreakStart& start) {
  std::optional<BreakStart>& known =
      entries_.try_emplace(derive_stream_id(stream_name), Entry{stream_name})
          .first->second.break_start;
  if (known &&
      std::pair{start.serial, -start.wall_time} <= std::pair{known->serial, -known->wall_time})
    return false;
  known = start;
  return true;
}

}  // namespace fogrelay::inline wire
