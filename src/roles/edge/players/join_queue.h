// The players that wait at an edge for admission, and which of them fits next.
#pragma once

#include <array>
#include <map>
#include <set>

#include "roles/edge/renditions/rendition_planner.h"

namespace fogrelay::edge {

class JoinQueue {
 public:
  // The references must outlive *this.
  JoinQueue(const EdgeContext& context, PlayerSessions& sessions, const JoinClasses& join_classes,
            const RenditionPlanner& renditions)
      : context_(context),
        sessions_(sessions),
        join_classes_(join_classes),
        renditions_(renditions) {}

  // A player that already waits keeps its position.
  void add_player(TimePoint now, PeerIndex peer, const PlayerUpdate& update);
  // Has no effect if the player does not wait.
  void remove_player(PeerIndex peer);
  // The first player for which there is room. Nobody passes one that rejoins.
  [[nodiscard]] std::optional<PeerIndex> find_next_player(TimePoint now) const;
  // A player waits at several edges, and one of them counts it.
  [[nodiscard]] std::size_t get_waiting_count() const { return counted_peers_.size(); }

 private:
  using WaitingQueue = std::map<QueuePosition, PeerIndex>;

  [[nodiscard]] bool has_room(TimePoint now, PeerIndex peer) const;
  [[nodiscard]] bool has_cheap_waiting_player() const;

  const EdgeContext& context_;
  PlayerSessions& sessions_;
  const JoinClasses& join_classes_;
  const RenditionPlanner& renditions_;
  // The classes have different limits, so they queue apart.
  std::array<WaitingQueue, join_class_count> waiting_queues_;
  std::uint64_t queue_counter_ = 0;
  std::set<PeerIndex> counted_peers_;
};

}  // namespace fogrelay::edge
