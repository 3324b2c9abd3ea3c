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
            const RenditionPlanner& renditions);
  JoinQueue(const JoinQueue&) = delete;
  JoinQueue& operator=(const JoinQueue&) = delete;

  // A player that already waits keeps its position. It leaves the queue with state::Queued.
  void add_player(TimePoint now, PeerIndex peer, const PlayerUpdate& update);
  // For the queued `session`. Returns nullopt if `update` has a ticket for its position.
  [[nodiscard]] std::optional<QueueTicket> make_ticket(const EdgeSession& session,
                                                       const PlayerUpdate& update) const;
  // Call before the admission of `peer`, which must still be in the queue.
  void record_admission(TimePoint now, PeerIndex peer);
  // The first player for which there is room. No lower JoinPriority passes one that rejoins, unless
  // no departure could make room for it. A first join that too many later ones have overtaken is
  // overdue, and is exempt from the restriction of its JoinClass.
  [[nodiscard]] std::optional<PeerIndex> find_next_player(TimePoint now) const;
  // A player waits at several edges, and one of them counts it.
  [[nodiscard]] std::size_t get_waiting_count() const;
  // The same, without the players that wait for their stream's input.
  [[nodiscard]] std::size_t get_admissible_count() const;

  // One bit for each JoinClass of which a new player that takes `cost` would not have to wait.
  [[nodiscard]] std::uint32_t get_open_class_mask(TimePoint now, ByteRate cost) const;
  // Each referral goes to at most one player, which limits the rate of arrivals at its site.
  void set_referral(const std::optional<JoinReferral>& referral) { referral_ = referral; }
  // Returns the referral's site, if that would admit the player of `session`.
  [[nodiscard]] std::optional<std::uint32_t> take_referral(const EdgeSession& session);

 private:
  using WaitingQueue = std::map<QueuePosition, PeerIndex>;
  struct TrackQueues {
    const EdgeTrack* track = nullptr;
    // The classes have different limits, so they queue apart.
    std::array<WaitingQueue, join_class_count> by_class;
    std::array<std::set<PeerIndex>, join_class_count> counted_peers;

    [[nodiscard]] std::size_t count_peers() const;
  };

  // The admissions that have overtaken find_oldest_player, since that was last admitted.
  struct Overtakes {
    int count = 0;
    int peak_lease_count = 0;
    // Set once the oldest player is overdue. No other first join is admitted before this time.
    std::optional<TimePoint> reservation_end_time;
  };

  void erase_entries(PeerIndex peer, const QueuePosition& position);
  // The first player of the class that the edge could serve if it had no other, or nullptr.
  [[nodiscard]] const WaitingQueue::value_type* find_first_admissible(
      std::size_t class_index) const;
  // The class of the first waiting player that can use fog nodes.
  [[nodiscard]] std::optional<JoinClass> find_oldest_nat_class() const;
  // The earliest first join among the heads of the classes, without those that the edge's feeds or
  // max_edge_only_fraction exclude.
  [[nodiscard]] std::optional<PeerIndex> find_oldest_player() const;
  // Of the whole stream that the player would be admitted to.
  [[nodiscard]] ByteRate get_join_cost(PeerIndex peer) const;
  // The share of the class's players that are admitted, if they are enough to tell.
  [[nodiscard]] std::optional<double> get_admitted_share(JoinClass join_class) const;
  // The NAT class that must be admitted next, because its share has fallen behind another's.
  [[nodiscard]] std::optional<JoinClass> find_lagging_class(JoinClass other_class) const;
  [[nodiscard]] bool has_room(TimePoint now, PeerIndex peer) const;
  [[nodiscard]] bool has_class_room(TimePoint now, JoinClass join_class, ByteRate cost,
                                    ByteRate free_rate) const;
  [[nodiscard]] bool has_cheap_waiting_player() const;

  const EdgeContext& context_;
  PlayerSessions& sessions_;
  const JoinClasses& join_classes_;
  const RenditionPlanner& renditions_;
  std::map<TrackId, TrackQueues> queues_;
  std::uint64_t queue_counter_ = 0;
  Overtakes overtakes_;
  std::optional<JoinReferral> referral_;
};

}  // namespace fogrelay::edge
