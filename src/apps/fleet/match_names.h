// The names under which delivered bytes are stored, by the match tags of receipts.
#pragma once

#include "control/controls.h"

namespace fogrelay::fleet {

// The stream's running or last match, such as "main@2027-01-08T20:00:00Z". Empty if start-match has
// started none.
[[nodiscard]] std::string name_match(const Controls& controls, const std::string& stream_name);

// It has each stream's current match, and the latest of the matches that those have replaced.
class MatchNames {
 public:
  using Entries = std::vector<std::pair<std::uint32_t, std::string>>;  // With tags, oldest first.

  void update_names(const Controls& controls);
  // Adds the entries of an earlier process whose tags are unknown.
  void restore_names(const Entries& entries);
  [[nodiscard]] const Entries& list_names() const { return entries_; }
  // Empty if `match_tag` is unknown.
  [[nodiscard]] std::string get_name(std::uint32_t match_tag) const;

 private:
  Entries entries_;
  std::map<std::uint32_t, std::string> names_;  // The same, by tag.
};

}  // namespace fogrelay::fleet
