// What a player logs and releases when its process, its path or the origin is interrupted.
#include <gtest/gtest.h>

#include "roles/fog/fog_node.h"
#include "small_cluster.h"
#include "wire/channel_packet.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

// Freezes `player`, whose socket buffers what arrives in the first 4 s.
void suspend_player(SmallCluster& cluster, TestNode& player, Duration duration) {
  std::vector<std::pair<Address, Bytes>> buffer;
  std::unique_ptr<Node> node = std::move(player.node);
  player.filter_datagram = [&](const Address& source, Bytes& datagram) {
    buffer.emplace_back(source, datagram);
    return false;
  };
  cluster.run_for(4s);
  player.filter_datagram = nullptr;
  cluster.run_for(duration - 4s);
  player.node = std::move(node);
  player.pause_detector.advance_time(*player.node, cluster.get_time());
  for (const auto& [source, datagram] : buffer) {
    player.node->handle_datagram(cluster.get_time(), source, datagram);
  }
}

TEST(InterruptionTest, BufferedStripesOfANewEpochDoNotRenewAnExpiredSession) {
  SmallCluster cluster{{}, 100, 0};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(3s);
  cluster.start_origin();
  suspend_player(cluster, player, 23s);
  cluster.run_for(1s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::waiting));
}

TEST(InterruptionTest, RepeatsTheSkipReportThatAResetChannelLost) {
  SmallCluster cluster{{}, 100, 0, 2};
  TestNode& player = cluster.add_player(true);
  std::uint32_t reported_count = 0;
  for (TestNode* edge : cluster.get_edges()) {
    edge->observe_message = [&](const ControlMessage& message) {
      const auto* update = std::get_if<PlayerUpdate>(&message);
      if (update != nullptr) reported_count += update->skipped_count;
    };
  }
  cluster.run_for(3s);
  // The other edge names the lost chunks before the home edge's reset arrives.
  for (TestNode* edge : cluster.get_edges()) {
    if (player.direct_request_edges.contains(edge->address)) edge->access_delay = 100ms;
  }
  suspend_player(cluster, player, channel_idle_timeout + 4s);
  cluster.run_for(6s);
  EXPECT_GT(player.skipped_count, 0);
  EXPECT_EQ(reported_count, player.skipped_count);
}

TEST(InterruptionTest, ReportsAGapAfterChunksThatPlayWhileItWaitsToRejoin) {
  SmallCluster cluster{{}, 100, 0};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(3s);
  cluster.get_edges().front()->filter_datagram = [&](const Address& source, Bytes&) {
    return source.ip != player.address.ip;
  };
  player.is_frozen = true;  // It loses a chunk, which blocks the later ones.
  cluster.run_for(100ms);
  player.is_frozen = false;
  cluster.run_for(200ms);
  player.is_frozen = true;
  cluster.run_for(23s);
  const int played_count = player.played_count;
  player.is_frozen = false;
  cluster.run_for(3s);
  EXPECT_GT(player.played_count, played_count);
  EXPECT_GT(std::stoull(player.notices.at(PlayerNotice::gap)), player.last_sequence.value);
}

TEST(InterruptionTest, ReportsAGapForCorruptChunksUntilAnEdgeNamesThem) {
  static bool is_chunk_valid;
  is_chunk_valid = true;
  SmallCluster cluster{{}, 100, 24};
  const TestNode& reference = cluster.add_player();
  TestNode& player = cluster.add_player(
      false, {.verify_chunk = [](ByteView, const Key256&) { return is_chunk_valid; }});
  cluster.run_for(4s);
  player.filter_datagram = [&](const Address& source, Bytes&) { return !cluster.is_edge(source); };
  is_chunk_valid = false;
  cluster.run_for(1s);
  player.filter_datagram = [](const Address&, Bytes&) { return false; };
  cluster.run_for(3s);
  EXPECT_TRUE(player.notices.contains(PlayerNotice::gap));
  EXPECT_LT(player.skipped_count, 18);  // Unverified stripes do not show that the match goes on.
  player.filter_datagram = nullptr;
  is_chunk_valid = true;
  cluster.run_for(5s);
  EXPECT_EQ(player.played_count + player.skipped_count, reference.played_count);
}

TEST(InterruptionTest, RepeatsTheLeaveMessagesThatWereLostWhileUdpWasBlocked) {
  SmallCluster cluster{{}, 20, 10};
  std::vector<TestNode*> players(12);
  for (TestNode*& player : players) player = &cluster.add_player();
  cluster.run_for(8s);
  std::erase_if(players, [](const TestNode* player) { return player->played_count == 0; });
  ASSERT_GE(players.size(), 6);
  for (TestNode* player : players) {
    player->filter_datagram = [](const Address& source, Bytes&) {
      return source.transport == Transport::tcp;
    };
  }
  for (TestNode* fog : cluster.get_fog_nodes()) {
    fog->filter_datagram = [](const Address&, Bytes& datagram) {
      return !has_packet_type(datagram, PacketType::subscription_update);
    };
  }
  cluster.run_for(2s);
  ASSERT_TRUE(players.front()->notices.contains(PlayerNotice::tcp_fallback));
  for (TestNode& node : cluster.get_nodes()) node.filter_datagram = nullptr;
  cluster.run_for(9s);
  for (TestNode* player : players) player->played_count = player->skipped_count = 0;
  cluster.run_for(4s);  // About 72 chunks, of which the last may still wait for a batched repair.
  for (const TestNode* player : players) {
    EXPECT_GE(player->played_count, 50);
    EXPECT_EQ(player->skipped_count, 0);
  }
}

