#include "apps/admin/match_controls.h"

#include <gmock/gmock.h>

#include "apps/admin/match_summary.h"

namespace fogrelay::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using enum ControlAction;

class MatchControlsTest : public testing::Test {
 protected:
  [[nodiscard]] std::vector<ServerReply> make_replies() const {
    return {{.status = origin}, {.status = edges[0]}, {.status = edges[1]}};
  }
  [[nodiscard]] std::vector<ControlAction> plan_actions(ControlAction action,
                                                        const std::string& stream_name) const {
    std::vector<ControlAction> actions;
    for (const ControlRequest& request :
         plan_match_control({.action = action, .stream_name = stream_name}, make_replies())) {
      actions.push_back(request.action);
    }
    return actions;
  }
  [[nodiscard]] std::string plan_switch(const std::vector<EncoderStatus>& encoders,
                                        const std::string& address = "") {
    origin.tracks[0].encoders = encoders;
    return plan_match_control(
               {.action = switch_encoder, .stream_name = "final", .encoder = address},
               make_replies())
        .at(0)
        .encoder;
  }

  ServerStatus origin{.name = {Role::origin, 0}, .tracks = {{0, "final"}, {1, "derby"}}};
  std::vector<ServerStatus> edges{{.name = {Role::edge, 0}}, {.name = {Role::edge, 1}}};
};

TEST_F(MatchControlsTest, FleetIdlesOnlyOnceTheEndOfEveryMatchIsCommitted) {
  origin.controls.matches.end_match("derby");
  for (ServerStatus& edge : edges) edge.controls.matches.end_match("derby");
  EXPECT_THAT(plan_actions(end_match, "final"), ElementsAre(end_match));
  EXPECT_THAT(format_match_summary(summarize_matches(make_replies())),
              HasSubstr("derby: end pending"));
  origin.committed_matches.end_match("derby");
  EXPECT_THAT(plan_actions(end_match, "final"), ElementsAre(end_match, idle_fleet));
  EXPECT_THAT(plan_actions(start_match, "derby"), ElementsAre(start_match, wake_fleet));
  EXPECT_THAT([&] { return plan_actions(idle_fleet, ""); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("final has not ended")));
  origin.controls.matches.start_match("derby");
  EXPECT_THAT(plan_actions(end_match, "final"), ElementsAre(end_match));
  EXPECT_THAT(format_match_summary(summarize_matches(make_replies())),
              HasSubstr("derby: start pending"));
}

TEST_F(MatchControlsTest, EdgesReportTheStateWhileNoOriginAnswers) {
  const auto format_edge_summary = [&] {
    return format_match_summary(summarize_matches({{.status = edges[0]}, {.status = edges[1]}}));
  };
  for (ServerStatus& edge : edges) edge.controls.matches.end_match("derby");
  EXPECT_THAT(format_edge_summary(), HasSubstr("derby: end pending"));
  for (ServerStatus& edge : edges) edge.committed_matches.end_match("derby");
  EXPECT_THAT(format_edge_summary(), HasSubstr("derby: ended"));
}

TEST_F(MatchControlsTest, RejectsAnOmittedOrUnknownStream) {
  for (const char* name : {"", "finale"}) {
    EXPECT_THAT([&] { return plan_actions(end_match, name); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("the streams derby, final")));
  }
}

TEST_F(MatchControlsTest, NamesTheBackupWithItsPortOnlyIfItSharesItsHost) {
  const EncoderStatus primary{"192.0.2.7:1", true, true};
  EXPECT_EQ(plan_switch({primary, {"[2001:db8::8]:2", false, true}}), "2001:db8::8");
  EXPECT_EQ(plan_switch({primary, {"192.0.2.7:2", false, true}}), "192.0.2.7:2");
  EXPECT_EQ(plan_switch({primary, {"192.0.2.8:2", false, true}}, "192.0.2.7:1"), "192.0.2.7");
  EXPECT_THAT(
      [&] {
        return plan_switch({primary, {"192.0.2.8:2", false, false}});
      },
      ThrowsMessage<std::invalid_argument>(HasSubstr("backup 192.0.2.8:2 (no video)")));
  EXPECT_THROW(std::ignore = plan_switch({primary}, "192.0.2.9"), std::invalid_argument);
}

TEST_F(MatchControlsTest, RepeatedSwitchKeepsThePreferredEncoderWhileThatSends) {
  origin.controls.preferred_encoders["final"] = "192.0.2.8";
  EXPECT_EQ(plan_switch({{"192.0.2.7:1", false, true}, {"192.0.2.8:2", true, true}}), "192.0.2.8");
  EXPECT_EQ(plan_switch({{"192.0.2.7:1", false, true}, {"192.0.2.8:2", true, true}}, "192.0.2.7"),
            "192.0.2.7");
  EXPECT_EQ(plan_switch({{"192.0.2.7:1", true, true}, {"192.0.2.9:2", false, true}}), "192.0.2.9");
}

TEST_F(MatchControlsTest, FleetDoesNotIdleWhileTheMatchesAreUnknown) {
  EXPECT_THAT([&] { return plan_match_control({.action = idle_fleet}, {{.status = edges[0]}}); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("a match may be running")));
}

TEST_F(MatchControlsTest, FindsAMatchThatStartedWhileTheFleetWasIdled) {
  const ServerReply scheduler{
      .status = ServerStatus{.name = {Role::scheduler, 0}, .controls = {.is_fleet_idle = true}}};
  for (const char* name : {"derby", "final"}) origin.committed_matches.end_match(name);
  EXPECT_FALSE(is_fleet_idle_during_match({{.status = origin}, {.status = edges[0]}, scheduler}));
  origin.controls.matches.set_serial("final", 2);
  EXPECT_TRUE(is_fleet_idle_during_match({{.status = origin}, {.status = edges[0]}, scheduler}));
}

TEST_F(MatchControlsTest, FleetStateIsUnknownWithoutSchedulers) {
  EXPECT_EQ(format_match_summary(summarize_matches({{.status = origin}})),
            "Match     derby: started\nMatch     final: started\nFleet     unknown\n");
}

}  // namespace
}  // namespace fogrelay::admin
