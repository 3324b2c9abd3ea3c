#include "roles/player/renditions/link_estimator.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "base/token_bucket.h"

namespace fogrelay::player {
namespace {

constexpr std::size_t packet_size = 1400;
constexpr Duration chunk_interval = 54ms;
constexpr Duration rtt = 40ms;

struct Line {
  double mbps = 50;
  bool is_policer = false;  // Otherwise it has a queue.
  double loss = 0;
  Duration jitter{};
  double source_loss = 0;  // Of the fog nodes.
  bool is_edge_delayed = false;
  bool refuses_trains = false;  // One stripe of each arrives anyway, as an ordinary repair.
  Duration max_playback_delay = Duration::max();  // At this delay, repairs complete all chunks.
  Duration max_queue_delay = 100ms;
  bool is_joining = false;
  Duration extra_rtt{};  // Of the path to the edge, without a queue.
};

// A viewer of the highest rendition, whose playback falls behind by what its line fails to deliver.
class LineModel {
 public:
  void run_for(Duration duration, const Line& line, bool has_stream) {
    line_ = line;
    policer_.set_limits(now_, line.mbps * 1e6 / 8, 16'000);
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      const std::int64_t elapsed_ms = now_.time_since_epoch() / 1ms;
      if (has_stream) send_stream(elapsed_ms % (chunk_interval / 1ms));
      deliver_packets();
      if (elapsed_ms % 10 == 0) run_tick();
    }
  }
  void start_catch_up(Duration playback_delay, int stripe_count) {
    playback_delay_ = playback_delay;
    for (int count = 0; count < stripe_count; ++count) send_packet(0us, {.is_repair = true});
  }

  [[nodiscard]] std::uint64_t get_limit_kbps() const {
    return estimator_.get_rendition_limit(renditions_).bits_per_second / 1000;
  }
  [[nodiscard]] const LinkEstimator& get_estimator() const { return estimator_; }

 private:
  void send_stream(std::int64_t phase_ms) {
    if (phase_ms == 0) ++sequence_.value;
    if (phase_ms >= data_stripe_count) return;
    playback_delay_ += chunk_interval / data_stripe_count;
    if (playback_delay_ > line_.max_playback_delay) playback_delay_ = 100ms;
    if (random_.generate_fraction() < line_.source_loss) return;
    const auto index = static_cast<std::uint8_t>(data_stripe_count + phase_ms);
    send_packet(0us, {.sequence = sequence_, .stripe_index = index, .session_id = index});
  }
  void send_packet(Duration delay, const StripeHeader& header) {
    sent_packets_.emplace(now_ + delay + scale_duration(line_.jitter, random_.generate_fraction()),
                          header);
  }
  void deliver_packets() {
    while (!sent_packets_.empty() && sent_packets_.begin()->first <= now_) {
      const auto packet = sent_packets_.extract(sent_packets_.begin());
      if (line_.is_policer ? !policer_.try_consume_tokens(now_, packet_size)
                           : queue_end_time_ - now_ > line_.max_queue_delay) {
        estimator_.record_repair_timeout(now_);  // The line drops ordinary repairs as well.
        continue;
      }
      queue_end_time_ = std::max(queue_end_time_, now_) +
                        from_seconds(packet_size * 8e-6 / (line_.is_policer ? 100 : line_.mbps));
      if (random_.generate_fraction() >= line_.loss)
        queued_packets_.emplace(queue_end_time_, packet.mapped());
    }
    while (!queued_packets_.empty() && queued_packets_.begin()->first <= now_) {
      const auto packet = queued_packets_.extract(queued_packets_.begin());
      estimator_.add_packet(packet.key(), {.header = packet.mapped()}, packet_size);
      if (!packet.mapped().is_repair) playback_delay_ -= chunk_interval / data_stripe_count;
    }
  }
  void run_tick() {
    const LinkRequests requests =
        estimator_.run_tick(now_, {.renditions = renditions_,
                                   .current_rate = renditions_.front().mean_rate,
                                   .chunk_interval = chunk_interval,
                                   .train_sequence = sequence_,
                                   .playback_delay = playback_delay_,
                                   .edge_rtt = rtt + line_.extra_rtt,
                                   .is_edge_ready = true,
                                   .supplied_count = data_stripe_count,
                                   .has_released = !line_.is_joining});
    for (const StripeRequest& request : requests.trains.requests) {
      if (line_.refuses_trains) estimator_.handle_refusal({.sequences = {request.sequence}});
      for_each_stripe(line_.refuses_trains ? 1 : request.mask, [&](std::uint8_t index) {
        send_packet(rtt + line_.extra_rtt,
                    {.sequence = request.sequence, .stripe_index = index, .is_repair = true});
      });
    }
    if (now_ - poll_time_ < requests.poll_interval.value_or(2s)) return;
    poll_time_ = now_;
    estimator_.add_rtt_sample(now_, 0,
                              rtt + line_.extra_rtt + std::max(0us, queue_end_time_ - now_), rtt,
                              line_.is_edge_delayed);
  }

