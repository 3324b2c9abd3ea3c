// The datagrams between an edge's StreamReporter and a scheduler's StreamService.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "roles/edge/players/stream_reporter.h"
#include "roles/scheduler/stream_service.h"
#include "support/recording_network.h"
#include "transport/cluster_datagram.h"

namespace fogrelay::player {
namespace {

ServerConfig make_config(std::uint32_t site_count, const Key256& secret = {}) {
  ClusterInfo cluster;
  for (std::uint32_t id = 0; id < site_count; ++id)
    cluster.sites.push_back({.id = id, .scheduler = Address::from_ipv4(id + 1, 1)});
  ServerConfig config;
  config.cluster = std::make_shared<ClusterInfo>(std::move(cluster));
  config.keys = make_key_ring(secret);
  return config;
}

// One service answers for all sites, so it gets the load of one scheduler among as many edges.
struct ReportPath {
  explicit ReportPath(std::uint32_t site_count, const Key256& edge_secret = {})
      : edge_config(make_config(site_count, edge_secret)),
        scheduler_config(make_config(site_count)) {}

  // Delivers each report `copy_count` times.
  void send_claims(TimePoint now, const std::vector<RunningStream>& claims, int copy_count = 1) {
    reporter.send_claims(now, claims);
    for (const SentDatagram& report : edge_network.take_datagrams()) {
      ++report_count;
      byte_count += report.bytes.size();
      EXPECT_LE(report.bytes.size(), 1200);
      for (int copy = 0; copy < copy_count; ++copy)
        EXPECT_TRUE(service.handle_datagram(now, {}, report.bytes));
      for (const SentDatagram& reply : scheduler_network.take_datagrams()) {
        ++reply_count;
        EXPECT_TRUE(reporter.handle_datagram(now, reply.bytes));
      }
    }
  }

  ServerConfig edge_config;
  ServerConfig scheduler_config;
  RecordingNetwork edge_network;
  RecordingNetwork scheduler_network;
  std::size_t report_count = 0;
  std::size_t byte_count = 0;
  std::size_t reply_count = 0;
  std::size_t verdict_count = 0;
  edge::StreamReporter reporter{edge_config, edge_network,
                                [this](TimePoint, const StreamClaim&) { ++verdict_count; }};
  scheduler::StreamService service{scheduler_config, scheduler_network};
};

RunningStream make_stream(TimePoint now, std::uint64_t viewer_id, std::uint32_t index) {
  return {.claim = {.viewer_id = viewer_id,
                    .player_id = ~viewer_id,
                    .session_index = index,
                    .stripe_count = data_stripe_count,
                    .is_home = true,
                    .max_stream_count = 4},
          .start_time = now - 1h,
          .update_time = now - 1s};
}

TEST(StreamReportTest, FullSiteAmong300SendsUnder1000DatagramsAnd6MbitPerSecond) {
  constexpr std::uint32_t viewer_count = 40'000;
  constexpr std::uint32_t slice_count = 30;
  constexpr std::uint32_t duration_s = 30;
  ReportPath path{300};
  Random random{expand_test_seed(1)};
  std::vector<std::uint64_t> viewer_ids(viewer_count);
  for (std::uint64_t& id : viewer_ids) id = random.generate_integer();
  for (std::uint32_t tick = 0; tick < duration_s * 10; ++tick) {
    const TimePoint now{2h + tick * 100ms};
    std::vector<RunningStream> claims;
    for (std::uint32_t index = tick % slice_count; index < viewer_count; index += slice_count)
      claims.push_back(make_stream(now, viewer_ids[index], index));
    path.send_claims(now, claims);
    if (tick % 10 == 0) path.service.remove_expired(now);
  }
  EXPECT_EQ(path.reply_count, path.report_count);
  EXPECT_EQ(path.verdict_count, 0);
  EXPECT_LT(path.report_count / duration_s, 1000);
  EXPECT_LT(8 * path.byte_count / duration_s, 6'000'000);
  std::cout << path.report_count / duration_s << " datagrams/s, "
            << 8 * path.byte_count / duration_s << " bit/s\n";
}

TEST(StreamReportTest, ReplayedReportsAreNotChargedToTheLease) {
  ReportPath path{1};
  for (TimePoint now{2h}; now < TimePoint{2h + 1min}; now += stream_claim_interval) {
    path.send_claims(now, {make_stream(now, 1, 0)});
    path.send_claims(now + 1s, {}, 100);
  }
  EXPECT_EQ(path.reply_count, 20);
  EXPECT_EQ(path.verdict_count, 0);
}

TEST(StreamReportTest, ReportUnderAnotherSecretGetsNoReply) {
  ReportPath path{1, expand_test_seed(2)};
  path.send_claims(TimePoint{2h}, {make_stream(TimePoint{2h}, 1, 0)});
  path.send_claims(TimePoint{2h + 1s}, {});
  EXPECT_EQ(path.report_count, 1);
  EXPECT_EQ(path.reply_count, 0);
}

TEST(StreamReportTest, VerdictCountsOnlyFromTheSchedulerThatGotItsClaim) {
  ReportPath path{2};
  const TimePoint now{2h + 1s};
  const KeyRing& keys = *path.edge_config.keys;
  // The account with id N has its home at site N.
  std::vector streams{make_stream(now, 0, 0), make_stream(now, 1, 1)};
  path.reporter.send_claims(now - 1s, streams);
  path.reporter.send_claims(now, {});
  const Bytes datagram = path.edge_network.take_datagrams().at(1).bytes;
  auto reply = std::get<StreamReport>(
      decode_control_message(open_cluster_datagram(stream_report_kind, keys, datagram).value())
          .value());
  Random random{expand_test_seed(1)};
  const auto count_verdicts = [&](std::uint32_t site_id, std::size_t stream_index) {
    reply.site_id = site_id;
    reply.claims = {streams[stream_index].claim};
    reply.claims[0].verdict = StreamVerdict::too_many_streams;
    EXPECT_TRUE(path.reporter.handle_datagram(
        now,
        seal_cluster_datagram(stream_reply_kind, keys, random, encode_control_message(reply))));
    return std::exchange(path.verdict_count, 0);
  };
  EXPECT_EQ(count_verdicts(1, 1), 1);
  EXPECT_EQ(count_verdicts(1, 0), 0);
  ++streams[0].claim.player_id;
  EXPECT_EQ(count_verdicts(0, 0), 0);
}

// See journal/stolen-site.md.
TEST(StreamReportTest, OpenBugClaimsWithoutAPlayerStopNoStreamAtAnotherSite) {
  ReportPath path{1};
  RecordingNetwork other_network;
  ServerConfig other_config = make_config(1);
  other_config.random_seed = expand_test_seed(2);
  edge::StreamReporter other_reporter{other_config, other_network,
                                      [](TimePoint, const StreamClaim&) {}};
  for (TimePoint now{2h}; now < TimePoint{2h + 20s}; now += 1s) {
    std::vector false_streams(4, make_stream(now, 1, 0));
    for (std::size_t index = 0; index < false_streams.size(); ++index) {
      false_streams[index].claim.player_id = index;
      false_streams[index].start_time -= 1min;
    }
    other_reporter.send_claims(now, false_streams);
    for (const SentDatagram& report : other_network.take_datagrams())
      EXPECT_TRUE(path.service.handle_datagram(now, {}, report.bytes));
    path.scheduler_network.take_datagrams();
    path.send_claims(now, {make_stream(now, 1, 0)});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(path.verdict_count, 0), "verdict_count");
}

}  // namespace
}  // namespace fogrelay::player
