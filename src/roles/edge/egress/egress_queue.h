// Orders an edge's stream data: feeds, then admitted players by deadline, then catch-up. Repairs
// may delay a direct stripe, but not until it expires.
//
// A send call costs as much as a dozen further datagrams in it. An edge that is short of CPU time
// therefore holds small grants back, and sends the stripes of several chunks in one call. It also
// sends all queued repairs of a player together, so a backlog of repairs lowers their cost.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <vector>

#include "base/stripes.h"
#include "roles/edge/egress/coalescing_controller.h"
#include "roles/edge/egress/cpu_shortage.h"
#include "roles/edge/egress/stripe_batch.h"
#include "roles/edge/stream/track_set.h"
#include "transport/channel.h"
#include "transport/origin_client.h"
#include "transport/paced_network.h"

namespace fogrelay::edge {

enum class Delivery : std::uint8_t { direct, repair, catch_up };

struct EgressCounters {
  std::uint64_t feed_count = 0;  // In stripes.
  std::uint64_t direct_count = 0;
  std::uint64_t repair_count = 0;
  std::uint64_t catch_up_count = 0;
  std::uint64_t expired_count = 0;
  std::uint64_t player_byte_count = 0;                  // Of stripe data.
  std::map<TrackId, std::uint64_t> player_byte_counts;  // Of real viewers, by track.
  std::uint64_t rehearsal_byte_count = 0;
  std::uint64_t feed_wire_size = 0;
};

class EgressQueue {
 public:
  // The references must outlive *this.
  EgressQueue(const std::shared_ptr<const Settings>& settings, PacedNetwork& network,
              const ChannelServer& server, TrackSet& tracks);

  void add_feed(PeerIndex peer, ChunkId chunk_id, ByteView stripe_indices, bool is_repair);
  // Queues no stripe twice for `peer`, but a repair raises the priority of catch-up stripes in
  // `mask`. A chunk's direct stripes must be added before its repairs.
  void add_stripes(PeerIndex peer, ChunkId chunk_id, StripeMask mask, Delivery delivery);
  // Adds a part of a chunk's direct stripes for a slow line. They are never held back.
  void add_paced_stripes(PeerIndex peer, ChunkId chunk_id, StripeMask mask);
  void prefetch_peer(PeerIndex peer) const {
    if (peer < peers_.size()) prefetch_object(peers_[peer]);
    if (peer < direct_masks_.size()) prefetch_object(direct_masks_[peer]);
  }
  void cancel_repair(PeerIndex peer, ChunkId chunk_id);
  void cancel_all(PeerIndex peer);
  // Cancels the queued direct stripes that are not in `mask`.
  void keep_direct_stripes(PeerIndex peer, StripeMask mask);
  // The stripes of `mask` that are queued.
  [[nodiscard]] StripeMask get_queued_mask(PeerIndex peer, ChunkId chunk_id,
                                           StripeMask mask = all_data_stripes_mask) const;

  void set_capacity_lost(bool has_lost_capacity) { has_lost_capacity_ = has_lost_capacity; }
  // Sends what the egress limit allows, but returns after a time slice so that input is not
  // delayed.
  void send_stripes(TimePoint now);
  // Queues the held stripes that no later chunk has taken along in time. Call every few 10 ms.
  void release_overdue_stripes(TimePoint now);
  [[nodiscard]] std::uint32_t get_coalesced_count() const { return coalescing_.get_chunk_count(); }
  [[nodiscard]] bool lacks_cpu_time() const {
    return next_timeout_ != infinite_future && coalescing_.is_exhausted();
  }
  [[nodiscard]] const CpuShortage& get_cpu_shortage() const { return cpu_shortage_; }
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  // Queued stripes for players, without catch-up and held stripes.
  [[nodiscard]] std::size_t get_backlog_count(TrackId track_id) const;
  // Since when the oldest direct stripe in `mask` has waited for `peer`, or infinite_future.
  [[nodiscard]] TimePoint get_enqueue_time(PeerIndex peer, StripeMask mask);
  [[nodiscard]] bool has_queued_feed(PeerIndex peer) const {
    return peer < peers_.size() && peers_[peer].feed_job_count > 0;
  }
  [[nodiscard]] const EgressCounters& get_counters() const { return counters_; }

 private:
  struct FeedJob {
    ChunkId chunk_id;
    PeerIndex peer = 0;
    std::uint32_t generation = 0;
    std::uint8_t stripe_index = 0;
    bool is_repair = false;
    bool is_sent = false;             // With an earlier job of its peer.
    std::uint32_t next_distance = 0;  // To the peer's next job that is no repair, or 0.

    auto operator<=>(const FeedJob&) const = default;
  };
  struct PendingRepair {
    ChunkId id;
    StripeMask mask = 0;
    StripeMask priority_mask = 0;  // The part of `mask` that is not catch-up.

    [[nodiscard]] StripeMask get_mask(Delivery delivery) const {
      return delivery == Delivery::catch_up ? mask & ~priority_mask : priority_mask;
    }
    [[nodiscard]] std::size_t get_backlog_count() const { return count_stripes(priority_mask); }
  };
  using PendingRepairs = boost::container::small_vector<PendingRepair, 1>;
  struct PeerState {
    std::uint32_t generation = 0;
    std::uint32_t feed_job_count = 0;
    std::uint64_t last_feed_serial = 0;  // Of its last unsent job that is no repair, or 0.
    PendingRepairs repairs;
  };
  // Dense, so that a chunk costs the edge's thread one sequential pass over its recipients.
  struct DirectJob {
    std::vector<StripeMask> masks;           // By PeerIndex.
    std::size_t stripe_count = 0;            // In `masks`.
    PeerIndex next_peer = 0;                 // The masks before it are 0.
    TimePoint start_time = infinite_future;  // Of the first call of send_stripes that found it.
    // When the first pass ended. Its remaining stripes are then held until they are released.
    std::optional<TimePoint> hold_time;
    bool is_held = false;

