#include "roles/fog/fog_node.h"

#include <gtest/gtest.h>

#include "support/recording_network.h"
#include "transport/subscription_packet.h"
#include "unit/roles/player/small_cluster.h"
#include "wire/stripe_packet.h"

namespace fogrelay::fog {
namespace {

TEST(FogConfigTest, RejectsAMalformedToken) {
  FogConfig config;
  config.cluster = std::make_shared<ClusterInfo>();
  config.token = "7.xyz";
  RecordingNetwork network;
  EXPECT_THROW(std::ignore = create_fog_node(config, network, {}), std::invalid_argument);
}

// The first of 20 fog nodes. Each has 4 Mbps, which is one stripe for fewer than 20 players.
class FogNodeTest : public testing::Test, private MetricSink {
 protected:
  void add_players(std::size_t player_count) {
    for (std::size_t index = 0; index < player_count; ++index) {
      players.push_back(&cluster.add_player());
      cluster.run_for(100ms);
    }
    cluster.run_for(3s);
  }

  double get_metric(const std::string& name) {
    fog.collect_metrics(*this);
    return metrics_.at(name);
  }

  double measure_upload_mbps() {
    const std::uint64_t initial_count = fog.get_sent_byte_count();
    cluster.run_for(1s);
    return static_cast<double>(fog.get_sent_byte_count() - initial_count) * 8e-6;
  }

  void expect_no_skips() const {
    for (const player::TestNode* player : players) {
      EXPECT_GT(player->played_count, 0);
      EXPECT_EQ(player->skipped_count, 0);
    }
  }

  player::SmallCluster cluster{{}, 100, 20};
  player::TestNode& host = *cluster.get_fog_nodes().front();
  FogNode& fog = dynamic_cast<FogNode&>(*host.node);
  std::vector<player::TestNode*> players;

 private:
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    metrics_[std::string{name}] = value;
  }

