// Fuzzes the parsers of control requests, and of the statuses and controls that servers send.
#include <cstdlib>

#include "apps/admin/server_status.h"
#include "base/bytes.h"
#include "control/json_parser.h"
#include "control/signed_controls.h"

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

// No input has a valid signature, so none may change the state.
void check_snapshot(std::string_view text) {
  static const fogrelay::ControlVerifier verifier{*fogrelay::make_key_ring({1}, {2}),
                                                  [](const std::string&) { return std::nullopt; }};
  fogrelay::SignedState own;
  try {
    own = fogrelay::merge_signed_snapshot({}, text, verifier).result;
  } catch (const std::exception&) {
    return;
  }
  if (own.state != fogrelay::ControlState{} || !own.entries.empty()) std::abort();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text = fogrelay::to_string_view({data, size});
  check_round_trip<fogrelay::ControlRequest>(text);
  check_round_trip<fogrelay::admin::ServerStatus>(text);
  check_round_trip<fogrelay::ControlState>(text);
  check_snapshot(text);
  return 0;
}
