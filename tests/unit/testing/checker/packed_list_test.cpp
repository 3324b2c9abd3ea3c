#include "testing/checker/packed_list.h"

#include <gtest/gtest.h>

#include "testing/checker/record.h"

namespace fogrelay::checker {
namespace {

TEST(PackedListTest, RestoresExtremeValuesAndRejectsATruncatedList) {
  const std::vector<ServicePeriod> periods{
      {3, UINT32_MAX, -8s, never, true, never}, {3, 0, 5s, 6s, false, -never}, {}};
  auto list = PackedList<ServicePeriod>::pack_elements(periods);
  EXPECT_EQ(list.unpack_elements(), periods);
  list.bytes.pop_back();
  EXPECT_THROW((void)list.unpack_elements(), std::invalid_argument);
}

TEST(PackedListTest, ARepeatedFieldTakesOneByte) {
  const std::vector<ServicePeriod> periods(100, {3, 1'000'000, 50s, 60s, true, never});
  EXPECT_EQ(PackedList<ServicePeriod>::pack_elements(periods).bytes.size() -
                PackedList<ServicePeriod>::pack_elements({periods.data(), 1}).bytes.size(),
            99 * 6);
}

}  // namespace
}  // namespace fogrelay::checker