  std::map<std::string, double> metrics_;
};

TEST_F(FogNodeTest, IsReadyOnlyWithBothAFeedAndAScheduler) {
  for (player::TestNode* server : {cluster.get_edges()[0], cluster.get_schedulers()[0]}) {
    server->is_frozen = true;
    cluster.run_for(5s);
    EXPECT_FALSE(fog.is_ready());
    server->is_frozen = false;
    cluster.run_for(5s);
    EXPECT_TRUE(fog.is_ready());
  }
}

TEST_F(FogNodeTest, RequestsALostFeedStripeUntilItArrives) {
  add_players(10);
  std::optional<SequenceNumber> lost_sequence;
  bool is_lossy = true;
  int delivered_count = 0;
  host.filter_datagram = [&](const Address& /*source*/, Bytes& datagram) {
    const auto packet = parse_stripe_packet(datagram);
    if (!packet) return true;
    if (!lost_sequence) lost_sequence = packet->header.sequence;
    if (packet->header.sequence != lost_sequence) return true;
    delivered_count += is_lossy ? 0 : 1;
    return !is_lossy;
  };
  cluster.run_for(400ms);  // The first repair is lost too.
  is_lossy = false;
  cluster.run_for(3s);
  EXPECT_EQ(delivered_count, get_metric("fog_stripes"));
}

TEST_F(FogNodeTest, FillsItsUploadCapAndFollowsALowerOne) {
  add_players(22);
  EXPECT_EQ(get_metric("fog_subscribers"), get_metric("fog_slots"));
  const double upload_mbps = measure_upload_mbps();
  EXPECT_GT(upload_mbps, 3.5);
  EXPECT_LE(upload_mbps, 4 * 1.01);
  fog.set_upload_cap(Bitrate::from_mbps(2));
  for (int second = 0; second < 4; ++second) EXPECT_LE(measure_upload_mbps(), 2 * 1.01);
  EXPECT_NEAR(get_metric("fog_subscribers"), 9, 1);
  expect_no_skips();
}

TEST_F(FogNodeTest, HandsItsPlayersOverWhilePausedAndServesAgainAfterwards) {
  add_players(10);
  ASSERT_GT(get_metric("fog_subscribers"), 0);
  fog.set_paused(true);
  add_players(10);
  EXPECT_EQ(get_metric("fog_subscribers"), 0);
  EXPECT_EQ(get_metric("fog_stripes"), 0);
  fog.set_paused(false);
  cluster.run_for(10s);
  EXPECT_GT(get_metric("fog_subscribers"), 0);
  expect_no_skips();
}

TEST_F(FogNodeTest, SendsTheStripesThatQueuedDuringAFreezeOfASecond) {
  add_players(6);
  const double upload_mbps = measure_upload_mbps();
  ASSERT_GT(upload_mbps, 0.2);
  std::vector<std::pair<Address, Bytes>> queued_datagrams;
  host.filter_datagram = [&](const Address& source, const Bytes& datagram) {
    if (cluster.is_edge(source)) queued_datagrams.emplace_back(source, datagram);
    return false;
  };
  const std::unique_ptr<Node> node = std::move(host.node);
  cluster.run_for(1100ms);

  const std::uint64_t initial_count = fog.get_sent_byte_count();
  const TimePoint resume_time = cluster.get_time();
  node->handle_resume(resume_time, 1100ms);
  for (const auto& [source, datagram] : queued_datagrams)
    node->handle_datagram(resume_time, source, datagram);
  for (TimePoint now = resume_time; now < resume_time + 600ms; now += 1ms)
    node->handle_timeout(now);
  EXPECT_GT(static_cast<double>(fog.get_sent_byte_count() - initial_count) * 8e-6,
            0.8 * upload_mbps);
}

TEST_F(FogNodeTest, EndsASubscriptionAsSoonAsThePlayerLeaves) {
  add_players(10);
  ASSERT_GT(get_metric("fog_subscribers"), 0);
  for (player::TestNode* player : players) cluster.remove_player(*player);
  cluster.run_for(100ms);
  EXPECT_EQ(get_metric("fog_subscribers"), 0);
}

TEST_F(FogNodeTest, HandsOverThePlayersThatWereAdmittedLast) {
  add_players(16);
  cluster.remove_player(*players.front());
  add_players(1);  // It takes the first entry of the table.
  std::set<std::size_t> ending_indices;
  for (std::size_t index = 1; index < players.size(); ++index) {
    players[index]->observe_message = [&, index](const ControlMessage& message) {
      const auto* status = std::get_if<SubscriptionStatus>(&message);
      if (status != nullptr && status->state == SubscriptionState::ending)
        ending_indices.insert(index);
    };
  }
  fog.set_upload_cap(Bitrate::from_mbps(2));
  cluster.run_for(1s);
  ASSERT_FALSE(ending_indices.empty());
  EXPECT_EQ(*ending_indices.begin() + ending_indices.size(), players.size());
}

TEST_F(FogNodeTest, RefusesLaterJoinsUntilAShedPlayerConfirmsItsReplacement) {
  add_players(16);
  player::TestNode& shed_player = *players.back();
  shed_player.filter_datagram = [&](const Address& source, Bytes& /*datagram*/) {
    return std::ranges::count(cluster.get_fog_nodes(), source, &player::TestNode::address) > 0;
  };
  fog.set_upload_cap(Bitrate::from_mbps(2));
  cluster.run_for(7s);
  fog.set_upload_cap(Bitrate::from_mbps(4));
  const auto count_stripes_to_new_player = [&] {
    int stripe_count = 0;
    player::TestNode& player = cluster.add_player();
    player.filter_datagram = [&](const Address& source, Bytes& datagram) {
      stripe_count += source == host.address && is_stripe_packet(datagram) ? 1 : 0;
      return true;
    };
    cluster.run_for(3s);
    player.filter_datagram = nullptr;
    cluster.remove_player(player);
    return stripe_count;
  };
  EXPECT_EQ(count_stripes_to_new_player(), 0);
  EXPECT_LT(get_metric("fog_subscribers"), get_metric("fog_slots"));
  shed_player.filter_datagram = nullptr;
  cluster.run_for(5s);
  EXPECT_GT(count_stripes_to_new_player(), 0);
}

// Each player's datagrams are withheld from the node, and the test delivers them.
class SubscriptionTest : public FogNodeTest {
 protected:
  // Keeps the first update of each subscription.
  void withhold_updates() {
    host.filter_datagram = [this](const Address& source, Bytes& datagram) {
      if (!has_packet_type(datagram, PacketType::subscription_update)) return true;
      if (const auto packet = parse_subscription_packet(datagram)) {
        updates.try_emplace(packet->id, source, datagram);
      }
      return false;
    };
  }

