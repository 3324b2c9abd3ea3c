#include "apps/sessions/session_store.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "apps/sessions/viewer_log.h"

namespace fogrelay::sessions {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr Minute first_minute = 30'000'000;  // 2027-01-15 08:00 UTC.
constexpr Duration start_time = first_minute * 1min;

class SessionStoreTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(directory); }

  void record_update(Duration offset, std::uint64_t viewer_id, PlayerUpdate update = {},
                     const EdgeStatus& status = {.is_admitted = true}) {
    update.is_home = true;
    PlaybackTotals& totals = totals_by_viewer[viewer_id];
    update.totals = totals = {totals.played_count + update.played_count,
                              totals.skipped_count + update.skipped_count,
                              totals.refused_count + update.refused_count};
    store->record_sample(start_time + offset,
                         {viewer_id, Transport::udp, Bitrate::from_mbps(4), update, status});
  }
  nlohmann::json find_records(std::uint64_t viewer_id) {
    return store->find_records(viewer_id, first_minute, first_minute + max_query_minute_count - 1);
  }
  void record_full_site(Minute minute_count) {
    for (Minute index = 0; index < minute_count; ++index) {
      for (std::uint64_t id = 0; id < 40'000; ++id) record_update(index * 1min, mix_bits(id));
      store->write_records(start_time + (index + 1) * 1min);
    }
  }
  [[nodiscard]] std::uintmax_t get_stored_size() const {
    std::uintmax_t size = 0;
    for (const auto& entry : fs::directory_iterator{directory}) size += entry.file_size();
    return size;
  }

  std::unordered_map<std::uint64_t, PlaybackTotals> totals_by_viewer;
  const fs::path directory =
      fs::temp_directory_path() / ("fogrelay-sessions-test-" + std::to_string(getpid()));
  std::optional<SessionStore> store{std::in_place, directory, StoreLimits{}};
};

TEST_F(SessionStoreTest, ASessionThatBeganInTheRangeHasTheCountsOfItsLostFirstRecord) {
  record_update(50s, 1,
                {.played_count = 60, .skipped_count = 16, .report = {{.session_age_s = 10}}});
  store.emplace(directory, StoreLimits{});
  record_update(70s, 1, {.played_count = 5, .report = {{.session_age_s = 30}}});
  nlohmann::json records = find_records(1);
  nlohmann::json later_records = records;
  merge_counts(records, first_minute);
  EXPECT_EQ(records.at(0)["played"], 65);
  EXPECT_EQ(records.at(0)["skipped"]["deadline"], 16);
  merge_counts(later_records, first_minute + 1);
  EXPECT_EQ(later_records.at(0)["played"], 5);
}

TEST_F(SessionStoreTest, ANewLeaseOrAStaleUpdateAddsNoCountsFromBeforeTheRange) {
  const PlayerUpdate update_without_report{
      .is_home = true, .played_count = 5, .session_age = 2s, .totals = {.played_count = 300}};
  PlayerUpdate stale_update = update_without_report;
  stale_update.report = {.session_age_s = 20};
  const EdgeStatus status{.is_admitted = true};
  store->record_sample(start_time + 40s,
                       {.viewer_id = 1, .update = update_without_report, .status = status});
  store->record_sample(
      start_time + 40s,
      {.viewer_id = 2, .update = stale_update, .status = status, .is_stale = true});
  for (const std::uint64_t viewer_id : {1, 2}) {
    nlohmann::json records = find_records(viewer_id);
    merge_counts(records, first_minute);
    EXPECT_EQ(records.at(0)["played"], 5) << "viewer " << viewer_id;
  }
}

TEST_F(SessionStoreTest, ACrashKeepsTheCurrentMinuteAndNoWriteRepeatsARecord) {
  for (std::uint32_t process_index = 1; process_index <= 2; ++process_index) {
    for (const Duration offset : {1s, 3s}) {
      record_update(process_index * 10s + offset, 1, {.played_count = 30});
      store->write_records(start_time + process_index * 10s + offset);
      EXPECT_EQ(find_records(1).size(), process_index);
    }
    if (process_index == 2) store->write_records(start_time + 1min);
    store.emplace(directory, StoreLimits{});
    ASSERT_EQ(find_records(1).size(), process_index);
    EXPECT_EQ(find_records(1).back()["played"], 60);
  }
}

