#include "apps/server/server_host.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "apps/admin/operator_credential.h"
#include "apps/admin/replica_host.h"
#include "apps/server/admin_targets.h"
#include "apps/server/browser_endpoints.h"
#include "apps/server/disclosure_file.h"
#include "apps/server/fleet_records.h"
#include "apps/server/history_witness.h"
#include "apps/server/index_file.h"
#include "apps/server/input_keeper.h"
#include "apps/server/input_relay.h"
#include "apps/server/mixed_ingest.h"
#include "apps/server/origin_watcher.h"
#include "apps/server/prefix_watcher.h"
#include "apps/server/program_choice_file.h"
#include "apps/server/program_keeper.h"
#include "apps/server/session_service.h"
#include "apps/server/state_file_writer.h"
#include "apps/server/track_ids.h"
#include "apps/server/viewer_service.h"
#include "base/key_text.h"
#include "base/map_lookup.h"
#include "drivers/etcd/etcd_monitor.h"
#include "drivers/posix/descriptor_limit.h"
#include "drivers/posix/service.h"
#include "drivers/posix/text_file.h"
#include "drivers/posix/worker_pool.h"
#include "drivers/storage/file_storage.h"
#include "roles/origin/chunker.h"
#include "wire/catalog.h"

namespace fogrelay::server {
namespace {

void run_logged_service(posix::EventLoop& loop, Node& node) {
  loop.add_periodic_task(250ms, [&node, was_ready = false](TimePoint) mutable {
    if (std::exchange(was_ready, node.is_ready()) == node.is_ready()) return;
    spdlog::log(was_ready ? spdlog::level::info : spdlog::level::warn,
                was_ready ? "ready" : "not ready");
  });
  posix::run_service(loop, node, [] {});
  spdlog::info("stopped");
}

// Between matches the origin may be off, and only its catalog names the streams.
void persist_stream_names(edge::EdgeConfig& config, const std::filesystem::path& path) {
  try {
    constexpr std::size_t max_size = max_stream_count * (max_track_name_size + 1);
    std::istringstream text(exists(path) ? posix::read_text_file(path, max_size) : "");
    for (std::string name; text >> name;) config.stream_names.push_back(name);
  } catch (const std::runtime_error& error) {
    spdlog::warn("the streams are unknown until an origin answers: {}", error.what());
  }
  config.save_stream_names =
      [path, writer = std::make_shared<StateFileWriter>()](const std::vector<std::string>& names) {
        writer->replace_file(path,
                             {fmt::to_string(fmt::join(names, "\n")), posix::FileAccess::owner_only,
                              "cannot save the names of the streams"});
      };
}

// `edge` must be set before the loop runs.
DatagramDeferrer create_deferrer(posix::EventLoop& loop, const std::unique_ptr<edge::Edge>& edge) {
  constexpr std::size_t max_task_count = 512;  // About 50 ms of key exchanges.
  return [&loop, &edge, worker = std::make_shared<posix::WorkerPool>(1)](
             const Address& source, ByteView datagram, std::function<void()> task) {
    if (worker->get_task_count() >= max_task_count) return false;
    auto resume = [&edge, source, bytes = Bytes(datagram.begin(), datagram.end())](TimePoint now) {
      edge->handle_datagram(now, source, bytes);
    };
    worker->post_task([&loop, task = std::move(task), resume = std::move(resume)] {
      task();
      loop.post(resume);
    });
    return true;
  };
}

// The parts that the three roles share.
class ServerHost {
 public:
  ServerHost(const ServerHostOptions& options, const KeySource& keys, ServerName name)
      : options_(options),
        name_(name),
        directory_lock_(posix::lock_directory(options.state_directory)),
        loop_(options.loop_options),
        key_watcher_(keys, loop_, admin::AuditLog{options.state_directory, name}) {
    posix::raise_descriptor_limit();
    loop_.stop_on_signals();
  }

  [[nodiscard]] posix::EventLoop& get_loop() { return loop_; }

