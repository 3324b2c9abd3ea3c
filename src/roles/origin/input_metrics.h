// The metrics of one track's input, or of all tracks together.
#pragma once

#include "base/node.h"

namespace fogrelay::origin {

// Sizes are in bytes, rates in bytes per second, and flags are 0 or 1.
struct InputMetrics {
  double byte_count = 0;
  double discarded_byte_count = 0;
  double rate = 0;
  double declared_mean_rate = 0;
  double declared_peak_rate = 0;
  double declared_buffer_size = 0;
  double planning_rate = 0;
  double required_rate = 0;
  double required_buffer_size = 0;
  double backlog_seconds = 0;
  double has_video = 0;
  double has_alarm = 0;
  double has_early_alarm = 0;
  double is_cmaf = 0;
  double packing_ratio = 0;
  double has_packing_alarm = 0;
  double is_stopped = 0;
  double is_misaligned = 0;
};

// Adds counts, sizes and rates, and takes the maximum of the others.
void merge_input_metrics(InputMetrics& total, const InputMetrics& metrics);
// Each metric's name starts with `prefix`.
void export_input_metrics(const InputMetrics& metrics, std::string_view prefix, MetricSink& sink);

}  // namespace fogrelay::origin
