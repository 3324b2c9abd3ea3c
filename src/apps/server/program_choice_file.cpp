#include "apps/server/program_choice_file.h"

#include <spdlog/spdlog.h>

#include "apps/server/state_file_writer.h"
#include "base/key_text.h"
#include "control/json_parser.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::server {
namespace {

constexpr std::size_t max_file_size = 1 << 20;

edge::ProgramChoices parse_choices(const nlohmann::json& rows) {
  edge::ProgramChoices choices;
  for (const nlohmann::json& row : rows)
    choices[TrackId{row.at(0)}] = {row.at(1), row.at(2), Bitrate{row.at(3)}};
  return choices;
}

nlohmann::json format_choices(const edge::ProgramChoices& choices) {
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [track_id, choice] : choices) {
    rows.push_back({track_id.value, choice.program_numbers, choice.stream_name,
                    choice.mean_rate.bits_per_second});
  }
  return rows;
}

}  // namespace

void persist_program_choices(edge::EdgeConfig& config, const std::filesystem::path& path) {
  // A reused machine must not report another cluster's choice.
  const std::string cluster_text =
      format_key(config.keys->get_generations().front().certificate.server_public_key);
  try {
    if (exists(path)) {
      const nlohmann::json document = parse_json(posix::read_text_file(path, max_file_size));
      if (document.at("cluster") == cluster_text)
        config.program_choices = parse_choices(document.at("tracks"));
    }
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}: {}", path.string(), error.what());
  }
  config.save_program_choices = [path, cluster_text, writer = std::make_shared<StateFileWriter>()](
                                    const edge::ProgramChoices& choices) {
    const nlohmann::json document{{"cluster", cluster_text}, {"tracks", format_choices(choices)}};
    writer->replace_file(path, {document.dump(), posix::FileAccess::owner_only,
                                "cannot save the origin's choice of programs"});
  };
}

}  // namespace fogrelay::server
