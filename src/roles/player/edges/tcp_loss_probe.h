// Tests whether TCP to a player's home edge loses packets, without moving a session there.
#pragma once

#include "base/node.h"
#include "base/random.h"

namespace fogrelay::player {

// Sends a series of small probes. A retransmission delays a reply by at least a round trip, so
// the delays of the replies show how many segments were lost.
class TcpLossProbe {
 public:
  // `network` must outlive *this.
  TcpLossProbe(Network& network, Random& random, const Address& edge, TimePoint now);

  // Sends the next probe if it is due. At the end, returns whether the path was nearly lossless.
  [[nodiscard]] std::optional<bool> run_tick(TimePoint now);
  void handle_reply(TimePoint now, std::uint64_t nonce);

 private:
  [[nodiscard]] std::size_t count_losses() const;

  static constexpr std::size_t probe_count = 17;  // The first only opens the connection.

  Network& network_;
  Address edge_;
  std::uint64_t first_nonce_;
  TimePoint deadline_;
  std::array<TimePoint, probe_count> send_times_;
  std::size_t sent_count_ = 0;
  std::size_t reply_count_ = 0;  // Up to the latest reply, including any missing ones.
  std::vector<Duration> rtts_;
};

}  // namespace fogrelay::player
