#include "apps/admin/cluster_problems.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "apps/admin/kickoff_checks.h"

namespace fogrelay::admin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Starts as a faultless cluster of an active origin, a standby and 64 sites with 10 viewers each.
class ClusterProblemsTest : public testing::Test {
 protected:
  static constexpr std::uint32_t site_count = 64;

  ClusterProblemsTest() {
    for (const std::uint32_t id : {0, 1}) {
      add_server({Role::origin, id},
                 {{"origin_input_bytes_per_second", {5e5}}, {"origin_input_has_video", {1}}});
    }
    get_reply(Role::origin, 0).status->is_active = true;
    for (std::uint32_t id = 0; id < site_count; ++id) {
      add_server({Role::edge, id}, {{"edge_origin_current", {1}},
                                    {"edge_players_admitted", {10}},
                                    {"edge_player_delay_p99_seconds", {0.2}},
                                    {"edge_spare_bytes_per_second", {100}},
                                    {"edge_reserve_bytes_per_second", {50}}});
      replies.back().status->viewer_groups = {{"main", "native", {{"edge_viewers_playing", {10}}}}};
      add_server({Role::scheduler, id}, {{"scheduler_fog_nodes", {5}}});
    }
  }

  void add_server(ServerName name, decltype(ServerStatus::metrics) metrics) {
    replies.push_back(
        {{name}, ServerStatus{.name = name, .is_ready = true, .metrics = std::move(metrics)}});
  }
  ServerReply& get_reply(Role role, std::uint32_t id) {
    return *std::ranges::find(replies, ServerName{role, id},
                              [](const ServerReply& reply) { return reply.endpoint.name; });
  }
  void fail_server(Role role, std::uint32_t id) {
    get_reply(role, id) = {.endpoint = {{role, id}}, .error = "refused"};
  }
  void set_metric(Role role, std::uint32_t id, const std::string& name, double value) {
    get_reply(role, id).status->metrics[name].value = value;
  }
  void set_edge_metrics(const std::string& name, double value) {
    for (std::uint32_t id = 0; id < site_count; ++id) set_metric(Role::edge, id, name, value);
  }
  // Moves `count` viewers of the edge from playing to `state`.
  void move_viewers(std::uint32_t id, const std::string& state, double count) {
    Metrics& metrics = get_reply(Role::edge, id).status->viewer_groups.at(0).metrics;
    metrics["edge_viewers_playing"].value -= count;
    metrics["edge_viewers_" + state].value += count;
  }
  [[nodiscard]] ClusterSummary get_summary() const { return summarize_cluster(replies); }
  [[nodiscard]] std::vector<Problem> get_problems() const {
    return find_problems(replies, get_summary());
  }
  [[nodiscard]] std::vector<std::string> get_titles() const {
    std::vector<std::string> titles;
    for (const Problem& problem : get_problems()) titles.push_back(problem.title);
    return titles;
  }
  void expect_all_viewers_stalled() const {
    EXPECT_EQ(get_summary().playing_count, 0);
    EXPECT_EQ(get_summary().stalled_count, 640);
    EXPECT_EQ(get_summary().delay_p99_seconds, std::nullopt);
  }

  std::vector<ServerReply> replies;
};

TEST_F(ClusterProblemsTest, WarnsWhileAViewerWaits) {
  move_viewers(0, "waiting", 1);
  EXPECT_THAT(get_titles(), ElementsAre("New viewers wait"));
}

TEST_F(ClusterProblemsTest, LeasesOfAbsentPlayersAndEntriesOfQueuesAreNoViewers) {
  set_edge_metrics("edge_players_admitted", 25);
  set_edge_metrics("edge_players_waiting", 3);
  EXPECT_EQ(get_summary().playing_count, 640);
  EXPECT_EQ(get_summary().waiting_count, 0);
}

TEST_F(ClusterProblemsTest, CountsTheViewersOfOneStoppedStreamAsStalled) {
  get_reply(Role::edge, 3)
      .status->viewer_groups.push_back({"other", "native", {{"edge_viewers_stalled", {2}}}});
  EXPECT_EQ(get_summary().playing_count, 640);
  EXPECT_EQ(get_summary().stalled_count, 2);
  EXPECT_THAT(get_titles(), ElementsAre("Viewers are stalled at site 3"));
}

