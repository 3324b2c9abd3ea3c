// The credit of fog nodes against the bytes that arrived, while schedulers change or fail.
#include <gmock/gmock.h>

#include "policy/capacity.h"
#include "roles/fog/receipt_collector.h"
#include "roles/player/fog/receipt_counter.h"
#include "roles/scheduler/delivery_ledger.h"
#include "roles/scheduler/scheduler.h"
#include "transport/server_set.h"
#include "unit/roles/player/small_cluster.h"
#include "wire/stream_access.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

class CreditTest : public testing::Test {
 protected:
  explicit CreditTest(const Settings& settings = {}, double edge_mbps = 40)
      : cluster(settings, edge_mbps, 24, 2) {}

  scheduler::Scheduler& get_scheduler(std::size_t index) {
    return dynamic_cast<scheduler::Scheduler&>(*cluster.get_schedulers().at(index)->node);
  }
  void start_players(int count = 3) {
    for (; count > 0; --count) {
      players.push_back(&cluster.add_player());
      players.back()->filter_datagram = std::bind_front(&CreditTest::count_bytes, this);
    }
    cluster.run_for(8s);
  }
  bool count_bytes(const Address& source, const Bytes& datagram) {
    const auto& nodes = cluster.get_fog_nodes();
    const auto node = std::ranges::find(nodes, source, &TestNode::address);
    const std::optional<StripePacket> packet = parse_stripe_packet(datagram);
    if (packet && node != nodes.end())
      delivered_counts[node - nodes.begin()] += packet->data.size();
    return !drops_replies || packet || node != nodes.end() || cluster.is_edge(source) ||
           ++reply_count % 2 == 0;
  }
  void expect_full_credit(double min_ratio = 0.99) {
    for (TestNode* player : players) {
      player->filter_datagram = {};
      cluster.remove_player(*player);
    }
    cluster.run_for(1s);
    std::map<std::uint64_t, std::uint64_t> credited_counts;
    for (std::size_t index = 0; index < cluster.get_schedulers().size(); ++index) {
      for (const auto& delivery : get_scheduler(index).get_ledger().take_deliveries()) {
        credited_counts[delivery.node_id] += delivery.byte_count;
        EXPECT_EQ(delivery.match_tag, compute_match_tag({derive_stream_id("main")}));
      }
    }
    ASSERT_GT(delivered_counts.size(), 10);
    for (const auto& [node_id, byte_count] : delivered_counts) {
      EXPECT_GE(credited_counts[node_id], min_ratio * static_cast<double>(byte_count)) << node_id;
      EXPECT_LE(credited_counts[node_id], byte_count) << node_id;
    }
  }

  SmallCluster cluster;
  std::vector<TestNode*> players;
  std::map<std::uint64_t, std::uint64_t> delivered_counts;  // By node id.
  bool drops_replies = false;                               // Every second one of the schedulers.
  int reply_count = 0;
};

TEST_F(CreditTest, FollowsNodesThatReturnFromADrain) {
  get_scheduler(0).set_draining(true);
  cluster.run_for(6s);
  start_players();
  get_scheduler(0).set_draining(false);
  cluster.run_for(40s);
  expect_full_credit();
}

TEST_F(CreditTest, ContinuesAfterTheIssuingSchedulerIsRemoved) {
  start_players(6);
  get_scheduler(0).set_draining(true);
  cluster.run_for(5s);
  cluster.get_schedulers().front()->is_frozen = true;
  cluster.run_for(40s);
  expect_full_credit();
}

TEST_F(CreditTest, PlayerThatExitsWithoutASchedulerLosesNothing) {
  start_players();
  for (TestNode* node : cluster.get_schedulers()) {
    node->filter_datagram = [this](const Address& source, Bytes&) {
      return std::ranges::count(players, source, &TestNode::address) == 0;
    };
  }
  cluster.run_for(40s);
  expect_full_credit();
}

TEST_F(CreditTest, LastReportOfAnExitSurvivesTheLossOfADatagram) {
  start_players();
  for (TestNode* node : cluster.get_schedulers()) {
    // Drops the player's first datagram of each size.
    node->filter_datagram = [this, sizes = std::set<std::size_t>{}](const Address& source,
                                                                    const Bytes& datagram) mutable {
      return source.ip != players.front()->address.ip || !sizes.insert(datagram.size()).second;
    };
  }
  expect_full_credit();
}

// The parameter is true if the schedulers' replies are lost, and false if the requests are.
class MatchEndCreditTest : public CreditTest, public testing::WithParamInterface<bool> {};

TEST_P(MatchEndCreditTest, NextSessionRepeatsUncreditedReports) {
  start_players();
  const TimePoint outage_end_time = cluster.get_time() + 50s;
  TestNode& player = *players.front();
  if (GetParam()) {
    player.filter_datagram = [=, this](const Address& source, Bytes& datagram) {
      return count_bytes(source, datagram) &&
             (cluster.get_time() > outage_end_time ||
              std::ranges::count(cluster.get_schedulers(), source, &TestNode::address) == 0);
    };
  } else {
    for (TestNode* node : cluster.get_schedulers()) {
      node->filter_datagram = [=, this, ip = player.address.ip](const Address& source, Bytes&) {
        return cluster.get_time() > outage_end_time || source.ip != ip;
      };
    }
  }
  cluster.run_for(20s);
  cluster.advance_match("main", 1);
  cluster.run_for(50s);
  ASSERT_TRUE(player.notices.contains(PlayerNotice::ended));
  expect_full_credit();
}

