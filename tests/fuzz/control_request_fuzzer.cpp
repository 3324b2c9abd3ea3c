// Fuzzes the parsers of control requests, and of the statuses and controls that servers send.
#include <cstdlib>

#include "apps/admin/server_status.h"
#include "base/bytes.h"
#include "control/control_state.h"
#include "control/json_parser.h"

namespace {

// Whatever parses must survive a round trip.
template <typename Value>
void check_round_trip(std::string_view text) {
  nlohmann::json json;
  try {
    json = fogrelay::parse_json(text).get<Value>();
  } catch (const std::exception&) {
    return;
  }
  if (nlohmann::json(json.get<Value>()) != json) std::abort();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text = fogrelay::to_string_view({data, size});
  check_round_trip<fogrelay::ControlRequest>(text);
  check_round_trip<fogrelay::admin::ServerStatus>(text);
  check_round_trip<fogrelay::ControlState>(text);
  return 0;
}
