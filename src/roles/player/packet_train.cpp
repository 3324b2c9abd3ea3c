#include "roles/player/packet_train.h"

namespace fogrelay::player {
namespace {

// An edge ignores a request for stripes that it still has queued, so the chunks rotate.
constexpr std::uint32_t rotated_chunk_count = 3;
constexpr int max_short_gap_count = 2;  // A shaper passes the first packets at once.

}  // namespace

StripeRequest PacketTrains::add_train(SequenceNumber newest_sequence, std::uint32_t stripe_count,
                                      TimePoint deadline) {
  const std::uint32_t age =
      std::min(train_count_++ % rotated_chunk_count, newest_sequence.get_index());
  const StripeRequest request{{newest_sequence.value - age},
                              take_stripes(all_data_stripes_mask, stripe_count)};
  counts_.requested_count += count_stripes(request.mask);
  trains_.push_back({request, deadline});
  return request;
}

void PacketTrains::add_packet(TimePoint now, const StripePacket& packet, std::size_t size) {
  const StripeHeader& header = packet.header;
  if (header.stripe_index >= data_stripe_count) return;
  const StripeMask mask = StripeMask{1} << header.stripe_index;
  for (auto& [missing, deadline] : trains_) {
    // A short header has only the low bits of the sequence number.
    if (static_cast<std::uint16_t>(header.sequence.value - missing.sequence.value) != 0 ||
        (missing.mask & mask) == 0) {
      continue;
    }
    counts_.received_size += size;
    if (packet.is_first_half()) return;
    missing.mask &= ~mask;
    ++counts_.received_count;
    arrival_times_.push_back(now);
    return;
  }
}

void PacketTrains::remove_expired(TimePoint now) {
  for (; !trains_.empty() && now >= trains_.front().deadline; trains_.pop_front())
    counts_.lost_count += count_stripes(trains_.front().missing.mask);
}

bool PacketTrains::is_spacing_regular() const {
  int short_gap_count = 0;
  for (std::size_t index = 1; index < arrival_times_.size(); ++index) {
    const Duration mean_gap =
        (arrival_times_.back() - arrival_times_.front()) / (std::ssize(arrival_times_) - 1);
    short_gap_count += arrival_times_[index] - arrival_times_[index - 1] < mean_gap / 2 ? 1 : 0;
  }
  return short_gap_count <= max_short_gap_count;
}

}  // namespace fogrelay::player
