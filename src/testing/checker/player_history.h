// The events of one running player that explain a violation. See docs/promises.md.
#pragma once

#include "testing/checker/session_record.h"
#include "wire/messages.h"

namespace fogrelay::checker {

// To bound its size, it keeps only the latest events and those around each call of retain_events.
class PlayerHistory {
 public:
  // An event is merged with a recent one of its kind, whose `peer` and `value` it replaces.
  void add_event(const PlayerEvent& event);
  // Adds `event` only if its value differs from the previous one of its kind, which is at first 0.
  void add_change(const PlayerEvent& event);
  void add_update(RunTime now, NodeIndex edge, const PlayerUpdate& update);
  void add_status(RunTime now, NodeIndex edge, const EdgeStatus& status);
  // Keeps the latest events, and those of the next few seconds.
  void retain_events(RunTime now);
  [[nodiscard]] PackedList<PlayerEvent> take_events();

 private:
  std::vector<PlayerEvent> events_;  // In time order.
  std::size_t retained_count_ = 0;
  RunTime retention_end_time_ = -never;
  std::array<std::uint32_t, player_event_names.size()> values_{};  // For add_change.
  std::optional<NodeIndex> home_edge_;
};

}  // namespace fogrelay::checker
