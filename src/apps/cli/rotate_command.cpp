// `fogrelay rotate`: replaces the cluster secret and the signing key of a running cluster.
#include <fmt/format.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "apps/cli/operator_options.h"
#include "apps/config/cluster_config.h"
#include "apps/launcher/key_directory.h"
#include "base/random.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/service.h"
#include "transport/check_in.h"
#include "wire/fog_token.h"

namespace fogrelay::cli {
namespace {

// An idle fog node learns of a new token at its next check-in, which it may have to repeat, and
// then wakes to fetch it.
constexpr Duration fog_renewal_duration = 2 * check_in_interval + 5s;

struct RotateOptions {
  std::filesystem::path config_path;
  std::filesystem::path key_directory;
  std::string sync_command;
  double overlap_seconds = 30;
  double timeout_seconds = 300;
  bool skips_unreachable = false;
  bool retires_fog_tokens = false;
  bool keeps_fog_tokens = false;
};

class Rotation {
 public:
  explicit Rotation(const RotateOptions& options)
      : options_(options),
        config_(
            admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path))),
        directory_lock_(posix::lock_directory(options.key_directory)),
        ring_(launcher::read_key_ring(options.key_directory)),
        enrolment_public_key_(derive_enrolment_public_key(launcher::read_key_file(
            options.key_directory / launcher::enrolment_secret_file_name))) {}

  // The files may be the leaked ones, whatever their phase, so every run stages new keys.
  void run_steps() {
    check_unlisted_sites();
    const bool has_new_issuer =
        !options_.keeps_fog_tokens && launcher::has_new_enrolment_secret(options_.key_directory);
    if (has_new_issuer) {
      fmt::print(stderr,
                 "enrolment_secret was replaced, so this rotation retires the earlier fog tokens; "
                 "--keep-fog-tokens postpones that\n");
    }
    const std::vector<admin::ServerReply> outdated =
        find_outdated_servers(admin::fetch_statuses(config_.endpoints, admin_request_timeout));
    const bool is_interrupted = ring_.get_phase().first_accepted < ring_.get_newest_generation();
    if (is_interrupted || has_outdated_reply_) {
      fmt::print(stderr, "completing the earlier rotation to generation {}\n",
                 ring_.get_newest_generation());
      distribute_files();
      complete_rotation();
    } else {
      fail_unless_empty(outdated);
    }
    run_step("staged the new keys",
             ring_.stage_generation(generate_system_seed(), generate_system_seed(),
                                    enrolment_public_key_));
    complete_rotation();
    if (options_.retires_fog_tokens || has_new_issuer) {
      wait_for_overlap();
      std::this_thread::sleep_for(activation_time_ + fog_renewal_duration -
                                  posix::get_monotonic_time());
      run_step("retired the earlier fog tokens", ring_.retire_fog_tokens());
      launcher::record_fog_token_issuer(options_.key_directory);
    }
    fmt::print("{}",
               config::format_public_keys(launcher::derive_public_keys(options_.key_directory)));
  }

 private:
  // Such a site would keep the previous keys, and lose the other servers.
  void check_unlisted_sites() const {
    const auto replies = admin::fetch_statuses(config_.endpoints, admin_request_timeout);
    if (print_unlisted_sites(config_, replies) == 0 || options_.skips_unreachable) return;
    throw std::runtime_error(
        "nothing was changed. Use the present operator file, or --skip-unreachable if those sites "
        "are stopped");
  }

  void wait_for_overlap() const {
    std::this_thread::sleep_for(from_seconds(options_.overlap_seconds));
  }

  // After the retirement, no server could pass on a control that only the previous keys prove.
  void check_signed_controls() const {
    const TimePoint deadline = posix::get_monotonic_time() + admin::control_propagation_time;
    for (;; std::this_thread::sleep_for(500ms)) {
      std::vector<admin::ServerReply> failures;
      bool has_origin = false;
      for (const admin::ServerReply& reply :
           admin::fetch_statuses(config_.endpoints, admin_request_timeout)) {
        has_origin |= reply.status && reply.endpoint.name.role == Role::origin;
        if (!reply.status || reply.status->get_metric("controls_unsigned") == 0) continue;
        failures.push_back({.endpoint = reply.endpoint,
                            .error = "no origin has signed its controls with the new key"});
      }
      if (failures.empty() && has_origin) return;
      if (posix::get_monotonic_time() < deadline) continue;
      if (print_failures(failures) == 0) {
        throw std::runtime_error(
            "the previous keys are still accepted, because no origin has confirmed the new ones. "
            "Start an origin, and repeat this command");
      }
      throw std::runtime_error(
          "the previous keys are still accepted, because their retirement would lose controls. "
          "Start an origin or, if one is running, repeat the controls that `fogrelay audit` "
          "lists. Then repeat this command");
    }
  }

  void complete_rotation() {
    if (ring_.get_phase().active < ring_.get_newest_generation()) {
      wait_for_overlap();
      run_step("activated the new keys", ring_.activate_generation());
      activation_time_ = posix::get_monotonic_time();
    }
    if (ring_.get_phase().first_accepted < ring_.get_phase().active) {
      wait_for_overlap();
      check_signed_controls();
      run_step("retired the previous keys", ring_.retire_generations());
    }
  }

