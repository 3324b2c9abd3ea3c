// Orders an edge's stream data: feeds, then admitted players by deadline, then catch-up. Repairs
// may delay a direct stripe, but not until it expires.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <vector>

#include "base/stripes.h"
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
  std::uint64_t player_byte_count = 0;  // Of stripe data.
  std::uint64_t feed_wire_size = 0;
};

class EgressQueue {
 public:
  // The references must outlive *this.
  EgressQueue(const std::shared_ptr<const Settings>& settings, PacedNetwork& network,
              const ChannelServer& server, TrackSet& tracks);

  void add_feed(PeerIndex peer, ChunkId chunk_id, ByteView stripe_indices, bool is_repair);
  // Ignores the stripes that are already queued for `peer`.
  void add_stripes(PeerIndex peer, ChunkId chunk_id, StripeMask mask, Delivery delivery);
  void cancel_repair(PeerIndex peer, ChunkId chunk_id);
  void cancel_all(PeerIndex peer);
  // Cancels the queued direct stripes that are not in `mask`.
  void keep_direct_stripes(PeerIndex peer, StripeMask mask);
  [[nodiscard]] StripeMask get_queued_mask(PeerIndex peer, ChunkId chunk_id) const;

  void set_capacity_lost(bool has_lost_capacity) { has_lost_capacity_ = has_lost_capacity; }
  // Sends what the egress limit allows.
  void send_stripes(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  // Queued stripes for players, without catch-up.
  [[nodiscard]] std::size_t get_backlog_count(TrackId track_id) const;
  // Since when a direct stripe in `mask` has waited for `peer`, or infinite_future.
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

    auto operator<=>(const FeedJob&) const = default;
  };
  struct PendingChunk {
    ChunkId id;
    StripeMask direct_mask = 0;
    StripeMask repair_mask = 0;
    bool is_catch_up = false;  // Applies to repair_mask.

    [[nodiscard]] std::size_t get_backlog_count() const {
      return count_stripes(direct_mask) + (is_catch_up ? 0 : count_stripes(repair_mask));
    }
  };
  // Normally one, stored inline so that a pass over all peers reads memory in order.
  using PendingChunks = boost::container::small_vector<PendingChunk, 1>;
  struct PeerState {
    std::uint32_t generation = 0;
    std::uint32_t feed_job_count = 0;
    PendingChunks pending_chunks;
  };
  struct Job {
    std::deque<PeerIndex> peers;
    TimePoint start_time = infinite_future;  // Of the first call of send_stripes that found it.
  };
  using JobMap = std::map<SequenceNumber, Job>;
  struct TrackQueue {
    EdgeTrack& track;
    JobMap direct_jobs;
    JobMap repair_jobs;
    JobMap catch_up_jobs;
    std::size_t backlog_count = 0;

    [[nodiscard]] JobMap& get_jobs(Delivery delivery);
    // The origin time of the oldest chunk in `jobs`, or infinite_past if that has expired.
    [[nodiscard]] TimePoint get_origin_time(const JobMap& jobs) const;
  };
  struct JobChoice {
    TrackQueue* queue = nullptr;
    Delivery delivery{};
    bool is_expiring = false;
  };

  [[nodiscard]] PeerState& get_peer_state(PeerIndex peer);
  // Each returns false if the egress limit stopped it.
  [[nodiscard]] bool send_feeds(TimePoint now);
  [[nodiscard]] bool send_oldest_job(TrackQueue& queue, Delivery delivery);
  // The next job for players, or nullopt if there is none.
  [[nodiscard]] std::optional<JobChoice> choose_job(TimePoint now);
  void remove_direct_stripes(PendingChunk& pending, StripeMask mask);
  [[nodiscard]] TrackQueue& get_queue(TrackId track_id);
  // Returns the lowest stripes of `run.mask` that the egress limit allowed.
  [[nodiscard]] StripeMask send_run(PeerIndex peer, StoredChunk& chunk, StripeRun run);

  const Settings& settings_;
  PacedNetwork& network_;
  const ChannelServer& server_;
  TrackSet& tracks_;
  StripeBatch batch_;
  std::size_t available_size_ = 0;  // What remains of the egress limit during send_stripes.
  bool has_lost_capacity_ = false;
  std::deque<FeedJob> feed_jobs_;               // Repairs come first, in ascending order.
  TimePoint feed_busy_time_ = infinite_future;  // Since then, feeds have taken all of the egress.
  std::map<TrackId, TrackQueue> queues_;
  std::vector<PeerState> peers_;
  EgressCounters counters_;
  TimePoint next_timeout_ = infinite_future;
};

}  // namespace fogrelay::edge
