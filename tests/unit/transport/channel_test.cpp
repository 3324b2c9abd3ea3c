#include "transport/channel.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "support/recording_network.h"
#include "transport/channel_authentication.h"
#include "transport/connection.h"
#include "wire/credentials.h"

namespace fogrelay::inline transport {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ChannelTest : public testing::Test, public ChannelListener, public MetricSink {
 protected:
  ChannelTest() {
    config.verify_viewer_token = [this](std::string_view token, Duration /*wall_time*/) {
      return token == valid_token ? TokenVerdict{"viewer"} : DenialCause::expired;
    };
    config.keys = make_key_ring(expand_test_seed(1));
    restart_server();
    create_client(PeerRole::fog, issue_fog_token(config.keys->get_secret(), 42));
  }
  void handle_open(TimePoint /*now*/, PeerIndex /*peer*/) override { ++open_count; }
  void handle_close(TimePoint /*now*/, PeerIndex /*peer*/) override { --open_count; }
  void handle_message(TimePoint /*now*/, PeerIndex peer, ByteView message) override {
    requests.emplace_back(to_string_view(message));
    if (requests.back() != "notification") server->send_message(peer, to_byte_view("reply"));
  }
  void restart_server() {
    server = std::make_unique<ChannelServer>(config, options, server_network, *this, random,
                                             defer_datagram);
  }
  void create_client(PeerRole role, const std::string& token) {
    identity = std::make_unique<ClientIdentity>(
        role, token, derive_server_public_key(config.keys->get_secret()), random);
    client = std::make_unique<ChannelClient>(*identity, client_network, Address::from_ipv4(1, 1));
  }
  void create_viewer_with_largest_token() {
    Bytes bytes(max_token_size);
    random.fill_bytes(bytes);
    valid_token = to_string_view(bytes);
    create_client(PeerRole::viewer, valid_token);
  }
  void deliver_to_server() {
    for (const SentDatagram& datagram : client_network.take_datagrams()) {
      client_datagrams.push_back(datagram.bytes);
      server->handle_datagram(now, client_address, datagram.bytes);
    }
  }
  void run_round_trip() {
    deliver_to_server();
    for (const auto& [destination, bytes] : server_network.take_datagrams()) {
      if (destination == client_address && client->handle_datagram(now, bytes)) ++reply_count;
    }
  }
  // Returns the number of round trips.
  int exchange_message(std::string_view message) {
    client->send_message(now, to_byte_view(message));
    int round_trip_count = 0;
    for (; !client_network.datagrams.empty(); ++round_trip_count) run_round_trip();
    return round_trip_count;
  }
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    metrics[std::string{name}] = value;
  }
  double get_counter(const std::string& name) {
    server->collect_metrics("edge", *this);
    return metrics.at("edge_" + name + "_total");
  }
  // The lease that an edge would give the client of the first channel.
  [[nodiscard]] Bytes issue_current_lease() const {
    const Peer& peer = server->get_peer(0);
    return issue_lease(config.keys->get_secret(),
                       {.viewer_id = peer.id,
                        .access_expiry = config.get_wall_time(peer.access_expiry),
                        .match = peer.match.value_or(MatchId{})});
  }

  TimePoint now{100s};
  Random random{expand_test_seed(2)};
  ServerConfig config;
  ChannelServerOptions options{.sends_probes = true};
  DatagramDeferrer defer_datagram;
  std::string valid_token = "valid";
  std::map<std::string, double> metrics;
  RecordingNetwork server_network;
  RecordingNetwork client_network;
  std::unique_ptr<ChannelServer> server;
  std::unique_ptr<ClientIdentity> identity;
  std::unique_ptr<ChannelClient> client;
  Address client_address = Address::from_ipv4(2, 2);
  std::vector<Bytes> client_datagrams;
  std::vector<std::string> requests;
  int open_count = 0;
  int reply_count = 0;
};