TEST_F(SessionStoreTest, NamesTheTimeAndTheCauseOfSkips) {
  record_update(10s, 1, {.played_count = 30, .max_delay = 300ms});
  record_update(12s, 1, {.played_count = 5, .skipped_count = 3, .refused_count = 2});
  record_update(70s, 1, {.skipped_count = 9, .is_downlink_slow = true});
  record_update(71s, 2);
  store->write_records(start_time + 2min);
  record_update(130s, 1, {.skipped_count = 1});
  const nlohmann::json records = find_records(1);
  ASSERT_EQ(records.size(), 3);
  EXPECT_EQ(records[0]["played"], 35);
  EXPECT_EQ(records[0]["max_delay_ms"], 300);
  EXPECT_EQ(records[0]["first_skip"], "2027-01-15T08:00:12.000Z");
  EXPECT_EQ(records[0]["skipped"].dump(), R"({"corrupt":0,"deadline":1,"refused":2})");
  EXPECT_THAT(records[0]["causes"].dump(), HasSubstr("edge lacked capacity"));
  EXPECT_THAT(records[1]["causes"].dump(), HasSubstr("connection was too slow"));
  EXPECT_THAT(records[2]["causes"].dump(), HasSubstr("lost or late on the path"));
  EXPECT_TRUE(find_records(2)[0]["causes"].empty());
}

