#include "roles/player/playback_log.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "test_index.h"

namespace fogrelay::player {
namespace {

using testing::ElementsAre;

constexpr TrackId track_id{1};
constexpr TrackId other_track_id{2};

SequenceNumber make_sequence(std::uint32_t epoch, std::uint32_t index) {
  return SequenceNumber::from_parts(epoch, index);
}

class PlaybackLogTest : public testing::Test, public PlayerOutput {
 protected:
  PlaybackLogTest() { log.start_match({}); }
  void play_chunk(const PlayedChunk& chunk) override {
    add_event(chunk.is_discontinuity ? "discontinuity" : "play", chunk.sequence);
  }
  [[nodiscard]] bool accepts_chunks() const override { return is_output_open; }
  void report_skip(SequenceNumber sequence, SkipReason /*reason*/) override {
    add_event("skip", sequence);
  }
  void report_late_skip(TrackId late_id, SequenceNumber sequence, SkipReason /*reason*/) override {
    EXPECT_EQ(late_id, track_id);
    add_event("late", sequence);
  }
  void report_notice(PlayerNotice notice, std::string_view detail) override {
    add_event(get_notice_name(notice), {std::stoull(std::string{detail})});
  }
  void add_event(std::string_view name, SequenceNumber sequence) {
    events.push_back(fmt::format("{} {}:{}", name, sequence.get_epoch(), sequence.get_index()));
  }
  // By default the chunk plays at its deadline, so all earlier ones are overdue.
  void play_sequence(std::uint32_t epoch, std::uint32_t index,
                     Duration delay = Settings{}.playout_deadline) {
    stream.add_match_sequence(make_sequence(epoch, index));
    log.play_chunk(stream, {}, {.sequence = make_sequence(epoch, index), .delay = delay});
  }
  // The records arrive after the deadlines of all chunks so far.
  void receive_index() {
    log.advance_time(now += settings.playout_deadline);
    index.answer_requests(log, {});
  }

  Settings settings;
  TimePoint now;
  StreamInfo stream{settings, track_id};
  const StreamInfo other_stream{settings, other_track_id};
  TestIndex index{track_id};
  PlaybackLog log{*this, Settings{}.playout_deadline};
  std::vector<std::string> events;
  bool is_output_open = true;
};

TEST_F(PlaybackLogTest, OverlappingSessionContinuesWithoutAKeyframeOrADiscontinuity) {
  play_sequence(1, 4);
  log.end_session(infinite_future);
  for (const std::uint32_t index : {3, 4, 5}) play_sequence(1, index);
  EXPECT_THAT(events, ElementsAre("play 1:4", "play 1:5"));
  EXPECT_EQ(log.get_counters().played_count, 2);
}

TEST_F(PlaybackLogTest, BreakWithALowerSerialInALaterEpochEndsTheMatch) {
  index.add_match(2, make_sequence(1, 3));
  log.start_match({.serial = 2});
  play_sequence(1, 4);
  index.add_epoch(2, make_sequence(1, 4));
  play_sequence(2, 0);
  index.answer_requests(log, make_sequence(1, 4));
  EXPECT_EQ(log.get_match()->serial, 2U);  // The origin may yet learn of that serial.
  index.add_match(1, make_sequence(2, 1));
  index.add_match(2, make_sequence(2, 5));
  receive_index();
  EXPECT_EQ(log.get_match()->serial, 0U);
  events.clear();
  log.end_match();
  receive_index();
  EXPECT_THAT(events, ElementsAre("late 2:1"));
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

TEST_F(PlaybackLogTest, LogsTheChunksBetweenSessionsIfAnotherTrackHasHadOnlyAGap) {
  play_sequence(1, 4);
  log.end_session(infinite_future);
  log.report_gap(other_stream, make_sequence(1, 2));
  log.end_session(infinite_future);
  play_sequence(1, 7);
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "gap 1:2", "skip 1:5", "skip 1:6",
                                  "discontinuity 1:7"));
}

TEST_F(PlaybackLogTest, SkipOfAnEndedSessionIsLate) {
  play_sequence(1, 4);
  log.skip_chunk(stream, make_sequence(1, 5), {});
  log.end_session(infinite_future);
  index.add_epoch(2, make_sequence(1, 5));
  receive_index();
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "late 1:5"));
}

