#include "apps/server/disclosure_file.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "drivers/posix/text_file.h"
#include "drivers/posix/worker_pool.h"

namespace fogrelay::server {
namespace {

using Records = std::vector<scheduler::DisclosureRecord>;

constexpr std::size_t max_file_size = 32 << 20;  // Each record has up to 256 ids of 20 digits.
constexpr std::size_t max_pending_write_count = 4;

Records read_records(const std::filesystem::path& path) {
  Records records;
  for (const auto& entry : nlohmann::json::parse(posix::read_text_file(path, max_file_size))) {
    records.push_back({.account_id = entry.at("account_id"),
                       .expiry = Duration{entry.at("expiry_us").get<std::int64_t>()},
                       .node_ids = entry.at("node_ids")});
  }
  return records;
}

void write_records(const std::filesystem::path& path, const Records& records) {
  auto entries = nlohmann::json::array();
  for (const scheduler::DisclosureRecord& record : records) {
    entries.push_back({{"account_id", record.account_id},
                       {"expiry_us", record.expiry.count()},
                       {"node_ids", record.node_ids}});
  }
  try {
    posix::write_text_file(path, entries.dump(), posix::FileAccess::owner_only);
  } catch (const std::system_error& error) {
    spdlog::warn("a restart will reset the limit on listed fog nodes: {}", error.what());
  }
}

}  // namespace

void persist_disclosure_records(scheduler::SchedulerConfig& config,
                                const std::filesystem::path& path) {
  try {
    if (exists(path)) config.disclosure_records = read_records(path);
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}, which has no readable disclosure records: {}", path.string(),
                 error.what());
  }
  config.save_disclosure_records =
      [path, worker = std::make_shared<posix::WorkerPool>(1)](Records records) {
        if (worker->get_task_count() >= max_pending_write_count) return;
        worker->post_task([path, records = std::move(records)] { write_records(path, records); });
      };
}

}  // namespace fogrelay::server
