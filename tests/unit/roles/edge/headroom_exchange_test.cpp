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
          std::ignore = exchange.handle_datagram(now + delay, address, reply.bytes);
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

  [[nodiscard]] bool is_overloaded(bool are_origins_silent = false) const {
    OverloadDetector detector;
    exchange.update_detector(now, {.player_count = 10}, detector, are_origins_silent);
    return detector.is_overloaded(now);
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

TEST_F(HeadroomExchangeTest, IgnoresExpiredReports) {
  edges[1].report = make_report(-800);
  edges[1].report.has_starved_players = true;
  exchange_reports();
  EXPECT_TRUE(exchange.has_starved_players(now + 1s));
  EXPECT_FALSE(exchange.has_starved_players(now + 3s));
  EXPECT_EQ(exchange.get_deficit_share(now + 3s, stream_rate).bytes_per_second, 0);
}

TEST_F(HeadroomExchangeTest, CombinesTheSkipsOfOneNeighborWithTheSaturationOfAnother) {
  edges[1].report = {.player_count = 10, .skipping_count = 5};
  exchange_reports();
  EXPECT_FALSE(is_overloaded());
  edges[2].report.saturation_age = 1ms;
  exchange_reports();
  EXPECT_TRUE(is_overloaded());
}

TEST_F(HeadroomExchangeTest, CountsADelayedReportAsSaturationOnlyIfEitherEdgeHasFewFeeds) {
  const auto is_saturated = [&](std::uint32_t own_feed_count, std::uint32_t other_feed_count) {
    for (FakeEdge& edge : edges) edge.report.feed_count = other_feed_count;
    exchange_reports();
    exchange_reports(0, 60ms);
    OverloadDetector detector;
    exchange.update_detector(now + 60ms, {.feed_count = own_feed_count}, detector);
    return detector.is_any_edge_saturated(now + 60ms);
  };
  EXPECT_TRUE(is_saturated(0, 400));
  EXPECT_TRUE(is_saturated(400, 0));
  EXPECT_FALSE(is_saturated(400, 400));
}

TEST_F(HeadroomExchangeTest, ImpairedPlayersStopJoinsOnlyWithConsecutiveDelayedReports) {
  edges[1].report = {.player_count = 100, .skipping_count = 5, .impaired_count = 5};
  for (int report_index = 0; report_index < 9; ++report_index) {
    exchange_reports(0, report_index % 4 == 0 ? 0ms : 60ms);
    EXPECT_FALSE(is_overloaded()) << "report_index=" << report_index;
  }
  for (int report_index = 0; report_index < 4; ++report_index) exchange_reports(0, 60ms);
  EXPECT_TRUE(is_overloaded());
}

TEST_F(HeadroomExchangeTest, CountsASilentNeighborAsSaturatedUntilItIsPresumedDead) {
  edges[1].report = {.player_count = 10, .skipping_count = 5};
  exchange_reports();
  now += 2s;
  EXPECT_TRUE(is_overloaded());
  now += 10s;
  EXPECT_FALSE(is_overloaded());
}

TEST_F(HeadroomExchangeTest, ADeadNeighborAndOneSkippingViewerAreNoOverload) {
  edges[1].report = {.player_count = 10, .skipping_count = 1};
  exchange_reports();
  edges[2].is_silent = true;
  for (int report_index = 0; report_index < 6; ++report_index) {
    exchange_reports();
    EXPECT_FALSE(is_overloaded());
  }
  EXPECT_TRUE(is_overloaded(/*are_origins_silent=*/true));
}

TEST_F(HeadroomExchangeTest, CountsANeighborAsSaturatedIfADelayPrecededItsSilence) {
  edges[1].report = {.player_count = 10, .skipping_count = 1};
  exchange_reports();
  exchange_reports(0, 60ms);
  edges[2].is_silent = true;
  for (int report_index = 0; report_index < 6; ++report_index) exchange_reports();
  EXPECT_TRUE(is_overloaded());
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

// Exchanges reports with other edges as an Edge does.
struct RelayingEdge final : IdleListener {
  RelayingEdge(const EdgeConfig& config, std::uint32_t site_id, Random& random)
      : identity(config.keys, random),
        exchange(config, site_id, identity, network),
        server(config, {.accepts_clients = false}, network, *this, random) {}

  void handle_message(TimePoint now, PeerIndex peer, ByteView message) override {
    const auto request = std::get<HeadroomReport>(decode_control_message(message).value());
    detector.merge_report(now, request);
    report.request_time = request.request_time;
    server.send_message(peer, encode_control_message(report));
  }

  RecordingNetwork network;
  ClientIdentity identity;
  HeadroomExchange exchange;
  ChannelServer server;
  OverloadDetector detector;
  HeadroomReport report{.player_count = 100};
};

class CountryTest : public testing::Test {
 protected:
  static constexpr std::uint32_t site_count = 300;
  static constexpr Duration tick_interval = 25ms;
  static constexpr std::uint32_t ticks_per_report = 20;

  CountryTest() {
    while (edges.size() < site_count) edges.emplace_back(config, edges.size(), random);
    run_for(1s);
  }

  // Returns the number of edges that then admit nobody.
  std::ptrdiff_t run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += tick_interval) {
      if (saturated_edge != nullptr) saturated_edge->detector.record_saturation(now);
      for (std::uint32_t id = 0; id < site_count; ++id) {
        RelayingEdge& edge = edges[id];
        edge.exchange.update_detector(now, edge.report, edge.detector);
        edge.detector.fill_report(now, edge.report);
        if ((now.time_since_epoch() / tick_interval + id) % ticks_per_report != 0) continue;
        edge.exchange.send_reports(now, edge.report);
        deliver_datagrams(id);
      }
    }
    return std::ranges::count_if(
        edges, [&](const RelayingEdge& edge) { return edge.detector.is_overloaded(now); });
  }

  void deliver_datagrams(std::uint32_t sender_id) {
    const Address source = config.cluster->sites[sender_id].edge;
    for (const auto& [address, bytes] : edges[sender_id].network.take_datagrams()) {
      RelayingEdge& edge = edges.at(address.get_ipv4());
      if (!edge.exchange.handle_datagram(now, source, bytes))
        edge.server.handle_datagram(now, source, bytes);
      deliver_datagrams(address.get_ipv4());
    }
  }

  TimePoint now{100s};
  EdgeConfig config = make_edge_config(site_count);
  Random random{expand_test_seed(2)};
  std::deque<RelayingEdge> edges;
  RelayingEdge* saturated_edge = nullptr;
};