TEST_F(ChannelTest, ChannelThatOpensInACatchUpIsCheckedBeforeItsFirstLaterMessage) {
  const std::uint64_t viewer_id = config.keys->derive_viewer_id("viewer");
  for (const bool is_revoked : {false, true}) {
    restart_server();
    create_client(PeerRole::viewer, valid_token);
    requests.clear();
    *config.is_catching_up = true;
    server->set_revoked_viewers(is_revoked ? std::set<std::uint64_t>{} : std::set{viewer_id});
    exchange_message("first");
    server->close_idle_channels(now);
    EXPECT_TRUE(server->get_peer(0).is_provisional);
    EXPECT_THAT(requests, ElementsAre("first"));

    *config.is_catching_up = false;
    server->set_revoked_viewers(is_revoked ? std::set{viewer_id} : std::set<std::uint64_t>{});
    exchange_message("second");
    EXPECT_FALSE(server->get_peer(0).is_provisional);
    EXPECT_EQ(requests.size(), is_revoked ? 1 : 2);
    EXPECT_EQ(client->is_denied(), is_revoked);
  }
}

TEST_F(ChannelTest, DeliversMessagesAndIdentifiesThePeer) {
  exchange_message("first");
  exchange_message("second");
  EXPECT_THAT(requests, ElementsAre("first", "second"));
  EXPECT_EQ(reply_count, 2);
  EXPECT_EQ(server->get_peer(0).id, 42);
  EXPECT_EQ(client->get_observed_address(), client_address);
  EXPECT_TRUE(client->has_received_probe());
}

// New viewers have used up the key exchanges that the server runs at once.
class ChannelSurgeTest : public ChannelTest {
 protected:
  ChannelSurgeTest() {
    defer_datagram = [this](const Address&, ByteView datagram, std::function<void()> task) {
      if (has_room) tasks.emplace_back(std::move(task), Bytes(datagram.begin(), datagram.end()));
      return has_room;
    };
    restart_server();
    while (tasks.empty()) {
      create_client(PeerRole::viewer, valid_token);
      exchange_message("surge");
    }
    tasks.clear();
    requests.clear();
  }
  void run_tasks() {
    for (const auto& [task, datagram] : std::exchange(tasks, {})) {
      task();
      server->handle_datagram(now, client_address, datagram);
    }
  }

  bool has_room = true;
  std::vector<std::pair<std::function<void()>, Bytes>> tasks;
};

TEST_F(ChannelSurgeTest, OpensANewViewersChannelAfterItsDeferredKeyExchange) {
  create_viewer_with_largest_token();
  exchange_message("join");
  EXPECT_GT(tasks.size(), 1);
  EXPECT_THAT(requests, IsEmpty());
  run_tasks();
  EXPECT_THAT(requests, ElementsAre("join"));
}

TEST_F(ChannelSurgeTest, DefersNeitherFogNodesNorViewersWithALease) {
  create_client(PeerRole::viewer, valid_token);
  identity->lease = issue_current_lease();
  exchange_message("viewer");
  create_client(PeerRole::fog, issue_fog_token(config.keys->get_secret(), 42));
  exchange_message("fog");
  EXPECT_THAT(requests, ElementsAre("viewer", "fog"));
  EXPECT_THAT(tasks, IsEmpty());
}

TEST_F(ChannelSurgeTest, AnOverloadedThreadDoesNotCountAsTheViewersFailure) {
  create_client(PeerRole::viewer, valid_token);
  has_room = false;
  for (int count = 0; count < 50; ++count) exchange_message("dropped");
  has_room = true;
  exchange_message("join");
  run_tasks();
  EXPECT_THAT(requests, ElementsAre("join"));
}

TEST_F(ChannelSurgeTest, BoundsTheDeferredPacketsOfOneExchangeAndDeliversNoReplay) {
  create_client(PeerRole::viewer, valid_token);
  exchange_message("join");
  for (int count = 0; count < 100; ++count)
    server->handle_datagram(now, client_address, client_datagrams.back());
  EXPECT_EQ(tasks.size(), 8);
  run_tasks();
  EXPECT_THAT(requests, ElementsAre("join"));
}

