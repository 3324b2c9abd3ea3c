#include "apps/sessions/viewer_meter.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "wire/rehearsal.h"

namespace fogrelay::sessions {
namespace {

class ViewerMeterTest : public testing::Test {
 protected:
  void add_sample(Duration time) {
    meter.add_sample(TimePoint{time}, {.viewer_id = viewer_id,
                                       .transport = transport,
                                       .mean_rate = Bitrate::from_mbps(4),
                                       .update = update,
                                       .status = status,
                                       .stream_name = stream_name});
  }
  const GroupFigures& get_figures(Duration time, ClientKind client = ClientKind::native) {
    meter.advance_time(TimePoint{time});
    return meter.get_groups().at({"main", client, "north"});
  }

  std::string stream_name = "main";
  std::string isp_name = "north";
  ViewerMeter meter{[this](const Address&) { return std::string_view{isp_name}; }};
  std::uint64_t viewer_id = 1;
  Transport transport = Transport::udp;
  PlayerUpdate update{.is_home = true, .fog_stripe_count = 15, .session_age = 1ms};
  EdgeStatus status{.is_admitted = true, .direct_mask = 0b11111};
};

TEST_F(ViewerMeterTest, DividesAPlayersTimeIntoWaitingAndPlaying) {
  status = {.overflow_url = "https://cdn.example/live"};
  update.running_duration = 1s;
  add_sample(10s);
  EXPECT_EQ(get_figures(11s).waiting_count, 1);
  status = {.is_admitted = true, .direct_mask = 0b11111};
  add_sample(13s);
  update.played_count = 19;
  update.skipped_count = 1;
  update.max_delay = 320ms;
  add_sample(15s);
  const GroupFigures& figures = get_figures(15s);
  EXPECT_EQ(figures.playing_count, 1);
  EXPECT_EQ(figures.waiting_count, 0);
  EXPECT_EQ(nlohmann::json(figures.totals), R"({
    "waiting_ms": 3000, "cdn_ms": 3000, "playing_ms": 2000, "fog_ms": 1500, "bits": 8000000,
    "starts": 1, "skipping": 1, "played": 19, "skipped": 1,
    "delays": [[320, 19]], "waits": [[4096, 1]]})"_json);
  EXPECT_EQ(nlohmann::json(figures.totals).get<ViewerTotals>(), figures.totals);
}

TEST_F(ViewerMeterTest, StopsCountingASilentPlayer) {
  add_sample(10s);
  EXPECT_EQ(get_figures(60s).playing_count, 0);
  EXPECT_EQ(get_figures(61s).totals.playing_ms, 4000);
}

TEST_F(ViewerMeterTest, CountsNoStartForAnUnconfirmedAdmissionOrAMoveFromAnotherEdge) {
  update.session_age = 0s;
  add_sample(10s);
  EXPECT_EQ(get_figures(11s).playing_count, 0);
  update.session_age = 10min;
  add_sample(12s);
  EXPECT_EQ(get_figures(13s).playing_count, 1);
  EXPECT_EQ(get_figures(13s).totals.start_count, 0);
}

TEST_F(ViewerMeterTest, MovesAPlayerToItsStreamOnceTheCatalogNamesIt) {
  stream_name = "";
  add_sample(10s);
  stream_name = "main";
  add_sample(11s);
  EXPECT_EQ(get_figures(12s).playing_count, 1);
}

TEST_F(ViewerMeterTest, DatesAStallByTheNewestChunk) {
  status.latest_age = 3s;
  add_sample(10s);
  EXPECT_EQ(get_figures(11s).stalled_count, 1);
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
  EXPECT_EQ(get_figures(11s, ClientKind::tcp).playing_count, 1);
  EXPECT_EQ(get_figures(11s, ClientKind::browser).playing_count, 1);
  EXPECT_EQ(get_figures(11s, ClientKind::rehearsal).playing_count, 1);
}

TEST_F(ViewerMeterTest, LimitsTheCountsOfAModifiedPlayer) {
  update.skipped_count = UINT32_MAX;
  for (int index = 0; index < 100; ++index) add_sample(10s);
  EXPECT_EQ(get_figures(10s).totals.skipped_count, 1000);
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
