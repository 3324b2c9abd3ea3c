#include "apps/fleet/delivery_store.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace fogrelay::fleet {
namespace {

class DeliveryStoreTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory); }

  std::filesystem::path directory = testing::TempDir() + "deliveries-" + std::to_string(getpid());
};

TEST_F(DeliveryStoreTest, SumsTheDaysAndProcessesOfAPeriod) {
  DeliveryStore{directory}.add_bytes("2027-01-31", 1, "North", 100);
  DeliveryStore store{directory};
  store.add_bytes("2027-01-30", 1, "North", 20);
  store.add_bytes("2027-01-31", 1, "North", 3);
  store.add_bytes("2027-02-01", 2, "", 7);
  EXPECT_EQ(store.read_period("2027-01"), (DeliveryTotals{{{1, "North"}, 123}}));
  store.add_bytes("2027-02-02", 2, "", 1);
  EXPECT_EQ(store.read_period("2027-02"), (DeliveryTotals{{{2, ""}, 8}}));
  store.add_bytes("2027-01-31", 1, "North", 1000);  // The clock has stepped back.
  EXPECT_EQ(store.read_period("2027-01-31"), (DeliveryTotals{{{1, "North"}, 1103}}));
}

TEST_F(DeliveryStoreTest, SeparatesMatchesAlsoAcrossMidnight) {
  const Controls controls{.match_start_times = {{"derby", 0s}, {"v1.main", 23h}}};
  const std::string match = name_match(controls, "v1.main");
  EXPECT_EQ(match, "v1.main@1970-01-01T23:00:00Z");
  const std::string both_matches = "derby@1970-01-01T00:00:00Z," + match;  // As 0.3.0 wrote it.
  DeliveryStore store{directory};
  store.add_bytes("1970-01-01", 1, "North", 1);
  store.add_bytes("1970-01-01", 1, "North", 20, match);
  store.add_bytes("1970-01-02", 1, "North", 300, match);
  store.add_bytes("1970-01-02", 2, "North", 4000, both_matches);
  EXPECT_EQ(store.read_period("1970-01", match), (DeliveryTotals{{{1, "North"}, 320}}));
  EXPECT_EQ(store.read_period("1970-01-01"), (DeliveryTotals{{{1, "North"}, 21}}));
  EXPECT_EQ(store.sum_matches("1970-01"),
            (DeliveryTotals{{{0, ""}, 1}, {{0, match}, 320}, {{0, both_matches}, 4000}}));
}

TEST_F(DeliveryStoreTest, KeepsBytesUntilTheDirectoryIsWritable) {
  std::ofstream{directory} << "a file";
  DeliveryStore store{directory};
  store.add_bytes("2027-01-08", 1, "", 5);
  EXPECT_THROW(std::ignore = store.read_period("2027-01"), std::system_error);
  std::filesystem::remove(directory);
  EXPECT_EQ(store.read_period("2027-01"), (DeliveryTotals{{{1, ""}, 5}}));
}

TEST_F(DeliveryStoreTest, ConfirmsABatchOnlyOnceItIsStored) {
  std::ofstream{directory} << "a file";
  std::atomic<bool> is_confirmed = false;
  DeliveryStore store{directory};
  store.add_batch("2027-01-08", {{"", {{{1, ""}, 5}}}},
                  {[] { return nlohmann::json(7); }, [&] { is_confirmed = true; }});
  EXPECT_THROW(std::ignore = store.read_period("2027-01"), std::system_error);
  EXPECT_FALSE(is_confirmed);
  std::filesystem::remove(directory);
  EXPECT_EQ(store.read_period("2027-01"), (DeliveryTotals{{{1, ""}, 5}}));
  EXPECT_TRUE(is_confirmed);
}

