#include "testing/checker/trace.h"

#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <nlohmann/json.hpp>
#include <system_error>

#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

template <typename Value>
std::string format_optional(const std::optional<Value>& value) {
  return value ? fmt::to_string(*value) : std::string{};
}

std::string format_end_time(RunTime time) {
  return time >= never ? std::string{} : fmt::to_string(time.count());
}

void throw_if_failed(const std::ofstream& file, const std::filesystem::path& path) {
  if (!file)
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
}

}  // namespace

std::ofstream create_file(const std::filesystem::path& path) {
  if (path.has_parent_path()) std::filesystem::create_directories(path.parent_path());
  std::ofstream file(path);
  throw_if_failed(file, path);
  return file;
}

void close_file(std::ofstream& file, const std::filesystem::path& path) {
  file.close();
  throw_if_failed(file, path);
}

TraceWriter::TraceWriter(std::filesystem::path path) : path_(std::move(path)) {
  if (!is_enabled()) return;
  file_ = create_file(path_);
  file_ << "time_us,node,event,peer,sequence,size,value\n";
}

void TraceWriter::close_trace() {
  if (is_enabled()) close_file(file_, path_);
}

void TraceWriter::write_row(const TraceEvent& event) {
  file_ << fmt::format("{},{},{},{},{},{},{}\n", event.time.count(), format_optional(event.node),
                       event.event, format_optional(event.peer),
                       event.sequence.is_set() ? fmt::to_string(event.sequence.value) : "",
                       format_optional(event.size), format_optional(event.value));
}

void write_description_trace(const RunDescription& description,
                             const std::filesystem::path& directory) {
  std::ofstream run = create_file(directory / "run.json");
  const nlohmann::ordered_json json{{"scenario", description.scenario},
                                    {"seed", description.seed},
                                    {"duration_us", description.duration.count()},
                                    {"playout_deadline_us", description.playout_deadline.count()},
                                    {"grace_period_us", description.grace_period.count()},
                                    {"keyframe_interval_us", description.keyframe_interval.count()},
                                    {"stream_bps", description.stream_rate.bits_per_second}};
  run << json.dump(2) << '\n';
  close_file(run, directory / "run.json");

  std::ofstream nodes = create_file(directory / "nodes.csv");
  std::ofstream faults = create_file(directory / "faults.csv");
  nodes << "node,role,site,configured_cap_bps,true_cap_bps,group,viewer\n";
  faults << "node,kind,start_us,end_us,value\n";
  for (NodeIndex index = 0; index < description.nodes.size(); ++index) {
    const NodeDescription& node = description.nodes[index];
    nodes << fmt::format("{},{},{},{},{},{},{}\n", index, get_role_name(node.role), node.site_index,
                         node.configured_cap.bits_per_second, node.true_cap.bits_per_second,
                         node.group_index, node.viewer_index);
    for (const Outage& outage : node.outages) {
      faults << fmt::format("{},{},{},{},{}\n", index, get_outage_name(outage.kind),
                            outage.start.count(), format_end_time(outage.end),
                            outage.from_role ? get_role_name(*outage.from_role) : "");
    }
    for (const RateChange& slowdown : node.slowdowns) {
      faults << fmt::format("{},slowdown,{},{},{}\n", index, slowdown.start.count(),
                            format_end_time(slowdown.end), slowdown.ratio);
    }
  }
  for (const RateChange& change : description.stream_rate_changes) {
    faults << fmt::format("0,bitrate,{},{},{}\n", change.start.count(), format_end_time(change.end),
                          change.ratio);
  }
  close_file(nodes, directory / "nodes.csv");
  close_file(faults, directory / "faults.csv");
}

}  // namespace fogrelay::checker
