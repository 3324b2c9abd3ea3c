// One track at a player: its chunks, and where its playback starts and ends.
#pragma once

#include "roles/player/chunks/start_selector.h"
#include "roles/player/edges/edge_connection.h"

namespace fogrelay::player {

// It owns no connection, no fog source and no lease, so those outlast a change of the track.
class Subscription {
 public:
  // The references must outlive *this.
  Subscription(TrackId track_id, const ClusterInfo& cluster, const PlayerHooks& hooks,
               PlaybackLog& log);

  // Makes the chunks before `end_sequence` certain, and drops the others.
  void set_end_sequence(TimePoint now, SequenceNumber end_sequence);
  // Skips every chunk before the end that has not been verified.
  void expire_chunks(TimePoint now);
  // Plays the verified chunks that may be past their deadline, and skips the missing ones before
  // them. Their skips would otherwise wait until the deadline is certain.
  void release_overdue_chunks(TimePoint now);
  // `rtt` is the round trip that `status` completed, or an estimate.
  void handle_status(TimePoint now, const EdgeStatus& status, Duration rtt);
  // Returns the stripe, if `packet` completes one of this track.
  std::optional<Stripe> handle_edge_stripe(TimePoint now, EdgeConnection& edge,
                                           const StripePacket& packet);
  // Logs a gap if chunks may have passed their deadline without the player's knowledge.
  void report_gap(TimePoint now);
  // Returns the chunks after the last confirmed one that, if they exist, may be due by `horizon`.
  // Each is returned once while any is due. Without `has_sources`, a chunk that the origin
  // publishes late is not announced before the next status.
  [[nodiscard]] std::vector<SequenceNumber> take_unannounced_chunks(TimePoint horizon,
                                                                    bool has_sources);

  // True if no new chunk comes, and the edges have lost the origin, so that they may miss chunks.
  [[nodiscard]] bool lacks_stream(TimePoint now) const;
  // True if chunks may be nearing their deadline without the player's knowledge.
  [[nodiscard]] bool is_position_stale(TimePoint now) const;
  // Of the chunks that are known and not verified.
  [[nodiscard]] std::uint32_t count_missing_stripes();
  [[nodiscard]] StreamInfo& get_stream() { return stream_; }
  [[nodiscard]] ChunkAssembler& get_assembler() { return assembler_; }
  [[nodiscard]] StartSelector& get_start() { return start_; }

 private:
  const Settings& settings_;
  PlaybackLog& log_;
  StreamInfo stream_;
  ChunkAssembler assembler_;
  StartSelector start_{settings_, stream_, assembler_};
  StripeReceiver receiver_;  // For all edges.
  std::optional<SequenceNumber> end_sequence_;
  SequenceNumber unannounced_sequence_;  // The last one that take_unannounced_chunks has returned.
};

}  // namespace fogrelay::player