  void run_step(std::string_view description, KeyRing ring) {
    ring_ = std::move(ring);
    launcher::write_key_ring(options_.key_directory, ring_);
    distribute_files();
    fmt::print(stderr, "generation {}: {}\n", ring_.get_newest_generation(), description);
  }

  void run_sync_command() const {
    const int status = std::system(("exec >&2\n" + options_.sync_command).c_str());
    const bool is_partial = WIFEXITED(status) && WEXITSTATUS(status) == EX_TEMPFAIL;
    if (status == 0 || (is_partial && options_.skips_unreachable)) return;
    throw std::runtime_error(fmt::format("--sync-command failed; repeat the command to continue{}",
                                         is_partial ? ", with --skip-unreachable" : ""));
  }

  void distribute_files() {
    if (options_.sync_command.empty()) {
      fmt::print(stderr,
                 "waiting until every server has {0}/cluster_secret, and every origin "
                 "{0}/signing_seed\n",
                 options_.key_directory.string());
    } else {
      run_sync_command();
    }
    const TimePoint deadline = posix::get_monotonic_time() + from_seconds(options_.timeout_seconds);
    std::vector<admin::ServerReply> outdated;
    do {
      std::this_thread::sleep_for(500ms);
      const auto replies = admin::fetch_statuses(config_.endpoints, admin_request_timeout);
      if (options_.skips_unreachable && std::ranges::none_of(replies, [](const auto& reply) {
            return reply.status.has_value();
          })) {
        throw std::runtime_error(
            "no server answers, so none has confirmed this step. The cluster keeps working; repeat "
            "the command to continue");
      }
      outdated = find_outdated_servers(replies);
    } while (!outdated.empty() && posix::get_monotonic_time() < deadline);
    fail_unless_empty(outdated);
  }

  // Each reply of the result has an error.
  std::vector<admin::ServerReply> find_outdated_servers(std::vector<admin::ServerReply> replies) {
    std::vector<admin::ServerReply> outdated;
    for (admin::ServerReply& reply : replies) {
      if (!reply.status) {
        if (!options_.skips_unreachable) outdated.push_back(std::move(reply));
        continue;
      }
      const double version = reply.status->get_metric("key_ring_version");
      const double digest = reply.status->get_metric("key_ring_digest");
      const bool is_same_version = version == ring_.get_version();
      if (version > ring_.get_version() ||
          (is_same_version && digest != static_cast<double>(ring_.compute_digest()))) {
        throw std::runtime_error(
            fmt::format("{} has {} keys than {}; use the keys of the operator who rotated last",
                        admin::format_endpoint(reply.endpoint), is_same_version ? "other" : "newer",
                        options_.key_directory.string()));
      }
      // With invalid files, the server would not keep its keys through a restart.
      if (is_same_version && reply.status->get_metric("key_files_invalid") == 0) continue;
      has_outdated_reply_ = true;
      outdated.push_back({.endpoint = reply.endpoint,
                          .error = reply.status->get_metric("key_files_invalid") > 0
                                       ? "its key files are invalid; its log names the cause"
                                       : "it has not received the key files"});
    }
    return outdated;
  }

  static void fail_unless_empty(const std::vector<admin::ServerReply>& outdated) {
    if (print_failures(outdated) == 0) return;
    throw std::runtime_error(
        "not every server has confirmed the keys. The cluster keeps working; repeat the command to "
        "continue, with --skip-unreachable if those servers are stopped");
  }

  const RotateOptions& options_;
  admin::OperatorConfig config_;
  posix::FileDescriptor directory_lock_;
  KeyRing ring_;
  Key256 enrolment_public_key_;
  TimePoint activation_time_;
  bool has_outdated_reply_ = false;  // A server has answered without the files of ring_.
};

}  // namespace

void add_rotate_command(CLI::App& app, int& /*exit_code*/) {
  const auto options = std::make_shared<RotateOptions>();
  CLI::App* command = app.add_subcommand(
      "rotate", "Replace the cluster secret and the signing key, and print the new public keys");
  add_operator_config_option(*command, options->config_path);
  command->add_option("--key-dir", options->key_directory, "Directory from `fogrelay keygen`")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->add_option("--sync-command", options->sync_command,
                      "Shell command that copies the two key files to the servers, at each step. "
                      "Exit status 75 means that only unreachable machines lack them");
  command
      ->add_option("--overlap-s", options->overlap_seconds,
                   "Time between steps, in which homes receive keys and leases")
      ->check(CLI::Range(3.0, 86400.0))
      ->capture_default_str();
  command->add_option("--timeout-s", options->timeout_seconds, "Time for servers to load a step")
      ->check(CLI::Range(1.0, 86400.0))
      ->capture_default_str();
  command->add_flag(
      "--skip-unreachable", options->skips_unreachable,
      "Ignore stopped servers and machines, which then need the files before they start");
  command->add_flag("--retire-fog-tokens", options->retires_fog_tokens,
                    "After the rotation, also refuse the fog tokens of earlier cluster secrets");
  command
      ->add_flag("--keep-fog-tokens", options->keeps_fog_tokens,
                 "Keep accepting those tokens, although enrolment_secret was replaced")
      ->excludes("--retire-fog-tokens");
  command->callback([options] { Rotation{*options}.run_steps(); });
}

}  // namespace fogrelay::cli
