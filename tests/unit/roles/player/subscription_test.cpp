#include "roles/player/chunks/subscription.h"

#include <gmock/gmock.h>

#include "roles/player/fog/fog_sources.h"
#include "support/recording_network.h"

namespace fogrelay::player {
namespace {

using testing::ElementsAre;

class SubscriptionTest : public testing::Test, public PlayerOutput {
 protected:
  void play_chunk(const PlayedChunk& chunk) override { played_tracks.push_back(chunk.payload[0]); }
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override {}
  void report_notice(PlayerNotice /*notice*/, std::string_view /*detail*/) override {}

  // Both subscriptions get the same session ids and tag keys, so only the track tells them apart.
  void start_subscription(Subscription& subscription,
                          std::uint64_t node_count = data_stripe_count) {
    const TrackId track_id = subscription.get_stream().get_track_id();
    FogSources& fog = &subscription == &first ? first_fog : second_fog;
    subscription.handle_status(now, {.start_sequence = sequence, .keys = {{.track_id = track_id}}},
                               10ms);
    for (std::uint8_t index = 0; index < std::uint8_t{data_stripe_count}; ++index) {
      fog.add_source(
          now,
          {.node_id = index % node_count, .ticket = {.stripe_index = index, .track_id = track_id}},
          0, {});
    }
  }
  // Offers both subscriptions a chunk of `chunk_track_id` as stripes of `stripe_track_id`.
  void deliver_chunk(TrackId chunk_track_id, TrackId stripe_track_id) {
    const Bytes chunk =
        seal_chunk({.sequence = sequence, .random_access_offset = 0, .track_id = chunk_track_id},
                   {}, Bytes(100, static_cast<std::uint8_t>(chunk_track_id.value)),
                   {.track_id = chunk_track_id}, derive_signing_key({}));
    const std::size_t size = chunk.size() / data_stripe_count;
    RecordingNetwork fog_network;
    for_each_stripe(all_data_stripes_mask, [&](std::uint8_t index) {
      send_stripe(fog_network, {}, {}, {},
                  {.sequence = sequence,
                   .stripe_index = index,
                   .session_id = static_cast<std::uint8_t>(index + 1),
                   .track_id = stripe_track_id},
                  ByteView{chunk}.subspan(index * size, size));
    });
    for (const SentDatagram& datagram : fog_network.datagrams) {
      const StripePacket packet = parse_stripe_packet(datagram.bytes).value_or(StripePacket{});
      first_fog.handle_stripe_packet(now, packet);
      second_fog.handle_stripe_packet(now, packet);
    }
  }

