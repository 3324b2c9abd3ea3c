// `fogrelay enrol`: issues enrolment codes, and runs the service at which boxes use them.
#include <spdlog/spdlog.h>

#include "apps/cli/commands.h"
#include "apps/cli/csv_output.h"
#include "apps/config/config_flags.h"
#include "apps/fleet/enrolment_server.h"
#include "apps/launcher/key_directory.h"
#include "control/controls.h"
#include "drivers/posix/service.h"

namespace fogrelay::cli {
namespace {

constexpr std::uint64_t max_issue_count = 10'000'000;
constexpr Duration reload_interval = 1s;

struct IssueOptions {
  std::filesystem::path key_directory;
  std::filesystem::path output_path;
  std::string id_range;
};

void issue_codes(const IssueOptions& options) {
  const auto [first_id, last_id] = parse_id_range(options.id_range);
  if (first_id == 0 || last_id > INT64_MAX || last_id - first_id >= max_issue_count) {
    throw std::invalid_argument(
        fmt::format("--node-ids {} is invalid: expected at most {} ids from 1 to {}",
                    options.id_range, max_issue_count, INT64_MAX));
  }
  const Key256 secret =
      launcher::read_key_file(options.key_directory / launcher::enrolment_secret_file_name);
  fleet::CsvWriter writer;
  writer.add_row({"node_id", "enrolment_code"});
  for (std::uint64_t node_id = first_id; node_id <= last_id; ++node_id) {
    writer.add_row({fleet::format_id_cell(node_id), config::issue_enrolment_code(secret, node_id)});
  }
  write_csv_output(options.output_path, std::move(writer));
}

void serve_enrolments(const std::function<fleet::EnrolmentConfig()>& read_config) {
  posix::block_stop_signals();
  fleet::EnrolmentServer server{read_config()};
  spdlog::info("ready at http://{}", format_address(server.get_address()));
  posix::notify_supervisor();
  std::string logged_error;
  while (!posix::wait_for_stop_signal(reload_interval)) {
    try {
      if (server.replace_config(read_config())) spdlog::info("serving the changed files");
      logged_error.clear();
    } catch (const std::exception& error) {
      if (std::exchange(logged_error, error.what()) == error.what()) continue;
      spdlog::error("{}; the previous files stay in use", logged_error);
    }
  }
}

}  // namespace

void add_enrol_command(CLI::App& app, int& /*exit_code*/) {
  CLI::App* command = app.add_subcommand("enrol", "Enrol fog nodes with one URL and one code each");
  command->require_subcommand(1);

  const auto options = std::make_shared<IssueOptions>();
  CLI::App* issue =
      command->add_subcommand("issue", "Write the codes of a range of node ids as CSV");
  issue->add_option("--key-dir", options->key_directory, "Directory from `fogrelay keygen`")
      ->required()
      ->type_name("DIR");
  issue->add_option("--node-ids", options->id_range, "An id, or a range such as 1-1200000")
      ->required()
      ->type_name("RANGE");
  add_csv_output_option(*issue, options->output_path);
  issue->callback([options] { issue_codes(*options); });

  CLI::App* serve =
      command->add_subcommand("serve", "Give each box its token and the signed cluster file");
  serve->callback([flags = std::make_shared<config::ConfigFlags>(*serve),
                   check = config::add_check_flag(*serve)] {
    const auto read_config = [&] {
      return fleet::read_enrolment_config(flags->read_config(), flags->get_setting_assignments());
    };
    if (*check) return static_cast<void>(read_config());
    serve_enrolments(read_config);
  });
}

}  // namespace fogrelay::cli
