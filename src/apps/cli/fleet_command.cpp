// `fogrelay fleet`: the boxes by version and state, and the bytes that they have delivered.
#include <nlohmann/json.hpp>
#include <regex>

#include "apps/admin/record_gaps.h"
#include "apps/cli/csv_output.h"
#include "apps/cli/operator_options.h"
#include "apps/fleet/delivery_export.h"
#include "base/printable_text.h"
#include "drivers/posix/clock.h"
#include "roles/scheduler/fog_node_registry.h"

namespace fogrelay::cli {
namespace {

constexpr Duration document_timeout = 25s;  // It includes the parsing of other servers' documents.
constexpr std::size_t max_listed_duplicate_count = 20;
constexpr const char* unknown_name = "(unknown)";

struct FleetOptions {
  std::filesystem::path config_path;
  std::filesystem::path output_path;
  std::string id_range = fmt::format("0-{}", UINT64_MAX);
  std::string period = fleet::format_day(posix::get_wall_time()).substr(0, sizeof("YYYY-MM") - 1);
  std::string grouping = "source";
  std::optional<std::string> match;
  std::vector<std::string> excluded_sites;
  bool allows_partial = false;
};

struct Box {
  std::string version;
  std::string state;
  bool is_duplicate = false;
  std::int64_t silent_seconds = INT64_MAX;
};

admin::OperatorConfig read_config(const FleetOptions& options) {
  return admin::read_operator_config(config_file::ConfigTable::read_file(options.config_path));
}

// Returns the number of servers that failed, or that the operator file lacks.
std::size_t read_documents(const admin::OperatorConfig& config, Role role,
                           const nlohmann::json& query,
                           const admin::DocumentHandler& handle_document) {
  std::vector<admin::AdminEndpoint> endpoints = config.endpoints;
  std::erase_if(endpoints, [role](const auto& endpoint) { return endpoint.name.role != role; });
  // A document names no server, so an address that leads to another would count that one twice.
  std::vector<admin::ServerReply> failures = admin::fetch_statuses(endpoints, document_timeout);
  const std::size_t unlisted_count = print_unlisted_sites(config, failures);
  endpoints.clear();
  for (const admin::ServerReply& reply : failures) {
    if (reply.status) endpoints.push_back(reply.endpoint);
  }
  std::erase_if(failures, [](const admin::ServerReply& reply) { return reply.status.has_value(); });
  std::ranges::move(admin::send_query(endpoints, config.read_control_secret(), query,
                                      document_timeout, handle_document),
                    std::back_inserter(failures));
  return print_failures(failures) + unlisted_count;
}

// A box that has failed over is listed by several schedulers. Its latest check-in counts.
std::size_t read_boxes(const FleetOptions& options, std::map<std::uint64_t, Box>& boxes) {
  return read_documents(
      read_config(options), Role::scheduler, {{"action", "boxes"}},
      [&](const admin::AdminEndpoint&, const nlohmann::json& rows) {
        for (const nlohmann::json& row : rows) {
          const Box box{make_printable(row.at(1).get<std::string>()),
                        make_printable(row.at(2).get<std::string>()), row.at(3), row.at(4)};
          Box& known_box = boxes[row.at(0)];
          if (box.silent_seconds < known_box.silent_seconds) known_box = box;
        }
        if (rows.size() >= scheduler::FogNodeRegistry::max_box_count) {
          throw std::runtime_error(fmt::format("it lists only its first {} boxes", rows.size()));
        }
      });
}

// Such a peer cannot check in, and tries several schedulers. The result is thus a lower bound.
double count_incompatible_peers(const FleetOptions& options) {
  double count = 0;
  std::ignore = read_documents(read_config(options), Role::scheduler, {{"action", "full_status"}},
                               [&](const admin::AdminEndpoint&, const nlohmann::json& document) {
                                 count =
                                     std::max(count, document.get<admin::ServerStatus>().get_metric(
                                                         "scheduler_clients_incompatible"));
                               });
  return count;
}

int print_summary(const FleetOptions& options) {
  std::map<std::uint64_t, Box> boxes;
  const std::size_t failure_count = read_boxes(options, boxes);
  std::map<std::pair<std::string, std::string>, std::size_t> counts;
  std::vector<std::uint64_t> duplicate_ids;
  for (const auto& [node_id, box] : boxes) {
    ++counts[{box.version, box.state}];
    if (box.is_duplicate) duplicate_ids.push_back(node_id);
  }
  constexpr std::string_view row_format = "{:<14} {:<12} {:>9}\n";
  fmt::print(row_format, "Version", "State", "Boxes");
  for (const auto& [group, count] : counts)
    fmt::print(row_format, group.first, group.second, count);
  fmt::print(row_format, "all", "all", boxes.size());
  if (const double count = failure_count == 0 ? count_incompatible_peers(options) : 0; count > 0) {
    fmt::print("\nIncompatible peers (old protocol), which are not listed: {} or more\n", count);
  }
  if (const std::size_t count = duplicate_ids.size(); count > 0) {
    duplicate_ids.resize(std::min(count, max_listed_duplicate_count));
    fmt::print("\nNode ids that several boxes use ({}): {}{}\n", count,
               fmt::join(duplicate_ids, ", "),
               count > duplicate_ids.size() ? "; `fleet list` has the rest" : "");
  }
  return failure_count == 0 ? 0 : 1;
}

int list_boxes(const FleetOptions& options) {
  const auto [first_id, last_id] = parse_id_range(options.id_range);
  std::map<std::uint64_t, Box> boxes;
  const std::size_t failure_count = read_boxes(options, boxes);
  fleet::CsvWriter writer;
  writer.add_row({"node_id", "version", "state", "duplicate", "seconds_since_check_in"});
  for (const auto& [node_id, box] : boxes) {
    if (node_id < first_id || node_id > last_id) continue;
    writer.add_row({fleet::format_id_cell(node_id), box.version, box.state,
                    fmt::to_string(box.is_duplicate), fmt::to_string(box.silent_seconds)});
  }
  write_csv_output(options.output_path, std::move(writer));
  return failure_count == 0 ? 0 : 1;
}

std::string sum_bytes(const fleet::DeliveryTotals& totals) {
  std::uint64_t sum = 0;
  for (const auto& [sender, byte_count] : totals) sum += byte_count;
  return fmt::to_string(sum);
}

fleet::CsvWriter tabulate_deliveries(const FleetOptions& options,
                                     const fleet::DeliveryTotals& fog_totals,
                                     const fleet::DeliveryTotals& edge_totals) {
  const auto format_isp = [](const std::string& name) {
    return name.empty() ? unknown_name : name;
  };
  fleet::CsvWriter writer;
  if (options.grouping == "box") {
    const auto [first_id, last_id] = parse_id_range(options.id_range);
    writer.add_row({"node_id", "isp", "bytes"});
    for (const auto& [sender, byte_count] : fog_totals) {
      if (sender.first < first_id || sender.first > last_id) continue;
      writer.add_row({fleet::format_id_cell(sender.first), format_isp(sender.second),
                      fmt::to_string(byte_count)});
    }
  } else if (options.grouping == "isp") {
    std::map<std::string, std::uint64_t> byte_counts;
    for (const auto& [sender, byte_count] : fog_totals)
      byte_counts[format_isp(sender.second)] += byte_count;
    writer.add_row({"isp", "bytes"});
    for (const auto& [name, byte_count] : byte_counts)
      writer.add_row({name, fmt::to_string(byte_count)});
  } else if (options.grouping == "match") {
    std::map<std::string, std::array<std::uint64_t, 2>> byte_counts;
    for (const auto& [key, byte_count] : fog_totals) byte_counts[key.second][0] = byte_count;
    for (const auto& [key, byte_count] : edge_totals) byte_counts[key.second][1] = byte_count;
    writer.add_row({"match", "fog_bytes", "edge_bytes"});
    for (const auto& [name, counts] : byte_counts) {
      writer.add_row({name.empty() ? unknown_name : name, fmt::to_string(counts[0]),
                      fmt::to_string(counts[1])});
    }
  } else if (options.grouping == "edge") {
    writer.add_row({"site_id", "bytes"});
    for (const auto& [sender, byte_count] : edge_totals)
      writer.add_row({fmt::to_string(sender.first), fmt::to_string(byte_count)});
  } else {
    writer.add_row({"source", "bytes"});
    writer.add_row({"fog", sum_bytes(fog_totals)});
    writer.add_row({"edge", sum_bytes(edge_totals)});
  }
  return writer;
}

nlohmann::json make_delivery_query(const FleetOptions& options) {
  nlohmann::json query{{"action", options.grouping == "match" ? "match_deliveries" : "deliveries"},
                       {"period", options.period}};
  if (!options.match) return query;
  if (options.grouping == "match") throw std::invalid_argument("--match excludes --by match");
  if (options.match != unknown_name &&
      !std::regex_match(*options.match, std::regex{R"([\w.@:,-]{1,200})"})) {
    throw std::invalid_argument(
        fmt::format("--match \"{}\" is invalid: expected a name from --by match",
                    make_printable(*options.match)));
  }
  query["match"] = options.match == unknown_name ? "" : *options.match;
  return query;
}

// The earliest history time of each site's server with `role`, at the origins that answer.
fleet::SiteTimes read_witnessed_times_s(const admin::OperatorConfig& config, Role role) {
  std::vector<admin::AdminEndpoint> origins = config.endpoints;
  std::erase_if(origins, [](const auto& endpoint) { return endpoint.name.role != Role::origin; });
  fleet::SiteTimes times_s;
  std::ignore = admin::send_query(
      origins, config.read_control_secret(), {{"action", "history_times"}}, admin_request_timeout,
      [&](const admin::AdminEndpoint&, const nlohmann::json& document) {
        for (const auto& [site_id, time_s] :
             document.at(std::string{get_role_name(role)}).get<fleet::SiteTimes>()) {
          std::int64_t& earliest_time_s = times_s.try_emplace(site_id, time_s).first->second;
          earliest_time_s = std::min(earliest_time_s, time_s);
        }
      });
  return times_s;
}

// Names each server or file that `totals` lacks on standard error, and returns their number.
std::size_t read_deliveries(const FleetOptions& options, Role role, nlohmann::json query,
                            fleet::DeliveryTotals& totals) {
  const admin::OperatorConfig config = read_config(options);
  std::set<std::uint32_t> excluded_ids;
  for (const std::uint64_t id : parse_id_ranges(options.excluded_sites)) {
    if (id > UINT32_MAX)
      throw std::invalid_argument(fmt::format("--exclude-site {} is no site id", id));
    excluded_ids.insert(static_cast<std::uint32_t>(id));
  }
  fleet::DeliveryExport files{std::move(excluded_ids)};
  std::size_t failure_count = read_documents(
      config, role, query, [&](const admin::AdminEndpoint& endpoint, const nlohmann::json& answer) {
        files.add_answer(endpoint.name.id, answer);
      });
  totals = files.sum_files([&](std::uint32_t site_id, const std::string& paths) {
    query["paths"] = paths;
    std::optional<nlohmann::json> answer;
    const auto endpoint =
        std::ranges::find(config.endpoints, ServerName{role, site_id}, &admin::AdminEndpoint::name);
    failure_count += print_failures(admin::send_query(
        {*endpoint}, config.read_control_secret(), query, document_timeout,
        [&](const admin::AdminEndpoint&, const nlohmann::json& document) { answer = document; }));
    return answer;
  });
  std::vector<std::string> gaps = files.list_gaps(role == Role::scheduler);
  std::ranges::move(files.list_lost_sites(admin::find_removal_times_s(admin::fetch_statuses(
                                              config.endpoints, admin_request_timeout)),
                                          options.period),
                    std::back_inserter(gaps));
  std::ranges::move(files.list_lost_disks(read_witnessed_times_s(config, role), options.period),
                    std::back_inserter(gaps));
  for (const std::string& gap : gaps)
    fmt::print(stderr, "fogrelay: {}: {}\n", get_role_name(role), gap);
  return failure_count + gaps.size();
}

int export_deliveries(const FleetOptions& options) {
  fleet::validate_period(options.period);
  if (options.grouping != "box" && options.id_range != FleetOptions{}.id_range) {
    throw std::invalid_argument("--node-ids needs --by box");
  }
  const nlohmann::json query = make_delivery_query(options);
  std::size_t failure_count = 0;
  const auto read_totals = [&](Role role, bool is_needed) {
    fleet::DeliveryTotals totals;
    if (is_needed) failure_count += read_deliveries(options, role, query, totals);
    return totals;
  };
  const fleet::DeliveryTotals fog_totals = read_totals(Role::scheduler, options.grouping != "edge");
  const fleet::DeliveryTotals edge_totals =
      read_totals(Role::edge, options.grouping != "box" && options.grouping != "isp");
  if (failure_count > 0 && !options.allows_partial) {
    throw std::runtime_error("the totals would be incomplete; --allow-partial writes them anyway");
  }
  if (options.match && fog_totals.empty() && edge_totals.empty()) {
    throw std::runtime_error(
        fmt::format("--match {} has no deliveries in --period {}; --by match lists the matches",
                    *options.match, options.period));
  }
  write_csv_output(options.output_path, tabulate_deliveries(options, fog_totals, edge_totals));
  return failure_count == 0 ? 0 : 1;
}

}  // namespace

void add_fleet_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<FleetOptions>();
  CLI::App* command = app.add_subcommand(
      "fleet",
      "Show the boxes and what they have delivered; exit with 1 if a server does not answer");
  add_operator_config_option(*command, options->config_path);
  command->require_subcommand(1);
  const auto add_action = [&](const char* name, const char* help,
                              int (*run_action)(const FleetOptions&)) {
    return command->add_subcommand(name, help)
        ->fallthrough()
        ->callback([options, run_action, &exit_code] { exit_code = run_action(*options); });
  };
  add_action("summary", "Count the boxes by version and state", print_summary);
  CLI::App* list = add_action("list", "Write each box's version and state as CSV", list_boxes);
  CLI::App* deliveries =
      add_action("export", "Write the bytes delivered to players as CSV", export_deliveries);
  for (CLI::App* action : {list, deliveries}) {
    add_csv_output_option(*action, options->output_path);
    action->add_option("--node-ids", options->id_range, "Only this id, or a range such as 1-500000")
        ->type_name("RANGE");
  }
  deliveries->add_option("--by", options->grouping, "One row for each")
      ->check(CLI::IsMember({"source", "isp", "box", "edge", "match"}))
      ->capture_default_str();
  deliveries
      ->add_option("--period", options->period, "A month or a day in UTC; default: this month")
      ->type_name("YYYY-MM[-DD]");
  deliveries->add_option("--match", options->match, "Only this match, as `--by match` names it")
      ->type_name("NAME");
  deliveries->add_flag("--allow-partial", options->allows_partial,
                       "Write the totals although they are incomplete");
  deliveries
      ->add_option("--exclude-site", options->excluded_sites,
                   "Omit all that this site has recorded or passed on, such as a stolen one")
      ->type_name("ID");
}

}  // namespace fogrelay::cli
