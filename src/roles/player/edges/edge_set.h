// A player's edges. The current one is the home edge, which counts the lease: the edge that
// admitted the player, or the next usable one while that edge is not.
#pragma once

#include <bitset>

#include "roles/player/chunks/pending_chunk.h"
#include "roles/player/chunks/timeline.h"
#include "roles/player/edges/edge_connection.h"
#include "roles/player/edges/player_lease.h"

namespace fogrelay::player {

using EdgeSelection = std::bitset<max_edge_link_count>;  // By index.

class EdgeSet : public ServerSet<EdgeConnection> {
 public:
  // The references must outlive *this.
  EdgeSet(const std::vector<Site>& sites, const ClientIdentity& identity, Network& network,
          const PlayerLease& lease, const Timeline& timeline);

  // Opens new channels, to which the edges move the sessions.
  void reconnect_edges(TimePoint now, Transport transport);
  // Adds the edges that send direct stripes to `sites`. With `is_fallback`, also adds those that
  // may hold the player's stripes, answer its join, or complete a handshake.
  [[nodiscard]] std::vector<Site> add_kept_sites(TimePoint now, std::vector<Site> sites,
                                                 bool is_fallback) const;
  // The next three change the indices of the edges.
  void connect_sites(TimePoint now, const std::vector<Site>& sites);
  // Adds `site` if necessary, and connects with `cookie`.
  void resume_handshake(TimePoint now, const Site& site, ByteView cookie);
  // Ranks `edge` first, and forgets the sessions at the others.
  void promote_edge(TimePoint now, EdgeConnection& edge);
  // Call for each stripe of the current track from `sender`.
  void record_stripe(TimePoint now, EdgeConnection& sender, const Stripe& stripe);

  // True if the first edge is silent, and each other one has had time to answer and has not.
  [[nodiscard]] bool have_all_timed_out(TimePoint now) const;
  // True if `edge` would be open by now, had it answered the first hello.
  [[nodiscard]] bool is_handshake_overdue(TimePoint now, const EdgeConnection& edge) const;
  // If only the first edge answers, returns since when all others have left a request unanswered.
  [[nodiscard]] std::optional<TimePoint> find_standby_failure_time(TimePoint now) const;
  // True if `datagram` is the cookie for a connection that the player has replaced, and no current
  // edge is responsive.
  [[nodiscard]] bool is_late_cookie(TimePoint now, const Address& source, ByteView datagram) const;
  // The next usable edge after the home edge. A browser prefers the one whose connection is
  // furthest advanced. With one edge, it is the home edge.
  [[nodiscard]] std::size_t find_second_edge(TimePoint now) const;
  // The edges to ask when no time is left for a retry: the home edge and the second edge, and the
  // most recently heard others until two have an open channel.
  [[nodiscard]] EdgeSelection choose_hedge_edges(TimePoint now) const;
  // Call before closing a channel, to keep its keys.
  void retire_edge(TimePoint now, const EdgeConnection& edge);
  // Recently replaced connections, whose stripes may still be in flight.
  [[nodiscard]] std::span<EdgeConnection> get_retired_edges(TimePoint now);
  // Returns the last home connection that reconnect_edges replaced without closing it, or nullptr.
  // Unlike a retired edge, it may send: nothing has used its next nonce.
  [[nodiscard]] std::unique_ptr<EdgeConnection> take_former_home() {
    return std::move(former_home_);
  }
  // A request that is due at the nearest edge by this time must leave now for the two that the
  // player asks.
  [[nodiscard]] TimePoint get_request_horizon(TimePoint now) const;
  // A request that is due by this time cannot wait for a new channel.
  [[nodiscard]] TimePoint get_reconnect_horizon(TimePoint now) const;
  // A request that is due by this time needs a channel to the second edge now.
  [[nodiscard]] TimePoint get_connect_horizon(TimePoint now) const;

 private:
  [[nodiscard]] std::vector<Site> list_sites() const;
  [[nodiscard]] bool has_timed_out(TimePoint now, const EdgeConnection& edge) const;
  [[nodiscard]] Duration get_loaded_rtt() const;

  const PlayerLease& lease_;
  const Timeline& timeline_;
  Transport transport_ = Transport::udp;
  std::vector<EdgeConnection> retired_edges_;
  std::unique_ptr<EdgeConnection> former_home_;
};

}  // namespace fogrelay::player
