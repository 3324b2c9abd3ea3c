#include "testing/checker/record.h"

#include <gtest/gtest.h>

namespace fogrelay::checker {
namespace {

TEST(RecordTest, SessionThatEndsAtItsJoinPrecedesTheNextProcess) {
  Record record;
  record.sessions = {
      {.join_time = 5s, .end_time = 9s},
      {.join_time = 5s, .end_time = 5s, .previous_end_cause = SessionEnd::account_change},
      {.join_time = 0s, .end_time = 5s, .end_cause = SessionEnd::account_change}};
  sort_record(record);
  EXPECT_EQ(record.sessions[1].previous_end_cause, SessionEnd::account_change);
  EXPECT_EQ(record.sessions[2].end_time, 9s);
}

}  // namespace
}  // namespace fogrelay::checker