TEST_F(ClusterProblemsTest, OneStalledViewerCountsAndIsNoProblem) {
  move_viewers(3, "stalled", 1);
  EXPECT_EQ(get_summary().stalled_count, 1);
  EXPECT_THAT(get_titles(), IsEmpty());
}

TEST_F(ClusterProblemsTest, AnArrivingViewerCountsOnlyIfItsPreviousEdgeMayHaveFailed) {
  get_reply(Role::edge, 3).status->viewer_groups.at(0).metrics["edge_viewers_arriving"].value = 10;
  EXPECT_EQ(get_summary().playing_count, 640);
  fail_server(Role::edge, 4);
  EXPECT_EQ(get_summary().playing_count, 640);
}

TEST_F(ClusterProblemsTest, StoppedStreamNeedsNoReserve) {
  set_edge_metrics("edge_spare_bytes_per_second", 0);
  set_edge_metrics("edge_origin_current", 0);
  EXPECT_THAT(get_titles(), testing::Not(testing::Contains("Edge reserve too low")));
}

TEST_F(ClusterProblemsTest, ViewersOfATrackAreUnknownWithoutEdges) {
  get_reply(Role::origin, 0).status->tracks.emplace_back();
  EXPECT_THAT(describe_track(get_summary().tracks.at(0)), testing::EndsWith("; 0 viewers"));
  for (std::uint32_t id = 0; id < site_count; ++id) fail_server(Role::edge, id);
  EXPECT_THAT(describe_track(get_summary().tracks.at(0)), testing::EndsWith("; - viewers"));
}

TEST_F(ClusterProblemsTest, TheFogShareIsUnknownWithoutViewers) {
  set_metric(Role::edge, 0, "edge_player_fog_stripes", 20);
  EXPECT_EQ(get_summary().fog_share, 1);
  for (std::uint32_t id = 0; id < site_count; ++id) move_viewers(id, "waiting", 10);
  EXPECT_EQ(get_summary().fog_share, std::nullopt);
}

TEST_F(ClusterProblemsTest, NamesADeadPackagerAndIncompatiblePeers) {
  add_server({Role::packager, 0}, {});
  add_server({Role::packager, 1}, {});
  fail_server(Role::packager, 1);
  set_metric(Role::scheduler, 3, "scheduler_clients_incompatible", 1);
  EXPECT_THAT(get_titles(), ElementsAre("1 of 132 servers not ready: packager 1",
                                        "Incompatible peers at site 3"));
}

TEST_F(ClusterProblemsTest, EdgeThatAwaitsItsFirstReportIsNoProblem) {
  set_metric(Role::edge, 3, "edge_player_delay_p99_seconds", 0);
  EXPECT_THAT(get_titles(), IsEmpty());
  EXPECT_EQ(get_summary().playing_count, 640);
}

TEST_F(ClusterProblemsTest, ControlsThatDifferAreAProblemOnceTheyHaveHadTimeToSpread) {
  for (std::uint32_t id = 0; id < site_count; ++id) {
    ServerStatus& status = *get_reply(Role::edge, id).status;
    const std::uint32_t viewer_id = id == 3 || id == 4 ? 1 : 2;
    status.controls.revoked_viewer_ids = {viewer_id};
    status.recent_control_digests = {0, viewer_id};
  }
  EXPECT_THAT(get_titles(), IsEmpty());
  for (ServerReply& reply : replies) reply.status->recent_control_digests.erase(0);
  EXPECT_THAT(get_titles(), ElementsAre("Controls differ at edges 3-4"));
}

TEST_F(ClusterProblemsTest, EdgeThatMissedAWholeBreakHasOtherControls) {
  for (ServerReply& reply : replies) reply.status->controls.match_start_times["main"] = 4h;
  get_reply(Role::edge, 3).status->controls.match_start_times["main"] = 2h;
  EXPECT_THAT(get_titles(), ElementsAre("Controls differ at edge 3"));
}

TEST_F(ClusterProblemsTest, LastingDifferenceShowsWhileAnotherControlSpreads) {
  for (ServerReply& reply : replies) reply.status->recent_control_digests = {1, 2};
  get_reply(Role::edge, 3).status->controls.revoked_viewer_ids = {1};
  get_reply(Role::edge, 3).status->recent_control_digests = {1};
  EXPECT_THAT(get_titles(), IsEmpty());
  // It receives each new revocation, but lacks an earlier one.
  get_reply(Role::edge, 4).status->controls.revoked_viewer_ids = {7};
  get_reply(Role::edge, 4).status->recent_control_digests = {3, 4};
  EXPECT_THAT(get_titles(), ElementsAre("Controls differ at edge 4"));
  set_metric(Role::edge, 3, "controls_isolated", 1);
  EXPECT_THAT(get_titles(), ElementsAre("Controls differ at edges 3-4"));
}

