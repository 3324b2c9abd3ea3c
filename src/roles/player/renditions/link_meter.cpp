#include "roles/player/renditions/link_meter.h"

#include <algorithm>
#include <utility>

namespace fogrelay::player {
namespace {

constexpr Duration min_window = 350ms;
constexpr std::int64_t min_window_chunk_count = 3;
constexpr int max_counted_gap = 16;
// The queue of a very slow line passes only this much of the first packet train.
constexpr std::size_t min_peak_packet_count = 4;

}  // namespace

void LinkMeter::add_packet(TimePoint now, const StripePacket& packet, std::size_t size) {
  totals_.max_gap = std::max(totals_.max_gap, now - std::exchange(totals_.time, now));
  totals_.byte_count += size;
  const std::uint64_t line_byte_count = totals_.byte_count + control_byte_count_;
  if (packet_count_ >= min_peak_packet_count) {
    const Arrival& first =
        arrivals_.at(std::max(packet_count_, arrivals_.size()) % arrivals_.size());
    totals_.peak_rate = std::max(
        totals_.peak_rate,
        Bitrate::from_bytes_per_second(static_cast<double>(line_byte_count - first.byte_count) /
                                       to_seconds(now - first.time + 1us)));
  }
  arrivals_.at(packet_count_++ % arrivals_.size()) = {now, line_byte_count};
  const StripeHeader& header = packet.header;
  if (header.is_repair) return;
  LastStripe& last = last_stripes_.at(header.stripe_index);
  const auto sequence = static_cast<std::uint16_t>(header.sequence.value);
  const int step = static_cast<std::int16_t>(sequence - last.sequence);
  if (last.session_id == header.session_id && std::abs(step) <= max_counted_gap) {
    if (step <= 0) return;
    totals_.expected_count += static_cast<std::uint64_t>(step);
    totals_.lost_count += static_cast<std::uint64_t>(step - 1);
    if (header.stripe_index < data_stripe_count)
      totals_.lost_direct_count += static_cast<std::uint64_t>(step - 1);
  }
  last = {sequence, header.session_id};
}

void LinkMeter::forget_direct_stripes(StripeMask ungranted_mask) {
  for_each_stripe(ungranted_mask,
                  [&](std::uint8_t index) { last_stripes_.at(index).session_id.reset(); });
}

std::optional<LinkSample> LinkMeter::take_sample(TimePoint now, Duration chunk_interval) {
  if (std::max(totals_.max_gap, now - totals_.time) > chunk_interval * 3 / 2 + 50ms)
    restart_window();
  history_.emplace_back(totals_).time = now;
  peak_rate_ = get_peak_rate();
  totals_.peak_rate = {};
  totals_.max_gap = {};
  const Duration window = std::max(min_window, min_window_chunk_count * chunk_interval);
  while (history_.size() > 1 && now - history_[1].time >= window) history_.pop_front();
  const Totals& first = history_.front();
  if (now - first.time < window) return std::nullopt;
  return LinkSample{
      .start_time = first.time,
      .received_rate = Bitrate::from_bytes_per_second(
          static_cast<double>(totals_.byte_count - first.byte_count) /
          to_seconds(now - first.time)),
      .peak_rate =
          std::ranges::max_element(history_.begin() + 1, history_.end(), {}, &Totals::peak_rate)
              ->peak_rate,
      .loss = static_cast<double>(totals_.lost_count - first.lost_count) /
              std::max(1.0, static_cast<double>(totals_.expected_count - first.expected_count)),
      .lost_direct_count = totals_.lost_direct_count - first.lost_direct_count};
}

}  // namespace fogrelay::player
