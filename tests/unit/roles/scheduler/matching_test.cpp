#include <gmock/gmock.h>

#include <random>

#include "roles/scheduler/matcher.h"
#include "roles/scheduler/reputation.h"
#include "transport/subscription_packet.h"

namespace fogrelay::scheduler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PoolTest : public testing::Test {
 protected:
  // Node n is at site n % 2, in domain n / 2 % 10.
  void add_nodes(std::uint32_t first_id, std::uint32_t count, NatType nat_type = NatType::open,
                 const Address& address = {}) {
    for (std::uint32_t id = first_id; id < first_id + count; ++id) {
      Heartbeat heartbeat{.send_time = now.time_since_epoch(),
                          .echoed_scheduler_time = now.time_since_epoch(),
                          .nat_type = nat_type,
                          .has_feed = true,
                          .slot_count = 100,
                          .sends_ice_checks = sends_ice_checks};
      const Home home{address, {.site_id = id % 2, .domain_id = id / 2 % 10}};
      heartbeat.stripe_indices =
          pool.handle_heartbeat(now, id, id, heartbeat, true, false, home).stripe_indices;
      pool.handle_heartbeat(now, id, id, heartbeat, true, false, home);
    }
  }
  std::vector<Match> request_stripes(NatType nat_type = NatType::cone) {
    const AssignmentRequest request{.nat_type = nat_type, .needed_count = data_stripe_count};
    return Matcher{settings, pool, now, request, {.location = {.site_id = 0}}}.match_stripes(100);
  }
  // Each of 100 players reports on nodes 0 to 19, over 20 rounds.
  void send_reports(const std::function<SourceReport(std::uint64_t, std::uint64_t)>& make_report) {
    for (std::uint64_t index = 0; index < 2000; ++index) {
      ReceiverReport report;
      for (std::uint64_t node_id = 0; node_id < 20; ++node_id) {
        report.sources.push_back(make_report(index % 100, node_id));
      }
      reputation.handle_report(now, 1000 + index % 100, report);
    }
  }
  SourceReport draw_report(std::uint64_t node_id, double loss) {
    return {node_id, 92, std::binomial_distribution<std::uint32_t>{92, loss}(generator)};
  }

  Settings settings;
  Random random{expand_test_seed(1)};
  FogPool pool{settings, random};
  Reputation reputation{pool, [](const auto&...) { return true; }};
  TimePoint now{10s};
  std::mt19937 generator{1};
  bool sends_ice_checks = false;
};

TEST_F(PoolTest, SuspendsANodeForLongerEachTimeThatSeveralAccountsRedeemNoTicket) {
  Heartbeat heartbeat{.has_feed = true, .slot_count = 100};
  const auto is_offered_after = [&](Duration duration) {
    now += duration;
    heartbeat.send_time = heartbeat.echoed_scheduler_time = now.time_since_epoch();
    return pool.handle_heartbeat(now, 0, 0, heartbeat, true, false).slot_count > 0;
  };
  const auto issue_tickets = [&](std::uint64_t account_count) {
    for (std::uint64_t index = 0; index < 8; ++index)
      std::ignore =
          pool.issue_ticket(now, *pool.find_node(0), 20, false, {}, index % account_count);
  };
  ASSERT_TRUE(is_offered_after(0s));
  issue_tickets(3);
  EXPECT_TRUE(is_offered_after(1s));
  for (const Duration duration : {10s, 20s, 40s}) {
    issue_tickets(4);
    EXPECT_FALSE(is_offered_after(1s));
    EXPECT_FALSE(is_offered_after(duration - 1s));
    EXPECT_TRUE(is_offered_after(1s));
  }
  issue_tickets(4);
  EXPECT_FALSE(is_offered_after(1s));
  heartbeat.redeemed_serial = 1;
  EXPECT_TRUE(is_offered_after(1s));
}

TEST_F(PoolTest, AssignsDistinctStripesFromTheOwnSiteAndSpreadsThemOverDomains) {
  add_nodes(0, 100);
  std::set<std::uint8_t> stripe_indices;
  std::map<Location, std::uint32_t> domain_counts;
  for (const Match& match : request_stripes()) {
    stripe_indices.insert(match.ticket.stripe_index);
    EXPECT_LE(++domain_counts[match.entry->location], settings.max_stripes_per_domain);
    EXPECT_TRUE(match.is_revocable || match.entry->location.site_id == 0);
  }
  EXPECT_EQ(stripe_indices.size(), data_stripe_count + settings.max_extra_stripes);
}

