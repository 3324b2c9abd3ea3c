// `fogrelay control`: sends a match-day control to every server that it concerns.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>

#include "apps/admin/cluster_summary.h"
#include "apps/admin/list_entry.h"
#include "apps/admin/match_controls.h"
#include "apps/cli/control_request.h"
#include "apps/cli/match_command.h"
#include "apps/cli/operator_options.h"
#include "apps/config/cluster_config.h"
#include "apps/config/command_line.h"
#include "apps/launcher/key_directory.h"
#include "apps/server/server_config.h"
#include "transport/site_list.h"
#include "wire/coding/chunk.h"

namespace fogrelay::cli {
namespace {

struct ControlOptions {
  std::filesystem::path config_path;
  double fraction = 0;
  double percent = 0;
  std::uint32_t mean_kbps = 0;
  std::optional<std::uint32_t> peak_kbps;
  std::optional<std::uint32_t> buffer_kbit;
  std::uint16_t track_id = 0;
  std::vector<std::string> id_ranges;
  std::filesystem::path cluster_path;
  std::filesystem::path signing_seed_path;
  std::string url;
  std::set<std::string> names;
  bool is_forced = false;
  bool are_names_literal = false;
  std::string stream_name;
  std::string encoder;
  std::uint64_t viewer_count = 0;
};

void check_sites_exist(const admin::OperatorConfig& config,
                       const std::set<std::uint64_t>& site_ids) {
  for (const std::uint64_t id : site_ids) {
    const auto is_site = [id](const admin::AdminEndpoint& endpoint) {
      return endpoint.name.role == Role::scheduler && endpoint.name.id == id;
    };
    if (std::ranges::none_of(config.endpoints, is_site)) {
      throw std::invalid_argument(fmt::format("site {} is not in the operator file", id));
    }
  }
}

// A home that has a list without a working edge cannot receive a corrected one. An edge that waits
// for the controls of lost sites becomes ready only through a list without them.
void check_edge_is_ready(const admin::OperatorConfig& config, const ClusterInfo& cluster) {
  const auto replies = admin::fetch_statuses(config.endpoints, admin_request_timeout);
  const auto is_ready = [&](ServerName name) {
    return std::ranges::any_of(replies, [&](const admin::ServerReply& reply) {
      const admin::Health health = admin::get_health(reply);
      return reply.endpoint.name == name &&
             (health == admin::Health::ready ||
              (health == admin::Health::not_ready &&
               admin::find_metric(reply, "controls_catching_up") == 1));
    });
  };
  if (std::ranges::none_of(cluster.sites, [&](const Site& site) {
        return is_ready({Role::edge, site.id});
      })) {
    throw std::invalid_argument("no site of the new list has a ready edge");
  }
}

Bytes read_signed_site_list(const ControlOptions& options, const admin::OperatorConfig& config) {
  const config_file::ConfigTable table = config_file::ConfigTable::read_file(options.cluster_path);
  const std::shared_ptr<const ClusterInfo> cluster = config::read_cluster_info(table);
  table.reject_unknown_keys();
  for (const Site& site : cluster->sites) check_sites_exist(config, {site.id});
  check_edge_is_ready(config, *cluster);
  return sign_site_list(*cluster,
                        derive_signing_key(launcher::read_key_file(options.signing_seed_path)));
}

// A rate far too high makes viewers wait, and one far too low makes the origin discard input.
void check_measured_rate(const ControlOptions& options, const admin::TrackStatus& track) {
  constexpr double max_ratio = 5;
  const double measured_kbps =
      admin::get_metric_value(track.metrics, "origin_track_input_bytes_per_second") /
      bytes_per_kilobit;
  if (options.is_forced || measured_kbps == 0) return;
  for (const auto& [flag, kbps] :
       {std::pair{"--mean-kbps", options.mean_kbps},
        std::pair{"--peak-kbps", options.peak_kbps.value_or(options.mean_kbps)}}) {
    if (kbps <= measured_kbps * max_ratio && kbps * max_ratio >= measured_kbps) continue;
    throw std::invalid_argument(
        fmt::format("{} {} is {:.3g} times the measured rate of track {}, {:.0f} kbps; add --force "
                    "if that is intended",
                    flag, kbps, kbps / measured_kbps, track.id, measured_kbps));
  }
}

void check_track_rate(const admin::OperatorConfig& config, const ControlOptions& options) {
  const std::uint16_t track_id = options.track_id;
  std::set<std::uint16_t> track_ids;
  for (const admin::ServerReply& reply :
       admin::fetch_statuses(list_origins(config), admin_request_timeout)) {
    if (!reply.status) continue;
    for (const admin::TrackStatus& track : reply.status->tracks) {
      track_ids.insert(track.id);
      if (track.id == track_id && reply.status->is_active) check_measured_rate(options, track);
    }
  }
  if (track_ids.empty() || track_ids.contains(track_id)) return;
  throw std::invalid_argument(
      fmt::format("--track-id {} is invalid: the origins have the tracks {}", track_id,
                  fmt::join(track_ids, ", ")));
}

StreamContract get_contract(const ControlOptions& options) {
  const auto from_kbps = [](std::uint64_t kbps) { return Bitrate{kbps * 1000}; };
  StreamContract contract{from_kbps(options.mean_kbps)};
  if (options.buffer_kbit)
    contract.buffer_size = static_cast<std::uint64_t>(*options.buffer_kbit * bytes_per_kilobit);
  contract.peak_rate = options.peak_kbps ? from_kbps(*options.peak_kbps) : find_peak_rate(contract);
  return contract;
}

// Servers accept requests of up to 256 KiB.
std::vector<std::set<std::string>> split_names(const std::set<std::string>& names) {
  constexpr std::size_t max_batch_size = 200 << 10;
  std::vector<std::set<std::string>> batches(1);
  std::size_t batch_size = 0;
  for (const std::string& name : names) {
    const std::size_t size = nlohmann::json(name).dump().size() + 1;
    if (batch_size + size > max_batch_size) {
      batches.emplace_back();
      batch_size = 0;
    }
    batches.back().insert(name);
    batch_size += size;
  }
  return batches;
}

bool is_account_action(ControlAction action) {
  return action == ControlAction::revoke_accounts || action == ControlAction::restore_accounts;
}

void validate_lists(const ControlOptions& options, ControlAction action) {
  for (const std::string& text : options.id_ranges) admin::validate_list_entry(text);
  if (options.are_names_literal) return;
  for (const std::string& name : options.names) {
    admin::validate_list_entry(
        name, is_account_action(action) ? ". If the account has this name, add --literal" : "");
  }
}

int run_control(const ControlOptions& options, ControlAction action) {
  validate_lists(options, action);
  const admin::OperatorConfig config =
      admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path));
  ControlRequest request{
      .action = action,
      .fraction = action == ControlAction::set_rollout ? options.percent / 100 : options.fraction,
      .contract = action == ControlAction::set_rate ? get_contract(options) : StreamContract{},
      .ids = parse_id_ranges(options.id_ranges),
      .site_list =
          action == ControlAction::set_sites ? read_signed_site_list(options, config) : Bytes{},
      .url = options.url,
      .viewer_count = options.viewer_count};
  request.track_id = options.track_id;
  request.names = options.names;
  static_cast<void>(apply_request({}, request));  // Rejects a bad argument once, not per server.
  if (action == ControlAction::exclude_sites) check_sites_exist(config, request.ids);
  if (action == ControlAction::set_rate) check_track_rate(config, options);
  if (action == ControlAction::revoke_accounts && options.names.size() > max_control_id_count) {
    throw std::invalid_argument(fmt::format("{} accounts exceed the limit of {}",
                                            options.names.size(), max_control_id_count));
  }
  int exit_code = 0;
  for (std::set<std::string>& names : split_names(options.names)) {
    request.names = std::move(names);
    exit_code |= send_request(config, request);
  }
  return exit_code;
}