TEST_F(PlaybackLogTest, LogsNoChunkBetweenSessionsOnceAnotherTrackHasPlayed) {
  play_sequence(1, 4);
  log.end_session(infinite_future);
  log.play_chunk(other_stream, {}, {.sequence = make_sequence(1, 2)});
  play_sequence(1, 7);
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "discontinuity 1:2", "play 1:7"));
}

TEST_F(PlaybackLogTest, LaterSessionResolvesTheEpochsOfARangeOnce) {
  play_sequence(1, 4);
  log.pass_range(stream, make_sequence(1, 5), make_sequence(5, 0));
  play_sequence(5, 0);
  log.end_session(infinite_future);
  index.add_epoch(3, make_sequence(1, 5));
  index.add_epoch(5, make_sequence(3, 1));
  ASSERT_TRUE(log.has_open_range());
  receive_index();
  EXPECT_FALSE(log.has_open_range());
  index.add_record({.first_sequence = make_sequence(5, 1),
                    .predecessor = make_sequence(5, 0),
                    .recovered_sequence = make_sequence(1, 6)});
  for (int count = 0; count < 2; ++count) receive_index();
  EXPECT_THAT(events,
              ElementsAre("play 1:4", "play 5:0", "late 1:5", "late 3:0", "late 3:1", "late 1:6"));
}

TEST_F(PlaybackLogTest, UnknownEpochEndGetsAGapAndNoSkip) {
  play_sequence(1, 4);
  stream.add_match_sequence(make_sequence(2, 1));
  log.skip_chunk(stream, make_sequence(2, 1), {});
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "skip 2:0", "skip 2:1"));
}

TEST_F(PlaybackLogTest, NeitherLogsNorCountsAChunkOfTheBreak) {
  play_sequence(1, 4);
  for (const std::uint32_t chunk_index : {5, 6})
    log.skip_chunk(stream, make_sequence(1, chunk_index), {});
  log.pass_range(stream, make_sequence(1, 7), make_sequence(2, 0));
  index.add_match(1, make_sequence(1, 5));
  index.add_record({.first_sequence = make_sequence(2, 0),
                    .predecessor = make_sequence(1, 9),
                    .match = {.serial = 2}});
  receive_index();
  log.end_match();
  log.end_session(infinite_future);
  log.start_match({.serial = 2});
  play_sequence(2, 3);
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "skip 1:5", "discontinuity 2:3"));
  EXPECT_EQ(log.get_counters().skipped_count, 1);
  EXPECT_FALSE(log.has_open_range());
}

TEST_F(PlaybackLogTest, KeyIdOfAVerifiedChunkShowsItsMatch) {
  play_sequence(1, 4);
  receive_index();
  for (const std::uint32_t key_id : {0, 2}) {
    const SequenceNumber sequence = make_sequence(1, 5 + key_id / 2);
    stream.add_verified_chunk({.sequence = sequence, .key_id = key_id});
    log.skip_chunk(stream, sequence, {});
  }
  EXPECT_THAT(events, ElementsAre("play 1:4", "skip 1:5", "gap 1:6"));
}

TEST_F(PlaybackLogTest, HoldsTheSkipOfAChunkWithoutAKeyAfterALaterEpochHasBegun) {
  play_sequence(1, 4);
  stream.add_verified_chunk({.sequence = make_sequence(1, 5), .key_id = 2});
  stream.add_verified_chunk({.sequence = make_sequence(2, 0), .key_id = 2});
  log.skip_chunk(stream, make_sequence(1, 5), {});
  log.advance_time(now + 1h);
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5"));
}

TEST_F(PlaybackLogTest, ResolvesTheRangeOfATrackThatItHasLeft) {
  play_sequence(1, 4);
  log.pass_range(stream, make_sequence(1, 5), make_sequence(2, 0));
  log.play_chunk(other_stream, {}, {.sequence = make_sequence(2, 70)});
  index.add_epoch(2, make_sequence(1, 6));
  log.advance_time(now + settings.playout_deadline);
  index.answer_requests(log, make_sequence(2, 71), other_track_id);
  EXPECT_THAT(events, ElementsAre("play 1:4", "play 2:70", "late 1:5", "late 1:6"));
  EXPECT_EQ(log.make_index_requests(other_track_id, {}).size(), 1);
}

