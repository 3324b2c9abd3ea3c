// `fogrelay audit`: the requests of operators, from the audit logs of all servers.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "apps/admin/audit_log.h"
#include "apps/cli/operator_options.h"

namespace fogrelay::cli {
namespace {

int run_audit(const std::filesystem::path& config_path) {
  const admin::OperatorConfig config =
      admin::read_operator_config(config_file::ConfigTable::read_file(config_path));
  struct Occurrence {
    std::string first_time;
    std::set<std::string> server_names;
  };
  std::map<nlohmann::json, Occurrence> requests;
  std::vector<admin::AdminEndpoint> endpoints = config.endpoints;  // Those with a further page.
  std::erase_if(endpoints,
                [](const auto& endpoint) { return endpoint.name.role == Role::packager; });
  const auto add_page = [&](const admin::AdminEndpoint& endpoint, const nlohmann::json& page) {
    for (nlohmann::json entry : page.at("entries")) {
      const std::string time = entry.at("time");
      const std::string action = entry.at("action");
      if (action.ends_with("-drain")) {
        // The machine may have belonged to another site then.
        const std::string server_name = entry.at("server");
        entry["arguments"]["site"] = std::stoul(server_name.substr(server_name.find(' ') + 1));
      }
      if (action == "audit") entry["arguments"].erase("page");
      // Logs from before 0.2.0 have it.
      if (entry["arguments"].is_object()) entry["arguments"].erase("time_us");
      if (!entry.value("request_id", "").empty()) {
        entry.erase("time");
        entry.erase("server");
      }
      Occurrence& occurrence = requests.try_emplace(entry, Occurrence{time}).first->second;
      occurrence.first_time = std::min(time, occurrence.first_time);
      occurrence.server_names.insert(format_server_name(endpoint.name));
    }
    if (page.at("has_older").get<bool>()) endpoints.push_back(endpoint);
  };
  const OperatorCredential credential = config.read_control_secret();
  nlohmann::json query{{"action", "audit"}, {"request_id", admin::generate_request_id()}};
  std::vector<admin::ServerReply> failures;
  for (std::size_t page_index = 0; !endpoints.empty(); ++page_index) {
    query["page"] = page_index;
    std::ranges::move(admin::send_query(std::exchange(endpoints, {}), credential, query,
                                        admin_request_timeout, add_page, admin::audit_page_size),
                      std::back_inserter(failures));
  }
  std::multimap<std::string, std::string> lines;
  for (const auto& [entry, occurrence] : requests) {
    nlohmann::ordered_json line{{"time", occurrence.first_time}};
    line.update(nlohmann::ordered_json(entry));
    line.erase("version");  // It only separates controls that have the same request_id.
    line["server_count"] = occurrence.server_names.size();
    lines.emplace(occurrence.first_time, line.dump(-1, ' ', true));
  }
  for (const auto& [time, line] : lines) fmt::print("{}\n", line);
  std::fflush(stdout);
  const auto statuses = admin::fetch_statuses(config.endpoints, admin_request_timeout);
  return print_failures(failures) + print_unlisted_sites(config, statuses) == 0 ? 0 : 1;
}

}  // namespace

void add_audit_command(CLI::App& app, int& exit_code) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  CLI::App* command = app.add_subcommand(
      "audit", "Print operators' requests as JSON Lines, one line per request and result");
  add_operator_config_option(*command, *config_path);
  command->callback([config_path, &exit_code] { exit_code = run_audit(*config_path); });
}

}  // namespace fogrelay::cli