int run_match_control(const ControlOptions& options, ControlAction action) {
  return execute_match_control(
      admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path)),
      {.action = action, .stream_name = options.stream_name, .encoder = options.encoder});
}

}  // namespace

void add_control_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<ControlOptions>();
  CLI::App* command = app.add_subcommand(
      "control", "Change a running cluster; exit with 1 unless the change is in force");
  add_operator_config_option(*command, options->config_path);
  command->require_subcommand(1);
  const auto add_action = [&](ControlAction action, const std::string& help) {
    return command->add_subcommand(std::string{get_action_name(action)}, help)
        ->fallthrough()
        ->callback([options, action, &exit_code] {
          exit_code =
              (admin::is_match_action(action) ? run_match_control : run_control)(*options, action);
        });
  };
  const auto add_id_action = [&](ControlAction action, const std::string& help) {
    add_action(action, help)
        ->add_option("ids", options->id_ranges, "Ids or ranges of ids, such as 3 10-24")
        ->delimiter(',')
        ->required();
  };

  const auto add_stream_action = [&](ControlAction action, const std::string& help) {
    CLI::App* subcommand = add_action(action, help);
    subcommand->add_option("--stream", options->stream_name, "Required if there are several")
        ->type_name("NAME");
    return subcommand;
  };

  add_action(ControlAction::wake_fleet, "Wake the boxes, a minute before a match starts");
  add_action(ControlAction::idle_fleet, "Let the boxes idle; every match must have ended");
  add_stream_action(ControlAction::start_match, "Admit viewers again, and wake the boxes");
  add_stream_action(ControlAction::end_match,
                    "Tell viewers that the match has ended; after the last one, boxes idle");
  add_stream_action(ControlAction::switch_encoder, "Make another encoder the primary")
      ->add_option("address", options->encoder,
                   "Its IP address, with or without the port; default: the preferred encoder if it "
                   "sends, or else the backup");
  add_stream_action(ControlAction::reset_encoder, "Prefer no encoder; the present one stays");
  add_action(ControlAction::freeze_joins, "Make new viewers wait; admitted viewers keep playing");
  add_action(ControlAction::resume_joins, "Admit new viewers again");
  add_action(ControlAction::set_reserve, "Change the share of fog stripes that edges can replace")
      ->add_option("fraction", options->fraction, "From 0 to 1, such as 0.05")
      ->required();
  add_action(ControlAction::reset_reserve, "Return to the configured reserve");
  CLI::App* set_rate = add_action(ControlAction::set_rate, "Change the declared stream rate");
  set_rate->add_option("--mean-kbps", options->mean_kbps, "Mean payload rate")->required();
  set_rate->add_option(
      "--peak-kbps", options->peak_kbps,
      fmt::format("Peak payload rate; default: {} times the mean, or none with a buffer",
                  default_peak_ratio));
  set_rate->add_option("--buffer-kbit", options->buffer_kbit,
                       "The encoder's buffer (-bufsize); default: none");
  set_rate->add_flag("--force", options->is_forced,
                     "Accept a rate that differs from the measured one by a factor above 5");
  CLI::App* reset_rate =
      add_action(ControlAction::reset_rate, "Return to the configured stream rate");
  for (CLI::App* rate_command : {set_rate, reset_rate}) {
    rate_command
        ->add_option("--track-id", options->track_id, "The track, as `fogrelay status` lists it")
        ->capture_default_str();
  }
  add_id_action(ControlAction::exclude_sites, "Stop using the fog nodes nearest to these sites");
  add_id_action(ControlAction::include_sites, "Use the fog nodes nearest to these sites again");
  add_id_action(ControlAction::revoke_nodes, "Stop using these fog nodes");
  add_id_action(ControlAction::restore_nodes, "Use these fog nodes again");
  const auto add_name_action = [&](ControlAction action, const std::string& help) {
    CLI::App* subcommand = add_action(action, help);
    subcommand->add_option("names", options->names, "After --, a name may start with a hyphen")
        ->required();
    if (!is_account_action(action)) return;
    subcommand->add_flag("--literal", options->are_names_literal,
                         "Accept names with separators, quotation marks or invisible characters");
  };
  add_name_action(ControlAction::revoke_accounts,
                  "Stop and deny the players of these accounts, named by the claim \"sub\"");
  add_name_action(ControlAction::restore_accounts, "Admit these accounts again");
  add_name_action(ControlAction::revoke_operator, "Refuse the requests of these operators");
  add_name_action(ControlAction::restore_operator, "Accept these operators again");
  add_action(ControlAction::set_overflow_url,
             "Send waiting viewers to an HLS playlist, such as a CDN's")
      ->add_option("url", options->url, "An http:// or https:// URL, or an empty text for none")
      ->type_name(config::optional_text_type)
      ->required();
  add_action(ControlAction::reset_overflow_url, "Return to the configured overflow URL");
  add_action(ControlAction::set_rollout, "Serve this share of the accounts; the others use the CDN")
      ->add_option("percent", options->percent, "From 0 to 100")
      ->required();
  add_action(ControlAction::reset_rollout, "Serve all accounts again");
  add_action(ControlAction::set_expected_viewers,
             "Change the audience forecast, which sets the renditions of joins")
      ->add_option("count", options->viewer_count, "Viewers of all streams, or 0 for no forecast")
      ->check(CLI::NonNegativeNumber)
      ->required();
  add_action(ControlAction::reset_expected_viewers, "Return to the configured forecast");
  CLI::App* set_sites = add_action(ControlAction::set_sites, "Add or remove sites");
  set_sites
      ->add_option("--cluster-file", options->cluster_path,
                   "The new sites, with an increased site_list_version")
      ->type_name("FILE")
      ->required();
  set_sites->add_option("--signing-seed-file", options->signing_seed_path, "The origin's key")
      ->type_name("FILE")
      ->required();
}

}  // namespace fogrelay::cli