  const TimePoint now{10s};
  const SequenceNumber sequence = SequenceNumber::from_parts(1, 0);
  const ClusterInfo cluster{.origin_public_key = derive_origin_public_key({})};
  PlayerHooks hooks;
  RecordingNetwork network;
  Random random{expand_test_seed(1)};
  PlaybackLog first_log{*this, Settings{}.playout_deadline};
  Subscription first{{1}, cluster, hooks, first_log};
  PlaybackLog second_log{*this, Settings{}.playout_deadline};
  Subscription second{{2}, cluster, hooks, second_log};
  FogSources first_fog{cluster.settings, network, random, first.get_stream(),
                       first.get_assembler()};
  FogSources second_fog{cluster.settings, network, random, second.get_stream(),
                        second.get_assembler()};
  std::vector<int> played_tracks;
};

TEST_F(SubscriptionTest, OverlappingSubscriptionsEachPlayTheirOwnTrack) {
  start_subscription(first);
  start_subscription(second);
  deliver_chunk({2}, {2});
  deliver_chunk({1}, {1});
  EXPECT_THAT(played_tracks, ElementsAre(2, 1));
  EXPECT_EQ(first.get_assembler().get_counters().stripe_count, data_stripe_count);
}

TEST_F(SubscriptionTest, ChunkFromASingleFogNodeShowsThatTheStreamOutlastsTheEdge) {
  start_subscription(first, /*node_count=*/1);
  first.handle_status(
      now, {.echoed_send_time = now.time_since_epoch(), .retry_after = 1s, .is_unavailable = true},
      10ms);
  deliver_chunk({1}, {1});
  ASSERT_THAT(played_tracks, ElementsAre(1));
  EXPECT_FALSE(first.lacks_stream(now));
  EXPECT_TRUE(first.lacks_stream(now + cluster.settings.playout_deadline));
}

TEST_F(SubscriptionTest, LaterAdmissionAtAnotherEdgeDoesNotMoveTheKeyframeSearch) {
  first.get_start().record_admission(sequence);
  first.handle_status(now + 600ms,
                      {.latest_sequence = {sequence.value + 12},
                       .awaits_start = true,
                       .previous_start_sequence = {sequence.value + 2}},
                      10ms);
  EXPECT_EQ(first.get_start().get_playback_position(), sequence.get_next());
}

TEST_F(SubscriptionTest, LaterAdmissionAtAnotherEdgeDoesNotStartAtTheSecondKeyframe) {
  first.get_start().record_admission(sequence);
  const SequenceNumber first_keyframe{sequence.value + 2};
  EdgeStatus status{.latest_sequence = {sequence.value + 10},
                    .start_sequence = {sequence.value + 7},
                    .previous_start_sequence = first_keyframe};
  first.handle_status(now + 1s, status, 10ms);
  EXPECT_FALSE(first.get_assembler().is_started());
  status.start_sequence = first_keyframe;
  status.previous_start_sequence = sequence;
  first.handle_status(now + 1100ms, status, 10ms);
  EXPECT_EQ(first.get_assembler().get_next_sequence(), first_keyframe);
}

TEST_F(SubscriptionTest, CountsASignedChunkOfAnotherTrackAsCorrupt) {
  start_subscription(first);
  deliver_chunk({2}, {1});
  EXPECT_THAT(played_tracks, testing::IsEmpty());
  EXPECT_EQ(first.get_assembler().get_counters().corrupt_count, 1);
}

TEST_F(SubscriptionTest, NarrowLineDeclinesOnlyAStartThatPrecedesTheAdmission) {
  for (auto [subscription, start] : {std::pair{&first, sequence}, {&second, sequence.get_next()}}) {
    subscription->get_start().record_admission(sequence);
    subscription->handle_status(now, {.start_sequence = start}, 10ms);
    ASSERT_TRUE(subscription->get_assembler().is_started());
    subscription->get_start().limit_backlog(now, /*link_load=*/2);
  }
  EXPECT_FALSE(first.get_assembler().is_started());
  EXPECT_EQ(second.get_assembler().get_next_sequence(), sequence.get_next());
}

TEST_F(SubscriptionTest, LaggingEdgeDoesNotPostponeTheRequestsForLaterChunks) {
  const SequenceNumber later_sequence = SequenceNumber::from_parts(2, 5);
  for (const auto& [time, latest] : {std::pair{now, later_sequence}, {now + 1s, sequence}}) {
    first.handle_status(time + 10ms,
                        {.echoed_send_time = time.time_since_epoch(),
                         .latest_sequence = latest,
                         .chunk_interval = 50ms},
                        10ms);
  }
  EXPECT_LE(first.get_stream().get_deadlines().get_min_origin_time(later_sequence), now);
}

TEST_F(SubscriptionTest, FirstReplyReplacesTheRttEstimateOfAnAnnouncement) {
  first.handle_status(now, {.latest_sequence = sequence, .chunk_interval = 50ms}, 80ms);
  first.handle_status(now + 500ms,
                      {.echoed_send_time = now.time_since_epoch(),
                       .latest_sequence = sequence,
                       .chunk_interval = 50ms},
                      500ms);
  EXPECT_EQ(first.get_stream().get_min_rtt(), 500ms);
}

}  // namespace
}  // namespace fogrelay::player
