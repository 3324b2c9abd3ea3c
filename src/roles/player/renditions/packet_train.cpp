#include "roles/player/renditions/packet_train.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace fogrelay::player {
namespace {

// An edge ignores a request for stripes that it still has queued, so the chunks rotate.
constexpr std::uint32_t rotated_chunk_count = 3;
constexpr std::size_t max_short_gap_count = 2;  // A shaper passes the first packets at once.
constexpr double min_equal_gap_ratio = 0.85;
constexpr Duration coarse_clock_resolution = 1ms;
constexpr int max_gap_ratio = 3;
constexpr Duration jitter_margin = 40ms;

}  // namespace

StripeRequest PacketTrains::add_train(SequenceNumber newest_sequence, std::uint32_t stripe_count,
                                      TimePoint deadline) {
  const std::uint32_t age =
      std::min(train_count_++ % rotated_chunk_count, newest_sequence.get_index());
  const StripeRequest request{{newest_sequence.value - age},
                              take_stripes(all_data_stripes_mask, stripe_count)};
  counts_.requested_count += count_stripes(request.mask);
  trains_.push_back({request, deadline, train_count_});
  return request;
}

void PacketTrains::add_packet(TimePoint now, const StripePacket& packet, std::size_t size) {
  // Other stripes pass the same queue, and may arrive between those of a train.
  if (arrival_times_.size() < data_stripe_count) {
    if (!arrival_times_.empty()) {
      const double gap_s = to_seconds(now - arrival_times_.back() + 1us);
      pair_rates_[1] = std::max(pair_rates_[1],
                                Bitrate::from_bytes_per_second(static_cast<double>(size) / gap_s));
      std::ranges::sort(pair_rates_, std::greater{});
    }
    arrival_times_.push_back(now);
  }
  const StripeHeader& header = packet.header;
  if (header.stripe_index >= data_stripe_count) return;
  const StripeMask mask = StripeMask{1} << header.stripe_index;
  for (Train& train : trains_) {
    StripeRequest& missing = train.missing;
    // A short header has only the low bits of the sequence number.
    if (static_cast<std::uint16_t>(header.sequence.value - missing.sequence.value) != 0 ||
        (missing.mask & mask) == 0) {
      continue;
    }
    counts_.received_size += size;
    if (packet.is_first_half()) return;
    missing.mask &= ~mask;
    ++counts_.received_count;
    if (train.is_interrupted) --counts_.dropped_count;  // The stripe was only reordered.
    const Train previous = std::exchange(last_train_, train);
    if (previous.missing.sequence == missing.sequence || previous.is_interrupted) return;
    counts_.dropped_count += count_stripes(previous.missing.mask);
    for (Train& other : trains_) other.is_interrupted |= other.serial == previous.serial;
    return;
  }
}

void PacketTrains::handle_refusal(const RepairRefusal& refusal) {
  for (const Train& train : trains_)
    counts_.is_refused |= std::ranges::count(refusal.sequences, train.missing.sequence) > 0;
}

void PacketTrains::remove_expired(TimePoint now) {
  for (; !trains_.empty() && now >= trains_.front().deadline; trains_.pop_front())
    counts_.lost_count += count_stripes(trains_.front().missing.mask);
}

std::optional<Bitrate> PacketTrains::find_pair_rate() const {
  const auto [first, second] = pair_rates_;
  if (second.get_bytes_per_second() <= min_equal_gap_ratio * first.get_bytes_per_second())
    return std::nullopt;
  return first;
}

bool PacketTrains::has_stalled(TimePoint now) const {
  const Duration mean_gap =
      (arrival_times_.back() - arrival_times_.front()) / (std::ssize(arrival_times_) - 1);
  return now - arrival_times_.back() > max_gap_ratio * mean_gap + jitter_margin;
}

void PacketTrains::restart_counts() { pair_rates_ = std::exchange(*this, {}).pair_rates_; }

bool PacketTrains::is_spacing_regular() const {
  std::vector<Duration> gaps;
  for (std::size_t index = 1; index < arrival_times_.size(); ++index)
    gaps.push_back(arrival_times_[index] - arrival_times_[index - 1]);
  std::ranges::sort(gaps);
  // Other traffic lengthens some gaps, but a queue makes the shortest ones equal.
  if (gaps.size() <= max_short_gap_count) return false;
  const Duration short_gap = gaps[max_short_gap_count];
  const Duration long_gap = gaps[gaps.size() * 2 / 5];
  return short_gap >= scale_duration(long_gap, min_equal_gap_ratio) ||
         (short_gap >= 4 * coarse_clock_resolution &&
          long_gap - short_gap <= coarse_clock_resolution);
}

}  // namespace fogrelay::player
