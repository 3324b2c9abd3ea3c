#include "roles/player/chunks/timeline.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/recording_network.h"

namespace fogrelay::player {
namespace {

constexpr TrackId old_track{1};
constexpr TrackId new_track{2};
constexpr std::uint32_t end_index = 13;
constexpr std::uint32_t new_start_index = 50;

// The old track starts at chunk 10, and its keyframe at end_index is the new track's
// new_start_index. Each event is recorded as text.
class SwitchRecorder final : PlayerOutput {
 public:
  // Without `has_clock`, the first status does not date the chunks.
  explicit SwitchRecorder(bool has_clock = true) {
    timeline_.select_track(now_, old_track);
    timeline_.set_rendition({.track_id = old_track});
    EdgeStatus status = make_status(old_track, 10);
    if (!has_clock) status.latest_sequence = {};
    timeline_.get_current().handle_status(now_, status, 10ms);
  }

  void deliver_chunk(TrackId track_id, std::uint32_t index) {
    Subscription* subscription = timeline_.get_stream().get_track_id() == track_id
                                     ? &timeline_.get_current()
                                     : timeline_.find_previous();
    if (subscription == nullptr) return;
    const auto sequence = SequenceNumber::from_parts(1, index);
    const bool is_keyframe = index == 10 || index == end_index || index == new_start_index;
    const Bytes chunk = seal_chunk(
        {.sequence = sequence,
         .random_access_offset = is_keyframe ? std::optional<std::uint32_t>{0} : std::nullopt,
         .track_id = track_id},
        {}, Bytes(100), {.track_id = track_id}, derive_signing_key({}));
    const std::size_t size = chunk.size() / data_stripe_count;
    for_each_stripe(all_data_stripes_mask, [&](std::uint8_t stripe_index) {
      subscription->get_assembler().add_stripe(
          now_,
          {{.sequence = sequence, .stripe_index = stripe_index},
           ByteView{chunk}.subspan(stripe_index * size, size)},
          std::nullopt);
    });
  }
  // The reply names chunk 10, which was `age` old, and has taken `rtt`.
  void deliver_reply(Duration age, Duration rtt) {
    EdgeStatus status = make_status(old_track, 10);
    status.echoed_send_time = now_.time_since_epoch() - rtt;
    status.stream_time = status.latest_age = age;
    timeline_.get_current().handle_status(now_, status, rtt);
  }
  // The player waits for the first keyframe after chunk 10.
  void decline_start() {
    timeline_.get_assembler().cancel_start();
    timeline_.get_current().get_start().record_admission(SequenceNumber::from_parts(1, 10));
  }
  void hold_keyframe(std::uint32_t index = end_index) {
    timeline_.get_assembler().hold_keyframes(SequenceNumber::from_parts(1, index));
  }
  void switch_track(bool has_gap, std::uint32_t later_chunk_count = 0, Duration start_age = {},
                    Duration rtt = 10ms) {
    EdgeStatus status = make_status(new_track, new_start_index);
    status.echoed_send_time = now_.time_since_epoch() - rtt;
    status.latest_sequence.value += later_chunk_count;
    status.start_age = start_age;
    timeline_.switch_track(
        now_, {old_track, SequenceNumber::from_parts(1, end_index), has_gap, status}, now_, rtt);
    timeline_.set_rendition({.track_id = new_track});
  }
  // The next session plays the old track from the chunk `index`, which is overdue.
  void change_session(std::uint32_t index) {
    timeline_.end_session(now_);
    log_.end_session(infinite_future);
    StreamInfo stream{cluster_.settings, old_track};
    const auto sequence = SequenceNumber::from_parts(1, index);
    stream.add_match_sequence(sequence);
    log_.play_chunk(stream, {}, {.sequence = sequence, .delay = 3s});
  }
  void start_match() { log_.start_match({}); }
  void end_session() { timeline_.end_session(now_); }
  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms)
      timeline_.run_tick(now_);
  }

  [[nodiscard]] const PendingChunk& get_chunk(std::uint32_t index) {
    return timeline_.get_assembler().get_chunks().at(SequenceNumber::from_parts(1, index));
  }
  [[nodiscard]] const std::string& get_events() const { return events_; }
  [[nodiscard]] const Timeline& get_timeline() const { return timeline_; }