TEST_F(PlaybackLogTest, LogsTheLastChunksOfAMatchWhoseEndIsRecordedLate) {
  play_sequence(1, 4);
  log.end_match();
  log.end_session(infinite_future);
  receive_index();
  index.add_match(1, make_sequence(1, 6));
  receive_index();
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "late 1:5", "late 1:6"));
}

TEST_F(PlaybackLogTest, SkipsOfAnEarlierMatchAreLateForTheNextSession) {
  play_sequence(1, 4);
  log.end_session(infinite_future);
  index.add_match(1, make_sequence(1, 5));
  receive_index();
  log.start_match({.serial = 2});
  EXPECT_THAT(events, ElementsAre("play 1:4"));
  log.advance_time(now + settings.playout_deadline);
  EXPECT_THAT(events, ElementsAre("play 1:4", "late 1:5"));
}

TEST_F(PlaybackLogTest, LogsTheLastChunksBeforeAShortBreakThatTheLeaderHasMissed) {
  play_sequence(1, 4);
  log.end_match();
  index.add_match(2, make_sequence(1, 5));
  receive_index();
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "late 1:5"));
}

TEST_F(PlaybackLogTest, LogsTheLastChunksBeforeAShortBreakThatTheNextLeaderHasMissed) {
  play_sequence(1, 4);
  log.end_match();
  index.add_epoch(2, make_sequence(1, 5));
  index.add_match(2, make_sequence(2, 0));
  receive_index();
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5", "late 1:5", "late 2:0"));
}

TEST_F(PlaybackLogTest, EndsBeforeTheFirstChunkThatTheOutputDoesNotAccept) {
  play_sequence(1, 4);
  is_output_open = false;
  play_sequence(1, 6);
  play_sequence(1, 8);
  EXPECT_THAT(events, ElementsAre("play 1:4", "skip 1:5"));
  EXPECT_EQ(log.get_counters().played_count, 1);
  EXPECT_EQ(log.get_counters().skipped_count, 1);
}

TEST_F(PlaybackLogTest, KeepsTheRangeOfAnEndedMatchUntilItsEndRecordArrives) {
  play_sequence(1, 4);
  receive_index();
  log.end_session(infinite_future);
  log.start_match({.serial = 2});
  stream.add_verified_chunk({.sequence = make_sequence(1, 7)});
  play_sequence(1, 7);
  ASSERT_TRUE(log.has_open_range());
  index.add_match(1, make_sequence(1, 8));
  receive_index();
  EXPECT_THAT(events,
              ElementsAre("play 1:4", "gap 1:5", "discontinuity 1:7", "late 1:5", "late 1:6"));
}

TEST_F(PlaybackLogTest, LogsEveryChunkOfAMatchThatTheLeaderEndsLate) {
  play_sequence(1, 4);
  log.end_match();
  index.add_match(2, make_sequence(1, 9000));
  receive_index();
  EXPECT_EQ(log.get_counters().skipped_count, 8996);
  EXPECT_FALSE(log.has_open_range());
}

TEST_F(PlaybackLogTest, LogsNoChunkBetweenTwoSessionsBeforeItsDeadline) {
  play_sequence(1, 4);
  log.end_session(infinite_future);
  play_sequence(1, 8, /*delay=*/500ms);
  EXPECT_THAT(events, ElementsAre("play 1:4", "discontinuity 1:8"));
  stream.add_expired_sequence(make_sequence(1, 5));
  log.resolve_ranges(stream);
  EXPECT_THAT(events, ElementsAre("play 1:4", "discontinuity 1:8", "late 1:5"));
  const TimePoint deadline = now + settings.playout_deadline - 500ms;
  EXPECT_EQ(log.get_next_timeout(), deadline);
  log.advance_time(deadline - 1us);
  EXPECT_EQ(log.get_counters().skipped_count, 1);
  log.advance_time(deadline);
  EXPECT_EQ(log.get_counters().skipped_count, 3);
}

TEST_F(PlaybackLogTest, ChunkInTheRangesOfTwoSessionsIsLoggedOnce) {
  play_sequence(1, 4);
  log.end_session(infinite_future);
  log.start_match({.serial = 2});
  log.pass_range(stream, make_sequence(1, 5), make_sequence(2, 0));
  index.add_match(1, make_sequence(1, 5));
  index.add_record({.first_sequence = make_sequence(2, 0),
                    .predecessor = make_sequence(1, 5),
                    .match = {.serial = 2}});
  receive_index();
  EXPECT_EQ(log.get_counters().skipped_count, 1);
}

