#include "apps/server/program_keeper.h"

#include <spdlog/spdlog.h>

#include <boost/lexical_cast.hpp>
#include <sstream>
#include <utility>

#include "drivers/posix/text_file.h"

namespace fogrelay::server {

ProgramKeeper::ProgramKeeper(const std::filesystem::path& state_directory, std::size_t track_index,
                             TrackId track_id)
    : path_(state_directory / fmt::format("input_program_{}", track_id.value)),
      track_index_(track_index),
      track_id_(track_id) {
  if (!std::filesystem::exists(path_)) return;
  try {
    std::istringstream text{posix::read_secret_file(path_)};
    for (std::string word; text >> word;) {
      program_numbers_.push_back(boost::lexical_cast<std::uint16_t>(word));
    }
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}, which has no readable program number: {}", path_.string(),
                 error.what());
  }
}

void ProgramKeeper::exchange_choices(ingest::Ingest& ingest, origin::Origin& origin,
                                     StateFileWriter& writer) {
  // A choice is adopted once, because this origin's input may lack that program.
  if (const auto numbers = origin.get_peer_programs(track_id_);
      !numbers.empty() && std::exchange(peer_program_numbers_, numbers) != numbers) {
    ingest.set_chosen_programs(track_index_, numbers);
  }
  const std::vector<std::uint16_t> numbers = ingest.get_chosen_programs(track_index_);
  if (!numbers.empty()) origin.set_input_programs(track_id_, numbers);
  if (std::exchange(program_numbers_, numbers) == numbers) return;
  std::optional<std::string> text;  // Without numbers, input_program has replaced the choice.
  if (!numbers.empty()) text = fmt::format("{}\n", fmt::join(numbers, " "));
  writer.replace_file(path_,
                      {text, posix::FileAccess::everyone, "a restart may select another program"});
}

}  // namespace fogrelay::server
