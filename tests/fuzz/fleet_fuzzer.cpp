// Fuzzes the parsers of check-ins, enrolment codes, enrolments, updates, delivery files and copy
// times.
#include <cstdlib>
#include <tuple>

#include "apps/config/enrolment.h"
#include "apps/config/update_manifest.h"
#include "apps/fleet/copy_times.h"
#include "apps/fleet/delivery_directory.h"
#include "control/json_parser.h"
#include "transport/check_in.h"

namespace {

void check_copy_times(std::string_view text) {
  using namespace fogrelay;
  fleet::StoredCopyTimes times;
  try {
    times = fleet::parse_copy_times(parse_json(text));
  } catch (const std::exception&) {
    return;
  }
  const nlohmann::json json{{"start_time_s", times.start_time_s}, {"times_s", times.times_s}};
  if (fleet::parse_copy_times(parse_json(json.dump())).times_s != times.times_s) std::abort();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  const std::string_view text = to_string_view({data, size});
  if (const std::optional<CheckIn> check_in = parse_check_in({data, size})) {
    const Bytes packet = write_check_in(*check_in, "token");
    if (!parse_check_in(packet) || !verify_check_in(packet, "token")) std::abort();
  }
  if (open_check_in_reply({data, size}, "token", {}) || config::open_enrolment({}, text))
    std::abort();
  std::ignore = config::parse_enrolment_code(text);
  try {
    std::ignore = config::get_program_architecture(text);
  } catch (const std::runtime_error&) {
    try {
      std::ignore = config::open_update_manifest(text, {});
      std::abort();
    } catch (const std::runtime_error& error) {
      if (!std::string_view{error.what()}.starts_with("the manifest")) std::abort();
    }
  }
  if (fleet::is_day_file_name(std::string{text}) &&
      text.find_first_of(std::string_view{"/\0", 2}) != std::string_view::npos) {
    std::abort();
  }
  check_copy_times(text);
  fleet::DayFile file;
  try {
    const nlohmann::json json = parse_json(text);
    if (json.is_object()) std::ignore = fleet::dump_json(json.get<fleet::DirectorySnapshot>());
    file = fleet::parse_day_file(json);
  } catch (const std::exception&) {
    return 0;
  }
  if (fleet::parse_day_file(parse_json(fleet::dump_json(fleet::format_day_file(file)))).totals !=
      file.totals)
    std::abort();
  return 0;
}
