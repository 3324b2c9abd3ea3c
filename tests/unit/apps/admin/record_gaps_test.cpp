#include "apps/admin/record_gaps.h"

#include <gmock/gmock.h>

namespace fogrelay::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Two sites that have run since the time 1000, with viewers since 2000.
class RecordGapsTest : public testing::Test {
 protected:
  RecordGapsTest() {
    for (const std::uint32_t id : {0, 1}) {
      ServerStatus status{.name = {Role::edge, id}};
      status.record_coverage = {1000 + 20 * id, 86'400, 2000};
      replies.push_back({{status.name}, status});
    }
  }
  RecordCoverage& get_coverage(std::size_t id) {
    return replies.at(id).status.value().record_coverage.value();
  }
  [[nodiscard]] std::vector<std::string> list_gaps(std::int64_t start_time_s) const {
    std::vector<std::string> texts;
    for (const RecordGap& gap : find_record_gaps(replies, {start_time_s, 9000}, 9000))
      texts.push_back(gap.text);
    return texts;
  }

  std::vector<ServerReply> replies;
};

TEST_F(RecordGapsTest, TheTimeBeforeTheClustersStartIsNoGap) {
  EXPECT_THAT(list_gaps(0), IsEmpty());
}

TEST_F(RecordGapsTest, ALostDiskIsAGapAndANewSiteIsNone) {
  get_coverage(1) = {5000, 86'400};
  EXPECT_THAT(list_gaps(4000), ElementsAre(HasSubstr("site 1 has no records before")));
  EXPECT_THAT(list_gaps(5000), IsEmpty());
  get_coverage(0).added_site_times_s[1] = 5010;
  EXPECT_THAT(list_gaps(4000), IsEmpty());
}

TEST_F(RecordGapsTest, ALateFirstStartIsNoGapIfEveryOriginHasWitnessedIt) {
  get_coverage(1) = {5000, 86'400};
  const auto list_gaps_with = [&](const std::optional<EdgeStarts>& starts) {
    replies.resize(2);
    for (const std::uint32_t id : {0, 1}) {
      ServerStatus status{.name = {Role::origin, id}};
      status.edge_starts = id == 0 ? EdgeStarts{990, {{1, 5000}}} : starts;
      replies.push_back({{status.name}, status});
    }
    return list_gaps(0);
  };
  EXPECT_THAT(list_gaps_with(EdgeStarts{990, {{1, 5000}}}), IsEmpty());
  EXPECT_EQ(list_gaps_with(EdgeStarts{990, {{1, 1020}}}).size(), 1);   // An earlier disk.
  EXPECT_EQ(list_gaps_with(EdgeStarts{4000, {{1, 5000}}}).size(), 1);  // A new origin.
  EXPECT_EQ(list_gaps_with(std::nullopt).size(), 1);
}

TEST_F(RecordGapsTest, ASiteThatWasRemovedInThePeriodIsAGapUnlessItsEdgeIsAsked) {
  get_coverage(0).removed_site_times_s = {{1, 5000}, {7, 5000}};
  get_coverage(1).removed_site_times_s = {{7, 8000}};
  EXPECT_THAT(list_gaps(4000), ElementsAre(HasSubstr("site 7 was removed")));
  EXPECT_THAT(list_gaps(6000), IsEmpty());
}

TEST_F(RecordGapsTest, NamesAPowerLossAndExpiredRecords) {
  get_coverage(0).power_loss_times_s = {5000};
  get_coverage(1).retention_s = 3600;
  EXPECT_THAT(list_gaps(4000), ElementsAre(HasSubstr("machine failed"), HasSubstr("only 1 hours")));
  EXPECT_THAT(list_gaps(6000), IsEmpty());
}

}  // namespace
}  // namespace fogrelay::admin
