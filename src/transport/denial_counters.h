// Counts the connections that a server refuses.
#pragma once

#include <map>

#include "base/node.h"
#include "wire/denial.h"

namespace fogrelay::inline transport {

class DenialCounters {
 public:
  void record_denial(TimePoint now, const Address& source, DenialCause cause);
  void record_acceptance(const Address& source) { denials_.erase(source); }
  void remove_expired(TimePoint now);
  // The names of the metrics start with `role_name`.
  void collect_metrics(std::string_view role_name, MetricSink& sink) const;

 private:
  std::array<std::uint64_t, denial_cause_names.size()> counts_{};
  std::map<Address, std::pair<TimePoint, DenialCause>> denials_;  // The latest of each client.
};

}  // namespace fogrelay::inline transport
