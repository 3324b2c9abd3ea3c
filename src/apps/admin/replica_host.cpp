#include "apps/admin/replica_host.h"

#include <spdlog/spdlog.h>

#include "apps/admin/control_authentication.h"

namespace fogrelay::admin {
namespace {

constexpr Duration role_call_timeout = 1s;
constexpr Duration write_timeout = 10s;

}  // namespace

ReplicaHost::ReplicaHost(ReplicaConfig config, const std::filesystem::path& state_directory,
                         Node& role, posix::EventLoop& loop)
    : loop_(loop),
      storage_(state_directory.empty() ? std::make_unique<MemoryControlStorage>()
                                       : open_control_storage(state_directory, config.server.keys)),
      replica_(std::move(config), role, loop.get_network(), *storage_, *this,
               posix::get_monotonic_time()) {
  loop.add_metric_source(std::bind_front(&ControlReplica::collect_replica_metrics, &replica_));
}

void ReplicaHost::extend_status(TimePoint now, ServerStatus& status) const {
  const PreparedControls& controls = replica_.get_controls();
  status.is_ready &= !replica_.is_gate_closed();
  status.metrics["ready"].value = status.is_ready ? 1 : 0;
  status.recent_control_digests.insert(controls.role_digest);
  for (const auto& [time, digest] : controls.replaced_digests) {
    if (now - time < control_propagation_time) status.recent_control_digests.insert(digest);
  }
  status.site_list_version = replica_.get_site_list_version();
  status.site_ids = replica_.get_site_ids();
  status.announced_sites = replica_.get_announced_sites();
  status.address_digest = replica_.get_address_digest();
}

SharedControls ReplicaHost::get_controls() const {
  const std::lock_guard lock{mutex_};
  return controls_;
}

bool ReplicaHost::is_catching_up() const {
  const std::lock_guard lock{mutex_};
  return is_catching_up_;
}

void ReplicaHost::execute_request(const SignedControl& request) {
  const auto promise = std::make_shared<std::promise<std::exception_ptr>>();
  std::future<std::exception_ptr> result = promise->get_future();
  loop_.call(
      [&](TimePoint now) {
        replica_.execute_request(
            now, request, now + challenge_lifetime,
            [promise](TimePoint, const std::exception_ptr& error) { promise->set_value(error); });
      },
      role_call_timeout);
  if (result.wait_for(write_timeout) == std::future_status::timeout) {
    loop_.call([](TimePoint) {}, role_call_timeout);  // Throws unless the disk is the cause.
    if (result.wait_for(0s) == std::future_status::timeout) {
      throw std::system_error(ETIMEDOUT, std::generic_category(), "cannot write the controls");
    }
  }
  if (const std::exception_ptr error = result.get()) std::rethrow_exception(error);
}

void ReplicaHost::start_task(ReplicaTask task) {
  std::erase_if(tasks_, [](const std::future<void>& future) {
    return future.wait_for(0s) == std::future_status::ready;
  });
  tasks_.push_back(
      std::async(std::launch::async, [this, task = std::move(task)] { loop_.post(task()); }));
}

void ReplicaHost::publish_controls(const SharedControls& controls, bool is_catching_up) {
  const std::lock_guard lock{mutex_};
  controls_ = controls;
  is_catching_up_ = is_catching_up;
}

void ReplicaHost::write_log(ReplicaLogLevel level, std::string_view message) {
  constexpr std::array levels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  spdlog::log(levels.at(static_cast<std::size_t>(level)), "{}", message);
}

}  // namespace fogrelay::admin
