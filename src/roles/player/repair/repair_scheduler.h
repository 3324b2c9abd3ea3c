// Asks for the stripes that a chunk lacks and that are no longer on their way.
#pragma once

#include "base/token_bucket.h"
#include "roles/player/edges/edge_client.h"

namespace fogrelay::player {

struct RepairLimits {
  // Chunks that were known before this time have a lower priority at the edge; with nullopt, all.
  std::optional<TimePoint> catch_up_end_time;
  // On a narrow downlink, at most this many requested stripes may be outstanding.
  std::optional<std::uint32_t> window_size;
  TokenBucket* request_bucket = nullptr;  // Set with window_size. Each stripe takes a token.
};

// It asks the cheapest source that can answer in time: the stripe's fog node, then the home edge,
// then its alternative. This is an optimization: RequestHedger keeps the promise.
class RepairScheduler {
 public:
  // The references must outlive *this.
  RepairScheduler(const Settings& settings, Subscription& subscription, EdgeClient& client,
                  const RepairLimits& limits = {})
      : settings_(settings), subscription_(subscription), client_(client), limits_(limits) {}

  void run_tick(TimePoint now);
  void handle_refusal(TimePoint now, std::size_t edge_index, const RepairRefusal& refusal);

 private:
  struct PlannedRepair {
    QueuedRepair repair;
    PendingChunk& chunk;
    Duration timeout{};
    bool is_deferrable = false;
  };

  void schedule_chunk(TimePoint now, SequenceNumber sequence, PendingChunk& chunk);
  // `is_urgent`: the chunk is due, so only requested and scheduled stripes count as in flight.
  void request_missing(TimePoint now, SequenceNumber sequence, PendingChunk& chunk, bool is_urgent);
  [[nodiscard]] bool is_catch_up(TimePoint now, SequenceNumber sequence,
                                 const PendingChunk& chunk) const;
  // The stripes of `chunk` that edges_[edge_index] is still to deliver without a further request.
  [[nodiscard]] StripeMask get_expected_mask(TimePoint now, std::size_t edge_index,
                                             SequenceNumber sequence, const PendingChunk& chunk,
                                             bool is_urgent) const;
  // Adds the stripes of a due chunk that will leave their sources' backlogs before the deadline.
  // Returns false if there is none.
  bool add_scheduled_stripes(TimePoint now, ChunkRepair& repair) const;
  // True if the player has a lower rendition to step down to, or has just stepped down.
  [[nodiscard]] bool can_free_fog_upload() const;
  // For the previous track, and for the oldest chunks of the current one in a request surge.
  void request_substitutes(TimePoint now, ChunkRepair& repair);
  void remove_timed_out(TimePoint now, PendingChunk& chunk);
  // Plans a request for the stripes that `expected` lacks.
  void plan_request(TimePoint now, SequenceNumber sequence, PendingChunk& chunk,
                    const StripeSet& expected, std::size_t edge_index, bool is_catch_up);
  // True if the planned requests must wait for the next batch.
  [[nodiscard]] bool awaits_batch() const;
  // The same for the catch-up after a switch, while a recent request is unanswered.
  [[nodiscard]] bool awaits_catch_up_batch(TimePoint now) const;
  // True if the request can wait for a token of the budget without risk to its chunk.
  [[nodiscard]] bool can_defer_request(TimePoint now, const PlannedRepair& planned) const;
  // Sends all planned requests or none, so that they share their datagrams.
  void send_requests(TimePoint now);
  [[nodiscard]] std::uint32_t count_outstanding_stripes(TimePoint now) const;
  // True if further catch-up must wait for the answers to earlier requests.
  [[nodiscard]] bool is_window_full() const;
  void request_audit(TimePoint now, SequenceNumber sequence, PendingChunk& chunk);
  // `attempt_count` requests for the chunk have timed out.
  [[nodiscard]] std::optional<std::size_t> choose_edge(TimePoint now, std::uint32_t attempt_count,
                                                       bool is_urgent) const;

  const Settings& settings_;
  Subscription& subscription_;
  StreamInfo& stream_ = subscription_.get_stream();
  ChunkAssembler& assembler_ = subscription_.get_assembler();
  EdgeClient& client_;
  FogSources& fog_ = client_.get_timeline().get_fog();
  // Only the current subscription has fog stripes and direct stripes.
  bool has_sources_ = stream_.get_track_id() == client_.get_track_id();
  EdgeSet& edges_ = client_.get_edges();
  std::vector<PlannedRepair> plan_;
  RepairLimits limits_;
  std::uint32_t burst_size_ = 0;         // Zero while earlier requests fill the window.
  std::uint32_t outstanding_count_ = 0;  // Stripes that edges have yet to send.
};

}  // namespace fogrelay::player
