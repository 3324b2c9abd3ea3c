// Measures which kinds of datagram pass between a player and its edges.
#pragma once

#include "base/random.h"
#include "roles/player/edges/edge_set.h"

namespace fogrelay::player {

enum class PathState : std::uint8_t {
  full_udp,   // Full-size datagrams pass.
  small_udp,  // Small datagrams pass, and full-size ones are lost.
  tcp_only,
  undecided,  // Small datagrams pass, and the edge had no capacity for a full-size reply.
};

// Each round sends a full-size and a small probe over UDP, and optionally one over TCP. A kind of
// probe counts as lost only if the edge answered another kind in the same rounds, so an outage
// gives no result.
class PathProber {
 public:
  // The references must outlive *this.
  PathProber(const Settings& settings, Network& network, Random& random, const EdgeSet& edges)
      : settings_(settings), network_(network), random_(random), edges_(edges) {}

  // Starts a measurement if none is running, and sends its next round if that is due.
  void send_probes(TimePoint now, bool includes_tcp);
  void handle_reply(TimePoint now, const Address& source, std::uint64_t nonce, std::size_t size);
  void cancel_measurement() { measurement_.reset(); }
  // Ends the measurement if it has a result.
  [[nodiscard]] std::optional<PathState> take_result();

 private:
  struct Measurement {
    std::uint64_t first_nonce =
        0;  // Each round takes two: for small probes, and the full-size one.
    std::uint64_t round_count = 0;
    // Earlier rounds may have met an edge that was down or paused.
    std::optional<std::uint64_t> first_counted_round;
    TimePoint start_time;
    TimePoint round_time = infinite_past;
    TimePoint reply_time = infinite_past;
    Address edge;  // The source of the latest reply.
    std::uint32_t small_reply_count = 0;
    std::uint32_t tcp_reply_count = 0;
    bool has_udp_reply = false;
    std::optional<PathState> result;
  };

  const Settings& settings_;
  Network& network_;
  Random& random_;
  const EdgeSet& edges_;
  std::optional<Measurement> measurement_;
};

}  // namespace fogrelay::player
