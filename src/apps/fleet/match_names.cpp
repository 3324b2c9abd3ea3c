#include "apps/fleet/match_names.h"

#include <fmt/chrono.h>

#include "apps/fleet/day_files.h"
#include "base/map_lookup.h"
#include "wire/receipts.h"
#include "wire/rehearsal.h"

namespace fogrelay::fleet {
namespace {

constexpr std::ptrdiff_t max_replaced_tag_count = 256;

}  // namespace

std::string name_match(const Controls& controls, const std::string& stream_name) {
  if (stream_name == rehearsal_match_name) return "rehearsal";
  const Duration* time = find_value(controls.match_start_times, stream_name);
  if (time == nullptr) return {};
  return fmt::format("{}@{:%FT%T}Z", stream_name, fmt::gmtime(std::time_t{*time / 1s}));
}

void MatchNames::update_names(const Controls& controls) {
  std::map<std::uint32_t, std::string> current_names;
  for (const auto& [stream_name, match] : controls.matches.list_matches()) {
    for (const MatchId& id : {match.get_match(), match.get_break()})
      current_names[compute_match_tag(id)] = name_match(controls, stream_name);
  }
  if (current_names.empty()) return;  // The server may not have got its controls yet.
  std::erase_if(entries_, [&](const auto& entry) { return current_names.contains(entry.first); });
  entries_.erase(entries_.begin(),
                 entries_.end() - std::min(std::ssize(entries_), max_replaced_tag_count));
  entries_.insert(entries_.end(), current_names.begin(), current_names.end());
  names_ = {entries_.begin(), entries_.end()};
}

void MatchNames::restore_names(const Entries& entries) {
  Entries unknown_entries;
  for (const auto& entry : entries) {
    // The name becomes part of a file's name, and another site may have sent it.
    if (is_day_file_name(fmt::format("1970-01-01.{}.{:032}.json", entry.second, 0)) &&
        names_.insert(entry).second)
      unknown_entries.push_back(entry);
  }
  entries_.insert(entries_.begin(), unknown_entries.begin(), unknown_entries.end());
}

std::string MatchNames::get_name(std::uint32_t match_tag) const {
  if (match_tag == rehearsal_match_tag) return name_match({}, std::string{rehearsal_match_name});
  const std::string* name = find_value(names_, match_tag);
  return name != nullptr ? *name : std::string{};
}

}  // namespace fogrelay::fleet
