#include "apps/dashboard/match_history.h"

#include <gmock/gmock.h>

namespace fogrelay::dashboard {
namespace {

using admin::Problem;
using nlohmann::json;
using enum admin::ProblemSeverity;

Problem create_stall(std::uint32_t site_id, double viewer_count) {
  return {critical,     "playing", "Stalled at site " + std::to_string(site_id), "", {site_id},
          viewer_count, "Stalled"};
}

TEST(MatchHistoryTest, AnIncidentHasItsTimesAllSitesAndTheMostViewers) {
  MatchHistory history;
  history.add_poll(100, json::object(), {});
  history.add_poll(101, json::object(), {create_stall(3, 40)});
  history.add_poll(102, json::object(), {});
  history.add_poll(103, json::object(), {create_stall(1, 7)});
  EXPECT_EQ(history.create_document()["incidents"][0]["is_open"], true);
  EXPECT_TRUE(history.add_poll(104, json::object(), {}));
  history.add_poll(200, json::object(), {create_stall(2, 1)});
  const json incidents = history.create_document()["incidents"];
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(incidents[0], json::parse(R"({"kind": "Stalled", "severity": "critical",
      "first_title": "Stalled at site 3",
      "start_time_s": 101, "last_time_s": 103, "end_time_s": 104, "is_open": false,
      "sites": [1, 3], "viewers": 40})"));
}

TEST(MatchHistoryTest, ACriticalPeriodWithinALastingWarningHasItsOwnTimes) {
  MatchHistory history;
  for (int time_s = 100; time_s < 160; ++time_s) {
    Problem problem = create_stall(0, 1);
    problem.severity = time_s >= 130 && time_s < 135 ? critical : warning;
    history.add_poll(time_s, json::object(), {problem});
  }
  ASSERT_EQ(std::ranges::count(history.get_incidents(), true, &Incident::is_critical), 1);
  const Incident& incident =
      *std::ranges::find(history.get_incidents(), true, &Incident::is_critical);
  EXPECT_EQ(incident.start_time_s, 130);
  EXPECT_EQ(incident.end_time_s, 135);
}

TEST(MatchHistoryTest, AServerThatFailsDuringAnothersDrainHasItsOwnIncident) {
  MatchHistory history;
  for (int time_s = 100; time_s < 160; ++time_s) {
    Problem problem{.severity = warning,
                    .title = "Site 0 is not ready",
                    .general_title = "Not ready",
                    .servers = {{{Role::edge, 0}, 4}}};
    if (time_s > 100) problem.servers[{Role::scheduler, 0}];
    if (time_s >= 130 && time_s < 140) problem.servers[{Role::edge, 2}] = 7;
    history.add_poll(time_s, json::object(), {problem});
  }
  const json incidents = history.create_document()["incidents"];
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(incidents[0]["sites"], json::array({0}));
  EXPECT_EQ(incidents[0]["viewers"], 4);
  EXPECT_EQ(incidents[1], json::parse(R"({"kind": "Not ready", "severity": "warning",
      "first_title": "Not ready: edge 2", "start_time_s": 130, "last_time_s": 139,
      "end_time_s": 140, "is_open": false, "sites": [2], "viewers": 7})"));
}

TEST(MatchHistoryTest, DatesAnIncidentByTheFirstPollThatKnowsItsAge) {
  MatchHistory history;
  Problem problem = create_stall(3, 40);
  history.add_poll(104, json::object(), {problem});
  problem.elapsed_s = 6;
  EXPECT_TRUE(history.add_poll(106, json::object(), {problem}));
  history.add_poll(109, json::object(), {});
  problem.elapsed_s = 50;
  history.add_poll(120, json::object(), {problem});
  EXPECT_EQ(history.get_incidents().at(0).start_time_s, 100);
  EXPECT_EQ(history.get_incidents().at(1).start_time_s, 109);  // The two must not overlap.
}

TEST(MatchHistoryTest, ASampleHasTheWorstValuesOfItsInterval) {
  MatchHistory history;
  history.add_poll(100, {{"playing", 30}, {"waiting", 1}}, {});
  history.add_poll(104, {{"playing", 0}, {"waiting", 9}}, {});
  history.add_poll(109, {{"playing", 30}, {"waiting", nullptr}}, {});
  history.add_poll(110, {{"playing", 31}}, {});
  const json samples = history.create_document()["samples"];
  ASSERT_EQ(samples.size(), 2);
  EXPECT_EQ(samples[0]["playing"], 0);
  EXPECT_EQ(samples[0]["waiting"], 9);
  EXPECT_EQ(samples[1]["playing"], 31);
}

TEST(MatchHistoryTest, InventsNoEndForAnIncidentThatWasOpenAtARestart) {
  MatchHistory history;
  history.add_poll(100, {{"playing", 5}}, {create_stall(0, 5)});
  MatchHistory restored{history.create_document()};
  restored.add_poll(400, json::object(), {});
  restored.add_poll(401, json::object(), {});
  const json document = restored.create_document();
  EXPECT_EQ(document["incidents"][0]["end_time_s"], nullptr);
  EXPECT_EQ(document["incidents"][0]["is_open"], false);
  EXPECT_EQ(document["samples"][0]["playing"], 5);
}

TEST(MatchHistoryTest, WarningsDisplaceNoCriticalIncidentAndOldEntriesExpire) {
  MatchHistory history;
  history.add_poll(0, json::object(), {create_stall(0, 5)});
  for (int index = 1; index < 600; ++index)
    history.add_poll(index, json::object(), {{warning, "fog", std::to_string(index)}});
  EXPECT_EQ(history.create_document()["incidents"].size(), MatchHistory::max_incident_count);
  EXPECT_EQ(history.create_document()["incidents"][0]["kind"], "Stalled");
  history.add_poll(700 + MatchHistory::retention_s, json::object(), {});
  EXPECT_THAT(history.create_document()["incidents"], testing::IsEmpty());
  EXPECT_EQ(history.create_document()["samples"].size(), 1);
}

}  // namespace
}  // namespace fogrelay::dashboard