TEST_F(ClusterProblemsTest, AbbreviatedRevocationsCompareLikeWholeOnes) {
  for (std::uint32_t id = 0; id < site_count; ++id) {
    ServerStatus& status = *get_reply(Role::edge, id).status;
    status.controls.revoked_node_ids = parse_id_ranges({"1-200", id == 5 ? "201" : "202"});
    if (id != 6) status.abbreviate_revocations();
  }
  EXPECT_THAT(get_titles(), ElementsAre("Controls differ at edge 5"));
}

TEST_F(ClusterProblemsTest, NamesTheSitesOfTheNewestListThatTheOperatorFileLacks) {
  for (const std::uint32_t edge_id : {0, 1}) {
    std::set<std::uint32_t>& site_ids = get_reply(Role::edge, edge_id).status->site_ids;
    for (std::uint32_t id = 0; id < site_count; ++id) site_ids.insert(id);
    site_ids.insert(70 + edge_id);
  }
  get_reply(Role::edge, 1).status->site_list_version = 1;
  EXPECT_THAT(get_titles(), ElementsAre("The operator file lacks site 71"));
}

TEST_F(ClusterProblemsTest, OneStoppedStreamOfSeveralIsCriticalUnlessItsMatchHasEnded) {
  get_reply(Role::origin, 0).status->tracks = {
      {0, "final", "main"},
      {1,
       "derby",
       "main",
       {{"origin_track_input_has_video", {1}}, {"origin_track_input_bytes_per_second", {5e5}}}}};
  EXPECT_THAT(get_titles(), ElementsAre("Stream final has no video"));
  EXPECT_EQ(get_problems().at(0).severity, ProblemSeverity::critical);
  get_reply(Role::origin, 0).status->committed_matches.end_match("final");
  EXPECT_THAT(get_titles(), IsEmpty());
}

TEST_F(ClusterProblemsTest, NamesTheServersThatCannotCatchUp) {
  for (const Role role : {Role::origin, Role::edge}) {
    set_metric(role, 1, "controls_isolated", 1);
    set_metric(role, 1, "controls_catching_up", 1);
  }
  EXPECT_THAT(get_titles(), ElementsAre("No other server answers at origin 1; edge 1"));
}

TEST_F(ClusterProblemsTest, OneStatusShowsViewersThatSkip) {
  set_metric(Role::edge, 2, "edge_players_skipping", 1);
  EXPECT_THAT(get_titles(), ElementsAre("Viewers skip chunks at site 2"));
  EXPECT_EQ(get_problems().at(0).severity, ProblemSeverity::warning);
  set_edge_metrics("edge_players_skipping", 1);
  EXPECT_EQ(get_problems().at(0).severity, ProblemSeverity::critical);
}

TEST_F(ClusterProblemsTest, NamesFullDisksOtherKeysAndLostEtcdMembers) {
  set_metric(Role::origin, 1, "controls_write_failed", 1);
  set_metric(Role::scheduler, 2, "deliveries_write_failed", 1);
  set_metric(Role::edge, 3, "key_files_invalid", 1);
  set_edge_metrics("key_ring_digest", 7);
  set_metric(Role::edge, 4, "key_ring_digest", 8);
  set_metric(Role::origin, 0, "origin_etcd_members_failing", 1);
  EXPECT_THAT(get_titles(), ElementsAre("State is not stored at origin 1; scheduler 2",
                                        "Key files are invalid at edge 3", "Keys differ at edge 4",
                                        "Failing etcd members are seen at origin 0"));
}

TEST_F(ClusterProblemsTest, EveryFigureIsUnknownIfNoServerAnswers) {
  for (ServerReply& reply : replies) reply.status.reset();
  EXPECT_THAT(get_titles(), ElementsAre("No server answers"));
  const nlohmann::json summary = get_summary();
  EXPECT_EQ(summary["stream"], "unknown");
  for (const auto& [key, value] : summary.items()) EXPECT_FALSE(value.is_number()) << key;
}

