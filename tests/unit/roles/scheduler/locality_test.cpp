#include <gmock/gmock.h>

#include "roles/scheduler/matcher.h"
#include "roles/scheduler/slot_lender.h"
#include "roles/scheduler/traffic_meter.h"

namespace fogrelay::scheduler {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr Location own_isp{.site_id = 1, .isp_id = 1};
constexpr Location other_isp{.site_id = 1, .isp_id = 2};
constexpr Location other_site{.site_id = 2, .isp_id = 1};

class LocalityTest : public testing::Test {
 protected:
  struct TestNode {
    Location location;
    Heartbeat heartbeat;
  };

  // Each node has its own failure domain, unless `location` has one.
  void add_nodes(std::size_t count, Location location, NatType nat_type = NatType::open,
                 std::uint32_t slot_count = 100) {
    for (; count > 0; --count) {
      nodes.push_back(
          {location, {.nat_type = nat_type, .has_feed = true, .slot_count = slot_count}});
      nodes.back().location.domain_id = location.domain_id.value_or(1000 + nodes.size());
    }
    send_heartbeats(2, 1ms);
  }
  // They hold one stripe each, which their lender has assigned.
  void add_borrowed_nodes(std::size_t count, Location location) {
    for (; count > 0; --count) {
      location.domain_id = 1000 + nodes.size();
      nodes.push_back({location,
                       {.nat_type = NatType::open,
                        .stripe_indices = {static_cast<std::uint8_t>(20 + nodes.size())},
                        .has_feed = true,
                        .slot_count = 100,
                        .borrower_site_ids = {1},
                        .lender_site_id = location.site_id}});
    }
    send_heartbeats(1, 1ms);
  }
  // Each node reports that all its tickets have arrived.
  void send_heartbeats(int count, Duration interval = 1s) {
    for (; count > 0; --count, now += interval) {
      for (std::uint32_t id = 0; id < nodes.size(); ++id) {
        Heartbeat& heartbeat = nodes[id].heartbeat;
        heartbeat.send_time = heartbeat.echoed_scheduler_time = now.time_since_epoch();
        const FogEntry& entry =
            pool.handle_heartbeat(now, id, id, heartbeat, true, false, {{}, nodes[id].location});
        if (!heartbeat.lender_site_id) heartbeat.stripe_indices = entry.stripe_indices;
      }
    }
  }
  // Updates `request` as a player would for its next search.
  std::vector<Match> match_stripes(AssignmentRequest& request) {
    Matcher matcher{settings, pool, now, request, {{}, own_isp}};
    matcher.replace_remote_nodes();
    std::vector<Match> matches = matcher.match_stripes(100);
    for (const Match& match : matches) {
      Heartbeat& heartbeat = nodes.at(match.entry->node_id).heartbeat;
      heartbeat.redeemed_serial = match.ticket.serial;
      ++heartbeat.needed_count;
      if (match.replaced_node_id) continue;
      request.held_node_ids.push_back(match.entry->node_id);
      request.held_stripe_indices.push_back(match.ticket.stripe_index);
      --request.needed_count;
    }
    request.is_repeated = request.needed_count > 0;
    return matches;
  }
  // Returns the number of stripes by site and ISP.
  std::map<Location, int> join_player(NatType nat_type = NatType::cone) {
    AssignmentRequest request{.nat_type = nat_type, .needed_count = data_stripe_count};
    std::map<Location, int> counts;
    for (const Match& match : match_stripes(request)) {
      ++counts[{.site_id = match.entry->location.site_id, .isp_id = match.entry->location.isp_id}];
    }
    return counts;
  }
  [[nodiscard]] std::size_t count_feeds() const {
    std::size_t count = 0;
    for (const TestNode& node : nodes) count += node.heartbeat.stripe_indices.size();
    return count;
  }

