// Which viewers play when tokens, accounts, matches and stream names change.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "roles/player/match_follower.h"
#include "transport/connection.h"
#include "unit/roles/player/small_cluster.h"
#include "wire/jwt_encoding.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

int count_played_chunks(SmallCluster& cluster, const TestNode& player, Duration duration) {
  const int initial_count = player.played_count;
  cluster.run_for(duration);
  return player.played_count - initial_count;
}

void set_token(TestNode& player, const std::string& token) {
  dynamic_cast<Player&>(*player.node).set_token(token);
}

void control_edges(SmallCluster& cluster, const std::function<void(edge::Edge&)>& control) {
  for (TestNode* edge : cluster.get_edges()) control(dynamic_cast<edge::Edge&>(*edge->node));
}

void freeze_joins(SmallCluster& cluster, bool is_frozen) {
  control_edges(cluster, [&](edge::Edge& edge) { edge.set_joins_frozen(is_frozen); });
}

void revoke_accounts(SmallCluster& cluster, const std::vector<std::string>& tokens) {
  std::set<std::uint64_t> ids;
  for (const std::string& token : tokens) ids.insert(cluster.get_keys().derive_viewer_id(token));
  control_edges(cluster, [&](edge::Edge& edge) { edge.set_revoked_viewers(ids); });
}

std::string make_jwt(const std::string& subject) {
  return "e30." + encode_base64url(to_byte_view(R"({"sub":")" + subject + R"("})")) + ".signature";
}

TEST(ViewerAccessTest, OnlyAValidTokenFollowsAMatchChangeThatPlayersHaveMissed) {
  SmallCluster cluster({}, 40, 24, 2);
  cluster.set_token_lifetime("expiring", 3s);
  const TestNode& expired = cluster.add_viewer("", "expiring");
  const TestNode& valid = cluster.add_viewer("", "valid");
  cluster.run_for(5s);
  ASSERT_GT(count_played_chunks(cluster, expired, 2s), 30);
  ASSERT_GT(expired.fog_byte_count, 0);
  cluster.advance_match("main");
  cluster.run_for(3s);
  EXPECT_EQ(count_played_chunks(cluster, expired, 20s), 0);
  EXPECT_TRUE(expired.notices.contains(PlayerNotice::ended));
  EXPECT_GT(count_played_chunks(cluster, valid, 2s), 30);
  EXPECT_EQ(valid.skipped_count, 0);
}

TEST(ViewerAccessTest, RenamedStreamNeedsAValidTokenThatListsIt) {
  SmallCluster cluster({}, 40, 24, 2);
  cluster.set_token_lifetime("expiring", 3s);
  const TestNode& expired = cluster.add_viewer("", "expiring");
  const TestNode& restricted = cluster.add_viewer("", "restricted:main");
  const TestNode& valid = cluster.add_viewer("", "valid");
  cluster.run_for(5s);
  cluster.rename_stream("final");
  cluster.start_origin();
  cluster.run_for(10s);
  EXPECT_EQ(count_played_chunks(cluster, expired, 5s), 0);
  EXPECT_EQ(count_played_chunks(cluster, restricted, 5s), 0);
  EXPECT_GT(count_played_chunks(cluster, valid, 2s), 30);
}

TEST(ViewerAccessTest, ExpiredTokenThatWaitsJoinsNoStreamWithANewName) {
  SmallCluster cluster({}, 40, 0);
  cluster.advance_match("main", 1);
  cluster.set_token_lifetime("expiring", 10s);
  const TestNode& player = cluster.add_viewer("", "expiring");
  cluster.run_for(12s);
  cluster.rename_stream("final");
  cluster.start_origin();
  EXPECT_EQ(count_played_chunks(cluster, player, 15s), 0);
}

// Sends any update to the first edge, with a token that expires after 3 s.
class ModifiedClient {
 public:
  explicit ModifiedClient(SmallCluster& cluster)
      : cluster_(cluster),
        host_(cluster.add_viewer("")),
        identity_(PeerRole::viewer, "expiring",
                  cluster.get_keys().get_active().certificate.server_public_key, random_),
        connection_(identity_, host_, cluster.get_edges()[0]->address) {
    cluster.remove_player(host_);
    cluster.set_token_lifetime("expiring", 3s);
    host_.filter_datagram = [this](const Address& /*source*/, Bytes& datagram) {
      const Reception reception = connection_.receive_datagram(cluster_.get_time(), datagram);
      const auto* offer = reception.find_message<TrackSwitch>();
      const auto* status = offer != nullptr ? &offer->status : reception.find_message<EdgeStatus>();
      if (status != nullptr && !status->keys.empty()) track_ids_.insert(status->track_id.value);
      return false;
    };
  }