TEST_F(ClusterProblemsTest, ViewersAreUnknownIfNoEdgeAnswers) {
  for (std::uint32_t id = 0; id < site_count; ++id) fail_server(Role::edge, id);
  EXPECT_THAT(get_titles(),
              ElementsAre("No edge answers", "64 of 130 servers not ready: sites 0-63"));
  EXPECT_EQ(get_summary().playing_count, std::nullopt);
  EXPECT_EQ(get_summary().fog_node_count, 320);
}

TEST_F(ClusterProblemsTest, EdgesDecideWhetherAnUnreachableOriginHasStalled) {
  fail_server(Role::origin, 0);
  EXPECT_EQ(get_problems().at(0).severity, ProblemSeverity::warning);
  EXPECT_EQ(get_summary().playing_count, 640);
  EXPECT_EQ(get_summary().input_rate, std::nullopt);

  set_edge_metrics("edge_player_delay_p99_seconds", 0);
  for (std::uint32_t id = 0; id < site_count; ++id) move_viewers(id, "stalled", 10);
  EXPECT_EQ(get_titles().at(0), "Viewers are stalled at sites 0-63");
  expect_all_viewers_stalled();

  set_edge_metrics("edge_origin_current", 0);
  EXPECT_THAT(get_titles(), ElementsAre("No edge receives the stream from an origin",
                                        "1 of 130 servers not ready: origin 0"));
}

TEST_F(ClusterProblemsTest, NamesEachCauseOfAStoppedStream) {
  set_metric(Role::origin, 0, "origin_input_has_video", 0);
  EXPECT_THAT(get_titles(), ElementsAre("The encoder sends no video"));
  expect_all_viewers_stalled();
  set_metric(Role::origin, 0, "origin_input_bytes_per_second", 0);
  EXPECT_THAT(get_titles(), ElementsAre("No input from the encoder"));
  get_reply(Role::origin, 0).status->is_active = false;
  EXPECT_THAT(get_titles(), ElementsAre("No active origin"));
}

TEST_F(ClusterProblemsTest, OriginThatLacksTheVideoMetricIsJudgedByItsRate) {
  get_reply(Role::origin, 0).status->metrics.erase("origin_input_has_video");
  EXPECT_THAT(get_titles(), IsEmpty());
}

TEST_F(ClusterProblemsTest, NamesAStandbyThatCannotTakeOver) {
  set_metric(Role::origin, 1, "origin_input_has_video", 0);
  set_metric(Role::origin, 1, "origin_etcd_failing", 1);
  EXPECT_THAT(get_titles(),
              ElementsAre("No access to etcd at origin 1", "No video input at origin 1"));
}

TEST_F(ClusterProblemsTest, IsolatedEdgeHasStalledViewersAndNoReserve) {
  set_metric(Role::edge, 9, "edge_origin_current", 0);
  move_viewers(9, "stalled", 10);
  EXPECT_THAT(get_titles(), ElementsAre("Viewers are stalled at site 9"));
  EXPECT_EQ(get_summary().playing_count, 630);
  EXPECT_EQ(get_summary().spare_egress, 63 * 800);
}

TEST_F(ClusterProblemsTest, ReportsDelayAndReserveInOrderOfSeverity) {
  set_edge_metrics("edge_spare_bytes_per_second", 49);
  set_metric(Role::edge, 2, "edge_player_delay_p99_seconds", 1.6);
  set_metric(Role::edge, 40, "edge_player_delay_p99_seconds", 4.101);
  EXPECT_THAT(get_titles(), ElementsAre("Viewers are late at site 40", "High delay at site 2",
                                        "Edge reserve too low"));
}

TEST_F(ClusterProblemsTest, RefusedClientsAreAProblemOnlyRelativeToTheAudience) {
  set_metric(Role::edge, 4, "edge_clients_denied", 2);
  set_metric(Role::edge, 5, "edge_clients_denied", 3);
  set_metric(Role::edge, 5, "edge_players_admitted", 1000);
  EXPECT_THAT(get_titles(), ElementsAre("Clients are refused at site 4"));
  EXPECT_EQ(get_summary().denied_count, 3);
}

TEST_F(ClusterProblemsTest, AbbreviatesALongListOfFailedSites) {
  for (std::uint32_t id = 10; id <= 24; ++id) fail_server(Role::edge, id);
  for (std::uint32_t id = 30; id < 44; id += 2) fail_server(Role::scheduler, id);
  const Problem problem = get_problems().at(0);
  EXPECT_EQ(problem.title,
            "22 of 130 servers not ready: sites 10-24, 30, 32, 34, 36, 38 and 2 more");
  EXPECT_THAT(problem.detail, testing::HasSubstr("Unreachable: edges 10-24 (refused)."));
  EXPECT_EQ(problem.site_ids.size(), 22);
}