  Settings settings{.max_extra_stripes = 0};
  Random random{expand_test_seed(1)};
  FogPool pool{settings, random};
  TimePoint now{10s};
  std::vector<TestNode> nodes;
};

TEST_F(LocalityTest, FillsTheOwnIspThenTheOwnSiteAndThenOtherSites) {
  for (const Location& location : {other_site, other_isp, own_isp})
    add_nodes(30, location, NatType::open, 1);
  EXPECT_THAT(join_player(), ElementsAre(Pair(own_isp, 20)));
  EXPECT_THAT(join_player(), ElementsAre(Pair(own_isp, 10), Pair(other_isp, 10)));
  EXPECT_THAT(join_player(), ElementsAre(Pair(other_isp, 20)));
  EXPECT_THAT(join_player(), ElementsAre(Pair(other_site, 20)));
}

TEST_F(LocalityTest, SpreadsOverFailureDomainsBeforeKeepingToTheIsp) {
  add_nodes(30, {.site_id = 1, .domain_id = 5, .isp_id = 1});
  add_nodes(30, other_isp);
  EXPECT_THAT(join_player(), ElementsAre(Pair(own_isp, 3), Pair(other_isp, 17)));
}

TEST_F(LocalityTest, GivesOtherPlayersTheEasyNodesOfTheirIspOnlyAsFastAsTheHardOnesFill) {
  add_nodes(30, own_isp, NatType::cone);
  add_nodes(30, other_isp, NatType::port_restricted);
  int own_count = 0;
  for (int index = 0; index < 100; ++index)
    own_count += join_player(NatType::port_restricted)[own_isp];
  EXPECT_EQ(own_count, 1000);
  for (int index = 0; index < 50; ++index) ASSERT_EQ(join_player(NatType::symmetric)[own_isp], 20);
  for (int index = 0; index < 50; ++index)
    ASSERT_EQ(join_player(NatType::port_restricted)[other_isp], 20);
}

TEST_F(LocalityTest, WidensTheNodesOfASmallIspIfEachFeedKeepsEnoughSlotsLocal) {
  add_nodes(60, other_isp);
  add_nodes(10, own_isp);
  settings.min_local_slots_per_feed = 51;
  send_heartbeats(4);
  EXPECT_THAT(join_player(), ElementsAre(Pair(own_isp, 10), Pair(other_isp, 10)));
  settings.min_local_slots_per_feed = 50;
  send_heartbeats(4);
  EXPECT_EQ(count_feeds(), 80);
  EXPECT_THAT(join_player(), ElementsAre(Pair(own_isp, 20)));
}

TEST_F(LocalityTest, FollowsNodesToTheirNewLocation) {
  add_nodes(30, own_isp);
  add_nodes(30, other_site);
  for (std::size_t index = 0; index < 30; ++index)
    std::swap(nodes[index].location, nodes[30 + index].location);
  send_heartbeats(1);
  EXPECT_THAT(join_player(), ElementsAre(Pair(own_isp, 20)));
  for (std::uint32_t id = 0; id < 60; ++id) pool.remove_node(id, id);
  EXPECT_THAT(pool.find_scopes(own_isp), testing::IsEmpty());
}

TEST_F(LocalityTest, ReplacesNodesOfOtherPoolsWithinThePlayersStripeLimitWhileSlotsAreIdle) {
  add_nodes(40, own_isp);
  AssignmentRequest request;
  for (std::uint64_t node_id = 500; node_id < 520; ++node_id)
    request.held_node_ids.push_back(node_id);
  std::set<std::optional<std::uint64_t>> replaced_ids;
  for (const Match& match : match_stripes(request)) replaced_ids.insert(match.replaced_node_id);
  EXPECT_THAT(replaced_ids, ElementsAre(500, 501, 502, 503, 504));
  for (int index = 0; index < 190; ++index) join_player();
  EXPECT_THAT(match_stripes(request), testing::IsEmpty());
}

TEST_F(LocalityTest, WidensTheLastNodesOfAFullPoolOnlyIfTheirFreeSlotsRepayTheFeeds) {
  add_nodes(200, own_isp);
  for (TestNode& node : nodes) node.heartbeat.needed_count = 100;
  for (std::size_t index = 0; index < 15; ++index)
    nodes[index].heartbeat.needed_count = index < 5 ? 50 : 90;
  send_heartbeats(1);
  AssignmentRequest request{.needed_count = data_stripe_count};
  EXPECT_EQ(match_stripes(request).size(), 15);
  send_heartbeats(4);
  EXPECT_EQ(count_feeds(), 200);  // Loans may have supplied the player.

  EXPECT_EQ(match_stripes(request).size(), 0);
  send_heartbeats(4);
  EXPECT_EQ(count_feeds(), 205);
  for (const Match& match : match_stripes(request)) EXPECT_LT(match.entry->node_id, 5);
  EXPECT_EQ(request.needed_count, 0);
}

TEST_F(LocalityTest, TakesOwnNodesThenBorrowedOnesOfThePlayersIspAndThenOtherBorrowedOnes) {
  constexpr Location foreign_isp{.site_id = 3, .isp_id = 2};
  add_borrowed_nodes(30, foreign_isp);
  EXPECT_THAT(join_player(), ElementsAre(Pair(foreign_isp, 20)));
  add_borrowed_nodes(30, other_site);
  EXPECT_THAT(join_player(), ElementsAre(Pair(other_site, 20)));
  add_nodes(40, other_isp);
  EXPECT_THAT(join_player(), ElementsAre(Pair(other_isp, 20)));
  EXPECT_EQ(pool.make_report().slot_count, 4000);
}

TEST_F(LocalityTest, AssignsOnlyItsShareOfALentNodesFreeSlotsBetweenTwoHeartbeats) {
  add_borrowed_nodes(20, other_site);
  for (const int expected_count : {50, 25, 13, 6, 3, 2, 1, 0}) {
    int player_count = 0;
    while (!join_player().empty()) ++player_count;
    EXPECT_EQ(player_count, expected_count);
    send_heartbeats(1);
  }
}

TEST_F(LocalityTest, ReplacesBorrowedNodesOnlyByOwnOnes) {
  add_borrowed_nodes(60, other_site);
  AssignmentRequest request{.needed_count = data_stripe_count};
  ASSERT_EQ(match_stripes(request).size(), data_stripe_count);
  EXPECT_THAT(match_stripes(request), testing::IsEmpty());
  add_nodes(40, own_isp);
  const std::vector<Match> matches = match_stripes(request);
  EXPECT_EQ(matches.size(), max_stripes_per_player - data_stripe_count);
  for (const Match& match : matches)
    EXPECT_TRUE(match.replaced_node_id && !match.entry->lender_site_id);
}

TEST_F(LocalityTest, LendsOwnNodesOfTheRequestedIspFirstAndEachToFewBorrowers) {
  add_borrowed_nodes(5, other_site);
  add_nodes(10, own_isp);
  add_nodes(10, other_isp);
  LoanRequest request{.borrower_site_id = 7,
                      .last_group = candidate_group_count - 1,
                      .slot_count = 550,
                      .isp_demands = {{*other_isp.isp_id, 400}}};
  std::map<std::uint32_t, int> isp_counts;
  for (const FogEntry* entry : lend_nodes(pool, request)) ++isp_counts[*entry->location.isp_id];
  EXPECT_THAT(isp_counts, ElementsAre(Pair(1, 2), Pair(2, 4)));
  request.node_count = 100;
  EXPECT_EQ(lend_nodes(pool, request).size(), 14);
  for (std::size_t count = 1; count <= max_borrower_count; ++count) {
    ++request.borrower_site_id;
    EXPECT_EQ(lend_nodes(pool, request).size(), count < max_borrower_count ? 20 : 0);
  }
}

class TrafficMeterTest : public LocalityTest, public MetricSink {
 protected:
  void add_metric(std::string_view name, std::string_view /*help*/, double /*value*/) override {
    ADD_FAILURE() << name << " has no labels";
  }
  void add_labeled_metric(std::string_view /*name*/, std::string_view /*help*/,
                          const MetricLabels& labels, double value) override {
    const std::string key =
        labels.at(0).second + ' ' + labels.at(1).second + ' ' + labels.at(2).second;
    EXPECT_TRUE(byte_counts.emplace(key, value).second) << key;
  }