 private:
  [[nodiscard]] EdgeStatus make_status(TrackId track_id, std::uint32_t start_index) const {
    return {.echoed_send_time = now_.time_since_epoch() - 10ms,
            .latest_sequence = SequenceNumber::from_parts(1, start_index),
            .start_sequence = SequenceNumber::from_parts(1, start_index),
            .chunk_interval = 50ms,
            .keys = {{.track_id = track_id}},
            .track_id = track_id};
  }
  void play_chunk(const PlayedChunk& chunk) override {
    events_ += fmt::format(" {}:{}", chunk.track_id.value, chunk.sequence.get_index());
  }
  void report_skip(SequenceNumber sequence, SkipReason /*reason*/) override {
    events_ += fmt::format(" skip:{}", sequence.get_index());
  }
  void report_notice(PlayerNotice notice, std::string_view /*detail*/) override {
    events_ += fmt::format(" {}", get_notice_name(notice));
  }
  void report_rendition(const RenditionChange& change) override {
    events_ += fmt::format(" track:{}", change.track_id.value);
  }

  TimePoint now_{10s};
  const ClusterInfo cluster_{.origin_public_key = derive_origin_public_key({})};
  PlayerHooks hooks_;
  RecordingNetwork network_;
  Random random_{expand_test_seed(1)};
  PlaybackLog log_{*this, Settings{}.playout_deadline};
  Timeline timeline_{cluster_, hooks_, network_, random_, log_};
  std::string events_;
};

TEST(TimelineTest, SwitchAtALaterKeyframeReleasesTheHeldOne) {
  SwitchRecorder recorder;
  recorder.hold_keyframe(10);
  for (const std::uint32_t index : {10, 11, 12}) recorder.deliver_chunk(old_track, index);
  recorder.switch_track(/*has_gap=*/false);
  recorder.deliver_chunk(new_track, new_start_index);
  recorder.run_for(100ms);
  EXPECT_EQ(recorder.get_events(), " track:1 1:10 1:11 1:12 track:2 2:50");
}

TEST(TimelineTest, ExitAfterALateChunkReportsAGap) {
  SwitchRecorder recorder;
  recorder.start_match();
  recorder.deliver_chunk(old_track, 10);
  recorder.run_for(4s);
  recorder.deliver_chunk(old_track, 11);
  recorder.end_session();
  EXPECT_EQ(recorder.get_events(), " track:1 1:10 gap 1:11 gap");
}

TEST(TimelineTest, FirstChunksAfterASwitchAreNoBacklog) {
  SwitchRecorder recorder;
  recorder.switch_track(false, 5);
  EXPECT_FALSE(recorder.get_chunk(new_start_index).is_backlog);
}

TEST(TimelineTest, DeadlineOfTheFirstChunkFollowsItsStatedAge) {
  SwitchRecorder recorder;
  recorder.switch_track(false, 5, 1400ms);
  const DeadlineEstimator& deadlines = recorder.get_timeline().get_stream().get_deadlines();
  EXPECT_LE(deadlines.get_min_origin_time(SequenceNumber::from_parts(1, new_start_index)),
            TimePoint{10s - 1400ms});
}

TEST(TimelineTest, RangesOfTwoSubscriptionsMeetAtTheKeyframe) {
  struct Case {
    const char* name;
    std::vector<std::uint32_t> early_indices;  // Of the old track, before the switch.
    std::vector<std::uint32_t> late_indices;   // After the new track's first chunk.
    bool has_gap;
    Duration duration;
    const char* expected_events;
  };
  for (const Case& test : std::initializer_list<Case>{
           {"old track is complete",
            {10, 11, 12},
            {},
            false,
            20ms,
            " track:1 1:10 1:11 1:12 track:2 2:50"},
           {"held keyframe is dropped",
            {10, 11, 12, 13, 14},
            {},
            false,
            20ms,
            " track:1 1:10 1:11 1:12 track:2 2:50"},
           {"new track waits", {10}, {11}, false, 1900ms, " track:1 1:10 1:11"},
           {"old track finishes late",
            {10},
            {12, 13, 11},
            false,
            20ms,
            " track:1 1:10 1:11 1:12 track:2 2:50"},
           {"old track has released nothing",
            {},
            {10, 11, 12},
            false,
            20ms,
            " track:1 1:10 1:11 1:12 track:2 2:50"},
           {"missing chunks are logged",
            {10},
            {},
            false,
            2010ms,
            " track:1 1:10 skip:11 skip:12 track:2 2:50"},
           {"stopped track logs a gap",
            {10, 11},
            {12},
            true,
            20ms,
            " track:1 1:10 1:11 1:12 gap track:2 2:50"}}) {
    SwitchRecorder recorder;
    recorder.hold_keyframe();
    for (const std::uint32_t index : test.early_indices) recorder.deliver_chunk(old_track, index);
    recorder.switch_track(test.has_gap);
    recorder.deliver_chunk(new_track, new_start_index);
    for (const std::uint32_t index : test.late_indices) recorder.deliver_chunk(old_track, index);
    recorder.run_for(test.duration);
    EXPECT_THAT(recorder.get_events(), testing::StartsWith(test.expected_events)) << test.name;
    // Without statuses, the new track logs a gap after the playout deadline.
    if (test.duration < 2s) {
      EXPECT_EQ(recorder.get_events(), test.expected_events) << test.name;
    }
  }
}

