#include "apps/admin/audit_log.h"

#include <gmock/gmock.h>

#include <fstream>

namespace fogrelay::admin {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class AuditLogTest : public testing::Test {
 protected:
  void SetUp() override { fs::create_directories(directory); }
  void TearDown() override { fs::remove_all(directory); }

  [[nodiscard]] std::multiset<std::string> read_actions() const {
    std::multiset<std::string> actions;
    for (std::size_t page_index = 0;; ++page_index) {
      const AuditPage page = audit_log.read_page(page_index);
      for (const nlohmann::json& entry : page.entries)
        actions.insert(entry["action"].get<std::string>());
      if (!page.has_older_entries) return actions;
    }
  }

  const fs::path directory =
      fs::temp_directory_path() / ("fogrelay-audit-test-" + std::to_string(getpid()));
  const fs::path path = directory / "audit.jsonl";
  const AuditLog audit_log{directory, {Role::origin, 0}};
};

TEST_F(AuditLogTest, EntryAfterAPartialLineIsReadable) {
  std::ofstream{path} << R"({"time":"2027-01-08T20:1)";
  audit_log.add_entry({.action = "set-rate"});
  EXPECT_THAT(read_actions(), ElementsAre("set-rate"));
}

TEST_F(AuditLogTest, EntryThatCouldNotBeWrittenIsReturnedAndWrittenLater) {
  fs::create_directory(path);
  audit_log.add_entry({.action = "set-rate"});
  EXPECT_FALSE(audit_log.write_pending_entries());
  fs::remove(path);
  EXPECT_THAT(read_actions(), ElementsAre("set-rate"));
  EXPECT_TRUE(audit_log.write_pending_entries());
  EXPECT_THAT(read_actions(), ElementsAre("set-rate"));
  EXPECT_TRUE(fs::exists(path));
}

TEST_F(AuditLogTest, PagesHaveEachEntryOfAllFilesOnce) {
  std::multiset<std::string> expected;
  for (std::size_t index = 0; index < 12; ++index) {
    if (index == 5) fs::rename(path, directory / "audit.1.jsonl");
    audit_log.add_entry({.action = *expected.insert(std::to_string(index)),
                         .result = std::string(index % 4 * audit_page_size * 2 / 5, 'x')});
  }
  EXPECT_EQ(read_actions(), expected);
}

TEST(AuditEntryTest, DescribesAnyObjectAndTheActionsOwnArgument) {
  const AuditEntry entry = describe_request(
      R"({"action": "revoke-nodes", "ids": [7], "fraction": 0.0, "request_id": 1, "version": 5})");
  EXPECT_EQ(entry.action, "revoke-nodes");
  EXPECT_EQ(entry.arguments.dump(), R"({"ids":[7]})");
  EXPECT_EQ(entry.request_id, "1");
  EXPECT_EQ(entry.version, 5);
  EXPECT_EQ(describe_request(R"({"action": "set-rollout", "fraction": 0.0})").arguments.dump(),
            R"({"fraction":0.0})");
  EXPECT_EQ(describe_request("[1]").action, "(malformed)");
}

}  // namespace
}  // namespace fogrelay::admin
