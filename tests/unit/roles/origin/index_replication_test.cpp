// The stream index through failovers, restarts and lost disks.
#include <gtest/gtest.h>

#include "test_cluster.h"
#include "wire/stream_access.h"

namespace fogrelay::origin {
namespace {

using fakes::DiskState;

const std::uint64_t stream_id = derive_stream_id("main");

void increment_serial(TestCluster& cluster) {
  cluster.matches->set_serial("main", cluster.matches->get_match("main").serial + 1);
}

const StreamIndex& get_edge_index(TestCluster& cluster) {
  return cluster.get_edge(0).follower->get_index();
}

void set_input_enabled(TestCluster& cluster, bool is_enabled) {
  for (std::size_t index = 0; index < cluster.options.origin_count; ++index)
    cluster.get_host(index).receives_input = is_enabled;
}

// Not set if the index of the first edge has no end of the first match.
SequenceNumber find_last_match_chunk(TestCluster& cluster) {
  const IndexRecord* record = get_edge_index(cluster).find_match_end(
      {}, {stream_id, 0}, cluster.get_published_chunks().front()->header.sequence);
  return record != nullptr ? record->predecessor : SequenceNumber{};
}

void restart_all_nodes(TestCluster& cluster) {
  for (std::size_t index = 0; index < cluster.options.origin_count; ++index)
    cluster.kill_origin(index, DiskState::kept);
  for (std::size_t index = 0; index < cluster.options.origin_count + cluster.options.edge_count;
       ++index)
    cluster.start_node(index);
}

// The parameter is the number of origins.
class IndexReplicationTest : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override { cluster.run_for(5s); }

