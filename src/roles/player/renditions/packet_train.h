// Counts what arrives of the stripes that a player requests in order to test its line.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "wire/messages.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {

struct TrainCounts {
  std::uint32_t requested_count = 0;  // These four are in stripes.
  std::uint32_t received_count = 0;
  std::uint32_t lost_count = 0;
  // Still missing from a train that another has interrupted. A busy edge omits only whole trains.
  std::uint32_t dropped_count = 0;
  std::size_t received_size = 0;  // In wire bytes.
  bool is_refused = false;        // The edge has refused one of the trains.
};

// An edge sends the stripes of one request back to back. A line with spare capacity delivers them
// at its own rate, whereas a saturated one drops or delays them.
class PacketTrains {
 public:
  // Returns the request for `stripe_count` stripes of `newest_sequence` or a chunk just before it.
  // Those that have not arrived at `deadline` are lost.
  [[nodiscard]] StripeRequest add_train(SequenceNumber newest_sequence, std::uint32_t stripe_count,
                                        TimePoint deadline);
  void add_packet(TimePoint now, const StripePacket& packet, std::size_t size);
  void handle_refusal(const RepairRefusal& refusal);
  void remove_expired(TimePoint now);

  // True if the stripes arrived at regular intervals. A queue spreads them so, and jitter does not.
  [[nodiscard]] bool is_spacing_regular() const;
  // The rate at which the stripes arrived, if the two shortest gaps between them agree on it. It
  // needs three stripes, or two of each of two trains, which is all that a short queue passes.
  [[nodiscard]] std::optional<Bitrate> find_pair_rate() const;
  // True if the stripes have stopped for much longer than their spacing. Needs two of them.
  [[nodiscard]] bool has_stalled(TimePoint now) const;
  // Starts the counts of a further train. find_pair_rate also uses the earlier ones.
  void restart_counts();
  [[nodiscard]] const TrainCounts& get_counts() const { return counts_; }

 private:
  struct Train {
    StripeRequest missing;
    TimePoint deadline;
    std::uint32_t serial = 0;
    bool is_interrupted = false;  // `missing` counts in dropped_count.
  };

  std::deque<Train> trains_;
  std::uint32_t train_count_ = 0;
  TrainCounts counts_;
  Train last_train_;  // A copy of the one whose stripe arrived last.
  std::vector<TimePoint> arrival_times_;
  std::array<Bitrate, 2> pair_rates_;  // The highest ones of two consecutive packets, descending.
};

}  // namespace fogrelay::player
