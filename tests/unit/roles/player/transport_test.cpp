// UDP that fails during playback, its recovery, and what the viewer is told about each cause.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "ladder_cluster.h"
#include "transport/subscription_packet.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

using testing::HasSubstr;
using testing::Key;
using testing::UnorderedElementsAre;

constexpr int chunks_per_second = 18;

class TransportTest : public testing::Test {
 protected:
  TransportTest() {
    player.filter_datagram = [this](const Address& source, Bytes& datagram) {
      if (source.transport == Transport::udp && drops_udp && drops_udp(datagram)) return false;
      if (is_stripe_packet(datagram)) {
        tcp_stripe_count += source.transport == Transport::tcp ? 1 : 0;
        fog_stripe_count += cluster.is_edge(source) ? 0 : 1;
      }
      return true;
    };
    cluster.run_for(4s);
  }

  void expect_playback(Transport transport) {
    const int played_count = player.played_count;
    tcp_stripe_count = fog_stripe_count = 0;
    cluster.run_for(3s);
    EXPECT_GE(player.played_count - played_count, 3 * chunks_per_second - 1);
    const bool is_tcp = transport == Transport::tcp;
    EXPECT_GT(is_tcp ? tcp_stripe_count : fog_stripe_count, 3 * chunks_per_second * 19);
    EXPECT_EQ(is_tcp ? fog_stripe_count : tcp_stripe_count, 0);
  }

  SmallCluster cluster{{}, 100, 60};
  TestNode& player = cluster.add_player();
  std::function<bool(const Bytes&)> drops_udp;
  int tcp_stripe_count = 0;
  int fog_stripe_count = 0;
};

class PathMtuTest : public TransportTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(PathMtuTest, UsesTcpWithoutASkipForAsLongAsTheFaultLasts) {
  for (int repetition = 0; repetition < 2; ++repetition) {
    drops_udp = [](const Bytes& datagram) {
      return datagram.size() + ipv4_udp_overhead > GetParam();
    };
    player.notices.clear();
    cluster.run_for(8s);
    expect_playback(Transport::tcp);
    EXPECT_THAT(player.notices, UnorderedElementsAre(Key(PlayerNotice::tcp_fallback)));
    EXPECT_THAT(player.notices[PlayerNotice::tcp_fallback],
                HasSubstr(GetParam() == 0 ? "blocked" : "path MTU"));
    drops_udp = nullptr;
    cluster.run_for(4s);
    expect_playback(Transport::udp);
  }
  EXPECT_EQ(player.skipped_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Sizes, PathMtuTest, testing::Values(0, 576, 1280, 1380));

class BlockedHandshakeTest : public testing::TestWithParam<int> {};

TEST_P(BlockedHandshakeTest, PlayerUsesTcpWithin3SecondsIfUdpStopsAfterItsFirstDatagrams) {
  SmallCluster cluster{{}, 100, 60};
  cluster.run_for(2s);
  TestNode& player = cluster.add_player();
  int udp_count = 0;
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (source.transport != Transport::udp) return true;
    return !is_stripe_packet(datagram) && ++udp_count <= GetParam();
  };
  cluster.run_for(3s);
  EXPECT_GT(player.played_count, 0);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::servers_unreachable));
}

INSTANTIATE_TEST_SUITE_P(Counts, BlockedHandshakeTest, testing::Values(1, 2, 3));

TEST(EdgePathMtuTest, PlayerWithSomeFogStripesUsesTcpIfAllEdgesLoseLargePackets) {
  SmallCluster cluster{{}, 100, 1, 4};
  TestNode& player = cluster.add_player();
  cluster.run_for(4s);
  ASSERT_GT(player.fog_byte_count, 0);
  ASSERT_EQ(player.direct_request_edges.size(), 1);
  player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
    return source.transport == Transport::tcp || !cluster.is_edge(source) || datagram.size() < 1000;
  };
  cluster.run_for(20s);
  EXPECT_EQ(player.skipped_count, 0);
  EXPECT_LT(player.last_delay, 300ms);
  EXPECT_THAT(player.notices[PlayerNotice::tcp_fallback], HasSubstr("path MTU"));
}

