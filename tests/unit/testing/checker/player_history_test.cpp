#include "testing/checker/player_history.h"

#include <gmock/gmock.h>

namespace fogrelay::checker {
namespace {

void add_refusals(PlayerHistory& history, RunTime start, RunTime end, Duration interval) {
  for (RunTime time = start; time < end; time += interval)
    history.add_event({time, PlayerEventKind::repair_refusal});
}

TEST(PlayerHistoryTest, MergesABurstOfOneKind) {
  PlayerHistory history;
  add_refusals(history, 0s, 300ms, 10ms);
  const std::vector<PlayerEvent> events = history.take_events().unpack_elements();
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0].count, 25);
  EXPECT_EQ(events[1].time, 250ms);
}

TEST(PlayerHistoryTest, KeepsTheEventsAroundARetentionAndTheLatest) {
  PlayerHistory history;
  add_refusals(history, 0s, 100s, 1s);
  history.retain_events(100s);
  add_refusals(history, 100s, 1000s, 1s);
  const std::vector<PlayerEvent> events = history.take_events().unpack_elements();
  ASSERT_EQ(events.size(), 32 + 6 + 32);
  EXPECT_EQ(events[0].time, 68s);
  EXPECT_EQ(events[37].time, 105s);
  EXPECT_EQ(events[38].time, 968s);
}

TEST(PlayerHistoryTest, BoundsTheRetainedEvents) {
  PlayerHistory history;
  for (RunTime time{}; time < 1000s; time += 1s) {
    history.retain_events(time);
    history.add_event({time, PlayerEventKind::skip});
  }
  EXPECT_EQ(history.take_events().unpack_elements().size(), 512 + 32);
}

}  // namespace
}  // namespace fogrelay::checker
