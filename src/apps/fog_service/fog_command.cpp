#include "apps/fog_service/fog_command.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "apps/config/config_flags.h"
#include "apps/fog_service/cpu_limit.h"
#include "apps/fog_service/fog_config.h"
#include "apps/fog_service/identity_store.h"
#include "apps/fog_service/identity_updater.h"
#include "apps/fog_service/owner_socket.h"
#include "apps/fog_service/receipt_file.h"
#include "drivers/posix/service.h"
#include "drivers/posix/socket_address.h"
#include "drivers/webrtc/endpoint.h"
#include "wire/credentials.h"

namespace fogrelay::fog_service {
namespace {

class MetricFormatter final : public MetricSink {
 public:
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    text_ += fmt::format("{}: {}\n", name, value);
  }
  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string text_;
};

void report_refused_token(posix::EventLoop& loop, const fog::FogNode& node) {
  loop.add_periodic_task(2s, [&node, was_refused = false](TimePoint) mutable {
    if (node.is_ready()) {
      was_refused = false;
      return;
    }
    MetricFormatter metrics;
    node.collect_metrics(metrics);
    if (metrics.get_text().find("fog_token_refused: 1") != std::string::npos &&
        !std::exchange(was_refused, true)) {
      spdlog::error("the scheduler refuses the token, or server_public_key is another cluster's");
    }
  });
}

void report_fleet_state(posix::EventLoop& loop, const fog::ManagedNode& node) {
  loop.add_periodic_task(1s, [&node, logged_state = BoxState{},
                              was_duplicate = false](TimePoint) mutable {
    if (!std::exchange(was_duplicate, node.is_duplicate()) && was_duplicate) {
      spdlog::error("another running box has this node id; each needs a code or token of its own");
    }
    const BoxState previous_state = std::exchange(logged_state, node.get_state());
    if (previous_state == logged_state) return;
    if (logged_state == BoxState::revoked) {
      spdlog::error(
          "the broadcaster has revoked this node; it forwards nothing until it is restored");
    } else if (logged_state == BoxState::idle) {
      spdlog::info("idle until the next match");
    } else if (logged_state == BoxState::no_edge) {
      spdlog::warn(
          "cannot serve: a scheduler answers, but no edge does; a firewall may block UDP to the "
          "edges' port");
    } else if (logged_state == BoxState::no_stripes) {
      spdlog::warn(
          "cannot serve: an edge answers, but its stripes do not arrive; the path MTU may be too "
          "small");
    } else if (previous_state == BoxState::idle || previous_state == BoxState::revoked) {
      spdlog::info("no longer {}", get_box_state_name(previous_state));
    }
  });
}

// Supplies the node's identity, and keeps it current.
class IdentityService {
 public:
  // Returns false if the process was stopped before its first enrolment.
  [[nodiscard]] bool complete_config(FogFile& file, const config_file::ConfigTable& table) {
    if (!file.state_directory) return true;
    const std::optional<BoxIdentity> base =
        file.enrolment ? updater_.emplace(*file.enrolment).wait_for_identity()
                       : BoxIdentity{file.config.token, file.config.cluster};
    if (!base) return false;
    IdentityStore& store = store_.emplace(*file.state_directory, *base);
    apply_identity(file, table, store.read_identity());
    file.config.handle_identity_change = std::bind_front(&IdentityStore::store_update, &store);
    return true;
  }

  void update_node(TimePoint now, fog::ManagedNode& node) {
    if (store_) store_->continue_writing();
    if (!updater_ || !store_) return;
    if (const std::optional<BoxIdentity> identity = updater_->poll_identity(now, node)) {
      store_->set_base(*identity);
      node.set_identity(identity->cluster, identity->token);
    }
  }

 private:
  std::optional<IdentityUpdater> updater_;
  std::optional<IdentityStore> store_;
};

// The owner's controls and their socket.
class OwnerService {
 public:
  OwnerService(const FogFile& file, const std::filesystem::path& state_directory,
               const posix::FileDescriptor& directory, fog::ManagedNode& node,
               posix::EventLoop& loop, const PortMapper& port_mapper, Bitrate cpu_limit)
      : controls_({.state_path = state_directory / "owner.toml",
                   .configured_upload_cap = file.config.upload_cap,
                   .monthly_quota_bytes = file.monthly_quota_bytes,
                   .cpu_limit = cpu_limit},
                  node, posix::get_wall_time()),
        socket_(directory, controls_, [&node, &port_mapper] {
          MetricFormatter metrics;
          node.collect_metrics(metrics);
          return fmt::format("version: {}\nfleet_state: {}\nport_mapping: {}\n{}", FOGRELAY_VERSION,
                             get_box_state_name(node.get_state()), port_mapper.get_status(),
                             metrics.get_text());
        }) {
    loop.add_periodic_task(250ms,
                           [this](TimePoint) { controls_.update_usage(posix::get_wall_time()); });
    loop.watch_descriptor(socket_.get_descriptor(),
                          [this](TimePoint) { socket_.handle_request(); });
  }

  void store_exact_usage() { controls_.store_exact_usage(); }

