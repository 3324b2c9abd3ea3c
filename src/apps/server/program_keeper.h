// Makes a track's program of a multiplex outlast a restart, and equal in all origins.
#pragma once

#include <filesystem>

#include "apps/server/state_file_writer.h"
#include "media/ingest/ingest.h"
#include "roles/origin/origin.h"

namespace fogrelay::server {

// An input alone cannot show whether a listed program is unused or has an outage, so only the first
// choice is made from it.
class ProgramKeeper {
 public:
  // Reads the stored choice. An unreadable file is logged and ignored.
  ProgramKeeper(const std::filesystem::path& state_directory, std::size_t track_index,
                TrackId track_id);

  [[nodiscard]] const std::vector<std::uint16_t>& get_program_numbers() const {
    return program_numbers_;
  }
  // Passes another origin's choice to `ingest`, and that of `ingest` to `origin` and the file. Call
  // it several times a second.
  void exchange_choices(ingest::Ingest& ingest, origin::Origin& origin, StateFileWriter& writer);

 private:
  std::filesystem::path path_;
  std::size_t track_index_;
  TrackId track_id_;
  std::vector<std::uint16_t> program_numbers_;
  std::vector<std::uint16_t> peer_program_numbers_;
};

}  // namespace fogrelay::server
