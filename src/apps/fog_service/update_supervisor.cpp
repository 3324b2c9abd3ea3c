#include "apps/fog_service/update_supervisor.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "apps/fog_service/http_download.h"
#include "apps/fog_service/owner_socket.h"
#include "apps/fog_service/program_store.h"
#include "base/random.h"
#include "drivers/posix/process_group.h"
#include "drivers/posix/service.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::fog_service {
namespace {

constexpr const char* supervised_variable = "FOGRELAY_SUPERVISED";
constexpr Duration review_interval = 1s;
constexpr Duration stop_timeout = 4s;  // procd kills a service 5 s after SIGTERM.
// A program that has worked for this long is stable. A node that has not worked for this long
// serves nobody, so it may update at any time; after a change of protocol it cannot learn to idle.
constexpr Duration stable_duration = 10min;
constexpr ProcessLimits manifest_limits{.max_allocation_size = 1 << 20, .timeout = 10s};
constexpr ProcessLimits program_limits{.max_allocation_size = 5 * config::max_program_size,
                                       .timeout = 60s};

enum class NodeHealth : std::uint8_t { failing, waiting, idle, ready };

// Every later program must keep these lines of its status.
NodeHealth read_health(const std::filesystem::path& state_directory) {
  std::string status;
  try {
    status = send_owner_request(state_directory, "status");
  } catch (const std::runtime_error&) {
    return NodeHealth::failing;
  }
  const auto has_line = [&](std::string_view line) {
    return status.find(fmt::format("\n{}\n", line)) != std::string::npos;
  };
  if (has_line("fleet_state: ready")) return NodeHealth::ready;
  if (has_line("fleet_state: idle")) return NodeHealth::idle;
  const bool awaits_stream = has_line("fleet_state: connecting") && has_line("fog_registered: 1");
  return awaits_stream || has_line("fleet_state: paused") || has_line("fleet_state: revoked")
             ? NodeHealth::waiting
             : NodeHealth::failing;
}

class UpdateSupervisor {
 public:
  UpdateSupervisor(const UpdateOptions& options, const std::vector<std::string>& arguments,
                   const std::function<void()>& run_installed_node, std::string_view program)
      : options_(options),
        arguments_(arguments),
        run_installed_node_(run_installed_node),
        architecture_(config::get_program_architecture(program)),
        store_(directory_, config::hash_program(program)) {}

  void run_until_stopped() {
    posix::block_stop_signals();
    do {
      try {
        review_node();
      } catch (const std::runtime_error& error) {
        spdlog::error("cannot update from {}: {}", options_.url, error.what());
      }
    } while (!posix::wait_for_stop_signal(review_interval));
    stop_node();
    store_.clear_start_count();
  }

 private:
  void review_node() {
    for (const posix::ProcessExit& exit : node_->reap_children())
      spdlog::error("{}", exit.description);
    const NodeHealth health =
        node_->has_children() ? read_health(options_.state_directory) : NodeHealth::failing;
    if (!node_->has_children()) start_node();
    const TimePoint now = posix::get_monotonic_time();
    (health == NodeHealth::failing ? failure_time_ : success_time_) = now;
    if (const auto timeout = store_.get_ready_timeout();
        timeout && now - success_time_ > *timeout) {
      stop_node();
      store_.roll_back(fmt::format("it has not been ready for {} s", *timeout / 1s));
      return;
    }
    if (health == NodeHealth::ready) store_.confirm_program();
    if (now - failure_time_ > stable_duration) store_.clear_start_count();
    if (now < poll_time_) return;
    poll_time_ = now + random_.add_jitter(options_.poll_interval);
    if (can_update(health)) install_update();
  }

  [[nodiscard]] bool can_update(NodeHealth health) const {
    return health == NodeHealth::idle ||
           (health == NodeHealth::failing &&
            posix::get_monotonic_time() - success_time_ > stable_duration);
  }

  // Returns the hash of the program that the node should change to.
  [[nodiscard]] std::optional<std::string> fetch_manifest() {
    manifest_ = config::open_update_manifest(
        download_document(fmt::format("{}/{}", options_.url, config::update_manifest_file_name),
                          manifest_limits),
        options_.public_key);
    store_.accept_manifest(manifest_);
    const auto entry = manifest_.program_hashes.find(architecture_);
    if (entry == manifest_.program_hashes.end() || !manifest_.selects_node(options_.node_id) ||
        !store_.needs_program(entry->second)) {
      return std::nullopt;
    }
    return entry->second;
  }

  void install_update() {
    const std::optional<std::string> hash = fetch_manifest();
    if (!hash) return;
    if (!store_.has_program(*hash)) {
      const std::string program =
          download_document(fmt::format("{}/{}", options_.url, *hash), program_limits);
      if (config::hash_program(program) != *hash)
        throw std::runtime_error(fmt::format("the file {} has another hash", *hash));
      store_.add_program(program);
      if (fetch_manifest() != hash) return;  // The operator has halted the update.
    }
    if (!can_update(read_health(options_.state_directory))) return;
    store_.select_program(*hash, manifest_.ready_timeout);
    spdlog::info("updating to program {:.12}", *hash);
    stop_node();
    success_time_ = posix::get_monotonic_time();
    start_node();
  }

  void start_node() {
    const std::optional<std::filesystem::path> path = store_.record_start();
    node_->fork_function("fogrelay-fog", [&] {
      if (path) {
        std::vector<std::string> arguments = arguments_;
        arguments.front() = *path;
        posix::execute_program(arguments, {{supervised_variable, "1"}});
      }
      lock_ = {};
      posix::unblock_signals();
      run_installed_node_();
    });
    failure_time_ = posix::get_monotonic_time();
  }

  void stop_node() {
    node_->send_signal(SIGTERM);
    const TimePoint deadline = posix::get_monotonic_time() + stop_timeout;
    while (node_->has_children() && posix::get_monotonic_time() < deadline) {
      std::this_thread::sleep_for(20ms);
      node_->reap_children();
    }
    node_.emplace();
  }

  const UpdateOptions& options_;
  const std::vector<std::string>& arguments_;
  const std::function<void()>& run_installed_node_;
  std::string architecture_;
  std::filesystem::path directory_ = options_.state_directory / "updates";
  posix::FileDescriptor lock_ = posix::lock_directory(directory_);
  ProgramStore store_;
  std::optional<posix::ProcessGroup> node_{std::in_place};
  Random random_{generate_system_seed()};
  config::UpdateManifest manifest_;
  TimePoint success_time_ = posix::get_monotonic_time();  // When the node last worked.
  TimePoint failure_time_ = success_time_;                // When it last did not.
  TimePoint poll_time_ =
      success_time_ + scale_duration(options_.poll_interval, random_.generate_fraction());
};

}  // namespace

bool is_supervised() { return std::getenv(supervised_variable) != nullptr; }

void supervise_node(const UpdateOptions& options, const std::vector<std::string>& arguments,
                    const std::function<void()>& run_installed_node) {
  std::ignore = posix::lock_directory(options.state_directory);  // Fails if another node runs.
  UpdateSupervisor supervisor{options, arguments, run_installed_node,
                              posix::read_text_file("/proc/self/exe", config::max_program_size)};
  supervisor.run_until_stopped();
}

}  // namespace fogrelay::fog_service
