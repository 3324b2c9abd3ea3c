// A fog node limits the subscriptions of one holder, and passes them on to its restarted player.
#include <gmock/gmock.h>

#include "support/metric_map.h"
#include "transport/connection.h"
#include "transport/subscription_packet.h"
#include "unit/roles/player/small_cluster.h"

namespace fogrelay::fog {
namespace {

using player::TestNode;

double count_subscribers(const player::SmallCluster& cluster) {
  double count = 0;
  for (const TestNode* fog : cluster.get_fog_nodes()) {
    MetricMap metrics;
    fog->node->collect_metrics(metrics);
    count += metrics.values.at("fog_subscribers");
  }
  return count;
}

// Requests 20 stripes every 2 s as if it held none, and subscribes with every ticket.
class GreedyPlayer final : public Node {
 public:
  GreedyPlayer(TestNode& host, const std::string& token, Bytes lease, const Address& scheduler)
      : host_(host),
        lease_(std::move(lease)),
        identity_(PeerRole::viewer, token,
                  derive_server_public_key(host.cluster.get_enrolment_secret()), random_),
        scheduler_(identity_, host, scheduler) {}

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (!scheduler_.is_from_server(source, datagram)) return;
    const Reception reception = scheduler_.receive_datagram(now, datagram);
    if (const auto* assignment = reception.find_message<Assignment>())
      grants.insert(grants.end(), assignment->grants.begin(), assignment->grants.end());
  }
  void handle_timeout(TimePoint now) override {
    if (now < next_timeout_) return;
    next_timeout_ = now + 500ms;
    if (++tick_count_ % 4 == 1) {
      scheduler_.send_request(now, AssignmentRequest{.request_id = tick_count_,
                                                     .lease = lease_,
                                                     .needed_count = data_stripe_count,
                                                     .track_id = player::SmallCluster::track_id});
    }
    for (const FogGrant& grant : grants) {
      const SubscriptionUpdate update{
          .ticket = grant.ticket, .ticket_address = host_.address, .session_age = 1h};
      send_subscription_packet(host_, grant.address, PacketType::subscription_update, grant.key,
                               tick_count_, encode_control_message(update));
    }
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return next_timeout_; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

  std::vector<FogGrant> grants;

 private:
  TestNode& host_;
  Bytes lease_;
  Random random_{expand_test_seed(1)};
  ClientIdentity identity_;
  Connection scheduler_;
  std::uint32_t tick_count_ = 0;
  TimePoint next_timeout_;
};

TEST(SlotHolderTest, OneLeaseGetsTwoSubscriptionsToEachStripeWithAnyNumberOfTickets) {
  player::SmallCluster cluster{{.stripes_per_node = 1}, 100, 24};
  cluster.set_account("greedy");
  TestNode& host = cluster.add_player();
  Bytes lease;
  host.observe_message = [&](const ControlMessage& message) {
    if (const auto* request = std::get_if<AssignmentRequest>(&message)) lease = request->lease;
  };
  cluster.run_for(2s);
  host.node = std::make_unique<GreedyPlayer>(host, "greedy", lease,
                                             cluster.get_schedulers().front()->address);
  cluster.run_for(15s);
  EXPECT_GT(dynamic_cast<GreedyPlayer&>(*host.node).grants.size(), 150);
  EXPECT_THAT(count_subscribers(cluster), testing::AllOf(testing::Ge(20), testing::Le(2 * 24)));
}

TEST(SlotHolderTest, PlayerThatHasCrashedOnAFullClusterGetsItsFogStripesBackAtOnce) {
  player::SmallCluster cluster{{.stripes_per_node = 1}, 30, 20};
  std::vector<TestNode*> players;
  for (int index = 0; index < 30; ++index) {
    cluster.set_account(std::to_string(index));
    players.push_back(&cluster.add_player());
    cluster.run_for(200ms);
  }
  cluster.run_for(10s);
  ASSERT_EQ(players.back()->played_count, 0);
  const double subscriber_count = count_subscribers(cluster);
  players.front()->node.reset();
  cluster.run_for(3s);
  cluster.set_account("0");
  const TestNode& successor = cluster.add_player();
  cluster.run_for(2s);
  const std::size_t byte_count = successor.fog_byte_count;
  cluster.run_for(2s);
  EXPECT_GT(successor.fog_byte_count - byte_count, 950'000);
  EXPECT_EQ(successor.skipped_count, 0);
  EXPECT_EQ(count_subscribers(cluster), subscriber_count);
}

}  // namespace
}  // namespace fogrelay::fog
