// A player commits itself only to chunks that it can request in time, and requests them in time.
#include <gtest/gtest.h>

#include "roles/player/renditions/rendition_switcher.h"
#include "roles/player/repair/request_hedger.h"
#include "support/recording_network.h"

namespace fogrelay::player {
namespace {

SequenceNumber make_sequence(std::uint32_t index) { return SequenceNumber::from_parts(1, index); }

class LateRequestTest : public testing::Test, private PlayerOutput {
 protected:
  // Chunk N reaches the origin at N * 100 ms, on the clocks of the player and the stream.
  static EdgeStatus make_reply(Duration send_time, std::uint32_t latest_index,
                               SequenceNumber start_sequence = {}) {
    return {.echoed_send_time = send_time - rtt / 2,
            .latest_sequence = make_sequence(latest_index),
            .start_sequence = start_sequence,
            .stream_time = send_time,
            .chunk_interval = 100ms,
            .latest_age = send_time - latest_index * 100ms,
            .awaits_start = !start_sequence.is_set()};
  }
  void receive_reply(const EdgeStatus& status) {
    subscription.handle_status(TimePoint{status.stream_time + rtt / 2}, status, rtt);
  }

  static constexpr Duration rtt = 100ms;
  PlayerConfig config = make_config();
  PlayerHooks hooks;
  RecordingNetwork network;
  Random random{Key256{}};
  SiteSelector sites{*config.cluster, 0, {}, {}};
  ClientIdentity identity{PeerRole::viewer, "", derive_server_public_key({}), random, {}};
  PlayerLease lease{config.cluster->settings, identity, *this};
  PlaybackLog log{*this, Settings{}.playout_deadline};
  Timeline timeline{*config.cluster, hooks, network, random, log};
  Subscription& subscription = timeline.get_current();
  EdgeSet edges{sites.get_sites(SiteService::edge), identity, network, lease, timeline};
  EdgeClient client{config, sites, random, lease, edges, timeline};

 private:
  static PlayerConfig make_config() {
    PlayerConfig config;
    config.cluster = std::make_shared<ClusterInfo>(
        ClusterInfo{.sites = {{.id = 0, .edge = Address::from_ipv4(1, 1)}}});
    return config;
  }
  void play_chunk(const PlayedChunk& /*chunk*/) override {}
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override {}
  void report_notice(PlayerNotice /*notice*/, std::string_view /*detail*/) override {}
};

TEST_F(LateRequestTest, DeclinesAnOldStartFromAnEdgeThatIsCatchingUp) {
  subscription.get_start().record_admission(make_sequence(99));
  receive_reply(make_reply(10s, 99));
  receive_reply(make_reply(10200ms, 83, make_sequence(83)));
  EXPECT_FALSE(timeline.get_assembler().is_started());
  receive_reply(make_reply(10400ms, 103, make_sequence(103)));
  EXPECT_EQ(timeline.get_assembler().get_next_sequence(), make_sequence(103));
}

TEST_F(LateRequestTest, GrantThatWasRequestedAfterTheStatusReplacesNoRepair) {
  receive_reply(make_reply(10s, 99, make_sequence(99)));
  EdgeConnection& edge = edges.front();
  edge.sent_mask = edge.granted_mask = all_data_stripes_mask;
  edge.growth_time = TimePoint{10s + rtt / 2};  // The status starts a tick at the same time.
  RequestHedger{subscription, client}.run_tick(TimePoint{11700ms});
  EXPECT_EQ(timeline.get_assembler().get_chunks().at(make_sequence(99)).get_requested_mask(),
            all_data_stripes_mask);
}

TEST_F(LateRequestTest, FirstReplyCorrectsTheDeadlinesOfADelayedAdmission) {
  EdgeStatus announcement = make_reply(10s, 99, make_sequence(99));
  announcement.echoed_send_time = 0us;
  subscription.handle_status(TimePoint{10350ms}, announcement, rtt);
  receive_reply(make_reply(10400ms, 103));
  const TimePoint bound =
      timeline.get_stream().get_deadlines().get_min_origin_time(make_sequence(99));
  EXPECT_LE(bound, TimePoint{9900ms});
  EXPECT_GT(bound, TimePoint{9700ms});
}

TEST_F(LateRequestTest, SkipWaitsForTheLaterOfTwoEdgesClocks) {
  receive_reply(make_reply(10s, 99, make_sequence(100)));
  // This edge's clock is 800 ms ahead.
  receive_reply(make_reply(10100ms, 99));
  EdgeStatus status = make_reply(10200ms, 99);
  status.stream_time += 800ms;
  subscription.handle_status(TimePoint{10250ms}, status, rtt);
  status = make_reply(10300ms, 102);
  status.echoed_send_time = 0us;
  receive_reply(status);
  timeline.run_tick(TimePoint{11900ms});
  EXPECT_EQ(timeline.get_counters().skipped_count, 0);
  timeline.run_tick(TimePoint{12400ms});
  EXPECT_EQ(timeline.get_counters().skipped_count, 3);
}

TEST_F(LateRequestTest, SkipWaitsOutTheUncertaintyOfTheEdgesClock) {
  // The only edge's clock is 400 ms ahead. Chunk 100 has its deadline at 12 s.
  EdgeStatus status = make_reply(10s, 100, make_sequence(100));
  status.stream_time += 400ms;
  status.latest_age += 400ms;
  status.clock_uncertainty = 400ms;
  subscription.handle_status(TimePoint{10050ms}, status, rtt);
  timeline.run_tick(TimePoint{12s - rtt});
  EXPECT_EQ(timeline.get_counters().skipped_count, 0);
  timeline.run_tick(TimePoint{12400ms});
  EXPECT_EQ(timeline.get_counters().skipped_count, 1);
}

TEST_F(LateRequestTest, ExactClockOverALongerPathReplacesAnUncertainOne) {
  EdgeStatus status = make_reply(10s, 100, make_sequence(100));
  status.stream_time += 100ms;
  status.clock_uncertainty = 400ms;
  subscription.handle_status(TimePoint{10010ms}, status, 20ms);
  receive_reply(make_reply(10100ms, 101));
  const ChunkHeader header{.sequence = make_sequence(100), .origin_time = 10s};
  EXPECT_EQ(timeline.get_stream().get_origin_time(header), TimePoint{10s});
}

TEST_F(LateRequestTest, IgnoresAnOfferThatWaitedDuringASuspension) {
  LinkEstimator link{config.cluster->settings};
  RenditionSwitcher switcher{config, timeline, client, link};
  lease.accept_lease(TimePoint{10s}, {1});
  client.probe_edge(TimePoint{10s}, edges.front());
  const TrackSwitch offer{.end_sequence = make_sequence(100), .has_gap = true};
  switcher.handle_message(TimePoint{33s}, edges.front(), offer);
  EXPECT_EQ(switcher.get_state(), SwitchState::steady);
  edges.front().send_request(TimePoint{33s}, PlayerUpdate{});
  switcher.handle_message(TimePoint{33s + rtt}, edges.front(), offer);
  EXPECT_EQ(switcher.get_state(), SwitchState::offered);
}

}  // namespace
}  // namespace fogrelay::player
