#include "transport/gossip.h"

#include <gmock/gmock.h>

namespace fogrelay::inline transport {
namespace {

constexpr Duration one_way_delay = 10ms;

// The state of each server is a text, and a merge keeps the greater one.
class GossipTest : public testing::Test {
 protected:
  struct Server {
    std::unique_ptr<Gossip> gossip;
    std::string state;
    bool is_reachable = true;
    std::uint32_t partition_id = 0;
    std::optional<std::string> state_at_catch_up;  // When is_catching_up() first became false.
  };
  struct Packet {
    std::uint32_t source_index = 0;
    std::uint32_t destination_index = 0;
    Bytes bytes;
  };

  static Address get_address(std::uint32_t index) { return Address::from_ipv4(index, 1); }

  [[nodiscard]] bool is_origin(std::uint32_t index) const {
    return index + origin_count >= servers.size();
  }

  void start_server(std::uint32_t index, const std::string& state = {}) {
    Server& server = servers.at(index) = {};
    const Gossip::Output output{
        .send_packet =
            [this, index](const Address& destination, ByteView bytes) {
              packets.push_back({index, destination.get_ipv4(), {bytes.begin(), bytes.end()}});
            },
        .start_merge =
            [this, index](const std::string& snapshot) {
              if (snapshot.starts_with("forged")) {
                return servers[index].gossip->finish_merge(now, /*is_merged=*/false);
              }
              set_state(index, std::max(servers[index].state, snapshot));
              servers[index].gossip->finish_merge(now, /*is_merged=*/true);
            }};
    server.gossip = std::make_unique<Gossip>(*keys, random.generate_key<Key256>(), output, now);
    std::vector<GossipPeer> peers;
    for (std::uint32_t other = 0; other < servers.size(); ++other) {
      if (other == index) continue;
      peers.push_back({[other] { return std::vector{get_address(other)}; }, is_origin(other)});
    }
    server.gossip->set_peers(std::move(peers), is_origin(index));
    set_state(index, state);
  }
  void start_cluster(std::uint32_t count, const std::string& state) {
    servers.resize(count);
    for (std::uint32_t index = 0; index < count; ++index) start_server(index, state);
    run_for(3s);
  }
  void set_state(std::uint32_t index, const std::string& state) {
    servers[index].state = state;
    servers[index].gossip->set_snapshot(state);
  }
  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += one_way_delay) {
      for (const auto& [source, destination, bytes] : std::exchange(packets, {})) {
        if (servers[source].is_reachable && servers[destination].is_reachable &&
            servers[source].partition_id == servers[destination].partition_id &&
            random.generate_fraction() >= loss_fraction) {
          servers[destination].gossip->handle_packet(now, get_address(source), bytes);
        }
      }
      for (Server& server : servers) {
        if (now.time_since_epoch() % gossip_tick_interval == 0us) server.gossip->run_tick(now);
        if (!server.state_at_catch_up && !server.gossip->is_catching_up()) {
          server.state_at_catch_up = server.state;
        }
      }
    }
  }
  [[nodiscard]] std::ptrdiff_t count_servers_with(const std::string& state) const {
    return std::ranges::count(servers, state, &Server::state);
  }

  TimePoint now{100s};
  Random random{expand_test_seed(1)};
  std::shared_ptr<KeyRing> keys = make_key_ring(expand_test_seed(2));
  std::vector<Server> servers;
  std::vector<Packet> packets;
  double loss_fraction = 0;
  std::uint32_t origin_count = 1;  // They have the highest indexes.
};

TEST_F(GossipTest, ChangeAtOneOfManyServersReachesAll) {
  start_cluster(100, "a");
  set_state(7, "b");
  run_for(5s);
  EXPECT_EQ(count_servers_with("b"), 100);
}

TEST_F(GossipTest, PeerWithARefusedStateNeitherEndsNorPreventsACatchUp) {
  start_cluster(3, "a");
  set_state(1, "forged");
  servers[2].is_reachable = false;
  start_server(0);
  run_for(10s);
  EXPECT_TRUE(servers[0].gossip->is_catching_up());
  servers[2].is_reachable = true;
  run_for(3s);  // The origin was isolated, so both wait 2 s for further answers.
  EXPECT_EQ(servers[0].state_at_catch_up, "a");
}

TEST_F(GossipTest, OnlyTheMergedStateOfAnOriginIsAConfirmation) {
  start_cluster(3, "a");
  const Gossip& gossip = *servers[0].gossip;
  EXPECT_GT(gossip.get_confirmation_time(), now - 500ms);
  servers[2].is_reachable = false;
  const TimePoint change_time = now;
  set_state(2, "b");
  run_for(3s);
  EXPECT_LT(gossip.get_confirmation_time(), change_time);
  servers[2].is_reachable = true;
  for (int round = 0; round < 20; ++round) {
    run_for(50ms);
    EXPECT_TRUE(servers[0].state == "b" || gossip.get_confirmation_time() < change_time);
  }
  EXPECT_GT(gossip.get_confirmation_time(), now - 500ms);
}

