// Measures what a player's line has delivered and lost in a sliding window.
#pragma once

#include <deque>

#include "base/stripes.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {

struct LinkSample {
  TimePoint start_time;
  Bitrate received_rate;  // On the wire, repairs included.
  Bitrate peak_rate;      // Of a few consecutive packets.
  // From gaps in sequence numbers. A source that has failed, or has a backlog, leaves none.
  double loss = 0;
  std::uint64_t lost_direct_count = 0;  // The same, for the stripes that only edges send.
};

class LinkMeter {
 public:
  // Call for each stripe packet. `size` is in wire bytes.
  void add_packet(TimePoint now, const StripePacket& packet, std::size_t size);
  // Call for each other packet. It counts only in the peak rate.
  void add_control_packet(std::size_t size) { control_byte_count_ += size; }
  // Call at each tick. The chunks between two grants of a direct stripe are no loss.
  void forget_direct_stripes(StripeMask ungranted_mask);
  // Call at each tick. Returns nullopt unless packets have arrived without interruption for the
  // whole window.
  [[nodiscard]] std::optional<LinkSample> take_sample(TimePoint now, Duration chunk_interval);
  void restart_window() { history_.clear(); }
  void restart_peak() { peak_rate_ = {}; }

  // Since restart_peak. No line with a FIFO queue delivers faster than its capacity.
  [[nodiscard]] Bitrate get_peak_rate() const { return std::max(peak_rate_, totals_.peak_rate); }
  [[nodiscard]] std::uint64_t get_byte_count() const { return totals_.byte_count; }

 private:
  struct Totals {
    TimePoint time = infinite_past;
    std::uint64_t byte_count = 0;
    std::uint64_t expected_count = 0;
    std::uint64_t lost_count = 0;
    std::uint64_t lost_direct_count = 0;
    Bitrate peak_rate;  // These two are since the previous tick.
    Duration max_gap{};
  };
  struct Arrival {
    TimePoint time;
    std::uint64_t byte_count = 0;  // With control packets.
  };
  struct LastStripe {
    std::uint16_t sequence = 0;  // The low bits.
    std::optional<std::uint8_t> session_id = 0;
  };

  Totals totals_;               // At the last packet.
  std::deque<Totals> history_;  // At each tick of the window.
  std::array<LastStripe, stripe_index_count> last_stripes_{};
  std::array<Arrival, 8> arrivals_;  // A ring of the last packets.
  std::size_t packet_count_ = 0;
  std::uint64_t control_byte_count_ = 0;
  Bitrate peak_rate_;
};

}  // namespace fogrelay::player
