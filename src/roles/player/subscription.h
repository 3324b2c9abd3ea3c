// One track at a player: its chunks, the fog nodes that supply them, and where playback starts.
#pragma once

#include "roles/player/edge_connection.h"
#include "roles/player/fog_sources.h"
#include "roles/player/start_selector.h"

namespace fogrelay::player {

// It owns no connection to a server and no lease, so those outlast a change of the track.
class Subscription {
 public:
  // The references must outlive *this.
  Subscription(TrackId track_id, const ClusterInfo& cluster, const PlayerHooks& hooks,
               Network& network, Random& random, PlayerOutput& output);

  // Leaves all fog nodes, and replaces the state of the track. References to its parts stay valid,
  // and what the player has learned about fog nodes is kept.
  void change_track(TimePoint now, TrackId track_id);
  // `rtt` is the round trip that `status` completed, or an estimate.
  void handle_status(TimePoint now, const EdgeStatus& status, Duration rtt);
  void handle_edge_stripe(TimePoint now, EdgeConnection& edge, const StripePacket& packet);
  // Logs a gap if chunks may have passed their deadline without the player's knowledge.
  void report_gap(TimePoint now);

  // True if no new chunk comes, and the edges have lost the origin, so that they may miss chunks.
  [[nodiscard]] bool lacks_stream(TimePoint now) const;
  // True if chunks may be nearing their deadline without the player's knowledge.
  [[nodiscard]] bool is_position_stale(TimePoint now) const;
  // These three cover all tracks so far.
  [[nodiscard]] std::uint64_t get_stripe_count() const {
    return earlier_stripe_count_ + assembler_.get_counters().stripe_count;
  }
  [[nodiscard]] std::uint64_t get_corrupt_count() const {
    return earlier_corrupt_count_ + assembler_.get_counters().corrupt_count;
  }
  [[nodiscard]] std::uint64_t get_evidence_count(std::size_t index) const {
    return earlier_evidence_counts_.at(index) + assembler_.get_counters().evidence_counts.at(index);
  }
  [[nodiscard]] StreamInfo& get_stream() { return stream_; }
  [[nodiscard]] ChunkAssembler& get_assembler() { return assembler_; }
  [[nodiscard]] FogSources& get_fog() { return fog_; }
  [[nodiscard]] StartSelector& get_start() { return start_; }

 private:
  const ClusterInfo& cluster_;
  const Settings& settings_ = cluster_.settings;
  const PlayerHooks& hooks_;
  PlayerOutput& output_;
  StreamInfo stream_;
  ChunkAssembler assembler_;
  FogSources fog_;
  StartSelector start_{settings_, stream_, assembler_};
  std::uint64_t earlier_stripe_count_ = 0;
  std::uint64_t earlier_corrupt_count_ = 0;
  decltype(PlaybackCounters::evidence_counts) earlier_evidence_counts_{};
};

}  // namespace fogrelay::player
