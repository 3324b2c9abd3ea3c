// `fogrelay rehearse`: joins verifying players to a running cluster, and reports what they got.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <sstream>

#include "apps/cli/operator_options.h"
#include "apps/cli/signing_options.h"
#include "apps/config/cluster_config.h"
#include "apps/launcher/key_directory.h"
#include "apps/player_host/player_config.h"
#include "apps/rehearsal/rehearsal.h"
#include "apps/rehearsal/rehearsal_report.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/text_file.h"
#include "testing/harness/run/core_count.h"
#include "transport/channel.h"
#include "wire/rehearsal.h"

namespace fogrelay::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t max_file_size = std::size_t{2} << 30;
constexpr std::size_t nodes_per_thread = 50;
constexpr double max_default_join_seconds = 30;
constexpr Duration token_lifetime_margin = 1h;

struct RehearseOptions {
  fs::path config_path;
  fs::path cluster_path;
  fs::path tokens_path;
  fs::path report_path;
  fs::path record_path;
  std::vector<fs::path> merged_paths;
  SigningOptions signing;
  double duration_seconds = 0;
  std::optional<double> join_seconds;
  std::string join_shape = "front-loaded";
  double start_time_seconds = 0;
  double fog_mbps = 36;
  std::optional<std::size_t> thread_count;
  bool is_quiet = false;
  rehearsal::RehearsalConfig config;
};

std::vector<std::string> read_tokens(const fs::path& path, std::uint32_t viewer_count) {
  std::istringstream text{posix::read_text_file(path, max_file_size)};
  std::vector<std::string> tokens;
  for (std::string token; tokens.size() < viewer_count && text >> token;) {
    if (tokens.empty() && token.starts_with("\xef\xbb\xbf")) token.erase(0, 3);
    if (token.empty()) continue;
    if (token.size() > max_token_size ||
        !tokens::read_token_claims(token).subject.starts_with(rehearsal_subject_prefix)) {
      throw std::invalid_argument(
          fmt::format(R"(--tokens-file: token {} is not a JWT whose claim "sub" starts with "{}")",
                      tokens.size() + 1, rehearsal_subject_prefix));
    }
    tokens.push_back(std::move(token));
  }
  if (tokens.size() < viewer_count) {
    throw std::invalid_argument(fmt::format("--tokens-file has {} tokens, and --viewer-count is {}",
                                            tokens.size(), viewer_count));
  }
  return tokens;
}

rehearsal::RehearsalPlan create_plan(const RehearseOptions& options) {
  rehearsal::RehearsalPlan plan = options.config.plan;
  if (plan.viewer_count == 0 || options.duration_seconds == 0)
    throw std::invalid_argument("--viewer-count and --duration-s are required");
  plan.start_wall_time = from_seconds(options.start_time_seconds);
  plan.duration = from_seconds(options.duration_seconds);
  plan.join_duration = from_seconds(options.join_seconds.value_or(
      std::min(options.duration_seconds / 4, max_default_join_seconds)));
  if (plan.join_duration >= plan.duration)
    throw std::invalid_argument("--join-duration-s must be less than --duration-s");
  if (options.config.host_index >= plan.host_count)
    throw std::invalid_argument("--host-index must be less than --host-count");
  if (plan.host_count > 1 && (plan.start_wall_time == 0us || !options.report_path.empty())) {
    throw std::invalid_argument(
        "with --host-count, each host needs the same --start-time, and --record in place of "
        "--report");
  }
  return plan;
}

void set_token_sources(const RehearseOptions& options, rehearsal::RehearsalConfig& config) {
  SigningOptions signing = options.signing;
  if (signing.key_directory.empty())
    signing.key_directory = options.config_path.parent_path() / "keys";
  config.issue_fog_token = std::bind_front(launcher::issue_fog_token, signing.key_directory);
  if (!options.tokens_path.empty()) {
    config.get_viewer_token = [tokens = read_tokens(options.tokens_path, config.plan.viewer_count)](
                                  std::uint32_t index) { return tokens[index]; };
    return;
  }
  const Duration expiry = std::max(posix::get_wall_time(), config.plan.start_wall_time) +
                          config.plan.duration + token_lifetime_margin;
  try {
    config.get_viewer_token = [policy = create_token_policy(signing), key_id = signing.key_id,
                               expiry](std::uint32_t index) {
      return tokens::issue_viewer_token(
          policy, fmt::format("{}{}", rehearsal_subject_prefix, index), expiry, {}, key_id);
    };
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}; the viewers' tokens need --key-dir, --private-key-file or --tokens-file",
                    error.what()));
  }
}

rehearsal::RehearsalConfig create_config(const RehearseOptions& options) {
  rehearsal::RehearsalConfig config = options.config;
  config.plan = create_plan(options);
  config.endpoints =
      admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path))
          .endpoints;
  const auto table = config_file::ConfigTable::read_file(
      options.cluster_path.empty() ? options.config_path.parent_path() / "cluster.toml"
                                   : options.cluster_path);
  config.cluster = config::read_cluster_info(table);
  config.bind_address = config::read_home_bind_address(table, *config.cluster);
  config.bind_address.port = 0;
  const std::vector<Site>& sites = config.cluster->sites;
  for (const std::uint32_t id : config.site_ids) {
    if (std::ranges::count(sites, id, &Site::id) == 0)
      throw std::invalid_argument(fmt::format("--site: the cluster file has no site {}", id));
  }
  if (config.site_ids.empty())
    std::ranges::transform(sites, std::back_inserter(config.site_ids), &Site::id);
  config.has_uniform_joins = options.join_shape == "uniform";
  config.fog_upload_cap = Bitrate::from_mbps(options.fog_mbps);
  const std::size_t node_count =
      (config.plan.viewer_count + config.fog_node_count) / config.plan.host_count;
  config.thread_count = options.thread_count.value_or(
      std::min(node_count / nodes_per_thread + 1, harness::get_core_count()));
  config.shows_progress = !options.is_quiet;
  set_token_sources(options, config);
  return config;
}