 private:
  OwnerControls controls_;
  OwnerSocket socket_;
};

void run_fog_node(FogFile file, const config_file::ConfigTable& table, const FogHooks& hooks) {
  const posix::FileDescriptor directory =
      file.state_directory ? posix::lock_directory(*file.state_directory) : posix::FileDescriptor{};
  IdentityService identity_service;
  if (!identity_service.complete_config(file, table)) return;
  // The send buffer holds one chunk's burst. The node paces, so more would only hide a backlog.
  posix::EventLoop loop({.bind_address = file.bind_address,
                         .socket_options = {.receive_buffer_size = 512 << 10,
                                            .send_buffer_size = 1 << 20,
                                            .uses_offload = file.uses_udp_offload},
                         .replaces_silent_socket = file.port_mapping == PortMappingProtocol::off,
                         .input_silence = file.input_silence});
  loop.stop_on_signals();
  const PortMapper port_mapper{file.port_mapping, loop.get_local_address().port};
  file.config.get_source_address = [&loop](const Address& server) {
    return posix::get_source_address(loop.get_local_address(), server);
  };
  file.config.send_with_hop_limit = std::bind_front(&posix::EventLoop::send_with_hop_limit, &loop);
  const Site& first_site = file.config.cluster->sites[0];
  file.config.local_address = first_site.scheduler_hosts.empty()
                                  ? file.config.get_source_address(first_site.scheduler)
                                  : loop.get_local_address();

  const std::uint64_t node_id = parse_fog_token(file.config.token).value_or(0);
  std::optional<ReceiptFile> receipt_file;
  if (file.state_directory)
    file.config.initial_receipts =
        receipt_file.emplace(*file.state_directory, node_id).read_receipts();

  const auto endpoint = webrtc::create_endpoint({}, loop.get_network());
  const std::unique_ptr<Network> wrapper =
      hooks.wrap_network ? hooks.wrap_network(*endpoint) : nullptr;
  const auto node = std::make_unique<fog::ManagedNode>(
      file.config, FOGRELAY_VERSION, wrapper ? *wrapper : *endpoint, posix::get_monotonic_time());
  endpoint->set_role(*node);
  const Bitrate cpu_limit = measure_cpu_limit();
  if (cpu_limit < file.config.upload_cap) {
    spdlog::warn("the CPU limits the upload to {:.1f} Mbit/s, which is below upload_mbps",
                 8e-6 * cpu_limit.get_bytes_per_second());
    node->set_upload_cap(cpu_limit);
  }
  loop.add_metric_source([&endpoint](MetricSink& sink) { endpoint->collect_metrics(sink); });
  std::optional<OwnerService> owner_service;
  if (file.state_directory) {
    owner_service.emplace(file, *file.state_directory, directory, *node, loop, port_mapper,
                          cpu_limit);
  }
  const std::shared_ptr<void> admin_server =
      file.admin_address ? hooks.start_admin_server(*file.admin_address, *node, loop) : nullptr;

  spdlog::info("fog node {} uses UDP {}", node_id, format_address(file.config.local_address));
  if (file.port_mapping != PortMappingProtocol::off) {
    const auto update_mapping = [&](TimePoint) {
      node->set_mapped_address(port_mapper.get_external_address());
    };
    update_mapping({});
    loop.add_periodic_task(1s, update_mapping);
  }
  report_refused_token(loop, *node);
  report_fleet_state(loop, *node);
  loop.add_periodic_task(1s, [&](TimePoint now) {
    identity_service.update_node(now, *node);
    if (receipt_file) receipt_file->update_file(now, node->get_receipts());
  });
  posix::run_service(loop, *endpoint, [] { spdlog::info("ready"); });
  if (receipt_file) receipt_file->store_receipts(posix::get_monotonic_time(), node->get_receipts());
  if (owner_service) owner_service->store_exact_usage();
  spdlog::info("stopped");
}

void add_owner_commands(CLI::App& command, std::string& request) {
  const auto add_request = [&](const std::string& name, const std::string& help) {
    return command.add_subcommand(name, help)->fallthrough()->callback([&request, name] {
      if (request.empty()) request = name;
    });
  };
  add_request("status", "Show the running node's state and usage");
  add_request("pause", "Hand the players over and accept no more, also after a restart");
  add_request("resume", "End a pause");
  add_request("cap", "Replace the configured upload cap, also after a restart")
      ->add_option_function<double>(
          "MBPS", [&request](double mbps) { request = fmt::format("cap {}", mbps); }, "Mbit/s")
      ->required();
  add_request("reset-cap", "Return to the configured upload cap");
  command.require_subcommand(0, 1);
}

}  // namespace

void configure_fog_command(CLI::App& command, FogHooks hooks) {
  auto flags = std::make_shared<config::ConfigFlags>(command);
  flags->add_string_flag("bind", "HOST:PORT", "UDP address of the node");
  flags->add_number_flag("upload_mbps", "Upload cap in Mbit/s");
  flags->add_path_flag("token_file", "File with the enrolment token");
  flags->add_path_flag("state_directory", "Directory for the usage and the owner's controls");
  if (hooks.start_admin_server) {
    flags->add_string_flag("admin_listen", "HOST:PORT", "TCP address for metrics and health");
  }
  auto request = std::make_shared<std::string>();
  add_owner_commands(command, *request);

  command.callback([flags, request, check = config::add_check_flag(command),
                    hooks = std::move(hooks)] {
    const config_file::ConfigTable table = flags->read_config();
    if (!request->empty()) {
      fmt::print("{}", send_owner_request(table.get_path("state_directory"), *request));
      return;
    }
    FogFile file = read_fog_config(table, flags->get_setting_assignments());
    if (file.admin_address && !hooks.start_admin_server) {
      table.reject_value("admin_listen", "this program has no HTTP server; use `fogrelay fog`");
    }
    if (file.update && hooks.arguments.empty())
      table.reject_value("update_url", "only the program fogrelay-fog updates itself");
    if (*check) return;
    if (!file.update || is_supervised()) return run_fog_node(std::move(file), table, hooks);
    supervise_node(*file.update, hooks.arguments, [&] {
      // Each start needs a new random seed, and the present token file.
      const config_file::ConfigTable new_table = flags->read_config();
      run_fog_node(read_fog_config(new_table, flags->get_setting_assignments()), new_table, hooks);
    });
  });
}

}  // namespace fogrelay::fog_service
