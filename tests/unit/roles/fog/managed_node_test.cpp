#include "roles/fog/managed_node.h"

#include <gtest/gtest.h>

#include "roles/scheduler/fog_node_registry.h"
#include "support/recording_network.h"
#include "wire/credentials.h"
#include "wire/stripe_packet.h"

namespace fogrelay::fog {
namespace {

constexpr std::uint64_t node_id = 1'200'000;
constexpr std::size_t ipv6_ethernet_overhead = 48 + 18;

// One registry stands for the schedulers of 8 sites. Nothing else answers the node.
class ManagedNodeTest : public testing::Test {
 protected:
  static FogConfig make_config() {
    ClusterInfo cluster{.server_public_key = derive_server_public_key({})};
    for (std::uint32_t id = 0; id < 8; ++id) {
      cluster.sites.push_back({id, Address::from_ipv4(id + 1, 1), Address::from_ipv4(id + 1, 2)});
    }
    FogConfig config;
    config.cluster = std::make_shared<ClusterInfo>(cluster);
    config.token = issue_fog_token({}, node_id);
    config.upload_cap = Bitrate::from_mbps(10);
    return config;
  }

  // Returns the bytes of both directions, as they would be with IPv6 on Ethernet.
  std::size_t run_for(Duration duration) {
    std::size_t byte_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += 100ms) {
      if (now < node.get_next_timeout()) continue;
      node.handle_timeout(now);
      for (const auto& [destination, request] : uplink.take_datagrams()) {
        byte_count += request.size() + ipv6_ethernet_overhead;
        other_packet_count += has_packet_type(request, PacketType::check_in) ? 0 : 1;
        if (failed_schedulers.contains(destination)) continue;
        registry.handle_check_in(now, {}, request, site_list_version);
        for (const SentDatagram& reply : downlink.take_datagrams()) {
          byte_count += reply.bytes.size() + ipv6_ethernet_overhead;
          node.handle_datagram(now, destination, reply.bytes);
        }
      }
    }
    return byte_count;
  }

  void enter_idle_state() {
    registry.set_fleet_idle(true);
    run_for(1min);
    ASSERT_EQ(node.get_state(), BoxState::idle);
    other_packet_count = 0;
  }

  void fail_first_schedulers(std::size_t count) {
    for (const Site& site :
         rank_sites(node.get_cluster(), SiteService::scheduler, node_id, std::nullopt, count)) {
      failed_schedulers.insert(site.scheduler);
    }
  }

