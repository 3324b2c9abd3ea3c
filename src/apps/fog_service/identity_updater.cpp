#include "apps/fog_service/identity_updater.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "drivers/posix/service.h"

namespace fogrelay::fog_service {
namespace {

constexpr Duration regular_interval = 24h;
constexpr Duration max_enrolment_backoff = 1min;
constexpr Duration max_repair_backoff = 1h;
// One event can outdate the whole fleet. With 4,000 boxes per site, this spreads it to 2,000
// requests per second.
constexpr Duration spread_per_site = 2s;

}  // namespace

std::optional<BoxIdentity> IdentityUpdater::wait_for_identity() {
  sigset_t signal_mask;
  pthread_sigmask(SIG_SETMASK, nullptr, &signal_mask);
  posix::block_stop_signals();
  for (Duration backoff = 1s;
       !client_.get_identity().cluster && try_fetch_identity() == FetchResult::failed;
       backoff = std::min(2 * backoff, max_enrolment_backoff)) {
    if (posix::wait_for_stop_signal(random_.add_jitter(backoff))) return std::nullopt;
  }
  pthread_sigmask(SIG_SETMASK, &signal_mask, nullptr);
  regular_time_ =
      posix::get_monotonic_time() + scale_duration(regular_interval, random_.generate_fraction());
  return client_.get_identity();
}

std::optional<BoxIdentity> IdentityUpdater::poll_identity(TimePoint now,
                                                          const fog::ManagedNode& node) {
  if (fetch_.valid() && fetch_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  const BoxIdentity& identity = client_.get_identity();
  if (fetch_.valid() && should_replace_identity(fetch_.get(), node)) return identity;
  if (!node.needs_identity()) {
    repair_time_ = infinite_future;
  } else if (repair_time_ == infinite_future) {
    backoff_ = spread_per_site * std::ssize(identity.cluster->sites);
    repair_time_ = now + scale_duration(backoff_, random_.generate_fraction());
  }
  if (now < std::min(regular_time_, repair_time_)) return std::nullopt;
  regular_time_ = now + random_.add_jitter(regular_interval);
  if (now >= repair_time_) {
    backoff_ = std::min(2 * backoff_, max_repair_backoff);
    repair_time_ = now + random_.add_jitter(backoff_);
  }
  fetch_ = std::async(std::launch::async, [this] { return try_fetch_identity(); });
  return std::nullopt;
}

bool IdentityUpdater::should_replace_identity(FetchResult result,
                                              const fog::ManagedNode& node) const {
  const auto& [token, cluster] = client_.get_identity();
  if (result == FetchResult::changed) {
    return node.needs_identity() ||
           cluster->site_list_version >= node.get_cluster().site_list_version;
  }
  // The servers that sent the node's token and keys may have been restored from an earlier backup.
  return result == FetchResult::unchanged && node.needs_identity() &&
         (token != node.get_token() ||
          cluster->server_public_key != node.get_cluster().server_public_key);
}

IdentityUpdater::FetchResult IdentityUpdater::try_fetch_identity() {
  try {
    return client_.fetch_identity() ? FetchResult::changed : FetchResult::unchanged;
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot enrol at {}: {}", url_, error.what());
    return FetchResult::failed;
  }
}

}  // namespace fogrelay::fog_service