TEST_F(CountryTest, AllEdgesKnowOfOneEdgesStarvedPlayersWhileItHasAny) {
  edges[7].report.has_starved_players = true;
  EXPECT_EQ(run_for(1s), site_count);
  EXPECT_EQ(run_for(3s), site_count);
  edges[7].report.has_starved_players = false;
  EXPECT_EQ(run_for(2s), 0);
}

TEST_F(CountryTest, StarvedPlayerStopsOtherEdgesOnlyIfTheClusterIsNearlyFull) {
  const auto set_utilization = [&](std::uint64_t percentage) {
    for (RelayingEdge& edge : edges) {
      edge.report.capacity = Bitrate{100'000'000};
      edge.report.committed_rate = Bitrate{percentage * 1'000'000};
    }
    run_for(1s);
  };
  set_utilization(50);
  edges[7].report.has_starved_players = true;
  EXPECT_EQ(run_for(1s), 0);
  for (const RelayingEdge& edge : edges) EXPECT_FALSE(edge.exchange.has_uncovered_players(now));
  set_utilization(95);
  EXPECT_EQ(run_for(1s), site_count);
}

TEST_F(CountryTest, NoEdgeAdmitsWhileOneCannotRestoreALoweredPlayer) {
  edges[7].report.audience = AudienceReport{.lowered_count = 1};
  EXPECT_EQ(run_for(1s), site_count);
  edges[7].report.audience = AudienceReport{};
  EXPECT_EQ(run_for(2s), 0);
}

TEST_F(CountryTest, LoweredPlayerThatItsEdgeCanRestoreStopsNoOtherEdge) {
  edges[7].report.audience = AudienceReport{.lowered_count = 1, .covered_count = 1};
  EXPECT_EQ(run_for(1s), 0);
  for (const RelayingEdge& edge : edges) EXPECT_FALSE(edge.exchange.has_uncovered_players(now));
}

TEST_F(CountryTest, AllEdgesCombineTheSkipsAtOneEdgeWithTheSaturationOfAnother) {
  edges[7].report.skipping_count = 50;
  EXPECT_EQ(run_for(1s), 0);
  saturated_edge = &edges[200];
  EXPECT_EQ(run_for(1s), site_count);
}

}  // namespace
}  // namespace fogrelay::edge
