#include "drivers/wasm/browser_network.h"

#include <gmock/gmock.h>

#include "wire/stripe_packet.h"

namespace fogrelay::wasm {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

class BrowserNetworkTest : public testing::Test, private ConnectionHost {
 protected:
  struct HostConnection {
    Bytes token;
    std::vector<Bytes> messages;
  };

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      network.set_time(now += 250ms);
      network.check_connections();
    }
  }
  void receive_datagram(ConnectionId id, Bytes datagram) {
    const RtpPayload payload = RtpPayloadEncoder{}.encode_datagram(datagram);
    network.handle_message(id, payload.timestamp, payload.bytes);
  }

  const Address udp_peer = Address::from_ipv4(1, 7000);
  const Address tcp_peer{udp_peer.ip, udp_peer.port, Transport::tcp};
  const Bytes request = Bytes(20, static_cast<std::uint8_t>(PacketType::sealed));
  TimePoint now;
  const Bytes site_probe = encode_site_probe(PacketType::site_probe, {.nonce = 7, .index = 1});
  int nat_probe_count = 0;
  int site_query_count = 0;
  std::map<ConnectionId, HostConnection> connections;
  std::vector<std::pair<Address, Bytes>> datagrams;
  BrowserNetwork network{*this, [this](const Address& source, ByteView datagram) {
                           datagrams.emplace_back(source, Bytes(datagram.begin(), datagram.end()));
                         }};

 private:
  void open_connection(ConnectionId id, const Address& /*peer*/,
                       const std::optional<IntroductionRoute>& introduction) override {
    const ByteView token = introduction ? introduction->token : ByteView{};
    connections[id].token.assign(token.begin(), token.end());
  }
  void send_message(ConnectionId id, ByteView message) override {
    connections.at(id).messages.emplace_back(message.begin(), message.end());
  }
  void close_connection(ConnectionId id) override { EXPECT_EQ(connections.erase(id), 1); }
  void probe_nat(const Address& /*edge*/, const Address& /*scheduler*/) override {
    ++nat_probe_count;
  }
  void query_site(const Address& /*scheduler*/) override { ++site_query_count; }
};

TEST_F(BrowserNetworkTest, AnswersEachSiteProbeOfAListedHomeWithoutAConnection) {
  for (const std::uint32_t site_id : {0, 299}) {
    datagrams.clear();
    network.send(udp_peer, site_probe, {});
    network.handle_site_port(encode_site_port(site_id));
    network.handle_site_port(encode_site_port(5));  // Without a query.
    const Bytes reply = encode_site_probe(PacketType::site_probe_reply,
                                          {.nonce = 7, .index = 1, .site_id = site_id});
    EXPECT_THAT(datagrams, ElementsAre(testing::Pair(udp_peer, reply)));
  }
  EXPECT_EQ(site_query_count, 2);
  EXPECT_EQ(network.get_attempt_count(), 0);
}

TEST_F(BrowserNetworkTest, SendsTheSiteProbeOverAConnectionIfThePortNamesNoSite) {
  network.send(udp_peer, site_probe, {});
  network.handle_site_port(encode_site_port(100'000));
  network.handle_open(1);
  EXPECT_THAT(connections.at(1).messages, ElementsAre(site_probe));
  EXPECT_THAT(datagrams, IsEmpty());
}

TEST_F(BrowserNetworkTest, ProbesOverConnectionsAfterAnUnansweredQueryAndClosesTheUnusedOnes) {
  const Address other_peer = Address::from_ipv4(2, 7000);
  for (const Address& peer : {udp_peer, udp_peer, other_peer}) network.send(peer, site_probe, {});
  EXPECT_EQ(site_query_count, 1);
  network.send(other_peer, request, {});
  for (const ConnectionId id : {1, 2}) {
    network.handle_open(id);
    receive_datagram(id, request);
  }
  advance_time(6s);
  EXPECT_THAT(connections, ElementsAre(Key(2)));
}

TEST_F(BrowserNetworkTest, ProbesTheNatUntilItHasAResultAndAgainAfterAnOutage) {
  const auto run_for = [&](Duration duration, bool has_traffic) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      if (has_traffic) receive_datagram(1, request);
      advance_time(250ms);
      (void)network.detect_nat(udp_peer, udp_peer);
    }
  };
  network.send(udp_peer, request, {});
  network.handle_open(1);
  run_for(2 * nat_probe_timeout, true);
  EXPECT_EQ(nat_probe_count, 2);
  EXPECT_EQ(network.detect_nat(udp_peer, udp_peer), std::nullopt);

  const NatBehavior behavior{.filters_by_port = true};
  network.handle_nat_behavior(behavior);
  run_for(60s, true);
  EXPECT_EQ(nat_probe_count, 2);
  run_for(5s, false);
  EXPECT_EQ(nat_probe_count, 3);
  EXPECT_EQ(network.detect_nat(udp_peer, udp_peer), behavior);
}

