#include "apps/server/history_witness.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "apps/server/periodic_thread.h"
#include "base/key_text.h"
#include "drivers/posix/clock.h"

namespace fogrelay::server {
namespace {

std::string format_file_name(Role role, const KeyRing& keys) {
  return fmt::format("{}_history_times.{:.16}", get_role_name(role),
                     format_key(keys.get_generations().front().certificate.server_public_key));
}

}  // namespace

HistoryWitness::HistoryWitness(const std::filesystem::path& state_directory, const KeyRing& keys)
    : edge_times_(state_directory / format_file_name(Role::edge, keys)),
      scheduler_times_(state_directory / format_file_name(Role::scheduler, keys)),
      own_times_(state_directory / format_file_name(Role::origin, keys)) {
  if (own_times_.get_times_s().empty()) own_times_.lower_time(0, posix::get_wall_time() / 1s);
  write_thread_ = start_periodic_thread(1s, [this] { write_files(); });
}

HistoryWitness::~HistoryWitness() {
  write_thread_ = {};
  write_files();
}

void HistoryWitness::write_files() {
  edge_times_.write_file();
  scheduler_times_.write_file();
  own_times_.write_file();
}

void HistoryWitness::extend_target(admin::AdminTarget& target) {
  target.handle_history_time = [this](ServerName name, std::uint64_t time_s) {
    if (time_s > INT64_MAX) return;
    (name.role == Role::edge ? edge_times_ : scheduler_times_)
        .lower_time(name.id, static_cast<std::int64_t>(time_s));
  };
  target.collect_role_status = [this, collect_others =
                                          target.collect_role_status](admin::ServerStatus& status) {
    collect_others(status);
    admin::EdgeStarts starts{own_times_.get_times_s().begin()->second, edge_times_.get_times_s()};
    // An edge chooses its own time.
    std::erase_if(starts.first_times_s,
                  [&, now_s = posix::get_wall_time() / 1s](const auto& entry) {
                    return entry.second <= starts.witness_time_s || entry.second > now_s;
                  });
    status.edge_starts = std::move(starts);
  };
  target.documents["/history_times"] = [this](const auto& /*query*/) {
    nlohmann::json document;
    document[std::string{get_role_name(Role::edge)}] = edge_times_.get_times_s();
    document[std::string{get_role_name(Role::scheduler)}] = scheduler_times_.get_times_s();
    return document.dump();
  };
}

}  // namespace fogrelay::server
