// What needs an operator's attention, for `fogrelay status` and the operations page.
#pragma once

#include "apps/admin/cluster_summary.h"

namespace fogrelay::admin {

enum class ProblemSeverity : std::uint8_t { critical, warning };

struct Problem {
  ProblemSeverity severity{};
  // "servers", "stream", "playing", "waiting", "delay", "skips", "reserve", "fog" or "access".
  std::string_view topic;
  std::string title;
  std::string detail;
  std::set<std::uint32_t> site_ids;  // Complete, even if `title` abbreviates the list.
  Figure viewer_count;               // That it affects.
  std::string general_title;         // Without servers and counts. Empty if `title` has none.
  double elapsed_s = 0;              // How long it has lasted, if the servers know that.
  // Set if each server can have the problem by itself: the viewers that it had last, if known.
  std::map<ServerName, Figure> servers;

  // Equal for the same problem in successive polls.
  [[nodiscard]] const std::string& get_kind() const {
    return general_title.empty() ? title : general_title;
  }
};

[[nodiscard]] std::string_view describe_stream_state(StreamState state);
// See is_widespread. Also true if it is unknown.
[[nodiscard]] bool are_skips_widespread(const std::vector<ServerReply>& replies);
// Critical problems come first, and a cause precedes its effects.
[[nodiscard]] std::vector<Problem> find_problems(const std::vector<ServerReply>& replies,
                                                 const ClusterSummary& summary);
// One status has only the skips of 2.5 s, so a caller that keeps a history passes the sites with
// recent skips.
[[nodiscard]] std::vector<Problem> find_problems(const std::vector<ServerReply>& replies,
                                                 const ClusterSummary& summary,
                                                 const std::set<std::uint32_t>& skipping_site_ids,
                                                 ProblemSeverity skip_severity);
void to_json(nlohmann::json& json, const Problem& problem);

}  // namespace fogrelay::admin