  // Returns the network for a role that serves browsers too.
  [[nodiscard]] BrowserEndpoints& accept_browsers() {
    return endpoints_.emplace(loop_, name_.role);
  }

  // The result must not outlive `role`.
  [[nodiscard]] OriginListHandler create_origin_handler(auto& role) {
    return [this, &role](const std::vector<Address>& origins) {
      role.replace_origins(origins);
      replica_->replace_origins(origins);
    };
  }

  void run_role(Node& role, const ServerConfig& config, std::vector<Address> other_origins,
                admin::AdminTarget target, admin::AdminConfig admin_config = {}) {
    spdlog::info("{} listens on UDP {}", format_server_name(name_),
                 format_address(loop_.get_local_address()));
    if (!options_.state_directory.empty()) {
      admin::AuditLog{options_.state_directory, name_}.reserve_space();
      admin::adopt_stored_controls(options_.state_directory, *config.keys, name_,
                                   options_.replaced_secrets);
    }
    // A reused machine may have been started for another cluster.
    const std::filesystem::path start_marker_path =
        options_.start_marker_directory /
        fmt::format(
            "{}.{:.16}", get_role_name(name_.role),
            format_key(config.keys->get_generations().front().certificate.server_public_key));
    admin::ReplicaHost replica{
        {.server = config,
         .name = name_,
         .origins = std::move(other_origins),
         .first_sites = options_.first_sites,
         .is_redeployed = options_.is_redeployed || exists(start_marker_path),
         .apply_controls = target.apply_controls,
         .get_committed_matches = target.get_committed_matches,
         .find_operator_key = std::bind_front(admin::find_operator_key, options_.operators_path),
         .handle_history_time = target.handle_history_time},
        options_.state_directory,
        role,
        loop_};
    replica.get_replica().set_history_time(target.find_history_time_s());
    loop_.add_periodic_task(1s, [&replica, observe_sites = target.observe_sites,
                                 find_history_time_s = target.find_history_time_s](TimePoint) {
      replica.get_replica().set_history_time(find_history_time_s());
      if (!replica.is_catching_up()) observe_sites(replica.get_replica().get_site_ids());
    });
    loop_.add_periodic_task(gossip_tick_interval,
                            [&replica, start_marker_path,
                             is_marked = !exists(options_.start_marker_directory) ||
                                         exists(start_marker_path)](TimePoint) mutable {
                              if (replica.is_catching_up() || std::exchange(is_marked, true))
                                return;
                              if (!std::ofstream{start_marker_path})
                                spdlog::warn("cannot create {}", start_marker_path.string());
                            });
    admin_config.replica = &replica;
    replica_ = &replica.get_replica();
    std::unique_ptr<admin::AdminServer> admin_server;
    if (options_.admin_address) {
      admin_config.listen_address = *options_.admin_address;
      admin_config.server_id = name_.id;
      admin_config.get_keys = [this] { return key_watcher_.get_ring(); };
      admin_config.operators_path = options_.operators_path;
      admin_config.state_directory = options_.state_directory;
      admin_server = admin::start_admin_server(std::move(admin_config), std::move(target), loop_);
    }
    run_logged_service(loop_, replica.get_replica());
  }

