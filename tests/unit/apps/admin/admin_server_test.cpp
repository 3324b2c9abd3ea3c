#include "apps/admin/admin_server.h"

#include <gmock/gmock.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <semaphore>
#include <thread>

#include "apps/admin/cluster_summary.h"
#include "apps/admin/control_authentication.h"
#include "apps/admin/http_call.h"
#include "apps/admin/replica_host.h"
#include "apps/server/admin_targets.h"
#include "base/random.h"

namespace fogrelay::admin {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct FakeEdge final : edge::Edge {
  [[nodiscard]] const ClusterInfo& get_cluster() const override { return cluster; }
  void send_file_message(TimePoint, std::uint32_t, const ControlMessage&) override {}
  void set_file_handler(std::function<void(const ControlMessage&)>) override {}
  ClusterInfo cluster;
  DecodeResult decode_datagram(ByteView /*datagram*/, Bytes& /*output*/) const override {
    return DecodeResult::not_decoded;
  }
  void handle_decoded(TimePoint /*now*/, std::span<const DecodedDatagram> /*datagrams*/) override {}
  void handle_datagram(TimePoint /*now*/, const Address& /*source*/, ByteView /*data*/) override {}
  void handle_timeout(TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_next_timeout() const override { return infinite_future; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& sink) const override {
    sink.add_metric("edge_players_admitted", "Admitted.", 12);
    sink.add_metric("edge_recorded_played_chunks", "Played.", 12);
    sink.add_metric("edge_sent_bytes_total", "Sent.", 345);
    sink.add_metric("edge_spare_bytes_per_second", "Spare.", 1000);
  }
  void set_joins_frozen(bool value) override { is_frozen = value; }
  void set_fog_loss_reserve(double fraction) override { reserve = fraction; }
  void set_expected_viewers(std::optional<std::uint32_t> /*viewer_count*/) override {}
  [[nodiscard]] std::vector<edge::TrackAudience> list_audiences() const override { return {}; }
  void set_revoked_viewers(std::set<std::uint64_t> /*viewer_ids*/) override {}
  void set_revoked_nodes(std::set<std::uint64_t> /*node_ids*/) override {}
  void set_site_list(Bytes /*signed_list*/) override {}
  void set_overflow_url(std::optional<std::string> /*url*/) override {}
  void replace_origins(const std::vector<Address>& /*origins*/) override {}
  void set_rollout(double /*fraction*/) override {}
  [[nodiscard]] MatchTable get_committed_matches() const override { return {}; }
  [[nodiscard]] std::map<std::string, std::uint64_t> take_player_byte_counts() override {
    return {};
  }
  void set_draining(bool value) override { is_draining = value; }
  [[nodiscard]] bool is_drained() const override { return false; }

  std::atomic<bool> is_frozen = false;
  std::atomic<bool> is_draining = false;
  std::atomic<double> reserve = 0.05;
};

std::shared_ptr<KeyRing> make_keys() {
  return make_key_ring(expand_test_seed(1), expand_test_seed(3));
}
OperatorCredential get_control_secret() { return derive_control_secret(expand_test_seed(3)); }

struct RunningEdge {
  explicit RunningEdge(const fs::path& state_directory, std::uint32_t site_id = 3)
      : replica({.server = config,
                 .name = {Role::edge, site_id},
                 .apply_controls = target.apply_controls,
                 .find_operator_key =
                     std::bind_front(find_operator_key, state_directory / operators_file_name)},
                state_directory, edge, loop),
        server(start_admin_server({.listen_address = Address::from_ipv4(0x7f000001, 0),
                                   .server_id = site_id,
                                   .get_keys = make_keys,
                                   .state_directory = state_directory,
                                   .replica = &replica,
                                   .operators_path = state_directory / operators_file_name,
                                   .queries = {{"slow",
                                                [this](const nlohmann::json&) {
                                                  slow_query_start.release();
                                                  slow_query_end.acquire();
                                                  return nlohmann::json::object();
                                                }}},
                                   .slow_actions = {"slow"}},
                                  target, loop)),
        endpoint{{Role::edge, site_id}, server->get_local_address()} {
    while (replica.is_catching_up()) std::this_thread::sleep_for(1ms);
    loop.call([](TimePoint) {}, 9s);  // The role has its controls after this call.
  }
  ~RunningEdge() { loop.request_stop(); }

