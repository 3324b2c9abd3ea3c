#include "apps/fleet/delivery_export.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace fogrelay::fleet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

TEST(DeliveryExportTest, NamesARemovedSiteOnlyIfItsCopyHasLeftWithIt) {
  constexpr std::int64_t time_s = 40 * 86'400;  // In February 1970.
  DeliveryExport files{{7}};
  for (const std::uint32_t site_id : {0, 3, 9})
    files.add_answer(site_id, {{"files", nlohmann::json::array()}, {"totals", format_totals({})}});
  EXPECT_THAT(files.list_lost_sites({{1, time_s}, {2, time_s + 30}}, "1970-02"),
              ElementsAre(StartsWith("site 1 was removed together with site 2")));
  EXPECT_THAT(files.list_lost_sites({{1, time_s}, {2, time_s}}, "1970-03"), IsEmpty());
  EXPECT_THAT(files.list_lost_sites({{1, time_s}, {2, time_s + 300}}, "1970-02"), IsEmpty());
  EXPECT_THAT(files.list_lost_sites({{1, time_s + 30}, {2, time_s}}, "1970-02"), IsEmpty());
  EXPECT_THAT(files.list_lost_sites({{1, time_s}, {10, time_s}}, "1970-02"), IsEmpty());
  EXPECT_THAT(files.list_lost_sites({{7, time_s}, {8, time_s}}, "1970-02"), IsEmpty());
}

}  // namespace
}  // namespace fogrelay::fleet