TEST_F(BrowserNetworkTest, QueuesTheNewestDistinctDatagramsUntilTheConnectionOpens) {
  for (std::uint8_t value = 0; value < 20; ++value) {
    network.send(udp_peer, Bytes{static_cast<std::uint8_t>(value / 2)}, {});
  }
  EXPECT_FALSE(network.is_connected(udp_peer));
  EXPECT_THAT(connections.at(1).messages, IsEmpty());
  network.handle_open(1);
  EXPECT_TRUE(network.is_connected(udp_peer));
  EXPECT_EQ(connections.at(1).messages,
            (std::vector<Bytes>{{2}, {3}, {4}, {5}, {6}, {7}, {8}, {9}}));
}

TEST_F(BrowserNetworkTest, FramesDatagramsOnAWebSocketAndRejectsATruncatedFrame) {
  network.send(tcp_peer, Bytes{1}, Bytes{2, 3});
  network.handle_open(1);
  EXPECT_THAT(connections.at(1).messages, ElementsAre(Bytes{0, 3, 1, 2, 3}));
  network.handle_message(1, 0, Bytes{0, 1, 7, 0, 2, 8, 9, 0, 2, 5});
  EXPECT_THAT(datagrams,
              ElementsAre(std::pair{tcp_peer, Bytes{7}}, std::pair{tcp_peer, Bytes{8, 9}}));
  EXPECT_FALSE(network.is_connected(tcp_peer));
}

TEST_F(BrowserNetworkTest, KeepsAServerThatEchoesAndReplacesOneThatDoesNot) {
  const Bytes echo(echo_request.begin(), echo_request.end());
  network.send(udp_peer, request, {});
  network.handle_open(1);
  advance_time(250ms);
  EXPECT_THAT(connections.at(1).messages, ElementsAre(request, echo));
  receive_datagram(1, echo);
  advance_time(1min);
  EXPECT_THAT(connections, ElementsAre(Key(1)));

  network.send(udp_peer, request, {});
  advance_time(500ms);
  network.send(udp_peer, request, {});
  network.handle_open(2);
  EXPECT_THAT(connections, ElementsAre(Key(2)));
  EXPECT_THAT(connections.at(2).messages, ElementsAre(request));
  receive_datagram(1, request);
  EXPECT_THAT(datagrams, IsEmpty());
}

TEST_F(BrowserNetworkTest, ALateAnswerCancelsTheReplacementAndSilenceClosesBoth) {
  network.send(udp_peer, request, {});
  network.handle_open(1);
  advance_time(4s);
  EXPECT_THAT(connections, ElementsAre(Key(1), Key(2)));
  receive_datagram(1, request);
  EXPECT_EQ(datagrams.size(), 1);
  EXPECT_THAT(connections, ElementsAre(Key(1)));

  network.send(udp_peer, request, {});
  advance_time(14s);
  EXPECT_THAT(connections, ElementsAre(Key(1), Key(5)));
  advance_time(1s);
  EXPECT_THAT(connections, IsEmpty());
}

TEST_F(BrowserNetworkTest, RacesAStalledHandshakeWithASecondOneAndKeepsTheFirstToOpen) {
  for (const ConnectionId winner_offset : {0, 1}) {
    const ConnectionId id = network.get_attempt_count() + 1;
    const Address server = Address::from_ipv4(id, 7000);
    network.send(server, request, {});
    EXPECT_FALSE(network.is_reachable(server));
    network.handle_ice_success(id);
    EXPECT_TRUE(network.is_reachable(server));
    advance_time(1500ms);
    ASSERT_TRUE(connections.contains(id) && connections.contains(id + 1));
    network.handle_open(id + winner_offset);
    EXPECT_THAT(connections.at(id + winner_offset).messages, ElementsAre(request));
    EXPECT_FALSE(connections.contains(id + 1 - winner_offset));
    receive_datagram(id + winner_offset, request);
  }
}

TEST_F(BrowserNetworkTest, ClosesAnIntroducedFogNodeOnlyWhenItIsIdle) {
  network.request_introduction(udp_peer, Address::from_ipv4(2, 7001), Bytes{4, 5});
  network.send(udp_peer, request, {});
  EXPECT_EQ(connections.at(1).token, (Bytes{4, 5}));
  network.handle_open(1);
  for (int index = 0; index < 3; ++index) {
    receive_datagram(1, request);
    advance_time(4s);
  }
  EXPECT_EQ(datagrams, std::vector(3, std::pair{udp_peer, request}));
  advance_time(1s);
  EXPECT_THAT(connections, IsEmpty());
}