  [[nodiscard]] HttpResult call_path(std::string path, std::string body = {},
                                     std::string authorization = {}) const {
    boost::asio::io_context context;
    HttpResult result;
    start_http_call(
        context, {endpoint.address, std::move(path), std::move(body), std::move(authorization), 9s},
        [&](const HttpResult& value) { result = value; });
    context.run();
    return result;
  }
  [[nodiscard]] std::string sign_body(std::string_view body, ServerName recipient) const {
    return sign_control(get_control_secret(), recipient, call_path("/challenge").body, body);
  }
  [[nodiscard]] unsigned post_control(const std::string& body,
                                      const std::string& authorization) const {
    const std::string signature = sign_request(get_control_secret(), body).signature;
    return call_path("/control?signature=" + signature, body, authorization).status_code;
  }
  // Returns the error.
  [[nodiscard]] std::string send_request(const ControlRequest& request) const {
    return send_control({endpoint}, get_control_secret(), request, 9s).at(0).error;
  }

  ServerConfig config{{.cluster = std::make_shared<ClusterInfo>()}, make_keys()};
  FakeEdge edge;
  posix::EventLoop loop{{}};
  AdminTarget target = fogrelay::server::create_admin_target(edge, Settings{});
  std::binary_semaphore slow_query_start{0};
  std::binary_semaphore slow_query_end{0};
  ReplicaHost replica;
  std::unique_ptr<AdminServer> server;
  AdminEndpoint endpoint;
  std::jthread thread{[this] { loop.run_node(replica.get_replica()); }};
};

class AdminServerTest : public ::testing::Test {
 protected:
  void TearDown() override { fs::remove_all(directory); }
  const fs::path directory =
      fs::temp_directory_path() / ("fogrelay-admin-test-" + std::to_string(getpid()));
};

TEST_F(AdminServerTest, ExportsMetricsWithTypesAndLabels) {
  const std::string text = RunningEdge{directory}.call_path("/metrics").body;
  EXPECT_THAT(text, HasSubstr("# TYPE fogrelay_edge_sent_bytes_total counter\n"));
  EXPECT_THAT(text, HasSubstr("# TYPE fogrelay_edge_players_admitted gauge\n"));
  EXPECT_THAT(text, HasSubstr("fogrelay_edge_players_admitted{role=\"edge\",site=\"3\"} 12\n"));
}

TEST_F(AdminServerTest, DrainingServerIsHealthyButNotReady) {
  const RunningEdge running{directory};
  EXPECT_EQ(running.call_path("/readyz").status_code, 200);
  EXPECT_EQ(running.send_request({ControlAction::start_drain}), "");
  EXPECT_TRUE(running.edge.is_draining);
  EXPECT_EQ(running.call_path("/readyz").status_code, 503);
  EXPECT_EQ(running.call_path("/healthz").status_code, 200);
}

TEST_F(AdminServerTest, BlockedRoleIsUnhealthyAndNeverAppliesTheFailedControl) {
  RunningEdge running{directory};
  std::promise<void> release;
  running.loop.post([future = release.get_future().share()](TimePoint) { future.wait(); });
  EXPECT_EQ(running.call_path("/healthz").status_code, 503);
  EXPECT_THAT(running.send_request({ControlAction::freeze_joins}), HasSubstr("does not respond"));
  release.set_value();
  EXPECT_EQ(running.send_request({ControlAction::reset_reserve}), "");
  EXPECT_FALSE(running.edge.is_frozen);
}

TEST_F(AdminServerTest, ControlsOutlastARestartUntilTheyAreReset) {
  {
    const RunningEdge running{directory};
    EXPECT_EQ(running.send_request({ControlAction::freeze_joins}), "");
    EXPECT_EQ(running.send_request({.action = ControlAction::set_reserve, .fraction = 0.2}), "");
  }
  const RunningEdge restarted{directory};
  EXPECT_TRUE(restarted.edge.is_frozen);
  EXPECT_EQ(restarted.edge.reserve, 0.2);
  EXPECT_EQ(restarted.send_request({ControlAction::reset_reserve}), "");
  EXPECT_EQ(restarted.edge.reserve, 0.05);
  EXPECT_TRUE(restarted.edge.is_frozen);
}

TEST_F(AdminServerTest, RefusesToStartWithDamagedControls) {
  fs::create_directories(directory);
  std::ofstream{directory / "controls.json"} << "{\"joins_fro";
  EXPECT_THAT([&] { RunningEdge{directory}; },
              ThrowsMessage<std::runtime_error>(HasSubstr("controls.json")));
}

TEST_F(AdminServerTest, AppliesAControlThatItCannotStoreAndSaysSo) {
  RunningEdge running{directory};
  fs::create_directories(directory / "controls.json");
  EXPECT_THAT(running.send_request({ControlAction::freeze_joins}),
              HasSubstr("applied, but not stored"));
  EXPECT_TRUE(running.edge.is_frozen);
  const auto has_write_failed = [&] {
    const auto replies = fetch_statuses({running.endpoint}, 9s);
    return replies.at(0).status.value_or(ServerStatus{}).get_metric("controls_write_failed") == 1;
  };
  EXPECT_TRUE(has_write_failed());

  fs::remove(directory / "controls.json");
  while (has_write_failed()) std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(read_control_file(directory).controls.are_joins_frozen);
}

TEST_F(AdminServerTest, DelayedRequestDoesNotUndoALaterOne) {
  const RunningEdge running{directory};
  for (const auto& [action, undo_action] :
       {std::pair{ControlAction::freeze_joins, ControlAction::resume_joins},
        std::pair{ControlAction::start_drain, ControlAction::cancel_drain}}) {
    const std::string body =
        nlohmann::json(assign_version({action}, {posix::get_wall_time()})).dump();
    const std::string early_authorization = running.sign_body(body, running.endpoint.name);
    EXPECT_EQ(running.send_request({undo_action}), "");
    EXPECT_EQ(running.post_control(body, early_authorization), 400);
    // The request for the challenge was delayed.
    const std::string late_authorization = running.sign_body(body, running.endpoint.name);
    EXPECT_EQ(running.post_control(body, late_authorization), 400);
  }
  EXPECT_FALSE(running.edge.is_frozen);
  EXPECT_FALSE(running.edge.is_draining);
}

TEST(ControlAuthenticatorTest, AcceptsEachChallengeOnceAndOnlyWithinItsLifetime) {
  const ServerName name{Role::edge, 3};
  ControlAuthenticator authenticator{name, {}};
  const TimePoint start_time{100s};
  const auto authenticate_at = [&](Duration age, const std::string& challenge) {
    return authenticator
        .authenticate_request(start_time + age, *make_keys(), {},
                              sign_control(get_control_secret(), name, challenge, "{}"), "{}")
        .result;
  };
  std::array<std::string, 3> challenges;
  for (std::string& challenge : challenges) challenge = authenticator.issue_challenge(start_time);
  using enum AuthenticationResult;
  EXPECT_EQ(authenticate_at(1s, challenges[1]), accepted);
  EXPECT_EQ(authenticate_at(1s, challenges[0]), accepted);
  EXPECT_EQ(authenticate_at(2s, challenges[0]), stale_challenge);
  EXPECT_EQ(authenticate_at(2s, ControlAuthenticator{name, {}}.issue_challenge(start_time + 1s)),
            stale_challenge);
  EXPECT_EQ(authenticate_at(challenge_lifetime + 1ms, challenges[2]), stale_challenge);
}

TEST_F(AdminServerTest, RejectsUnsignedAlteredMisaddressedAndRepeatedRequests) {
  const RunningEdge running{directory};
  const std::string freeze = nlohmann::json(ControlRequest{ControlAction::freeze_joins}).dump();
  const std::string resume = nlohmann::json(ControlRequest{ControlAction::resume_joins}).dump();
  const auto post_body = [&](const std::string& body, const std::string& authorization) {
    return running.post_control(body, authorization);
  };
  EXPECT_EQ(post_body(freeze, ""), 403);
  EXPECT_EQ(post_body(freeze, running.sign_body(resume, running.endpoint.name)), 403);
  EXPECT_EQ(post_body(freeze, running.sign_body(freeze, {Role::edge, 4})), 403);
  const auto replies =
      send_control({running.endpoint}, {expand_test_seed(2)}, {ControlAction::freeze_joins}, 9s);
  EXPECT_THAT(replies.at(0).error, HasSubstr("control secret"));
  EXPECT_FALSE(running.edge.is_frozen);

  const std::string authorization = running.sign_body(resume, running.endpoint.name);
  EXPECT_EQ(post_body(resume, authorization), 200);
  EXPECT_EQ(running.send_request({ControlAction::freeze_joins}), "");
  EXPECT_EQ(post_body(resume, authorization), 409);
  EXPECT_TRUE(running.edge.is_frozen);
}

TEST_F(AdminServerTest, AcceptsAnOperatorOnlyWithTheListedKeyOfThatName) {
  fs::create_directories(directory);
  const RunningEdge running{directory};
  const auto issue_credential = [&](const std::string& name) {
    return parse_operator_credential(add_operator(directory / operators_file_name, name)).value();
  };
  const auto is_accepted = [&](const OperatorCredential& credential) {
    return send_control({running.endpoint}, credential, {}, 9s).at(0).error.empty();
  };
  const OperatorCredential replaced = issue_credential("first");
  EXPECT_TRUE(is_accepted(replaced));
  const OperatorCredential second = issue_credential("second");
  EXPECT_TRUE(is_accepted(issue_credential("first")));
  EXPECT_TRUE(is_accepted(second));
  EXPECT_FALSE(is_accepted(replaced));
  EXPECT_FALSE(is_accepted({second.secret, "first"}));
  EXPECT_FALSE(is_accepted({second.secret, "unlisted"}));
}

TEST_F(AdminServerTest, RejectsMalformedRequestsAndControlsOfOtherRoles) {
  const RunningEdge running{directory};
  for (const std::string& body : {std::string{"{}"}, std::string(100'000, '[')}) {
    const std::string authorization = running.sign_body(body, running.endpoint.name);
    EXPECT_EQ(running.call_path("/control", body, authorization).status_code, 400);
  }
  EXPECT_THAT(running.send_request({ControlAction::reset_rate}),
              HasSubstr("reset-rate does not apply to edge 3"));
}

TEST_F(AdminServerTest, StatusIsSmallWithTheLimitOfRevocationsAndHasTheirCount) {
  const RunningEdge running{directory};
  const std::set<std::uint64_t> ids = parse_id_ranges({"1000001-1010000"});
  EXPECT_EQ(running.send_request({.action = ControlAction::revoke_nodes, .ids = ids}), "");
  EXPECT_LT(running.call_path("/status").body.size(), 10'000);
  auto replies = fetch_statuses({running.endpoint}, 9s);
  EXPECT_THAT(summarize_cluster(replies).control_notes, ElementsAre(HasSubstr("and 9980 more")));
  fetch_revoked_ids(replies, get_control_secret(), 9s);
  EXPECT_TRUE(replies.at(0).status.value_or(ServerStatus{}).controls.revoked_node_ids == ids);
}

TEST_F(AdminServerTest, OnlyAnOperatorReadsTheIdsOfRevokedAccounts) {
  const RunningEdge running{directory};
  EXPECT_EQ(running.send_request({.action = ControlAction::revoke_accounts, .names = {"alice"}}),
            "");
  const std::uint64_t id = make_keys()->derive_viewer_id("alice");
  for (const char* path : {"/status", "/full_status", "/metrics", "/control_basis"}) {
    EXPECT_THAT(running.call_path(path).body, testing::Not(HasSubstr(std::to_string(id)))) << path;
  }
  auto replies = fetch_statuses({running.endpoint}, 9s);
  fetch_revoked_ids(replies, derive_control_secret(make_keys()->get_secret()), 9s);
  EXPECT_THAT(summarize_cluster(replies).control_notes, ElementsAre("1 revoked account"));
  EXPECT_TRUE(replies.at(0).status.value_or(ServerStatus{}).controls.revoked_viewer_ids.empty());
  fetch_revoked_ids(replies, get_control_secret(), 9s);
  EXPECT_THAT(replies.at(0).status.value_or(ServerStatus{}).controls.revoked_viewer_ids,
              ElementsAre(id));
}

TEST_F(AdminServerTest, RefusesToRevokeAnUnknownOperator) {
  EXPECT_THAT(RunningEdge{directory}.send_request(
                  {.action = ControlAction::revoke_operator, .names = {"alcie"}}),
              HasSubstr("has no operator alcie"));
}

TEST_F(AdminServerTest, ASlowQueryDelaysNoControl) {
  RunningEdge running{directory};
  auto failures = std::async([&] {
    return send_query({running.endpoint}, get_control_secret(), {{"action", "slow"}}, 60s,
                      [](const AdminEndpoint&, const nlohmann::json&) {});
  });
  running.slow_query_start.acquire();
  EXPECT_EQ(running.send_request({ControlAction::freeze_joins}), "");
  running.slow_query_end.release();
  EXPECT_TRUE(failures.get().empty());
}

TEST_F(AdminServerTest, ConcurrentOperatorsAllSucceed) {
  const RunningEdge running{directory};
  const auto replies = send_control(std::vector(4, running.endpoint), get_control_secret(),
                                    {ControlAction::freeze_joins}, 9s);
  for (const ServerReply& reply : replies) EXPECT_EQ(reply.error, "");
}

TEST_F(AdminServerTest, SummaryNamesPartialControlsAndOmitsWrongServers) {
  const RunningEdge first{directory / "1", 1};
  const RunningEdge second{directory / "2", 2};
  EXPECT_EQ(first.send_request({ControlAction::freeze_joins}), "");
  EXPECT_EQ(second.send_request({ControlAction::start_drain}), "");
  const AdminEndpoint wrong_endpoint{{Role::edge, 5}, second.endpoint.address};
  const auto replies = fetch_statuses({first.endpoint, second.endpoint, wrong_endpoint}, 9s);
  EXPECT_EQ(replies.at(2).error, "the server at this address is edge 2");
  const ClusterSummary summary = summarize_cluster(replies);
  EXPECT_EQ(summary.played_chunk_count, 24);
  EXPECT_EQ(summary.spare_egress, 8000);
  EXPECT_THAT(summary.control_notes, ElementsAre("joins frozen (only on 1 of 2 edges)"));
}

}  // namespace
}  // namespace fogrelay::admin