  // Repeats `update`, and returns the ids of the tracks whose keys have arrived.
  std::set<int> request_keys(PlayerUpdate update, Duration duration = 4s) {
    track_ids_.clear();
    update.is_home = true;
    for (; duration > 0s; duration -= 200ms) {
      update.send_time = cluster_.get_time().time_since_epoch();
      connection_.send_request(cluster_.get_time(), update);
      cluster_.run_for(200ms);
    }
    return track_ids_;
  }

 private:
  SmallCluster& cluster_;
  TestNode& host_;
  Random random_{expand_test_seed(7)};
  ClientIdentity identity_;
  Connection connection_;
  std::set<int> track_ids_;
};

const StreamContract low_rate{Bitrate::from_mbps(1), Bitrate::from_mbps(1)};

TEST(ViewerAccessTest, UpdateWithAnUnknownTrackGetsNoKeyOfTheNextMatch) {
  SmallCluster cluster({}, 50, 0, 1, true, {SmallCluster::default_track, {TrackId{8}, low_rate}});
  ModifiedClient client{cluster};
  client.request_keys({.track_id = SmallCluster::track_id});
  ASSERT_THAT(client.request_keys({.track_id = {200}}), testing::Not(IsEmpty()));
  cluster.advance_match("main");
  EXPECT_THAT(client.request_keys({.track_id = {200}}), IsEmpty());
}

TEST(ViewerAccessTest, FirstJoinOfAnotherStreamGetsNoKeyOfTheAdmittedOnesNextMatch) {
  SmallCluster cluster({}, 50, 0, 1, true,
                       {SmallCluster::default_track, {TrackId{8}, low_rate, "other"}});
  ModifiedClient client{cluster};
  ASSERT_THAT(client.request_keys({.track_id = SmallCluster::track_id}, 1s), ElementsAre(7));
  const PlayerUpdate first_join{.needs_start = true,
                                .track_id = SmallCluster::track_id,
                                .stream_name = "other",
                                .is_first_join = true};
  client.request_keys(first_join);
  cluster.advance_match("main");
  EXPECT_THAT(client.request_keys(first_join), ElementsAre(8));
}

TEST(ViewerAccessTest, EdgeWithoutACatalogAdoptsTheLeaseOfARestrictedViewer) {
  SmallCluster cluster({}, 40, 0);
  const TestNode& player = cluster.add_viewer("main", "viewer:main");
  cluster.run_for(3s);
  cluster.get_nodes().front().is_frozen = true;  // The origin.
  cluster.restart_edges();
  bool is_admitted = false;
  cluster.get_edges()[0]->observe_message = [&](const ControlMessage& message) {
    if (const auto* status = std::get_if<EdgeStatus>(&message)) is_admitted = status->is_admitted;
  };
  cluster.run_for(3s);
  EXPECT_TRUE(is_admitted);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::access_denied));
}

TEST(ViewerAccessTest, QueuedViewerOutlastsItsTokenAndARestartButNotTheMatch) {
  for (const bool is_same_match : {true, false}) {
    SmallCluster cluster({}, 40, 0, 2);
    freeze_joins(cluster, true);
    cluster.set_token_lifetime("expiring", 3s);
    const TestNode& player = cluster.add_viewer("", "expiring");
    cluster.run_for(5s);
    cluster.restart_edges();
    if (!is_same_match) cluster.advance_match("main");
    EXPECT_EQ(count_played_chunks(cluster, player, 15s) > 0, is_same_match);
    EXPECT_EQ(player.notices.contains(PlayerNotice::access_denied), !is_same_match);
  }
}

// Restarts the edges during an outage of the origin, which outlasts the token of a new viewer.
TestNode& add_viewer_without_catalog(SmallCluster& cluster, const std::string& stream_name,
                                     bool has_empty_disks = false) {
  TestNode& origin = *std::ranges::find_if(cluster.get_nodes(), [](const TestNode& candidate) {
    return dynamic_cast<const origin::Origin*>(candidate.node.get()) != nullptr;
  });
  cluster.run_for(5s);
  origin.is_frozen = true;
  if (has_empty_disks) cluster.erase_saved_stream_names();
  cluster.restart_edges();
  cluster.set_token_lifetime("expiring", 5s);
  TestNode& player = cluster.add_viewer(stream_name, "expiring");
  cluster.run_for(40s);
  origin.is_frozen = false;
  return player;
}

