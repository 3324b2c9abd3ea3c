#include "roles/player/renditions/rendition_switcher.h"

#include <gtest/gtest.h>

#include "test_index.h"

namespace fogrelay::player {
namespace {

class SwitchOfferTest : public testing::Test, public PlayerOutput {
 protected:
  void play_chunk(const PlayedChunk& /*chunk*/) override {}
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override {}
  void report_notice(PlayerNotice /*notice*/, std::string_view /*detail*/) override {}

  void receive_status(EdgeStatus status) {
    status.chunk_interval = 50ms;
    status.echoed_send_time = 990ms;
    subscription.handle_status(TimePoint{1s}, status, 10ms);
  }
  bool is_usable(SequenceNumber keyframe) {
    return is_offer_usable(subscription,
                           {.end_sequence = keyframe, .status = {.latest_sequence = keyframe}});
  }

  ClusterInfo cluster;
  PlayerHooks hooks;
  PlaybackLog log{*this, Settings{}.playout_deadline};
  Subscription subscription{{}, cluster, hooks, log};
  SequenceNumber first_keyframe = SequenceNumber::from_parts(1, 10);
};

TEST_F(SwitchOfferTest, NeedsTheFirstKeyframeWhichItCouldOtherwisePassOver) {
  const auto later_keyframe = SequenceNumber::from_parts(1, 20);
  receive_status({.latest_sequence = later_keyframe});
  EXPECT_FALSE(is_usable(later_keyframe));
  receive_status({.latest_sequence = later_keyframe, .start_sequence = first_keyframe});
  EXPECT_TRUE(is_usable(later_keyframe));
}

TEST_F(SwitchOfferTest, MustBeInTheEpochOfPlaybackAndOfTheClock) {
  const auto old_keyframe = SequenceNumber::from_parts(1, 20);
  const auto new_keyframe = SequenceNumber::from_parts(2, 5);
  receive_status({.latest_sequence = old_keyframe, .start_sequence = first_keyframe});
  EXPECT_FALSE(is_usable(new_keyframe));
  TestIndex index{{}};
  index.add_epoch(2, old_keyframe);
  index.answer_requests(log, first_keyframe);
  receive_status({.latest_sequence = new_keyframe});
  EXPECT_FALSE(is_usable(old_keyframe));
  EXPECT_FALSE(is_usable(new_keyframe));
  receive_status({.latest_sequence = new_keyframe, .expired_sequence = old_keyframe});
  EXPECT_TRUE(is_usable(new_keyframe));
}

}  // namespace
}  // namespace fogrelay::player
