// Merges the machines' records into the report of `fogrelay bench`.
#pragma once

#include "apps/rehearsal/host_record.h"
#include "testing/checker/report.h"

namespace fogrelay::rehearsal {

// With longer waits for its thread, a player would request repairs that a real one does not need.
inline constexpr Duration max_lateness = 50ms;

// The report omits the figures and promises that players and admin interfaces cannot show. It has
// passed if it is valid, no promise is broken, every viewer has played, none was evicted, and the
// stream has not stopped. Throws std::invalid_argument unless `records` has exactly one record for
// each host of one rehearsal.
[[nodiscard]] checker::Report create_report(const std::vector<HostRecord>& records);
// The same for the viewers of one host.
[[nodiscard]] checker::Report create_host_report(const HostRecord& record);

}  // namespace fogrelay::rehearsal