TEST_F(ChannelTest, ConnectsWithinTheSmallestDatagramLimitAndReportsALargerMessage) {
  client_network.datagram_limit = server_network.datagram_limit = min_datagram_limit;
  create_viewer_with_largest_token();
  const std::string message(client->get_path().get_message_limit(), 'a');
  exchange_message(message);
  EXPECT_THAT(requests, ElementsAre(message));
  EXPECT_THAT(client_datagrams, testing::Each(testing::SizeIs(testing::Le(min_datagram_limit))));

  EXPECT_DEATH(client->send_message(now, Bytes(min_datagram_limit)),
               "invariant violated: a client's message fits");
  EXPECT_DEATH(server->send_message(0, Bytes(min_datagram_limit)),
               "invariant violated: a server's message fits");
}

TEST_F(ChannelTest, NatWithAPoolOfAddressesAndRandomPortsIsSymmetric) {
  exchange_message("first");
  const std::unique_ptr<ChannelClient> first_client = std::move(client);
  client = std::make_unique<ChannelClient>(*identity, client_network, Address::from_ipv4(1, 2));
  client_address = Address::from_ipv4(client_address.get_ipv4() + 1, client_address.port + 1);
  exchange_message("second");
  EXPECT_EQ(classify_nat(*first_client, *client), NatType::symmetric);
}

TEST_F(ChannelTest, DeniesAForgedTokenAndATokenForAnotherRole) {
  const std::vector<std::pair<PeerRole, std::string>> cases{
      {PeerRole::fog, issue_fog_token(expand_test_seed(3), 42)},
      {PeerRole::server, issue_fog_token(config.keys->get_secret(), 42)},
      {PeerRole::viewer, derive_server_token(config.keys->get_secret())}};
  for (const auto& [role, token] : cases) {
    create_client(role, token);
    exchange_message("request");
    EXPECT_TRUE(client->is_denied());
  }
  EXPECT_THAT(requests, IsEmpty());
  EXPECT_EQ(open_count, 0);
}

TEST_F(ChannelTest, IgnoresReplaysAndNeverAmplifiesToAnotherAddress) {
  exchange_message("first");
  exchange_message("second");
  const Address stranger = Address::from_ipv4(3, 3);
  for (const Bytes& datagram : client_datagrams) {
    server->handle_datagram(now, client_address, datagram);
    server_network.take_datagrams();
    server->handle_datagram(now, stranger, datagram);
    std::size_t reply_size = 0;
    for (const SentDatagram& reply : server_network.take_datagrams()) {
      reply_size += reply.bytes.size() + stranger.get_wire_overhead();
    }
    EXPECT_LE(reply_size, datagram.size() + stranger.get_wire_overhead());
  }
  EXPECT_THAT(requests, ElementsAre("first", "second"));
  EXPECT_EQ(open_count, 1);
}

TEST_F(ChannelTest, TwoServersThatReturnTheSameCookieGetDifferentKeys) {
  ChannelClient other_client{*identity, client_network, Address::from_ipv4(9, 9)};
  client->send_hello();
  deliver_to_server();
  Bytes cookie = server_network.take_datagrams().back().bytes;
  (void)client->handle_datagram(now, cookie);
  other_client.send_hello();
  std::copy_n(&client_network.datagrams.back().bytes[1], 8, &cookie[1]);  // The nonce.
  (void)other_client.handle_datagram(now, cookie);
  ASSERT_TRUE(client->has_keys() && other_client.has_keys());
  EXPECT_NE(client->get_keys().client_key, other_client.get_keys().client_key);
}

TEST_F(ChannelTest, ReplayedConnectDoesNotReopenAClosedChannel) {
  exchange_message("first");
  const Bytes connect = client_datagrams.back();
  server->close_channel(now, 0);
  for (int second = 0; second < 15; ++second) {
    server->handle_datagram(now, client_address, connect);
    EXPECT_EQ(open_count, 0) << second;
    server->close_idle_channels(now += 1s);
  }
}

TEST_F(ChannelTest, LargestTokenAndLargeMessageTakeTwoRoundTripsWithoutIpFragmentation) {
  create_viewer_with_largest_token();
  const std::string message(1100, 'm');
  EXPECT_EQ(exchange_message(message), 2);
  EXPECT_THAT(requests, ElementsAre(message));
  for (const Bytes& datagram : client_datagrams) EXPECT_LE(datagram.size() + 48, 1280);
  EXPECT_THROW(create_client(PeerRole::viewer, valid_token + "x"), std::invalid_argument);
}

