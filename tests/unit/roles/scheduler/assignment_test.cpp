// A scheduler's answers during an overload, and to a restarted player.
#include "roles/scheduler/holder_table.h"
#include "roles/scheduler/request_gate.h"
#include "scheduler_fixture.h"

namespace fogrelay::scheduler {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class AssignmentTest : public SchedulerFixture {
 protected:
  using Slot = std::tuple<std::uint64_t, std::uint8_t, std::uint32_t>;  // Node, stripe and holder.

  static AssignmentRequest make_request(const std::string& account, std::uint64_t player_id = 1,
                                        std::uint64_t predecessor_id = 0) {
    return {.request_id = 1,
            .lease = issue_lease({}, {.viewer_id = derive_viewer_id({}, account),
                                      .expiry = 1000h,
                                      .player_id = player_id,
                                      .predecessor_player_id = predecessor_id}),
            .nat_type = NatType::open,
            .needed_count = data_stripe_count,
            .extra_count = max_stripes_per_player};
  }
  std::set<Slot> join_player(const std::string& account, std::uint64_t player_id,
                             std::uint64_t predecessor_id = 0) {
    Client player{*this, PeerRole::viewer, account};
    std::set<Slot> slots;
    for (const Assignment& assignment :
         send_request<Assignment>(player, make_request(account, player_id, predecessor_id))) {
      for (const FogGrant& grant : assignment.grants)
        slots.emplace(grant.node_id, grant.ticket.stripe_index, grant.ticket.holder_id);
    }
    return slots;
  }
  void fill_pool() {
    needed_count = 100;
    now += 1s;
    send_heartbeats({});
  }
};

TEST_F(AssignmentTest, OverloadedSchedulerAnswersHeartbeatsAndRefusesPlayersWithIncreasingDelays) {
  input_delay = RequestGate::max_input_delay + 1ms;
  send_heartbeats({});  // Throws unless each has a reply.
  Duration previous_delay = RequestGate::min_retry_delay - 1us;
  for (int index = 0; index < 100; ++index) {
    const std::string account = std::to_string(index);
    Client player{*this, PeerRole::viewer, account};
    const Assignment answer = send_request<Assignment>(player, make_request(account)).at(0);
    EXPECT_TRUE(answer.is_refused && answer.is_last);
    EXPECT_THAT(answer.grants, IsEmpty());
    EXPECT_GT(answer.retry_after, std::exchange(previous_delay, answer.retry_after));
  }
  input_delay = RequestGate::max_input_delay;
  EXPECT_THAT(join_player("later", 1), SizeIs(data_stripe_count));
}

TEST_F(AssignmentTest, IgnoresARepetitionThatWasQueuedBeforeTheAnswerLeft) {
  Client player{*this, PeerRole::viewer, "viewer"};
  ASSERT_THAT(send_request<Assignment>(player, make_request("viewer")), testing::Not(IsEmpty()));
  now += 100ms;
  input_delay = 51ms;
  EXPECT_THAT(send_request<Assignment>(player, make_request("viewer")), IsEmpty());
  input_delay = 49ms;
  EXPECT_THAT(send_request<Assignment>(player, make_request("viewer")), testing::Not(IsEmpty()));
}

TEST_F(AssignmentTest, AnswerOfAFullPoolCarriesARetryTime) {
  fill_pool();
  Client player{*this, PeerRole::viewer, "viewer"};
  const Assignment answer = send_request<Assignment>(player, make_request("viewer")).at(0);
  EXPECT_FALSE(answer.is_refused);
  EXPECT_GT(answer.retry_after, 0us);
}

TEST_F(AssignmentTest, EachRestartTakesOverTheSlotsInAFullPool) {
  const std::set<Slot> slots = join_player("viewer", 1);
  ASSERT_THAT(slots, SizeIs(data_stripe_count));
  fill_pool();
  EXPECT_EQ(join_player("viewer", 2, 1), slots);
  EXPECT_EQ(join_player("viewer", 3, 2), slots);
  now += HolderTable::takeover_duration;
  fill_pool();
  EXPECT_THAT(join_player("viewer", 3, 2), IsEmpty());
}

TEST_F(AssignmentTest, NoOtherAccountOrStreamTakesOverTheSlots) {
  const std::uint32_t holder_id = std::get<2>(*join_player("viewer", 1).begin());
  EXPECT_NE(std::get<2>(*join_player("viewer", 2).begin()), holder_id);
  EXPECT_NE(std::get<2>(*join_player("other", 1).begin()), holder_id);
  fill_pool();
  EXPECT_THAT(join_player("third", 2, 1), IsEmpty());
  EXPECT_THAT(join_player("viewer", 3), IsEmpty());
}

TEST_F(AssignmentTest, PlayerKeepsItsHolderIdAcrossChannelsAndRestartsOfTheScheduler) {
  const std::uint32_t holder_id = std::get<2>(*join_player("viewer", 1).begin());
  EXPECT_NE(holder_id, 0);
  start_scheduler();
  for (const Slot& slot : join_player("viewer", 1)) EXPECT_EQ(std::get<2>(slot), holder_id);
}

}  // namespace
}  // namespace fogrelay::scheduler
