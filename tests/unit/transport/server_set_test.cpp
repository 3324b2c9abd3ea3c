#include "transport/server_set.h"

#include <gtest/gtest.h>

#include "support/recording_network.h"

namespace fogrelay::inline transport {
namespace {

struct TestServer : SiteConnection {};

Site make_site(std::uint32_t id) { return {.id = id, .edge = Address::from_ipv4(id, 1)}; }

class ServerSetTest : public testing::Test {
 protected:
  ServerSetTest() { servers.set_sites({make_site(1), make_site(2), make_site(3)}); }
  void make_silent(SiteConnection& server) {
    for (; !server.is_silent(now); now += 100ms) server.send_request(now, FeedUpdate{});
  }

  TimePoint now{10s};
  Random random{expand_test_seed(1)};
  ClientIdentity identity{PeerRole::fog, "token", derive_server_public_key({}), random};
  RecordingNetwork network;
  ServerSet<TestServer> servers{SiteService::edge, identity, network};
};

TEST_F(ServerSetTest, FailsOverInRankOrderAndReturns) {
  make_silent(servers[0]);
  EXPECT_EQ(servers.select_current(now), 1);
  servers[1].set_unavailable(true, now + 3s);
  EXPECT_EQ(servers.select_current(now), 2);
  EXPECT_EQ(servers.select_current(now + 3s), 1);
  servers[0].record_response();
  EXPECT_EQ(servers.select_current(now + 3s), 0);
}

TEST_F(ServerSetTest, KeepsTheCurrentServerIfNoneIsUsable) {
  for (SiteConnection& server : servers) {
    EXPECT_FALSE(servers.are_all_silent(now));
    servers.select_current(now);
    make_silent(server);
  }
  EXPECT_TRUE(servers.are_all_silent(now));
  EXPECT_EQ(servers.select_current(now), servers.size());
  EXPECT_EQ(servers.get_current_index(), 2);
}

TEST_F(ServerSetTest, ReturnsFromASilentServerToAnUnavailableOne) {
  servers[0].set_unavailable(true);
  EXPECT_EQ(servers.select_current(now), 1);
  make_silent(servers[1]);
  make_silent(servers[2]);
  EXPECT_EQ(servers.select_current(now), servers.size());
  EXPECT_EQ(servers.get_current_index(), 0);
}

TEST_F(ServerSetTest, PrefersAUsableAlternative) {
  servers[0].set_unavailable(true);
  EXPECT_EQ(servers.find_alternative(now, 2), 1);
  servers[1].set_unavailable(true);
  EXPECT_EQ(servers.find_alternative(now, 2), 0);
}

TEST_F(ServerSetTest, KeepsTheStateOfAServerUntilItsTransportChanges) {
  servers[2].add_rtt_sample(7ms);
  servers.set_sites({make_site(3), make_site(4)});
  EXPECT_EQ(servers.get_current().get_rtt(), 7ms);
  EXPECT_EQ(servers.find_server(make_site(1).edge), nullptr);
  EXPECT_EQ(servers.find_server(make_site(4).edge), &servers[1]);

  servers.set_sites({make_site(3)}, Transport::tcp);
  EXPECT_FALSE(servers.get_current().has_rtt());
  EXPECT_TRUE(servers.get_current().get_path().is_reliable());
}

}  // namespace
}  // namespace fogrelay::inline transport
