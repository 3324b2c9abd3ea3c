#include "apps/launcher/deployment_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "apps/admin/operator_config.h"
#include "apps/config/cluster_config.h"
#include "apps/config/key_ring_file.h"
#include "apps/fleet/enrolment_server.h"
#include "apps/launcher/etcd_certificates.h"
#include "apps/launcher/key_directory.h"
#include "apps/server/mixed_ingest.h"
#include "apps/server/server_config.h"
#include "apps/server/track_ids.h"
#include "drivers/http/embedded_files.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::launcher {
namespace {

namespace fs = std::filesystem;
using config_file::ConfigTable;

constexpr std::uint16_t origin_port = 7000;
constexpr std::uint16_t edge_port = 7001;
constexpr std::uint16_t scheduler_port = 7002;
constexpr std::uint16_t first_admin_port = 7100;  // Origin, edge and scheduler, in that order.
constexpr std::uint16_t packager_admin_port = 7103;
constexpr std::uint16_t packager_port = 8100;
constexpr std::uint16_t enrolment_port = 8070;
constexpr std::uint16_t input_port = 9000;
constexpr std::uint16_t etcd_client_port = 2379;
constexpr std::uint16_t etcd_peer_port = 2380;

constexpr std::string_view header =
    "# Written by `fogrelay configure`. Edit deployment.toml instead of this file.\n";

constexpr std::string_view etcd_environment = R"(ETCD_NAME={name}
ETCD_INITIAL_CLUSTER={members}
ETCD_LISTEN_CLIENT_URLS=https://{client}
ETCD_ADVERTISE_CLIENT_URLS=https://{client}
ETCD_LISTEN_PEER_URLS=https://{peer}
ETCD_INITIAL_ADVERTISE_PEER_URLS=https://{peer}
ETCD_HEARTBEAT_INTERVAL=50
ETCD_ELECTION_TIMEOUT=500
ETCD_PRE_VOTE=true
ETCD_CLIENT_CERT_AUTH=true
ETCD_TRUSTED_CA_FILE=/etc/etcd/etcd-ca.crt
ETCD_CERT_FILE=/etc/etcd/etcd.crt
ETCD_KEY_FILE=/etc/etcd/etcd.key
ETCD_PEER_CLIENT_CERT_AUTH=true
ETCD_PEER_TRUSTED_CA_FILE=/etc/etcd/etcd-ca.crt
ETCD_PEER_CERT_FILE=/etc/etcd/etcd.crt
ETCD_PEER_KEY_FILE=/etc/etcd/etcd.key
)";

// It exists while `configure` runs, and after it has failed. It is not empty if the sites changed.
constexpr std::string_view incomplete_file_name = "configure-incomplete";
// It exists from the creation of the keys until `deploy` has reached an origin.
constexpr std::string_view undeployed_file_name = "never-deployed";
// It names the program with which `deploy` checks the services' files.
constexpr std::string_view program_path_file_name = "program-path";
// In each machine's directory. It is empty if the machine has left the deployment.
constexpr std::string_view services_file_name = "services";

std::string format_admin_address(const Machine& machine, std::uint16_t port) {
  return format_address({.ip = machine.admin_ip.ip, .port = port});
}

std::string format_admin_ip(const Machine& machine) {
  std::string text = format_admin_address(machine, 0);
  text.erase(text.rfind(':'));
  std::erase_if(text, [](char character) { return character == '[' || character == ']'; });
  return text;
}

// A machine with a name listens on all its addresses.
std::string format_listen_address(const Machine& machine, std::uint16_t port) {
  const std::string text = fmt::format("{}:{}", machine.host, port);
  return parse_address(text) ? text : fmt::format("[::]:{}", port);
}