TEST_F(GossipTest, TwoEmptyServersGetALargeStateThroughLossBeforeTheyServe) {
  std::string state(500'000, 0);
  for (char& character : state) character = static_cast<char>(random.generate_integer());
  start_cluster(6, state);
  loss_fraction = 0.1;
  start_server(0);
  start_server(1);
  run_for(10s);
  EXPECT_TRUE(servers[0].state_at_catch_up == state && servers[1].state_at_catch_up == state);
}

TEST_F(GossipTest, RestartWaitsOnlyBrieflyWhileMostPeersAreDown) {
  start_cluster(6, "b");
  for (std::size_t index = 2; index < servers.size(); ++index) servers[index].is_reachable = false;
  start_server(0, "a");
  run_for(300ms);
  EXPECT_EQ(servers[0].state_at_catch_up, "b");
}

TEST_F(GossipTest, IsolatedServerStaysInItsCatchUpUntilItHasThePeersState) {
  start_cluster(4, "b");
  start_server(0, "a");
  servers[0].is_reachable = false;
  run_for(60s);
  EXPECT_EQ(servers[0].state_at_catch_up, std::nullopt);
  EXPECT_TRUE(servers[0].gossip->is_isolated(now));

  servers[0].is_reachable = true;
  run_for(300ms);
  EXPECT_EQ(servers[0].state_at_catch_up, "b");
  EXPECT_EQ(count_servers_with("b"), 4);

  servers[0].is_reachable = false;
  run_for(6s);
  EXPECT_TRUE(servers[0].gossip->is_catching_up());
}

TEST_F(GossipTest, ServersThatRestartTogetherNeedAMajorityOfTheOriginsOrOfTheirPeers) {
  origin_count = 3;
  const std::vector<std::pair<std::set<std::uint32_t>, bool>> cases{
      {{0, 1}, false}, {{0, 1, 8}, false}, {{0, 7, 8}, true}, {{0, 1, 2, 3, 4, 5}, true}};
  for (const auto& [running_indexes, is_quorum] : cases) {
    servers.resize(9);
    for (std::uint32_t index = 0; index < servers.size(); ++index) {
      start_server(index, index == *running_indexes.rbegin() ? "b" : "a");
      servers[index].is_reachable = running_indexes.contains(index);
    }
    run_for(is_quorum ? 2500ms : 30s);
    EXPECT_EQ(servers[0].state_at_catch_up.value_or("none"), is_quorum ? "b" : "none");
  }
}

TEST_F(GossipTest, ServersThatWereCutOffTogetherCatchUpWhenAnOriginAnswersAgain) {
  start_cluster(6, "a");
  servers[0].partition_id = servers[1].partition_id = 1;
  set_state(5, std::string(500'000, 'b'));
  run_for(10s);
  servers[0].partition_id = servers[1].partition_id = 0;
  run_for(280ms);
  servers[0].state_at_catch_up.reset();
  run_for(3s);
  EXPECT_TRUE(servers[0].state_at_catch_up == servers[5].state);
}

TEST_F(GossipTest, CatchUpEndsWhileTheStateKeepsChanging) {
  const std::string prefix(100'000, 'a');
  start_cluster(20, prefix);
  start_server(0);
  for (int count = 1000; count < 1100; ++count) {
    for (std::uint32_t index = 1; index < servers.size(); ++index) {
      set_state(index, prefix + std::to_string(count));
    }
    run_for(20ms);
  }
  EXPECT_TRUE(servers[0].state_at_catch_up > prefix);
}

TEST_F(GossipTest, ReplyIsNoLargerThanItsRequestAndCountsOnlyForThatRequest) {
  start_cluster(2, "a");
  start_server(0);
  packets.clear();
  servers[0].gossip->run_tick(now);
  const Bytes request = std::exchange(packets, {}).at(0).bytes;
  servers[1].gossip->handle_packet(now, get_address(0), request);
  const Bytes reply = std::exchange(packets, {}).at(0).bytes;
  EXPECT_LE(reply.size(), request.size());

  servers[0].gossip->handle_packet(now + 3s, get_address(1), reply);
  start_server(0);
  servers[0].gossip->handle_packet(now, get_address(1), reply);
  for (std::size_t index = 1; index < request.size(); ++index) {
    Bytes altered = request;
    altered[index] ^= 1;
    servers[1].gossip->handle_packet(now, get_address(0), altered);
    servers[1].gossip->handle_packet(now, get_address(0), ByteView{request}.first(index));
  }
  *keys =
      keys->stage_generation(expand_test_seed(3), {}).activate_generation().retire_generations();
  servers[1].gossip->handle_packet(now, get_address(0), request);
  EXPECT_TRUE(packets.empty());
}

}  // namespace
}  // namespace fogrelay::inline transport