TEST_F(ChannelTest, HandshakeSurvivesLossDuplicationAndReorderingWithoutRestarting) {
  for (int trial = 0; trial < 200; ++trial) {
    create_viewer_with_largest_token();
    requests.clear();
    std::multimap<TimePoint, SentDatagram> in_flight;
    for (int step = 0; step < 1500; ++step, now += 10ms) {
      if (step % 30 == 0) client->send_message(now, to_byte_view(std::to_string(step)));
      if (step % 100 == 0) server->close_idle_channels(now);
      for (RecordingNetwork* network : {&client_network, &server_network}) {
        for (const SentDatagram& datagram : network->take_datagrams()) {
          const double draw = random.generate_fraction();
          // 30% are lost, and 20% arrive twice.
          for (const double threshold : {0.3, 0.8}) {
            if (draw >= threshold) in_flight.emplace(now + random.add_jitter(300ms), datagram);
          }
        }
      }
      for (; !in_flight.empty() && in_flight.begin()->first <= now;
           in_flight.erase(in_flight.begin())) {
        const auto& [destination, bytes] = in_flight.begin()->second;
        if (destination == client_address) {
          (void)client->handle_datagram(now, bytes);
        } else {
          server->handle_datagram(now, client_address, bytes);
        }
      }
    }
    ASSERT_TRUE(client->is_established()) << trial;
    ASSERT_EQ(client->get_generation(), 0) << trial;
    ASSERT_EQ(std::set(requests.begin(), requests.end()).size(), requests.size()) << trial;
  }
}

TEST_F(ChannelTest, IncompleteCredentialsBeyondTheLimitEvictTheOldest) {
  options.max_reassembly_count = 2;
  restart_server();
  create_viewer_with_largest_token();
  std::vector<SentDatagram> last_fragments;
  for (client_address.port = 1; client_address.port <= 3; ++client_address.port) {
    create_client(PeerRole::viewer, valid_token);
    client->send_message(now, to_byte_view(std::to_string(client_address.port)));
    run_round_trip();
    last_fragments.push_back({client_address, client_network.datagrams.back().bytes});
    client_network.datagrams.pop_back();
    run_round_trip();
  }
  EXPECT_EQ(open_count, 0);
  for (const auto& [source, bytes] : last_fragments) server->handle_datagram(now, source, bytes);
  EXPECT_THAT(requests, ElementsAre("2", "3"));
}

TEST_F(ChannelTest, LimitsFailedHandshakesPerSourceButNotSuccessfulOnes) {
  for (const char* token : {"valid", "invalid"}) {
    for (int attempt = 0; attempt < 50; ++attempt, ++client_address.port) {
      create_client(PeerRole::viewer, token);
      exchange_message("request");
    }
  }
  EXPECT_EQ(open_count, 50);
  EXPECT_EQ(get_counter("denied_connections"), 20);
}

TEST_F(ChannelTest, DenialsOfAuthenticTokensCountForTheirAccountBeforeTheirAddress) {
  config.read_token_claims = [](std::string_view token) {
    return TokenClaims{std::string{token}, Duration::max()};
  };
  const auto connect_viewer = [&](const std::string& token) {
    ++client_address.port;
    create_client(PeerRole::viewer, token);
    exchange_message("request");
  };
  for (int index = 0; index < 100; ++index) connect_viewer(std::to_string(index));
  connect_viewer(valid_token);
  EXPECT_EQ(open_count, 1);
  for (int index = 0; index < 100; ++index) connect_viewer("one account");
  EXPECT_EQ(get_counter("denied_expired"), 140);
}

TEST_F(ChannelTest, DenialNamesItsCauseAndEndsWithAValidToken) {
  create_client(PeerRole::viewer, "old");
  exchange_message("refused");
  server->handle_datagram(now, client_address, client_datagrams.back());  // A duplicate.
  ASSERT_TRUE(client->is_denied());
  EXPECT_EQ(client->get_denial_cause(), DenialCause::expired);
  EXPECT_EQ(get_counter("denied_expired"), 1);
  EXPECT_EQ(exchange_message("during the backoff"), 0);
  now += 1s;
  EXPECT_EQ(exchange_message("refused again"), 2);

  identity->token = valid_token;
  exchange_message("accepted");
  EXPECT_FALSE(client->is_denied());
  EXPECT_THAT(requests, ElementsAre("accepted"));
}

