// The report as a JSON document, and its renderings.
#pragma once

#include <nlohmann/json.hpp>

#include "testing/checker/liveness_check.h"
#include "testing/checker/run_checks.h"
#include "testing/checker/session_check.h"

namespace fogrelay::checker {

using Json = nlohmann::ordered_json;

// All checks must have run on `record`.
[[nodiscard]] Json create_report_json(const RunDescription& description, const Record& record,
                                      const ChunkCatalogs& catalogs, const SessionResults& sessions,
                                      const LivenessResults& liveness,
                                      const WorstWindows& worst_windows);
// These two also take the report of a rehearsal, which lacks some figures and promises.
[[nodiscard]] std::string render_summary(const Json& report);
[[nodiscard]] std::string render_html(const Json& report, std::string_view summary);

}  // namespace fogrelay::checker
