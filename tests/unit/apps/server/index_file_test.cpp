#include "apps/server/index_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "wire/jwt_encoding.h"
#include "wire/stream_access.h"

namespace fogrelay::server {
namespace {

namespace fs = std::filesystem;

class IndexFileTest : public testing::Test {
 protected:
  IndexFileTest() { fs::create_directories(directory); }
  ~IndexFileTest() override { fs::remove_all(directory); }

  [[nodiscard]] edge::EdgeConfig start_edge(const Key256& signing_seed = {}) const {
    edge::EdgeConfig config;
    config.keys = make_key_ring({}, signing_seed);
    persist_stream_index(config, directory);
    return config;
  }
  [[nodiscard]] SignedRecord create_span(std::uint32_t index = 1, TrackId track_id = {}) const {
    return sign_record({.track_id = track_id,
                        .id = {next_epoch.value + index},
                        .first_sequence = next_epoch,
                        .predecessor = last_sequence,
                        .match = {stream_id, 2}},
                       signing_key);
  }
  // Adds a span after `last_sequence`, and waits for the file.
  void save_span(edge::EdgeConfig& config) const {
    config.save_record(create_span());
    config.save_record = {};
  }

  const SigningKey signing_key = derive_signing_key({});
  const fs::path directory =
      fs::temp_directory_path() / ("fogrelay-index-file-test-" + std::to_string(getpid()));
  const std::uint64_t stream_id = derive_stream_id("main");
  const SequenceNumber last_sequence{7728952004596203529};  // Of the fixture's match.
  const SequenceNumber next_epoch = SequenceNumber::from_parts(last_sequence.get_epoch() + 1, 0);
};

TEST_F(IndexFileTest, MatchBreaksOfRelease030BecomeLocalRecords) {
  fs::copy(FIXTURE_DIRECTORY "/release-0.3.0/rotated/state/data/edge-0/match-breaks.json",
           directory);
  edge::EdgeConfig config = start_edge();
  EXPECT_EQ(config.index.find_last_chunk({}, {stream_id, 0}), last_sequence);
  EXPECT_EQ(config.index.get_chain({}).find_newest_record()->key_id, 23993826U);
  save_span(config);

  const StreamIndex index = start_edge().index;
  const IndexRecord* end = index.find_match_end({}, {stream_id, 0}, {last_sequence.value - 3});
  ASSERT_NE(end, nullptr);
  EXPECT_EQ(end->predecessor, last_sequence);
  EXPECT_EQ(index.make_update({}, 1000).signed_records.size(), 1U);
}

TEST_F(IndexFileTest, RecordsOfAnotherClusterAreDiscarded) {
  edge::EdgeConfig config = start_edge();
  save_span(config);
  EXPECT_EQ(start_edge().index.get_chain({}).get_records().size(), 1U);
  EXPECT_TRUE(start_edge(Key256{1}).index.get_chain({}).get_records().empty());
}

TEST_F(IndexFileTest, FileOfRelease040IsConverted) {
  std::ofstream(directory / "stream-index.json")
      << "[\"" << encode_base64url(create_span().signed_bytes) << "\"]";
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(start_edge().index.get_chain({}).get_records().size(), 1U);
  EXPECT_FALSE(exists(directory / "stream-index.json"));
}

TEST_F(IndexFileTest, FileOfOver16MiBIsRead) {
  constexpr std::uint16_t track_count = 20;
  for (TrackId track_id; track_id.value < track_count; ++track_id.value) {
    const edge::EdgeConfig config = start_edge();
    for (std::uint32_t index = 1; index <= 1024; ++index) {
      IndexRecord record{
          .track_id = track_id, .id = {next_epoch.value + index}, .first_sequence = next_epoch};
      record.cue_section.resize(900);
      config.save_record(sign_record(record, signing_key));
    }
  }
  ASSERT_GT(file_size(directory / "stream-index.log"), 16U << 20);
  const StreamIndex index = start_edge().index;
  EXPECT_EQ(index.get_chains().size(), track_count);
  for (const auto& [key, chain] : index.get_chains()) EXPECT_EQ(chain.get_records().size(), 1024U);
}

TEST_F(IndexFileTest, FileDoesNotGrowWithTheRestartsOrTheRecordsThatAChainDrops) {
  for (std::uint32_t index = 1; index < 30'000;) {
    const edge::EdgeConfig config = start_edge();
    for (int count = 0; count < 1000; ++count) config.save_record(create_span(index++));
  }
  EXPECT_LT(file_size(directory / "stream-index.log"), 2U << 20);
}

TEST_F(IndexFileTest, FailedWriteIsRepeatedWithoutAFurtherRecord) {
  const edge::EdgeConfig config = start_edge();
  fs::remove(directory);
  config.save_record(create_span());
  std::this_thread::sleep_for(100ms);
  fs::create_directories(directory);
  for (int count = 0; count < 3000 && !exists(directory / "stream-index.log"); ++count)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(start_edge().index.get_chain({}).get_records().size(), 1U);
}

TEST_F(IndexFileTest, DamagedFilesDoNotPreventTheStart) {
  for (const char* text : {"", "{", "[1]", R"(["!"])", R"([{"track_id":0,"breaks":[{}]}])"}) {
    for (const char* name : {"match-breaks.json", "stream-index.json", "stream-index.log"})
      std::ofstream(directory / name) << text;
    EXPECT_TRUE(start_edge().index.get_chains().empty()) << text;
  }
}

}  // namespace
}  // namespace fogrelay::server
