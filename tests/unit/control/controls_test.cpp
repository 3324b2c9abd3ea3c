#include "control/controls.h"

#include <gmock/gmock.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace fogrelay::inline control {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(ControlsTest, EachResetUndoesItsControl) {
  const std::vector<std::pair<ControlRequest, ControlRequest>> pairs{
      {{ControlAction::freeze_joins}, {ControlAction::resume_joins}},
      {{.action = ControlAction::set_reserve, .fraction = 0}, {ControlAction::reset_reserve}},
      {{.action = ControlAction::set_rate, .contract = {{2'000'000}, Bitrate{3'000'000}}},
       {ControlAction::reset_rate}},
      {{.action = ControlAction::set_rate, .contract = {{2'000'000}, {}, 150'000}, .track_id = 3},
       {.action = ControlAction::reset_rate, .track_id = 3}},
      {{.action = ControlAction::exclude_sites, .ids = {3, 4}},
       {.action = ControlAction::include_sites, .ids = {3, 4, 5}}},
      {{.action = ControlAction::revoke_nodes, .ids = {UINT64_MAX}},
       {.action = ControlAction::restore_nodes, .ids = {UINT64_MAX}}},
      {{.action = ControlAction::set_overflow_url,
        .url = "https://[2001:db8::1]:8443/a.m3u8?b=%20"},
       {ControlAction::reset_overflow_url}},
      {{.action = ControlAction::set_overflow_url, .url = ""}, {ControlAction::reset_overflow_url}},
      {{.action = ControlAction::set_expected_viewers, .viewer_count = 12'000'000},
       {ControlAction::reset_expected_viewers}},
      {{ControlAction::set_expected_viewers}, {ControlAction::reset_expected_viewers}},
      {{.action = ControlAction::set_rollout, .fraction = 0}, {ControlAction::reset_rollout}},
      {{ControlAction::start_drain}, {ControlAction::cancel_drain}}};
  for (const auto& [request, reset] : pairs) {
    SCOPED_TRACE(get_action_name(request.action));
    const Controls controls = apply_request({}, request);
    EXPECT_NE(controls, Controls{});
    EXPECT_EQ(apply_request(controls, request), controls);
    EXPECT_EQ(apply_request(controls, reset), Controls{});
    EXPECT_EQ(nlohmann::json(controls).get<Controls>(), controls);
    EXPECT_EQ(nlohmann::json(request).get<ControlRequest>(), request);
  }
}

TEST(ControlsTest, RejectsArgumentsOutOfRangeAndNamesThem) {
  const std::vector<std::pair<ControlRequest, std::string>> cases{
      {{.action = ControlAction::set_reserve, .fraction = 5}, "reserve 5"},
      {{.action = ControlAction::set_reserve, .fraction = std::nan("")}, "reserve nan"},
      {{.action = ControlAction::set_rate, .contract = {{4'000}, Bitrate{4'000}}},
       "mean rate 4 kbps"},
      {{.action = ControlAction::set_rate, .contract = {{4'000'000}, Bitrate{3'000'000}}},
       "peak rate 3000"},
      {{.action = ControlAction::set_rate, .contract = {{4'000'000}, {}, 375}}, "buffer 3 kbit"},
      {{.action = ControlAction::set_expected_viewers, .viewer_count = 1ULL << 32},
       "viewer count 4294967296"},
      {{.action = ControlAction::exclude_sites, .ids = {1ULL << 32}}, "site id 4294967296"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { return apply_request({}, entry.first); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(entry.second)));
  }
}

TEST(ControlsTest, RejectsAnOverflowUrlThatIsNoHttpUrl) {
  for (const std::string& url : std::vector<std::string>{
           "javascript:alert(1)", "cdn.example/live.m3u8", "https://", "https:///live.m3u8",
           "https://cdn.example/a b", "https://cdn.example/\r\nSet-Cookie: a",
           "https://user:secret@cdn.example/", "https://cdn.example/" + std::string(500, 'a')}) {
    EXPECT_THAT(
        [&] { return apply_request({}, {.action = ControlAction::set_overflow_url, .url = url}); },
        ThrowsMessage<std::invalid_argument>(HasSubstr("overflow URL")))
        << url;
  }
}

TEST(ControlsTest, BoundsTheIdsAcrossRequests) {
  const Controls full = apply_request(
      {}, {.action = ControlAction::revoke_nodes, .ids = parse_id_ranges({"1-10000"})});
  EXPECT_THAT(
      [&] { return apply_request(full, {.action = ControlAction::revoke_nodes, .ids = {0}}); },
      ThrowsMessage<std::invalid_argument>(HasSubstr("10001 ids")));
}

TEST(ControlsTest, ParsesIdsAndRanges) {
  EXPECT_THAT(parse_id_ranges({"7", "2-4", "3", "18446744073709551615"}),
              ElementsAre(2, 3, 4, 7, UINT64_MAX));
  for (const char* text : {"", "-1", "4-2", "1-", "1.5", "x", "0-18446744073709551615"}) {
    EXPECT_THROW(static_cast<void>(parse_id_ranges({text})), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace fogrelay::inline control