TEST(EdgePathMtuTest, PlayerOnTcpLeavesFogNodesThatDeliverOnlySmallStripes) {
  // In a ladder, the chunk before each keyframe is short.
  SmallCluster cluster({}, 50, 24, 1, true, {make_track(7, 1000), make_track(8, 600)});
  TestNode& player = cluster.add_player();
  cluster.run_for(5s);
  int small_fog_stripe_count = 0;
  player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
    if (source.transport == Transport::udp && datagram.size() > 1252) return false;
    small_fog_stripe_count += is_stripe_packet(datagram) && !cluster.is_edge(source) ? 1 : 0;
    return true;
  };
  cluster.run_for(30s);
  ASSERT_GT(small_fog_stripe_count, 0);
  EXPECT_THAT(player.notices[PlayerNotice::tcp_fallback], HasSubstr("path MTU"));
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(EdgePathMtuTest, PlayersThatProbeTogetherUseTcpWithoutASkip) {
  const auto count_skips = [](std::size_t player_count) {
    SmallCluster cluster{{}, 50, 0};
    std::vector<TestNode*> players(player_count);
    for (TestNode*& player : players) player = &cluster.add_player();
    cluster.run_for(4s);
    for (TestNode* player : players) {
      player->filter_datagram = [](const Address& source, const Bytes& datagram) {
        return source.transport == Transport::tcp || datagram.size() < 1000;
      };
    }
    cluster.run_for(6s);
    int skipped_count = 0;
    for (const TestNode* player : players) skipped_count += player->skipped_count;
    return skipped_count;
  };
  EXPECT_EQ(count_skips(6), 0);
  // Their full-size probes exceed the edge's padding limit.
  EXPECT_EQ(count_skips(10), 0);
}

TEST_F(TransportTest, DoesNotRelyOnAnAssignmentThatArrivesAfterTheChangeToTcp) {
  const Address scheduler = cluster.get_schedulers().front()->address;
  std::vector<Bytes> delayed_datagrams;
  std::vector<Bytes> probe_replies;
  // The probe replies that cause the change are delayed until an assignment is on its way.
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (has_packet_type(datagram, PacketType::path_probe_reply) && datagram.size() < 1250) {
      probe_replies.push_back(datagram);
      return probe_replies.size() == 1;
    }
    if (source == scheduler) {
      delayed_datagrams.push_back(datagram);
      for (const Bytes& reply : probe_replies) {
        player.node->handle_datagram(cluster.get_time(), cluster.get_edges().front()->address,
                                     reply);
      }
    }
    return source.transport == Transport::tcp || (source != scheduler && datagram.size() < 1250);
  };
  cluster.get_edges().front()->filter_datagram = [&](const Address& source, Bytes&) {
    if (source.transport == Transport::udp) return true;
    for (const Bytes& datagram : std::exchange(delayed_datagrams, {})) {
      player.node->handle_datagram(cluster.get_time(), scheduler, datagram);
    }
    return true;
  };
  cluster.run_for(15s);
  EXPECT_EQ(player.skipped_count, 0);
  EXPECT_LT(player.last_delay, 300ms);
  struct : MetricSink {
    void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
      if (name == "edge_player_fog_stripes") reported_count = value;
    }
    std::optional<double> reported_count;
  } sink;
  cluster.get_edges().front()->node->collect_metrics(sink);
  EXPECT_EQ(sink.reported_count, 0);
}

