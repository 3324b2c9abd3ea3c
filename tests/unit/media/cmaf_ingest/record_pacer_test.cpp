#include "media/cmaf_ingest/record_pacer.h"

#include <gtest/gtest.h>

namespace fogrelay::cmaf_ingest {
namespace {

TEST(RecordPacerTest, MarksTheBacklogOfAStallAsLateAndPassesOnEachRecordOnce) {
  std::vector<ObjectId> live_ids;
  std::vector<ObjectId> late_ids;
  std::size_t discontinuity_count = 0;
  RecordPacer pacer{Bitrate::from_bytes_per_second(5000), [&](const InputData& input) {
                      discontinuity_count += input.is_discontinuity ? 1 : 0;
                      ByteView bytes = input.bytes;
                      const std::optional<ObjectRecord> record = read_object_record(bytes);
                      if (record && record->kind == RecordKind::data)
                        (input.is_late ? late_ids : live_ids).push_back(record->object_id);
                    }};
  TimePoint now{};
  for (ObjectId id = 0; id < 3; ++id) {  // Three segments of 2 s arrive at once.
    pacer.start_segment(now, {.media_time = id * 2s, .duration = 2s, .delivery_interval = 2s});
    pacer.add_record(now, encode_record({.object_id = id, .body = Bytes(10'000)}), true);
  }
  for (; now < TimePoint{3s}; now += 5ms) pacer.release_records(now);
  EXPECT_EQ(late_ids, (std::vector<ObjectId>{0, 1}));
  EXPECT_EQ(live_ids, std::vector<ObjectId>{2});
  EXPECT_EQ(discontinuity_count, 1U);
}

TEST(RecordPacerTest, WholeSegmentIsSentWithoutABurst) {
  std::size_t size = 0;
  RecordPacer pacer{Bitrate::from_bytes_per_second(500'000),
                    [&](const InputData& input) { size += input.bytes.size(); }};
  TimePoint now{10s};
  pacer.start_segment(now, {.duration = 2s, .delivery_interval = 2s});
  for (int count = 0; count < 90; ++count)
    pacer.add_record(now, encode_record({.body = Bytes(10'000)}), true);
  for (; now < TimePoint{10'200ms}; now += 5ms) pacer.release_records(now);
  EXPECT_NEAR(size, 110'000, 20'000);
}

TEST(RecordPacerTest, HeartbeatEndsWithinTheReplayLimitOfAnOverdueLongSegment) {
  TimePoint now{10s};
  TimePoint input_time;
  RecordPacer pacer{Bitrate::from_mbps(1), [&](const InputData& /*input*/) { input_time = now; }};
  pacer.start_segment(now, {.duration = 12s, .delivery_interval = 12s});
  for (; now < TimePoint{40s}; now += 5ms) pacer.release_records(now);
  EXPECT_GT(input_time, TimePoint{25s});
  EXPECT_LT(input_time, TimePoint{26s});
}

}  // namespace
}  // namespace fogrelay::cmaf_ingest
