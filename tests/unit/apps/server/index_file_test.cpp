#include "apps/server/index_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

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
  // Adds a span after `last_sequence`, and waits for the file.
  void save_span(edge::EdgeConfig& config) const {
    config.index.add_record(sign_record({.id = next_epoch.get_next(),
                                         .first_sequence = next_epoch,
                                         .predecessor = last_sequence,
                                         .match = {stream_id, 2}},
                                        derive_signing_key({})));
    config.save_index(config.index);
    while (!exists(directory / "stream-index.json")) std::this_thread::sleep_for(1ms);
  }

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

TEST_F(IndexFileTest, DamagedFilesDoNotPreventTheStart) {
  for (const char* text : {"", "{", "[1]", R"(["!"])", R"([{"track_id":0,"breaks":[{}]}])"}) {
    for (const char* name : {"match-breaks.json", "stream-index.json"})
      std::ofstream(directory / name) << text;
    EXPECT_TRUE(start_edge().index.get_chains().empty()) << text;
  }
}

}  // namespace
}  // namespace fogrelay::server
