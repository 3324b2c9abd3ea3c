#include <gmock/gmock.h>

#include <numeric>

#include "base/stripes.h"
#include "policy/supply_model.h"

namespace fogrelay::inline policy {
namespace {

using testing::ElementsAre;
using testing::Gt;

constexpr std::array<double, 3> rates_kbps{4000, 2400, 1200};

// It carries about 3,630 viewers at the highest rate.
Supply make_supply(double viewer_count, std::uint32_t expected_count) {
  return {.bitrate_kbps = 4000,
          .edge_gbps = 1.6,
          .fog_count = 400,
          .fog_uplink_mbps = 36,
          .peak_ratio = 1,
          .viewer_count = viewer_count,
          .lower_rates_kbps = {rates_kbps.begin() + 1, rates_kbps.end()},
          .settings = {.expected_viewers = expected_count}};
}

TEST(AudienceModelTest, WithoutAForecastOrAShortageEveryViewerGetsTheHighestRate) {
  const Supply supply = make_supply(4000, 0);
  EXPECT_THAT(predict_rendition_mix(supply),
              ElementsAre(predict_audience(supply).capacity_count, 0, 0));
  EXPECT_THAT(predict_rendition_mix(make_supply(3000, 9000)), ElementsAre(3000, 0, 0));
}

TEST(AudienceModelTest, ARightForecastFillsTheSupplyWithTwoAdjacentRenditions) {
  EXPECT_THAT(predict_rendition_mix(make_supply(4000, 4000)), ElementsAre(Gt(0), Gt(0), 0));
  const Supply supply = make_supply(8000, 8000);
  const std::vector<std::uint64_t> mix = predict_rendition_mix(supply);
  EXPECT_THAT(mix, ElementsAre(0, Gt(0), 8000 - mix[1]));
  const double capacity_kbps = 4000 * static_cast<double>(predict_audience(supply).capacity_count);
  EXPECT_NEAR(std::inner_product(mix.begin(), mix.end(), rates_kbps.begin(), 0.0) / capacity_kbps,
              0.99, 0.011);
}

TEST(AudienceModelTest, EachRenditionInUseCostsAFeedToEveryFogNode) {
  // The same upload, in four times as many nodes, whose feeds take a fifth of the edges.
  Supply supply = make_supply(4000, 4000);
  supply.fog_count = 1600;
  supply.fog_uplink_mbps = 9;
  const std::vector<std::uint64_t> mix = predict_rendition_mix(supply);
  const double ratio = get_planned_cost(supply, 2400).rate / get_planned_cost(supply, 4000).rate;
  const double feed_stream_count = ratio * supply.fog_count / data_stripe_count;
  EXPECT_NEAR(static_cast<double>(mix[0]) + ratio * static_cast<double>(mix[1]),
              static_cast<double>(predict_audience(supply).capacity_count) - feed_stream_count, 3);
}

TEST(AudienceModelTest, RaisesLeaveEachEdgeRoomForAJoinAtTheLowestRendition) {
  Supply supply = make_supply(3800, 5000);
  const auto single_edge_count = static_cast<double>(predict_rendition_mix(supply).front());
  supply.site_count = 10;
  // Nine more edges each leave half a raise unused too. A raise takes 0.4 streams.
  EXPECT_NEAR(predict_rendition_mix(supply).front(), single_edge_count - 9 * (0.2 + 0.3) / 0.4, 3);
}

TEST(AudienceModelTest, NobodyWaitsWhileALowerRenditionWouldCarryAll) {
  Supply edge_bound_supply = make_supply(4000, 4000);
  edge_bound_supply.viewer_classes = {{.share = 0.97}, {0.03, ViewerPath::edge_only}};
  edge_bound_supply.edge_gbps = 1.2;
  for (const Supply& supply : {edge_bound_supply, make_supply(7000, 2000)}) {
    const std::vector<std::uint64_t> mix = predict_rendition_mix(supply);
    EXPECT_EQ(std::reduce(mix.begin(), mix.end()), supply.viewer_count);
  }
}

TEST(AudienceModelTest, EdgeOnlyViewersAreAdmittedLowerInsteadOfMakingOthersWait) {
  for (const double scale : {1, 3000}) {
    Supply supply = make_supply(4000 * scale, static_cast<std::uint32_t>(4000 * scale));
    supply.edge_gbps *= scale;
    supply.fog_count *= scale;
    supply.viewer_classes = {{.share = 0.95}, {0.05, ViewerPath::edge_only}};
    const std::vector<std::uint64_t> mix = predict_rendition_mix(supply);
    EXPECT_EQ(std::reduce(mix.begin(), mix.end()), supply.viewer_count) << scale;
  }
}

TEST(AudienceModelTest, FindsAForecastThatCarriesAllOnlyIfTheLadderSuffices) {
  Supply supply = make_supply(11'000, 3000);
  const auto count_carried = [&] {
    const std::vector<std::uint64_t> mix = predict_rendition_mix(supply);
    return std::reduce(mix.begin(), mix.end());
  };
  EXPECT_LT(count_carried(), 11'000);
  supply.settings.expected_viewers = find_sufficient_forecast(supply).value_or(0);
  EXPECT_EQ(count_carried(), 11'000);
  EXPECT_EQ(find_sufficient_forecast(make_supply(13'000, 3000)), std::nullopt);
}

TEST(AudienceModelTest, ASurgeIsAdmittedLowerAndSoLeavesRoomBeyondTheForecast) {
  Supply supply = make_supply(11'000, 3000);
  const std::uint64_t lowest_count = predict_rendition_mix(supply).back();
  supply.join_duration = 5s;
  EXPECT_GT(predict_rendition_mix(supply).back(), lowest_count + 1000);
}

TEST(AudienceModelTest, ALadderIsPlannedWithTheOverheadOfItsSwitchPoints) {
  Supply supply = make_supply(4000, 0);
  const std::uint64_t ladder_count = predict_audience(supply).capacity_count;
  supply.lower_rates_kbps.clear();
  EXPECT_LT(ladder_count, predict_audience(supply).capacity_count);
}

}  // namespace
}  // namespace fogrelay::inline policy