TEST_F(PoolTest, GivesABrowserANodeBehindASymmetricNatOnlyIfItSendsIceChecks) {
  add_nodes(0, 1, NatType::symmetric);
  sends_ice_checks = true;
  add_nodes(1, 1, NatType::symmetric);
  const AssignmentRequest request{.nat_type = NatType::cone, .needed_count = data_stripe_count};
  const Home browser{.address = {.transport = Transport::webrtc}};
  const std::vector<Match> matches =
      Matcher{settings, pool, now, request, browser}.match_stripes(100);
  ASSERT_EQ(matches.size(), 1);
  EXPECT_EQ(matches[0].entry->node_id, 1);
  EXPECT_EQ(request_stripes().size(), 2);
}

TEST_F(PoolTest, MovesAPlayerOffEasyNodesOnlyOnceTheyAreExhausted) {
  settings.max_extra_stripes = 0;
  add_nodes(0, 20);
  AssignmentRequest request{.nat_type = NatType::port_restricted};
  for (const Match& match : request_stripes(request.nat_type)) {
    request.held_node_ids.push_back(match.entry->node_id);
    request.held_stripe_indices.push_back(match.ticket.stripe_index);
  }
  add_nodes(20, 20, NatType::port_restricted);
  EXPECT_THAT(Matcher(settings, pool, now, request).match_stripes(100), IsEmpty());

  while (!request_stripes(NatType::symmetric).empty()) continue;
  const std::vector<Match> matches = Matcher(settings, pool, now, request).match_stripes(100);
  EXPECT_EQ(matches.size(), max_stripes_per_player - data_stripe_count);
  for (const Match& match : matches) {
    EXPECT_EQ(match.entry->nat_type, NatType::port_restricted);
    EXPECT_THAT(request.held_node_ids, testing::Contains(match.replaced_node_id));
  }
}

TEST_F(PoolTest, RefusesRestrictedClaimsAsThePoolFills) {
  add_nodes(0, 20);
  const auto request_count = [&](SlotClaim claim, std::uint32_t needed_count) {
    const AssignmentRequest request{.needed_count = needed_count, .claim = claim};
    return Matcher{settings, pool, now, request}.match_stripes(needed_count).size();
  };
  for (int index = 0; index < 98; ++index) ASSERT_EQ(request_count(SlotClaim::any, 20), 20);
  EXPECT_EQ(request_count(SlotClaim::complete, 20), 20);
  EXPECT_EQ(request_count(SlotClaim::any, 1), 1);
  EXPECT_EQ(request_count(SlotClaim::complete, 20), 0);
  EXPECT_EQ(request_count(SlotClaim::any, 20), 19);
}

TEST_F(PoolTest, FillsEverySlotWithNeededStripesAndNoMore) {
  add_nodes(0, 100);
  std::ptrdiff_t needed_count = 0;
  for (int index = 0; index < 600; ++index) {
    needed_count += std::ranges::count(request_stripes(), false, &Match::is_revocable);
  }
  EXPECT_EQ(needed_count, 100 * 100);
}

TEST_F(PoolTest, KeepsEasyNodesForPlayersWhoCanReachNoOthers) {
  add_nodes(0, 40, NatType::port_restricted);
  add_nodes(40, 40, NatType::cone);
  for (const auto& [player_nat, node_nat] :
       {std::pair{NatType::port_restricted, NatType::port_restricted},
        std::pair{NatType::symmetric, NatType::cone}}) {
    const std::vector<Match> matches = request_stripes(player_nat);
    EXPECT_GE(matches.size(), data_stripe_count);
    for (const Match& match : matches) EXPECT_EQ(match.entry->nat_type, node_nat);
  }
}

TEST_F(PoolTest, DoesNotTakeAQueuedHeartbeatForAFreshOne) {
  add_nodes(0, 1);
  const Heartbeat queued{.send_time = now.time_since_epoch() + 1s,
                         .echoed_scheduler_time = now.time_since_epoch(),
                         .stripe_indices = pool.find_node(0)->stripe_indices,
                         .has_feed = true,
                         .slot_count = 100};
  EXPECT_EQ(request_stripes().size(), 1);
  now += 4s;
  pool.handle_heartbeat(now, 0, 0, queued, true, false);
  EXPECT_THAT(request_stripes(), IsEmpty());
}