TEST(ViewerAccessTest, WaitWithoutACatalogOutlastsTheTokenAndARestartButNotTheMatch) {
  for (const bool has_earlier_player : {false, true}) {
    for (const bool is_same_match : {true, false}) {
      SmallCluster cluster({}, 40, 0, 2);
      cluster.set_initial_track(SmallCluster::track_id);
      if (has_earlier_player) cluster.add_player();  // Its lease makes the edge create the track.
      const TestNode& player = add_viewer_without_catalog(cluster, "");
      cluster.restart_edges();
      if (!is_same_match) cluster.advance_match("main");
      EXPECT_EQ(count_played_chunks(cluster, player, 20s) > 0, is_same_match) << has_earlier_player;
    }
  }
}

TEST(ViewerAccessTest, WaitWithoutACatalogGivesNoAccessToALaterStreamName) {
  SmallCluster cluster({}, 40, 0, 2);
  const TestNode& player = add_viewer_without_catalog(cluster, "final");
  cluster.rename_stream("final");
  cluster.start_origin();
  const TestNode& valid = cluster.add_viewer("final", "valid");
  EXPECT_EQ(count_played_chunks(cluster, player, 20s), 0);
  EXPECT_GT(valid.played_count, 0);
}

TEST(ViewerAccessTest, WaitWithoutACatalogForASecondStreamOutlastsTheToken) {
  origin::TrackConfig second_track = SmallCluster::default_track;
  second_track.id = TrackId{8};
  second_track.stream_name = "second";
  SmallCluster cluster({}, 40, 0, 2, true, {SmallCluster::default_track, second_track});
  const TestNode& player = add_viewer_without_catalog(cluster, "second");
  ASSERT_GT(count_played_chunks(cluster, cluster.add_viewer("second", "valid"), 20s), 0);
  EXPECT_GT(player.played_count, 0);
}

void expect_denial_until_new_token(SmallCluster& cluster, TestNode& player) {
  EXPECT_EQ(count_played_chunks(cluster, player, 2s), 0);
  EXPECT_THAT(player.notices[PlayerNotice::access_denied], HasSubstr("expired"));
  set_token(player, "renewed");
  EXPECT_GT(count_played_chunks(cluster, player, 15s), 0);
}

// journal/bugs/wait-without-catalog-outlasts-token.md
TEST(ViewerAccessTest, WaitWithoutACatalogAtEdgesWithEmptyDisksNeedsAValidToken) {
  SmallCluster cluster({}, 40, 0, 2);
  TestNode& player = add_viewer_without_catalog(cluster, "main", true);
  ASSERT_GT(count_played_chunks(cluster, cluster.add_viewer("main", "valid"), 20s), 0);
  EXPECT_EQ(player.played_count, 0);
  expect_denial_until_new_token(cluster, player);
}

void replace_cluster_secret(SmallCluster& cluster) {
  const KeyRing staged =
      cluster.get_keys().stage_generation(expand_test_seed(2000), expand_test_seed(2001));
  const KeyRing activated = staged.activate_generation();
  for (const KeyRing& keys : {staged, activated, activated.retire_generations()}) {
    cluster.distribute_keys(keys, 0s);
    cluster.run_for(6s);
  }
}

TEST(ViewerAccessTest, ReturningViewerInTheQueueOutlastsARotationButNotTheMatch) {
  for (const bool is_same_match : {true, false}) {
    SmallCluster cluster({}, 40, 0, 2);
    cluster.set_token_lifetime("expiring", 3s);
    TestNode& player = cluster.add_viewer("", "expiring");
    ASSERT_GT(count_played_chunks(cluster, player, 5s), 0);
    freeze_joins(cluster, true);
    player.is_frozen = true;
    cluster.run_for(25s);
    player.is_frozen = false;
    replace_cluster_secret(cluster);
    ASSERT_EQ(count_played_chunks(cluster, player, 2s), 0);
    cluster.restart_edges();
    if (!is_same_match) cluster.advance_match("main");
    EXPECT_EQ(count_played_chunks(cluster, player, 15s) > 0, is_same_match);
  }
}

