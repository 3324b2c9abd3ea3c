// The report of a match, from the edges' viewer totals and the dashboard's incidents. See
// docs/match-report.md.
#pragma once

#include "apps/admin/record_gaps.h"
#include "apps/dashboard/match_history.h"
#include "apps/sessions/viewer_log.h"
#include "testing/checker/report.h"

namespace fogrelay::match_report {

struct MatchData {
  sessions::ViewerQuery query;
  std::map<std::uint32_t, sessions::ViewerSummary> sites;  // By id.
  std::vector<std::uint32_t> missing_site_ids;             // Their edges did not answer.
  std::vector<admin::RecordGap> record_gaps;
  std::vector<std::string> omissions;  // What else the report lacks, in words.
  // The part of the query's period in which the match is known to have run. Without a start, it
  // begins with the first viewer.
  std::optional<std::int64_t> match_start_time_s;
  std::optional<std::int64_t> match_end_time_s;
  // The totals include the whole interval in which the period ends, as far as it has passed.
  std::optional<std::int64_t> recorded_end_time_s;
  dashboard::MatchHistory history;
  std::string absent_history_path;  // Set if no history was found.
};

// The step that gives a period of `duration_s` a timeline of a readable size.
[[nodiscard]] std::int64_t choose_step_s(std::int64_t duration_s);
// The part of the query's period from the first viewer or critical incident to the last. It is
// nullopt if there is no viewer.
[[nodiscard]] std::optional<admin::RecordPeriod> find_active_period(const MatchData& data);
// Its timeline covers the active period. It has passed if it lacks nothing. Throws
// std::runtime_error if the period has no viewer.
[[nodiscard]] checker::Report create_report(const MatchData& data);

// For create_report.
[[nodiscard]] std::string render_summary(const nlohmann::ordered_json& report);
[[nodiscard]] std::string render_html(const nlohmann::ordered_json& report);

}  // namespace fogrelay::match_report