std::string format_list(const auto& items, const auto& format_item) {
  std::vector<std::string> texts;
  texts.reserve(items.size());
  for (const auto& item : items) texts.push_back(config::quote_string(format_item(item)));
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

void write_file(const fs::path& path, std::string_view text) {
  posix::write_text_file(path, std::string{header}.append(text), posix::FileAccess::everyone);
}

void write_plain_file(const fs::path& path, std::string_view text) {
  posix::write_text_file(path, text, posix::FileAccess::everyone);
}

void mark_incomplete(const fs::path& directory) {
  const fs::path path = directory / incomplete_file_name;
  if (!fs::exists(path)) write_plain_file(path, "");
}

class DeploymentWriter {
 public:
  DeploymentWriter(const Deployment& deployment, fs::path directory)
      : deployment_(deployment), directory_(std::move(directory)) {}

  bool write_files() {
    if (fs::create_directories(directory_)) fs::permissions(directory_, fs::perms::owner_all);
    const bool had_keys = fs::exists(key_directory_ / cluster_secret_file_name);
    const bool had_cluster_file = fs::exists(cluster_path_);
    if (had_cluster_file) check_keys();
    check_login_keys();
    mark_incomplete(directory_);
    write_scripts();
    write_keys();
    update_undeployed_file(had_keys);
    write_cluster_file(had_keys);
    add_listed_machines("machines.txt");
    // Except after a restore, a former machine without a directory was deleted on purpose.
    if (!had_cluster_file) add_listed_machines("former_machines.txt");
    clear_machines();
    // A role can need a file that the operator adds there, such as a prefix table.
    for (const DeployedSite& site : deployment_.sites)
      fs::create_directories(get_machine_directory(site.machine) / "keys");
    for (std::uint32_t index = 0; index < deployment_.origins.size(); ++index) add_origin(index);
    for (const DeployedSite& site : deployment_.sites) add_site(site);
    for (std::uint32_t index = 0; index < deployment_.packagers.size(); ++index)
      add_packager(index);
    if (deployment_.enrolment) add_enrolment(*deployment_.enrolment);
    write_former_machines();
    write_operator_files();
    const bool has_new_sites = !fs::is_empty(incomplete_path_);
    fs::remove(incomplete_path_);
    return has_new_sites;
  }

 private:
  // New keys would replace those of a running cluster, which may be their last copy.
  void check_keys() const {
    for (const std::string_view name : generated_key_file_names) {
      if (fs::exists(key_directory_ / name)) continue;
      throw std::runtime_error(
          fmt::format("{} is missing, although {} exists. Restore it from a backup, or run "
                      "`fogrelay keygen` to "
                      "replace it on purpose",
                      (key_directory_ / name).string(), cluster_path_.string()));
    }
    const Key256 public_key = read_previous_cluster().server_public_key;
    const KeyRing ring = read_key_ring(key_directory_);
    if (std::ranges::none_of(ring.get_generations(), [&](const KeyGeneration& generation) {
          return generation.certificate.server_public_key == public_key;
        })) {
      throw std::runtime_error(fmt::format(
          "the keys in {} are older than {}, or another cluster's. Restore the current keys, or "
          "delete that file to use these",
          key_directory_.string(), cluster_path_.string()));
    }
  }

  // A new key pair would invalidate every token of a login service that signs with another key.
  void check_login_keys() const {
    if (deployment_.login_key_source != LoginKeySource::unset ||
        !fs::exists(key_directory_ / "machines.txt") ||
        fs::exists(key_directory_ / viewer_token_public_key_file_name)) {
      return;
    }
    throw std::runtime_error(
        "viewer_tokens.algorithm is required, because this cluster was configured without an ES256 "
        "key pair. Set \"ES256\", and sign viewer tokens with keys/viewer_token_private_key, which "
        "this command then creates. \"HS256\" keeps keys/viewer_token_secret, with which every "
        "site "
        "can issue tokens");
  }

  [[nodiscard]] ClusterInfo read_previous_cluster() const {
    return *config::read_cluster_info(ConfigTable::read_file(cluster_path_));
  }

  void write_scripts() const {
    for (const auto& [name, content] : http::get_deployment_scripts()) {
      write_plain_file(directory_ / name, content);
      fs::permissions(directory_ / name, fs::perms::owner_exec, fs::perm_options::add);
    }
    write_plain_file(directory_ / program_path_file_name,
                     fs::read_symlink("/proc/self/exe").string() + '\n');
  }

  // After a restore from a backup, only the lists in keys/ name the earlier machines.
  void add_listed_machines(std::string_view file_name) const {
    std::ifstream previous_ips{key_directory_ / file_name};
    for (std::string ip; previous_ips >> ip;) {
      fs::create_directories(directory_ / "machines" / ip / "keys");
      write_plain_file(directory_ / "machines" / ip / services_file_name, "");
    }
  }

  // Lists the machines that have left the deployment, and that `deploy` has not yet stopped.
  void write_former_machines() const {
    std::string ips;
    for (const fs::path& machine : fs::directory_iterator{directory_ / "machines"}) {
      const fs::path path = machine / services_file_name;
      if (fs::exists(path) && fs::is_empty(path)) ips += machine.filename().string() + '\n';
    }
    posix::write_text_file(key_directory_ / "former_machines.txt", ips,
                           posix::FileAccess::owner_only);
  }

  // Removes what earlier calls have written, so that a machine has only its present roles' files.
  void clear_machines() const {
    fs::create_directories(directory_ / "machines");
    for (const fs::path& machine : fs::directory_iterator{directory_ / "machines"}) {
      if (!fs::remove(machine / "start-services") && !fs::exists(machine / services_file_name))
        continue;
      write_plain_file(machine / services_file_name, "");
      for (const char* name : {"origin.toml", "edge.toml", "edge-cluster.toml", "scheduler.toml",
                               "packager.toml", "enrolment.toml", "etcd.env"}) {
        fs::remove(machine / name);
      }
      for (const std::string_view name : generated_key_file_names) remove_link(machine, name);
      for (const char* name : {"etcd-ca.crt", "etcd.crt", "etcd.key"}) remove_link(machine, name);
      remove_link(machine, admin::operators_file_name);
      remove_link(machine, viewer_token_public_key_file_name);
    }
  }

  static void remove_link(const fs::path& machine_directory, std::string_view key_name) {
    const fs::path path = machine_directory / "keys" / key_name;
    if (fs::is_symlink(path)) fs::remove(path);
  }

  void write_keys() const {
    generate_missing_keys(key_directory_);
    write_control_secret(key_directory_);
    const std::string tokens_text = format_viewer_tokens_table();
    if (uses_key_pair()) {
      write_viewer_token_key_pair(key_directory_);
    } else if (tokens_text.find(viewer_token_public_key_file_name) == std::string::npos &&
               fs::exists(key_directory_ / viewer_token_private_key_file_name)) {
      // `fogrelay token viewer` then signs with the secret again.
      fs::remove(key_directory_ / viewer_token_public_key_file_name);
    }
    const fs::path operators_path = key_directory_ / admin::operators_file_name;
    if (!fs::exists(operators_path))
      posix::write_text_file(operators_path, "", posix::FileAccess::owner_only);
  }

  // The file holds only for its keys and origins. Other keys are restored ones, and other origins
  // may replace those that a copy of this directory has deployed. It also has the change time of
  // the signing seed, which no copy preserves: the original may have been deployed since.
  void update_undeployed_file(bool had_keys) const {
    constexpr std::size_t max_file_size = 1 << 16;
    const fs::path path = directory_ / undeployed_file_name;
    std::string text = config::format_public_keys(derive_public_keys(key_directory_));
    for (const Machine& origin : deployment_.origins) text += format_admin_ip(origin) + '\n';
    struct stat status {};
    posix::check_system_call(stat((key_directory_ / signing_seed_file_name).c_str(), &status),
                             "cannot read the change time of signing_seed");
    text += fmt::format("{}.{:09}\n", status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
    const std::string ring_text =
        posix::read_secret_file(key_directory_ / cluster_secret_file_name);
    if (!had_keys && config::parse_replaced_secrets(ring_text).empty()) {
      write_plain_file(path, text);
    } else if (fs::exists(path) && posix::read_text_file(path, max_file_size) != text) {
      fs::remove(path);
    }
  }

  void write_cluster_file(bool had_keys) {
    std::string text = config::format_public_keys(derive_public_keys(key_directory_));
    const auto [min_site, max_site] =
        std::ranges::minmax_element(deployment_.sites, {}, &DeployedSite::egress_mbps);
    for (const auto& [id, machine, egress_mbps, parent_id, scheduler_weight] : deployment_.sites) {
      text += fmt::format("[[sites]]\nid = {0}\nedge = \"{1}:{2}\"\nscheduler = \"{1}:{3}\"\n", id,
                          machine.host, edge_port, scheduler_port);
      if (parent_id) text += fmt::format("parent_id = {}\n", *parent_id);
      if (min_site->egress_mbps != max_site->egress_mbps)
        text += fmt::format("edge_weight = {:.0f}\n", egress_mbps);
      if (scheduler_weight) text += fmt::format("scheduler_weight = {}\n", *scheduler_weight);
    }
    cluster_ = *config::read_cluster_info(ConfigTable::parse_text(text, cluster_path_));
    cluster_.settings = deployment_.settings;
    cluster_.settings.overflow_url.clear();  // Only viewers with a token may learn it.
    std::uint32_t previous_version = 0;
    if (fs::exists(cluster_path_)) {
      const ClusterInfo previous = read_previous_cluster();
      previous_version = previous.site_list_version;
      cluster_.site_list_version = previous_version + (previous.sites != cluster_.sites ? 1 : 0);
    } else if (had_keys) {
      // The keys are restored, and the cluster's version is unknown. The time is above it.
      cluster_.site_list_version = static_cast<std::uint32_t>(posix::get_wall_time() / 1s);
    }
    if (cluster_.site_list_version != previous_version)
      write_plain_file(incomplete_path_, "sites\n");
    write_file(cluster_path_, config::format_cluster_info(cluster_));
  }

  [[nodiscard]] fs::path get_machine_directory(const Machine& machine) const {
    return directory_ / "machines" / format_admin_ip(machine);
  }

  // A link follows `fogrelay rotate`, and each secret has only one copy.
  void link_file(const Machine& machine, const fs::path& name, const fs::path& target) const {
    const fs::path path = get_machine_directory(machine) / name;
    fs::remove(path);
    fs::create_symlink((directory_ / target).lexically_relative(path.parent_path()), path);
  }

  void link_key(const Machine& machine, std::string_view name) const {
    link_file(machine, fs::path{"keys"} / name, fs::path{"keys"} / name);
  }

  void add_service_name(const Machine& machine, std::string_view name) {
    std::vector<std::string>& names = services_by_ip_[format_admin_ip(machine)];
    names.emplace_back(name);
    write_plain_file(get_machine_directory(machine) / services_file_name,
                     fmt::format("{}\n", fmt::join(names, " ")));
  }

  // Returns the file as its role reads it.
  ConfigTable add_service(const Machine& machine, std::string_view name, const std::string& text) {
    const fs::path directory = get_machine_directory(machine);
    using enum fs::perms;
    fs::create_directories(directory / "keys");
    fs::permissions(directory, owner_all | group_read | group_exec | others_read | others_exec);
    fs::permissions(directory / "keys", owner_all);
    link_file(machine, "cluster.toml", "cluster.toml");
    link_key(machine, cluster_secret_file_name);
    add_service_name(machine, name);
    const bool has_overflow_url = name == "edge" && !deployment_.settings.overflow_url.empty();
    if (has_overflow_url) {
      ClusterInfo cluster = cluster_;
      cluster.settings = deployment_.settings;
      write_file(directory / "edge-cluster.toml", config::format_cluster_info(cluster));
    }
    const fs::path path = directory / fmt::format("{}.toml", name);
    write_file(path, fmt::format("cluster_file = \"{}cluster.toml\"\n"
                                 "cluster_secret_file = \"keys/cluster_secret\"\n{}",
                                 has_overflow_url ? "edge-" : "", text));
    return ConfigTable::read_file(path);
  }

  ConfigTable add_server(const Machine& machine, ServerName name, const std::string& text) {
    const auto port = static_cast<std::uint16_t>(first_admin_port + static_cast<int>(name.role));
    const std::string_view role_name = get_role_name(name.role);
    admin_endpoints_.push_back({name, {.ip = machine.admin_ip.ip, .port = port}});
    ConfigTable table = add_service(
        machine, role_name,
        fmt::format("state_directory = \"/var/lib/fogrelay/{}\"\nadmin_listen = \"{}\"\n{}",
                    role_name, format_admin_address(machine, port), text));
    link_key(machine, admin::operators_file_name);
    return table;
  }

  [[nodiscard]] std::string format_origins_line() const {
    return fmt::format("origins = {}\n",
                       format_list(deployment_.origins, [](const Machine& origin) {
                         return fmt::format("{}:{}", origin.host, origin_port);
                       }));
  }

  void add_origin(std::uint32_t index) {
    const Machine& machine = deployment_.origins[index];
    const bool has_etcd = deployment_.origins.size() > 1;
    std::string text = fmt::format(
        "{}origin_index = {}\nsigning_seed_file = \"keys/signing_seed\"\n"
        "input_passphrase_file = \"keys/input_passphrase\"\npull_secret_file = "
        "\"keys/pull_secret\"\n",
        format_origins_line(), index);
    if (!deployment_.has_input) {
      text += fmt::format("input = \"srt://{}\"\n", format_listen_address(machine, input_port));
    }
    if (has_etcd) {
      text += fmt::format(
          "etcd_endpoints = {}\netcd_tls.ca_file = \"keys/etcd-ca.crt\"\n"
          "etcd_tls.certificate_file = \"keys/etcd.crt\"\netcd_tls.key_file = \"keys/etcd.key\"\n",
          format_list(deployment_.origins, [](const Machine& origin) {
            return format_admin_address(origin, etcd_client_port);
          }));
    }
    const ConfigTable table =
        add_server(machine, {Role::origin, index}, text + deployment_.origin_text);
    link_key(machine, signing_seed_file_name);
    link_key(machine, input_passphrase_file_name);
    link_key(machine, pull_secret_file_name);
    if (has_etcd) add_etcd_member(machine);
    const server::OriginFile file = server::read_origin_config(table, {});
    server::validate_inputs(file.inputs);
    const fs::path config_path = get_machine_directory(machine) / "origin.toml";
    add_track_ids(file, config_path);
    // An input's URL may have a key. `deploy` gives the file to the service's group.
    fs::permissions(config_path, fs::perms::others_read, fs::perm_options::remove);
  }

  // A new machine lacks the origin's own record of the ids. This record is among the keys, so that
  // a backup includes it.
  void add_track_ids(const server::OriginFile& file, const fs::path& config_path) const {
    const auto ids = server::record_track_ids(file, key_directory_ / "tracks.json");
    if (ids.empty()) return;
    const ConfigTable table = ConfigTable::read_file(config_path);
    std::vector<ConfigTable> tracks = table.get_tables("tracks");
    if (tracks.size() < file.config.tracks.size()) tracks.insert(tracks.begin(), table);
    for (const auto& [index, id] : ids) tracks[index].add_integer("track_id", id);
    write_file(config_path, table.format_entries());
  }

  void add_etcd_member(const Machine& machine) {
    add_service_name(machine, "etcd");
    const std::string ip = format_admin_ip(machine);
    generate_etcd_certificate(key_directory_, ip);
    link_key(machine, "etcd-ca.crt");
    link_file(machine, "keys/etcd.crt", fmt::format("keys/etcd-{}.crt", ip));
    link_file(machine, "keys/etcd.key", fmt::format("keys/etcd-{}.key", ip));
    std::vector<std::string> members;
    members.reserve(deployment_.origins.size());
    for (const Machine& origin : deployment_.origins) {
      members.push_back(fmt::format("{}=https://{}", format_admin_ip(origin),
                                    format_admin_address(origin, etcd_peer_port)));
    }
    write_file(get_machine_directory(machine) / "etcd.env",
               fmt::format(etcd_environment, fmt::arg("name", ip),
                           fmt::arg("members", fmt::to_string(fmt::join(members, ","))),
                           fmt::arg("client", format_admin_address(machine, etcd_client_port)),
                           fmt::arg("peer", format_admin_address(machine, etcd_peer_port))));
  }

  [[nodiscard]] bool uses_key_pair() const {
    return deployment_.login_key_source == LoginKeySource::unset ||
           deployment_.login_key_source == LoginKeySource::generated_key_pair;
  }

  [[nodiscard]] std::string format_viewer_tokens_table() const {
    const LoginKeySource source = deployment_.login_key_source;
    std::string text = "\n[viewer_tokens]\n";
    if (source == LoginKeySource::unset) text += "algorithm = \"ES256\"\n";
    if (source != LoginKeySource::operator_keys) {
      text += fmt::format("key_file = \"keys/{}\"\n", uses_key_pair()
                                                          ? viewer_token_public_key_file_name
                                                          : viewer_token_secret_file_name);
    }
    return text + deployment_.viewer_tokens_text;
  }

  void add_site(const DeployedSite& site) {
    const std::string tokens_text = format_viewer_tokens_table();
    const ConfigTable edge = add_server(
        site.machine, {Role::edge, site.id},
        fmt::format("site_id = {}\n{}egress_mbps = {}\n{}{}", site.id, format_origins_line(),
                    site.egress_mbps, deployment_.edge_text, tokens_text));
    const ConfigTable scheduler = add_server(
        site.machine, {Role::scheduler, site.id},
        fmt::format("site_id = {}\n{}{}", site.id, deployment_.scheduler_text, tokens_text));
    for (const auto name : {viewer_token_secret_file_name, viewer_token_public_key_file_name}) {
      const fs::path path = fs::path{"keys"} / name;
      if (tokens_text.find(path.string()) != std::string::npos &&
          (deployment_.login_key_source != LoginKeySource::operator_keys ||
           !fs::exists(get_machine_directory(site.machine) / path))) {
        link_key(site.machine, name);
      }
    }
    std::ignore = server::read_edge_config(edge, {});
    std::ignore = server::read_scheduler_config(scheduler, {});
  }

  void add_packager(std::uint32_t index) {
    const Machine& machine = deployment_.packagers[index];
    const Address admin_address{.ip = machine.admin_ip.ip, .port = packager_admin_port};
    admin_endpoints_.push_back({{Role::packager, index}, admin_address});
    const ConfigTable table = add_service(
        machine, "packager",
        fmt::format("{}packager_index = {}\nadmin_listen = \"{}\"\nlisten = \"{}\"\n"
                    "pull_secret_file = \"keys/pull_secret\"\n{}",
                    format_origins_line(), index, format_address(admin_address),
                    format_listen_address(machine, packager_port), deployment_.packager_text));
    link_key(machine, pull_secret_file_name);
    std::ignore = server::read_packager_config(table, {});
  }

  void add_enrolment(const Machine& machine) {
    const ConfigTable table = add_service(
        machine, "enrolment",
        fmt::format("enrolment_secret_file = \"keys/enrolment_secret\"\nlisten = \"{}\"\n",
                    format_listen_address(machine, enrolment_port)));
    link_key(machine, enrolment_secret_file_name);
    std::ignore = fleet::read_enrolment_config(table, {});
    write_file(directory_ / "fog.toml",
               fmt::format("enrolment_url = \"http://{}:{}\"\nenrolment_code = \"REPLACE\"\n"
                           "state_directory = \"/var/lib/fogrelay-fog\"\nupload_mbps = 10\n",
                           machine.host, enrolment_port));
  }

  void write_operator_files() const {
    write_file(directory_ / "operator.toml",
               admin::format_operator_config(admin_endpoints_, "keys/control_secret"));
    write_file(directory_ / "player.toml",
               "cluster_file = \"cluster.toml\"\ntoken_file = \"keys/viewer_token\"\n");
    write_file(directory_ / "prometheus.yml",
               fmt::format("global: {{ scrape_interval: 5s, evaluation_interval: 5s }}\n"
                           "rule_files: [/usr/share/fogrelay/prometheus/alerts.yml]\n"
                           "scrape_configs:\n  - job_name: fogrelay\n"
                           "    static_configs:\n      - targets: {}\n",
                           format_list(admin_endpoints_, [](const admin::AdminEndpoint& endpoint) {
                             return format_address(endpoint.address);
                           })));
    std::string ips;
    for (const auto& [ip, names] : services_by_ip_) ips += ip + '\n';
    write_plain_file(directory_ / "machines.txt", ips);
    posix::write_text_file(key_directory_ / "machines.txt", ips, posix::FileAccess::owner_only);
  }

  const Deployment& deployment_;
  fs::path directory_;
  fs::path key_directory_ = directory_ / "keys";
  fs::path cluster_path_ = directory_ / "cluster.toml";
  fs::path incomplete_path_ = directory_ / incomplete_file_name;
  ClusterInfo cluster_;  // As in cluster_path_.
  std::vector<admin::AdminEndpoint> admin_endpoints_;
  std::map<std::string, std::vector<std::string>> services_by_ip_;
};

}  // namespace

bool write_deployment_files(const fs::path& deployment_path, const fs::path& output_directory) {
  if (fs::exists(output_directory / "deploy")) mark_incomplete(output_directory);
  const Deployment deployment = read_deployment(ConfigTable::read_file(deployment_path));
  return DeploymentWriter{deployment, fs::absolute(output_directory).lexically_normal()}
      .write_files();
}

}  // namespace fogrelay::launcher
