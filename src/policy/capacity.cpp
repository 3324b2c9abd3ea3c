#include "policy/capacity.h"

#include <algorithm>
#include <cmath>

#include "base/stripes.h"
#include "wire/coding/chunk.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline policy {
namespace {

constexpr double fog_control_rate = 700;  // Bytes per second.
// Without idle time, a backlog after a keyframe or a stall would never drain.
constexpr double max_fog_utilization = 0.998;

// A peak rate does not bound one frame, so a keyframe is taken to be up to this much of the stream.
constexpr Duration max_keyframe_duration = 250ms;

// The cut takes some of these slots too, and not every player reaches them.
constexpr double usable_revocable_share = 0.7;
constexpr double max_redundant_utilization = 0.8;

// The lowest rate, in bytes per second, at which the buffer leaves a backlog of at most
// `max_backlog`. The worst case is a keyframe, and then the peak rate until the buffer is used up.
// Without a peak rate, it is the whole buffer at once.
double get_buffered_rate(const StreamContract& contract, Duration max_backlog) {
  const auto buffer_size = static_cast<double>(*contract.buffer_size);
  const double max_seconds = to_seconds(max_backlog);
  if (!contract.peak_rate) return buffer_size / max_seconds;
  const double mean_rate = contract.mean_rate.get_bytes_per_second();
  const double peak_rate = contract.peak_rate->get_bytes_per_second();
  if (peak_rate <= mean_rate) return mean_rate;
  const double keyframe_size = std::min(buffer_size, mean_rate * to_seconds(max_keyframe_duration));
  const double peak_seconds = (buffer_size - keyframe_size) / (peak_rate - mean_rate);
  return (keyframe_size + peak_rate * peak_seconds) / (max_seconds + peak_seconds);
}

}  // namespace

std::optional<Bitrate> find_peak_rate(const StreamContract& contract) {
  if (contract.peak_rate || contract.buffer_size) return contract.peak_rate;
  return Bitrate::from_bytes_per_second(contract.mean_rate.get_bytes_per_second() *
                                        default_peak_ratio);
}

Bitrate get_planning_rate(const Settings& settings, const StreamContract& contract) {
  double rate = find_peak_rate({contract.mean_rate, contract.peak_rate})->get_bytes_per_second() /
                (1 + settings.peak_absorption);
  if (contract.buffer_size) {
    rate = std::min(rate, get_buffered_rate(contract, get_stream_backlog_limit(settings)));
  }
  return std::max(contract.mean_rate, Bitrate::from_bytes_per_second(rate));
}

Duration get_lower_chunk_duration_limit(const Settings& settings) {
  return std::min(settings.max_chunk_duration, settings.playout_deadline / 4);
}

StripeCost get_stripe_cost(const Settings& settings, Bitrate payload_rate) {
  const auto sequence = SequenceNumber::from_parts(1, long_header_chunk_count);
  const auto full_size = static_cast<double>(
      data_stripe_count * get_max_stripe_size(settings, sequence) - chunk_overhead);
  const double rate = payload_rate.get_bytes_per_second();
  const double chunk_rate =
      std::max(rate / full_size, 1 / to_seconds(get_lower_chunk_duration_limit(settings)));
  const double stripe_size = (rate / chunk_rate + chunk_overhead) / data_stripe_count;
  const auto whole_size = static_cast<std::size_t>(stripe_size);
  const auto header_size = static_cast<double>(
      get_stripe_wire_size(settings, sequence, whole_size, ipv4_udp_overhead) - whole_size);
  return {.rate = {chunk_rate * (stripe_size + header_size)},
          .chunk_interval = from_seconds(1 / chunk_rate)};
}

Bitrate get_switch_overhead_rate() {
  return Bitrate::from_bytes_per_second(
      chunk_overhead + data_stripe_count * (short_stripe_header_size + ipv4_udp_overhead));
}

double get_stripe_weight(const Settings& settings, std::size_t wire_overhead) {
  return 1 + static_cast<double>(wire_overhead - ipv4_udp_overhead) / settings.max_packet_size;
}

double get_cut_excess(double node_share, double node_count, double size_variation) {
  if (node_count < 1) return 0;
  const double cut_count = std::ceil(node_share * node_count - 1e-9);
  const double deviation =
      size_variation * std::sqrt(std::max(0.0, cut_count * (1 - cut_count / node_count)));
  return std::min(1.0, (cut_count + planned_deviation_count * deviation) / node_count) - node_share;
}

ByteRate get_cut_reserve(const Settings& settings, double node_share, double cut_excess,
                         ByteRate fog_load, ByteRate edge_capacity, ByteRate revocable_rate) {
  const ByteRate usable_margin =
      edge_capacity * settings.edge_margin / 2 + revocable_rate * usable_revocable_share;
  return fog_load * node_share + std::max(ByteRate{}, fog_load * cut_excess - usable_margin);
}

bool keeps_redundancy(ByteRate fog_load, ByteRate fog_capacity) {
  return fog_load < fog_capacity * max_redundant_utilization;
}

double get_fractional_slot_count(double upload_rate, double stripe_rate) {
  if (stripe_rate <= 0) return 0;
  const double count = (upload_rate - fog_control_rate) * max_fog_utilization / stripe_rate;
  return std::clamp<double>(count, 0, max_slot_count);
}

std::uint32_t get_slot_count(double upload_rate, double stripe_rate) {
  return static_cast<std::uint32_t>(get_fractional_slot_count(upload_rate, stripe_rate));
}

}  // namespace fogrelay::inline policy