TEST_F(ChannelTest, RetirementClosesAServerChannelUnlessItsClientHasTheNewSecret) {
  for (const bool has_new_secret : {true, false}) {
    const std::shared_ptr<KeyRing> ring = make_key_ring(expand_test_seed(1));
    config.keys = ring;
    open_count = 0;
    restart_server();
    identity = std::make_unique<ClientIdentity>(
        has_new_secret ? ring : std::make_shared<KeyRing>(*ring), random);
    client = std::make_unique<ChannelClient>(*identity, client_network, Address::from_ipv4(1, 1));
    exchange_message("before");
    *ring = ring->stage_generation(expand_test_seed(3), expand_test_seed(4)).activate_generation();
    exchange_message("during");
    *ring = ring->retire_generations();
    server->close_idle_channels(now);
    EXPECT_EQ(open_count, has_new_secret ? 1 : 0);
    exchange_message("after");
    exchange_message("retry");
    EXPECT_EQ(client->is_denied(), !has_new_secret);
  }
}

TEST_F(ChannelTest, OnlyADenialWithItsMacEndsASession) {
  for (const std::size_t removed_size : {sizeof(Key128), std::size_t{1}, std::size_t{0}}) {
    create_client(PeerRole::viewer, valid_token);
    exchange_message("first");
    server->deny_channel(now, 0, DenialCause::revoked_account);
    const Bytes denial = server_network.take_datagrams().at(0).bytes;
    (void)client->handle_datagram(now, ByteView{denial}.first(denial.size() - removed_size));
    EXPECT_EQ(client->is_denied(), removed_size == 0);
  }
  EXPECT_EQ(client->get_denial_cause(), DenialCause::revoked_account);

  create_client(PeerRole::viewer, valid_token);
  client->send_message(now, to_byte_view("first"));
  run_round_trip();
  Bytes forged = client_network.take_datagrams().at(0).bytes;
  forged.resize(channel_packet::prefix_size + 1 + sizeof(Key128));
  forged[0] = static_cast<std::uint8_t>(PacketType::denial);
  forged[channel_packet::prefix_size] = static_cast<std::uint8_t>(DenialCause::too_many_streams);
  (void)client->handle_datagram(now, forged);
  ASSERT_TRUE(client->is_denied());
  EXPECT_FALSE(ends_session(client->get_denial_cause()));
}

TEST_F(ChannelTest, EachMatchNeedsAValidToken) {
  const std::uint64_t stream_id = derive_stream_id("next");
  config.read_token_claims = [](std::string_view) { return TokenClaims{"viewer", 200s}; };
  create_client(PeerRole::viewer, valid_token);
  exchange_message("first");
  EXPECT_EQ(server->authorize_peer(now, 0, stream_id), MatchAccess::granted);

  // The lease outlasts the token for that match, also at another server.
  identity->lease = issue_current_lease();
  valid_token = "another";
  now = TimePoint{300s};
  EXPECT_EQ(server->authorize_peer(now, 0, derive_stream_id("other")), MatchAccess::needs_token);
  restart_server();
  client->discard_channel();
  exchange_message("second");
  config.matches->set_serial("other", 2);
  EXPECT_EQ(server->authorize_peer(now, 0, stream_id), MatchAccess::granted);

  config.matches->set_serial("next", 2);
  EXPECT_EQ(server->authorize_peer(now, 0, stream_id), MatchAccess::needs_token);
  server->request_token(now, 0);
  for (int attempt = 0; attempt < 3; ++attempt) exchange_message("refused");
  EXPECT_THAT(requests, ElementsAre("first", "second"));
  ASSERT_TRUE(client->is_denied());
  EXPECT_EQ(client->get_denial_cause(), DenialCause::expired);
}