TEST_F(TransportTest, UsesTcpIfOnlyTheUplinkBlocksUdp) {
  for (TestNode& node : cluster.get_nodes()) {
    if (&node == &player) continue;
    node.filter_datagram = [&](const Address& source, Bytes&) { return source != player.address; };
  }
  cluster.run_for(5s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::tcp_fallback));
  cluster.run_for(subscription_timeout);  // Fog nodes send until they miss the renewals.
  expect_playback(Transport::tcp);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST_F(TransportTest, UsesTcpWhileUdpIsRateLimited) {
  TokenBucket limit{1.5e6 / 8, 30'000};
  drops_udp = [&](const Bytes& datagram) {
    return !limit.try_consume_tokens(cluster.get_time(), static_cast<double>(datagram.size()));
  };
  cluster.run_for(15s);
  expect_playback(Transport::tcp);
  EXPECT_THAT(player.notices[PlayerNotice::tcp_fallback], HasSubstr("too many UDP packets"));
  const int skipped_count = player.skipped_count;
  cluster.run_for(20s);  // Includes one attempt to return.
  EXPECT_LT(player.skipped_count - skipped_count, chunks_per_second);
  EXPECT_FALSE(player.notices.contains(PlayerNotice::downlink_too_slow));
  drops_udp = nullptr;
  cluster.run_for(30s);
  expect_playback(Transport::udp);
}

// The 25 s include one retest of UDP.
int count_throttled_udp_skips(double limit_mbps, std::uint32_t fog_count) {
  SmallCluster cluster{{}, 50, fog_count};
  TestNode& player = cluster.add_player();
  cluster.run_for(5s);
  TokenBucket policer{Bitrate::from_mbps(limit_mbps).get_bytes_per_second(), 16'000};
  player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
    return source.transport == Transport::tcp ||
           policer.try_consume_tokens(cluster.get_time(), static_cast<double>(datagram.size()));
  };
  cluster.run_for(25s);
  EXPECT_GT(player.played_count, 400);
  return player.skipped_count;
}

TEST(ThrottledUdpTest, ViewerChangesToTcpWithoutASkip) {
  for (const std::uint32_t fog_count : {0U, 30U}) {
    for (const double limit_mbps : {0.5, 1.0, 1.5, 2.0}) {
      EXPECT_EQ(count_throttled_udp_skips(limit_mbps, fog_count), 0)
          << limit_mbps << " Mbps, " << fog_count << " fog nodes";
    }
  }
}

TEST(ThrottledUdpTest, DistantViewerStaysOnTcpAfterItsFirstSkips) {
  for (const Duration access_delay : {100ms, 130ms, 160ms}) {
    SmallCluster cluster{{}, 50, 0};
    TestNode& player = cluster.add_player();
    player.access_delay = access_delay;
    cluster.run_for(8s);
    TokenBucket policer{Bitrate::from_mbps(2).get_bytes_per_second(), 64'000};
    std::optional<TimePoint> first_stripe_time;
    player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
      const TimePoint now = cluster.get_time();
      if (source.transport == Transport::udp)
        return policer.try_consume_tokens(now, static_cast<double>(datagram.size()));
      if (!is_stripe_packet(datagram)) return true;
      // The cluster's TCP has no slow start, which takes about four round trips.
      if (!first_stripe_time) first_stripe_time = now;
      return now - *first_stripe_time > 8 * access_delay;
    };
    cluster.run_for(12s);
    const int skipped_count = player.skipped_count;
    cluster.run_for(8s);
    EXPECT_EQ(player.skipped_count, skipped_count) << access_delay / 1ms << " ms";
    EXPECT_TRUE(player.notices.contains(PlayerNotice::tcp_fallback));
  }
}

TEST_F(TransportTest, OneRetransmittedProbeDoesNotKeepAViewerOnThrottledUdp) {
  TokenBucket policer{Bitrate::from_mbps(2).get_bytes_per_second(), 16'000};
  int reply_count = 0;
  player.filter_datagram = [&](const Address& source, const Bytes& datagram) {
    if (source.transport == Transport::udp)
      return policer.try_consume_tokens(cluster.get_time(), static_cast<double>(datagram.size()));
    // TcpLossProbe gives the same result for a missing reply as for a retransmitted one.
    return !has_packet_type(datagram, PacketType::path_probe_reply) || ++reply_count != 10;
  };
  cluster.run_for(25s);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(ThrottledUdpTest, LimitAboveHalfTheStreamRateCausesNoSkip) {
  int skipped_count = 0;
  for (const std::uint32_t fog_count : {0U, 30U}) {
    for (const double limit_mbps : {2.5, 3.0, 3.5, 3.9})
      skipped_count += count_throttled_udp_skips(limit_mbps, fog_count);
  }
  EXPECT_EQ(skipped_count, 0);
}

TEST_F(TransportTest, StaysOnUdpUnderRandomLoss) {
  std::mt19937 generator{1};
  drops_udp = [&](const Bytes&) { return generator() % 100 < 15; };
  cluster.run_for(30s);
  EXPECT_EQ(tcp_stripe_count, 0);
}

TEST_F(TransportTest, StaysOnUdpIfASlowDownlinkLosesTcpToo) {
  unsigned loss_percent = 40;
  std::mt19937 generator{1};
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    tcp_stripe_count += source.transport == Transport::tcp && is_stripe_packet(datagram) ? 1 : 0;
    return generator() % 100 >= loss_percent;
  };
  cluster.run_for(25s);
  loss_percent = 55;
  cluster.run_for(25s);
  loss_percent = 70;
  cluster.run_for(25s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::downlink_too_slow));
  EXPECT_EQ(tcp_stripe_count, 0);
}

// The parameters are the outage's duration in seconds and the fog node count.
class OutageNoticeTest : public testing::TestWithParam<std::tuple<int, std::uint32_t>> {};

TEST_P(OutageNoticeTest, DoesNotBlameTheViewersNetwork) {
  const auto [seconds, fog_count] = GetParam();
  SmallCluster cluster{{}, 100, fog_count, 2};
  // The players differ in the phase of their reports and retries. The last four join in the
  // outage.
  std::vector<TestNode*> players;
  for (int index = 0; index < 10; ++index) {
    players.push_back(&cluster.add_player());
    for (TestNode* edge : cluster.get_edges()) edge->is_frozen = index >= 6;
    cluster.run_for(index >= 6 ? seconds * 250ms : 900ms);
  }
  EXPECT_EQ(players[0]->notices.contains(PlayerNotice::servers_unreachable), seconds > 3);
  EXPECT_FALSE(players[0]->notices.contains(PlayerNotice::servers_reachable));
  for (TestNode* edge : cluster.get_edges()) edge->is_frozen = false;
  cluster.run_for(12s);
  for (const TestNode* player : players) {
    EXPECT_GT(player->played_count, 0);
    EXPECT_FALSE(player->notices.contains(PlayerNotice::tcp_fallback));
    EXPECT_FALSE(player->notices.contains(PlayerNotice::downlink_too_slow));
    EXPECT_EQ(player->notices.contains(PlayerNotice::servers_reachable),
              player->notices.contains(PlayerNotice::servers_unreachable));
  }
}

INSTANTIATE_TEST_SUITE_P(Durations, OutageNoticeTest,
                         testing::Combine(testing::Values(1, 4, 9), testing::Values(0U, 30U)));

TEST(UnreachableNoticeTest, PrecedesTheHostsSilenceTimeoutOfThreeSeconds) {
  SmallCluster cluster{{}, 100, 0};
  const TestNode& player = cluster.add_player();
  cluster.run_for(5s);
  for (TestNode* edge : cluster.get_edges()) {
    edge->observe_message = [edge](const ControlMessage& /*message*/) { edge->is_frozen = true; };
  }
  while (!cluster.get_edges().front()->is_frozen) cluster.run_for(1ms);
  cluster.run_for(2800ms);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::servers_unreachable));
}