// journal/bugs/rotation-stops-offline-viewer.md
TEST(ViewerAccessTest, ViewerThatMissesARotationNeedsAValidToken) {
  SmallCluster cluster({}, 40, 0, 2);
  cluster.set_token_lifetime("expiring", 3s);
  TestNode& player = cluster.add_viewer("", "expiring");
  ASSERT_GT(count_played_chunks(cluster, player, 5s), 0);
  player.is_frozen = true;
  replace_cluster_secret(cluster);
  player.is_frozen = false;
  cluster.run_for(15s);
  expect_denial_until_new_token(cluster, player);
}

TEST(ViewerAccessTest, QueuedViewerWithATokenForOtherStreamsOutlastsARestartButNotTheMatch) {
  for (const bool is_same_match : {true, false}) {
    SmallCluster cluster({}, 40, 0, 2);
    freeze_joins(cluster, true);
    TestNode& player = cluster.add_viewer("main", "viewer:main");
    cluster.run_for(2s);
    set_token(player, "viewer:other");
    cluster.run_for(5s);
    cluster.restart_edges();
    if (!is_same_match) cluster.advance_match("main");
    EXPECT_EQ(count_played_chunks(cluster, player, 15s) > 0, is_same_match);
    EXPECT_EQ(player.notices.contains(PlayerNotice::access_denied), !is_same_match);
  }
}

TEST(ViewerAccessTest, NewTokenThatListsTheStreamAppliesAtOnce) {
  SmallCluster cluster({}, 40, 0);
  TestNode& player = cluster.add_viewer("main", "viewer:other");
  cluster.run_for(4s);
  ASSERT_THAT(player.notices[PlayerNotice::access_denied], HasSubstr("does not list"));
  set_token(player, "viewer:main");
  cluster.run_for(200ms);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::admitted));
}

TEST(ViewerAccessTest, DeniedPlayerAsksADeadEdgeOnlyTogetherWithALiveOne) {
  SmallCluster cluster{{}, 40, 0, 2};
  cluster.run_for(4s);
  revoke_accounts(cluster, {"viewer"});
  cluster.get_edges().back()->is_frozen = true;
  TestNode& player = cluster.add_viewer("", "viewer");
  std::optional<TimePoint> request_time;  // Of the first one since the last denial.
  Duration max_wait{};
  player.observe_message = [&](const ControlMessage& message) {
    if (std::holds_alternative<PlayerUpdate>(message) && !request_time)
      request_time = cluster.get_time();
  };
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (request_time && cluster.is_edge(source) && has_packet_type(datagram, PacketType::denial))
      max_wait = std::max(max_wait, cluster.get_time() - *std::exchange(request_time, {}));
    return true;
  };
  cluster.run_for(40s);
  ASSERT_GT(max_wait, 0s);
  EXPECT_LT(max_wait, 2s);
}

TEST(ViewerAccessTest, WaitIsReportedAgainAfterADenial) {
  SmallCluster cluster({}, 40, 0);
  freeze_joins(cluster, true);
  TestNode& player = cluster.add_viewer("", "viewer");
  cluster.run_for(2s);
  revoke_accounts(cluster, {"viewer"});
  cluster.run_for(3s);
  ASSERT_TRUE(std::exchange(player.notices, {}).contains(PlayerNotice::access_denied));
  revoke_accounts(cluster, {});
  cluster.run_for(10s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::waiting));
}

TEST(ViewerAccessTest, EarlierDenialsDoNotStopAnAdmittedPlayer) {
  SmallCluster cluster({}, 400, 0, 4);
  revoke_accounts(cluster, {"revoked"});
  std::vector<TestNode*> players(20);
  for (TestNode*& player : players) {
    player = &cluster.add_viewer("", "revoked");
    player->access_delay = 40ms;
    cluster.run_for(70ms);
  }
  for (std::size_t index = 0; index < 4; ++index)
    cluster.get_edges()[index]->access_delay = 5ms + index * 25ms;
  cluster.run_for(3s);
  for (TestNode* player : players) set_token(*player, "valid");
  cluster.run_for(8s);
  for (const TestNode* player : players) EXPECT_GT(player->played_count, 50);
}