TEST_F(PoolTest, DemotesOnlyTheLossyNodeDespiteBadWifiAndLiars) {
  add_nodes(0, 20);
  send_reports([&](std::uint64_t player, std::uint64_t node_id) {
    if (player % 10 == 0) return SourceReport{node_id, 92, node_id == 3 ? 50U : 0U};
    const double own_loss = player % 10 < 4 ? 0.1 : 0.003;
    return draw_report(node_id, own_loss + (node_id == 7 ? 0.05 : 0));
  });
  EXPECT_THAT(reputation.get_demoted_nodes(), ElementsAre(7));
}

TEST_F(PoolTest, BansNoNodeEvenIfEveryPlayerAccusesAllItsNodes) {
  add_nodes(0, 20);
  for (int index = 0; index < 100; ++index) request_stripes();
  send_reports([](std::uint64_t, std::uint64_t node_id) {
    return SourceReport{node_id, 92, 92, true};
  });
  EXPECT_THAT(reputation.get_banned_nodes(), IsEmpty());
}

TEST_F(PoolTest, BansANodeThatManyPlayersSingleOutButNotForOneAccuser) {
  add_nodes(0, 20);
  send_reports([](std::uint64_t player, std::uint64_t node_id) {
    return SourceReport{node_id, 92, 0, node_id == (player == 0 ? 4 : 5)};
  });
  EXPECT_THAT(reputation.get_banned_nodes(), ElementsAre(5));
  for (const Match& match : request_stripes()) EXPECT_NE(match.entry->node_id, 5);
}

TEST_F(PoolTest, ReportsOfUnderTwoPercentOfTheViewersDemoteANodeButDoNotBanIt) {
  add_nodes(0, 20);
  const auto report_node = [](std::uint64_t, std::uint64_t node_id) {
    return SourceReport{node_id, 92, 0, node_id == 5};
  };
  reputation.set_viewer_count(5001);
  send_reports(report_node);
  EXPECT_THAT(reputation.get_banned_nodes(), IsEmpty());
  EXPECT_THAT(reputation.get_demoted_nodes(), ElementsAre(5));
  reputation.remove_expired(now + 10min);
  EXPECT_TRUE(reputation.is_demoted(5));
  reputation.remove_expired(now + 11min);
  EXPECT_FALSE(reputation.is_demoted(5));
  reputation.set_viewer_count(4999);
  send_reports(report_node);
  EXPECT_THAT(reputation.get_banned_nodes(), ElementsAre(5));
}

TEST_F(PoolTest, FirstViewersOfALargePoolCannotBanANode) {
  add_nodes(0, 2000);
  ASSERT_GT(pool.get_totals().slot_count / data_stripe_count, 5000);
  reputation.set_viewer_count(100);
  send_reports([](std::uint64_t, std::uint64_t node_id) {
    return SourceReport{node_id, 92, 0, node_id == 5};
  });
  EXPECT_THAT(reputation.get_banned_nodes(), IsEmpty());
  EXPECT_THAT(reputation.get_demoted_nodes(), ElementsAre(5));
}

TEST_F(PoolTest, RestoresADemotedNodeThatNoPlayerReportsOn) {
  add_nodes(0, 20);
  send_reports([&](std::uint64_t, std::uint64_t node_id) {
    return draw_report(node_id, node_id == 7 ? 0.1 : 0);
  });
  reputation.remove_expired(now + 30s);
  EXPECT_THAT(reputation.get_demoted_nodes(), ElementsAre(7));
  reputation.remove_expired(now + 61s);
  EXPECT_THAT(reputation.get_demoted_nodes(), IsEmpty());
}

