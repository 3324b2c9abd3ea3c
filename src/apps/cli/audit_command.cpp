// `fogrelay audit`: the recent requests of operators, from the audit logs of all servers.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "apps/cli/operator_options.h"

namespace fogrelay::cli {
namespace {

int run_audit(const std::filesystem::path& config_path) {
  const admin::OperatorConfig config =
      admin::read_operator_config(config_file::ConfigTable::read_file(config_path));
  struct Occurrence {
    std::string first_time;
    std::size_t server_count = 0;
  };
  std::map<nlohmann::json, Occurrence> requests;
  const auto add_entries = [&](const admin::AdminEndpoint&, const nlohmann::json& entries) {
    for (nlohmann::json entry : entries) {
      const std::string time = entry.at("time");
      if (!entry.value("request_id", "").empty()) {
        entry.erase("time");
        entry.erase("server");
      }
      Occurrence& occurrence = requests.try_emplace(entry, Occurrence{time}).first->second;
      occurrence = {std::min(time, occurrence.first_time), occurrence.server_count + 1};
    }
  };
  std::vector<admin::AdminEndpoint> endpoints = config.endpoints;
  std::erase_if(endpoints,
                [](const auto& endpoint) { return endpoint.name.role == Role::packager; });
  const auto failures =
      admin::send_query(endpoints, config.read_control_secret(), {{"action", "audit"}},
                        admin_request_timeout, add_entries);
  std::multimap<std::string, std::string> lines;
  for (const auto& [entry, occurrence] : requests) {
    nlohmann::ordered_json line{{"time", occurrence.first_time}};
    line.update(nlohmann::ordered_json(entry));
    line["server_count"] = occurrence.server_count;
    lines.emplace(occurrence.first_time, line.dump(-1, ' ', true));
  }
  for (const auto& [time, line] : lines) fmt::print("{}\n", line);
  std::fflush(stdout);
  return print_failures(failures) == 0 ? 0 : 1;
}

}  // namespace

void add_audit_command(CLI::App& app, int& exit_code) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  CLI::App* command = app.add_subcommand(
      "audit", "Print operators' recent requests as JSON Lines, one line per request and result");
  add_operator_config_option(*command, *config_path);
  command->callback([config_path, &exit_code] { exit_code = run_audit(*config_path); });
}

}  // namespace fogrelay::cli
