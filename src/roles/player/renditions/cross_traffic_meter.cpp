#include "roles/player/renditions/cross_traffic_meter.h"

#include <algorithm>

namespace fogrelay::player {
namespace {

constexpr std::size_t max_packet_count = 256;
constexpr std::size_t max_reply_count = 32;
constexpr Duration arrival_margin = 10ms;  // For jitter, and for packets that are read in batches.

}  // namespace

bool CrossTrafficMeter::is_full() const {
  return packets_.size() == max_packet_count || replies_.size() == max_reply_count;
}

void CrossTrafficMeter::add_packet(TimePoint now, std::size_t size) {
  if (!is_full()) packets_.push_back({now, size});
}

void CrossTrafficMeter::add_reply(TimePoint now, Duration rtt) {
  if (!is_full()) replies_.push_back({now, rtt});
}

Duration CrossTrafficMeter::compute_max_delay(Bitrate rate, Duration min_rtt) const {
  Duration max_delay{};
  for (const Reply& reply : replies_) {
    const Duration queue_delay = reply.rtt - min_rtt;
    double own_size = 0;
    for (const Packet& packet : packets_) {
      if (packet.time <= reply.time && reply.time - packet.time < queue_delay + arrival_margin)
        own_size += static_cast<double>(packet.size);
    }
    const Duration own_delay = from_seconds(own_size / std::max(1.0, rate.get_bytes_per_second()));
    max_delay = std::max(max_delay, queue_delay - own_delay);
  }
  return max_delay;
}

}  // namespace fogrelay::player
