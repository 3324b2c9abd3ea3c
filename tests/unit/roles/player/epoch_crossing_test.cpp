#include <gtest/gtest.h>

#include "roles/player/chunks/timeline.h"
#include "support/recording_network.h"
#include "test_index.h"

namespace fogrelay::player {
namespace {

// The parameter is is_discontinuity of the second epoch's first chunk.
class EpochCrossingTest : public testing::TestWithParam<bool>, public PlayerOutput {
 public:
  void play_chunk(const PlayedChunk& /*chunk*/) override { ++played_count_; }
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override { ADD_FAILURE(); }
  void report_notice(PlayerNotice notice, std::string_view /*detail*/) override {
    has_gap_ |= notice == PlayerNotice::gap;
  }

 protected:
  // The status precedes the stripes.
  void deliver_chunk(TimePoint now, const ChunkHeader& header) {
    if (header.predecessor.is_set())
      index_.add_epoch(header.sequence.get_epoch(), header.predecessor);
    index_.answer_requests(log_, header.predecessor);
    timeline_.get_current().handle_status(now,
                                          {.echoed_send_time = now.time_since_epoch() - 10ms,
                                           .latest_sequence = header.sequence,
                                           .start_sequence = header.sequence,
                                           .chunk_interval = 50ms,
                                           .keys = {ContentKey{}}},
                                          10ms);
    timeline_.run_tick(now);
    const Bytes chunk = seal_chunk(header, {}, Bytes(100), {}, derive_signing_key({}));
    const std::size_t size = chunk.size() / data_stripe_count;
    for_each_stripe(all_data_stripes_mask, [&](std::uint8_t index) {
      timeline_.get_assembler().add_stripe(now,
                                           {{.sequence = header.sequence, .stripe_index = index},
                                            ByteView{chunk}.subspan(index * size, size)},
                                           std::nullopt);
    });
    timeline_.run_tick(now);
  }

  int played_count_ = 0;
  bool has_gap_ = false;
  const ClusterInfo cluster_{.origin_public_key = derive_origin_public_key({})};
  PlayerHooks hooks_;
  RecordingNetwork network_;
  Random random_{expand_test_seed(1)};
  TestIndex index_{{}};
  PlaybackLog log_{*this, Settings{}.playout_deadline};
  Timeline timeline_{cluster_, hooks_, network_, random_, log_};
};

TEST_P(EpochCrossingTest, ReportsAGapOnlyBeforeADiscontinuity) {
  const auto sequence = SequenceNumber::from_parts(1, 0);
  timeline_.select_track(TimePoint{10s}, {});
  deliver_chunk(TimePoint{10s}, {.sequence = sequence, .random_access_offset = 0});
  deliver_chunk(TimePoint{11100ms}, {.sequence = SequenceNumber::from_parts(2, 0),
                                     .predecessor = sequence,
                                     .is_discontinuity = GetParam()});
  EXPECT_EQ(played_count_, 2);
  EXPECT_EQ(has_gap_, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Discontinuities, EpochCrossingTest, testing::Bool());

}  // namespace
}  // namespace fogrelay::player
