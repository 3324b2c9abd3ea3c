#include "apps/server/key_watcher.h"

#include <spdlog/spdlog.h>

#include "apps/server/periodic_thread.h"

namespace fogrelay::server {

KeyWatcher::KeyWatcher(KeySource source, posix::EventLoop& loop,
                       std::optional<admin::AuditLog> audit_log)
    : source_(std::move(source)),
      loop_(loop),
      audit_log_(std::move(audit_log)),
      latest_ring_(std::make_shared<KeyRing>(*source_.ring)),
      thread_(start_periodic_thread(1s, [this] { poll_files(); })) {
  loop.add_metric_source([this](MetricSink& sink) {
    sink.add_count("key_generation", "The generation of the active keys.",
                   source_.ring->get_phase().active);
    sink.add_count("key_ring_version", "Increases with each step of a key rotation.",
                   source_.ring->get_version());
    sink.add_count("key_ring_digest", "A hash of the public keys, equal on all servers.",
                   source_.ring->compute_digest());
    sink.add_count("key_files_invalid",
                   "1 while the key files are invalid, and the previous keys stay in use.",
                   is_invalid_.load());
  });
}

std::shared_ptr<const KeyRing> KeyWatcher::get_ring() const {
  const std::lock_guard lock{mutex_};
  return latest_ring_;
}

void KeyWatcher::audit_ring(const KeyRing& ring) const {
  if (!audit_log_) return;
  const KeyPhase& phase = ring.get_phase();
  audit_log_->add_entry({.operator_name = "(key files)",
                         .action = "rotate",
                         .arguments = {{"newest_generation", ring.get_newest_generation()},
                                       {"active_generation", phase.active},
                                       {"first_accepted_generation", phase.first_accepted},
                                       {"first_fog_generation", phase.first_fog}},
                         .request_id = fmt::format("key-ring-{}", ring.get_version()),
                         .result = "ok"});
  audit_log_->sync_entries();
}

void KeyWatcher::poll_files() {
  try {
    const auto ring = std::make_shared<const KeyRing>(source_.read_ring());
    if (!ring->is_successor_of(*latest_ring_)) {
      throw std::runtime_error(
          "cluster_secret is older than the keys in use, or was not changed by `fogrelay rotate`");
    }
    last_error_.clear();
    is_invalid_ = false;
    if (ring->get_version() == latest_ring_->get_version()) return;
    spdlog::info("loaded key ring version {}: generation {} is active", ring->get_version(),
                 ring->get_phase().active);
    audit_ring(*ring);
    const std::lock_guard lock{mutex_};
    latest_ring_ = ring;
    loop_.post([role_ring = source_.ring, ring](TimePoint) { *role_ring = *ring; });
  } catch (const std::exception& error) {
    is_invalid_ = true;
    if (std::exchange(last_error_, error.what()) == error.what()) return;
    spdlog::error("{}; the previous keys stay in use", error.what());
  }
}

}  // namespace fogrelay::server
