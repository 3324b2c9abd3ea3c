#include "roles/edge/players/session_state.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "edge_fixture.h"
#include "roles/edge/players/queue_ticket.h"

namespace fogrelay::edge {
namespace {

using namespace state;
using namespace event;

constexpr TimePoint offer_time{10s};
constexpr Offer offer{offer_time};
constexpr Offer reliable_offer{offer_time, true};
constexpr Queued first_entry{{JoinPriority::first_join, 5s, 1}};
constexpr Queued restart_entry{{JoinPriority::restart, 5s, 1}};

// Each column is one state, and each row one event. A dot means that the state does not change.
TEST(SessionStateTest, FollowsTheTransitionTable) {
  const std::map<char, SessionState> states{{'I', Idle{}},
                                            {'Q', first_entry},
                                            {'R', restart_entry},
                                            {'O', Offered{offer}},
                                            {'o', Offered{reliable_offer}},
                                            {'D', Discovering{offer}},
                                            {'d', Discovering{reliable_offer}},
                                            {'S', Streaming{}},
                                            {'A', Streaming{.is_adopted = true}},
                                            {'L', Left{}}};
  constexpr std::string_view columns = "IQOoDdSAL";
  const std::vector<std::pair<std::string_view, SessionEvent>> rows{
      {"......II.", Join{offer_time + 5s}},
      {"......II.", Join{offer_time + 1500ms, true}},
      {"..I.I.II.", Join{offer_time + 1501ms, true}},
      {"RR.......", Enqueue{restart_entry}},
      {".I.......", Dequeue{}},
      {".O.......", Admit{offer_time}},
      {"..Dd.....", Update{}},
      {"....SS...", CompleteDiscovery{}},
      {"AA.......", AdoptLease{}},
      {"..o.d....", SendStatus{.is_reliable = true}},
      {"...O.D...", SendStatus{}},
      {".....D..I", Reconnect{}},
      {"..IILLLL.", Leave{.is_home = true}},
      {"..IIIIII.", Leave{}},
      {"..IIIIII.", End{}}};
  std::set<std::size_t> event_indices;
  for (const auto& [results, event] : rows) {
    event_indices.insert(event.index());
    for (std::size_t index = 0; index < columns.size(); ++index) {
      const char expected = results.at(index) == '.' ? columns[index] : results[index];
      EXPECT_TRUE(get_next_state(states.at(columns[index]), event) == states.at(expected))
          << "state " << columns[index] << " in the row " << results;
    }
  }
  EXPECT_EQ(event_indices.size(), std::variant_size_v<SessionEvent>);
}

TEST(QueueTicketTest, ProvesOnlyItsOwnPlayersStartTime) {
  const auto keys = make_edge_config().keys;
  const QueueTicket ticket = issue_queue_ticket(*keys, {1, 2}, 100s);
  EXPECT_EQ(open_queue_ticket(*keys, {1, 2}, ticket), 100s);
  EXPECT_FALSE(open_queue_ticket(*keys, {1, 3}, ticket));
  EXPECT_FALSE(open_queue_ticket(*keys, {2, 2}, ticket));
  EXPECT_FALSE(open_queue_ticket(*keys, {1, 2}, QueueTicket{99s, ticket.mac}));
  EXPECT_FALSE(open_queue_ticket(*make_key_ring(expand_test_seed(9)), {1, 2}, ticket));
}

}  // namespace
}  // namespace fogrelay::edge
