// Samples other edges' headroom, so that the reserve holds for the system and not only per edge.
#pragma once

#include <vector>

#include "policy/byte_rate.h"
#include "roles/edge/capacity/overload_detector.h"
#include "transport/delivery_meter.h"
#include "transport/peer_set.h"
#include "wire/messages.h"

namespace fogrelay::edge {

// The estimated sums over all other edges.
struct RemoteAudience {
  AudienceReport report;
  double player_count = 0;
};

// After a failover, the surviving edges have promised more than their share. An edge that returns
// cold must then keep its capacity for their players, and not admit its own.
class HeadroomExchange {
 public:
  // The references must outlive *this.
  HeadroomExchange(const NodeConfig& config, std::uint32_t site_id, const ClientIdentity& identity,
                   Network& network);

  void set_sites(const ClusterInfo& cluster);
  // Returns false if the datagram is for the edge's own channel server.
  [[nodiscard]] bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  void send_reports(TimePoint now, HeadroomReport report);
  // Sends `message` once to any other edge, on this edge's own channel.
  void send_message(TimePoint now, const Site& site, const ControlMessage& message);
  // Tells `detector` if the neighbors' replies show that this edge's egress is saturated.
  void detect_saturation(TimePoint now, std::uint32_t feed_count, bool are_origins_silent,
                         OverloadDetector& detector) const;
  // Returns `counts` plus those that the neighbors have last reported.
  [[nodiscard]] SkipCounts add_neighbor_skips(TimePoint now, SkipCounts counts) const;

  // What this edge must keep free for other edges that are overcommitted: a multiple of
  // `stream_rate`.
  [[nodiscard]] ByteRate get_deficit_share(TimePoint now, ByteRate stream_rate) const;
  using ValueGetter = std::function<double(const HeadroomReport&)>;
  // The estimated sum over all other edges.
  [[nodiscard]] double estimate_sum(TimePoint now, const ValueGetter& get_value) const;
  [[nodiscard]] RemoteAudience estimate_audience(TimePoint now) const;
  [[nodiscard]] bool has_starved_players(TimePoint now) const;
  [[nodiscard]] bool has_silent_neighbor(TimePoint now) const;
  // A random neighbor that could send one more stream.
  [[nodiscard]] std::optional<std::uint32_t> find_spare_neighbor(TimePoint now,
                                                                 Random& random) const;
  // A site for the clients that this edge cannot serve. If this edge `lacks_stream`, any edge that
  // has the stream will do. nullopt: all edges that it knows of are no better.
  [[nodiscard]] std::optional<std::uint32_t> choose_referral(TimePoint now, bool lacks_stream,
                                                             Random& random) const;
  // A random one of the neighbors' referrals for waiting players, with its hop_count incremented.
  [[nodiscard]] std::optional<JoinReferral> choose_join_referral(TimePoint now,
                                                                 Random& random) const;

 private:
  struct Neighbor : PeerConnection {
    HeadroomReport report;
    TimePoint report_time = infinite_past;
    DelayBaseline rtt_baseline;
    // The latest consecutive round trips that have waited in either edge's egress queue.
    int delayed_count = 0;
  };

  // A random one among those whose current report satisfies `is_match`, or nullptr.
  [[nodiscard]] const Neighbor* find_neighbor(TimePoint now, Random& random,
                                              bool (*is_match)(const HeadroomReport&)) const;

  std::uint32_t site_id_;
  PeerSet<Neighbor> neighbors_;
  PeerSet<PeerConnection> other_peers_;  // The latest of send_message that are no neighbors.
  std::vector<std::uint32_t> other_site_ids_;
  double sample_ratio_ = 0;  // The weight of all other edges over that of the neighbors.
  double reported_surplus_ = 0;
};

}  // namespace fogrelay::edge
