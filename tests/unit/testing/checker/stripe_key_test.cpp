// A stripe counts only for the session whose key authenticates it, and for the chunk of its tag.
#include "scripted_run.h"
#include "support/recording_network.h"

namespace fogrelay::checker {
namespace {

using testing::IsEmpty;

constexpr Key128 first_key{1};
constexpr Key128 second_key{2};
constexpr Key128 third_key{3};

// The player skips chunk 100, whose t0 is 10 s, although it has asked both edges.
class StripeKeyTest : public ScriptedRun {
 protected:
  void SetUp() override {
    publish_chunks();
    admit_player(player);
    add_key(edge, first_key);
    add_key(fog, first_key);
    send_update(0s, 1);
    play_chunks(player, 0, 98);
  }
  void add_key(NodeIndex sender, const Key128& key) {
    get_node(player).record_stripe_key(get_address(sender), key);
  }
  void send_update(RunTime now, std::uint64_t player_id, StripeMask mask = 0) {
    trace_message(player, now, Direction::sent, edge,
                  PlayerUpdate{.direct_mask = mask, .player_id = player_id});
  }
  void change_account(RunTime now) {
    get_node(player).record_account(1);
    send_update(now, 2);
    add_key(edge, second_key);
    add_key(fog, second_key);
    get_node(player).record_notice(now, PlayerNotice::admitted);
    trace_message(player, now, Direction::received, edge,
                  EdgeStatus{.is_admitted = true, .latest_sequence = get_sequence(99)});
    play_chunks(player, 98, 100, 200ms, now);
  }
  void receive_stripe(RunTime now, NodeIndex sender, const Key128& key,
                      const StripeHeader& header) {
    RecordingNetwork network;
    fogrelay::send_stripe(network, {}, key, {}, header, Bytes(50));
    get_node(player).record_receive(now, sender, network.datagrams.at(0).bytes);
  }
  void receive_from_edge(RunTime now, const Key128& key) {
    for (std::uint8_t index = 0; index < data_stripe_count; ++index)
      receive_stripe(now, edge, key, {get_sequence(100), index});
  }
  void request_repair(NodeIndex peer) {
    trace_message(player, 11s, Direction::sent, peer,
                  RepairRequest{.requests = {{get_sequence(100), all_data_stripes_mask}}});
  }
  RuleCounts skip_chunk() {
    get_node(player).record_skip(12s, get_sequence(100), SkipReason::deadline);
    play_chunks(player, 101, end_index, 200ms, 12s);
    RuleCounts counts = find_violations("skip");
    SetUp();
    return counts;
  }
  RuleCounts request_and_skip_chunk() {
    for (const NodeIndex peer : {edge, second_edge}) request_repair(peer);
    return skip_chunk();
  }
};

TEST_F(StripeKeyTest, EdgesStripesCountOnlyOnChannelsOfThePresentAccount) {
  change_account(10100ms);
  receive_from_edge(10300ms, first_key);
  EXPECT_THAT(request_and_skip_chunk(), IsEmpty());

  change_account(10100ms);
  add_key(edge, third_key);  // The player has replaced the channel of second_key.
  receive_from_edge(10300ms, second_key);
  EXPECT_EQ(request_and_skip_chunk(), (RuleCounts{{"delivered_chunk_skipped", 1}}));
}

TEST_F(StripeKeyTest, StripesThatThePreviousAccountReceivedDoNotCountForTheNext) {
  receive_from_edge(10150ms, first_key);
  change_account(10200ms);
  EXPECT_THAT(request_and_skip_chunk(), IsEmpty());
}

TEST_F(StripeKeyTest, TheyStillCountForASkipThatIsLoggedAfterTheChange) {
  play_chunks(player, 98, 100);
  receive_from_edge(10150ms, first_key);
  get_node(player).record_account(1);
  send_update(12100ms, 2);
  get_node(player).record_skip(12200ms, get_sequence(100), SkipReason::deadline);
  get_node(player).record_leave(12200ms);
  EXPECT_EQ(find_violations("skip"), (RuleCounts{{"delivered_chunk_skipped", 1}}));
}

TEST_F(StripeKeyTest, FogNodesStripesCountOnlyWithThePresentKeyOfTheirSessionId) {
  const auto receive_from_fog = [&](const Key128& key) {
    change_account(10100ms);
    for (std::uint8_t id = 1; id <= data_stripe_count; ++id) {
      trace_message(
          player, 10200ms, Direction::sent, fog,
          SubscriptionUpdate{.session_id = id, .ticket = Ticket{id, get_parity_index(id)}});
      receive_stripe(10200ms, fog, key, {get_sequence(100), get_parity_index(id), id});
    }
    return request_and_skip_chunk();
  };
  EXPECT_THAT(receive_from_fog(first_key), IsEmpty());
  EXPECT_EQ(receive_from_fog(second_key), (RuleCounts{{"decodable_chunk_skipped", 1}}));
}

// A request for direct stripes covers only the chunks that the player has not heard of.
TEST_F(StripeKeyTest, ShortHeaderOfAnEarlierEpochNamesNoChunkOfThePresentOne) {
  const auto hear_index_150 = [&](std::uint32_t epoch) {
    trace_message(
        player, 9900ms, Direction::received, second_edge,
        EdgeStatus{.is_admitted = true, .latest_sequence = SequenceNumber::from_parts(0, 140)});
    receive_stripe(9900ms, edge, first_key, {get_sequence(1)});
    receive_stripe(9900ms, edge, first_key, {SequenceNumber::from_parts(epoch, 150)});
    send_update(9900ms, 1, all_data_stripes_mask);
    play_chunks(player, 98, 100);
    request_repair(second_edge);
    return skip_chunk();
  };
  EXPECT_THAT(hear_index_150(0), IsEmpty());
  EXPECT_EQ(hear_index_150(1), (RuleCounts{{"no_second_edge_asked", 1}}));
}

}  // namespace
}  // namespace fogrelay::checker