    [[nodiscard]] StripeMask get_mask(PeerIndex peer) const {
      return peer < masks.size() ? masks[peer] : 0;
    }
  };
  struct DirectKey {
    SequenceNumber sequence;
    bool is_paced = false;

    auto operator<=>(const DirectKey&) const = default;
  };
  using DirectJobs = std::map<DirectKey, DirectJob>;
  struct RepairJob {
    std::deque<PeerIndex> peers;
    TimePoint start_time = infinite_future;  // As in DirectJob.
  };
  using RepairJobs = std::map<SequenceNumber, RepairJob>;
  struct TrackQueue {
    EdgeTrack& track;
    DirectJobs direct_jobs;
    RepairJobs repair_jobs;
    RepairJobs catch_up_jobs;
    std::size_t backlog_count = 0;

    [[nodiscard]] RepairJobs& get_repair_jobs(Delivery delivery) {
      return delivery == Delivery::repair ? repair_jobs : catch_up_jobs;
    }
    // The oldest that is not held.
    [[nodiscard]] DirectJobs::iterator find_direct_job();
    void set_held(DirectJob& job, bool is_held);
    // Of the oldest chunk with a job: infinite_past if it has expired, and nullopt without a job.
    [[nodiscard]] std::optional<TimePoint> find_origin_time(Delivery delivery);
  };
  struct JobChoice {
    TrackQueue* queue = nullptr;
    Delivery delivery{};
    bool is_expiring = false;
  };

  [[nodiscard]] PeerState& get_peer_state(PeerIndex peer);
  [[nodiscard]] StripeMask get_queued_direct_mask(PeerIndex peer, ChunkId chunk_id,
                                                  StripeMask mask) const;
  void add_direct_stripes(PeerIndex peer, ChunkId chunk_id, StripeMask mask, bool is_paced);
  // Each returns false if the egress limit or the end of the time slice stopped it.
  [[nodiscard]] bool send_feeds(TimePoint now);
  [[nodiscard]] bool send_feed_job(FeedJob& job, bool is_stale);
  [[nodiscard]] bool send_direct_job(TimePoint now, TrackQueue& queue);
  [[nodiscard]] bool send_repair_job(TrackQueue& queue, Delivery delivery);
  // Sends or, if `chunk` is nullptr, discards the stripes of `repair` that have `delivery`. Returns
  // true if none remain.
  [[nodiscard]] bool send_repair_run(TrackQueue& queue, PendingRepair& repair, StoredChunk* chunk,
                                     PeerIndex peer, Delivery delivery);
  // Sends the repairs of the queue's track for `peer`, as far as the egress limit allows.
  void send_queued_repairs(TrackQueue& queue, PeerIndex peer);
  // Sends or, if `chunk` is nullptr, discards the stripes of `job` for `peer`. Returns true if none
  // remain.
  [[nodiscard]] bool send_direct_run(TrackQueue& queue, DirectJob& job, StoredChunk* chunk,
                                     PeerIndex peer);
  void prefetch_destination(PeerIndex peer) const;
  // Call before each destination. Returns false if the time slice has ended.
  [[nodiscard]] bool start_destination();
  // The next job for players, or nullopt if there is none.
  [[nodiscard]] std::optional<JobChoice> choose_job(TimePoint now);
  [[nodiscard]] TrackQueue& get_queue(TrackId track_id);
  // Returns the lowest stripes of `run.mask` that the egress limit allowed.
  [[nodiscard]] StripeMask send_run(PeerIndex peer, StoredChunk& chunk, StripeRun run);

  const Settings& settings_;
  PacedNetwork& network_;
  const ChannelServer& server_;
  TrackSet& tracks_;
  StripeBatch batch_;
  std::size_t available_size_ = 0;  // What remains of the egress limit during send_stripes.
  bool has_slice_ended_ = false;
  bool is_cpu_bound_ = false;                // has_slice_ended_ of the previous time slice.
  bool is_sender_backlogged_ = false;        // Since the queue was last empty.
  std::optional<TimePoint> slice_end_time_;  // Set with the first full batch of send_stripes.
  TimePoint yield_time_;                     // When the previous time slice ended.
  CoalescingController coalescing_;
  CpuShortage cpu_shortage_{settings_.playout_deadline / 4};
  bool has_lost_capacity_ = false;
  std::deque<FeedJob> feed_jobs_;               // Repairs come first, in ascending order.
  std::uint64_t feed_serial_ = 0;               // Counts the appended jobs.
  TimePoint feed_busy_time_ = infinite_future;  // Since then, feeds have taken all of the egress.
  std::optional<TimePoint> feed_wait_time_;     // When direct stripes first overtook feed_jobs_.
  std::map<TrackId, TrackQueue> queues_;
  std::vector<PeerState> peers_;
  std::vector<StripeMask> direct_masks_;  // By PeerIndex: includes the peer's masks in all jobs.
  EgressCounters counters_;
  TimePoint next_timeout_ = infinite_future;
};

}  // namespace fogrelay::edge
