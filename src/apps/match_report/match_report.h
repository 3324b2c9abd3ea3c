// The report of a match, from the edges' viewer totals and the dashboard's incidents. See
// docs/match-report.md.
#pragma once

#include "apps/dashboard/match_history.h"
#include "apps/sessions/viewer_log.h"
#include "testing/checker/report.h"

namespace fogrelay::match_report {

struct MatchData {
  sessions::ViewerQuery query;
  std::map<std::uint32_t, sessions::ViewerSummary> sites;  // By id.
  std::vector<std::uint32_t> missing_site_ids;             // Their edges did not answer.
  dashboard::MatchHistory history;
};

// The step that gives a period of `duration_s` a timeline of a readable size.
[[nodiscard]] std::int64_t choose_step_s(std::int64_t duration_s);
// It covers the part of the query's period from the first viewer to the last. It has passed if
// no site is missing. Throws std::runtime_error if the
// period has no viewer.
[[nodiscard]] checker::Report create_report(const MatchData& data);

// For create_report.
[[nodiscard]] std::string render_summary(const nlohmann::ordered_json& report);
[[nodiscard]] std::string render_html(const nlohmann::ordered_json& report);

}  // namespace fogrelay::match_report
