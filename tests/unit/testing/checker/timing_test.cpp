#include "scripted_run.h"

namespace fogrelay::checker {
namespace {

using Json = nlohmann::json;

// Every path has a one-way delay of 20 ms. A chunk's last byte arrives 60 ms after its first.
class TimingTest : public ScriptedRun {
 protected:
  TimingTest() {
    description.get_input_time = [](std::uint64_t offset) {
      return get_t0(offset / chunk_size) + (offset % chunk_size == chunk_size - 1 ? 60ms : 0ms);
    };
    description.nodes[player].true_cap = {8'008'000};  // A chunk takes 1 ms.
  }

  // The first stripe arrives 120 ms after t0, and the other 19 after `delay`.
  void deliver_chunk(std::uint32_t index, Duration delay = 130ms, bool is_repair = false) {
    for (std::uint8_t stripe = 0; stripe < data_stripe_count; ++stripe) {
      get_node(player).record_receive(
          get_t0(index) + (stripe == 0 ? 120ms : delay), edge,
          create_stripe({get_sequence(index), stripe, 0, is_repair && stripe > 0}));
    }
  }
  void release_chunk(std::uint32_t index, Duration delay, bool has_keyframe = false) {
    const Bytes payload = get_payload(index);
    get_node(player).record_play(
        get_t0(index) + delay,
        {.sequence = get_sequence(index),
         .payload = payload,
         .random_access_offset = has_keyframe ? std::optional{0U} : std::nullopt});
  }
  void play_promptly(std::uint32_t first, std::uint32_t end) {
    for (std::uint32_t index = first; index < end; ++index) {
      deliver_chunk(index);
      release_chunk(index, 130ms);
    }
  }
  static Json describe_phase(int count, int p50, int p90, int p99, int max) {
    return {{"count", count}, {"p50", p50}, {"p90", p90}, {"p99", p99}, {"max", max}};
  }
};

TEST_F(TimingTest, RelayPhasesMergeOverNodesAndShards) {
  publish_chunks();
  for (std::uint32_t index = 0; index < 10; ++index) {
    const RunTime t0 = get_t0(index);
    for (std::uint8_t stripe = 0; stripe < data_stripe_count; ++stripe) {
      const Bytes datagram = create_stripe({get_sequence(index), stripe});
      get_node(origin).record_send(t0 + 62ms + stripe * 1us, edge, datagram, 100);
      get_node(edge).record_receive(t0 + 70ms + stripe * 1ms, origin, datagram);
      get_node(second_edge).record_receive(t0 + 95ms, origin, datagram);
    }
    get_node(fog).record_receive(t0 + 110ms, edge, create_feed_stripe(index, 0));
    get_node(fog).record_receive(t0 + 150ms, edge, create_feed_stripe(index, 1));
    get_node(second_fog)
        .record_receive(t0 + (index == 9 ? 400ms : 100ms), edge, create_feed_stripe(index, 0));
  }
  const Json phases = finish_run()["timing"]["chunk_ms"];
  EXPECT_EQ(phases["left_origin"], describe_phase(10, 62, 62, 62, 62));
  EXPECT_EQ(phases["reached_edge"], describe_phase(20, 89, 95, 95, 95));
  EXPECT_EQ(phases["reached_fog_node"], describe_phase(20, 110, 110, 400, 400));
  EXPECT_EQ(phases["released"]["count"], 0);
  EXPECT_TRUE(phases["released"]["p50"].is_null());
}

TEST_F(TimingTest, SlowChunksHaveTheirOwnOrAnEarlierChunksCause) {
  publish_chunks();
  admit_player(player);
  play_promptly(0, 30);
  deliver_chunk(31);
  deliver_chunk(30, 330ms, /*is_repair=*/true);
  release_chunk(30, 330ms);
  release_chunk(31, 230ms);
  play_promptly(32, 40);
  for (std::uint32_t index = 40; index < 48; ++index) deliver_chunk(index);
  for (std::uint32_t index = 40; index < 48; ++index)
    release_chunk(index, get_t0(49) - get_t0(index), /*has_keyframe=*/index == 40);
  play_promptly(48, 100);
  get_node(player).record_leave(get_t0(101));

  const Json timing = finish_run()["timing"];
  const Json& phases = timing["chunk_ms"];
  EXPECT_EQ(phases["input_complete"], describe_phase(100, 60, 60, 60, 60));
  EXPECT_EQ(phases["direct_limit"], describe_phase(100, 101, 101, 101, 101));
  EXPECT_EQ(phases["path_limit"], phases["direct_limit"]);
  EXPECT_EQ(phases["first_stripe"], describe_phase(100, 120, 120, 120, 120));
  EXPECT_EQ(phases["decodable"], describe_phase(100, 130, 130, 130, 330));
  EXPECT_EQ(phases["decodable_in_order"], describe_phase(100, 130, 130, 230, 330));
  EXPECT_EQ(phases["released"], describe_phase(100, 130, 130, 800, 900));

  const Json& all = timing["causes"]["all"];
  EXPECT_EQ(all["count"], 100);
  EXPECT_EQ(all["own"]["session_start"], 0.2);
  EXPECT_EQ(all["own"]["chunk_duration"], 0.7);
  EXPECT_EQ(all["own"]["repair"], 0.01);
  EXPECT_EQ(all["inherited"]["repair"], 0.01);
  EXPECT_EQ(all["own"]["keyframe_hold"], 0.01);
  EXPECT_EQ(all["inherited"]["keyframe_hold"], 0.07);
  const Json& slowest = timing["causes"]["slowest_1_percent"];
  EXPECT_EQ(slowest["min_ms"], 800);
  EXPECT_EQ(slowest["own"]["keyframe_hold"], 0.5);
  EXPECT_EQ(slowest["inherited"]["keyframe_hold"], 0.5);
}

TEST_F(TimingTest, ASlowLineOrTcpIsTheCauseOfItsChunks) {
  for (const std::string cause : {"tcp", "slow_line"}) {
    if (cause == "slow_line") description.nodes[player].true_cap = {159'000};
    publish_chunks();
    admit_player(player);
    Address address = get_address(edge);
    address.transport = Transport::tcp;
    get_node(player).record_message(
        0s, Direction::received, address,
        encode_control_message(EdgeStatus{.is_admitted = true, .direct_mask = 1}));
    play_promptly(0, 40);
    EXPECT_EQ(finish_run()["timing"]["causes"]["all"]["own"][cause], 0.5);
  }
}

TEST_F(TimingTest, AJoinCountsInThePhasesThatItReached) {
  publish_chunks();
  admit_player(player);
  get_node(second_player).record_join(1s);
  trace_message(second_player, 1080ms, Direction::received, edge, EdgeStatus{});
  play_promptly(0, 5);
  const Bytes payload = get_payload(5);
  get_node(player).record_play(
      700ms,
      {.sequence = get_sequence(5), .payload = payload, .fog_bytes = 501, .edge_bytes = 500});
  const Json joins = finish_run()["timing"]["join_ms"];
  for (const auto& [phase, max_ms, unreached_count] : {std::tuple{"answer", 80, 0},
                                                       {"admission", 50, 1},
                                                       {"first_play", 180, 1},
                                                       {"fed_by_fog", 750, 1}}) {
    EXPECT_EQ(joins[phase]["max"], max_ms) << phase;
    EXPECT_EQ(joins[phase]["unreached"], unreached_count) << phase;
  }
}

TEST_F(TimingTest, SitesHaveTheirOwnViewersSkipsAndLoans) {
  description.nodes[second_player].site_index = 1;
  publish_chunks();
  admit_player(player);
  admit_player(second_player);
  play_chunks(player, 0, end_index);
  play_chunks(second_player, 0, 75);
  play_chunks(second_player, 80, end_index);
  send_stripe(fog, 3s, player, 600);
  send_stripe(fog, 3s, second_player, 200);
  send_stripe(second_fog, 3s, second_player, 200);
  const Json result = finish_run();
  const Json& sites = result["sites"];
  ASSERT_EQ(sites.size(), 2);
  EXPECT_EQ(sites[0]["carried"], 1);
  EXPECT_EQ(sites[0]["skip_free_fraction"], 1);
  EXPECT_EQ(sites[0]["borrowed_fraction"], 0);
  EXPECT_EQ(sites[0]["lent_fraction"], 0.25);
  EXPECT_EQ(sites[1]["admitted"], 1);
  EXPECT_EQ(sites[1]["carried"], 0);
  EXPECT_EQ(sites[1]["skip_free_fraction"], 0);
  EXPECT_EQ(sites[1]["borrowed_fraction"], 0.5);
  EXPECT_EQ(result["timeline"][3]["borrowed_fraction"], 0.2);
  EXPECT_EQ(result["timeline"][6]["skip_free_fraction"], 1);
  EXPECT_EQ(result["timeline"][7]["skip_free_fraction"], 0.5);
  EXPECT_EQ(result["timeline"][19]["skip_free_fraction"], 0.5);
}

}  // namespace
}  // namespace fogrelay::checker