TEST_F(PoolTest, MatchesOnlyThePlayersAddressFamilyAndWidensItsFewNodes) {
  const Address ipv4 = *parse_address("192.0.2.1:1");
  const Address ipv6 = *parse_address("[2001:db8::1]:1");
  const auto request_count = [&](const Address& player) {
    const AssignmentRequest request{.needed_count = data_stripe_count};
    const auto matches = Matcher{settings, pool, now, request, {player}}.match_stripes(20);
    for (const Match& match : matches) EXPECT_EQ(match.entry->address, player);
    return matches.size();
  };
  const auto send_heartbeats = [&](int count) {
    for (; count > 0; --count, now += 1s) {
      add_nodes(0, 300, NatType::open, ipv4);
      add_nodes(300, 5, NatType::open, ipv6);
    }
  };
  send_heartbeats(1);
  EXPECT_EQ(request_count(ipv4), 20);
  EXPECT_EQ(request_count(ipv6), 5);
  send_heartbeats(3);
  EXPECT_EQ(request_count(ipv6), 20);
  send_heartbeats(60);
  EXPECT_EQ(pool.find_node(300)->stripe_indices.size(), 1);
}

TEST_F(PoolTest, OffersAnUnreachableClassOnlyAsOneTrialAfterAllOtherNodes) {
  const Address player = *parse_address("192.0.2.1:1");
  add_nodes(0, 40, NatType::port_restricted, player);
  add_nodes(40, 10, NatType::port_restricted, *parse_address("192.0.2.2:1"));
  AssignmentRequest request{.needed_count = data_stripe_count};
  const auto match_stripes = [&] {
    return Matcher{settings, pool, now, request, {player}}.match_stripes(100);
  };
  const Match first = match_stripes().front();
  ASSERT_EQ(first.entry->address, player);
  request.unreachable_mask = 1U << first.path_class;
  EXPECT_EQ(match_stripes().size(), 10);
  request.trial_mask = request.unreachable_mask;
  EXPECT_EQ(match_stripes().size(), 11);
  request.needed_count = 5;
  for (const Match& match : match_stripes()) EXPECT_NE(match.entry->address, player);
}

TEST_F(PoolTest, TicketsForASmallerTrackShareASlot) {
  FogPool small_pool{settings, random};
  const Heartbeat heartbeat{.echoed_scheduler_time = now.time_since_epoch(),
                            .stripe_indices = {20},
                            .has_feed = true,
                            .slot_count = 2};
  small_pool.handle_heartbeat(now, 0, 0, heartbeat, true, false);
  const AssignmentRequest request{.needed_count = 1, .track_id = {7}, .slot_discount = 750};
  int ticket_count = 0;
  for (int attempt = 0; attempt < 20; ++attempt) {
    for (const Match& match : Matcher{settings, small_pool, now, request}.match_stripes(1)) {
      EXPECT_EQ(match.ticket.track_id, TrackId{7});
      ++ticket_count;
    }
  }
  EXPECT_EQ(ticket_count, 5);  // The fifth begins the last slot.
}

TEST_F(PoolTest, TwoStreamsKeepToTheirOwnNodesUntilDemandMoves) {
  FogPool shared_pool{settings, random};
  for (std::uint8_t id = 0; id < 80; ++id) {
    shared_pool.handle_heartbeat(now, id, id,
                                 {.echoed_scheduler_time = now.time_since_epoch(),
                                  .domain_id = id,
                                  .stripe_indices = {static_cast<std::uint8_t>(20 + id)},
                                  .has_feed = true,
                                  .slot_count = 100},
                                 true, false);
  }
  std::array<std::set<std::uint64_t>, 2> node_ids;
  const auto add_player = [&](std::uint32_t stream_index) {
    const AssignmentRequest request{.needed_count = 20, .stream_index = stream_index};
    const auto matches = Matcher{settings, shared_pool, now, request}.match_stripes(20);
    EXPECT_EQ(matches.size(), 20);
    for (const Match& match : matches) node_ids.at(stream_index).insert(match.entry->node_id);
  };
  for (std::uint32_t player = 0; player < 100; ++player) add_player(player % 2);
  EXPECT_EQ(node_ids[0].size(), 40);
  EXPECT_EQ(node_ids[1].size(), 40);
  for (int player = 0; player < 250; ++player) add_player(1);
  EXPECT_EQ(node_ids[1].size(), 80);
}

TEST(TicketTest, SubscriptionKeyAuthenticatesTheTrack) {
  EXPECT_NE(derive_subscription_key({}, {.track_id = {7}}, {}),
            derive_subscription_key({}, {.track_id = {8}}, {}));
}

}  // namespace
}  // namespace fogrelay::scheduler