// A wrong path fails before the rehearsal, and an existing file keeps its contents until the end.
void check_output_path(const fs::path& path) {
  if (path.empty()) return;
  fs::create_directories(fs::absolute(path).parent_path());
  const bool exists = fs::exists(fs::symlink_status(path));
  if (!std::ofstream{path, std::ios::app})
    throw std::system_error{errno, std::generic_category(), "cannot write " + path.string()};
  if (!exists) fs::remove(path);
}

rehearsal::HostRecord read_record(const fs::path& path) {
  try {
    return rehearsal::parse_host_record(to_byte_view(posix::read_text_file(path, max_file_size)));
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("{}: {}", path.string(), error.what()));
  }
}

int run_rehearse(const RehearseOptions& options) {
  if (options.report_path.empty() && options.record_path.empty())
    throw std::invalid_argument("--report is required");
  check_output_path(options.report_path);
  check_output_path(options.record_path);
  std::vector<rehearsal::HostRecord> records;
  for (const fs::path& path : options.merged_paths) records.push_back(read_record(path));
  if (records.empty()) records.push_back(rehearsal::run_rehearsal(create_config(options)));
  if (!options.record_path.empty()) {
    posix::write_text_file(options.record_path,
                           to_string_view(rehearsal::serialize_host_record(records.front())),
                           posix::FileAccess::everyone);
  }
  const checker::Report report = options.report_path.empty()
                                     ? rehearsal::create_host_report(records.front())
                                     : rehearsal::create_report(records);
  if (!options.report_path.empty()) checker::write_report(report, options.report_path);
  fmt::print("{}", report.summary);
  return report.is_passed ? 0 : 1;
}

void add_audience_options(CLI::App& command, RehearseOptions& options) {
  rehearsal::RehearsalConfig& config = options.config;
  command.add_option("--viewer-count", config.plan.viewer_count, "Players, on all hosts together")
      ->check(CLI::Range(1U, rehearsal::max_viewer_count));
  command.add_option("--duration-s", options.duration_seconds, "From the first join to the end")
      ->check(CLI::Range(1.0, to_seconds(rehearsal::max_duration)));
  command
      .add_option("--join-duration-s", options.join_seconds,
                  "From the first join to the last; default: a quarter of the duration, at most 30")
      ->check(CLI::Range(0.0, to_seconds(rehearsal::max_duration)));
  command.add_option("--join-shape", options.join_shape, "A kickoff, or a constant rate of joins")
      ->check(CLI::IsMember({"front-loaded", "uniform"}))
      ->capture_default_str();
  command.add_option("--stream", config.stream_name, "Default: the cluster's first stream")
      ->check(player_host::check_stream_name)
      ->type_name("NAME");
  command.add_option("--site", config.site_ids, "The nodes' nearest sites; default: all, evenly")
      ->delimiter(',')
      ->type_name("ID");
  command
      .add_option("--fog-count", config.fog_node_count, "Fog nodes to run, on all hosts together")
      ->check(CLI::Range(0U, rehearsal::max_viewer_count));
  command.add_option("--fog-mbps", options.fog_mbps, "The upload cap of each of them")
      ->check(CLI::Range(0.5, 10'000.0))
      ->capture_default_str();
  command.add_option("--threads", options.thread_count, "Default: by load, at most one per core")
      ->check(CLI::Range(1, 1024));
}

void add_host_options(CLI::App& command, RehearseOptions& options) {
  CLI::App* group = command.add_option_group("Several hosts");
  group->add_option("--host-count", options.config.plan.host_count, "The number of machines")
      ->check(CLI::Range(1U, rehearsal::max_host_count));
  group->add_option("--host-index", options.config.host_index, "This machine's index, from 0");
  group->add_option("--start-time", options.start_time_seconds, "The first join, in Unix seconds")
      ->check(CLI::Range(1.0, 1e11));
  CLI::Option* record =
      group->add_option("--record", options.record_path, "Where this host writes its record")
          ->type_name("FILE");
  group->add_option("--merge", options.merged_paths, "Run nothing; report on all hosts' records")
      ->type_name("FILE")
      ->excludes(record);
}

}  // namespace

void add_rehearse_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<RehearseOptions>();
  CLI::App* command = app.add_subcommand(
      "rehearse", "Join verifying players to a running cluster, and report what they got");
  add_operator_config_option(*command, options->config_path);
  command
      ->add_option("--report", options->report_path,
                   "The JSON report; the HTML one is written beside it")
      ->type_name("FILE");
  command
      ->add_option("--cluster-file", options->cluster_path,
                   "Default: cluster.toml beside the operator file")
      ->type_name("FILE");
  add_audience_options(*command, *options);
  command->add_flag("--quiet", options->is_quiet, "No progress line");
  CLI::App* tokens = command->add_option_group("Tokens");
  tokens
      ->add_option("--key-dir", options->signing.key_directory,
                   "Signs the tokens; default: keys beside the operator file")
      ->type_name("DIR");
  add_signing_options(*tokens, options->signing);
  tokens
      ->add_option("--tokens-file", options->tokens_path,
                   "Viewer tokens from the login service, one per line")
      ->type_name("FILE")
      ->excludes("--private-key-file");
  add_host_options(*command, *options);
  command->callback([options, &exit_code] { exit_code = run_rehearse(*options); });
}

}  // namespace fogrelay::cli