TEST_F(BrowserNetworkTest, ClosesASilentFogNodeOnlyWhileAnotherConnectionDelivers) {
  network.request_introduction(udp_peer, {}, Bytes{4, 5});
  network.send(Address::from_ipv4(2, 7000), request, {});
  for (const ConnectionId id : {1, 2}) network.handle_open(id);
  receive_datagram(2, request);
  for (const bool is_link_up : {false, true}) {
    for (int index = 0; index < 30; ++index) {
      if (network.is_connected(udp_peer)) network.send(udp_peer, request, {});
      if (is_link_up) receive_datagram(2, request);
      advance_time(500ms);
    }
    EXPECT_NE(network.is_connected(udp_peer), is_link_up);
  }
}

TEST_F(BrowserNetworkTest, APauseOfThePageIsNoSilenceOfAFogNode) {
  network.request_introduction(udp_peer, {}, Bytes{4, 5});
  network.send(Address::from_ipv4(2, 7000), request, {});
  for (const ConnectionId id : {1, 2}) network.handle_open(id);
  network.send(udp_peer, request, {});
  receive_datagram(2, request);
  network.set_time(now += 14s);
  receive_datagram(2, request);
  network.send(udp_peer, request, {});
  advance_time(500ms);
  EXPECT_TRUE(network.is_connected(udp_peer));
}

class SilentFogNodeTest : public BrowserNetworkTest {
 protected:
  // Connection 1 is unanswered for 4 s, while connection 2 delivers.
  SilentFogNodeTest() {
    network.request_introduction(udp_peer, {}, Bytes{4, 5});
    network.send(udp_peer, request, {});
    network.send(Address::from_ipv4(2, 7000), request, {});
    for (const ConnectionId id : {1, 2}) network.handle_open(id);
    while (now < TimePoint{4s}) {
      receive_datagram(2, request);
      advance_time(250ms);
    }
    datagrams.clear();
  }
};

TEST_F(SilentFogNodeTest, DeliversAgainOnItsConnection) {
  receive_datagram(1, request);
  EXPECT_THAT(datagrams, ElementsAre(std::pair{udp_peer, request}));
}

TEST_F(SilentFogNodeTest, GetsANewConnectionWithANewIntroduction) {
  network.request_introduction(udp_peer, {}, Bytes{6});
  ASSERT_THAT(connections, ElementsAre(Key(2), Key(3)));
  EXPECT_EQ(connections.at(3).token, Bytes{6});
}

TEST_F(BrowserNetworkTest, ReceivesFromAFogNodeThatResumesWithinTheSubscriptionTimeout) {
  const Bytes update{static_cast<std::uint8_t>(PacketType::subscription_update)};
  network.send(udp_peer, update, {});
  network.send(Address::from_ipv4(2, 7000), request, {});
  for (const ConnectionId id : {1, 2}) network.handle_open(id);
  for (int index = 0; index < 9; ++index) {
    network.send(udp_peer, update, {});
    receive_datagram(2, request);
    advance_time(500ms);
  }
  ASSERT_TRUE(network.is_connected(udp_peer));
  receive_datagram(1, request);
  EXPECT_EQ(datagrams.back(), std::pair(udp_peer, request));
}

TEST_F(BrowserNetworkTest, ReopensAnIntroducedFogNodeOnlyWithANewIntroduction) {
  network.request_introduction(udp_peer, {}, Bytes{4, 5});
  network.handle_open(1);
  advance_time(5s);
  for (int index = 0; index < 20; ++index) {
    network.send(udp_peer, request, {});
    advance_time(1500ms);
  }
  EXPECT_EQ(network.get_attempt_count(), 1);
  network.request_introduction(udp_peer, {}, Bytes{6});
  EXPECT_EQ(connections.at(2).token, Bytes{6});

  advance_time(10s);  // The attempt fails, and the idle entry expires.
  network.send(udp_peer, request, {});
  EXPECT_THAT(connections, ElementsAre(Key(3)));
}

TEST_F(BrowserNetworkTest, LimitsTheRateOfAttemptsToAPeerThatRefuses) {
  while (now < TimePoint{3s}) {
    network.send(tcp_peer, request, {});
    network.handle_failure(connections.begin()->first);
    advance_time(250ms);
  }
  EXPECT_EQ(network.get_attempt_count(), 3);
}

TEST_F(BrowserNetworkTest, ClosesItsConnectionsOnlyAfterALongSuspension) {
  network.send(udp_peer, request, {});
  network.handle_open(1);
  receive_datagram(1, request);
  network.request_introduction(Address::from_ipv4(2, 7000), udp_peer, Bytes{1});
  advance_time(6s);  // That node becomes unreachable.
  network.set_time(now += 15s);
  EXPECT_TRUE(network.is_connected(udp_peer));
  network.set_time(now += 30s);
  EXPECT_THAT(connections, IsEmpty());
}

}  // namespace
}  // namespace fogrelay::wasm