TEST(ViewerAccessTest, TokenOfAnotherAccountStartsASessionOfThatAccount) {
  SmallCluster cluster({}, 40, 0);
  TestNode& player = cluster.add_viewer("", make_jwt("alice"));
  cluster.run_for(3500ms);
  const SequenceNumber last_sequence = player.last_sequence;
  set_token(player, make_jwt("bob"));
  revoke_accounts(cluster, {make_jwt("alice")});
  for (int count = 0; count < 300; ++count) {
    cluster.run_for(10ms);
    ASSERT_GE(player.last_sequence, last_sequence);
  }
  EXPECT_GT(count_played_chunks(cluster, player, 2s), 30);

  revoke_accounts(cluster, {make_jwt("bob")});
  cluster.run_for(2s);
  EXPECT_EQ(count_played_chunks(cluster, player, 2s), 0);
  set_token(player, make_jwt("carol"));
  EXPECT_GT(count_played_chunks(cluster, player, 4s), 30);
}

TEST(ViewerAccessTest, EachChunkIsPlayedOrSkippedAcrossAnAccountChange) {
  SmallCluster cluster({}, 40, 0);
  TestNode& player = cluster.add_viewer("", make_jwt("alice"));
  cluster.run_for(3500ms);
  const SequenceNumber first_sequence = player.last_sequence;
  player.played_count = player.skipped_count = 0;
  for (const char* subject : {"bob", "carol", "dave"}) {
    set_token(player, make_jwt(subject));
    ASSERT_GT(count_played_chunks(cluster, player, 4300ms), 30);
  }
  const auto due_count = static_cast<int>(player.last_sequence.value - first_sequence.value);
  EXPECT_EQ(player.played_count + player.skipped_count, due_count);
}

TEST(ViewerAccessTest, EachChunkIsLoggedOnceAcrossAnAccountChangeAndANewEpoch) {
  for (Duration restart_delay = 100ms; restart_delay < 2s; restart_delay += 300ms) {
    for (const Duration change_delay : {-100ms, 600ms}) {
      SmallCluster cluster({}, 40, 0);
      cluster.set_keyframe_interval(2s);
      const TestNode& reference = cluster.add_player();
      TestNode& player = cluster.add_viewer("", make_jwt("alice"));
      cluster.run_for(6s + restart_delay + std::min(change_delay, 0us));
      const int initial_difference = player.played_count - reference.played_count;
      if (change_delay > 0us) cluster.start_origin();
      cluster.run_for(std::max(change_delay, 0us));
      set_token(player, make_jwt("bob"));
      cluster.run_for(std::max(-change_delay, 0us));
      if (change_delay < 0us) cluster.start_origin();
      cluster.run_for(5s);
      cluster.stop_input();
      cluster.run_for(1s);
      EXPECT_EQ(player.played_count + player.skipped_count - initial_difference,
                reference.played_count + reference.skipped_count)
          << "restart_delay " << restart_delay << ", change_delay " << change_delay;
    }
  }
}

class OfflineAccountChangeTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.run_for(6s);
    ASSERT_EQ(player.played_count, reference.played_count);
    player.filter_datagram = [](const Address&, Bytes&) { return false; };
  }
  void end_outage() {
    cluster.run_for(1s);
    player.filter_datagram = {};
    cluster.run_for(10s);
  }
  void expect_session_of_new_account() {
    revoke_accounts(cluster, {make_jwt("alice")});
    cluster.run_for(3s);
    EXPECT_GT(count_played_chunks(cluster, player, 2s), 30);
    EXPECT_FALSE(player.notices.contains(PlayerNotice::access_denied));
  }

  SmallCluster cluster{{}, 40, 0};
  const TestNode& reference = cluster.add_player();
  TestNode& player = cluster.add_viewer("", make_jwt("alice"));
};

TEST_F(OfflineAccountChangeTest, LogsTheLastChunksOfTheMatch) {
  cluster.run_for(5s);
  set_token(player, make_jwt("bob"));
  cluster.advance_match("main", 1);
  end_outage();
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_EQ(player.played_count + player.skipped_count, reference.played_count);
}

TEST_F(OfflineAccountChangeTest, LogsNoChunkOfABreak) {
  set_token(player, make_jwt("bob"));
  cluster.run_for(2s);
  cluster.advance_match("main", 1);
  cluster.run_for(12s);
  const int missed_count = reference.played_count - player.played_count;
  cluster.advance_match("main", 1);
  end_outage();
  EXPECT_EQ(player.skipped_count, missed_count);
  expect_session_of_new_account();
}

