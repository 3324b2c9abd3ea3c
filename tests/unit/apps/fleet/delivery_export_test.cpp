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

TEST(DeliveryExportTest, NamesARemovedSiteWhoseCopyWasIncompleteInThePeriod) {
  constexpr std::int64_t day_s = 86'400;
  constexpr std::int64_t time_s = 40 * day_s + 100;  // On 1970-02-10.
  const auto list_gaps = [&](std::int64_t start_time_s,
                             const std::map<std::uint32_t, std::int64_t>& copy_times_s,
                             const std::string& period) {
    DeliveryExport files;
    files.add_answer(2,
                     {{"files", nlohmann::json::array()},
                      {"totals", format_totals({})},
                      {"copy_times", {{"start_time_s", start_time_s}, {"times_s", copy_times_s}}}});
    return files.list_lost_sites({{1, time_s}}, period);
  };
  const auto is_named = ElementsAre(StartsWith("site 1 was removed while site 2 had no confirmed"));
  EXPECT_THAT(list_gaps(1, {{1, time_s - 1}}, "1970-02"), IsEmpty());
  EXPECT_THAT(list_gaps(1, {{1, time_s - 30}}, "1970-02"), is_named);
  EXPECT_THAT(list_gaps(1, {{1, time_s - day_s}}, "1970-02-09"), is_named);
  EXPECT_THAT(list_gaps(1, {{1, time_s - day_s}}, "1970-02-08"), IsEmpty());
  EXPECT_THAT(list_gaps(1, {{1, time_s - day_s}}, "1970-02-11"), IsEmpty());
  EXPECT_THAT(list_gaps(1, {}, "1970-01"), is_named);
  EXPECT_THAT(list_gaps(time_s + 60, {}, "1970-01"), IsEmpty());
}

TEST(DeliveryExportTest, NamesALostDiskOnlyIfNoServerHasItsHistory) {
  constexpr std::int64_t time_s = 40 * 86'400;  // On 1970-02-10.
  const auto list_gaps = [&](std::int64_t copy_time_s, const std::string& period) {
    DeliveryExport files;
    for (const auto& [site_id, held_time_s] : SiteTimes{{1, time_s}, {2, copy_time_s}}) {
      files.add_answer(site_id, {{"files", nlohmann::json::array()},
                                 {"totals", format_totals({})},
                                 {"history_times_s", SiteTimes{{1, held_time_s}}}});
    }
    return files.list_lost_disks({{1, 100}, {3, 100}}, period);
  };
  EXPECT_THAT(list_gaps(100, "1970-02"), IsEmpty());
  EXPECT_THAT(list_gaps(time_s, "1970-02"), ElementsAre(StartsWith("site 1 has lost its files")));
  EXPECT_THAT(list_gaps(time_s, "1970-02-11"), IsEmpty());
}

}  // namespace
}  // namespace fogrelay::fleet
