#include "roles/origin/input_metrics.h"

#include <algorithm>
#include <array>
#include <string>

namespace fogrelay::origin {
namespace {

enum class Aggregation : std::uint8_t { sum, maximum };
using enum Aggregation;

struct FigureDescription {
  double InputMetrics::*member;
  Aggregation aggregation;
  std::string_view name;
  std::string_view help;
};

constexpr auto descriptions = std::to_array<FigureDescription>({
    {&InputMetrics::byte_count, sum, "input_bytes_total", "Bytes received from the encoder."},
    {&InputMetrics::discarded_byte_count, sum, "discarded_input_bytes_total",
     "Input that the origin discarded after a stall or above 200 Mbit/s."},
    {&InputMetrics::rate, sum, "input_bytes_per_second", "Input rate in the last second."},
    {&InputMetrics::declared_mean_rate, sum, "declared_mean_bytes_per_second",
     "Declared mean payload rate."},
    {&InputMetrics::declared_peak_rate, sum, "declared_peak_bytes_per_second",
     "Declared peak payload rate, or 0 if only a buffer is declared."},
    {&InputMetrics::declared_buffer_size, sum, "declared_buffer_bytes",
     "Declared buffer, or 0 if none is declared."},
    {&InputMetrics::planning_rate, sum, "planning_bytes_per_second",
     "Payload rate that capacity is sized for."},
    {&InputMetrics::required_rate, sum, "required_bytes_per_second",
     "Lowest mean rate that describes the last 30 s of input, with the declared buffer."},
    {&InputMetrics::required_buffer_size, sum, "required_buffer_bytes",
     "Smallest buffer that describes the last 30 s of input, at the declared mean rate."},
    {&InputMetrics::backlog_seconds, maximum, "backlog_seconds",
     "Backlog of a link at the planning rate, up to about half the playout deadline."},
    {&InputMetrics::has_video, maximum, "input_has_video",
     "1 while the input has video, or the audio of a stream that never had video."},
    {&InputMetrics::has_alarm, maximum, "input_rate_alarm",
     "1 while the input exceeds a declared rate or the declared buffer."},
    {&InputMetrics::has_early_alarm, maximum, "input_early_rate_alarm",
     "1 while under 30 s of input are measured, and their mean exceeds the declared rate."},
    {&InputMetrics::is_cmaf, maximum, "input_is_cmaf", "1 if the input is HLS or DASH."},
    {&InputMetrics::packing_ratio, maximum, "packing_ratio",
     "Packed over unpacked size of the last 2 s of input."},
    {&InputMetrics::has_packing_alarm, maximum, "packing_alarm",
     "1 while packing saves less than the packet headers."},
    {&InputMetrics::is_stopped, maximum, "rendition_stopped",
     "1 while a rendition is out of the catalog, because only the others have input."},
    {&InputMetrics::is_misaligned, maximum, "rendition_misaligned",
     "1 while a rendition shares no keyframe with the highest one."},
});

}  // namespace

void merge_input_metrics(InputMetrics& total, const InputMetrics& metrics) {
  for (const FigureDescription& description : descriptions) {
    double& value = total.*description.member;
    const double term = metrics.*description.member;
    value = description.aggregation == sum ? value + term : std::max(value, term);
  }
}

void export_input_metrics(const InputMetrics& metrics, std::string_view prefix, MetricSink& sink) {
  for (const FigureDescription& description : descriptions) {
    sink.add_metric(std::string{prefix}.append(description.name), description.help,
                    metrics.*description.member);
  }
}

}  // namespace fogrelay::origin