TEST(TimelineTest, ReportsAGapOnceALateClockShowsThatThePlayedChunkWasOld) {
  SwitchRecorder recorder{/*has_clock=*/false};
  recorder.run_for(1s);
  recorder.deliver_chunk(old_track, 10);
  recorder.deliver_reply(/*age=*/700ms, /*rtt=*/2300ms);
  recorder.run_for(20ms);
  EXPECT_EQ(recorder.get_events(), " track:1 1:10 gap");
}

// All chunks reach the origin when the reply leaves. Only its request was delayed.
TEST(TimelineTest, InflatedRoundTripAdvancesNoSkip) {
  for (const bool has_switch : {false, true}) {
    SCOPED_TRACE(has_switch);
    SwitchRecorder recorder{/*has_clock=*/false};
    recorder.deliver_reply(/*age=*/0ms, /*rtt=*/800ms);
    recorder.deliver_chunk(old_track, 10);
    recorder.deliver_chunk(old_track, 12);
    if (has_switch) {
      recorder.switch_track(false, 0, {}, /*rtt=*/800ms);
      recorder.deliver_chunk(new_track, new_start_index);
    }
    recorder.run_for(2s);
    EXPECT_EQ(recorder.get_timeline().get_counters().skipped_count, 0);
    recorder.run_for(20ms);
    EXPECT_EQ(recorder.get_timeline().get_counters().skipped_count, 1);
  }
}

TEST(TimelineTest, PlayerWithoutAStartLogsTheRestOfAStoppedTrack) {
  SwitchRecorder recorder;
  recorder.decline_start();
  recorder.switch_track(/*has_gap=*/true);
  recorder.deliver_chunk(new_track, new_start_index);
  recorder.run_for(2010ms);
  EXPECT_THAT(recorder.get_events(),
              testing::StartsWith(" track:1 skip:11 skip:12 gap track:2 2:50"));
}

TEST(TimelineTest, CountersCoverBothSubscriptions) {
  SwitchRecorder recorder;
  recorder.deliver_chunk(old_track, 10);
  recorder.switch_track(false);
  recorder.deliver_chunk(new_track, new_start_index);
  EXPECT_EQ(recorder.get_timeline().sum_assembly_counters().stripe_count, 2 * data_stripe_count);
  EXPECT_EQ(recorder.get_timeline().count_missing_stripes(), 2 * data_stripe_count);
  recorder.run_for(2010ms);
  EXPECT_EQ(recorder.get_timeline().get_counters().played_count, 2);
  EXPECT_EQ(recorder.get_timeline().get_counters().skipped_count, 2);
}

TEST(SessionEndTest, PlaysAHeldKeyframe) {
  SwitchRecorder recorder;
  recorder.hold_keyframe();
  for (const std::uint32_t index : {10, 11, 12, 13}) recorder.deliver_chunk(old_track, index);
  recorder.change_session(14);
  EXPECT_EQ(recorder.get_events(), " track:1 1:10 1:11 1:12 1:13 1:14");
}

TEST(SessionEndTest, LeavesTheLogAtTheTrackOfItsLastSwitch) {
  SwitchRecorder recorder;
  for (const std::uint32_t index : {10, 11, 12}) recorder.deliver_chunk(old_track, index);
  recorder.switch_track(false);
  recorder.change_session(16);
  EXPECT_EQ(recorder.get_events(), " track:1 1:10 1:11 1:12 track:2 gap 1:16");
}

TEST(TimelineDeathTest, SwitchAtAPlayedKeyframeViolatesAnInvariant) {
  SwitchRecorder recorder;
  for (std::uint32_t index = 10; index <= end_index; ++index)
    recorder.deliver_chunk(old_track, index);
  EXPECT_DEATH(recorder.switch_track(false), "");
}

}  // namespace
}  // namespace fogrelay::player
