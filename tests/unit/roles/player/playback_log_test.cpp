#include "roles/player/playback_log.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace fogrelay::player {
namespace {

using testing::ElementsAre;

class PlaybackLogTest : public testing::Test, public PlayerOutput {
 protected:
  void play_chunk(const PlayedChunk& chunk) override {
    add_event(chunk.is_discontinuity ? "discontinuity" : "play", chunk.sequence);
  }
  void report_skip(SequenceNumber sequence, SkipReason /*reason*/) override {
    add_event("skip", sequence);
  }
  void report_notice(PlayerNotice notice, std::string_view detail) override {
    add_event(get_notice_name(notice), {std::stoull(std::string{detail})});
  }
  void add_event(std::string_view name, SequenceNumber sequence) {
    events.push_back(fmt::format("{} {}:{}", name, sequence.get_epoch(), sequence.get_index()));
  }
  void play_sequence(std::uint32_t epoch, std::uint32_t index) {
    log.play_chunk(stream, {.sequence = SequenceNumber::from_parts(epoch, index)});
  }
  void add_epoch_start(std::uint32_t epoch, SequenceNumber predecessor) {
    stream.add_verified_chunk(
        {.sequence = SequenceNumber::from_parts(epoch, 0), .predecessor = predecessor});
    log.resolve_ranges({}, stream);
  }

  Settings settings;
  StreamInfo stream{settings, TrackId{1}};
  PlaybackLog log{*this};
  std::vector<std::string> events;
};

TEST_F(PlaybackLogTest, OverlappingSessionContinuesWithoutAKeyframeOrADiscontinuity) {
  play_sequence(1, 4);
  log.end_session(infinite_future);
  for (const std::uint32_t index : {3, 4, 5}) play_sequence(1, index);
  EXPECT_THAT(events, ElementsAre("play 1:4", "play 1:5"));
  EXPECT_EQ(log.get_counters().played_count, 2);
}

TEST_F(PlaybackLogTest, CountsTheSkipsBetweenTwoSessions) {
  play_sequence(1, 4);
  log.end_session(infinite_future);
  log.reset_counters();
  play_sequence(1, 7);
  EXPECT_THAT(events, ElementsAre("play 1:4", "skip 1:5", "skip 1:6", "discontinuity 1:7"));
  EXPECT_EQ(log.get_counters().played_count, 1);
  EXPECT_EQ(log.get_counters().skipped_count, 2);
}

TEST_F(PlaybackLogTest, LaterSessionResolvesTheEpochsOfARangeInAnyOrderAndOnce) {
  play_sequence(1, 4);
  log.cross_epoch(stream, SequenceNumber::from_parts(1, 5), 5);
  play_sequence(5, 0);
  log.end_session(infinite_future);
  add_epoch_start(5, SequenceNumber::from_parts(3, 1));
  EXPECT_EQ(log.find_open_epoch(stream.get_track_id()), 1);
  for (const std::uint32_t index : {5, 5, 6})
    add_epoch_start(3, SequenceNumber::from_parts(1, index));
  EXPECT_EQ(log.find_open_epoch(stream.get_track_id()), std::nullopt);
  EXPECT_THAT(events,
              ElementsAre("play 1:4", "play 5:0", "skip 3:0", "skip 3:1", "skip 1:5", "skip 1:6"));
}

TEST_F(PlaybackLogTest, UnknownEpochEndGetsAGapAndNoSkip) {
  play_sequence(1, 4);
  log.skip_chunk(stream, SequenceNumber::from_parts(2, 1), {});
  log.resolve_ranges(TimePoint{1h}, stream);
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "skip 2:0", "skip 2:1"));
}

TEST_F(PlaybackLogTest, NeitherLogsNorCountsAChunkOfTheBreak) {
  log.set_live_track(stream.get_track_id());
  play_sequence(1, 4);
  for (const std::uint32_t index : {5, 6})
    log.skip_chunk(stream, SequenceNumber::from_parts(1, index), {});
  log.cross_epoch(stream, SequenceNumber::from_parts(1, 7), 2);
  log.discard_held_skips(SequenceNumber::from_parts(1, 6));
  log.end_match();
  log.end_session(infinite_future);
  add_epoch_start(2, SequenceNumber::from_parts(1, 9));
  play_sequence(2, 3);
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "skip 1:5", "discontinuity 2:3"));
  EXPECT_EQ(log.get_counters().skipped_count, 1);
}

}  // namespace
}  // namespace fogrelay::player
