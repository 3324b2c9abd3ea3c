#include "apps/launcher/cluster_files.h"

#include <fmt/format.h>

#include <regex>

#include "apps/admin/control_authentication.h"
#include "apps/admin/control_file.h"
#include "apps/admin/operator_config.h"
#include "apps/config/cluster_config.h"
#include "apps/launcher/key_directory.h"
#include "apps/launcher/pulled_input.h"
#include "apps/launcher/track_options.h"
#include "apps/server/server_config.h"
#include "apps/web_server/site_server.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/text_file.h"
#include "media/cmaf_ingest/push_url.h"
#include "media/ingest/source_url.h"
#include "wire/credentials.h"

namespace fogrelay::launcher {
namespace {

// The subject of the token in player.toml, which any number of players may use.
constexpr const char* shared_account = "local viewer";
constexpr Duration viewer_token_lifetime = 365 * 24h;
// With the edges of `up --demo`, the surge needs the ladder. See journal/demo-audience.md.
constexpr std::string_view demo_config_text = R"(cluster_file = "cluster.toml"
key_directory = "keys"
fog_node_count = 60
fog_upload_mbps = 2
base_viewer_count = 7
surge_viewer_count = 28
)";

template <typename Item>
std::string format_address_list(const std::vector<Item>& items, Address Item::*member) {
  std::vector<std::string> texts;
  texts.reserve(items.size());
  for (const Item& item : items)
    texts.push_back(config::quote_string(format_address(item.*member)));
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

// A drain and a site list concern the processes and ports of an earlier run. An ended match
// or an idle fleet would keep the cluster from getting ready. Other controls stay.
void remove_obsolete_controls(const std::filesystem::path& state_directory) {
  const ControlState stored_state = admin::read_control_file(state_directory);
  ControlState state = stored_state;
  Controls& controls = state.controls;
  controls.is_draining = controls.is_fleet_idle = false;
  controls.site_list.clear();
  for (const std::string& name : controls.matches.list_ended_streams())
    controls.matches.start_match(name);
  if (state != stored_state) admin::write_control_file(state_directory, state);
}

class ClusterWriter {
 public:
  ClusterWriter(const LocalClusterOptions& options, const ClusterLayout& layout)
      : options_(options),
        layout_(layout),
        key_directory_(options.state_directory / "keys"),
        origins_line_(
            fmt::format("origins = {}\n",
                        format_address_list(layout.origins, &ClusterLayout::Server::address))) {}

  std::vector<ProcessSpecification> write_files(const Settings& settings) {
    generate_missing_keys(key_directory_);
    ClusterInfo cluster = derive_public_keys(key_directory_);
    cluster.settings = settings;
    for (std::uint32_t id = 0; id < options_.site_count; ++id) {
      cluster.sites.push_back({id, layout_.edges[id].address, layout_.schedulers[id].address});
    }
    posix::write_text_file(options_.state_directory / "cluster.toml",
                           config::format_cluster_info(cluster), posix::FileAccess::everyone);

    for (std::size_t index = 0; index < layout_.etcd_members.size(); ++index) add_etcd(index);
    for (std::size_t index = 0; index < layout_.origins.size(); ++index) add_origin(index);
    for (const Site& site : cluster.sites) add_site(site.id);
    for (std::uint32_t index = 0; index < options_.fog_count; ++index) add_fog_node(index);
    add_players(cluster);
    add_web_server();
    add_dashboard();
    write_packager_config();
    // Edges and fog nodes are ready once they have the stream, and an encoder may start much later.
    if (options_.inputs.front().find("://") != std::string::npos) {
      for (ProcessSpecification& process : processes_) {
        process.reports_readiness &= process.role != "edge" && process.role != "fog";
      }
    }
    return std::move(processes_);
  }

 private:
  ProcessSpecification& add_process(const std::string& role, const std::string& name,
                                    const std::string& subcommand, const std::string& config_text) {
    const std::filesystem::path path = options_.state_directory / (name + ".toml");
    posix::write_text_file(path, config_text, posix::FileAccess::owner_only);
    processes_.push_back({.role = role,
                          .name = name,
                          .arguments = {std::filesystem::read_symlink("/proc/self/exe"), subcommand,
                                        "--config", path}});
    return processes_.back();
  }

  ProcessSpecification& add_node(const std::string& role, std::size_t index,
                                 const std::string& role_text) {
    const std::string name = fmt::format("{}-{}", role, index);
    remove_obsolete_controls(options_.state_directory / "data" / name);
    return add_process(
        role, name, role,
        fmt::format("cluster_file = \"cluster.toml\"\nstate_directory = \"data/{}\"\n{}", name,
                    role_text));
  }

  void add_server(Role role, std::size_t index, const ClusterLayout::Server& server,
                  const std::string& role_text) {
    const std::string admin_address = format_address(server.admin_address);
    add_node(std::string{get_role_name(role)}, index,
             fmt::format("cluster_secret_file = \"keys/{}\"\nadmin_listen = \"{}\"\n{}",
                         cluster_secret_file_name, admin_address, role_text))
        .admin_address = admin_address;
    admin_endpoints_.push_back({{role, static_cast<std::uint32_t>(index)}, server.admin_address});
  }

  void add_etcd(std::size_t index) {
    const auto format_url = [](const Address& address) {
      return "http://" + format_address(address);
    };
    std::vector<std::string> peers;
    for (const ClusterLayout::EtcdMember& member : layout_.etcd_members) {
      peers.push_back(fmt::format("etcd-{}={}", peers.size(), format_url(member.peer_address)));
    }
    const std::string name = fmt::format("etcd-{}", index);
    const std::string client_url = format_url(layout_.etcd_members[index].client_address);
    const std::string peer_url = format_url(layout_.etcd_members[index].peer_address);
    // The data holds the peer addresses of the last run. Origins restore the epoch from their logs.
    const std::filesystem::path data_directory = options_.state_directory / "data" / name;
    std::filesystem::remove_all(data_directory);
    processes_.push_back({.role = "etcd",
                          .name = name,
                          .arguments = {"etcd",
                                        "--name",
                                        name,
                                        "--data-dir",
                                        data_directory,
                                        "--listen-client-urls",
                                        client_url,
                                        "--advertise-client-urls",
                                        client_url,
                                        "--listen-peer-urls",
                                        peer_url,
                                        "--initial-advertise-peer-urls",
                                        peer_url,
                                        "--heartbeat-interval",
                                        "50",
                                        "--election-timeout",
                                        "500",
                                        "--pre-vote",
                                        "--initial-cluster",
                                        fmt::to_string(fmt::join(peers, ","))},
                          .reports_readiness = false});
  }

  void add_origin(std::size_t index) {
    std::string text =
        fmt::format("{}origin_index = {}\nsigning_seed_file = \"keys/{}\"\nloop_input = {}\n",
                    origins_line_, index, signing_seed_file_name, options_.loops_input);
    text += fmt::format("pull_secret_file = \"keys/{}\"\n", pull_secret_file_name);
    if (!options_.input_passphrase_path.empty()) {
      text += fmt::format("input_passphrase_file = {}\n",
                          config::quote_string(options_.input_passphrase_path.string()));
    } else if (uses_generated_passphrase(options_)) {
      text += fmt::format("input_passphrase_file = \"keys/{}\"\ntrust_local_encoder = true\n",
                          input_passphrase_file_name);
    }
    if (!layout_.etcd_members.empty()) {
      text += fmt::format(
          "etcd_endpoints = {}\n",
          format_address_list(layout_.etcd_members, &ClusterLayout::EtcdMember::client_address));
    }
    add_server(Role::origin, index, layout_.origins[index], text + format_tracks(options_, index));
  }

  void add_site(std::uint32_t id) {
    const std::string viewer_tokens =
        fmt::format("\n[viewer_tokens]\nkey_file = \"keys/{}\"\n", viewer_token_secret_file_name);
    add_server(Role::edge, id, layout_.edges[id],
               fmt::format("site_id = {}\n{}egress_mbps = {}\nunlimited_accounts = [\"{}\"]\n{}",
                           id, origins_line_, options_.edge_mbps, shared_account, viewer_tokens));
    add_server(Role::scheduler, id, layout_.schedulers[id],
               fmt::format("site_id = {}\n{}", id, viewer_tokens));
  }

  void add_fog_node(std::uint32_t index) {
    add_node("fog", index,
             fmt::format("token = \"{}\"\nsite_id = {}\ndomain_id = {}\nupload_mbps = {}\n",
                         issue_fog_token(key_directory_, index + 1), index % options_.site_count,
                         index / options_.site_count, options_.fog_mbps));
  }

  // The files name no other file, so a viewer can copy one to another machine.
  void add_players(const ClusterInfo& cluster) {
    const auto format_player_config = [&](const std::string& subject) {
      return format_cdn_keys(options_) +
             fmt::format(
                 "token = \"{}\"\n{}",
                 tokens::issue_viewer_token(read_viewer_token_policy(key_directory_), subject,
                                            posix::get_wall_time() + viewer_token_lifetime),
                 config::format_cluster_info(cluster));
    };
    posix::write_text_file(options_.state_directory / "player.toml",
                           format_player_config(shared_account), posix::FileAccess::owner_only);
    ProcessSpecification& process =
        add_process("player", "player-page", "play", format_player_config("player page"));
    process.arguments.insert(process.arguments.end(),
                             {"--listen", format_address(layout_.player_page_address)});
    process.reports_readiness = false;
  }

  void add_web_server() {
    processes_.push_back(
        {.role = "web",
         .name = "web",
         .arguments = {std::filesystem::read_symlink("/proc/self/exe"), "web", "--cluster-file",
                       options_.state_directory / "cluster.toml", "--key-dir", key_directory_,
                       "--listen", format_address(layout_.web_player_address)}});
  }

  // For an operator who starts a packager beside the cluster, on loopback, and tries it with curl.
  void write_packager_config() const {
    posix::write_text_file(
        options_.state_directory / "packager.toml",
        fmt::format("cluster_file = \"cluster.toml\"\ncluster_secret_file = \"keys/{}\"\n"
                    "pull_secret_file = \"keys/{}\"\nallow_unsigned_paths = true\n{}",
                    cluster_secret_file_name, pull_secret_file_name, origins_line_),
        posix::FileAccess::owner_only);
  }

  void add_dashboard() {
    write_control_secret(key_directory_);
    std::vector<std::string>& arguments =
        add_process("dashboard", "operator", "dashboard",
                    admin::format_operator_config(admin_endpoints_, "keys/control_secret"))
            .arguments;
    arguments.insert(arguments.end(),
                     {"--listen", format_address(layout_.operations_page_address), "--video-url",
                      options_.is_demo ? get_web_player_url(options_, layout_)
                                       : fmt::format("http://{}/",
                                                     format_address(layout_.player_page_address))});
    if (!options_.is_demo) return;
    const std::filesystem::path path = options_.state_directory / "demo.toml";
    posix::write_text_file(path, demo_config_text, posix::FileAccess::owner_only);
    arguments.insert(arguments.end(), {"--demo-config", path});
  }

  const LocalClusterOptions& options_;
  const ClusterLayout& layout_;
  std::filesystem::path key_directory_;
  std::string origins_line_;
  std::vector<admin::AdminEndpoint> admin_endpoints_;
  std::vector<ProcessSpecification> processes_;
};

}  // namespace

std::vector<ProcessSpecification> write_cluster_files(const LocalClusterOptions& options,
                                                      const Settings& settings,
                                                      const ClusterLayout& layout) {
  return ClusterWriter{options, layout}.write_files(settings);
}

std::string get_web_player_url(const LocalClusterOptions& options, const ClusterLayout& layout) {
  return web_server::format_site_url(
      {layout.web_player_address, read_viewer_token_policy(options.state_directory / "keys")});
}

std::string get_origin_source(const std::string& source, std::size_t index) {
  const std::regex url_pattern{R"((\w+://[^/?]*:)(\d{1,5})([/?].*)?)"};
  std::smatch match;
  if (index == 0 || http_client::has_http_scheme(source) ||
      !std::regex_match(source, match, url_pattern) ||
      !(cmaf_ingest::is_push_source(source) ||
        ingest::parse_source_url(source)->needs_own_port())) {
    return source;
  }
  return fmt::format("{}{}{}", match.str(1), std::stoul(match.str(2)) + index, match.str(3));
}

}  // namespace fogrelay::launcher
