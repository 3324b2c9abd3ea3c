#include "testing/bench/bench.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "base/invariant.h"
#include "testing/harness/run/result_merger.h"
#include "testing/simulator/simulator.h"
#include "testing/swarm/supervisor.h"

namespace fogrelay::bench {
namespace {

harness::RunOptions prepare_run(const BenchOptions& options) {
  setenv(abort_on_invariant_variable, "1", 1);
  harness::RunOptions run = options.run;
  run.collects_metrics = !options.metrics_path.empty();
  if (!run.trace_directory.empty()) std::filesystem::create_directories(run.trace_directory);
  return run;
}

checker::Report finish_report(harness::ResultMerger& merger, const BenchOptions& options) {
  if (!options.metrics_path.empty()) merger.write_metrics(options.metrics_path);
  return merger.build_report();
}

}  // namespace

checker::Report run_scenario(const scenario::Scenario& scenario, const BenchOptions& options) {
  const harness::RunPlan plan(scenario, prepare_run(options));
  harness::ResultMerger merger(plan);
  try {
    if (plan.options.mode == harness::RunMode::sim) {
      for (const harness::ShardResult& result : simulator::run_simulation(plan))
        merger.add_result(result);
    } else {
      swarm::run_on_sockets(plan, swarm::Deployment(plan, options.sockets),
                            [&](harness::ShardIndex, const harness::ShardResult& result) {
                              merger.add_result(result);
                            });
      merger.check_packet_loss();
    }
  } catch (const std::runtime_error& error) {
    merger.add_invalid_reason(error.what());
  }
  return finish_report(merger, options);
}

void run_host(const scenario::Scenario& scenario, const BenchOptions& options,
              const std::filesystem::path& record_directory) {
  const harness::RunPlan plan(scenario, prepare_run(options));
  std::filesystem::create_directories(record_directory);
  swarm::run_on_sockets(plan, swarm::Deployment(plan, options.sockets),
                        [&](harness::ShardIndex shard, const harness::ShardResult& result) {
                          harness::write_shard_result(
                              record_directory / harness::get_result_file_name(shard), result);
                        });
}

checker::Report merge_records(const scenario::Scenario& scenario, const BenchOptions& options,
                              const std::filesystem::path& record_directory,
                              const std::vector<swarm::HostIndex>& lost_hosts) {
  const harness::RunPlan plan(scenario, prepare_run(options));
  const swarm::Deployment deployment(plan, options.sockets);
  harness::ResultMerger merger(plan);
  std::set<swarm::HostIndex> missing_hosts;
  std::vector<std::filesystem::path> paths;
  for (harness::ShardIndex shard = 0; shard < deployment.get_shard_count(); ++shard) {
    const swarm::HostIndex host = deployment.shard_hosts[shard];
    const std::filesystem::path path = record_directory / harness::get_result_file_name(shard);
    if (std::filesystem::exists(path)) {
      paths.push_back(path);
    } else if (std::ranges::count(lost_hosts, host) == 0) {
      missing_hosts.insert(host);
    }
  }
  for (const std::filesystem::path& path : paths)
    merger.scan_result(harness::read_shard_result(path));
  for (const std::filesystem::path& path : paths)
    merger.add_result(harness::read_shard_result(path));
  if (paths.size() == deployment.get_shard_count()) merger.check_packet_loss();
  if (!missing_hosts.empty()) {
    merger.add_invalid_reason(fmt::format("{} lacks records of the hosts {}",
                                          record_directory.string(),
                                          fmt::join(missing_hosts, ", ")));
  }
  return finish_report(merger, options);
}

}  // namespace fogrelay::bench