TEST_F(SessionStoreTest, DoesNotBlameTheEdgeForRefusalsDueToTheDownlink) {
  const PlayerUpdate update{
      .is_home = true, .skipped_count = 2, .refused_count = 2, .totals = {0, 2, 2}};
  store->record_sample(
      start_time, {1, Transport::udp, Bitrate::from_mbps(4), update, {.is_admitted = true}, true});
  EXPECT_EQ(find_records(1).at(0)["causes"].dump(),
            R"(["the viewer's connection was too slow for the rendition"])");
}

TEST_F(SessionStoreTest, LeavingUpdateAddsItsCountsAndKeepsTheStripes) {
  record_update(10s, 1, {.fog_stripe_count = 20, .played_count = 30});
  record_update(11s, 1, {.played_count = 5, .is_leaving = true});
  const nlohmann::json record = find_records(1).at(0);
  EXPECT_EQ(record["played"], 35);
  EXPECT_EQ(record["fog_stripes"], 20);
}

TEST_F(SessionStoreTest, LeavingUpdateGivesANewMinuteItsStripes) {
  record_update(59s, 1, {.fog_stripe_count = 20, .played_count = 30});
  record_update(60s, 1, {.fog_stripe_count = 20, .played_count = 5, .is_leaving = true});
  EXPECT_EQ(find_records(1).at(1)["fog_stripes"], 20);
}

TEST_F(SessionStoreTest, KeepsBothPartsOfAMinuteWithARestart) {
  for (const Duration offset : {10s, 20s}) {
    store.emplace(directory, StoreLimits{});
    record_update(offset, 1);
    store->write_records(start_time + 1min);
  }
  EXPECT_EQ(find_records(1).size(), 2);
}

TEST_F(SessionStoreTest, OneAccountCannotFillTheRecords) {
  for (std::uint64_t id = 0; id < 1000; ++id) record_update(0s, 1, {.player_id = id});
  const nlohmann::json records = find_records(1);
  EXPECT_EQ(records.size(), 400);
  EXPECT_THAT(records.back()["causes"].dump(), HasSubstr("exceeded the edge's limit"));
  EXPECT_EQ(store->get_dropped_count(), 600);
}

TEST_F(SessionStoreTest, RecordsTheSkipsOfAPlayerThatAlsoWaitsElsewhere) {
  record_update(0s, 1, {.is_queued_elsewhere = true}, {});
  EXPECT_TRUE(find_records(1).empty());
  record_update(1s, 1, {.skipped_count = 7, .is_queued_elsewhere = true}, {});
  EXPECT_EQ(find_records(1).at(0)["skipped"]["deadline"], 7);
}

TEST_F(SessionStoreTest, IgnoresForeignEntries) {
  fs::create_directories(directory / "lost+found");
  std::ofstream{directory / "0-notes.txt"} << "text";
  record_update(0s, 1);
  for (Duration offset = 1min; offset < 3h; offset += 30min)
    store->write_records(start_time + offset);
  store.emplace(directory, StoreLimits{});
  EXPECT_EQ(find_records(1).size(), 1);
  EXPECT_TRUE(fs::exists(directory / "0-notes.txt"));
}

TEST_F(SessionStoreTest, KeepsRecordsUntilTheyCanBeWritten) {
  std::ofstream{directory} << "a file";
  for (Duration offset = 0min; offset < 10min; offset += 1min) {
    record_update(offset, 1);
    EXPECT_THROW(store->write_records(start_time + offset + 1min), std::system_error);
  }
  EXPECT_EQ(find_records(1).size(), 10);
  fs::remove(directory);
  store->write_records(start_time + 10min);
  store.emplace(directory, StoreLimits{});
  EXPECT_EQ(find_records(1).size(), 10);
}

TEST_F(SessionStoreTest, ExpiresRecordsOnlyByAClockThatHasRunForAnHour) {
  record_update(0s, 1);
  store->write_records(start_time + 1min);
  store->write_records(start_time + 8 * 24h);  // A step.
  store.emplace(directory, StoreLimits{});
  for (Duration offset = 0min; offset < 1h; offset += 1min)
    store->write_records(start_time + 8 * 24h + offset);
  EXPECT_EQ(find_records(1).size(), 1);
  store->write_records(start_time + 8 * 24h + 1h);
  EXPECT_TRUE(find_records(1).empty());
}

TEST_F(SessionStoreTest, ExpiresRecordsThatAWrongClockHasDatedInTheFuture) {
  store.emplace(directory, StoreLimits{.retention = 2h});
  record_update(0s, 1);
  store->write_records(start_time + 1min);
  for (Duration offset = 0min; offset <= 3h; offset += 30min) {
    store->write_records(start_time - 1000h + offset);
    EXPECT_EQ(find_records(1).empty(), offset > 2h);
  }
}

TEST_F(SessionStoreTest, DefaultSizeHoldsAFullSiteForTheDefaultRetention) {
  record_full_site(1);
  EXPECT_LE(get_stored_size() * (StoreLimits{}.retention / 1min), StoreLimits{}.max_total_size);
}

TEST_F(SessionStoreTest, MergeAddsTheCountsThatACrashHasLost) {
  record_update(0s, 1, {.played_count = 10});
  store->write_records(start_time + 1min);
  record_update(60s, 1, {.played_count = 200, .skipped_count = 3});
  store.emplace(directory, StoreLimits{});
  record_update(80s, 1, {.played_count = 1});
  nlohmann::json records = find_records(1);
  merge_counts(records, first_minute);
  EXPECT_EQ(records.at(0)["played"], 10);
  EXPECT_EQ(records.at(1)["played"], 201);
  EXPECT_EQ(records.at(1)["skipped"]["deadline"], 3);
  EXPECT_THAT(records.at(1)["causes"].dump(), HasSubstr("reports of these skips were lost"));
}

TEST_F(SessionStoreTest, MergeOmitsTheCountsBeforeTheRange) {
  record_update(0s, 1, {.played_count = 10, .skipped_count = 2});
  record_update(60s, 1, {.played_count = 7});
  nlohmann::json records = store->find_records(1, first_minute + 1, first_minute + 1);
  merge_counts(records, first_minute);
  EXPECT_EQ(records.at(0)["played"], 7);
  EXPECT_EQ(records.at(0)["skipped"]["deadline"], 0);
}

TEST(ViewerLogTest, ReadsTheTotalsOfRelease040) {
  ViewerLog log{FIXTURE_DIRECTORY "/release-0.4.0/edge-viewers", 24h};
  const ViewerTotals totals =
      log.read_summary({"main", 1'799'593'200, 1'799'593'300}).clients["native"];
  EXPECT_EQ(totals.played_count, 343);
  EXPECT_EQ(totals.playing_ms, 21'685);
  EXPECT_EQ(totals.delays.get_quantile_ms(0.99), 144);
}

TEST_F(SessionStoreTest, ReadsAndExpiresTheRecordsOfRelease030) {
  constexpr Minute minute = 29'992'290;
  constexpr std::uint64_t viewer_id = 0x209c'0e21'0930'739d;
  fs::copy(FIXTURE_DIRECTORY "/release-0.3.0/edge-sessions", directory);
  nlohmann::json expected_record =
      nlohmann::json::parse(std::ifstream{directory / "expected-output.json"});
  expected_record.erase("edge");
  record_update(minute * 1min - start_time, viewer_id, {.played_count = 3});
  store->write_records((minute + 1) * 1min);
  nlohmann::json records = store->find_records(viewer_id, minute, minute);
  merge_counts(records, first_minute);
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0], expected_record);
  EXPECT_EQ(records[1]["played"], 3);

  store.emplace(directory, StoreLimits{.max_total_size = 100});
  store->write_records((minute + 2) * 1min);
  EXPECT_TRUE(store->find_records(viewer_id, minute, minute).empty());
}

TEST_F(SessionStoreTest, FullSiteStaysWithinTheSizeAndTheRetention) {
  store.emplace(directory, StoreLimits{.retention = 1h, .max_total_size = 7'000'000});
  record_full_site(5);
  EXPECT_EQ(get_stored_size(), 3 * 2'240'000);
  EXPECT_EQ(find_records(mix_bits(39'999)).size(), 3);
  store->write_records(start_time + 64min);
  EXPECT_EQ(find_records(mix_bits(0)).size(), 1);
}

}  // namespace
}  // namespace fogrelay::sessions