TEST_F(PlaybackLogTest, LongRunOfUnprovenSkipsIsLoggedWhole) {
  play_sequence(1, 4);
  for (std::uint32_t chunk_index = 5; chunk_index < 3005; ++chunk_index) {
    log.skip_chunk(stream, make_sequence(1, chunk_index),
                   {chunk_index % 2 == 0 ? SkipReason::deadline : SkipReason::refused});
  }
  play_sequence(1, 3005);
  EXPECT_EQ(log.get_counters().skipped_count, 3000);
}

TEST_F(PlaybackLogTest, RangeThatItDropsGetsAGapAndACount) {
  play_sequence(1, 4);
  for (std::uint32_t epoch = 1; epoch <= 1025; ++epoch)
    log.pass_range(stream, make_sequence(epoch, 0), make_sequence(epoch + 1, 0));
  EXPECT_THAT(events, ElementsAre("play 1:4", "gap 1:5"));
  EXPECT_EQ(log.get_counters().dropped_range_count, 1);
}

TEST_F(PlaybackLogTest, CutoffNeedsTheNonceAndNamesItsTime) {
  const std::vector<Key256> keys{derive_origin_public_key({})};
  const auto answer_query = [&](std::uint64_t nonce, std::uint32_t chunk_index) {
    log.resolve_cutoff({.track_id = track_id,
                        .checkpoint = {make_sequence(1, 1), make_sequence(1, chunk_index)},
                        .query_nonce = nonce},
                       keys);
  };
  play_sequence(1, 4);
  receive_index();
  log.suspend_log(/*nonce=*/77);
  log.advance_time(now + 3s);
  const std::uint64_t nonce = log.make_open_range_requests().at(0).query_nonce;
  EXPECT_EQ(log.make_open_range_requests().at(0).expiry_age, 3050ms);
  answer_query(nonce ^ (1ULL << 40), 9);
  answer_query(nonce - 400'000, 9);  // The reply to a query that has been under way for 0.4 s.
  EXPECT_EQ(log.make_open_range_requests().at(0).expiry_age, 3300ms);
  answer_query(nonce, 4'000'000'000);
  EXPECT_TRUE(log.awaits_cutoff());
  for (int count = 0; count < 2; ++count) answer_query(nonce, 6);
  play_sequence(1, 50);
  EXPECT_THAT(events, ElementsAre("play 1:4", "late 1:5", "late 1:6", "gap 1:5", "play 1:50"));
}

TEST_F(PlaybackLogTest, IgnoresARecordThatTheOriginHasNotSigned) {
  play_sequence(1, 4);
  receive_index();
  log.pass_range(stream, make_sequence(1, 5), make_sequence(2, 0));
  const SignedRecord record = sign_record({.track_id = track_id,
                                           .id = make_sequence(2, 2),
                                           .previous_id = make_sequence(1, 1),
                                           .first_sequence = make_sequence(2, 0),
                                           .predecessor = make_sequence(1, 5)},
                                          derive_signing_key({1}));
  const IndexUpdate update{.track_id = track_id, .signed_records = {record.signed_bytes}};
  log.advance_time(now + settings.playout_deadline);
  log.update_index(update, std::vector<Key256>{derive_origin_public_key({})});
  EXPECT_THAT(events, ElementsAre("play 1:4"));
  log.update_index(update, std::vector<Key256>{derive_origin_public_key({1})});
  EXPECT_THAT(events, ElementsAre("play 1:4", "skip 1:5"));
}

TEST_F(PlaybackLogTest, NextSessionDoesNotRepeatMediaInAnotherRendition) {
  constexpr std::uint32_t wrap_tick = 1U << 31;
  log.play_chunk(stream, {.media_time = MediaTime{wrap_tick + 900}},
                 {.sequence = make_sequence(1, 4)});
  log.end_session(infinite_future);
  const auto is_played = [&](std::uint32_t switch_point) {
    return log.has_played_media({.track_id = other_track_id, .switch_point = switch_point});
  };
  EXPECT_TRUE(is_played(wrap_tick - 900));
  EXPECT_TRUE(is_played(900));
  EXPECT_FALSE(is_played(901));
  EXPECT_FALSE(is_played(wrap_tick - 60 * MediaTime::ticks_per_second));
}

}  // namespace
}  // namespace fogrelay::player