// The cluster has one track, and edges of 100 Mbps.
class KickoffTest : public ClusterProblemsTest {
 protected:
  KickoffTest() {
    for (ServerReply& reply : replies) reply.status->uptime_seconds = 60;
    get_reply(Role::origin, 0).status->tracks = {{.stream_name = "main"}};
    set_track_metric("input_bytes_per_second", 5e5);
    set_track_metric("planning_bytes_per_second", 5e5);
    set_edge_metrics("edge_egress_cap_bytes_per_second", 12.5e6);
    set_edge_metrics("edge_cdn_known", 0);
  }

  void set_track_metric(const std::string& name, double value) {
    get_reply(Role::origin, 0).status->tracks[0].metrics["origin_track_" + name].value = value;
  }
  [[nodiscard]] std::vector<std::string> list_failures(std::uint32_t viewer_count = 100) const {
    std::vector<std::string> texts;
    for (const KickoffCheck& check : run_kickoff_checks(replies, {viewer_count})) {
      if (check.result == CheckResult::failed) texts.push_back(check.text);
    }
    return texts;
  }
  void expect_problem(const std::string& title, ProblemSeverity severity) const {
    EXPECT_THAT(get_problems(),
                testing::Contains(testing::AllOf(testing::Field(&Problem::title, title),
                                                 testing::Field(&Problem::severity, severity))));
    EXPECT_THAT(list_failures(), testing::Contains(testing::StartsWith(title)));
  }
};

TEST_F(KickoffTest, NamesTheSizeOfEdgesThatAreTooSmall) {
  const auto has_note = [&] {
    return std::ranges::any_of(run_kickoff_checks(replies, {1}), [](const KickoffCheck& check) {
      return check.result == CheckResult::note && check.text.starts_with("The smallest edge has");
    });
  };
  EXPECT_FALSE(has_note());
  set_metric(Role::edge, 3, "edge_egress_cap_bytes_per_second", 2.5e6);
  EXPECT_TRUE(has_note());
  EXPECT_THAT(list_failures(1), IsEmpty());
  set_edge_metrics("edge_egress_cap_bytes_per_second", 5e5);
  EXPECT_THAT(
      list_failures(1),
      testing::Contains(testing::StartsWith("The largest edge has 4.0 Mbps, and admits nobody")));
}

TEST_F(KickoffTest, PassesAFaultlessCluster) { EXPECT_THAT(list_failures(), IsEmpty()); }

TEST_F(KickoffTest, FailsWithoutCurrentLoginKeys) {
  set_metric(Role::edge, 3, "login_keys_failing", 1);
  set_metric(Role::edge, 3, "login_keys", 1);
  expect_problem("Login keys cannot be read at edge 3", ProblemSeverity::warning);
  set_metric(Role::edge, 3, "login_keys", 0);
  expect_problem("No login key at edge 3", ProblemSeverity::critical);
}

TEST_F(KickoffTest, FailsIfEveryTokenIsRefused) {
  set_metric(Role::edge, 3, "edge_clients_denied", 2);
  set_metric(Role::edge, 3, "edge_clients_misconfigured", 2);
  EXPECT_THAT(list_failures(), IsEmpty());
  set_edge_metrics("edge_players_admitted", 0);
  expect_problem("Clients are refused at site 3", ProblemSeverity::critical);
}

TEST_F(KickoffTest, PastDenialOfAWrongKeyIsNotCritical) {
  set_metric(Role::edge, 3, "edge_clients_denied", 1);
  set_metric(Role::edge, 3, "edge_denied_wrong_key_total", 1);
  set_edge_metrics("edge_players_admitted", 0);
  EXPECT_THAT(list_failures(), IsEmpty());
}

TEST_F(KickoffTest, FailsIfAClockDiffers) {
  set_edge_metrics("clock_seconds", 1000);
  set_metric(Role::edge, 2, "clock_seconds", 1005);
  set_metric(Role::edge, 3, "clock_seconds", 980);
  expect_problem("The clock differs at edge 3", ProblemSeverity::warning);
}