TEST_F(ChannelTest, RequestForATokenResetsTheClientAtOnce) {
  exchange_message("first");
  server->request_token(now, 0);
  run_round_trip();
  exchange_message("second");
  EXPECT_THAT(requests, ElementsAre("first", "second"));
}

TEST_F(ChannelTest, LeaseKeepsItsExpiryAndItsSerialExactly) {
  const Key256& secret = config.keys->get_secret();
  const Bytes bytes = issue_lease(secret, {.access_expiry = 1h + 1us, .match = {1, UINT32_MAX}});
  const Lease lease = open_lease(secret, bytes).value();
  EXPECT_EQ(lease.access_expiry, 1h + 1us);
  EXPECT_EQ(lease.match.serial, UINT32_MAX);
}

TEST_F(ChannelTest, TokenForOtherStreamsDoesNotExtendALease) {
  const std::uint64_t stream_id = derive_stream_id("main");
  config.verify_viewer_token = [](std::string_view token, Duration) -> TokenVerdict {
    return RestrictedViewer{"viewer", {std::string{token}}};
  };
  create_client(PeerRole::viewer, "main");
  exchange_message("first");
  ASSERT_EQ(server->authorize_peer(now, 0, stream_id), MatchAccess::granted);
  const TimePoint expected_expiry = server->get_peer(0).access_expiry;
  const Bytes lease = issue_current_lease();

  now += 1s;
  identity->replace_token("other");
  exchange_message("second");
  ASSERT_FALSE(server->get_peer(0).stream_access.allows_stream(stream_id));
  EXPECT_EQ(server->get_peer(0).access_expiry, expected_expiry);

  Principal reconnected{.id = server->get_peer(0).id,
                        .access_expiry = now + lease_access_duration,
                        .stream_access = server->get_peer(0).stream_access};
  EXPECT_EQ(authorize_viewer(config, now, reconnected, stream_id, lease), MatchAccess::granted);
  EXPECT_EQ(reconnected.access_expiry, expected_expiry);
}

TEST_F(ChannelTest, TokenOfEarlierLoginKeysJoinsNoMatchAndEndsNone) {
  const std::uint64_t stream_id = derive_stream_id("next");
  create_client(PeerRole::viewer, valid_token);
  exchange_message("first");
  EXPECT_EQ(server->authorize_peer(now, 0, stream_id), MatchAccess::granted);
  config.get_login_key_version = [] { return 1; };
  EXPECT_EQ(server->authorize_peer(now, 0, stream_id), MatchAccess::granted);
  config.matches->set_serial("next", 2);
  EXPECT_EQ(server->authorize_peer(now, 0, stream_id), MatchAccess::needs_token);

  identity->replace_token(valid_token = "signed with the new key");
  exchange_message("second");
  EXPECT_EQ(server->authorize_peer(now, 0, stream_id), MatchAccess::granted);
}

TEST_F(ChannelTest, DeniesAClientWithAnotherServerKey) {
  identity->keys = {derive_server_public_key(expand_test_seed(3)), {}};
  exchange_message("request");
  ASSERT_TRUE(client->is_denied());
  EXPECT_EQ(client->get_denial_cause(), DenialCause::wrong_server_key);
}

TEST_F(ChannelTest, LeasesReplaceAnExpiredTokenOnlyForTheAccessDuration) {
  create_client(PeerRole::viewer, valid_token);
  exchange_message("first");
  valid_token = "newer";
  for (int hour = 1; hour <= 4; ++hour) {
    identity->lease = issue_current_lease();
    client->close_channel();
    restart_server();
    now += lease_access_duration / 4;
    exchange_message(std::to_string(hour));
    exchange_message("retry");
  }
  EXPECT_THAT(requests, ElementsAre("first", "1", "retry", "2", "retry", "3", "retry"));
  ASSERT_TRUE(client->is_denied());
  EXPECT_EQ(client->get_denial_cause(), DenialCause::expired);
}

TEST_F(ChannelTest, UsesALeaseThatArrivesBetweenTheCookieAndTheFirstMessage) {
  create_client(PeerRole::viewer, "old");
  client->send_hello();
  run_round_trip();
  identity->lease = issue_lease(config.keys->get_secret(), {.viewer_id = 7, .access_expiry = 1h});
  EXPECT_EQ(exchange_message("request"), 1);
  EXPECT_THAT(requests, ElementsAre("request"));
}