  TimePoint now{1s};
  RecordingNetwork uplink;
  RecordingNetwork downlink;
  std::set<std::uint64_t> revoked_ids;
  std::set<Address> failed_schedulers;
  std::vector<std::string> valid_tokens{issue_fog_token({}, node_id)};
  std::uint32_t site_list_version = 0;
  int other_packet_count = 0;
  scheduler::FogNodeRegistry registry{downlink, [this](std::uint64_t) { return valid_tokens; },
                                      revoked_ids};
  ManagedNode node{make_config(), "1.2.3", uplink, now};
};

TEST_F(ManagedNodeTest, IdleNodeUsesUnder50MegabytesAMonthAlsoWithoutItsFirstScheduler) {
  enter_idle_state();
  const std::uint64_t sent_byte_count = node.get_sent_byte_count();
  EXPECT_LT(run_for(24h) * 31, 30'000'000);
  EXPECT_GT(node.get_sent_byte_count(), sent_byte_count + 200'000);
  fail_first_schedulers(1);
  EXPECT_LT(run_for(24h) * 31, 50'000'000);
  fail_first_schedulers(8);
  EXPECT_LT(run_for(24h) * 31, 30'000'000);
  EXPECT_EQ(other_packet_count, 0);
}

TEST_F(ManagedNodeTest, WakesWithinAMinuteAlthoughTwoSchedulersHaveFailed) {
  enter_idle_state();
  const std::uint64_t sent_byte_count = node.get_sent_byte_count();
  fail_first_schedulers(2);
  registry.set_fleet_idle(false);
  run_for(35s);
  EXPECT_EQ(node.get_state(), BoxState::connecting);
  EXPECT_GT(other_packet_count, 0);
  EXPECT_GT(node.get_sent_byte_count(), sent_byte_count);
}

TEST_F(ManagedNodeTest, WakesWithin35SecondsIfTwoSchedulersStayDownAfterAnOutageOfAll) {
  for (Duration outage_duration = 2min; outage_duration < 5min; outage_duration += 3s) {
    enter_idle_state();
    fail_first_schedulers(8);
    run_for(outage_duration);
    failed_schedulers.clear();
    fail_first_schedulers(2);
    registry.set_fleet_idle(false);
    run_for(35s);
    ASSERT_EQ(node.get_state(), BoxState::connecting) << to_seconds(outage_duration);
    failed_schedulers.clear();
  }
}

TEST_F(ManagedNodeTest, NewIdentityKeepsTheUnconfirmedReceipts) {
  FogConfig config = make_config();
  config.initial_receipts = {{0, {.serial = 1, .byte_count = 1000}}};
  ManagedNode enrolled_node{config, "1.2.3", uplink, now};
  enrolled_node.set_identity(config.cluster, config.token);
  enrolled_node.handle_timeout(now + 1s);
  EXPECT_EQ(enrolled_node.get_receipts().count_unconfirmed_receipts(), 1);
}

TEST_F(ManagedNodeTest, RevokedNodeSaysSoAndKeepsItsPauseWhenRestored) {
  node.set_paused(true);
  revoked_ids = {node_id};
  run_for(2s);
  EXPECT_EQ(node.get_state(), BoxState::revoked);
  registry.set_fleet_idle(true);
  run_for(1h);
  EXPECT_EQ(node.get_state(), BoxState::revoked);
  revoked_ids.clear();
  run_for(30s);
  EXPECT_EQ(registry.list_boxes().at(0).state, BoxState::paused);
}

TEST_F(ManagedNodeTest, OutdatedNodeWakesBrieflyAndEverMoreRarely) {
  enter_idle_state();
  site_list_version = 1;
  run_for(30s);
  EXPECT_GT(other_packet_count, 0);
  EXPECT_FALSE(node.needs_identity());
  run_for(24h);
  EXPECT_TRUE(node.needs_identity());
  EXPECT_LT(run_for(24h) * 31, 50'000'000);
}

TEST_F(ManagedNodeTest, NewTokenEndsTheBackoffOfAnUnavailableSiteList) {
  enter_idle_state();
  site_list_version = 1;
  run_for(2h);
  other_packet_count = 0;
  valid_tokens.insert(valid_tokens.begin(), issue_fog_token({1}, node_id));
  run_for(30s);
  EXPECT_GT(other_packet_count, 0);
}

TEST_F(ManagedNodeTest, NodeWithARefusedTokenNeedsAnIdentityUntilItGetsOne) {
  enter_idle_state();
  valid_tokens = {issue_fog_token({1}, node_id)};
  registry.set_fleet_idle(false);
  run_for(1min);
  EXPECT_TRUE(node.needs_identity());
  node.set_identity(make_config().cluster, valid_tokens.front());
  run_for(2s);
  EXPECT_FALSE(node.needs_identity());
  EXPECT_EQ(node.get_state(), BoxState::connecting);
}

TEST_F(ManagedNodeTest, IgnoresTheReplyToAnotherCheckIn) {
  fail_first_schedulers(8);
  run_for(1s);
  const Bytes request = write_check_in({.node_id = node_id, .version = "1.2.3"}, valid_tokens[0]);
  node.handle_datagram(now, {},
                       write_check_in_reply({.is_revoked = true}, valid_tokens[0], request));
  run_for(1s);
  EXPECT_EQ(node.get_state(), BoxState::connecting);
}

}  // namespace
}  // namespace fogrelay::fog