TEST_F(TransportTest, PlaysTheStripesThatArriveOverUdpAfterTheChangeToTcp) {
  TestNode& viewer = cluster.add_player(true);
  cluster.run_for(3s);
  std::vector<std::pair<Address, Bytes>> delayed_stripes;
  viewer.filter_datagram = [&](const Address& source, Bytes& datagram) {
    const bool is_udp = source.transport == Transport::udp;
    if (is_udp && is_stripe_packet(datagram)) delayed_stripes.emplace_back(source, datagram);
    return !is_udp && !is_stripe_packet(datagram);
  };
  for (int step = 0; step < 300 && !viewer.notices.contains(PlayerNotice::tcp_fallback); ++step)
    cluster.run_for(10ms);
  ASSERT_TRUE(viewer.notices.contains(PlayerNotice::tcp_fallback));
  const int played_count = viewer.played_count;
  for (const auto& [source, datagram] : delayed_stripes)
    viewer.node->handle_datagram(cluster.get_time(), source, datagram);
  EXPECT_GT(viewer.played_count, played_count + 5);
}

TEST_F(TransportTest, BacksOffBetweenTestsOfUdpAlsoAfterALossProbeOfTcpHasFailed) {
  TokenBucket limit{1.5e6 / 8, 30'000};
  bool is_tcp_open = false;
  int udp_handshake_count = 0;
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    if (source.transport == Transport::tcp) return is_tcp_open;
    udp_handshake_count +=
        cluster.is_edge(source) && has_packet_type(datagram, PacketType::cookie) ? 1 : 0;
    return limit.try_consume_tokens(cluster.get_time(), static_cast<double>(datagram.size()));
  };
  cluster.run_for(15s);
  is_tcp_open = true;
  udp_handshake_count = 0;
  cluster.run_for(45s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::tcp_fallback));
  EXPECT_LE(udp_handshake_count, 6);
}

