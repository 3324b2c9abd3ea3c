#include <gmock/gmock.h>

#include "test_scenario.h"
#include "testing/harness/link/access_link.h"

namespace fogrelay::harness {
namespace {

TEST(ShaperTest, SerializesAtItsRateAndDropsBeyondTheQueue) {
  Shaper shaper;
  shaper.set_rate(Bitrate::from_mbps(8));
  for (int index = 1; index <= 11; ++index) {
    EXPECT_EQ(shaper.enqueue_packet({}, 1000, 10ms), TimePoint{index * 1ms});
  }
  EXPECT_EQ(shaper.enqueue_packet({}, 1000, 10ms), std::nullopt);
  EXPECT_EQ(shaper.enqueue_packet(TimePoint{1s}, 1000, 10ms), TimePoint{1001ms});
}

TEST(LossModelTest, MatchesTheMeanLossAndBurstLength) {
  for (const double burst_length : {1.0, 3.0}) {
    LossModel model;
    model.set_loss(0.02, burst_length);
    FastRandom random(1);
    double lost_count = 0;
    double burst_count = 0;
    bool was_lost = false;
    for (int index = 0; index < 1'000'000; ++index) {
      const bool is_lost = model.draw_loss(random);
      lost_count += is_lost ? 1 : 0;
      burst_count += is_lost && !was_lost ? 1 : 0;
      was_lost = is_lost;
    }
    EXPECT_NEAR(lost_count, 20'000, 1000);
    EXPECT_NEAR(lost_count / burst_count, burst_length, 0.1);
  }
}

TEST(NatTest, FiltersAsItsKindDoes) {
  for (const scenario::NatKind kind : {scenario::NatKind::cone, scenario::NatKind::port_restricted,
                                       scenario::NatKind::symmetric}) {
    Nat nat(kind);
    const std::uint16_t port = nat.translate_outbound({}, {1, 9000});
    EXPECT_TRUE(nat.accepts_inbound({}, {1, 9000}, port));
    EXPECT_EQ(nat.accepts_inbound({}, {1, 9001}, port), kind == scenario::NatKind::cone);
    EXPECT_FALSE(nat.accepts_inbound({}, {2, 9000}, port));
    EXPECT_EQ(nat.translate_outbound({}, {2, 9000}) != port, kind == scenario::NatKind::symmetric);
    EXPECT_TRUE(nat.accepts_inbound(TimePoint{29s}, {1, 9000}, port));
    EXPECT_FALSE(nat.accepts_inbound(TimePoint{30s}, {1, 9000}, port));
    EXPECT_NE(nat.translate_outbound(TimePoint{30s}, {1, 9000}), port);
  }
}

// Each side sends to the address that a third party observed, then answers what arrives.
bool can_punch_hole(scenario::NatKind first_kind, scenario::NatKind second_kind) {
  std::array<Nat, 2> nats{Nat{first_kind}, Nat{second_kind}};
  std::array<std::uint16_t, 2> known_ports{nats[0].translate_outbound({}, {9, 9000}),
                                           nats[1].translate_outbound({}, {9, 9000})};
  std::array<bool, 2> has_received{};
  for (NodeIndex step = 0; step < 6; ++step) {
    const NodeIndex sender = step % 2;
    const NodeIndex receiver = 1 - sender;
    const std::uint16_t port =
        nats[sender].translate_outbound({}, {receiver, known_ports[receiver]});
    if (nats[receiver].accepts_inbound({}, {sender, port}, known_ports[receiver])) {
      known_ports[sender] = port;
      has_received[receiver] = true;
    }
  }
  return has_received[0] && has_received[1];
}

TEST(NatTest, HolePunchingFailsOnlyForSymmetricWithSymmetricOrPortRestricted) {
  EXPECT_TRUE(can_punch_hole(scenario::NatKind::cone, scenario::NatKind::symmetric));
  EXPECT_TRUE(can_punch_hole(scenario::NatKind::cone, scenario::NatKind::port_restricted));
  EXPECT_TRUE(
      can_punch_hole(scenario::NatKind::port_restricted, scenario::NatKind::port_restricted));
  EXPECT_FALSE(can_punch_hole(scenario::NatKind::symmetric, scenario::NatKind::port_restricted));
  EXPECT_FALSE(can_punch_hole(scenario::NatKind::symmetric, scenario::NatKind::symmetric));
}

struct LinkFixture {
  explicit LinkFixture(const scenario::Scenario& scenario) : world(scenario, 1) {}

  World world;
  LinkCounters counters;
  NodeIndex edge = world.get_first_node(Role::edge);
  NodeIndex fog = world.get_first_node(Role::fog);
  NodeIndex player = world.get_first_node(Role::player);
  AccessLink edge_link{world, edge, counters};
  AccessLink fog_link{world, fog, counters};
  AccessLink player_link{world, player, counters};
};

TEST(AccessLinkTest, SlowdownShrinksTheUplink) {
  LinkFixture fixture(create_test_scenario(1, 1));
  fixture.fog_link.apply_faults({.rate_ratio = 0.5});
  std::size_t passed_count = 0;
  for (TimePoint now; now < TimePoint{10s}; now += 250us) {
    passed_count +=
        fixture.fog_link.pass_uplink(now, {fixture.player}, Transport::udp, 1472) ? 1 : 0;
  }
  EXPECT_NEAR(passed_count, 18e6 / 8 / 1500 * 10.1, 2);
}

TEST(AccessLinkTest, DropsDatagramsAboveThePathMtu) {
  LinkFixture fixture(create_test_scenario(1, 1));
  EXPECT_TRUE(fixture.fog_link.pass_uplink({}, {fixture.player}, Transport::udp, 1472));
  EXPECT_FALSE(fixture.fog_link.pass_uplink({}, {fixture.player}, Transport::udp, 1473));
}

TEST(AccessLinkTest, PartitionCutsOneRoleInBothDirections) {
  LinkFixture fixture(create_test_scenario(1, 1));
  fixture.fog_link.apply_faults(
      {.unreachable_role_mask = get_role_mask(scenario::TargetRole::site)});
  EXPECT_FALSE(fixture.fog_link.pass_uplink({}, {fixture.edge}, Transport::udp, 100));
  EXPECT_FALSE(fixture.fog_link.pass_downlink({.source = fixture.edge}, 100));
  EXPECT_TRUE(fixture.fog_link.pass_uplink({}, {fixture.player}, Transport::udp, 100));
  EXPECT_TRUE(fixture.fog_link.pass_downlink({.source = fixture.player}, 100));
}

TEST(AccessLinkTest, TcpPassesUdpBlockCompletelyAndInOrder) {
  scenario::Scenario scenario = create_test_scenario(1, 1);
  scenario.players[0].udp_blocked = true;
  scenario.players[0].access.loss = 0.1;
  scenario.players[0].access.jitter_ms = 20;
  LinkFixture fixture(scenario);
  EXPECT_FALSE(fixture.player_link.pass_uplink({}, {fixture.edge}, Transport::udp, 100));
  EXPECT_FALSE(fixture.player_link.pass_firewall({.source = fixture.edge}));
  TimePoint previous_time;
  for (TimePoint now; now < TimePoint{1s}; now += 2ms) {
    const auto envelope =
        fixture.edge_link.pass_uplink(now, {fixture.player}, Transport::tcp, 1000);
    ASSERT_TRUE(envelope);
    const std::optional<TimePoint> time = fixture.player_link.pass_downlink(*envelope, 1000);
    ASSERT_TRUE(time);
    EXPECT_TRUE(fixture.player_link.pass_firewall(*envelope));
    EXPECT_GE(*time, previous_time);
    previous_time = *time;
  }
}

TEST(AccessLinkTest, PathMtuEventDropsLargerUdpPacketsInBothDirectionsAndNoTcpFrame) {
  scenario::Scenario scenario = create_test_scenario(1, 1);
  scenario.events = {{.kind = scenario::EventKind::path_mtu}};
  LinkFixture fixture(scenario);
  AccessLink& link = fixture.player_link;
  link.apply_faults(combine_events(scenario, std::array<std::uint16_t, 1>{0}));
  EXPECT_TRUE(link.pass_uplink({}, {fixture.edge}, Transport::udp, 1252));
  EXPECT_FALSE(link.pass_uplink({}, {fixture.edge}, Transport::udp, 1253));
  EXPECT_TRUE(link.pass_downlink({.source = fixture.edge}, 1252));
  EXPECT_FALSE(link.pass_downlink({.source = fixture.edge}, 1253));
  EXPECT_TRUE(link.pass_uplink({}, {fixture.edge}, Transport::tcp, 1372));
  EXPECT_TRUE(link.pass_downlink({.source = fixture.edge, .transport = Transport::tcp}, 1372));
  link.apply_faults({});
  EXPECT_TRUE(link.pass_downlink({.source = fixture.edge}, 1372));
}

TEST(AccessLinkTest, DelaySpikeDelaysOnlySentPackets) {
  scenario::Scenario scenario = create_test_scenario(1, 1);
  scenario.events = {{.kind = scenario::EventKind::delay_spike, .delay_ms = 125}};
  LinkFixture fixture(scenario);
  AccessLink& link = fixture.player_link;
  link.apply_faults(combine_events(scenario, std::array<std::uint16_t, 1>{0}));
  EXPECT_EQ(link.pass_uplink({}, {fixture.edge}, Transport::udp, 100).value_or(Envelope{}).time,
            TimePoint{125ms + fixture.world.get_path_delay(fixture.player, fixture.edge)});
  EXPECT_LT(link.pass_downlink({.source = fixture.edge}, 100).value_or(infinite_future),
            TimePoint{1ms});
}

// Sends 972 bytes each millisecond for 1 s, which is 8 Mbps on the wire.
std::vector<Duration> measure_uplink_delays(AccessLink& link, NodeIndex destination) {
  std::vector<Duration> delays;
  for (TimePoint now; now < TimePoint{1s}; now += 1ms) {
    if (const auto envelope = link.pass_uplink(now, {destination}, Transport::udp, 972))
      delays.push_back(envelope->time - now);
  }
  return delays;
}

TEST(AccessLinkTest, PolicerDropsTheExcessWithoutDelay) {
  scenario::Scenario scenario = create_test_scenario(1, 1);
  scenario.events = {{.kind = scenario::EventKind::fog_policer, .uplink_mbps = 2}};
  LinkFixture fixture(scenario);
  fixture.fog_link.apply_faults(combine_events(scenario, std::array<std::uint16_t, 1>{0}));
  const std::vector<Duration> delays = measure_uplink_delays(fixture.fog_link, fixture.edge);
  EXPECT_NEAR(delays.size(), 275, 3);  // 2 Mbps for 1 s and for the burst of 0.1 s.
  EXPECT_LT(std::ranges::max(delays) - std::ranges::min(delays), 5ms);
}

TEST(AccessLinkTest, IspCongestionQueuesOnlyThePacketsToThePlayersOfOneIsp) {
  for (const bool is_congested : {true, false}) {
    scenario::Scenario scenario = create_test_scenario(1, 1);
    scenario.fog[0].uplink_mbps = {20, 20};
    scenario.events = {{.kind = scenario::EventKind::isp_congestion,
                        .uplink_ratio = 0.1,
                        .to_isp = is_congested ? 0U : 1U}};
    LinkFixture fixture(scenario);
    fixture.fog_link.apply_faults(combine_events(scenario, std::array<std::uint16_t, 1>{0}));
    const std::vector<Duration> delays = measure_uplink_delays(fixture.fog_link, fixture.player);
    EXPECT_NEAR(delays.size(), is_congested ? 275 : 1000, 3);
    EXPECT_EQ(std::ranges::max(delays) - std::ranges::min(delays) > 90ms, is_congested);
  }
}

TEST(AccessLinkTest, PlayerSlowLimitsTheDownlinkRate) {
  scenario::Scenario scenario = create_test_scenario(1, 1);
  scenario.events = {{.kind = scenario::EventKind::player_slow}};
  LinkFixture fixture(scenario);
  fixture.player_link.apply_faults(combine_events(scenario, std::array<std::uint16_t, 1>{0}));
  EXPECT_EQ(fixture.player_link.pass_downlink({.source = fixture.edge}, 972), TimePoint{4ms});
}

TEST(AccessLinkTest, OnlyUdpPacketsToAnEarlierProcessLoadTheDownlink) {
  for (const Transport transport : {Transport::udp, Transport::tcp}) {
    LinkFixture fixture(create_test_scenario(1, 1));
    fixture.player_link.apply_faults({.max_rate_mbps = 1});
    fixture.player_link.open_socket(2);
    (void)fixture.player_link.pass_downlink(
        {.source = fixture.edge, .destination_port = 1, .transport = transport}, 972);
    EXPECT_EQ(
        fixture.player_link.pass_downlink({.source = fixture.edge, .destination_port = 2}, 972),
        TimePoint{transport == Transport::udp ? 16ms : 8ms});
  }
}

}  // namespace
}  // namespace fogrelay::harness
