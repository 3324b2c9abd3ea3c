#include "apps/sessions/viewer_meter.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "transport/playback_counts.h"
#include "wire/rehearsal.h"

namespace fogrelay::sessions {
namespace {

using enum ViewerState;

class ViewerMeterTest : public testing::Test {
 protected:
  void add_sample(Duration time) {
    meter.add_sample(TimePoint{time}, {.viewer_id = viewer_id,
                                       .transport = transport,
                                       .mean_rate = Bitrate::from_mbps(4),
                                       .update = update,
                                       .status = status,
                                       .stream_name = stream_name,
                                       .min_chunk_interval = chunk_interval,
                                       .is_outside_rollout = is_outside_rollout,
                                       .is_stale = is_stale});
  }
  const GroupFigures& get_figures(Duration time, ClientKind client = ClientKind::native) {
    meter.advance_time(TimePoint{time});
    meter.take_increases();
    return meter.get_groups().at({"main", client, "north"});
  }

  std::string stream_name = "main";
  Duration chunk_interval = 50ms;
  bool is_outside_rollout = false;
  bool is_stale = false;
  std::string isp_name = "north";
  ViewerMeter meter{[this](const Address&) { return std::string_view{isp_name}; },
                    [](const std::string& name) { return name == "with-playlist"; }};
  std::uint64_t viewer_id = 1;
  Transport transport = Transport::udp;
  PlayerUpdate update{.is_home = true, .fog_stripe_count = 15, .session_age = 1ms};
  EdgeStatus status{.is_admitted = true, .direct_mask = 0b11111};
};

TEST_F(ViewerMeterTest, DividesAPlayersTimeIntoWaitingAndPlaying) {
  status = {.overflow_url = "https://cdn.example/live"};
  update.running_duration = 1s;
  add_sample(10s);
  EXPECT_EQ(get_figures(11s).get_viewer_count(waiting), 1);
  status = {.is_admitted = true, .direct_mask = 0b11111};
  add_sample(13s);
  update.played_count = 19;
  update.skipped_count = 1;
  update.max_delay = 320ms;
  add_sample(15s);
  const GroupFigures& figures = get_figures(15s);
  EXPECT_EQ(figures.get_viewer_count(playing), 1);
  EXPECT_EQ(figures.get_viewer_count(waiting), 0);
  EXPECT_EQ(nlohmann::json(figures.totals), R"({
    "waiting_ms": 3000, "cdn_ms": 3000, "playing_ms": 2000, "fog_ms": 1500, "bits": 8000000,
    "starts": 1, "skipping": 1, "played": 19, "skipped": 1,
    "delays": [[320, 19]], "waits": [[4032, 1]]})"_json);
  EXPECT_EQ(nlohmann::json(figures.totals).get<ViewerTotals>(), figures.totals);
}

TEST_F(ViewerMeterTest, StopsCountingASilentPlayer) {
  add_sample(10s);
  EXPECT_EQ(get_figures(60s).get_viewer_count(playing), 0);
  EXPECT_EQ(get_figures(61s).totals.playing_ms, 4000);
}

TEST_F(ViewerMeterTest, CountsNoStartForAnUnconfirmedAdmissionOrAMoveFromAnotherEdge) {
  update.session_age = 0s;
  add_sample(10s);
  EXPECT_EQ(get_figures(11s).get_viewer_count(playing), 0);
  update.session_age = 10min;
  add_sample(12s);
  EXPECT_EQ(get_figures(13s).get_viewer_count(playing), 1);
  EXPECT_EQ(get_figures(13s).totals.start_count, 0);
}

TEST_F(ViewerMeterTest, MovesAPlayerToItsStreamOnceTheCatalogNamesIt) {
  stream_name = "";
  add_sample(10s);
  stream_name = "main";
  add_sample(11s);
  EXPECT_EQ(get_figures(12s).get_viewer_count(playing), 1);
}

TEST_F(ViewerMeterTest, DatesAStallByTheNewestChunk) {
  status.latest_age = 3s;
  add_sample(10s);
  EXPECT_EQ(get_figures(11s).get_viewer_count(stalled), 1);
  EXPECT_EQ(get_figures(11s).chunk_time, TimePoint{7s});
}

TEST_F(ViewerMeterTest, SeparatesTheKindsOfClient) {
  transport = Transport::tcp;
  add_sample(10s);
  ++viewer_id;
  transport = Transport::webrtc;
  add_sample(10s);
  viewer_id = rehearsal_viewer_marker << 32;
  add_sample(10s);
  EXPECT_EQ(get_figures(11s, ClientKind::tcp).get_viewer_count(playing), 1);
  EXPECT_EQ(get_figures(11s, ClientKind::browser).get_viewer_count(playing), 1);
  EXPECT_EQ(get_figures(11s, ClientKind::rehearsal).get_viewer_count(playing), 1);
}

TEST_F(ViewerMeterTest, LimitsTheCountsOfAModifiedPlayer) {
  update.skipped_count = UINT32_MAX;
  for (int index = 0; index < 100; ++index) add_sample(10s);
  EXPECT_EQ(get_figures(10s).totals.skipped_count, 400);
}

TEST_F(ViewerMeterTest, CountsALongOutageAndAFastStreamWhole) {
  chunk_interval = 5ms;
  update.report = {
      .offered = {.skipped_count = 24'000, .first_skip_count = 1, .absence_ms = 116'000},
      .playing_age_s = 125};
  add_sample(10s);
  EXPECT_EQ(get_figures(10s).totals.skipped_count, 24'000);
  EXPECT_EQ(get_figures(10s).totals.absence_ms, 116'000);
}

TEST_F(ViewerMeterTest, AWithdrawnOfferLeavesTheTotalsButLowersNoCounter) {
  update.report = {
      .accepted = {.played_count = 500}, .offered = {.played_count = 40}, .playing_age_s = 60};
  add_sample(10s);
  add_sample(11s);
  EXPECT_EQ(get_figures(11s).totals.played_count, 40);
  update.report->offered = {};
  add_sample(12s);
  EXPECT_EQ(get_figures(12s).totals.played_count, 0);
  EXPECT_EQ(get_figures(12s).max_played_count, 40);
}

TEST_F(ViewerMeterTest, TheSkipCounterRisesOnlyWhenAnOfferCannotBeWithdrawn) {
  update.report = {.offered = {.skipped_count = 90}, .playing_age_s = 60};
  add_sample(10s);
  EXPECT_EQ(get_figures(10s).max_skipped_count, 0);
  update.report->offered = {.skipped_count = 5};
  add_sample(11s);
  update.report->accepted = std::exchange(update.report->offered, {.skipped_count = 2});
  add_sample(12s);
  EXPECT_EQ(get_figures(12s).max_skipped_count, 5);
  meter.advance_time(TimePoint{17s});  // The player is silent.
  EXPECT_EQ(get_figures(17s).max_skipped_count, 7);
}

TEST_F(ViewerMeterTest, AModifiedPlayerCannotWithdrawWhatThisProcessHasNotCounted) {
  update.report = {.accepted = {.skipped_count = 5000}, .playing_age_s = 3600};
  add_sample(10s);
  update.report->accepted = {};
  add_sample(11s);
  EXPECT_EQ(get_figures(11s).totals.skipped_count, 0);
}

TEST_F(ViewerMeterTest, AnOfferWhoseAnswerWasLostCountsOnceAfterALongOutage) {
  update.report = {.offered = {.played_count = 40}, .playing_age_s = 60};
  add_sample(10s);
  EXPECT_EQ(get_figures(130s).totals.played_count, 40);
  add_sample(131s);
  EXPECT_EQ(get_figures(131s).totals.played_count, 40);
}

TEST_F(ViewerMeterTest, CountsAViewerOnItsPresentTrackUntilItFallsSilent) {
  status.track_id = {7};
  add_sample(10s);
  status.track_id = {8};
  add_sample(11s);
  EXPECT_EQ(meter.count_track_viewers({7}), 0);
  EXPECT_EQ(meter.count_track_viewers({8}), 1);
  meter.advance_time(TimePoint{16s});
  EXPECT_EQ(meter.count_track_viewers({8}), 0);
}

TEST_F(ViewerMeterTest, AnOfferFromBeforeAPauseCountsOnceItIsAccepted) {
  is_stale = true;
  update.report = {.offered = {.played_count = 40}, .playing_age_s = 60};
  add_sample(10s);
  EXPECT_EQ(get_figures(10s).totals.played_count, 0);
  update.report = {.accepted = {.played_count = 40}, .playing_age_s = 62};
  add_sample(12s);
  EXPECT_EQ(get_figures(12s).totals.played_count, 40);
}

TEST_F(ViewerMeterTest, AViewerOutsideTheRolloutWaitsUnlessItHasACdn) {
  status = {};
  is_outside_rollout = true;
  update.report = {.presence = ViewerPresence::counted};
  add_sample(10s);
  EXPECT_EQ(get_figures(11s).get_viewer_count(waiting), 1);
  update.report->has_cdn = true;
  add_sample(12s);
  const GroupFigures& figures = get_figures(15s);
  EXPECT_EQ(figures.get_viewer_count(waiting), 0);
  EXPECT_EQ(figures.get_viewer_count(on_cdn), 1);
  EXPECT_EQ(nlohmann::json(figures.totals), R"({"waiting_ms": 2000, "cdn_ms": 3000})"_json);
}

TEST_F(ViewerMeterTest, AViewerOutsideTheRolloutWithAPlaylistOrWithoutAReportIsOnTheCdn) {
  status = {};
  is_outside_rollout = true;
  add_sample(10s);
  viewer_id = 2;
  update.report = {.presence = ViewerPresence::counted};
  update.stream_name = "with-playlist";
  add_sample(10s);
  const GroupFigures& figures = get_figures(11s);
  EXPECT_EQ(figures.get_viewer_count(waiting), 0);
  EXPECT_EQ(figures.get_viewer_count(on_cdn), 2);
}

TEST_F(ViewerMeterTest, AWaitBeginsNoEarlierThanTheMatch) {
  meter.set_match_start("main", TimePoint{99s});
  update.running_duration = 30s;
  add_sample(100s);
  EXPECT_EQ(get_figures(100s).totals.waits.get_quantile_ms(0.5), 1008);
}

TEST_F(ViewerMeterTest, AViewerThatPlaysNothingOfALiveStreamIsStalled) {
  update.totals.played_count = 50;
  for (const Duration time : {10s, 12s, 14s}) add_sample(time);
  EXPECT_EQ(get_figures(14s).get_viewer_count(stalled), 1);
  ++update.totals.played_count;
  add_sample(15s);
  EXPECT_EQ(get_figures(15s).get_viewer_count(playing), 1);
}

TEST_F(ViewerMeterTest, KeyframeHoldWithinALongPlayoutDeadlineIsNoStall) {
  meter.set_playout_deadline(7s);
  update.totals.played_count = 50;
  for (const Duration time : {10s, 12s, 14s, 16s}) add_sample(time);
  EXPECT_EQ(get_figures(16s).get_viewer_count(playing), 1);
  add_sample(18s);
  EXPECT_EQ(get_figures(18s).get_viewer_count(stalled), 1);
}

TEST(DelayRanksTest, KeepEachRankWithinFourPercent) {
  for (Duration delay = 32ms; delay < 400s; delay += delay / 50) {
    const Duration decoded = decode_delay_ranks(encode_delay(delay), 1).front().delay;
    EXPECT_NEAR(to_seconds(decoded) / to_seconds(delay), 1, 0.04);
  }
  std::vector<std::uint8_t> codes(199, encode_delay(200ms));
  codes.push_back(encode_delay(2s));
  DurationHistogram histogram;
  for (const auto& [delay, count] : decode_delay_ranks(encode_delay_ranks(codes), 200))
    histogram.add_duration(delay, count);
  EXPECT_EQ(nlohmann::json(histogram.counts), "[[196, 199], [2016, 1]]"_json);
}

TEST_F(ViewerMeterTest, LimitsTheNumberOfIsps) {
  for (; viewer_id < 1000; ++viewer_id) {
    isp_name = std::to_string(viewer_id);
    add_sample(10s);
  }
  EXPECT_EQ(meter.get_groups().size(), ViewerMeter::max_isp_count + 1);
}

}  // namespace
}  // namespace fogrelay::sessions
