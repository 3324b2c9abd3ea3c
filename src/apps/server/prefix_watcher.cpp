#include "apps/server/prefix_watcher.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "apps/server/periodic_thread.h"

namespace fogrelay::server {
namespace {

constexpr Duration poll_interval = 1s;

void log_table(const PrefixTable& table, const ClusterInfo& cluster) {
  std::vector<std::uint32_t> site_ids = table.list_site_ids();
  spdlog::info("the prefix table has {} prefixes, {} sites and {} ISPs", table.get_prefix_count(),
               site_ids.size(), table.get_isp_count());
  for (const Site& site : cluster.sites) std::erase(site_ids, site.id);
  if (site_ids.empty()) return;
  spdlog::warn("the cluster file lacks {} of the prefix table's sites, such as site_id {}",
               site_ids.size(), site_ids.front());
}

}  // namespace

std::jthread watch_prefix_file(std::optional<prefix_file::PrefixFile> file,
                               const ClusterInfo& cluster, posix::EventLoop& loop,
                               scheduler::Scheduler& scheduler, BrowserEndpoints& endpoints) {
  const auto is_invalid = std::make_shared<std::atomic<bool>>(false);
  loop.add_metric_source([is_invalid](MetricSink& sink) {
    sink.add_count("scheduler_prefix_file_invalid",
                   "1 while prefix_file is invalid, and the previous table stays in use.",
                   is_invalid->load());
  });
  if (!file) return {};
  endpoints.set_prefix_table(file->get_table());
  log_table(*file->get_table(), cluster);
  return start_periodic_thread(poll_interval, [&, is_invalid, file = std::move(*file)]() mutable {
    try {
      if (!file.poll_file()) return;
      loop.post(
          [&scheduler, table = file.get_table()](TimePoint) { scheduler.set_prefix_table(table); });
      endpoints.set_prefix_table(file.get_table());
      log_table(*file.get_table(), cluster);
      *is_invalid = false;
    } catch (const std::exception& error) {
      spdlog::error("prefix_file: {}; the previous table stays in use", error.what());
      *is_invalid = true;
    }
  });
}

}  // namespace fogrelay::server