TEST_F(DeliveryStoreTest, RecoversTheConfirmedBytesOfACrashBeforeTheirDayFile) {
  const std::filesystem::path crash_directory = directory / "crash";
  {
    DeliveryStore store{directory / "live"};
    for (const int state : {1, 2}) {
      const auto copy_disk = [&] {
        std::filesystem::remove_all(crash_directory);
        std::filesystem::copy(directory / "live", crash_directory);
      };
      store.add_batch("2027-01-08", {{"", {{{1, ""}, 5}}}},
                      {[state] { return nlohmann::json(state); }, copy_disk});
      std::ignore = store.read_period("2027-01");
    }
  }
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    DeliveryStore store{crash_directory};
    EXPECT_EQ(store.recover_checkpoint(), 2);
    EXPECT_EQ(store.read_period("2027-01"), (DeliveryTotals{{{1, ""}, 10}}));
  }
  // A file that the next site has restored is later than the checkpoint.
  const DeliveryTotals restored_totals{{{1, ""}, 30}};
  std::ofstream{list_day_files(crash_directory).at(0).path()} << format_totals(restored_totals);
  DeliveryStore store{crash_directory};
  EXPECT_EQ(store.recover_checkpoint(), 2);
  EXPECT_EQ(store.read_period("2027-01"), restored_totals);
}

TEST_F(DeliveryStoreTest, AddsToTheFilesOfRelease030) {
  std::filesystem::copy(FIXTURE_DIRECTORY "/release-0.3.0/scheduler-deliveries", directory);
  DeliveryStore store{directory};
  EXPECT_TRUE(store.recover_checkpoint().is_null());
  store.add_bytes("2027-01-09", 1, "", 2);
  EXPECT_EQ(store.read_period("2027-01"), (DeliveryTotals{{{1, ""}, 847'675}, {{2, ""}, 845'882}}));
}

TEST_F(DeliveryStoreTest, ReportsAFailedWriteAndStillReadsEarlierPeriods) {
  DeliveryStore store{directory};
  store.add_bytes("2026-12-31", 1, "", 3);
  ASSERT_EQ(store.read_period("2026-12").size(), 1);
  store.add_bytes("2027-01-08", 1, "", 5, "absent/directory");
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!store.has_write_failed() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(50ms);
  EXPECT_TRUE(store.has_write_failed());
  EXPECT_EQ(store.read_period("2026-12"), (DeliveryTotals{{{1, ""}, 3}}));
}

TEST_F(DeliveryStoreTest, ForeignEntriesNeitherCountAsDaysNorAreDeleted) {
  std::filesystem::create_directories(directory / "lost+found");
  std::ofstream{directory / "0-notes.txt"} << "text";
  for (std::size_t index = 1; index < retained_day_count; ++index) {
    std::ofstream{directory / (format_day(24h * index) + ".0.json")} << R"([[1,"",1]])";
  }
  DeliveryStore store{directory};
  store.add_bytes("2027-01-08", 1, "", 5);
  EXPECT_EQ(store.read_period("1970-01"), (DeliveryTotals{{{1, ""}, 30}}));
  EXPECT_TRUE(std::filesystem::exists(directory / "0-notes.txt"));
}

TEST_F(DeliveryStoreTest, NamesADamagedFileAndRejectsAnInvalidPeriod) {
  std::filesystem::create_directory(directory);
  std::ofstream{directory / "2027-01-08.0.json"} << "[[1,";
  DeliveryStore store{directory};
  EXPECT_THAT([&] { return store.read_period("2027-01"); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::HasSubstr("2027-01-08.0.json is damaged")));
  EXPECT_TRUE(store.read_period("2027-01-09").empty());
  for (const char* period :
       {"", "2027", "2027-1", "2027-13", "2027-02-30", "2027-01-08x", "../a-01"}) {
    EXPECT_THROW(validate_period(period), std::invalid_argument) << period;
  }
}

TEST_F(DeliveryStoreTest, DeletesOnlyTheDaysBeyondTheRetention) {
  std::filesystem::create_directory(directory);
  for (std::size_t index = 0; index < retained_day_count; ++index) {
    std::ofstream{directory / (format_day(24h * index) + ".0.json")} << R"([[1,"",1]])";
  }
  DeliveryStore store{directory};
  store.add_bytes("2027-01-08", 1, "", 5);
  EXPECT_EQ(store.read_period("1970-01"), (DeliveryTotals{{{1, ""}, 30}}));
}

}  // namespace
}  // namespace fogrelay::fleet
