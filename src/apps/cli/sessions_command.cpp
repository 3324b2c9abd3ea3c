// `fogrelay sessions`: what one account's players experienced, from the records of all edges.
#include <fmt/chrono.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "apps/admin/record_gaps.h"
#include "apps/cli/operator_options.h"
#include "apps/cli/time_option.h"
#include "apps/sessions/session_store.h"
#include "base/printable_text.h"
#include "drivers/posix/clock.h"

namespace fogrelay::cli {
namespace {

using nlohmann::json;

constexpr std::time_t min_silence_seconds = 8;
constexpr std::string_view denied_player_name = "00000000";
constexpr std::string_view row_format =
    "{:<17}  {:<8}  {:>4}  {:<15}  {:>8}  {:>6}  {:>7}  {:>5}  {}\n";

struct SessionsOptions {
  std::filesystem::path config_path;
  std::string account;
  std::string time_text;
  sessions::Minute minute_count = 5;
  bool is_json = false;
};

struct Row {
  std::time_t start_time = 0;
  std::time_t end_time = 0;
  std::string player;
  std::string text;
};

std::string format_interval(std::time_t start_time, std::time_t end_time) {
  return fmt::format("{:%T}-{:%T}", fmt::localtime(start_time), fmt::localtime(end_time));
}

Row make_row(const json& record, bool is_json) {
  const auto read_time = [&](const char* key) { return parse_time(record.at(key), 0); };
  const auto read_count = [&](const char* key) { return record.at(key).get<std::uint32_t>(); };
  Row row{read_time("start"), read_time("end"),
          make_printable(record.at("player").get<std::string>())};
  if (is_json) {
    row.text = record.dump() + '\n';
    return row;
  }
  std::uint32_t skipped_count = 0;
  for (const json& count : record.at("skipped")) skipped_count += count.get<std::uint32_t>();
  std::vector<std::string> notes;
  for (const json& cause : record.at("causes"))
    notes.push_back(make_printable(cause.get<std::string>()));
  if (skipped_count > 0) {
    notes.push_back("skips reported " +
                    format_interval(read_time("first_skip"), read_time("last_skip")));
  }
  row.text = fmt::format(
      row_format, format_interval(row.start_time, row.end_time), row.player, read_count("edge"),
      read_count("rate_kbps") == 0
          ? "-"
          : fmt::format("{}k, track {}", read_count("rate_kbps"), read_count("track")),
      fmt::format("{} ms", read_count("max_delay_ms")), read_count("played"), skipped_count,
      fmt::format("{}/{}", read_count("fog_stripes"),
                  read_count("fog_stripes") + read_count("edge_stripes")),
      notes.empty() ? "-" : fmt::to_string(fmt::join(notes, "; ")));
  return row;
}

// A player that no edge hears from has no record, so each such interval gets a row too.
void print_table(const std::vector<Row>& rows) {
  fmt::print(row_format, "Time", "Player", "Edge", "Rendition", "Delay", "Played", "Skipped", "Fog",
             "Causes");
  std::map<std::string, std::time_t> end_times;
  for (const Row& row : rows) {
    std::time_t& end_time = end_times.try_emplace(row.player, row.start_time).first->second;
    if (row.player != denied_player_name && row.start_time - end_time >= min_silence_seconds) {
      fmt::print(row_format, format_interval(end_time, row.start_time), row.player, "-", "-", "-",
                 "-", "-", "-", "no record: the player was out of contact, or its edge failed");
    }
    end_time = std::max(end_time, row.end_time);
    fmt::print("{}", row.text);
  }
}

int run_sessions(const SessionsOptions& options) {
  admin::OperatorConfig config =
      admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path));
  std::erase_if(config.endpoints,
                [](const auto& endpoint) { return endpoint.name.role != Role::edge; });
  const std::time_t now = posix::get_wall_time() / 1s;
  const std::time_t time = options.time_text.empty() ? now : parse_time(options.time_text, now);
  const sessions::Minute first_minute = time / 60 - options.minute_count;
  const sessions::Minute last_minute = time / 60 + options.minute_count;
  const json query{{"action", "sessions"},
                   {"account", options.account},
                   {"first_minute", first_minute},
                   {"last_minute", last_minute}};
  json records = json::array();
  const auto add_records = [&](const admin::AdminEndpoint& edge, json edge_records) {
    for (json& record : edge_records) record["edge"] = edge.name.id;
    // An edge's malformed answer must fail here, so that the other edges' records are still shown.
    json merged_records = edge_records;
    sessions::merge_counts(merged_records, first_minute);
    for (const json& record : merged_records) make_row(record, /*is_json=*/false);
    records.insert(records.end(), edge_records.begin(), edge_records.end());
  };
  const auto failures = admin::send_query(config.endpoints, config.read_control_secret(), query,
                                          admin_request_timeout, add_records);
  sessions::merge_counts(records, first_minute);
  std::vector<Row> rows;
  for (const json& record : records) rows.push_back(make_row(record, options.is_json));
  std::ranges::stable_sort(rows, {}, &Row::start_time);
  if (options.is_json) {
    for (const Row& row : rows) fmt::print("{}", row.text);
  } else {
    fmt::print("{} records of \"{}\" within {} minutes of {:%F %R %Z}\n", rows.size(),
               make_printable(options.account), options.minute_count, fmt::localtime(time));
    if (!rows.empty()) print_table(rows);
  }
  std::fflush(stdout);
  const auto statuses = admin::fetch_statuses(config.endpoints, admin_request_timeout);
  const auto gaps = admin::find_record_gaps(
      statuses, {first_minute * 60, std::min((last_minute + 1) * 60, now)}, now);
  for (const admin::RecordGap& gap : gaps)
    fmt::print(stderr, "fogrelay: INCOMPLETE: {}\n", gap.text);
  return print_failures(failures) + print_unlisted_sites(config, statuses) + gaps.size() == 0 ? 0
                                                                                              : 1;
}

}  // namespace

void add_sessions_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<SessionsOptions>();
  CLI::App* command = app.add_subcommand(
      "sessions", "Show an account's edge, rendition, delay, skips and their causes by the minute");
  add_operator_config_option(*command, options->config_path);
  command->add_option("account", options->account, "The claim \"sub\" of its tokens")->required();
  command
      ->add_option(
          "--at", options->time_text,
          R"(A local time such as 20:14 or "2027-01-08 20:14", or UTC with Z; default: now)")
      ->type_name("TIME");
  command->add_option("--minutes", options->minute_count, "Minutes before and after that time")
      ->check(CLI::Range(sessions::Minute{0}, sessions::max_query_minute_count / 2))
      ->capture_default_str();
  command->add_flag("--json", options->is_json, "Print JSON Lines, with every field");
  command->callback([options, &exit_code] { exit_code = run_sessions(*options); });
}

}  // namespace fogrelay::cli
