#include <fstream>

#include "scripted_run.h"
#include "testing/checker/histogram.h"

namespace fogrelay::checker {
namespace {

using testing::HasSubstr;
using ReportTest = ScriptedRun;

TEST_F(ReportTest, ComputesEachFigureOfAFaultlessRun) {
  description.last_join_end = 5s;
  admit_player(player);
  play_chunks(player, 0, end_index);
  admit_player(second_player, 5s);
  play_chunks(second_player, 40, 50, 200ms, 5250ms);  // Catch-up.
  play_chunks(second_player, 50, end_index - 1, 300ms);
  send_stripe(edge, 1s, fog, 250'000);
  send_stripe(second_fog, 1s, player, 750'000);

  EXPECT_THAT(find_violations(), testing::IsEmpty());
  EXPECT_TRUE(report.is_passed);
  EXPECT_EQ(json["players"],
            R"({"offered":2,"admitted":2,"carried":2,"evicted":0,"sessions":2})"_json);
  EXPECT_EQ(json["delay_ms"], R"({"p50":200,"p99":300,"p999":300,"worst_window_p99":300,
                "worst_window_p99_without_slow_lines":0})"_json);
  EXPECT_EQ(json["join_ms"], R"({"answer_p99":50,"wait_p99":50,"first_play_p99":250})"_json);
  EXPECT_EQ(json["groups"],
            R"([{"offered":2,"admitted":2,"carried":2,"on_time_fraction":1,"gap_ms_p99":0,
      "skip_free_fraction":1}])"_json);
  EXPECT_EQ(json["chunks"]["due"], 198 + 147);
  EXPECT_EQ(json["edge"]["peak_utilization"], 0.25);
  EXPECT_DOUBLE_EQ(json["edge"]["egress_share"], 250'000.0 / ((198 + 157) * chunk_size));
  EXPECT_EQ(json["cross_site_fraction"], 0.75);
  EXPECT_EQ(json["origin_gap_ms"], 0);
  EXPECT_EQ(json["timeline"].size(), 20);
  EXPECT_EQ(json["timeline"][1], R"({"t_s":1,"playing":1,"carried":1,"on_time_fraction":1,
      "p99_ms":200,"edge_mbps":2,"fog_mbps":6,"admitted":1,"waiting":0,"due":10,"skips":0,
      "p50_ms":200,"skip_free_fraction":1,"borrowed_fraction":1})"_json);
}

TEST_F(ReportTest, IsIndependentOfTheSharding) {
  const auto run_with_faults = [&](std::size_t count) {
    shard_count = count;
    publish_chunks();
    for (const NodeIndex node : {player, second_player}) {
      admit_player(node);
      play_chunks(node, 0, 20);
      play_payload(node, 2200ms, get_sequence(20), get_payload(19));
      play_chunks(node, 20 + node, end_index);
      for (RunTime now = 1s; now < 9s; now += 1s) send_stripe(node, now, fog);
    }
    return finish_run();
  };
  const nlohmann::json expected = run_with_faults(1);
  EXPECT_EQ(expected["violations"]["integrity"], 2);
  for (const std::size_t count : {2, 3, 8}) EXPECT_EQ(run_with_faults(count), expected);
}

TEST_F(ReportTest, BoundIsTheSupplyAtTheWorstMoment) {
  description.stream_rate = Bitrate::from_mbps(4);
  description.nodes.assign(4, {Role::edge, 0, Bitrate::from_mbps(400), Bitrate::from_mbps(400)});
  description.nodes.resize(404, {Role::fog, 0, Bitrate::from_mbps(54), Bitrate::from_mbps(36)});
  EXPECT_EQ(finish_run()["bound_viewers"], 3980);
  for (NodeIndex node = 4; node < 24; ++node) description.nodes[node].outages = {{10s, 12s}};
  description.nodes[0].slowdowns = {{2s, 5s, 0.5}};
  EXPECT_EQ(finish_run()["bound_viewers"], 3801);
  description.nodes[0].slowdowns = {{2s, 11s, 0.5}};
  EXPECT_EQ(finish_run()["bound_viewers"], 3751);
}

TEST_F(ReportTest, InputThatNoOriginPublishedIsDueToNobody) {
  admit_player(player);
  play_chunks(player, 0, 50);
  for (std::uint32_t index = 85; index < end_index; ++index) {
    play_payload(player, get_t0(index) + 200ms, SequenceNumber::from_parts(2, index - 85),
                 get_payload(index));
  }
  EXPECT_THAT(find_violations(), testing::IsEmpty());
  EXPECT_EQ(json["origin_gap_ms"], 3500);
}

TEST_F(ReportTest, InputDiscardedAfterAnEncoderStallCountsInTheOriginGap) {
  description.stream_rate_changes = {{5s, 8s, 0}};
  description.get_input_time = [](std::uint64_t offset) {
    const RunTime time = get_t0(offset / chunk_size);
    return time < 5s ? time : std::max<RunTime>(time, 8s);
  };
  admit_player(player);
  play_chunks(player, 0, 50);
  for (std::uint32_t index = 70; index < end_index; ++index) {
    play_payload(player, std::max<RunTime>(get_t0(index), 8s) + 200ms, get_sequence(index - 20),
                 get_payload(index));
  }
  EXPECT_THAT(find_violations(), testing::IsEmpty());
  EXPECT_EQ(json["origin_gap_ms"], 2000);
  EXPECT_EQ(json["gap_ms"]["max"], 0);
  EXPECT_EQ(json["delay_ms"]["p999"], 200);
}

TEST_F(ReportTest, GapIsEachPlayersLongestRunOfSkippedStream) {
  description.group_count = 2;
  description.nodes[second_player].group_index = 1;
  admit_player(player);
  play_chunks(player, 0, end_index);
  admit_player(second_player);
  play_chunks(second_player, 0, 20);
  play_chunks(second_player, 27, 28);
  play_chunks(second_player, 31, end_index);
  json = finish_run();
  EXPECT_EQ(json["gap_ms"], R"({"p99":700,"max":700})"_json);
  EXPECT_EQ(json["groups"][0]["gap_ms_p99"], 0);
  EXPECT_EQ(json["groups"][1]["gap_ms_p99"], 700);
}

TEST_F(ReportTest, CrossIspFractionCountsOnlyBytesFromFogNodesToPlayers) {
  description.nodes[second_player].isp_index = 1;
  description.isp_count = 2;
  send_stripe(second_fog, 1s, player, 3000);
  send_stripe(fog, 1s, second_player, 1000);
  send_stripe(edge, 1s, second_player, 1000);
  json = finish_run();
  EXPECT_EQ(json["cross_isp_fraction"], 0.25);
  EXPECT_EQ(json["fog_cross_site_fraction"], 0.75);
  EXPECT_EQ(json["isp_bytes"], "[[3000, 1000], [0, 0]]"_json);
}

TEST_F(ReportTest, WaitLeavesOutPlayersWhoAskedAFullSystem) {
  admit_player(player);
  play_chunks(player, 0, end_index);
  get_node(second_player).record_join(1s);
  trace_message(second_player, 1080ms, Direction::received, edge, EdgeStatus{.retry_after = 5s});
  EXPECT_THAT(find_violations(), testing::IsEmpty());
  EXPECT_EQ(json["join_ms"]["answer_p99"], 80);
  EXPECT_EQ(json["join_ms"]["wait_p99"], 50);
  EXPECT_EQ(json["timeline"][19]["waiting"], 1);
}

TEST_F(ReportTest, CarriedEndsAtTheFirstLeaveEvent) {
  description.first_leave_event = 15s;
  admit_player(player);
  play_chunks(player, 0, 148);
  get_node(player).record_leave(15s);
  EXPECT_EQ(finish_run()["players"]["carried"], 1);
}

TEST_F(ReportTest, ALateHarnessNeverPasses) {
  const auto run_late = [&] {
    get_recorder(0).record_lateness(1ms, 98);
    get_recorder(1).record_lateness(11ms, 2);
    return finish_run();
  };
  EXPECT_THAT(run_late()["invalid_reason"], HasSubstr("late at p99"));
  EXPECT_FALSE(report.is_passed);
  description.bitrate_scale = 0.5;
  EXPECT_TRUE(run_late()["valid"]);
}

TEST_F(ReportTest, RejectsATruncatedRecord) {
  const Bytes record = get_recorder().finish_record();
  EXPECT_THROW(ReportBuilder(description).add_record(ByteView{record}.first(record.size() - 1)),
               std::invalid_argument);
}

TEST_F(ReportTest, EscapesTheScenarioNameInHtml) {
  description.scenario = "<script>";
  description.faults = {{1s, 2s, "<script>"}};
  finish_run();
  EXPECT_THAT(report.html, testing::Not(HasSubstr("<script>")));
  EXPECT_THAT(report.html, HasSubstr("&#60;script&#62;"));
}

TEST_F(ReportTest, TraceHoldsEachPlayAndItsChunk) {
  trace_directory = testing::TempDir() + "fogrelay-trace-" + std::to_string(getpid());
  admit_player(player);
  play_chunks(player, 0, 2);
  finish_run();
  const auto read_file = [&](const char* name) {
    std::ifstream file(trace_directory / name);
    return std::string{std::istreambuf_iterator{file}, {}};
  };
  EXPECT_THAT(read_file("shard-0.csv"), HasSubstr("\n300000,6,play,,4294967297,1001,1001\n"));
  EXPECT_THAT(read_file("chunks.csv"), HasSubstr("\n4294967297,100000,1001,1001\n"));
  EXPECT_THAT(read_file("nodes.csv"), HasSubstr("\n5,fog,1,8000000,8000000,0,0\n"));
  std::filesystem::remove_all(trace_directory);
}

TEST(PayloadTest, LocatesEveryAlignmentAndNoOtherSeed) {
  for (std::uint64_t offset = 0; offset < 40; ++offset) {
    Bytes payload(min_locatable_size);
    fill_payload(7, offset, payload);
    EXPECT_EQ(locate_payload(7, payload), offset);
    EXPECT_EQ(locate_payload(8, payload), std::nullopt);
  }
}

TEST(HistogramTest, NeverRoundsDown) {
  for (std::uint64_t value = 1; value < 100'000'000; value += value / 7 + 1) {
    Histogram histogram;
    histogram.add_value(value);
    EXPECT_GE(histogram.get_quantile(990), value);
    EXPECT_LE(histogram.get_quantile(990), value < 4096 ? value : value + value / 128);
  }
}

}  // namespace
}  // namespace fogrelay::checker
