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
constexpr std::int64_t max_report_delay_s = 3600;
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

// The end of the stream's last match, if it has ended.
std::optional<std::int64_t> find_match_end_time_s(const std::vector<admin::ServerReply>& replies,
                                                  const std::string& stream_name) {
  std::uint32_t latest_serial = 0;
  std::optional<std::int64_t> end_time_s;
  for (const admin::ServerReply& reply : replies) {
    if (!reply.status) continue;
    const std::uint32_t serial = reply.status->controls.matches.get_match(stream_name).serial;
    if (serial > latest_serial) end_time_s.reset();
    latest_serial = std::max(latest_serial, serial);
    if (serial < latest_serial || !reply.status->record_coverage) continue;
    if (const std::int64_t* time_s =
            find_value(reply.status->record_coverage->match_end_times_s, stream_name))
      end_time_s = std::min(end_time_s.value_or(*time_s), *time_s);
  }
  return end_time_s;
}

// Returns the start of the match if the period omits it.
std::optional<std::int64_t> choose_period(const ReportOptions& options,
                                          const std::vector<admin::ServerReply>& replies,
                                          match_report::MatchData& data) {
  sessions::ViewerQuery& query = data.query = options.query;
  if (query.stream_name.empty()) query.stream_name = find_only_stream(replies);
  const std::time_t now = posix::get_wall_time() / 1s + 1;
  std::optional<std::int64_t>& start_time_s = data.match_start_time_s;
  const bool is_last_match = !query.is_rehearsal && options.end_text.empty();
  for (const admin::ServerReply& reply : replies) {
    if (!reply.status || !is_last_match) continue;
    if (const Duration* time =
            find_value(reply.status->controls.match_start_times, query.stream_name))
      start_time_s = std::max(start_time_s.value_or(0), *time / 1s);
  }
  if (is_last_match && options.start_text.empty())
    data.match_end_time_s = find_match_end_time_s(replies, query.stream_name);
  // Players report their last counts after the end of the match.
  query.end_time_s = !options.end_text.empty() ? std::min(now, parse_time(options.end_text, now))
                     : data.match_end_time_s
                         ? std::min(now, *data.match_end_time_s + max_report_delay_s)
                         : now;
  std::optional<std::int64_t> omitted_start_time_s;
  if (!options.start_text.empty()) {
    start_time_s = parse_time(options.start_text, now);
    if (options.end_text.empty())
      query.end_time_s = std::min(now, *start_time_s + sessions::max_viewer_period_s);
    if (options.end_text.empty() && query.end_time_s < now)
      data.omissions.emplace_back(
          "a period has at most 24 hours, so the time after them is omitted; pass --to");
  } else if (const std::int64_t earliest_time_s = query.end_time_s - sessions::max_viewer_period_s;
             start_time_s && *start_time_s < earliest_time_s) {
    omitted_start_time_s = std::exchange(start_time_s, std::nullopt);
    query.start_time_s = earliest_time_s;
  } else {
    query.start_time_s = data.match_end_time_s.value_or(query.end_time_s) - default_period_s;
  }
  query.start_time_s = start_time_s.value_or(query.start_time_s);
  const std::int64_t duration_s = query.end_time_s - query.start_time_s;
  if (duration_s <= 0 || duration_s > sessions::max_viewer_period_s)
    throw std::invalid_argument("--from must precede --to and the present, by at most 24 hours");
  constexpr std::int64_t interval_s = sessions::viewer_interval_s;
  data.recorded_end_time_s =
      std::min(now, (query.end_time_s + interval_s - 1) / interval_s * interval_s);
  data.record_gaps = admin::find_record_gaps(
      replies, {query.start_time_s, data.match_end_time_s.value_or(query.end_time_s)}, now);
  return omitted_start_time_s;
}

void read_history(const ReportOptions& options, const admin::OperatorConfig& config,
                  match_report::MatchData& data) {
  std::filesystem::path path = options.history_path;
  if (path.empty()) {
    std::vector<std::string> paths{
        dashboard::get_history_path(config.dashboard_state_directory.empty()
                                        ? options.config_path.parent_path() / "dashboard"
                                        : config.dashboard_state_directory),
        dashboard::get_history_path(dashboard::packaged_state_directory)};
    const auto get_write_time = [](const std::string& candidate) {
      std::error_code error_code;
      return std::filesystem::last_write_time(candidate, error_code);
    };
    path = std::ranges::max(paths, {}, get_write_time);
    if (get_write_time(path) == std::filesystem::file_time_type::min()) {
      data.absent_history_path = fmt::to_string(fmt::join(paths, " or "));
      return;
    }
  }
  data.history = dashboard::read_history_file(path);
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

// A rehearsal on the day before the match leaves an early start-match, and no viewer.
bool may_have_earlier_viewers(const admin::OperatorConfig& config,
                              const sessions::ViewerQuery& query, std::int64_t start_time_s) {
  if (query.start_time_s - start_time_s > sessions::max_viewer_period_s) return true;
  match_report::MatchData data{.query = {query.stream_name, start_time_s, query.start_time_s,
                                         sessions::max_viewer_period_s}};
  fetch_summaries(config, data);
  return match_report::find_active_period(data).has_value();
}

int run_report(const ReportOptions& options) {
  admin::OperatorConfig config =
      admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path));
  std::erase_if(config.endpoints,
                [](const auto& endpoint) { return endpoint.name.role != Role::edge; });
  match_report::MatchData data;
  read_history(options, config, data);
  const auto replies = admin::fetch_statuses(config.endpoints, admin_request_timeout);
  if (std::ranges::none_of(replies, [](const auto& reply) { return reply.status.has_value(); })) {
    print_failures(replies);
    throw std::runtime_error("no edge answers");
  }
  if (const auto time_s = choose_period(options, replies, data);
      time_s && may_have_earlier_viewers(config, data.query, *time_s))
    data.omissions.emplace_back(
        "the match began over 24 hours ago; pass --from and --to for the time before those");
  if (const auto ids = admin::find_unlisted_sites(config.endpoints, replies); !ids.empty())
    data.omissions.push_back(
        fmt::format("the operator file lacks the sites {}", fmt::join(ids, ", ")));
  data.query.step_s = match_report::choose_step_s(data.query.end_time_s - data.query.start_time_s);
  fetch_summaries(config, data);
  // The time from the first viewer to the last can be much shorter than the period.
  const admin::RecordPeriod period =
      match_report::find_active_period(data).value_or(admin::RecordPeriod{});
  if (const std::int64_t step_s = match_report::choose_step_s(
          std::max<std::int64_t>(period.end_time_s - period.start_time_s - data.query.step_s, 0));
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