TEST(InterruptionTest, ExtraParityDoesNotReduceTheRepairAllowance) {
  SmallCluster cluster{{}, 100, 60};
  TestNode& player = cluster.add_player();
  cluster.run_for(4s);
  player.filter_datagram = [&, stripe_count = 0](const Address& source, Bytes& datagram) mutable {
    return !is_stripe_packet(datagram) || cluster.is_edge(source) || ++stripe_count % 7 >= 2;
  };
  cluster.run_for(30s);
  EXPECT_EQ(player.skipped_count, 0);
}

TEST(InterruptionTest, PlayersThatWaitForTheStreamStartAtItsFirstChunk) {
  SmallCluster cluster{{}, 100, 24, 1, false};
  std::vector<TestNode*> players(40);
  for (TestNode*& player : players) player = &cluster.add_player();
  cluster.run_for(2s);
  cluster.start_input();
  cluster.run_for(6s);
  EXPECT_EQ(players.front()->played_count, players.front()->last_sequence.get_index() + 1);
  for (const TestNode* player : players) EXPECT_EQ(player->skipped_count, 0);
}

TEST(InterruptionTest, WaitingPlayerAsksAtOnceIfItsAnswerWaitedThroughASuspension) {
  SmallCluster cluster{{}, 1, 0};
  TestNode& player = cluster.add_player(true);
  cluster.run_for(25ms);  // The request has left.
  suspend_player(cluster, player, 4500ms);
  ASSERT_EQ(player.retry_durations.size(), 1);
  cluster.run_for(100ms);
  EXPECT_EQ(player.retry_durations.size(), 2);
}

TEST(InterruptionTest, SendsNoLeaveToANodeThatAwaitsAReplacement) {
  SmallCluster cluster{{}, 100, 24};
  TestNode& player = cluster.add_player();
  cluster.run_for(4s);
  player.filter_datagram = [&](const Address& source, Bytes&) { return !cluster.is_edge(source); };
  for (TestNode* node : cluster.get_fog_nodes())
    dynamic_cast<fog::FogNode&>(*node->node).set_paused(true);
  cluster.run_for(100ms);
  int leave_count = 0;
  player.observe_message = [&](const ControlMessage& message) {
    const auto* update = std::get_if<SubscriptionUpdate>(&message);
    leave_count += update != nullptr && update->is_leaving ? 1 : 0;
  };
  player.filter_datagram = [](const Address& source, Bytes&) {
    return source.transport == Transport::tcp;
  };
  cluster.run_for(3s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::tcp_fallback));
  EXPECT_EQ(leave_count, 0);
}

TEST(InterruptionTest, ReadmittedPlayerPlaysTheNewestStripesOfItsEndedSession) {
  const Settings settings;
  const Bitrate rate = Bitrate::from_mbps(10);
  SmallCluster cluster{settings, 100, 0, 1, true, {{SmallCluster::track_id, {rate, rate}}}};
  TestNode& player = cluster.add_player(/*is_edge_only=*/true);
  const TestNode& reference_player = cluster.add_player(/*is_edge_only=*/true);
  cluster.run_for(3s);
  player.is_frozen = true;
  cluster.run_for(get_hold_duration(settings) - 1500ms);
  player.is_frozen = false;

  // The edge resumes the direct stripes, but its replies are dropped, so the lease expires.
  const TimePoint expiry_time = cluster.get_time() + 1500ms;
  bool has_edge_resumed = false;
  player.filter_datagram = [&](const Address& /*source*/, Bytes& datagram) {
    has_edge_resumed |= is_stripe_packet(datagram);
    if (is_stripe_packet(datagram)) return cluster.get_time() > expiry_time;
    return !has_edge_resumed && !has_packet_type(datagram, PacketType::sealed_reply);
  };
  cluster.run_for(4s);
  const SequenceNumber delivered_sequence = reference_player.last_sequence;
  cluster.run_for(50ms);
  ASSERT_LT(player.last_sequence, delivered_sequence);

  player.filter_datagram = [](const Address& /*source*/, Bytes& datagram) {
    return !is_stripe_packet(datagram);
  };
  cluster.run_for(3s);
  EXPECT_GE(player.last_sequence.get_index(), delivered_sequence.get_index());
}

}  // namespace
}  // namespace fogrelay::player
