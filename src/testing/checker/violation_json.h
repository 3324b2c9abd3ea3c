// The report's examples of violations, with the evidence to trace each without a further run.
#pragma once

#include "testing/checker/report_json.h"

namespace fogrelay::checker {

// `record` must be sorted.
[[nodiscard]] Json create_violation_details(const RunDescription& description, const Record& record,
                                            const ViolationLog& violations);

}  // namespace fogrelay::checker
