#include "apps/fleet/delivery_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "apps/fleet/delivery_export.h"
#include "apps/fleet/match_names.h"
#include "drivers/posix/text_file.h"
#include "wire/receipts.h"

namespace fogrelay::fleet {
namespace {

// Throws std::runtime_error if the export has a gap.
DeliveryTotals read_period(DeliveryStore& store, const std::string& period,
                           const std::optional<std::string>& match = {}, bool is_by_match = false) {
  CopyStore copies{store.get_directory()};
  std::map<std::string, std::string> query{{"period", period}};
  if (match) query["match"] = *match;
  DeliveryExport files;
  files.add_answer(0, answer_delivery_query(store, copies, query, is_by_match));
  if (!files.list_gaps().empty()) throw std::runtime_error(files.list_gaps().front());
  return files.sum_files({});
}

class DeliveryStoreTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory); }

  std::filesystem::path directory = testing::TempDir() + "deliveries-" + std::to_string(getpid());
};

TEST_F(DeliveryStoreTest, SumsTheDaysAndProcessesOfAPeriod) {
  DeliveryStore{{directory}}.add_bytes("2027-01-31", 1, "North", 100);
  DeliveryStore store{{directory}};
  store.add_bytes("2027-01-30", 1, "North", 20);
  store.add_bytes("2027-01-31", 1, "North", 3);
  store.add_bytes("2027-02-01", 2, "", 7);
  EXPECT_EQ(read_period(store, "2027-01"), (DeliveryTotals{{{1, "North"}, 123}}));
  store.add_bytes("2027-02-02", 2, "", 1);
  EXPECT_EQ(read_period(store, "2027-02"), (DeliveryTotals{{{2, ""}, 8}}));
  store.add_bytes("2027-01-31", 1, "North", 1000);  // The clock has stepped back.
  EXPECT_EQ(read_period(store, "2027-01-31"), (DeliveryTotals{{{1, "North"}, 1103}}));
}

TEST_F(DeliveryStoreTest, SeparatesMatchesAlsoAcrossMidnight) {
  const Controls controls{.match_start_times = {{"derby", 0s}, {"v1.main", 23h}}};
  const std::string match = name_match(controls, "v1.main");
  EXPECT_EQ(match, "v1.main@1970-01-01T23:00:00Z");
  const std::string both_matches = "derby@1970-01-01T00:00:00Z," + match;  // As 0.3.0 wrote it.
  DeliveryStore store{{directory}};
  store.add_bytes("1970-01-01", 1, "North", 1);
  store.add_bytes("1970-01-01", 1, "North", 20, match);
  store.add_bytes("1970-01-02", 1, "North", 300, match);
  store.add_bytes("1970-01-02", 2, "North", 4000, both_matches);
  EXPECT_EQ(read_period(store, "1970-01", match), (DeliveryTotals{{{1, "North"}, 320}}));
  EXPECT_EQ(read_period(store, "1970-01-01"), (DeliveryTotals{{{1, "North"}, 21}}));
  EXPECT_EQ(read_period(store, "1970-01", {}, /*is_by_match=*/true),
            (DeliveryTotals{{{0, ""}, 1}, {{0, match}, 320}, {{0, both_matches}, 4000}}));
}

TEST_F(DeliveryStoreTest, KeepsBytesUntilTheDirectoryIsWritable) {
  std::ofstream{directory} << "a file";
  DeliveryStore store{{directory}};
  store.add_bytes("2027-01-08", 1, "", 5);
  EXPECT_THROW(std::ignore = read_period(store, "2027-01"), std::system_error);
  std::filesystem::remove(directory);
  EXPECT_EQ(read_period(store, "2027-01"), (DeliveryTotals{{{1, ""}, 5}}));
}

TEST_F(DeliveryStoreTest, ConfirmsABatchOnlyOnceItIsStored) {
  std::ofstream{directory} << "a file";
  std::atomic<bool> is_confirmed = false;
  DeliveryStore store{{directory}};
  store.add_batch("2027-01-08", {{"", {{{1, ""}, 5}}}},
                  {[] {
                     return nlohmann::json{{"count", 7}};
                   },
                   [&] { is_confirmed = true; }});
  EXPECT_THROW(std::ignore = read_period(store, "2027-01"), std::system_error);
  EXPECT_FALSE(is_confirmed);
  std::filesystem::remove(directory);
  EXPECT_EQ(read_period(store, "2027-01"), (DeliveryTotals{{{1, ""}, 5}}));
  EXPECT_TRUE(is_confirmed);
}

