#include "roles/edge/capacity/headroom_exchange.h"

#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "edge_fixture.h"
#include "support/recording_network.h"

namespace fogrelay::edge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ByteRate stream_rate{100};

// `headroom` is in bytes per second.
HeadroomReport make_report(double headroom = 0) {
  return {.committed_rate = Bitrate::from_bytes_per_second(10'000 - headroom),
          .capacity = Bitrate::from_bytes_per_second(10'000)};
}

struct FakeEdge final : IdleListener {
  FakeEdge(const ServerConfig& config, Random& random)
      : server(config, {}, network, *this, random) {}

  void handle_message(TimePoint /*now*/, PeerIndex peer, ByteView message) override {
    const auto request = decode_control_message(message);
    if (!request) FAIL() << "the request is no control message";
    ++request_count;
    report.request_time = std::get<HeadroomReport>(*request).request_time;
    server.send_message(peer, encode_control_message(report));
  }

  RecordingNetwork network;
  ChannelServer server;
  HeadroomReport report = make_report();
  int request_count = 0;
  bool is_silent = false;
  Duration reply_delay{};
};

// The exchange of site 0. The other edges have the stream, and are exactly full.
class HeadroomExchangeTest : public testing::Test {
 protected:
  explicit HeadroomExchangeTest(std::uint32_t site_count = 4)
      : config(make_edge_config(site_count)) {
    while (edges.size() < site_count) edges.emplace_back(config, random);
  }

  void exchange_reports(double own_headroom = 0, Duration delay = 0ms) {
    exchange.send_reports(now += 500ms, make_report(own_headroom));
    while (!network.datagrams.empty()) {
      for (const auto& [address, request] : network.take_datagrams()) {
        FakeEdge& edge = edges.at(address.get_ipv4());
        if (edge.is_silent) continue;
        edge.server.handle_datagram(now, config.cluster->sites[0].edge, request);
        for (const SentDatagram& reply : edge.network.take_datagrams()) {
          std::ignore =
              exchange.handle_datagram(now + delay + edge.reply_delay, address, reply.bytes);
        }
      }
    }
  }

  std::set<std::uint32_t> sample_referrals(bool lacks_stream) {
    std::set<std::uint32_t> site_ids;
    for (int index = 0; index < 500; ++index) {
      if (const auto id = exchange.choose_referral(now, lacks_stream, random)) site_ids.insert(*id);
    }
    return site_ids;
  }

  [[nodiscard]] bool is_saturated(std::uint32_t feed_count = 0,
                                  bool are_origins_silent = false) const {
    OverloadDetector detector;
    exchange.detect_saturation(now + 60ms, feed_count, are_origins_silent, detector);
    return detector.is_saturated(now + 60ms);
  }

  TimePoint now{100s};
  EdgeConfig config;
  Random random{expand_test_seed(2)};
  ClientIdentity identity{config.keys, random};
  RecordingNetwork network;
  HeadroomExchange exchange{config, 0, identity, network};
  std::deque<FakeEdge> edges;  // By site id.
};

TEST_F(HeadroomExchangeTest, CoversADeficitInProportionToItsSurplus) {
  edges[1].report = make_report(3100);
  exchange_reports(1000);
  EXPECT_EQ(exchange.get_deficit_share(now, stream_rate).bytes_per_second, 0);
  edges[2].report = make_report(-800);
  exchange_reports(1000);
  EXPECT_DOUBLE_EQ(exchange.get_deficit_share(now, stream_rate).bytes_per_second, 200);
}

TEST_F(HeadroomExchangeTest, CoversThePartOfADeficitThatExceedsTheOtherSurpluses) {
  edges[1].report = make_report(400);
  edges[2].report = make_report(-800);
  exchange_reports();
  EXPECT_DOUBLE_EQ(exchange.get_deficit_share(now, stream_rate).bytes_per_second, 500);
}

TEST_F(HeadroomExchangeTest, KeepsWholeStreamsForADeficitBesideSurplusesBelowOneStream) {
  edges[1].report = edges[3].report = make_report(90);
  edges[2].report = make_report(-130);
  exchange_reports(150);
  EXPECT_DOUBLE_EQ(exchange.get_deficit_share(now, stream_rate).bytes_per_second, 200);
}

TEST_F(HeadroomExchangeTest, SumsTheSmallDeficitsOfEdgesThatServeAllTheirPlayers) {
  for (FakeEdge& edge : edges) {
    edge.report = make_report(-10);
    edge.report.serves_all_players = true;
  }
  exchange_reports(300);
  EXPECT_DOUBLE_EQ(exchange.get_deficit_share(now, stream_rate).bytes_per_second, 100);
  edges[1].report.serves_all_players = false;
  exchange_reports(300);
  EXPECT_DOUBLE_EQ(exchange.get_deficit_share(now, stream_rate).bytes_per_second, 200);
}

class ManySitesExchangeTest : public HeadroomExchangeTest {
 protected:
  ManySitesExchangeTest() : HeadroomExchangeTest(41) {}
};

TEST_F(ManySitesExchangeTest, ScalesTheSumOfItsNeighborsByTheEdgesWeights) {
  ClusterInfo cluster = *config.cluster;
  for (Site& site : cluster.sites)
    site.edge_weight = edges[site.id].report.player_count = site.id % 4 == 1 ? 1000 : 100;
  exchange.set_sites(cluster);
  exchange_reports();
  EXPECT_NEAR(exchange.estimate_audience(now).player_count, 10 * 1000 + 30 * 100, 1e-6);
}

TEST_F(HeadroomExchangeTest, CountsOneBlockedPlayerForAnEdgeThatReportsNoCount) {
  edges[1].report.has_starved_players = edges[2].report.has_starved_players = true;
  edges[2].report.audience = AudienceReport{.blocked_count = 5};
  exchange_reports();
  EXPECT_EQ(exchange.estimate_audience(now).report.blocked_count, 6);
}

TEST_F(HeadroomExchangeTest, IgnoresExpiredReports) {
  edges[1].report = make_report(-800);
  edges[1].report.has_starved_players = true;
  exchange_reports();
  EXPECT_TRUE(exchange.has_starved_players(now + 1s));
  EXPECT_FALSE(exchange.has_starved_players(now + 3s));
  EXPECT_EQ(exchange.get_deficit_share(now + 3s, stream_rate).bytes_per_second, 0);
}

TEST_F(HeadroomExchangeTest, KeepsTheSkipCountsOfASilentNeighborUntilItIsPresumedDead) {
  edges[1].report = {.player_count = 10, .skipping_count = 5, .impaired_count = 2};
  exchange_reports();
  const SkipCounts counts = exchange.add_neighbor_skips(now + 2s, {100, 1, 0});
  EXPECT_THAT(counts, testing::FieldsAre(110, 6, 2));
  EXPECT_EQ(exchange.add_neighbor_skips(now + 12s, {}).skipping_count, 0);
}

TEST_F(HeadroomExchangeTest, DelayedRepliesShowASaturationOnlyToAnEdgeWithFewFeeds) {
  exchange_reports();
  exchange_reports(0, 60ms);
  EXPECT_TRUE(is_saturated(0));
  EXPECT_FALSE(is_saturated(400));
}

TEST_F(HeadroomExchangeTest, OneSlowOrSilentNeighborIsNoSaturationOfThisEdge) {
  exchange_reports();
  edges[2].reply_delay = 60ms;
  exchange_reports();
  EXPECT_FALSE(is_saturated());
  edges[2].is_silent = true;
  for (int report_index = 0; report_index < 6; ++report_index) {
    exchange_reports();
    EXPECT_FALSE(is_saturated());
  }
  EXPECT_TRUE(is_saturated(0, /*are_origins_silent=*/true));
}

TEST_F(HeadroomExchangeTest, SilenceOfMostNeighborsSuggestsASaturation) {
  exchange_reports();
  edges[1].is_silent = edges[2].is_silent = true;
  for (int report_index = 0; report_index < 3; ++report_index) exchange_reports();
  EXPECT_TRUE(is_saturated(400));
}

TEST_F(HeadroomExchangeTest, OnlyConsecutiveDelayedRepliesAreALastingSaturation) {
  const auto is_overloaded_with_impaired_players = [&] {
    OverloadDetector detector;
    exchange.detect_saturation(now + 60ms, 0, false, detector);
    detector.record_skips(now + 60ms, {100, 5, 5});
    return detector.get_overload_start_time().has_value();
  };
  for (int report_index = 0; report_index < 9; ++report_index) {
    exchange_reports(0, report_index % 4 == 0 ? 0ms : 60ms);
    EXPECT_FALSE(is_overloaded_with_impaired_players()) << "report_index=" << report_index;
  }
  for (int report_index = 0; report_index < 4; ++report_index) exchange_reports(0, 60ms);
  EXPECT_TRUE(is_overloaded_with_impaired_players());
}

TEST_F(HeadroomExchangeTest, RefersToNeighborsWithASpareStreamBeforeRelayingAReferral) {
  edges[1].report.referral_site_id = 40;
  exchange_reports();
  EXPECT_THAT(sample_referrals(false), ElementsAre(40));
  edges[2].report.has_spare_stream = edges[3].report.has_spare_stream = true;
  exchange_reports();
  EXPECT_THAT(sample_referrals(false), ElementsAre(2, 3));
}

TEST_F(HeadroomExchangeTest, RefersToAFullNeighborOnlyIfItLacksTheStreamItself) {
  edges[2].report = {};
  exchange_reports();
  EXPECT_THAT(sample_referrals(false), IsEmpty());
  EXPECT_THAT(sample_referrals(true), ElementsAre(1, 3));
}

TEST_F(HeadroomExchangeTest, GivesNoReferralIfNoNeighborHasTheStream) {
  for (FakeEdge& edge : edges) edge.report = {};
  exchange_reports();
  EXPECT_THAT(sample_referrals(true), IsEmpty());
}

TEST_F(HeadroomExchangeTest, StopsReferringToARemovedSite) {
  for (FakeEdge& edge : edges) edge.report.has_spare_stream = true;
  exchange_reports();
  exchange.set_sites(*make_edge_config(3).cluster);
  EXPECT_THAT(sample_referrals(false), ElementsAre(1, 2));
}

class ManySitesTest : public HeadroomExchangeTest {
 protected:
  ManySitesTest() : HeadroomExchangeTest(25) {}
};

TEST_F(ManySitesTest, ExtrapolatesFromEightNeighborsToAllOtherSites) {
  for (FakeEdge& edge : edges) edge.report.feed_count = 10;
  exchange_reports();
  EXPECT_EQ(std::ranges::count(edges, 1, &FakeEdge::request_count), 8);
  EXPECT_EQ(edges[0].request_count, 0);
  EXPECT_DOUBLE_EQ(exchange.estimate_sum(now, &HeadroomReport::feed_count), 240);
}

TEST_F(ManySitesTest, RefersToAnyOtherSiteIfAllNeighborsAreSilent) {
  exchange_reports();
  now += 3s;
  const std::set<std::uint32_t> site_ids = sample_referrals(false);
  EXPECT_EQ(site_ids.size(), 24);
  EXPECT_FALSE(site_ids.contains(0));
}

}  // namespace
}  // namespace fogrelay::edge
