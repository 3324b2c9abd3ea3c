#include "media/cmaf_ingest/pull_thread.h"

#include <spdlog/spdlog.h>

#include "drivers/posix/clock.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration poll_interval = 5ms;
constexpr Duration min_log_interval = 5s;
constexpr Duration max_low_latency_interval = 900ms;

}  // namespace

PullThread::PullThread(PullOptions options, TrackInputHandler handle_input)
    : options_{std::move(options)},
      handle_input_{std::move(handle_input)},
      thread_{[this](const std::stop_token& stop_token) { pull_source(stop_token); }} {}

PullStatus PullThread::get_status() const {
  const std::scoped_lock lock{mutex_};
  return status_;
}

void PullThread::pull_source(const std::stop_token& stop_token) {
  http_client::PolledRequester& client = *options_.requester;
  SourcePuller puller{client,          options_.url,
                      options_.tracks, options_.is_pushed,
                      handle_input_,   posix::get_monotonic_time()};
  bool was_active = false;
  while (!stop_token.stop_requested()) {
    client.wait_for_events(poll_interval);
    const TimePoint now = posix::get_monotonic_time();
    puller.set_time(now, posix::get_wall_time());
    client.process_events();
    const bool is_active = options_.is_origin_active();
    if (!std::exchange(was_active, is_active) && is_active) puller.repeat_documents();
    puller.advance_downloads();
    const TrackMultiplexer& multiplexer = puller.get_multiplexer();
    update_status(now, {puller.describe_problem(), puller.get_restart_count(),
                        multiplexer.get_discarded_size(), multiplexer.get_delivery_interval()});
  }
  puller.release_late_records();
}

void PullThread::update_status(TimePoint now, const PullStatus& status) {
  const std::string name = options_.url.origin + options_.url.get_path();
  const PullStatus previous = get_status();
  if (status.restart_count > previous.restart_count)
    spdlog::warn("input {}: the source has restarted or changed its renditions", name);
  if (status.discarded_size > previous.discarded_size) {
    spdlog::warn(
        "input {}: discarded {} bytes from the live stream that a stall or a rate above "
        "mean_rate_kbps held back; the origin stores them",
        name, status.discarded_size - previous.discarded_size);
  }
  // FFmpeg's first MPD does not yet state its chunks, so the second segment decides.
  if (status.delivery_interval <= max_low_latency_interval) low_latency_time_ = now;
  if (now - low_latency_time_ > status.delivery_interval + max_low_latency_interval &&
      !std::exchange(has_logged_delay_, true)) {
    spdlog::warn(
        "input {}: the source has no low-latency parts, so fogrelay adds up to {:.1f} s of delay",
        name, to_seconds(status.delivery_interval));
  }
  if (status.problem != logged_problem_ &&
      (logged_problem_.empty() || now - log_time_ >= min_log_interval)) {
    logged_problem_ = status.problem;
    log_time_ = now;
    if (status.problem.empty()) {
      spdlog::info("input {}: the source works again", name);
    } else {
      spdlog::error("input {}", status.problem);
    }
  }
  const std::scoped_lock lock{mutex_};
  status_ = status;
}

}  // namespace fogrelay::cmaf_ingest