TEST_F(DeliveryStoreTest, RecoversTheConfirmedBytesOfACrashBeforeTheirDayFile) {
  const std::filesystem::path crash_directory = directory / "crash";
  {
    DeliveryStore store{{directory / "live"}};
    for (const int state : {1, 2}) {
      const auto copy_disk = [&] {
        std::filesystem::remove_all(crash_directory);
        std::filesystem::copy(directory / "live", crash_directory);
      };
      store.add_batch("2027-01-08", {{"", {{{1, ""}, 5}}}},
                      {[state] {
                         return nlohmann::json{{"count", state}};
                       },
                       copy_disk});
      std::ignore = read_period(store, "2027-01");
    }
  }
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    DeliveryStore store{{crash_directory}};
    EXPECT_EQ(store.get_recovered_state().at("count"), 2);
    EXPECT_EQ(read_period(store, "2027-01"), (DeliveryTotals{{{1, ""}, 10}}));
  }
  // A file that the next site has restored is later than the checkpoint.
  const DeliveryTotals restored_totals{{{1, ""}, 30}};
  std::ofstream{list_day_files(crash_directory).at(0).path()} << format_totals(restored_totals);
  DeliveryStore store{{crash_directory}};
  EXPECT_EQ(store.get_recovered_state().at("count"), 2);
  EXPECT_EQ(read_period(store, "2027-01"), restored_totals);
}

TEST_F(DeliveryStoreTest, AddsToTheFilesOfRelease030) {
  std::filesystem::copy(FIXTURE_DIRECTORY "/release-0.3.0/scheduler-deliveries", directory);
  DeliveryStore store{{directory}};
  EXPECT_TRUE(store.get_recovered_state().is_null());
  store.add_bytes("2027-01-09", 1, "", 2);
  EXPECT_EQ(read_period(store, "2027-01"),
            (DeliveryTotals{{{1, ""}, 847'675}, {{2, ""}, 845'882}}));
}

// Its checkpoint also has the content of the day file.
TEST_F(DeliveryStoreTest, OpensTheFilesOfRelease040AndGivesThemAChecksum) {
  const std::filesystem::path fixture = FIXTURE_DIRECTORY "/release-0.4.0/scheduler-deliveries";
  DeliveryTotals expected_totals;
  for (const auto& entry : list_day_files(fixture))
    add_totals(expected_totals, nlohmann::json::parse(std::ifstream{entry.path()}));
  ASSERT_FALSE(expected_totals.empty());
  for (const bool has_day_files : {true, false}) {
    std::filesystem::remove_all(directory);
    std::filesystem::copy(fixture, directory);
    for (const auto& entry : list_day_files(directory)) {
      if (!has_day_files) std::filesystem::remove(entry.path());
    }
    DeliveryStore store{{directory, 3}};
    EXPECT_FALSE(store.get_recovered_state().at("serials").empty());
    EXPECT_EQ(read_period(store, "2027-01"), expected_totals);
    store.read_files("2027-01", [](const std::string&, const DayFile* file) {
      EXPECT_THAT(file->site_ids, testing::ElementsAre(3));
    });
  }
}

TEST_F(DeliveryStoreTest, NoFlippedBitChangesAFigure) {
  DeliveryStore{{directory}}.add_bytes("2027-01-08", 12, "North", 3456);
  const auto entry = list_day_files(directory).at(0);
  const std::string content = posix::read_text_file(entry.path(), max_day_file_size);
  const nlohmann::json expected_rows = nlohmann::json::parse(content);
  for (std::size_t bit = 0; bit < 8 * content.size(); ++bit) {
    std::string damaged = content;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    std::ofstream{entry.path()} << damaged;
    if (const auto file = DeliveryDirectory{directory}.read_file(entry.path().filename())) {
      EXPECT_EQ(format_day_file(*file), expected_rows) << damaged;
    }
  }
}

TEST_F(DeliveryStoreTest, DeletedFileDoesNotReturnFromTheCheckpoint) {
  DeliveryStore{{directory}}.add_batch("2027-01-08", {{"", {{{1, ""}, 5}}}},
                                       {[] { return nlohmann::json::object(); }});
  std::filesystem::remove(list_day_files(directory).at(0).path());
  DeliveryStore store{{directory}};
  EXPECT_TRUE(read_period(store, "2027-01").empty());
}

