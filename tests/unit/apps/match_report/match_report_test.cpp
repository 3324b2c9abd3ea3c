#include "apps/match_report/match_report.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace fogrelay::match_report {
namespace {

using nlohmann::json;
using sessions::ClientKind;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr std::int64_t kickoff_s = 1'800'000'000 - 600;  // Ten minutes before a whole hour.
constexpr std::int64_t match_duration_s = 1200;

// One interval of `viewer_count` viewers at 4 Mbps, with 90% from fog nodes.
sessions::ViewerTotals create_totals(std::int64_t viewer_count) {
  const std::int64_t playing_ms = viewer_count * 10'000;
  sessions::ViewerTotals totals{.playing_ms = playing_ms,
                                .fog_ms = playing_ms * 9 / 10,
                                .bit_count = playing_ms * 4000,
                                .played_count = viewer_count * 100};
  totals.delays.add_duration(320ms, totals.played_count);
  return totals;
}

class MatchReportTest : public testing::Test {
 protected:
  ~MatchReportTest() override { std::filesystem::remove_all(directory); }

  void add_match(std::int64_t start_time_s) {
    for (std::int64_t time_s = start_time_s; time_s < start_time_s + match_duration_s;
         time_s += 10) {
      log.add_totals(time_s, {{{"main", ClientKind::native, "<north>"}, create_totals(30)},
                              {{"main", ClientKind::browser, ""}, create_totals(10)},
                              {{"main", ClientKind::rehearsal, ""}, create_totals(500)},
                              {{"other", ClientKind::native, ""}, create_totals(700)}});
    }
    log.end_interval();
    log.write_additions();
  }
  // Two sites have the same log, which a new process reads.
  checker::Report create_match_report() {
    data.sites[0] = data.sites[7] =
        json(sessions::ViewerLog{directory, 24h}.read_summary(data.query))
            .get<sessions::ViewerSummary>();
    return create_report(data);
  }

