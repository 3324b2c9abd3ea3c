// Reads the servers' configuration files. docs/configuration.md lists their keys.
#pragma once

#include <set>

#include "apps/packager/packager.h"
#include "apps/server/key_watcher.h"
#include "apps/server/login_keys.h"
#include "apps/sessions/session_store.h"
#include "control/announced_sites.h"
#include "drivers/config_file/config_table.h"
#include "drivers/etcd/etcd_election.h"
#include "drivers/posix/event_loop.h"
#include "drivers/prefix_file/prefix_file.h"
#include "media/ingest/ingest.h"
#include "policy/capacity.h"
#include "roles/edge/edge.h"
#include "roles/origin/origin.h"
#include "roles/scheduler/scheduler.h"

namespace fogrelay::server {

struct ServerHostOptions {
  posix::EventLoopOptions loop_options;
  std::optional<Address> admin_address;
  std::filesystem::path state_directory;
  std::filesystem::path operators_path;
  std::vector<std::string> replaced_secrets;  // From config::parse_replaced_secrets.
  AnnouncedSites first_sites;                 // Of the first deployment. Only origins read it.
  bool is_redeployed = false;  // `deploy` has run on a cluster that it had deployed before.
  // If it exists, servers note there that they have had the controls. It outlasts their state.
  std::filesystem::path start_marker_directory;
};

struct OriginFile {
  origin::OriginConfig config;
  KeySource keys;
  ServerHostOptions host;
  std::vector<ingest::IngestOptions> inputs;  // In the order of config.tracks.
  std::set<std::size_t> implicit_id_indices;  // Of the tracks without a track_id.
  etcd::EtcdOptions etcd;                     // Without endpoints for a lone origin.
  std::optional<std::filesystem::path> input_ca_path;
};

struct EdgeFile {
  edge::EdgeConfig config;
  KeySource keys;
  ServerHostOptions host;
  std::shared_ptr<LoginKeys> login_keys;
  sessions::StoreLimits session_limits;
  std::optional<prefix_file::PrefixFile> prefixes;  // For the viewers' ISPs in the match report.
};

struct SchedulerFile {
  scheduler::SchedulerConfig config;
  KeySource keys;
  ServerHostOptions host;
  std::optional<prefix_file::PrefixFile> prefixes;
  std::shared_ptr<LoginKeys> login_keys;
};

struct PackagerFile {
  packager::PackagerConfig config;
  KeySource keys;
  Address bind_address;  // For UDP to the other servers.
  std::optional<Address> admin_address;
  std::uint32_t index = 0;  // In the operator's list of packagers.
};

// `assignments` are the values of --set. These throw ConfigError, also for an unknown key.
[[nodiscard]] OriginFile read_origin_config(const config_file::ConfigTable& table,
                                            const std::vector<std::string>& assignments);
[[nodiscard]] EdgeFile read_edge_config(const config_file::ConfigTable& table,
                                        const std::vector<std::string>& assignments);
[[nodiscard]] SchedulerFile read_scheduler_config(const config_file::ConfigTable& table,
                                                  const std::vector<std::string>& assignments);
[[nodiscard]] PackagerFile read_packager_config(const config_file::ConfigTable& table,
                                                const std::vector<std::string>& assignments);

[[nodiscard]] std::vector<Address> read_origins(const config_file::ConfigTable& table);

// True if the ingest source is the path of a file.
[[nodiscard]] bool is_file_source(std::string_view source);
// Resolves a file's path against the working directory, and leaves other sources unchanged.
[[nodiscard]] std::string make_source_absolute(const std::string& source);

}  // namespace fogrelay::server