TEST_F(DeliveryStoreTest, IgnoresTheCheckpointOfAnotherSite) {
  DeliveryStore{{directory, 1}}.add_batch("2027-01-08", {},
                                          {[] { return nlohmann::json::object(); }});
  EXPECT_FALSE(DeliveryStore({directory, 1}).get_recovered_state().is_null());
  EXPECT_TRUE(DeliveryStore({directory, 2}).get_recovered_state().is_null());
}

TEST(DeliveryExportTest, NeedsNoSecondQueryForAFileThatGrowsBetweenTwoAnswers) {
  DeliveryExport files;
  files.add_answer(0, nlohmann::json::parse(R"({"totals": [[1, "", 5]],
      "files": [{"path": "2027-01-08.0.json", "sites": [0], "version": [5, "open", 1]}]})"));
  files.add_answer(1, nlohmann::json::parse(R"({"totals": [],
      "files": [{"path": "copies/0/2027-01-08.0.json", "sites": [0], "version": [6, "open", 2]}]})"));
  EXPECT_EQ(files.sum_files({}), (DeliveryTotals{{{1, ""}, 5}}));
}

TEST(MatchNamesTest, KeepsEveryCurrentMatchAndThePreviousOneAmongManyStreams) {
  Controls controls;
  MatchNames names;
  for (int index = 0; index < 300; ++index) {
    const std::string stream_name = fmt::format("stream-{}", index);
    controls.matches.set_serial(stream_name, 2);
    controls.match_start_times[stream_name] = 0s;
  }
  names.update_names(controls);
  const Controls previous_controls = controls;
  controls.matches.set_serial("stream-0", 4);
  controls.match_start_times["stream-0"] = 1h;
  names.update_names(controls);
  for (const Controls& expected : {previous_controls, controls}) {
    for (const auto& [stream_name, match] : expected.matches.list_matches())
      EXPECT_EQ(names.get_name(compute_match_tag(match)), name_match(expected, stream_name));
  }
}

TEST_F(DeliveryStoreTest, ReportsAFailedWriteAndStillReadsEarlierPeriods) {
  DeliveryStore store{{directory}};
  store.add_bytes("2026-12-31", 1, "", 3);
  ASSERT_EQ(read_period(store, "2026-12").size(), 1);
  store.add_bytes("2027-01-08", 1, "", 5, "absent/directory");
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!store.has_write_failed() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(50ms);
  EXPECT_TRUE(store.has_write_failed());
  EXPECT_EQ(read_period(store, "2026-12"), (DeliveryTotals{{{1, ""}, 3}}));
}

TEST_F(DeliveryStoreTest, ForeignEntriesNeitherCountAsDaysNorAreDeleted) {
  std::filesystem::create_directories(directory / "lost+found");
  std::ofstream{directory / "0-notes.txt"} << "text";
  for (std::size_t index = 1; index < retained_day_count; ++index) {
    std::ofstream{directory / (format_day(24h * index) + ".0.json")} << R"([[1,"",1]])";
  }
  DeliveryStore store{{directory}};
  store.add_bytes("2027-01-08", 1, "", 5);
  EXPECT_EQ(read_period(store, "1970-01"), (DeliveryTotals{{{1, ""}, 30}}));
  EXPECT_TRUE(std::filesystem::exists(directory / "0-notes.txt"));
}

TEST_F(DeliveryStoreTest, NamesADamagedFileAndRejectsAnInvalidPeriod) {
  std::filesystem::create_directory(directory);
  std::ofstream{directory / "2027-01-08.0.json"} << "[[1,";
  DeliveryStore store{{directory}};
  EXPECT_THAT([&] { return read_period(store, "2027-01"); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::HasSubstr("2027-01-08.0.json at site 0 is damaged")));
  EXPECT_TRUE(read_period(store, "2027-01-09").empty());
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
  DeliveryStore store{{directory}};
  store.add_bytes("2027-01-08", 1, "", 5);
  EXPECT_EQ(read_period(store, "1970-01"), (DeliveryTotals{{{1, ""}, 30}}));
}

}  // namespace
}  // namespace fogrelay::fleet