 private:
  ServerHostOptions options_;
  ServerName name_;
  posix::FileDescriptor directory_lock_;
  posix::EventLoop loop_;
  KeyWatcher key_watcher_;
  std::optional<BrowserEndpoints> endpoints_;
  ControlReplica* replica_ = nullptr;  // Set while the loop runs.
};

void write_origin_log(origin::OriginLogLevel level, std::string_view message) {
  constexpr std::array levels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  spdlog::log(levels.at(static_cast<std::size_t>(level)), "{}", message);
}

std::unique_ptr<ingest::Ingest> start_origin_ingest(const OriginFile& file, posix::EventLoop& loop,
                                                    InputRelay& relay) {
  const auto handle_input = [&](std::size_t track_index, const InputData& input) {
    relay.add_input(file.config.tracks[track_index].id, input);
  };
  // After the end of a file, the origin keeps serving its log. A failed source ends the process,
  // so that a supervisor restarts it.
  const auto handle_end = [&loop](const std::string& error) {
    if (!error.empty()) loop.post([error](TimePoint) { throw std::runtime_error(error); });
  };
  OriginFile limited_file = file;
  for (ingest::IngestOptions& input : limited_file.inputs) {
    input.preamble_size_limit =
        origin::get_max_unpacked_preamble_size(file.config.cluster->settings);
  }
  return start_mixed_ingest(limited_file, {.handle_input = handle_input, .handle_end = handle_end},
                            [&relay] { return relay.is_origin_active(); });
}

void log_planning_rates(const origin::OriginConfig& config) {
  const Settings& settings = config.cluster->settings;
  for (const auto& [id, contract, stream_name, rendition_name] : config.tracks) {
    const double mean_kbps = contract.mean_rate.get_bytes_per_second() / bytes_per_kilobit;
    const double planning_kbps =
        get_planning_rate(settings, contract).get_bytes_per_second() / bytes_per_kilobit;
    if (planning_kbps <= mean_kbps) continue;
    spdlog::info(
        "track {} ({}/{}) is planned for {:.0f} kbit/s; with a buffer_kbit of at most {:.0f}, "
        "it would be planned for its mean rate of {:.0f} kbit/s",
        id.value, stream_name, rendition_name, planning_kbps,
        mean_kbps * to_seconds(get_stream_backlog_limit(settings)), mean_kbps);
  }
}

// Sets options.is_degraded.
void monitor_etcd(etcd::EtcdOptions& options, posix::EventLoop& loop) {
  const auto monitor =
      options.endpoints.empty() ? nullptr : std::make_shared<etcd::EtcdMonitor>(options);
  loop.add_metric_source([monitor](MetricSink& sink) {
    sink.add_metric("origin_etcd_failing", "1 while this origin cannot read or write etcd.",
                    monitor && monitor->is_failing() ? 1 : 0);
    sink.add_count("origin_etcd_members_failing",
                   "Members of etcd that do not answer this origin, or that lack a quorum.",
                   monitor ? monitor->count_failing() : 0);
  });
  if (!monitor) return;
  options.is_degraded = [monitor] { return monitor->count_failing() > 0; };
  loop.add_periodic_task(2s, [monitor](TimePoint now) {
    if (!monitor->update_state(now)) return;
    if (monitor->count_failing() == 0) return spdlog::info("etcd answers again");
    if (!monitor->is_failing())
      return spdlog::warn("etcd has no spare member: {}", monitor->get_error());
    spdlog::error("this origin cannot be elected through etcd: {}", monitor->get_error());
  });
}

// Logs each change in what browsers cannot play, and tells the supervisor.
void report_browser_limits(const std::vector<origin::TrackConfig>& tracks,
                           const std::unique_ptr<ingest::Ingest>& ingest, posix::EventLoop& loop) {
  loop.add_periodic_task(250ms, [&tracks, &ingest, previous = std::string{}](TimePoint) mutable {
    std::map<std::string, std::vector<std::string>> names_by_limits;
    for (std::size_t index = 0; ingest && index < tracks.size(); ++index) {
      for (const std::string& limit : ingest->describe_browser_limits(index)) {
        names_by_limits[limit].push_back(
            fmt::format("{}/{}", tracks[index].stream_name, tracks[index].rendition_name));
      }
    }
    std::string text;
    for (const auto& [limits, names] : names_by_limits) {
      text +=
          fmt::format("{}Track {}: {}", text.empty() ? "" : " ", fmt::join(names, ", "), limits);
    }
    if (std::exchange(previous, text) == text) return;
    if (!text.empty()) spdlog::warn("{}", text);
    posix::send_service_status(text);
  });
}

}  // namespace

void run_origin(OriginFile file, const std::filesystem::path& config_path) {
  validate_inputs(file.inputs);
  ServerHost host{
      file.host, file.keys, {Role::origin, static_cast<std::uint32_t>(file.config.origin_index)}};
  posix::EventLoop& loop = host.get_loop();
  admin::mark_new_origin(file.host.state_directory);
  restore_track_ids(file);
  origin::Origin* running_origin = nullptr;
  const auto notify_completion = [&loop, &running_origin] {
    loop.post([&running_origin](TimePoint now) { running_origin->handle_timeout(now); });
  };
  const std::unique_ptr<Storage> storage =
      storage::create_file_storage(file.host.state_directory / "log", notify_completion);
  etcd::EtcdOptions etcd_options = file.etcd;
  monitor_etcd(etcd_options, loop);
  const std::unique_ptr<Election> election =
      file.etcd.endpoints.empty() ? nullptr
                                  : etcd::create_etcd_election(etcd_options, notify_completion);
  file.config.write_log = write_origin_log;
  const std::unique_ptr<origin::Origin> origin = origin::create_origin(
      file.config, {.network = loop.get_network(), .storage = *storage, .election = election.get()},
      posix::get_monotonic_time());
  running_origin = origin.get();
  log_planning_rates(file.config);

  std::vector<ProgramKeeper> program_keepers;
  StateFileWriter state_writer;
  InputKeeper input_keeper{file, state_writer, posix::get_monotonic_time()};
  for (std::size_t index = 0; index < file.inputs.size(); ++index) {
    program_keepers.emplace_back(file.host.state_directory, index, file.config.tracks[index].id);
    file.inputs[index].chosen_program_numbers = program_keepers.back().get_program_numbers();
  }

  InputRelay relay{loop, *origin};
  // An inactive origin discards its input, so a lone origin reads a file only once it is active.
  std::unique_ptr<ingest::Ingest> ingest;
  if (std::ranges::any_of(file.inputs, is_file_source, &ingest::IngestOptions::source) &&
      !election) {
    loop.add_periodic_task(100ms, [&](TimePoint) {
      if (!ingest && origin->is_active()) ingest = start_origin_ingest(file, loop, relay);
    });
  } else {
    ingest = start_origin_ingest(file, loop, relay);
  }
  std::map<std::string, std::string> preferred_encoders;
  loop.add_periodic_task(100ms, [&](TimePoint now) {
    if (!ingest) return;
    for (ProgramKeeper& keeper : program_keepers)
      keeper.exchange_choices(*ingest, *origin, state_writer);
    input_keeper.exchange_state(now, *ingest, *origin);
    ingest->align_encoders();
    for (std::size_t index = 0; index < file.inputs.size(); ++index) {
      ingest->set_preferred_encoder(index,
                                    preferred_encoders[file.config.tracks[index].stream_name]);
    }
  });
  loop.add_metric_source([&ingest](MetricSink& sink) {
    if (ingest) ingest->collect_metrics(sink);
  });
  report_browser_limits(file.config.tracks, ingest, loop);
  admin::AdminTarget target = create_admin_target(*origin, file.config.tracks);
  add_encoder_controls(target, ingest, preferred_encoders);
  HistoryWitness history_witness{file.host.state_directory, *file.config.keys};
  history_witness.extend_target(target);
  std::vector<Address> other_origins = file.config.origins;
  const Address own_address = file.config.origins[file.config.origin_index];
  std::erase(other_origins, own_address);
  const std::jthread origin_watcher = watch_origins(config_path, other_origins, own_address, loop,
                                                    host.create_origin_handler(*origin));
  host.run_role(*origin, file.config, std::move(other_origins), std::move(target));
  ingest.reset();
  relay.store_final_input();
}

void run_edge(EdgeFile file, const std::filesystem::path& config_path) {
  ServerHost host{file.host, file.keys, {Role::edge, file.config.site_id}};
  const std::jthread login_watcher =
      file.login_keys->watch_keys(file.host.state_directory, host.get_loop());
  SessionService sessions{file.host.state_directory, file.session_limits, file.config,
                          host.get_loop()};
  ViewerService viewers{file, host.get_loop()};
  persist_stream_names(file.config, file.host.state_directory / "default-stream");
  persist_stream_index(file.config, file.host.state_directory);
  persist_program_choices(file.config, file.host.state_directory / "input-programs.json");
  std::unique_ptr<edge::Edge> edge;
  file.config.defer_datagram = create_deferrer(host.get_loop(), edge);
  file.config.get_input_delay = [&host] { return host.get_loop().get_backlog_duration(); };
  edge = edge::create_edge(file.config, host.accept_browsers().get_network(),
                           posix::get_monotonic_time());
  host.get_loop().set_input_decoder(*edge);
  admin::AdminTarget target = create_admin_target(*edge, file.config.cluster->settings);
  viewers.extend_target(target);
  FleetRecords records{*edge, file.config.site_id, file.host.state_directory, host.get_loop()};
  records.extend_target(target);
  const std::jthread origin_watcher = watch_origins(
      config_path, file.config.origins, {}, host.get_loop(), host.create_origin_handler(*edge));
  host.run_role(
      *edge, file.config, file.config.origins, std::move(target),
      {.queries = {{"sessions", std::bind_front(&SessionService::answer_query, &sessions)}},
       .slow_actions = {"sessions", "viewers"}});
}

void run_scheduler(SchedulerFile file) {
  ServerHost host{file.host, file.keys, {Role::scheduler, file.config.site_id}};
  persist_disclosure_records(file.config, file.host.state_directory / "disclosed-nodes.json");
  file.config.get_input_delay = [&host] { return host.get_loop().get_backlog_duration(); };
  file.config.receipt_key = load_receipt_key(file.host.state_directory);
  const std::jthread login_watcher =
      file.login_keys->watch_keys(file.host.state_directory, host.get_loop());
  BrowserEndpoints& endpoints = host.accept_browsers();
  const std::unique_ptr<scheduler::Scheduler> scheduler = scheduler::create_scheduler(
      file.config, endpoints.get_network(), posix::get_monotonic_time());
  file.config.prefix_table.reset();  // A reload then frees it.
  const std::jthread watcher = watch_prefix_file(std::move(file.prefixes), *file.config.cluster,
                                                 host.get_loop(), *scheduler, endpoints);
  admin::AdminTarget target = create_admin_target(*scheduler);
  FleetRecords records{*scheduler, file.config, file.host.state_directory, host.get_loop()};
  records.extend_target(target);
  host.run_role(*scheduler, file.config, {}, std::move(target));
}

void run_packager(const PackagerFile& file, const std::filesystem::path& config_path) {
  posix::raise_descriptor_limit();
  posix::EventLoop loop{{.bind_address = file.bind_address}};
  loop.stop_on_signals();
  KeyWatcher key_watcher{file.keys, loop};
  const std::unique_ptr<packager::Packager> packager =
      packager::create_packager(file.config, loop.get_network(), posix::get_monotonic_time());
  const auto apply_controls = [&](const Controls& controls) {
    packager->set_revoked_viewers(controls.revoked_viewer_ids);
  };
  admin::ReplicaHost replica_host{{.server = static_cast<const ServerConfig&>(file.config),
                                   .name = {Role::packager, file.index},
                                   .origins = file.config.origins,
                                   .apply_controls = apply_controls},
                                  /*state_directory=*/{},
                                  *packager,
                                  loop};
  ControlReplica& replica = replica_host.get_replica();
  loop.add_periodic_task(gossip_tick_interval, [&](TimePoint /*now*/) {
    if (replica.is_catching_up()) return;
    packager->confirm_controls(replica.get_confirmation_time());
  });
  const std::unique_ptr<admin::AdminServer> admin_server =
      file.admin_address ? admin::start_admin_server(
                               {.listen_address = *file.admin_address, .server_id = file.index},
                               {Role::packager, *packager}, loop)
                         : nullptr;
  const std::jthread origin_watcher = watch_origins(config_path, file.config.origins, {}, loop,
                                                    [&](const std::vector<Address>& origins) {
                                                      packager->replace_origins(origins);
                                                      replica.replace_origins(origins);
                                                    });
  run_logged_service(loop, replica);
}

}  // namespace fogrelay::server
