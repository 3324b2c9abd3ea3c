// An edge's journal of viewer totals, its state file, and the reports of a modified player.
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <fstream>

#include "apps/server/viewer_state_file.h"
#include "apps/sessions/viewer_meter.h"

namespace {

using namespace fogrelay;

void read_files(std::string_view text) {
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("viewer-fuzzer-" + std::to_string(getpid()));
  std::filesystem::create_directories(directory);
  for (const char* name : {"journal", "state.json"}) std::ofstream{directory / name} << text;
  sessions::ViewerLog log{directory, 2h};
  log.read_journal(server::read_viewer_state(directory, 100).counts);
  std::ignore = log.read_summary({"main", 0, 100});
  std::filesystem::remove_all(directory);
}

void add_reports(std::string_view bytes) {
  sessions::ViewerMeter meter{[](const Address&) { return std::string_view{}; }};
  TimePoint now;
  for (std::array<std::uint32_t, 8> words{}; bytes.size() >= sizeof(words);
       bytes.remove_prefix(sizeof(words))) {
    std::memcpy(words.data(), bytes.data(), sizeof(words));
    const PlayerUpdate update{
        .is_home = (words[0] & 1) != 0,
        .is_leaving = (words[0] & 2) != 0,
        .session_age = 1s,
        .report = PlaybackReport{.accepted = {words[1], words[2], words[0], words[3]},
                                 .offered = {words[3], words[4], words[2], words[1]},
                                 .delay_ranks = std::uint64_t{words[5]} << 32 | words[6],
                                 .playing_age_s = words[7],
                                 .presence = static_cast<ViewerPresence>(words[0] >> 2 & 3)}};
    now += 100ms * (words[0] >> 24);
    meter.advance_time(now);
    meter.add_sample(now, {.update = update, .status = {.is_admitted = (words[0] & 16) != 0}});
    meter.take_increases();
    for (const auto& [group, figures] : meter.get_groups()) {
      if (figures.totals.played_count < 0 || figures.totals.skipped_count < 0 ||
          std::ranges::max(figures.viewer_counts) > 1)
        std::abort();
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input{reinterpret_cast<const char*>(data), size};
  input.starts_with('{') ? read_files(input) : add_reports(input);
  return 0;
}
