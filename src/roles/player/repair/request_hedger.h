// The owner of the promise that a chunk is skipped only if no reachable edge delivers it in time.
// See journal/deadline-guard.md.
#pragma once

#include "roles/player/edges/edge_client.h"

namespace fogrelay::player {

// One edge's part in the evidence for one chunk.
struct EdgeEvidence {
  bool is_selected = false;  // By EdgeSet::choose_hedge_edges.
  bool is_refusing = false;
  StripeMask requested_mask = 0;  // As repairs or as granted direct stripes.
};

// Returns `refused` if two of `edges` are refusing, and `asked` if each of two is either refusing
// or has a request that completes `received`. Otherwise returns `not_due`. If there is only one
// edge, it suffices.
[[nodiscard]] SkipEvidence evaluate_evidence(const StripeSet& received,
                                             std::span<const EdgeEvidence> edges);
// Returns the stripes to request from edges[index] for a due chunk. They differ from those of the
// other edges where possible, so that two partial answers add up.
[[nodiscard]] StripeMask choose_due_stripes(const StripeSet& received,
                                            std::span<const EdgeEvidence> edges, std::size_t index);

// After each tick, every due chunk of one track is verified, or has been requested in full from two
// edges. A refusal in force replaces the request to the edge that sent it. A chunk is due once a
// later request might miss the earliest deadline that the chunk can have.
//
// It reads only facts: bounds on deadlines, received stripes, requests, grants and refusals.
// A prediction of which stripes will arrive sets only a request's priority, so an error in
// RepairScheduler can cost bytes or delay, but cannot break the promise.
class RequestHedger {
 public:
  // The references must outlive *this. A narrow line needs `backlog` for all missing stripes.
  RequestHedger(Subscription& subscription, EdgeClient& client, Duration backlog = {})
      : subscription_(subscription), client_(client), backlog_(backlog) {}

  // Call in every tick with an active lease, after anything that cancels requests.
  void run_tick(TimePoint now);
  // Call before the channels are replaced. Sends the requests that cannot wait for new ones.
  void prepare_reconnect(TimePoint now);
  // A chunk that the player has not heard of cannot be requested by its number. While one may be
  // due, returns the edges from which to request all direct stripes.
  [[nodiscard]] EdgeSelection select_stream_edges(TimePoint now) const;

 private:
  // A chunk is due if its request must leave by `horizon`. With `counts_grants`, granted direct
  // stripes count as requested.
  void hedge_chunks(TimePoint now, TimePoint horizon, bool counts_grants);
  void hedge_unannounced_chunks(TimePoint now, TimePoint horizon, bool counts_grants);
  void request_missing_key(TimePoint now, const ChunkHeader& header);
  void hedge_chunk(TimePoint now, SequenceNumber sequence, PendingChunk& chunk, bool counts_grants);

  Subscription& subscription_;
  EdgeClient& client_;
  Duration backlog_;
  EdgeSet& edges_ = client_.get_edges();
  // Grants, and refusals of grants, concern only the current track.
  bool is_current_ = subscription_.get_stream().get_track_id() == client_.get_track_id();
  RepairBatch batch_;
};

}  // namespace fogrelay::player