TEST_F(ChannelTest, FallsBackFromAForgedLeaseToTheToken) {
  create_client(PeerRole::viewer, valid_token);
  identity->lease = issue_lease(expand_test_seed(3), {.viewer_id = 7, .access_expiry = 1000h});
  exchange_message("lost");
  EXPECT_FALSE(client->is_denied());
  exchange_message("retry");
  EXPECT_THAT(requests, ElementsAre("retry"));
  EXPECT_EQ(get_counter("denied_invalid_lease"), 1);
  EXPECT_EQ(server->get_peer(0).id, config.keys->derive_viewer_id("viewer"));
}

TEST_F(ChannelTest, OnlyAValidTokenExtendsTheAccessOfAnOpenChannel) {
  create_client(PeerRole::viewer, valid_token);
  exchange_message("first");
  const TimePoint first_expiry = now + lease_access_duration;
  valid_token = std::string(3000, 'n');
  now += token_presentation_interval + 1s;
  exchange_message("expired");
  EXPECT_EQ(server->get_peer(0).access_expiry, first_expiry);
  EXPECT_EQ(get_counter("refused_token_renewals"), 1);

  identity->token = valid_token;
  now += token_presentation_interval + 1s;
  exchange_message("renewed");
  EXPECT_EQ(server->get_peer(0).access_expiry, now + lease_access_duration);
  exchange_message("last");
  EXPECT_TRUE(has_packet_type(client_datagrams.back(), PacketType::sealed));
  EXPECT_THAT(requests, ElementsAre("first", "expired", "renewed", "last"));
  EXPECT_EQ(client->get_generation(), 0);
}

TEST_F(ChannelTest, AcknowledgesACredentialWhoseMessageHasNoReply) {
  create_client(PeerRole::viewer, valid_token);
  for (int serial = 1; serial < 300; ++serial, now += token_presentation_interval + 1s) {
    for (const PacketType expected_type : {PacketType::connect, PacketType::sealed}) {
      exchange_message("notification");
      ASSERT_TRUE(has_packet_type(client_datagrams.back(), expected_type)) << serial;
    }
  }
  EXPECT_EQ(reply_count, 0);
  EXPECT_EQ(client->get_generation(), 0);
}

TEST_F(ChannelTest, TruncatedAndAlteredPacketsDeliverNothingAndLeaveTheChannelIntact) {
  client->send_hello();
  run_round_trip();
  for (const char* message : {"in a connect packet", "in a sealed packet"}) {
    requests.clear();
    client->send_message(now, to_byte_view(message));
    const Bytes packet = client_network.datagrams.at(0).bytes;
    for (std::size_t index = 0; index < packet.size(); ++index, now += 20ms) {
      Bytes altered = packet;
      altered[index] ^= 8;
      server->handle_datagram(now, client_address, altered);
      server->handle_datagram(now, client_address, Bytes(packet.data(), &packet[index]));
    }
    EXPECT_THAT(requests, IsEmpty());
    server_network.take_datagrams();
    now += 1s;  // Refills the limit on failed handshakes.
    run_round_trip();
    EXPECT_THAT(requests, ElementsAre(message));
  }
}

TEST_F(ChannelTest, ReconnectsAfterAServerRestart) {
  exchange_message("first");
  restart_server();
  exchange_message("lost");
  exchange_message("second");
  EXPECT_THAT(requests, ElementsAre("first", "second"));
  EXPECT_EQ(client->get_generation(), 1);
}

TEST_F(ChannelTest, SurvivesNatRebindingWithoutLosingAMessage) {
  exchange_message("first");
  for (const Address& address : {Address::from_ipv4(5, 5), Address::from_ipv4(2, 2)}) {
    client_address = address;
    EXPECT_EQ(exchange_message("moved"), 2);
    EXPECT_EQ(server->get_peer(0).address, address);
    EXPECT_EQ(client->get_observed_address(), address);
  }
  EXPECT_THAT(requests, ElementsAre("first", "moved", "moved"));
  EXPECT_EQ(reply_count, 3);
  EXPECT_EQ(client->get_generation(), 0);
}

