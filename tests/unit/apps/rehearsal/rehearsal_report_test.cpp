#include "apps/rehearsal/rehearsal_report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "apps/rehearsal/viewer_recorder.h"

namespace fogrelay::rehearsal {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr Duration chunk_interval = 100ms;
constexpr Duration chunk_delay = 300ms;
constexpr std::uint32_t chunk_count = 200;
constexpr RehearsalPlan plan{.start_wall_time = 1s, .duration = 21s, .viewer_count = 3};

// Returns false to omit the chunk. It may change the chunk, or call the viewer.
using ChunkEditor =
    std::function<bool(ViewerRecorder& viewer, std::uint32_t index, PlayedChunk& chunk)>;

// The viewer is admitted after 50 ms. The chunk with index N reaches the origin at N + 1 intervals.
void play_viewer(HostRecorder& host, std::uint32_t viewer_index, const ChunkEditor& edit = {}) {
  ViewerRecorder viewer{host, viewer_index, 0s, 2s};
  viewer.set_time(50ms);
  viewer.report_notice(PlayerNotice::admitted, {});
  viewer.report_rendition({.bitrate = Bitrate::from_mbps(4)});
  for (std::uint32_t index = 0; index < chunk_count; ++index) {
    const Bytes payload(100, static_cast<std::uint8_t>(index));
    PlayedChunk chunk{.sequence = {(1ULL << 40) + index}, .payload = payload, .delay = chunk_delay};
    viewer.set_time((index + 1) * chunk_interval + chunk_delay);
    if (!edit || edit(viewer, index, chunk)) viewer.play_chunk(chunk);
  }
  viewer.set_time(plan.duration);
  viewer.finish_viewer();
}

HostRecord record_host(const ChunkEditor& edit_last_viewer = {}) {
  HostRecorder host{plan, 0};
  play_viewer(host, 0);
  play_viewer(host, 1);
  play_viewer(host, 2, edit_last_viewer);
  return parse_host_record(serialize_host_record(host.finish_record(plan.duration)));
}

json create_json(const ChunkEditor& edit_last_viewer) {
  return json::parse(create_report({record_host(edit_last_viewer)}).json);
}

bool flip_byte(ViewerRecorder& /*viewer*/, std::uint32_t index, PlayedChunk& chunk) {
  static Bytes payload;
  payload.assign(chunk.payload.begin(), chunk.payload.end());
  payload.back() ^= index == 70 ? 1 : 0;
  chunk.payload = payload;
  return true;
}

TEST(RehearsalReportTest, PassesFlawlessPlayback) {
  const checker::Report report = create_report({record_host()});
  EXPECT_TRUE(report.is_passed) << report.summary;
  const json figures = json::parse(report.json);
  EXPECT_EQ(figures["players"]["carried"], 3);
  EXPECT_EQ(figures["skip_free_fraction"], 1);
  EXPECT_EQ(figures["delay_ms"]["p99"], 300);
  EXPECT_EQ(figures["join_ms"]["wait_p99"], 50);
  EXPECT_EQ(figures["join_ms"]["first_play_p99"], 350);
  EXPECT_EQ(figures["mean_bitrate_kbps"], 4000);
  EXPECT_EQ(figures["counts"]["players"]["played_chunks"], 3 * chunk_count);
  EXPECT_FALSE(figures["violations"].contains("durability"));
  EXPECT_THAT(report.html, HasSubstr("fogrelay rehearse"));
}

TEST(RehearsalReportTest, NamesThePlayerThatReleasedAWrongByte) {
  const json report = create_json(flip_byte);
  EXPECT_EQ(report["violations"]["integrity"], 1);
  EXPECT_EQ(report["violation_details"][0]["examples"][0]["node"], 2);
}

TEST(RehearsalReportTest, FindsAWrongByteThatOnlyAnotherHostContradicts) {
  RehearsalPlan shared_plan = plan;
  shared_plan.host_count = 2;
  HostRecorder first{shared_plan, 0};
  HostRecorder second{shared_plan, 1};
  play_viewer(first, 0);
  play_viewer(first, 2);
  play_viewer(second, 1, flip_byte);
  const json report = json::parse(
      create_report({second.finish_record(plan.duration), first.finish_record(plan.duration)})
          .json);
  EXPECT_EQ(report["players"]["carried"], 3);
  EXPECT_EQ(report["violations"]["integrity"], 1);
  EXPECT_EQ(report["violation_details"][0]["examples"][0]["node"], 1);
}

TEST(RehearsalReportTest, FindsARepeatedChunk) {
  const json report = create_json([](ViewerRecorder& viewer, std::uint32_t index, auto& chunk) {
    if (index == 70) viewer.play_chunk(chunk);
    return true;
  });
  EXPECT_EQ(report["violations"]["order"], 1);
}

TEST(RehearsalReportTest, CountsALoggedSkipWithoutAViolation) {
  const json report = create_json([](ViewerRecorder& viewer, std::uint32_t index, auto& chunk) {
    if (index == 70) viewer.report_skip(chunk.sequence, SkipReason::deadline);
    return index != 70;
  });
  EXPECT_EQ(report["chunks"]["skipped"], 1);
  EXPECT_EQ(report["violations"]["skip"], 0);
  EXPECT_DOUBLE_EQ(report["skip_free_fraction"], 2.0 / 3);
}

TEST(RehearsalReportTest, FindsAnUnloggedSkip) {
  const json report = create_json([](auto&, std::uint32_t index, auto&) { return index != 70; });
  EXPECT_EQ(report["violations"]["skip"], 1);
  EXPECT_DOUBLE_EQ(report["skip_free_fraction"], 2.0 / 3);
}

TEST(RehearsalReportTest, DoesNotCarryAPlayerThatStallsUntilTheEnd) {
  const json report = create_json([](auto&, std::uint32_t index, auto&) { return index < 100; });
  EXPECT_EQ(report["players"]["carried"], 2);
  EXPECT_GT(report["violations"]["timeliness"], 0);
  EXPECT_EQ(report["gap_ms"]["max"], 9000);
}

TEST(RehearsalReportTest, CountsAPlayerThatYieldsAsNeitherEvictedNorSkipping) {
  const json report = create_json([](ViewerRecorder& viewer, std::uint32_t index, auto&) {
    if (index == 100) viewer.report_notice(PlayerNotice::waiting, {});
    return index < 100;
  });
  EXPECT_EQ(report["players"]["yielded"], 1);
  EXPECT_EQ(report["players"]["evicted"], 0);
  EXPECT_EQ(report["skip_free_fraction"], 1);
}

TEST(RehearsalReportTest, FailsIfAViewerNeverPlays) {
  HostRecord record = record_host();
  record.sessions.back() = {.viewer_index = 2, .end_time = plan.duration};
  const checker::Report report = create_report({record});
  EXPECT_FALSE(report.is_passed);
  EXPECT_THAT(report.summary, HasSubstr("FAILED: 1 of 3 viewers never played"));
}

// The stream pauses for `pause` after 5 s, and continues with the next sequence number.
HostRecord record_pause(Duration pause, TrackFormat format = TrackFormat::transport_stream) {
  HostRecorder host{plan, 0};
  for (std::uint32_t viewer_index = 0; viewer_index < plan.viewer_count; ++viewer_index) {
    play_viewer(host, viewer_index, [&](auto&, std::uint32_t index, PlayedChunk& chunk) {
      const Duration time = index * chunk_interval;
      chunk.format = format;
      if (time >= 5s) chunk.sequence.value -= pause / chunk_interval;
      return time < 5s || time >= 5s + pause;
    });
  }
  return host.finish_record(plan.duration);
}

TEST(RehearsalReportTest, FailsIfTheStreamStopsWithoutASkip) {
  EXPECT_TRUE(create_report({record_pause(2500ms)}).is_passed);
  const checker::Report report = create_report({record_pause(6s)});
  EXPECT_FALSE(report.is_passed);
  EXPECT_THAT(report.summary, HasSubstr("FAILED: the viewers got no chunk for 5 s, from 6 s on"));
}

TEST(RehearsalReportTest, PauseOfACmafStreamFailsOnlyIfTheServersReportAProblem) {
  HostRecord record = record_pause(6s, TrackFormat::cmaf);
  EXPECT_TRUE(create_report({record}).is_passed);
  record.servers = ServerRecord{.had_critical_problem = true};
  EXPECT_FALSE(create_report({record}).is_passed);
}

TEST(RehearsalReportTest, FailsIfAViewerIsEvicted) {
  const checker::Report report =
      create_report({record_host([](ViewerRecorder& viewer, std::uint32_t index, auto&) {
        if (index == 100)
          viewer.report_notice(PlayerNotice::access_denied, "a server ended the session");
        return index < 100;
      })});
  EXPECT_FALSE(report.is_passed);
  EXPECT_THAT(report.summary, HasSubstr("FAILED: edges ended the sessions of 1 of 3 viewers"));
}

TEST(RehearsalReportTest, JudgesOneOfSeveralHostsByItsOwnViewers) {
  RehearsalPlan shared_plan = plan;
  shared_plan.host_count = 2;
  HostRecorder host{shared_plan, 1};
  play_viewer(host, 1);
  HostRecord record = host.finish_record(plan.duration);
  EXPECT_TRUE(create_host_report(record).is_passed);
  record.lateness_us.add_value(2 * max_lateness.count());
  EXPECT_FALSE(create_host_report(record).is_passed);
}

TEST(RehearsalReportTest, IsInvalidIfTheHostWasTooSlow) {
  HostRecord record = record_host();
  record.lateness_us.add_value(2 * max_lateness.count());
  const checker::Report report = create_report({record});
  EXPECT_FALSE(report.is_passed);
  EXPECT_THAT(report.summary, HasSubstr("INVALID: host 0 was too slow"));
}

TEST(RehearsalReportTest, RefusesRecordsThatAreNotOneWholeRehearsal) {
  HostRecord record = record_host();
  record.plan.host_count = 2;
  const auto expect_error = [](const std::vector<HostRecord>& records, const char* text) {
    EXPECT_THAT([&] { std::ignore = create_report(records); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(text)));
  };
  expect_error({record}, "--host-index 1 is missing");
  expect_error({record, record}, "two records have --host-index 0");
  expect_error({record, record_host()}, "not of one rehearsal");
}

TEST(RehearsalReportTest, RefusesEachTruncationOfARecord) {
  const Bytes bytes = serialize_host_record(record_host());
  for (std::size_t size = 0; size < bytes.size(); size += 97)
    EXPECT_THROW(std::ignore = parse_host_record(ByteView{bytes}.first(size)),
                 std::invalid_argument);
}

}  // namespace
}  // namespace fogrelay::rehearsal