TEST_F(TransportTest, SkipsNoSoonerThanTheDeadlineIfAllRoundTripsWereOverTcp) {
  TestNode& viewer = cluster.add_player(true);
  viewer.access_delay = 200ms;
  std::optional<std::uint16_t> lost_index;
  viewer.filter_datagram = [&](const Address& source, Bytes& datagram) {
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    return source.transport == Transport::tcp &&
           (!packet || static_cast<std::uint16_t>(packet->header.sequence.value) != lost_index);
  };
  cluster.run_for(10s);
  lost_index = viewer.last_sequence.get_index() + 10;
  cluster.run_for(4s);
  ASSERT_EQ(viewer.skipped_count, 1);
  EXPECT_GT(viewer.max_delay, 2s);
}

TEST_F(TransportTest, AsksForPendingChunksOverTcpBeforeItReturnsToUdp) {
  TestNode& viewer = cluster.add_player(true);
  viewer.access_delay = 200ms;
  bool is_udp_open = false;
  viewer.filter_datagram = [&](const Address& source, Bytes& datagram) {
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    return is_udp_open ? !packet || packet->header.stripe_index != 0
                       : source.transport == Transport::tcp;
  };
  cluster.run_for(10s);
  std::optional<TimePoint> hello_time;
  std::map<TimePoint, std::size_t> request_counts;
  for (TestNode* edge : cluster.get_edges()) {
    edge->filter_datagram = [&](const Address& source, Bytes& datagram) {
      if (source != viewer.address) return true;
      is_udp_open |= has_packet_type(datagram, PacketType::path_probe);
      if (!hello_time && has_packet_type(datagram, PacketType::hello))
        hello_time = cluster.get_time();
      return true;
    };
    edge->observe_message = [&](const ControlMessage& message) {
      if (const auto* repair = find_repair_request(message))
        request_counts[cluster.get_time()] += repair->requests.size();
    };
  }
  cluster.run_for(4s);
  EXPECT_GT(request_counts[hello_time.value_or(infinite_past)], 0);
}

}  // namespace
}  // namespace fogrelay::player
