#include "apps/server/session_service.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "apps/server/periodic_thread.h"
#include "wire/rehearsal.h"

namespace fogrelay::server {
namespace {

constexpr std::uintmax_t rehearsal_size_divisor = 20;

// A viewer's records take about 7 KB in two hours, and a full site has a viewer for each Mbps.
std::uintmax_t compute_reserve_size(Bitrate egress_cap) {
  constexpr std::uintmax_t size_per_mbps = 7000;
  return std::clamp<std::uintmax_t>(egress_cap.bits_per_second / 1'000'000 * size_per_mbps, 1 << 20,
                                    256 << 20);
}

}  // namespace

SessionService::SessionService(const std::filesystem::path& state_directory,
                               sessions::StoreLimits limits, edge::EdgeConfig& config,
                               posix::EventLoop& loop)
    : store_(state_directory / "sessions", limits),
      rehearsal_store_(state_directory / "rehearsal-sessions",
                       {limits.retention, limits.max_total_size / rehearsal_size_divisor}),
      reserve_(state_directory / "sessions-reserve", compute_reserve_size(config.egress_cap)),
      keys_(*config.keys),
      thread_(start_periodic_thread(1s, [this] { write_records(posix::get_wall_time()); })) {
  config.observe_player = [this](TimePoint, const edge::PlayerSample& sample) {
    get_store(sample.viewer_id).record_sample(posix::get_wall_time(), sample);
  };
  config.report_denial = [this, report_to_log = config.report_denial](
                             TimePoint now, const Address& source, const Denial& denial) {
    report_to_log(now, source, denial);
    if (denial.viewer_id)
      get_store(*denial.viewer_id)
          .record_denial(posix::get_wall_time(), *denial.viewer_id, denial.cause);
  };
  loop.add_metric_source([this](MetricSink& sink) {
    sink.add_count("edge_unrecorded_updates_total",
                   "Players' updates that exceeded the limits of the session records.",
                   store_.get_dropped_count());
    sink.add_count("edge_sessions_write_failed",
                   "1 while session records cannot be stored, or only in the disk's reserve.",
                   has_write_failed_ || reserve_.is_disk_full());
  });
}

SessionService::~SessionService() {
  thread_ = {};
  write_records(posix::get_wall_time() + 1min);
  if (has_write_failed_) spdlog::error("the session records since the last write are lost");
}

nlohmann::json SessionService::answer_query(const nlohmann::json& query) {
  const std::uint64_t viewer_id = keys_.derive_viewer_id(query.at("account").get<std::string>());
  return get_store(viewer_id).find_records(viewer_id, query.at("first_minute"),
                                           query.at("last_minute"));
}

sessions::SessionStore& SessionService::get_store(std::uint64_t viewer_id) {
  return is_rehearsal_viewer(viewer_id) ? rehearsal_store_ : store_;
}

void SessionService::write_records(Duration wall_time) {
  try {
    reserve_.run_write([&] { store_.write_records(wall_time); });
    rehearsal_store_.write_records(wall_time);
    has_write_failed_ = false;
  } catch (const std::exception& error) {
    if (!has_write_failed_.exchange(true))
      spdlog::error("{}; session records stay in memory", error.what());
  }
}

}  // namespace fogrelay::server
