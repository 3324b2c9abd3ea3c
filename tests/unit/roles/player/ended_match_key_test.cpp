// After the end of a match, only its viewers get the content key of its last chunks.
#include <gmock/gmock.h>

#include "small_cluster.h"
#include "transport/connection.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

// Sends one update on a new channel, and keeps the reply.
class UpdateSender final : public Node {
 public:
  UpdateSender(SmallCluster& cluster, Network& network, const PlayerUpdate& update)
      : identity_(PeerRole::viewer, "outsider",
                  cluster.get_keys().get_active().certificate.server_public_key, random_),
        connection_(identity_, network, cluster.get_edges().front()->address) {
    connection_.send_request(cluster.get_time(), update);
  }
  void handle_datagram(TimePoint now, const Address& /*source*/, ByteView datagram) override {
    const Reception reception = connection_.receive_datagram(now, datagram);
    if (const auto* status = reception.find_message<EdgeStatus>()) reply = *status;
  }
  void handle_timeout(TimePoint /*now*/) override {}
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}
  [[nodiscard]] TimePoint get_next_timeout() const override { return infinite_future; }

  std::optional<EdgeStatus> reply;

 private:
  Random random_{Key256{}};
  ClientIdentity identity_;
  Connection connection_;
};

// When the match ends, `player` has verified chunks whose key it lacks.
class LastKeyTest : public testing::Test {
 protected:
  void SetUp() override {
    player.observe_message = [this](const ControlMessage& message) {
      const auto* update = std::get_if<PlayerUpdate>(&message);
      if (update != nullptr && update->missing_key_id) key_request = *update;
      const auto* status = std::get_if<EdgeStatus>(&message);
      if (status != nullptr && !status->lease.empty()) lease = status->lease;
    };
    cluster.run_for(8s);
    player.filter_datagram = [this](const Address& source, Bytes& datagram) {
      return !cluster.is_edge(source) || is_stripe_packet(datagram);
    };
    for (int count = 0; count < 40 && player.played_count + 8 > reference.played_count; ++count)
      cluster.run_for(100ms);
    ASSERT_LE(player.played_count + 8, reference.played_count);
    // The lost stripes make the player request repairs in the break.
    player.filter_datagram = [this](const Address& source, Bytes& /*datagram*/) {
      return !cluster.is_edge(source);
    };
    cluster.kill_fog_nodes(12);
    cluster.run_for(100ms);
    cluster.advance_match("main", 1);
    cluster.run_for(400ms);
    player.filter_datagram = nullptr;
  }

  SmallCluster cluster{{.key_rotation_interval = 1s}, 80, 24};
  const TestNode& reference = cluster.add_player();
  TestNode& player = cluster.add_player();
  PlayerUpdate key_request;
  Bytes lease;
};

TEST_F(LastKeyTest, ViewerGetsItAfterARepairRequestInTheBreak) {
  cluster.run_for(5s);
  EXPECT_EQ(player.skipped_count, 0);
  EXPECT_EQ(player.played_count, reference.played_count);
}

TEST_F(LastKeyTest, AnotherAccountGetsNoKeyWithOrWithoutTheViewersLease) {
  ASSERT_TRUE(key_request.missing_key_id);
  ASSERT_FALSE(lease.empty());
  for (const Bytes& presented_lease : {Bytes{}, lease}) {
    key_request.lease = presented_lease;
    TestNode& host = cluster.add_player();
    host.node = std::make_unique<UpdateSender>(cluster, host, key_request);
    cluster.run_for(100ms);
    const std::optional<EdgeStatus>& reply = dynamic_cast<UpdateSender&>(*host.node).reply;
    ASSERT_TRUE(reply);
    EXPECT_EQ(reply->stream_error, StreamError::ended);
    EXPECT_THAT(reply->keys, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace fogrelay::player
