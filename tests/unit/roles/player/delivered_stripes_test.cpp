// A player plays each chunk of which fog nodes have delivered 20 intact stripes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "roles/player/chunks/timeline.h"
#include "support/recording_network.h"
#include "test_index.h"
#include "wire/coding/erasure_code.h"

namespace fogrelay::player {
namespace {

using testing::Contains;
using testing::ElementsAre;

constexpr TrackId first_track{1};
constexpr TrackId second_track{2};
constexpr SequenceNumber start = SequenceNumber::from_parts(1, 100);  // It has short headers.
constexpr int node_count = 32;

// Node N supplies the stripe N + 20, in the session N + 1.
class DeliveredStripesTest : public testing::Test, public PlayerOutput {
 protected:
  DeliveredStripesTest() {
    timeline.select_track(now, first_track);
    timeline.get_current().handle_status(now, make_status(first_track, start), 10ms);
    for (int node = 0; node < node_count; ++node) {
      timeline.get_fog().add_source(now, make_grant(node), 0, {});
    }
  }
  void play_chunk(const PlayedChunk& chunk) override { played.push_back(chunk.sequence); }
  void report_skip(SequenceNumber sequence, SkipReason /*reason*/) override {
    skipped.push_back(sequence);
  }
  void report_notice(PlayerNotice /*notice*/, std::string_view /*detail*/) override {}

  static std::uint8_t get_stripe_index(int node) { return static_cast<std::uint8_t>(node + 20); }
  static FogGrant make_grant(int node) {
    return {.node_id = static_cast<std::uint64_t>(node),
            .ticket = {.stripe_index = get_stripe_index(node), .track_id = first_track}};
  }
  static Bytes make_stripe(SequenceNumber sequence, int node) {
    const Bytes chunk =
        seal_chunk({.sequence = sequence, .random_access_offset = 0, .track_id = first_track}, {},
                   Bytes(1000), {.track_id = first_track}, derive_signing_key({}));
    Bytes stripe(chunk.size() / data_stripe_count);
    encode_stripe(chunk, get_stripe_index(node), stripe);
    return stripe;
  }
  [[nodiscard]] EdgeStatus make_status(TrackId track_id, SequenceNumber sequence) const {
    return {.echoed_send_time = now.time_since_epoch() - 10ms,
            .latest_sequence = sequence,
            .start_sequence = sequence,
            .chunk_interval = 50ms,
            .keys = {{.track_id = track_id}},
            .track_id = track_id};
  }
  // Delivers a chunk of first_track from the nodes in [first_node, end_node).
  void deliver_stripes(SequenceNumber sequence, int first_node, int end_node,
                       bool is_corrupt = false) {
    for (int node = first_node; node < end_node; ++node) {
      Bytes stripe = make_stripe(sequence, node);
      if (is_corrupt) stripe.at(node) ^= 1;
      if (is_corrupt && has_dense_errors) {
        for (std::uint8_t& byte : stripe)
          byte = static_cast<std::uint8_t>(random.generate_integer());
      }
      RecordingNetwork fog_network;
      send_stripe(fog_network, {}, {}, {},
                  {.sequence = sequence,
                   .stripe_index = get_stripe_index(node),
                   .session_id = static_cast<std::uint8_t>(node + 1),
                   .track_id = first_track},
                  stripe);
      const StripePacket packet =
          parse_stripe_packet(fog_network.datagrams.front().bytes).value_or(StripePacket{});
      timeline.handle_retired_stripe(now, packet);
      timeline.get_fog().handle_stripe_packet(now, packet);
    }
  }
  void answer_audit(SequenceNumber sequence, int first_node, int end_node) {
    AuditReply reply{.sequence = sequence, .track_id = first_track};
    for (int node = first_node; node < end_node; ++node) {
      reply.stripe_indices.push_back(get_stripe_index(node));
      reply.hashes.push_back(hash_stripe(make_stripe(sequence, node)));
    }
    EXPECT_EQ(timeline.get_assembler().handle_audit_reply(reply).size(), end_node - first_node);
  }
  void abandon_audit() {
    timeline.get_assembler().abandon_audit(start, timeline.get_assembler().get_chunks().at(start));
  }
  void switch_track(SequenceNumber end_sequence, TrackId track_id, SequenceNumber start_sequence) {
    timeline.switch_track(now,
                          {timeline.get_stream().get_track_id(), end_sequence, false,
                           make_status(track_id, start_sequence)},
                          now, 10ms);
  }
  void pass_deadline() { timeline.run_tick(now += cluster.settings.playout_deadline); }