  std::filesystem::path directory =
      std::filesystem::temp_directory_path() / ("match-report-" + std::to_string(getpid()));
  sessions::ViewerLog log{directory, 2h};
  MatchData data{.query = {"main", kickoff_s - 3000, kickoff_s + 3000}};
};

TEST_F(MatchReportTest, SumsTheRealViewersOfOneStreamBySiteIspAndClient) {
  add_match(kickoff_s);
  const checker::Report result = create_match_report();
  const json report = json::parse(result.json);
  EXPECT_EQ(report["start"], "2027-01-15T07:50:00Z");
  EXPECT_EQ(report["timeline"].size(), match_duration_s / 10);
  EXPECT_EQ(report["peak_viewers"], 80);
  EXPECT_DOUBLE_EQ(report["totals"]["playing_hours"], 80.0 / 3);
  EXPECT_EQ(report["totals"]["mean_bitrate_kbps"], 4000);
  EXPECT_EQ(report["totals"]["delay_ms"]["p99"], 320);
  EXPECT_DOUBLE_EQ(report["totals"]["fog_share"], 0.9);
  EXPECT_EQ(report["by_isp"][0]["name"], "<north>");
  EXPECT_DOUBLE_EQ(report["by_isp"][0]["playing_hours"], 20);
  EXPECT_EQ(report["by_client"][1]["name"], "browser");
  EXPECT_DOUBLE_EQ(report["by_site"][1]["playing_hours"], 40.0 / 3);
  EXPECT_THAT(result.html, Not(HasSubstr("<north>")));
  EXPECT_THAT(result.summary, HasSubstr("Incidents may be missing"));

  data.query.is_rehearsal = true;
  EXPECT_EQ(json::parse(create_match_report().json)["peak_viewers"], 1000);
}

TEST_F(MatchReportTest, ShowsAnOutageTenMinutesLater) {
  add_match(kickoff_s);
  data.query.start_time_s = kickoff_s;
  data.match_end_time_s = kickoff_s + match_duration_s;
  const admin::Problem outage{.title = "The stream has stopped", .viewer_count = 80};
  for (int offset_s = -500; offset_s < match_duration_s; ++offset_s) {
    const bool is_out = (offset_s >= 590 && offset_s < 599) || offset_s == -400;
    data.history.add_poll(static_cast<double>(kickoff_s + offset_s), json::object(),
                          is_out ? std::vector{outage} : std::vector<admin::Problem>{});
  }
  const checker::Report report = create_match_report();
  EXPECT_EQ(json::parse(report.json)["incidents"].size(), 1);
  EXPECT_TRUE(report.is_passed);
  for (const std::string& text : {report.summary, report.html}) {
    EXPECT_THAT(
        text,
        HasSubstr(
            "2027-01-15T07:59:50Z for 9 s, critical: The stream has stopped (up to 80 viewers)"));
    EXPECT_THAT(text, Not(HasSubstr("may be missing")));
  }
}

TEST_F(MatchReportTest, ShowsOutagesBeforeTheFirstViewerAndAfterTheLast) {
  add_match(kickoff_s);
  data.match_start_time_s = data.query.start_time_s = kickoff_s - 100;
  data.match_end_time_s = kickoff_s + match_duration_s + 100;
  const admin::Problem outage{.title = "No edge answers"};
  for (int offset_s = -100; offset_s < match_duration_s + 100; ++offset_s) {
    const bool is_out = offset_s < -20 || offset_s > match_duration_s + 20;
    data.history.add_poll(static_cast<double>(kickoff_s + offset_s), json::object(),
                          is_out ? std::vector{outage} : std::vector<admin::Problem>{});
  }
  const json report = json::parse(create_match_report().json);
  EXPECT_EQ(report["incidents"].size(), 2);
  EXPECT_EQ(report["timeline"].size(), (match_duration_s + 200) / 10);
}

TEST_F(MatchReportTest, FailsIfTheDashboardWasDownForAMinute) {
  add_match(kickoff_s);
  data.match_end_time_s = kickoff_s + match_duration_s;
  for (int offset_s = 0; offset_s < match_duration_s - 60; ++offset_s)
    data.history.add_poll(static_cast<double>(kickoff_s + offset_s), json::object(), {});
  const checker::Report report = create_match_report();
  EXPECT_FALSE(report.is_passed);
  EXPECT_THAT(report.summary, HasSubstr("INCOMPLETE: the dashboard's history lacks 60 s"));
}

TEST_F(MatchReportTest, ACrashLosesNoPartOfTheOpenIntervalAndRepeatsNone) {
  const auto get_played_count = [&] {
    return json::parse(create_match_report().json)["totals"]["played_chunks"];
  };
  add_match(kickoff_s);
  const int match_count = get_played_count();
  for (int index = 0; index < 3; ++index) {
    log.add_totals(kickoff_s + match_duration_s,
                   {{{"main"}, {.played_count = index == 2 ? -5 : 20}}});
    log.write_additions();
  }
  const std::filesystem::path copy_path = directory / "copy";
  std::filesystem::copy_file(directory / "journal", copy_path);
  // The second process has crashed before it could replace the journal.
  for (int index = 0; index < 2; ++index) {
    std::filesystem::copy_file(copy_path, directory / "journal",
                               std::filesystem::copy_options::overwrite_existing);
    sessions::ViewerLog next_log{directory, 2h};
    EXPECT_EQ(next_log.read_journal({}).played_count, 120 * 1240 * 100 + 35);
    next_log.write_additions();
    EXPECT_EQ(get_played_count(), match_count + 2 * 35);
  }
}

TEST_F(MatchReportTest, OmitsThePreviousMatchsPartOfTheFirstInterval) {
  log.add_totals(kickoff_s, {{{"main"}, {.played_count = 7}}});
  log.end_interval(kickoff_s + 4);
  log.add_totals(kickoff_s, {{{"main"}, {.played_count = 50}}});
  EXPECT_EQ(log.read_summary({"main", kickoff_s + 4, kickoff_s + 9}).clients["native"].played_count,
            50);
  EXPECT_EQ(log.read_summary({"main", kickoff_s, kickoff_s + 9}).clients["native"].played_count,
            57);
}

TEST_F(MatchReportTest, ATornLineLosesNoOtherInterval) {
  add_match(kickoff_s);
  std::ofstream{directory / "00500000.jsonl", std::ios::app} << "\n{\"groups\":[{\"bi";
  add_match(kickoff_s + match_duration_s);
  EXPECT_DOUBLE_EQ(json::parse(create_match_report().json)["totals"]["playing_hours"], 160.0 / 3);
}

TEST_F(MatchReportTest, KeepsIntervalsWhileTheDiskFails) {
  std::ofstream{directory} << "not a directory";
  EXPECT_THROW(add_match(kickoff_s), std::system_error);
  EXPECT_EQ(log.read_summary(data.query).timeline.size(), match_duration_s / 10);
  std::filesystem::remove(directory);
  log.write_additions();
  EXPECT_DOUBLE_EQ(json::parse(create_match_report().json)["totals"]["playing_hours"], 80.0 / 3);
}

TEST_F(MatchReportTest, DeletesAMatchBeyondTheRetention) {
  for (int hour = 0; hour < 6; ++hour) add_match(kickoff_s + hour * 3600);
  EXPECT_THAT([&] { create_match_report(); }, testing::ThrowsMessage<std::runtime_error>(
                                                  HasSubstr("no edge has recorded a viewer")));
}

TEST_F(MatchReportTest, FailsWithoutASite) {
  add_match(kickoff_s);
  data.missing_site_ids = {3};
  const checker::Report report = create_match_report();
  EXPECT_FALSE(report.is_passed);
  EXPECT_THAT(report.html, HasSubstr("INCOMPLETE: the edges of the sites [3]"));
}

}  // namespace
}  // namespace fogrelay::match_report
