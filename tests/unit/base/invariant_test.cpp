#include "base/invariant.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <vector>

#include "base/warning_log.h"

namespace fogrelay {
namespace {

TEST(InvariantTest, AbortsInTests) {
  check_invariant(true, "holds");
  EXPECT_DEATH(check_invariant(false, "grants fit"), "invariant violated: grants fit");
}

TEST(InvariantTest, IsCountedAndLoggedInProduction) {
  static std::vector<std::string> messages;
  warning_handler = [](const std::string& message) { messages.push_back(message); };
  unsetenv(abort_on_invariant_variable);
  for (int index = 0; index < 5; ++index) check_invariant(false, "grants fit");
  setenv(abort_on_invariant_variable, "1", 1);
  warning_handler = nullptr;

  EXPECT_EQ(get_invariant_failure_count(), 5U);
  EXPECT_THAT(messages, testing::ElementsAre("invariant violated: grants fit (failure 1)",
                                             "invariant violated: grants fit (failure 2)",
                                             "invariant violated: grants fit (failure 4)"));
}

}  // namespace
}  // namespace fogrelay