TEST_F(OfflineAccountChangeTest, LogsTheChunksOfTwoMissedEpochs) {
  for (int count = 0; count < 2; ++count) {
    cluster.run_for(4s);
    cluster.start_origin();
  }
  cluster.run_for(4s);
  set_token(player, make_jwt("bob"));
  end_outage();
  expect_session_of_new_account();
  cluster.stop_input();
  cluster.run_for(1s);
  EXPECT_EQ(player.played_count + player.skipped_count,
            reference.played_count + reference.skipped_count);
}

TEST_F(OfflineAccountChangeTest, RevocationOfThePreviousAccountDoesNotStopTheNewOne) {
  cluster.run_for(5s);
  set_token(player, make_jwt("bob"));
  revoke_accounts(cluster, {make_jwt("alice")});
  end_outage();
  expect_session_of_new_account();
}

TEST_F(OfflineAccountChangeTest, LogsTheLastChunksIfTheMatchEndsBetweenTheSessions) {
  // The outage starts when the session of the previous account ends.
  player.filter_datagram = {};
  player.observe_message = [&](const ControlMessage& message) {
    const auto* update = std::get_if<PlayerUpdate>(&message);
    if (update != nullptr && update->is_leaving)
      player.filter_datagram = [](const Address&, Bytes&) { return false; };
  };
  set_token(player, make_jwt("bob"));
  cluster.run_for(3s);
  ASSERT_TRUE(player.filter_datagram);
  player.observe_message = {};
  cluster.advance_match("main", 1);
  end_outage();
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  EXPECT_EQ(player.played_count + player.skipped_count, reference.played_count);
}

// A session whose chunks the test supplies.
class IdleSession final : public Session {
 public:
  void handle_datagram(TimePoint /*now*/, const Address& /*source*/,
                       ByteView /*datagram*/) override {}
  void handle_timeout(TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_next_timeout() const override { return infinite_future; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}
  void set_token(std::string /*token*/) override {}
  void set_max_rate(Bitrate /*max_rate*/) override {}
  void set_excluded_tracks(const std::vector<TrackId>& /*track_ids*/) override {}
  [[nodiscard]] const Catalog& get_catalog() const override { return catalog_; }
  [[nodiscard]] const ClusterInfo& get_cluster() const override { return cluster_; }
  void set_sites(const ClusterInfo& /*cluster*/) override {}
  [[nodiscard]] bool are_servers_unreachable() const override { return false; }
  [[nodiscard]] Bytes get_lease() const override { return {}; }

 private:
  Catalog catalog_;
  ClusterInfo cluster_;
};

// After a contiguous failover, the latest keyframe is in the previous epoch. A minute later, a
// lower epoch can only be that of a new origin.
TEST(ViewerAccessTest, NewSessionRepeatsNoChunkOfThePreviousEpoch) {
  for (const Duration delay : {1s, 60s}) {
    SmallCluster cluster({}, 40, 0);
    TestNode& output = cluster.add_player();
    PlayerConfig config;
    config.cluster = std::make_shared<ClusterInfo>();
    config.token = make_jwt("alice");
    const StreamInfo stream{config.cluster->settings, {}};
    PlaybackLog* session_log = nullptr;
    const auto player = follow_matches(
        config, output, {}, [&](const PlayerConfig&, const SessionContext& context, TimePoint) {
          session_log = &context.log;
          return std::make_unique<IdleSession>();
        });
    const Bytes payload(188);
    const auto play_keyframe = [&](std::uint32_t epoch) {
      session_log->play_chunk(stream, {},
                              {.sequence = SequenceNumber::from_parts(epoch, 0),
                               .payload = payload,
                               .random_access_offset = 0});
    };
    play_keyframe(5);
    play_keyframe(6);
    player->set_token(make_jwt("bob"));
    player->handle_timeout({});
    player->handle_timeout(TimePoint{delay});
    play_keyframe(5);
    EXPECT_EQ(output.played_count, delay == 1s ? 2 : 3);
  }
}

TEST(ViewerAccessTest, AccountChangeToAnotherRenditionReportsAGap) {
  SmallCluster cluster({}, 50, 0, 1, true, {SmallCluster::default_track, {TrackId{8}, low_rate}});
  TestNode& player = cluster.add_viewer("", make_jwt("alice"));
  cluster.run_for(3500ms);
  const SequenceNumber change_sequence = player.last_sequence.get_next();
  SequenceNumber next_sequence;
  set_token(player, make_jwt("bob"));
  dynamic_cast<Player&>(*player.node).set_max_rate(low_rate.mean_rate);
  for (int count = 0; count < 3000; ++count) {
    if (player.last_track_id != TrackId{8}) next_sequence = player.last_sequence.get_next();
    cluster.run_for(1ms);
  }
  ASSERT_EQ(player.last_track_id, TrackId{8});
  EXPECT_LE(next_sequence, change_sequence.get_next());  // The old session lasts one more RTT.
  EXPECT_EQ(player.notices[PlayerNotice::gap], std::to_string(next_sequence.value));
  EXPECT_EQ(player.skipped_count, 0);
}

class StreamLimitFaultTest : public testing::Test {
 protected:
  TestNode& add_stream() { return cluster.add_viewer("", "account"); }
  void freeze_schedulers(bool is_frozen) {
    for (TestNode* scheduler : cluster.get_schedulers()) scheduler->is_frozen = is_frozen;
  }

