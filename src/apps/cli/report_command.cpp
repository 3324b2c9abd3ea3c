// `fogrelay report`: what the viewers of a match got, from the records of all edges.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "apps/cli/operator_options.h"
#include "apps/cli/time_option.h"
#include "apps/dashboard/history_file.h"
#include "apps/match_report/match_report.h"
#include "apps/player_host/player_config.h"
#include "base/map_lookup.h"
#include "drivers/posix/clock.h"

namespace fogrelay::cli {
namespace {

constexpr std::int64_t default_period_s = 3 * 3600 - 1;
constexpr Duration query_timeout = 30s;
constexpr std::size_t expected_response_size = 1 << 20;

struct ReportOptions {
  std::filesystem::path config_path;
  std::filesystem::path output_path;
  std::filesystem::path history_path;
  std::string start_text;
  std::string end_text;
  sessions::ViewerQuery query;
};

std::string find_only_stream(const std::vector<admin::ServerReply>& replies) {
  std::set<std::string> names;
  for (const admin::ServerReply& reply : replies) {
    if (!reply.status) continue;
    for (const admin::TrackStatus& track : reply.status->tracks) names.insert(track.stream_name);
    for (const auto& [name, time] : reply.status->controls.match_start_times) names.insert(name);
  }
  names.erase("");
  if (names.size() == 1) return *names.begin();
  throw std::invalid_argument(
      fmt::format("--stream is required; the edges that answer have {}",
                  names.empty() ? "no stream" : fmt::to_string(fmt::join(names, ", "))));
}

sessions::ViewerQuery create_query(const ReportOptions& options,
                                   const std::vector<admin::ServerReply>& replies) {
  sessions::ViewerQuery query = options.query;
  if (query.stream_name.empty()) query.stream_name = find_only_stream(replies);
  const std::time_t now = posix::get_wall_time() / 1s + 1;
  std::optional<std::int64_t> start_time_s;
  for (const admin::ServerReply& reply : replies) {
    if (!reply.status || query.is_rehearsal || !options.end_text.empty()) continue;
    if (const Duration* time =
            find_value(reply.status->controls.match_start_times, query.stream_name))
      start_time_s = std::max(start_time_s.value_or(0), *time / 1s);
  }
  if (!options.start_text.empty()) start_time_s = parse_time(options.start_text, now);
  query.end_time_s = options.end_text.empty()
                         ? std::min(now, start_time_s.value_or(now) + sessions::max_viewer_period_s)
                         : std::min(now, parse_time(options.end_text, now));
  query.start_time_s = start_time_s.value_or(query.end_time_s - default_period_s);
  const std::int64_t duration_s = query.end_time_s - query.start_time_s;
  if (duration_s <= 0 || duration_s > sessions::max_viewer_period_s)
    throw std::invalid_argument("--from must precede --to and the present, by at most 24 hours");
  return query;
}

void fetch_summaries(const admin::OperatorConfig& config, match_report::MatchData& data) {
  const sessions::ViewerQuery& query = data.query;
  const nlohmann::json request{{"action", "viewers"},
                               {"stream", query.stream_name},
                               {"start_time_s", std::to_string(query.start_time_s)},
                               {"end_time_s", std::to_string(query.end_time_s)},
                               {"step_s", std::to_string(query.step_s)},
                               {"client", query.is_rehearsal ? "rehearsal" : ""}};
  const auto add_summary = [&](const admin::AdminEndpoint& edge, const nlohmann::json& document) {
    data.sites[edge.name.id] = document.get<sessions::ViewerSummary>();
  };
  const auto failures = admin::send_query(config.endpoints, config.read_control_secret(), request,
                                          query_timeout, add_summary, expected_response_size);
  print_failures(failures);
  for (const admin::ServerReply& reply : failures)
    data.missing_site_ids.push_back(reply.endpoint.name.id);
}

// The time from the first viewer to the last can be much shorter than the period.
std::int64_t measure_active_duration_s(const match_report::MatchData& data) {
  std::int64_t first_time_s = data.query.end_time_s;
  std::int64_t last_time_s = data.query.start_time_s;
  for (const auto& [id, site] : data.sites) {
    if (site.timeline.empty()) continue;
    first_time_s =
        std::min(first_time_s, std::max(site.timeline.begin()->first, data.query.start_time_s));
    last_time_s =
        std::max(last_time_s, std::min(site.timeline.rbegin()->first, data.query.end_time_s));
  }
  return std::max<std::int64_t>(last_time_s - first_time_s, 0);
}

int run_report(const ReportOptions& options) {
  admin::OperatorConfig config =
      admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path));
  std::erase_if(config.endpoints,
                [](const auto& endpoint) { return endpoint.name.role != Role::edge; });
  match_report::MatchData data;
  const std::filesystem::path history_path =
      !options.history_path.empty()
          ? options.history_path
          : dashboard::get_history_path(config.dashboard_state_directory.empty()
                                            ? options.config_path.parent_path() / "dashboard"
                                            : config.dashboard_state_directory);
  if (!options.history_path.empty() || std::filesystem::exists(history_path))
    data.history = dashboard::read_history_file(history_path);
  const auto replies = admin::fetch_statuses(config.endpoints, admin_request_timeout);
  if (std::ranges::none_of(replies, [](const auto& reply) { return reply.status.has_value(); })) {
    print_failures(replies);
    throw std::runtime_error("no edge answers");
  }
  data.query = create_query(options, replies);
  data.query.step_s = match_report::choose_step_s(data.query.end_time_s - data.query.start_time_s);
  fetch_summaries(config, data);
  if (const std::int64_t step_s = match_report::choose_step_s(measure_active_duration_s(data));
      step_s < data.query.step_s) {
    data.query.step_s = step_s;
    data.sites.clear();
    data.missing_site_ids.clear();
    fetch_summaries(config, data);
  }
  const checker::Report report = match_report::create_report(data);
  if (!options.output_path.empty()) checker::write_report(report, options.output_path);
  fmt::print("{}", report.summary);
  std::fflush(stdout);
  return print_unlisted_sites(config, replies) == 0 && report.is_passed ? 0 : 1;
}

}  // namespace

void add_report_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<ReportOptions>();
  CLI::App* command = app.add_subcommand(
      "report", "Show what a match's viewers got, by ISP, site and client, and its incidents");
  add_operator_config_option(*command, options->config_path);
  command
      ->add_option("--output", options->output_path,
                   "The JSON report; the HTML one is written beside it")
      ->type_name("FILE");
  command->add_option("--stream", options->query.stream_name, "Default: the cluster's only stream")
      ->check(player_host::check_stream_name)
      ->type_name("NAME");
  command
      ->add_option("--from", options->start_text,
                   R"(A local time such as 20:14 or "2027-01-08 20:14", or UTC with Z; default: )"
                   "the last start-match, or 3 hours before --to")
      ->type_name("TIME");
  command->add_option("--to", options->end_text, "Default: now")->type_name("TIME");
  command->add_flag("--rehearsal", options->query.is_rehearsal,
                    "Report on the players of rehearsals, in place of real viewers");
  command
      ->add_option("--history", options->history_path,
                   "The dashboard's history.json; default: in dashboard_state_directory")
      ->type_name("FILE");
  command->callback([options, &exit_code] { exit_code = run_report(*options); });
}

}  // namespace fogrelay::cli