  TrafficMeter meter{pool};
  std::map<std::string, double> byte_counts;
};

TEST_F(TrafficMeterTest, SumsTheBytesOfOwnNodesByIspPairAndSite) {
  for (const Location& location : {own_isp, own_isp, other_isp, other_site}) add_nodes(1, location);
  ReceiverReport report;
  for (std::uint32_t id = 0; id < 5; ++id)
    report.sources.push_back({.node_id = id, .byte_count = 1U << id});
  meter.handle_report(own_isp, report, {{}, {{1, "a"}, {2, "b"}}});
  meter.collect_metrics(*this);
  EXPECT_THAT(byte_counts, ElementsAre(Pair("(unknown) (unknown) false", 0), Pair("a a false", 3),
                                       Pair("a a true", 8), Pair("b a false", 4)));
}

TEST_F(TrafficMeterTest, BoundsTheNumberOfSeries) {
  add_nodes(1, own_isp);
  for (std::uint32_t id = 0; id < 2000; ++id) {
    meter.handle_report({.site_id = 1, .isp_id = id}, {.sources = {{.byte_count = 1}}},
                        {{}, {{id, std::to_string(id)}}});
  }
  meter.collect_metrics(*this);
  EXPECT_EQ(byte_counts.size(), TrafficMeter::max_series_count + 1);
  EXPECT_EQ(byte_counts["(other) (other) false"], 2001 - TrafficMeter::max_series_count);
}

}  // namespace
}  // namespace fogrelay::scheduler