TEST_F(ChannelTest, DoesNotMoveAChannelToAnUnvalidatedAddress) {
  exchange_message("first");
  const Address validated_address = std::exchange(client_address, Address::from_ipv4(5, 5));
  client->send_message(now, to_byte_view("second"));
  run_round_trip();
  client_address = Address::from_ipv4(6, 6);  // It has not received the challenge.
  deliver_to_server();
  EXPECT_EQ(server->get_peer(0).address, validated_address);
  EXPECT_THAT(requests, ElementsAre("first"));
}

TEST_F(ChannelTest, DeniesTheConnectOfProtocolVersionOneInItsOwnFormat) {
  Bytes packet(112, 7);
  packet[0] = 0x10;
  server->handle_datagram(now, client_address, packet);
  const Bytes cookie = server_network.take_datagrams().at(0).bytes;
  ASSERT_EQ(cookie.size(), 51);
  EXPECT_EQ(Bytes(cookie.begin(), cookie.begin() + 9), (Bytes{0x11, 7, 7, 7, 7, 7, 7, 7, 7}));

  packet[0] = 0x13;
  server->handle_datagram(now, client_address, packet);
  EXPECT_THAT(server_network.datagrams, IsEmpty());
  std::copy_n(&cookie[9], 24, &packet[1]);
  server->handle_datagram(now, client_address, packet);
  EXPECT_THAT(server_network.take_datagrams().at(0).bytes,
              ElementsAre(0x16, 7, 7, 7, 7, 7, 7, 7, 7));
  EXPECT_EQ(get_counter("denied_old_protocol"), 1);
  EXPECT_EQ(metrics.at("edge_clients_incompatible"), 1);
  EXPECT_EQ(metrics.at("edge_clients_misconfigured"), 0);
}

TEST_F(ChannelTest, DeniesTheConnectOfProtocolVersionTwo) {
  client->send_message(now, to_byte_view("first"));
  run_round_trip();
  client_network.datagrams.at(0).bytes[channel_packet::role_offset] &= 0x0f;
  run_round_trip();
  EXPECT_THAT(requests, IsEmpty());
  EXPECT_EQ(client->get_denial_cause(), DenialCause::old_protocol);
  EXPECT_EQ(get_counter("denied_old_protocol"), 1);
}

TEST_F(ChannelTest, ReportsAServerOfProtocolVersionTwo) {
  client->send_message(now, to_byte_view("first"));
  run_round_trip();
  Bytes denial = client_network.datagrams.at(0).bytes;
  denial.resize(channel_packet::prefix_size);
  denial[0] = static_cast<std::uint8_t>(PacketType::denial);
  denial.push_back(static_cast<std::uint8_t>(DenialCause::wrong_server_key));
  EXPECT_FALSE(client->handle_datagram(now, denial));
  EXPECT_EQ(client->get_denial_cause(), DenialCause::old_protocol);
}

TEST_F(ChannelTest, ClosesAnIdleChannelButNotBecauseOfItsOwnPause) {
  exchange_message("first");
  server->close_idle_channels(now);
  now += 60s;
  server->handle_resume(now, 60s);
  server->close_idle_channels(now);
  EXPECT_EQ(open_count, 1);
  for (int second = 0; second < 7; ++second) server->close_idle_channels(now += 1s);
  EXPECT_EQ(open_count, 0);
}

TEST(LeaseTest, IsValidOnlyForItsViewerUntilItsExpiry) {
  const Key256 secret = expand_test_seed(1);
  Bytes lease = issue_lease(secret, {.viewer_id = 7, .expiry = 100s});
  EXPECT_TRUE(make_key_ring(secret)->verify_lease(7, lease, 99s));
  EXPECT_FALSE(make_key_ring(secret)->verify_lease(7, lease, 100s));
  EXPECT_FALSE(make_key_ring(secret)->verify_lease(8, lease, 99s));
  ++lease[3];
  EXPECT_FALSE(make_key_ring(secret)->verify_lease(7, lease, 99s));
}

}  // namespace
}  // namespace fogrelay::inline transport