  SmallCluster cluster{{}, 40, 0, 2, true, {SmallCluster::default_track}, 1};
};

TEST_F(StreamLimitFaultTest, StopsTheLaterStreamAfterAnOutageOfAllSchedulers) {
  for (const Duration offset : {0ms, 1000ms, 2000ms, 3000ms}) {
    freeze_schedulers(true);
    TestNode& earlier = add_stream();
    cluster.run_for(10s + offset);
    TestNode& later = add_stream();
    cluster.run_for(25s);
    freeze_schedulers(false);
    cluster.run_for(25s);
    EXPECT_FALSE(earlier.notices.contains(PlayerNotice::access_denied));
    EXPECT_THAT(later.notices[PlayerNotice::access_denied], HasSubstr("too many streams"));
    cluster.remove_player(earlier);
  }
}

TEST_F(StreamLimitFaultTest, EarlierStreamContinuesAfterAnOutageOfAllEdges) {
  TestNode& earlier = add_stream();
  cluster.run_for(10s);
  const TestNode& later = add_stream();
  cluster.run_for(3s);
  ASSERT_GT(later.played_count, 0);
  for (TestNode* edge : cluster.get_edges()) edge->is_frozen = true;
  cluster.run_for(35s);
  for (TestNode* edge : cluster.get_edges()) edge->is_frozen = false;
  // `later` is readmitted first.
  earlier.filter_datagram = [](const Address&, Bytes&) { return false; };
  cluster.run_for(5s);
  earlier.filter_datagram = nullptr;
  cluster.run_for(30s);
  EXPECT_FALSE(earlier.notices.contains(PlayerNotice::access_denied));
  EXPECT_TRUE(later.notices.contains(PlayerNotice::access_denied));
}

TEST_F(StreamLimitFaultTest, DeviceThatResumesAfterASuspensionHasTheLaterStream) {
  TestNode& suspended = add_stream();
  cluster.run_for(10s);
  suspended.is_frozen = true;
  const TestNode& running = add_stream();
  cluster.run_for(40s);
  suspended.is_frozen = false;
  cluster.run_for(25s);
  EXPECT_TRUE(suspended.notices.contains(PlayerNotice::access_denied));
  EXPECT_FALSE(running.notices.contains(PlayerNotice::access_denied));
}

TEST_F(StreamLimitFaultTest, DeviceThatIsOnlineAgainForFiveSecondsStopsNoStream) {
  TestNode& offline = add_stream();
  cluster.run_for(10s);
  offline.filter_datagram = [](const Address&, Bytes&) { return false; };
  cluster.run_for(25s);
  const TestNode& running = add_stream();
  cluster.run_for(40s);
  offline.filter_datagram = nullptr;
  ASSERT_GT(count_played_chunks(cluster, offline, 5s), 0);
  cluster.remove_player(offline);
  cluster.run_for(15s);
  EXPECT_FALSE(running.notices.contains(PlayerNotice::access_denied));
}

TEST_F(StreamLimitFaultTest, HoldsWhileTheAccountsSchedulerIsDown) {
  cluster.get_schedulers()[cluster.get_keys().derive_viewer_id("account") % 2]->node.reset();
  const TestNode& earlier = add_stream();
  cluster.run_for(2s);
  TestNode& later = add_stream();
  cluster.run_for(22s);
  EXPECT_FALSE(earlier.notices.contains(PlayerNotice::access_denied));
  EXPECT_THAT(later.notices[PlayerNotice::access_denied], HasSubstr("too many streams"));
}

}  // namespace
}  // namespace fogrelay::player