  TimePoint now{10s};
  const ClusterInfo cluster{.origin_public_key = derive_origin_public_key({})};
  PlayerHooks hooks;
  bool has_dense_errors = false;  // A corrupt stripe is random data.
  RecordingNetwork network;
  Random random{expand_test_seed(1)};
  PlaybackLog log{*this, Settings{}.playout_deadline};
  Timeline timeline{cluster, hooks, network, random, log};
  std::vector<SequenceNumber> played;
  std::vector<SequenceNumber> skipped;
};

TEST_F(DeliveredStripesTest, EndOfASessionPlaysAnOverdueChunkBehindAMissingOne) {
  deliver_stripes(start.get_next(), 0, 20);
  timeline.get_current().release_overdue_chunks(now + 1900ms);
  EXPECT_THAT(skipped, ElementsAre());
  timeline.get_current().release_overdue_chunks(now + 2s);
  EXPECT_THAT(skipped, ElementsAre(start));
  EXPECT_THAT(played, ElementsAre(start.get_next()));
}

TEST_F(DeliveredStripesTest, BitErrorsOfManyNodesAreLocatedWithoutAnAudit) {
  for (int node = 0; node < 30; ++node) deliver_stripes(start, node, node + 1, node % 3 == 0);
  pass_deadline();
  EXPECT_THAT(played, ElementsAre(start));
}

TEST_F(DeliveredStripesTest, RandomStripesOfManyNodesAreLocatedBeside21IntactOnes) {
  has_dense_errors = true;
  for (int node = 0; node < 32; ++node) deliver_stripes(start, node, node + 1, node % 3 == 0);
  pass_deadline();
  EXPECT_THAT(played, ElementsAre(start));
}

// journal/bugs/too-few-stripes-to-locate-errors.md
TEST_F(DeliveredStripesTest, OpenBugRandomStripesOfManyNodesAreLocatedBeside20IntactOnes) {
  has_dense_errors = true;
  for (int node = 0; node < 30; ++node) deliver_stripes(start, node, node + 1, node % 3 == 0);
  pass_deadline();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(played, ElementsAre(start)), "played");
}

TEST_F(DeliveredStripesTest, AnyOneCorruptNodeIsExcludedWithoutAnAudit) {
  for (int node = 0; node < 20; ++node) {
    const SequenceNumber sequence{start.value + node};
    deliver_stripes(sequence, 0, node);
    deliver_stripes(sequence, node, node + 1, /*is_corrupt=*/true);
    deliver_stripes(sequence, node + 1, 21);
    pass_deadline();
    EXPECT_THAT(played, Contains(sequence)) << "corrupt node " << node;
  }
}

TEST_F(DeliveredStripesTest, AuditReplyCountsAfterTheAuditWasAbandoned) {
  deliver_stripes(start, 0, 12, /*is_corrupt=*/true);
  deliver_stripes(start, 12, 20);
  abandon_audit();
  answer_audit(start, 0, 12);
  deliver_stripes(start, 20, 32);
  pass_deadline();
  EXPECT_THAT(played, ElementsAre(start));
}

TEST_F(DeliveredStripesTest, AuditOfAnEarlierChunkIdentifiesManyCorruptNodes) {
  for (const SequenceNumber sequence : {start, start.get_next()}) {
    deliver_stripes(sequence, 0, 6, /*is_corrupt=*/true);
    deliver_stripes(sequence, 12, 16);
    deliver_stripes(sequence, 6, 12, /*is_corrupt=*/true);
    deliver_stripes(sequence, 16, 32);
  }
  answer_audit(start, 0, 12);
  pass_deadline();
  EXPECT_THAT(played, ElementsAre(start, start.get_next()));
}

TEST_F(DeliveredStripesTest, CorruptStripeDoesNotDisplaceAnotherWithItsIndex) {
  deliver_stripes(start, 0, 1, /*is_corrupt=*/true);
  timeline.get_assembler().add_stripe(
      now, {{.sequence = start, .stripe_index = get_stripe_index(0)}, make_stripe(start, 0)},
      node_count);
  deliver_stripes(start, 1, 20);
  answer_audit(start, 0, 1);
  pass_deadline();
  EXPECT_THAT(played, ElementsAre(start));
}

TEST_F(DeliveredStripesTest, OneCorruptStripeOf21IsExcludedAfterAnAuditOfAnotherNode) {
  deliver_stripes(start, 0, 1, /*is_corrupt=*/true);
  deliver_stripes(start, 1, 21);
  answer_audit(start, 0, 1);
  // Node 0 has the verdict `corrupt`, but its next stripe is intact.
  deliver_stripes(start.get_next(), 0, 1);
  deliver_stripes(start.get_next(), 1, 2, /*is_corrupt=*/true);
  deliver_stripes(start.get_next(), 2, 21);
  pass_deadline();
  EXPECT_THAT(played, ElementsAre(start, start.get_next()));
}

TEST_F(DeliveredStripesTest, LateTwentiethStripeLogsTheSkipOfAChunkThatNoEdgeHasNamed) {
  deliver_stripes(start, 0, 20);
  deliver_stripes(start.get_next(), 0, 19);
  pass_deadline();
  EXPECT_THAT(skipped, ElementsAre());
  deliver_stripes(start.get_next(), 19, 21);
  EXPECT_THAT(skipped, ElementsAre(start.get_next()));
  EXPECT_THAT(played, ElementsAre(start));
}

TEST_F(DeliveredStripesTest, LateCorruptStripeLogsNoSkipOfAChunkThatNoEdgeHasNamed) {
  deliver_stripes(start, 0, 20);
  deliver_stripes(start.get_next(), 0, 19);
  pass_deadline();
  deliver_stripes(start.get_next(), 19, 20, /*is_corrupt=*/true);
  pass_deadline();
  EXPECT_THAT(skipped, ElementsAre());
}

TEST_F(DeliveredStripesTest, NineteenIntactStripesGiveASkip) {
  deliver_stripes(start, 0, 13, /*is_corrupt=*/true);
  deliver_stripes(start, 13, 32);
  pass_deadline();
  EXPECT_THAT(skipped, ElementsAre(start));
}

TEST_F(DeliveredStripesTest, ChunkThatASlowEdgeNamesLateIsSkippedSoonAfterItsDeadline) {
  deliver_stripes(start, 0, 20);
  now += 1400ms;
  EdgeStatus status = make_status(first_track, start.get_next());
  status.stream_time = status.latest_age = 1400ms;
  timeline.get_current().handle_status(now, status, 10ms);
  timeline.run_tick(now += 600ms);
  EXPECT_TRUE(skipped.empty());
  timeline.run_tick(now += 300ms);
  EXPECT_THAT(skipped, ElementsAre(start.get_next()));
}

TEST_F(DeliveredStripesTest, NewSourcesRetransmitAChunkOfThePreviousEpoch) {
  timeline.get_current().handle_status(
      now, make_status(first_track, SequenceNumber::from_parts(2, 0)), 10ms);
  deliver_stripes(start, 0, 20);
  EXPECT_THAT(played, ElementsAre(start));
}

TEST_F(DeliveredStripesTest, LiveSourcesMissedTheLongHeadersOfANewEpoch) {
  deliver_stripes(start, 0, 20);
  const auto sequence = SequenceNumber::from_parts(2, long_header_chunk_count);
  EdgeStatus status = make_status(first_track, sequence);
  status.expired_sequence = {sequence.value - 1};
  TestIndex index{first_track};
  index.add_epoch(2, start);
  index.answer_requests(log, start);
  timeline.get_current().handle_status(now, status, 10ms);
  deliver_stripes(sequence, 0, 20);
  EXPECT_THAT(played, ElementsAre(start, sequence));
}

TEST_F(DeliveredStripesTest, FirstStripesOfTheSourcesArriveAfterASwitch) {
  switch_track(start.get_next(), second_track, SequenceNumber::from_parts(1, 500));
  deliver_stripes(start, 0, 20);
  EXPECT_THAT(played, ElementsAre(start));
}

TEST_F(DeliveredStripesTest, StripesArriveAfterTwoFurtherSetsOfSourcesHaveEnded) {
  timeline.get_fog().leave_all(now);
  for (int node = node_count; node < 3 * node_count; ++node) {
    timeline.get_fog().add_source(now, make_grant(node), 0, {});
    timeline.get_fog().leave_all(now);
  }
  deliver_stripes(start, 0, 20);
  EXPECT_THAT(played, ElementsAre(start));
}

TEST_F(DeliveredStripesTest, StripesOfALeftTrackCountAfterTheReturnToIt) {
  const auto other_start = SequenceNumber::from_parts(1, 500);
  const SequenceNumber sequence{start.value + 10};
  deliver_stripes(start, 0, 20);
  switch_track(start.get_next(), second_track, other_start);
  deliver_stripes(sequence, 0, 20);
  switch_track(other_start, first_track, sequence);
  timeline.run_tick(now);
  EXPECT_THAT(played, ElementsAre(start, sequence));
}

TEST_F(DeliveredStripesTest, StripesFromBeforeASwitchCountAfterTheReturnToTheirTrack) {
  const auto other_start = SequenceNumber::from_parts(1, 500);
  const SequenceNumber sequence{start.value + 10};
  deliver_stripes(start, 0, 20);
  deliver_stripes(sequence, 0, 1);
  switch_track(start.get_next(), second_track, other_start);
  deliver_stripes(sequence, 1, 20);
  switch_track(other_start, first_track, sequence);
  timeline.run_tick(now);
  EXPECT_THAT(played, ElementsAre(start, sequence));
}

TEST_F(DeliveredStripesTest, KeepsTheStripesOfANodeThatLeadsTheOthersByThirtyChunks) {
  for (std::uint64_t offset = 0; offset < 30; ++offset)
    deliver_stripes({start.value + offset}, 0, 1);
  for (std::uint64_t offset = 0; offset < 30; ++offset)
    deliver_stripes({start.value + offset}, 1, 20);
  EXPECT_EQ(played.size(), 30);
}

}  // namespace
}  // namespace fogrelay::player