  // Returns the number of subscriptions that the node serves afterwards.
  double deliver_updates() {
    EXPECT_FALSE(updates.empty());
    for (const auto& [id, update] : updates) {
      fog.handle_datagram(cluster.get_time(), update.first, update.second);
    }
    return get_metric("fog_subscribers");
  }

  std::map<std::uint64_t, std::pair<Address, Bytes>> updates;  // By subscription id.
};

TEST_F(SubscriptionTest, SendsNothingToSilentPlayersAndHoldsTheirSlotsForTheGracePeriod) {
  add_players(22);
  const double subscriber_count = get_metric("fog_subscribers");
  withhold_updates();
  cluster.run_for(Settings{}.grace_period - 1s);
  EXPECT_LT(measure_upload_mbps(), 0.05);
  EXPECT_EQ(deliver_updates(), subscriber_count);
}

TEST_F(SubscriptionTest, EndsSubscriptionsAfterTheGracePeriod) {
  add_players(10);
  withhold_updates();
  cluster.run_for(Settings{}.grace_period + 5s);
  EXPECT_EQ(deliver_updates(), 0);
}

TEST_F(SubscriptionTest, AcceptsATicketOnlyUnalteredAndFromItsAddress) {
  withhold_updates();
  add_players(5);
  for (auto [id, update] : updates) {
    auto& [source, datagram] = update;
    fog.handle_datagram(cluster.get_time(), cluster.get_fog_nodes().back()->address, datagram);
    datagram.back() ^= 1U;
    fog.handle_datagram(cluster.get_time(), source, datagram);
  }
  EXPECT_EQ(get_metric("fog_subscribers"), 0);
  EXPECT_GT(deliver_updates(), 0);
}

TEST_F(SubscriptionTest, AcceptsBrowsersFromAnyPortAndSizesItsSlotsForThem) {
  fog.set_upload_cap(Bitrate::from_mbps(100));
  withhold_updates();
  add_players(5);
  const double native_slot_count = get_metric("fog_slots");
  for (auto& [id, update] : updates) update.first = {update.first.ip, 2, Transport::webrtc};
  EXPECT_GT(deliver_updates(), 0);
  EXPECT_NEAR(native_slot_count / get_metric("fog_slots"), 1.0145, 0.003);
}

TEST_F(SubscriptionTest, SizesItsSlotsForTheLargerPacketsOfDataChannels) {
  fog.set_upload_cap(Bitrate::from_mbps(100));
  withhold_updates();
  add_players(5);
  const double native_slot_count = get_metric("fog_slots");
  for (auto& [id, update] : updates) update.first = {update.first.ip, 2, Transport::data_channel};
  EXPECT_GT(deliver_updates(), 0);
  EXPECT_NEAR(native_slot_count / get_metric("fog_slots"), 1.048, 0.004);
}

TEST_F(SubscriptionTest, RefusesAnExpiredTicket) {
  withhold_updates();
  add_players(5);
  for (player::TestNode* player : players) cluster.remove_player(*player);
  cluster.run_for(6s);
  EXPECT_EQ(deliver_updates(), 0);
}

TEST_F(FogNodeTest, StateNamesTheCauseOfAMissingFeed) {
  cluster.run_for(3s);
  host.filter_datagram = [](const Address& /*source*/, Bytes& datagram) {
    return !is_stripe_packet(datagram);
  };
  cluster.run_for(12s);
  EXPECT_EQ(fog.get_state(), BoxState::no_stripes);
  host.filter_datagram = {};
  cluster.get_edges()[0]->is_frozen = true;
  cluster.run_for(12s);
  EXPECT_EQ(fog.get_state(), BoxState::no_edge);
  cluster.get_edges()[0]->is_frozen = false;
  cluster.run_for(5s);
  EXPECT_EQ(fog.get_state(), BoxState::ready);
}

}  // namespace
}  // namespace fogrelay::fog
