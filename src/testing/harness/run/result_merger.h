// Combines the shards' results into the report.
#pragma once

#include "testing/checker/report.h"
#include "testing/harness/run/run_plan.h"
#include "testing/harness/run/shard_result.h"

namespace fogrelay::harness {

class ResultMerger {
 public:
  explicit ResultMerger(const RunPlan& plan);  // `plan` must outlive *this.

  // See checker::ReportBuilder::scan_record.
  void scan_result(const ShardResult& result) { builder_.scan_record(result.record); }
  // Throws std::invalid_argument if the result's record is malformed or from another plan.
  void add_result(const ShardResult& result);
  void add_invalid_reason(std::string reason);
  // Call it if no result is missing. Real packet loss makes a run with time dilation invalid.
  void check_packet_loss();
  // Call once. Adds the harness's counters and the schedulers' verdicts to the checker's report.
  [[nodiscard]] checker::Report build_report();
  // JSON Lines: one object per second and source.
  void write_metrics(const std::filesystem::path& path) const;

 private:
  const RunPlan& plan_;
  checker::ReportBuilder builder_;
  ShardResult total_;
};

}  // namespace fogrelay::harness