INSTANTIATE_TEST_SUITE_P(Directions, MatchEndCreditTest, testing::Bool());

TEST_F(CreditTest, LosesNothingWhileAllSchedulersAreCutOff) {
  start_players();
  for (const bool is_frozen : {true, false}) {
    for (TestNode* node : cluster.get_schedulers()) node->is_frozen = is_frozen;
    cluster.run_for(40s);
  }
  expect_full_credit();
}

TEST_F(CreditTest, CountsNothingTwiceIfRepliesAreLost) {
  start_players();
  drops_replies = true;
  cluster.run_for(40s);
  expect_full_credit();
}

// The accounting of a fog node with max_slot_count subscribers.
class LargestNode final : public Node {
 public:
  static constexpr std::uint64_t node_id = 99;

  LargestNode(const SmallCluster& cluster, Network& network, const Address& scheduler_address)
      : identity_(PeerRole::fog, issue_fog_token(cluster.get_keys().get_secret(), node_id),
                  cluster.get_keys().get_active().certificate.server_public_key, random_) {
    schedulers_.emplace(SiteService::scheduler, identity_, network);
    schedulers_->set_sites({{.scheduler = scheduler_address}});
  }
  void handle_datagram(TimePoint now, const Address& /*source*/, ByteView datagram) override {
    const Reception reception = schedulers_->front().receive_datagram(now, datagram);
    if (const auto* status = reception.find_message<ReceiptStatus>())
      collector.handle_status(now, 0, *status);
  }
  void handle_timeout(TimePoint now) override {
    if (now < tick_time_) return;
    tick_time_ = now + 333ms;
    collector.run_tick(now, 0, max_message_size);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return tick_time_; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

  fog::ReceiptCollector collector{{}, [this](TimePoint now, std::uint32_t, const auto& report) {
                                    schedulers_->front().send_notification(now, report);
                                  }};

 private:
  struct Scheduler : SiteConnection {};
  Random random_{expand_test_seed(1)};
  ClientIdentity identity_;
  std::optional<ServerSet<Scheduler>> schedulers_;
  TimePoint tick_time_;
};

TEST_F(CreditTest, KeepsUpWithTheLargestNode) {
  TestNode& host = cluster.add_fog_node();
  host.access_delay = 100ms;
  host.node =
      std::make_unique<LargestNode>(cluster, host, cluster.get_schedulers().front()->address);
  fog::ReceiptCollector& collector = dynamic_cast<LargestNode&>(*host.node).collector;
  scheduler::DeliveryLedger& ledger = get_scheduler(0).get_ledger();
  std::optional<ReceiptKey> key;
  cluster.add_player().observe_message = [&](const ControlMessage& message) {
    if (const auto* assignment = std::get_if<Assignment>(&message)) key = assignment->receipt_key;
  };
  cluster.run_for(3s);
  const ReceiptSigner signer{.key = key};
  std::vector counters(max_slot_count, ReceiptCounter{signer, LargestNode::node_id});
  constexpr int step_count = 60;
  for (int step = 1; step <= step_count; ++step) {
    const bool is_leaving = step == step_count;
    for (std::size_t id = 0; id < counters.size(); ++id) {
      counters[id].add_bytes(1);
      const SubscriptionUpdate update{
          .is_leaving = is_leaving,
          .receipt = counters[id].take_due_receipt(cluster.get_time(), is_leaving)};
      if (const auto offer = collector.handle_update(cluster.get_time(), id, update))
        std::ignore = counters[id].handle_offer(*offer);
    }
    cluster.run_for(1500ms);
  }
  cluster.run_for(15s);
  std::uint64_t credited_count = 0;
  for (const auto& delivery : ledger.take_deliveries())
    credited_count += delivery.node_id == LargestNode::node_id ? delivery.byte_count : 0;
  EXPECT_EQ(credited_count, step_count * max_slot_count);
  EXPECT_EQ(collector.count_unconfirmed_receipts(), 0);
}

class ShortIntervalCreditTest : public CreditTest {
 protected:
  ShortIntervalCreditTest() : CreditTest({.report_interval = 500ms}) {}
};

TEST_F(ShortIntervalCreditTest, IsComplete) {
  start_players();
  cluster.run_for(20s);
  expect_full_credit();
}

TEST_F(ShortIntervalCreditTest, DrainedSchedulerGetsNoFurtherCredit) {
  start_players(6);
  get_scheduler(0).set_draining(true);
  for (int count = 0; count < 60 && !get_scheduler(0).is_drained(); ++count) cluster.run_for(100ms);
  ASSERT_TRUE(get_scheduler(0).is_drained());
  ASSERT_FALSE(get_scheduler(0).get_ledger().take_deliveries().empty());
  cluster.run_for(10s);
  EXPECT_EQ(get_scheduler(0).get_ledger().take_deliveries().size(), 0);
}

class SmallEdgeCreditTest : public CreditTest {
 protected:
  SmallEdgeCreditTest() : CreditTest({}, 10) {}
};

TEST_F(SmallEdgeCreditTest, CoversExcludedNodesThatKeepTheirViewers) {
  start_players(8);
  for (const std::size_t index : {0, 1}) get_scheduler(index).set_excluded_sites({0, 1});
  cluster.run_for(40s);
  expect_full_credit();
}

}  // namespace
}  // namespace fogrelay::player
