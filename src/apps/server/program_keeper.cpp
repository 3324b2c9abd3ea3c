#include "apps/server/program_keeper.h"

#include <spdlog/spdlog.h>

#include <boost/lexical_cast.hpp>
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
    program_number_ = boost::lexical_cast<std::uint16_t>(posix::read_secret_file(path_));
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}, which has no readable program number: {}", path_.string(),
                 error.what());
  }
}

void ProgramKeeper::exchange_choices(ingest::Ingest& ingest, origin::Origin& origin) {
  // A choice is adopted once, because this origin's input may lack that program.
  if (const auto number = origin.find_peer_program(track_id_);
      number && std::exchange(peer_program_number_, number) != number) {
    ingest.set_chosen_program(track_index_, *number);
  }
  const std::optional<std::uint16_t> number = ingest.get_chosen_program(track_index_);
  if (number) origin.set_input_program(track_id_, *number);
  if (std::exchange(program_number_, number) != number) store_program_number();
}

void ProgramKeeper::store_program_number() {
  try {
    if (!program_number_) {  // input_program has replaced the choice.
      std::filesystem::remove(path_);
      return;
    }
    posix::write_text_file(path_, fmt::format("{}\n", *program_number_),
                           posix::FileAccess::everyone);
  } catch (const std::system_error& error) {
    spdlog::error("a restart may select another program: {}", error.what());
  }
}

}  // namespace fogrelay::server