  TestCluster cluster{{.origin_count = GetParam(), .input_rate = Bitrate::from_mbps(1)}};
};

TEST_P(IndexReplicationTest, MatchEndsAtTheLastChunkThatWasSealedBeforeTheControl) {
  const SequenceNumber last_sequence = cluster.sealed_chunks.rbegin()->first;
  increment_serial(cluster);
  cluster.run_for(100ms);
  EXPECT_EQ(find_last_match_chunk(cluster), last_sequence);
  cluster.run_for(1s);
  cluster.expect_exact_index({});
}

TEST_P(IndexReplicationTest, MatchEndsWithoutInputAfterARestartOfAllNodes) {
  set_input_enabled(cluster, false);
  restart_all_nodes(cluster);
  increment_serial(cluster);
  cluster.run_for(4s);
  EXPECT_EQ(find_last_match_chunk(cluster), cluster.get_published_chunks().back()->header.sequence);
}

TEST_P(IndexReplicationTest, RecordsOutlastTheSegmentsOfTheirChunks) {
  const SequenceNumber last_sequence = cluster.sealed_chunks.rbegin()->first;
  increment_serial(cluster);
  cluster.run_for(150s);
  restart_all_nodes(cluster);
  cluster.run_for(4s);
  EXPECT_FALSE(cluster.get_host(0).origin->find_stored_chunk({}, last_sequence));
  EXPECT_EQ(find_last_match_chunk(cluster), last_sequence);
  EXPECT_LT(cluster.get_host(0).disk.get_used_size(), 20U << 20);
}

TEST_P(IndexReplicationTest, RecordsOfARetiredKeyReachANewEdge) {
  const SequenceNumber last_sequence = cluster.sealed_chunks.rbegin()->first;
  increment_serial(cluster);
  cluster.run_for(1s);
  set_input_enabled(cluster, false);
  *cluster.keys = cluster.keys->stage_generation(expand_test_seed(3), expand_test_seed(4));
  cluster.run_for(1s);
  *cluster.keys = cluster.keys->activate_generation();
  cluster.run_for(1s);
  *cluster.keys = cluster.keys->retire_generations();
  cluster.start_node(cluster.options.origin_count);
  cluster.run_for(3s);
  EXPECT_EQ(find_last_match_chunk(cluster), last_sequence);
  // A player that trusts only the active key can verify all spans.
  StreamIndex player_index;
  const IndexUpdate update = get_edge_index(cluster).make_update({}, max_message_size);
  player_index.apply_update(update, std::vector<Key256>{cluster.keys->list_origin_keys().back()});
  EXPECT_EQ(player_index.get_chain({}).get_records().size(),
            get_edge_index(cluster).get_chain({}).get_records().size());
  EXPECT_TRUE(verify_record(*get_edge_index(cluster).get_chain({}).find_newest_record(),
                            {&cluster.keys->get_active().certificate.origin_public_key, 1}));
}

TEST_P(IndexReplicationTest, PeriodsAndCuesOutlastARestartOfAllNodes) {
  const Bytes section(4096, 0xfc);
  for (std::size_t index = 0; index < GetParam(); ++index) {
    cluster.get_host(index).modify_input = [&, has_cue = true](InputData& input) mutable {
      if (std::exchange(has_cue, false)) input.cues = {{section}};
    };
  }
  cluster.run_for(100s);
  restart_all_nodes(cluster);
  cluster.get_edge(0).timeline_cursor.emplace();
  cluster.run_for(5s);
  Bytes indexed_section;
  for (const auto& [id, record] :
       get_edge_index(cluster).get_chain({}, ChainKind::cue).get_records())
    indexed_section.insert(indexed_section.end(), record.cue_section.begin(),
                           record.cue_section.end());
  EXPECT_EQ(indexed_section, section);
  EXPECT_EQ(get_edge_index(cluster).get_chain({}, ChainKind::period).get_records().size(), 2U);
  EXPECT_TRUE(cluster.get_edge(1)
                  .follower->get_index()
                  .get_chain({}, ChainKind::cue)
                  .get_records()
                  .empty());
}

INSTANTIATE_TEST_SUITE_P(OriginCounts, IndexReplicationTest, testing::Values(1, 3));

// journal/bugs/lone-origin-repeats-an-epoch.md
TEST(LostIndexTest, LoneOriginWithoutDiskOrClockTakesANewEpochFromARestartedEdge) {
  TestCluster cluster{{.edge_count = 1}};
  TestHost& host = cluster.get_host(0);
  cluster.run_for(10s);
  const double old_epoch = host.get_metric("origin_epoch");
  cluster.kill_origin(0, DiskState::empty);
  host.wall_clock_error = -10s;
  host.receives_input = false;
  cluster.start_node(0);
  cluster.restart_edge(0);
  cluster.run_for(3s);
  ASSERT_TRUE(host.origin->is_active());
  EXPECT_GT(host.get_metric("origin_epoch"), old_epoch);
}

// journal/bugs/moved-origin-reuses-recent-content-key.md
TEST(LostIndexTest, LoneOriginWithoutDiskUsesNoKeyThatARestartedEdgeHasIndexed) {
  TestCluster cluster{{.edge_count = 1}};
  cluster.run_for(5s);
  const std::uint32_t previous_id = cluster.sealed_chunks.rbegin()->second.header.key_id;
  const std::size_t chunk_count = cluster.sealed_chunks.size();
  cluster.kill_origin(0, DiskState::empty);
  cluster.matches->set_serial("main", 2);
  cluster.start_node(0);
  cluster.restart_edge(0);
  cluster.run_for(4s);
  ASSERT_GT(cluster.sealed_chunks.size(), chunk_count);
  const auto first_entry =
      std::next(cluster.sealed_chunks.begin(), static_cast<std::ptrdiff_t>(chunk_count));
  EXPECT_GT(first_entry->second.header.key_id, previous_id + 1);
}

// The parameter is the seed.
class RandomIndexFaultTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomIndexFaultTest, EdgesAgreeOnAnExactIndex) {
  TestCluster cluster{{.seed = GetParam(), .origin_count = 3, .input_rate = Bitrate::from_mbps(1)}};
  cluster.run_for(4s);
  cluster.loss_probability = 0.1;
  cluster.jitter = 20ms;
  Random& random = cluster.random;
  const auto run_randomly = [&](Duration limit) {
    cluster.run_for(scale_duration(limit, random.generate_fraction()));
  };
  for (int step = 0; step < 12; ++step) {
    const std::size_t index = random.generate_integer() % 3;
    set_input_enabled(cluster, random.generate_fraction() < 0.7);
    increment_serial(cluster);
    run_randomly(60ms);
    if (random.generate_fraction() < 0.5) {
      cluster.kill_origin(index, DiskState::kept);
      run_randomly(1500ms);
      cluster.start_node(index);
    } else {
      cluster.set_isolated(index, true);
      run_randomly(1500ms);
      cluster.set_isolated(index, false);
    }
    run_randomly(1500ms);
    cluster.expect_exact_index({});
  }
  cluster.loss_probability = 0;
  set_input_enabled(cluster, false);
  cluster.run_for(5s);
  cluster.expect_exact_index({});
  const auto list_record_ids = [&](std::size_t edge_index) {
    std::vector<std::uint64_t> ids;
    for (const auto& [id, record] :
         cluster.get_edge(edge_index).follower->get_index().get_chain({}).get_records()) {
      EXPECT_EQ(record.previous_id.value, ids.empty() ? 0 : ids.back());
      ids.push_back(id.value);
    }
    return ids;
  };
  EXPECT_EQ(list_record_ids(0), list_record_ids(1));
  const RecordChain& chain = get_edge_index(cluster).get_chain({});
  EXPECT_EQ(chain.find_newest_record()->match.serial, 12U);
  EXPECT_EQ(chain.get_checkpoint().sequence,
            cluster.get_published_chunks().back()->header.sequence);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomIndexFaultTest, testing::Range<std::uint64_t>(1, 13));

}  // namespace
}  // namespace fogrelay::origin