  static CatalogTrack make_track(std::uint64_t kbps) { return {{}, {1000 * kbps}, {1000 * kbps}}; }

  const Settings settings_;
  const std::vector<CatalogTrack> renditions_{make_track(4000), make_track(2400), make_track(1200),
                                              make_track(500)};
  LinkEstimator estimator_{settings_};
  Random random_{expand_test_seed(1)};
  Line line_;
  TokenBucket policer_{1e9, 16'000};
  TimePoint now_{10s};
  TimePoint queue_end_time_;
  TimePoint poll_time_;
  SequenceNumber sequence_ = SequenceNumber::from_parts(1, 100);
  Duration playback_delay_ = 100ms;
  std::multimap<TimePoint, StripeHeader> sent_packets_;
  std::multimap<TimePoint, StripeHeader> queued_packets_;
};

struct LineCase {
  const char* name;
  Line line;
  std::uint64_t expected_limit_kbps;
};

TEST(LinkEstimatorTest, OneTrainFindsTheRenditionBeforeTheStreamStarts) {
  for (const LineCase& test : std::initializer_list<LineCase>{
           {"fast", {}, 0},
           {"fast, with jitter and loss", {.loss = 0.1, .jitter = 40ms}, 0},
           {"fast, with a jitter of 120 ms", {.jitter = 120ms}, 0},
           {"fits the highest", {.mbps = 5.2}, 0},
           {"no room for repairs", {.mbps = 4.4}, 2400},
           {"slow, with jitter", {.mbps = 1.7, .jitter = 20ms}, 1200},
           {"queue passes 7 packets", {.mbps = 0.7}, 500},
           {"delayed edge", {.mbps = 1.7, .is_edge_delayed = true}, 0}}) {
    LineModel model;
    model.run_for(200ms, test.line, false);
    EXPECT_EQ(model.get_estimator().is_measured(), !test.line.is_edge_delayed) << test.name;
    EXPECT_EQ(model.get_limit_kbps(), test.expected_limit_kbps) << test.name;
  }
}

TEST(LinkEstimatorTest, TruncatedTrainsMeasureALineWhoseQueueHoldsFewStripes) {
  // The queue passes 2, 3 and 4 stripes of each train.
  for (const double mbps : {0.2, 0.3, 0.44}) {
    LineModel model;
    model.run_for(700ms, {.mbps = mbps, .jitter = 10ms}, false);
    const Bitrate rate = model.get_estimator().get_rate().value_or(Bitrate{});
    EXPECT_NEAR(static_cast<double>(rate.bits_per_second) / 1e6, mbps, 0.01);
  }
}

TEST(LinkEstimatorTest, TrainsThatAFastLineLosesGiveNoRate) {
  for (const Line& line : {Line{.loss = 0.8}, Line{.loss = 0.8, .jitter = 40ms}}) {
    LineModel model;
    model.run_for(1s, line, false);
    EXPECT_TRUE(model.get_estimator().is_measured());
    EXPECT_EQ(model.get_limit_kbps(), 0);
  }
}

// A player that defers its input reads stripes between an announced raise and its next tick.
TEST(LinkEstimatorTest, SpacingOfLiveStripesBeforeATrainGivesNoRate) {
  const Settings settings;
  LinkEstimator estimator{settings};
  const std::vector<CatalogTrack> renditions{{{}, {4'000'000}, {4'000'000}}};
  const LinkInput input{.renditions = renditions,
                        .current_rate = renditions[0].mean_rate,
                        .chunk_interval = chunk_interval};
  TimePoint now{10s};
  for (int index = 0; index < 4; ++index)
    estimator.add_packet(now += 10ms, {.header = {.stripe_index = 30}}, packet_size);
  EXPECT_EQ(estimator.run_tick(now, input).trains.requests.size(), 1);
  EXPECT_EQ(estimator.get_rate(), std::nullopt);
}

TEST(LinkEstimatorTest, LatenessLowersTheLimitOnlyIfTheLineIsItsCause) {
  for (const LineCase& test :
       std::initializer_list<LineCase>{{"slow line", {.mbps = 3.1}, 2400},
                                       {"very slow line", {.mbps = 1}, 500},
                                       {"policer", {.mbps = 1.8, .is_policer = true}, 1200},
                                       {"lossy fog nodes", {.source_loss = 0.5}, 0},
                                       {"failed fog nodes", {.source_loss = 1}, 0},
                                       {"random loss and jitter", {.loss = 0.1, .jitter = 40ms}, 0},
                                       {"slow edge", {.mbps = 2, .is_edge_delayed = true}, 0}}) {
    LineModel model;
    model.run_for(2s, {}, true);
    model.run_for(2s, test.line, true);
    EXPECT_EQ(model.get_limit_kbps(), test.expected_limit_kbps) << test.name;
    EXPECT_EQ(model.get_estimator().has_supply_deficit(TimePoint{14s}), test.line.is_edge_delayed)
        << test.name;
  }
}

TEST(LinkEstimatorTest, ProbesRaiseTheLimitToWhatTheLineSustains) {
  for (const LineCase& test : std::initializer_list<LineCase>{
           {"unchanged", {.mbps = 1}, 500},
           {"faster", {.mbps = 3.6}, 2400},
           {"fast", {}, 0},
           {"fast, with jitter and loss", {.loss = 0.1, .jitter = 40ms}, 0}}) {
    LineModel model;
    model.run_for(200ms, {.mbps = 1}, false);
    model.run_for(7s, test.line, false);
    EXPECT_EQ(model.get_limit_kbps(), test.expected_limit_kbps) << test.name;
  }
}

TEST(LinkEstimatorTest, ProbesRaiseTheLimitAfterThePathHasBecomeLonger) {
  for (const Duration extra_rtt : {200ms, 400ms}) {
    LineModel model;
    model.run_for(200ms, {.mbps = 1.7}, false);
    ASSERT_EQ(model.get_limit_kbps(), 1200);
    for (int second = 0; second < 12; ++second) {
      model.start_catch_up(100ms, data_stripe_count);  // A burst shows the line's peak rate.
      model.run_for(1s, {.extra_rtt = extra_rtt}, false);
    }
    EXPECT_EQ(model.get_limit_kbps(), 0) << extra_rtt / 1ms;
  }
}

TEST(LinkEstimatorTest, TrainsThatTestLossyFogNodesDoNotPostponeTheProbe) {
  LineModel model;
  model.run_for(200ms, {.mbps = 1}, false);
  model.run_for(30s, {.source_loss = 0.7, .max_playback_delay = 1100ms}, true);
  EXPECT_EQ(model.get_limit_kbps(), 0);
}

TEST(LinkEstimatorTest, RefusedTrainIsNoEvidenceOfAPolicer) {
  LineModel model;
  model.run_for(2s, {}, true);
  model.run_for(4s, {.source_loss = 0.5, .refuses_trains = true}, true);
  EXPECT_EQ(model.get_limit_kbps(), 0);
}

TEST(LinkEstimatorTest, SkippingViewerIsLoweredAlthoughItsTrainsAreRefused) {
  LineModel model;
  model.run_for(2s, {}, true);
  model.run_for(7s, {.mbps = 2, .is_policer = true, .refuses_trains = true}, true);
  EXPECT_EQ(model.get_limit_kbps(), 1200);
}

TEST(LinkEstimatorTest, FollowsAFurtherSlowdownOfALineWithAShortQueue) {
  LineModel model;
  model.run_for(200ms, {.mbps = 5.2}, false);
  ASSERT_TRUE(model.get_estimator().get_rate());
  model.run_for(2200ms, {.mbps = 1.8, .jitter = 50ms, .max_queue_delay = 30ms}, true);
  EXPECT_EQ(model.get_limit_kbps(), 1200);
}

TEST(LinkEstimatorTest, QueueOfTheCatchUpAfterAJoinKeepsTheMeasuredRate) {
  LineModel model;
  model.run_for(200ms, {.mbps = 5.2, .is_joining = true}, false);
  model.run_for(600ms, {.mbps = 5.2}, true);
  model.start_catch_up(2100ms, 30);
  model.run_for(300ms, {.mbps = 5.2}, true);
  EXPECT_EQ(model.get_limit_kbps(), 0);
}

TEST(LinkEstimatorTest, QueueThatDrainsFasterThanTheStreamKeepsTheMeasuredRate) {
  LineModel model;
  model.run_for(200ms, {.mbps = 5.2, .is_joining = true}, false);
  model.run_for(4500ms, {.mbps = 5.2}, true);
  model.start_catch_up(100ms, 40);
  model.run_for(100ms, {.mbps = 5.2}, true);
  model.start_catch_up(2100ms, 0);
  model.run_for(300ms, {.mbps = 5.2}, true);
  EXPECT_EQ(model.get_limit_kbps(), 0);
}

TEST(LinkEstimatorTest, RepliesToPollsTakeAtMostATwentiethOfAMeasuredLine) {
  LineModel model;
  EXPECT_EQ(model.get_estimator().get_min_poll_interval(), 0us);
  model.run_for(1s, {.mbps = 0.8, .max_queue_delay = 1s, .is_joining = true}, false);
  EXPECT_NEAR(to_seconds(model.get_estimator().get_min_poll_interval()), 0.08, 0.005);
}

TEST(LinkEstimatorTest, QueueDelayLastsUntilTheNextReplyCanHavePassedTheQueue) {
  LineModel model;
  model.run_for(1s, {.mbps = 0.8, .max_queue_delay = 1s, .is_joining = true}, false);
  LinkEstimator estimator = model.get_estimator();
  const TimePoint sample_time{20s};
  estimator.add_rtt_sample(sample_time, 0, rtt + 900ms, rtt, false);
  EXPECT_EQ(estimator.get_queue_delay(sample_time + 1500ms), 900ms);
  EXPECT_EQ(estimator.get_queue_delay(sample_time + 1700ms), 0us);
}

TEST(LinkMeterTest, PeakRateCountsTheControlPacketsBetweenStripes) {
  LinkMeter meter;
  for (int index = 0; index < 10; ++index) {
    meter.add_control_packet(400);
    meter.add_packet(TimePoint{10s + index * 40ms}, {}, 600);
  }
  EXPECT_NEAR(meter.get_peak_rate().bits_per_second, 200'000, 100);
}

TEST(LinkEstimatorTest, PaddingThatABusyEdgeSpoilsIsRepeatedAtOnce) {
  LineModel model;
  model.run_for(200ms, {.mbps = 5.2}, false);
  model.run_for(2500ms, {}, true);
  ASSERT_TRUE(model.get_estimator().is_testing());
  model.run_for(550ms, {.refuses_trains = true}, true);
  ASSERT_TRUE(model.get_estimator().get_rate());
  model.run_for(1500ms, {}, true);
  EXPECT_FALSE(model.get_estimator().get_rate());
}

TEST(PacketTrainsTest, ReorderedStripesDoNotCountAsDropped) {
  for (const std::uint32_t dropped_count : {0U, 3U}) {
    PacketTrains trains;
    const auto sequence = SequenceNumber::from_parts(1, 100);
    const std::array requests{trains.add_train(sequence, 10 + dropped_count, TimePoint{2s}),
                              trains.add_train(sequence, 10, TimePoint{2s})};
    for_each_stripe(requests.back().mask, [&](std::uint8_t index) {
      for (const StripeRequest& request : requests) {
        trains.add_packet(TimePoint{1s},
                          {.header = {.sequence = request.sequence, .stripe_index = index}},
                          packet_size);
      }
    });
    EXPECT_EQ(trains.get_counts().received_count, 20);
    EXPECT_EQ(trains.get_counts().dropped_count, dropped_count);
  }
}

TEST(LinkEstimatorTest, PolicerThatPassesATrainRaisesNothing) {
  const Line policer{.mbps = 1.8, .is_policer = true};
  LineModel model;
  model.run_for(2s, {}, true);
  model.run_for(3s, policer, true);
  model.run_for(20s, policer, false);
  EXPECT_EQ(model.get_limit_kbps(), 1200);
}

}  // namespace
}  // namespace fogrelay::player
