// `fogrelay status`: the audience, the supply and the health of every server.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "apps/admin/cluster_problems.h"
#include "apps/admin/match_summary.h"
#include "apps/admin/record_gaps.h"
#include "apps/cli/operator_options.h"

namespace fogrelay::cli {
namespace {

struct StatusOptions {
  std::filesystem::path config_path;
  bool is_json = false;
  bool fails_on_critical = false;
};

std::string format_figure(admin::Figure figure, double factor = 1, int decimal_count = 0) {
  return figure ? fmt::format("{:.{}f}", *figure * factor, decimal_count) : "-";
}

std::string describe_load(const admin::ServerReply& reply) {
  const admin::ServerStatus& status = *reply.status;
  if (status.name.role == Role::edge) {
    if (status.get_metric("edge_origin_current") == 0) {
      return fmt::format("{:.0f} admitted, not current with an active origin",
                         status.get_metric("edge_players_admitted"));
    }
    return fmt::format(
        "{:.0f} admitted, {:.0f} waiting, {:.0f} feeds, {:.1f} of {:.1f} Mbps spare, delay {} ms",
        status.get_metric("edge_players_admitted"),
        admin::sum_viewer_metric(status, "edge_viewers_waiting"),
        status.get_metric("edge_fog_feeds"),
        status.get_metric("edge_spare_bytes_per_second") * admin::mbps_per_byte_rate,
        status.get_metric("edge_egress_cap_bytes_per_second") * admin::mbps_per_byte_rate,
        format_figure(admin::find_delay_p99(reply), 1000));
  }
  if (status.name.role == Role::packager) {
    return status.get_metric("packager_has_playlist") > 0 ? "serving" : "no current playlist";
  }
  if (status.name.role == Role::scheduler) {
    return fmt::format(
        "{:.0f} fog nodes, {:.0f} of {:.0f} slots needed", status.get_metric("scheduler_fog_nodes"),
        status.get_metric("scheduler_slots_needed"), status.get_metric("scheduler_slots"));
  }
  return fmt::format(
      "{}, input {:.1f} of {:.1f} Mbps declared{}", status.is_active ? "active" : "standby",
      admin::get_input_rate(status) / 1e6,
      status.get_metric("origin_declared_mean_bytes_per_second") * admin::mbps_per_byte_rate,
      status.get_metric("origin_etcd_failing") > 0 ? ", CANNOT READ etcd" : "");
}

std::string describe_stream(const admin::ClusterSummary& summary) {
  if (summary.stream_state != admin::StreamState::live) {
    return fmt::format("{}: {}",
                       admin::is_stream_stopped(summary.stream_state) ? "STOPPED" : "UNKNOWN",
                       admin::describe_stream_state(summary.stream_state));
  }
  return fmt::format("{} Mbps{}", format_figure(summary.input_rate, 1e-6, 1),
                     summary.is_above_declared_rate ? ", ABOVE the declared rate" : "");
}

// Every total is a number, so that scripts can compare it. "unknown" lists those that are 0 for
// lack of data.
nlohmann::json describe_cluster(const std::vector<admin::ServerReply>& replies) {
  const admin::ClusterSummary summary = admin::summarize_cluster(replies);
  nlohmann::json totals = summary;
  std::vector<std::string> unknown_keys;
  for (const auto& [key, value] : totals.items()) {
    if (!value.is_null()) continue;
    value = 0;
    unknown_keys.push_back(key);
  }
  totals["unknown"] = unknown_keys;
  totals["incomplete"] = nlohmann::json::array();
  for (const admin::RecordGap& gap : admin::find_recent_record_gaps(replies))
    totals["incomplete"].push_back(gap.text);
  nlohmann::json servers = nlohmann::json::array();
  for (const admin::ServerReply& reply : replies) {
    nlohmann::json server =
        reply.status ? nlohmann::json(*reply.status) : nlohmann::json{{"error", reply.error}};
    server.erase("site_list");
    server["role"] = get_role_name(reply.endpoint.name.role);
    server["id"] = reply.endpoint.name.id;
    server["address"] = format_address(reply.endpoint.address);
    server["health"] = admin::get_health_name(admin::get_health(reply));
    servers.push_back(std::move(server));
  }
  nlohmann::json description = admin::summarize_matches(replies);
  description.update({{"summary", std::move(totals)},
                      {"problems", admin::find_problems(replies, summary)},
                      {"servers", std::move(servers)}});
  return description;
}

void print_status(const std::vector<admin::ServerReply>& replies) {
  const admin::ClusterSummary summary = admin::summarize_cluster(replies);
  fmt::print("Stream    {}\n", describe_stream(summary));
  for (const admin::TrackSummary& track : summary.tracks) {
    fmt::print("Track     {}\n", admin::describe_track(track));
  }
  fmt::print("{}", admin::format_match_summary(admin::summarize_matches(replies)));
  fmt::print("Viewers   {} playing, {} waiting, {} starved, {} stalled{}\n",
             format_figure(summary.playing_count), format_figure(summary.waiting_count),
             format_figure(summary.starved_count), format_figure(summary.stalled_count),
             summary.cdn_count > 0 ? ", " + format_figure(summary.cdn_count) + " on the CDN" : "");
  if (summary.denied_count > 0) {
    fmt::print("Refused   {} or more clients\n", format_figure(summary.denied_count));
  }
  fmt::print("Delay     {} ms at p99 on the worst edge\n",
             format_figure(summary.delay_p99_seconds, 1000));
  fmt::print("Chunks    {} played, {} skipped, across the edges' restarts\n",
             format_figure(summary.played_chunk_count), format_figure(summary.skipped_chunk_count));
  for (const admin::RecordGap& gap : admin::find_recent_record_gaps(replies))
    fmt::print("          INCOMPLETE: {}\n", gap.text);
  fmt::print("Fog       {} {} nodes ({} demoted, {} banned)\n",
             summary.fog_share ? format_figure(summary.fog_share, 100) + "% of stripes, from"
                               : "no playback reported;",
             format_figure(summary.fog_node_count), format_figure(summary.demoted_node_count),
             format_figure(summary.banned_node_count));
  fmt::print("Reserve   {} Mbps spare, {} Mbps needed\n",
             format_figure(summary.spare_egress, 1e-6, 1),
             format_figure(summary.reserve_needed, 1e-6, 1));
  for (const admin::Problem& problem : admin::find_problems(replies, summary)) {
    fmt::print("Problem   {}. {}\n", problem.title, problem.detail);
  }
  for (const std::string& note : summary.control_notes) fmt::print("Control   {}\n", note);
  fmt::print("\n");
  for (const admin::ServerReply& reply : replies) {
    fmt::print("{:<14} {:<22} {:<12} {}\n", format_server_name(reply.endpoint.name),
               format_address(reply.endpoint.address),
               admin::get_health_name(admin::get_health(reply)),
               reply.status ? describe_load(reply) : reply.error);
  }
}

int run_status(const StatusOptions& options) {
  const admin::OperatorConfig config =
      admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path));
  auto replies = admin::fetch_statuses(config.endpoints, admin_request_timeout);
  if (options.is_json) {
    try {
      if (std::ranges::any_of(replies, [](const admin::ServerReply& reply) {
            return reply.status && reply.status->revocation_summary;
          })) {
        admin::fetch_revoked_ids(replies, config.read_control_secret(), admin_request_timeout);
      }
    } catch (const config_file::ConfigError& error) {
      fmt::print(stderr, "fogrelay: the revoked ids are incomplete: {}\n", error.what());
    }
    fmt::print("{}\n", describe_cluster(replies).dump(2));
  } else {
    print_status(replies);
  }
  std::fflush(stdout);
  if (print_failures(replies) > 0) return 1;
  const auto problems = admin::find_problems(replies, admin::summarize_cluster(replies));
  const bool is_critical =
      std::ranges::count(problems, admin::ProblemSeverity::critical, &admin::Problem::severity) > 0;
  return options.fails_on_critical && is_critical ? 1 : 0;
}

}  // namespace

void add_status_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App* command = app.add_subcommand(
      "status", "Show the audience and every server's health; exit with 1 if one does not answer");
  add_operator_config_option(*command, options->config_path);
  command->add_flag("--json", options->is_json, "Print JSON, with every metric");
  command->add_flag("--fail-on-critical", options->fails_on_critical,
                    "Also exit with 1 during a critical problem");
  command->callback([options, &exit_code] { exit_code = run_status(*options); });
}

}  // namespace fogrelay::cli
