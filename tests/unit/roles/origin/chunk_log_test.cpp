#include "roles/origin/chunk_log.h"

#include <gmock/gmock.h>
#include <isa-l/crc.h>

#include "roles/origin/log_format.h"
#include "testing/fakes/virtual_disk.h"

namespace fogrelay::origin {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::size_t record_count = 3;

Bytes make_segment() {
  Bytes segment;
  for (std::uint32_t index = 0; index < record_count; ++index) {
    append_log_record(segment, 5s,
                      seal_chunk({.sequence = SequenceNumber::from_parts(1, index)}, {}, Bytes(100),
                                 {}, derive_signing_key(expand_test_seed(1))));
  }
  return segment;
}

TEST(LogFormatTest, RecoversWholeRecordsOfEveryPrefix) {
  const Bytes segment = make_segment();
  const std::size_t record_size = segment.size() / record_count;
  for (std::size_t size = 0; size <= segment.size(); ++size) {
    const ParsedSegment parsed = parse_segment(ByteView{segment}.first(size));
    ASSERT_EQ(parsed.records.size(), size / record_size);
    ASSERT_EQ(parsed.damaged_size, size % record_size);
  }
}

TEST(LogFormatTest, LosesOnlyTheRecordWithAFlippedBit) {
  Bytes segment = make_segment();
  for (std::size_t bit_index = 0; bit_index < 8 * segment.size(); ++bit_index) {
    segment[bit_index / 8] ^= 1 << (bit_index % 8);
    const ParsedSegment parsed = parse_segment(segment);
    ASSERT_EQ(parsed.records.size(), record_count - 1);
    for (const LogRecord& record : parsed.records) {
      ASSERT_NE(record.header.sequence.get_index(),
                bit_index / 8 / (segment.size() / record_count));
    }
    segment[bit_index / 8] ^= 1 << (bit_index % 8);
  }
}

TEST(LogFormatTest, RefusesUnknownVersion) {
  Bytes record = make_segment();
  record.resize(record.size() / record_count);
  record[3] = 2;
  const int checked_size = static_cast<int>(record.size()) - 4;
  write_big_endian(&record[checked_size], ~crc32_iscsi(record.data(), checked_size, ~0U));
  EXPECT_THAT([&] { return parse_segment(record); },
              ThrowsMessage<std::runtime_error>(HasSubstr("version 2")));
}

TEST(ChunkLogTest, KeepsASegmentThatItCouldNotRead) {
  struct FailingStorage final : Storage {
    void recover_segments(const SegmentParser& parse) override {
      parse({1, Bytes(100), "Input/output error"})();
      parse({2, Bytes(100)})();
    }
    void append_and_sync(TimePoint /*now*/, SegmentId /*id*/, Bytes /*bytes*/) override {}
    std::optional<WriteResult> poll_write_result(TimePoint /*now*/) override { return {}; }
    [[nodiscard]] TimePoint get_next_timeout() const override { return infinite_future; }
    void remove_segment(SegmentId id) override { removed_ids.push_back(id); }
    std::vector<SegmentId> removed_ids;
  } storage;
  const OriginConfig config;
  const ChunkLog log{config, storage, {}};
  EXPECT_THAT(storage.removed_ids, testing::ElementsAre(2));
}

TEST(ChunkLogTest, RefusesLogOfAnotherClusterAndKeepsIt) {
  fakes::VirtualDisk disk{1};
  disk.append_and_sync({}, 1, make_segment());
  ASSERT_TRUE(disk.poll_write_result(TimePoint{1s}));
  OriginConfig config;
  config.cluster = std::make_shared<ClusterInfo>(
      ClusterInfo{.origin_public_key = derive_origin_public_key(expand_test_seed(2))});
  EXPECT_THAT([&] { const ChunkLog log(config, disk, {}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("another stream")));
  EXPECT_EQ(disk.get_used_size(), make_segment().size());
}

}  // namespace
}  // namespace fogrelay::origin