TEST_F(KickoffTest, FailsIfAnOriginLacksAnEdgeOrAPeer) {
  set_metric(Role::origin, 1, "origin_edges", site_count - 1);
  expect_problem("Failover is at risk at origin 1", ProblemSeverity::warning);
  get_reply(Role::edge, 3).status->uptime_seconds = 1;
  EXPECT_THAT(list_failures(), IsEmpty());
  set_metric(Role::origin, 0, "origin_peers", 0);
  expect_problem("Failover is at risk at origin 0", ProblemSeverity::warning);
}

TEST_F(KickoffTest, FailsWithAnUnannouncedSite) {
  for (ServerReply& reply : replies) {
    for (std::uint32_t id = 1; id < site_count; ++id) reply.status->site_ids.insert(id);
  }
  get_reply(Role::edge, 0).status->site_ids.insert(0);
  get_reply(Role::edge, 0).status->site_list_version = 1;
  expect_problem("The site is not announced at edge 0", ProblemSeverity::warning);
}

TEST_F(KickoffTest, FailsWithASiteThatEveryServerButNoHomeKnows) {
  for (ServerReply& reply : replies) {
    reply.status->site_list_version = 2;
    reply.status->address_digest = 100 + reply.endpoint.name.id;
    for (std::uint32_t id = 0; id < site_count; ++id) reply.status->site_ids.insert(id);
  }
  AnnouncedSites& sites = get_reply(Role::origin, 0).status->announced_sites;
  sites.version = 1;
  for (std::uint32_t id = 1; id < site_count; ++id) sites.address_digests[id] = 100 + id;
  expect_problem("The site is not announced at edge 0", ProblemSeverity::warning);
  sites.address_digests[0] = 99;  // The site has moved.
  expect_problem("The site is not announced at edge 0", ProblemSeverity::warning);
  sites.address_digests[0] = 100;
  EXPECT_THAT(list_failures(), IsEmpty());
}

TEST_F(KickoffTest, RolloutNeedsACdnAndCapacityForItsShare) {
  constexpr std::uint32_t viewer_count = 10'000;
  EXPECT_THAT(list_failures(viewer_count), ElementsAre(testing::HasSubstr("expected viewers")));
  for (ServerReply& reply : replies) reply.status->controls.rollout_fraction = 0.01;
  expect_problem("Accounts outside the rollout get no video at edges 0-63",
                 ProblemSeverity::critical);
  set_edge_metrics("edge_cdn_known", 1);
  EXPECT_THAT(list_failures(viewer_count), IsEmpty());
  set_edge_metrics("edge_cdn_known", 0);
  set_track_metric("input_is_cmaf", 1);
  EXPECT_THAT(list_failures(viewer_count), IsEmpty());
}

TEST_F(KickoffTest, CapacityFollowsTheSettingsOfTheEdges) {
  EXPECT_THAT(list_failures(1200), IsEmpty());
  for (ServerReply& reply : replies) {
    reply.status->settings.edge_margin = 0.3;
    reply.status->settings = nlohmann::json(*reply.status).get<ServerStatus>().settings;
  }
  EXPECT_THAT(list_failures(1200), ElementsAre(testing::HasSubstr("expected viewers")));
}

TEST_F(KickoffTest, FailsIfTheFirstSecondsOfATrackExceedItsRate) {
  set_track_metric("input_early_rate_alarm", 1);
  EXPECT_THAT(list_failures(), ElementsAre(testing::HasSubstr("Its mean so far exceeds")));
}

TEST_F(KickoffTest, SourceErrorWithoutAStallIsAWarning) {
  get_reply(Role::origin, 0).status->tracks[0].input_error = "HTTP status 503";
  expect_problem("The source of track main/ fails", ProblemSeverity::warning);
}

TEST_F(KickoffTest, FaultsThatStopTheVideoAreCritical) {
  get_reply(Role::origin, 0).status->tracks[0].input_error = "the audio has stalled";
  expect_problem("The source of track main/ fails", ProblemSeverity::critical);
  for (const std::uint32_t id : {0, 1}) set_metric(Role::origin, id, "origin_storage_healthy", 0);
  expect_problem("Storage fails at origins 0-1", ProblemSeverity::critical);
  add_server({Role::packager, 0}, {{"packager_stalled", {1}}});
  replies.back().status->uptime_seconds = 60;
  expect_problem("No packager serves the CDN", ProblemSeverity::critical);
  for (ServerReply& reply : replies) reply.status->controls.is_draining = true;
  expect_problem("No edge admits viewers", ProblemSeverity::critical);
}

}  // namespace
}  // namespace fogrelay::admin
