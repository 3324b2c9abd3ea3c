#include "roles/fog/spare_upload.h"

#include <gtest/gtest.h>

namespace fogrelay::fog {
namespace {

constexpr double upload_rate = 1e6;

struct SpareUploadTest : testing::Test {
  // The stream has `load_ratio` of its planning rate.
  void run_stream(Duration duration, double planned_rate, double load_ratio) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 100ms) {
      spare.set_planned_rate(now, planned_rate);
      spare.add_load(static_cast<std::size_t>(planned_rate * load_ratio / 10));
    }
  }

  SpareUpload spare;
  TimePoint now{100s};
};

TEST_F(SpareUploadTest, FullNodeHasNoneAtThePlanningRate) {
  run_stream(20s, upload_rate, 1);
  EXPECT_NEAR(spare.get_rate(upload_rate), 0, 1);
  EXPECT_FALSE(spare.is_below_plan());
}

TEST_F(SpareUploadTest, FullNodeUsesHalfOfItsIdleTimeUpTo4Percent) {
  run_stream(20s, upload_rate, 0.96);
  EXPECT_NEAR(spare.get_rate(upload_rate), 0.02 * upload_rate, 100);
  run_stream(20s, upload_rate, 0.5);
  EXPECT_NEAR(spare.get_rate(upload_rate), 0.04 * upload_rate, 100);
  EXPECT_TRUE(spare.is_below_plan());
}

TEST_F(SpareUploadTest, NewSubscriptionsTakeTheFreeSlotsAtOnce) {
  run_stream(20s, upload_rate / 2, 1);
  EXPECT_NEAR(spare.get_rate(upload_rate), upload_rate / 2, 1);
  run_stream(100ms, upload_rate, 1);
  EXPECT_NEAR(spare.get_rate(upload_rate), 0, 1);
}

}  // namespace
}  // namespace fogrelay::fog
