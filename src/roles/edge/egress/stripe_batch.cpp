#include "roles/edge/egress/stripe_batch.h"

#include <algorithm>
#include <utility>

#include "base/peer_prefetcher.h"
#include "wire/stripe_packet.h"

namespace fogrelay::edge {
namespace {

// Either is about 0.5 ms of work for a sending thread.
constexpr std::size_t max_transfer_count = 128;
constexpr std::size_t max_wire_size = 800'000;
constexpr std::size_t transfer_capacity = 256;  // The range of the indices in a Transfer.

}  // namespace

void StripeBatch::add_stripes(const Peer& destination, StoredChunk& chunk, const StripeRun& run,
                              std::size_t wire_size) {
  const bool is_synchronous = !destination.can_send_in_background();
  if (is_synchronous || task_.transfers.size() == transfer_capacity) flush_stripes();
  if (task_.transfers.empty()) {
    task_.settings = settings_;
    task_.destinations.reserve(max_transfer_count);
    task_.transfers.reserve(transfer_capacity);
    previous_destination_ = nullptr;
  }
  if (std::exchange(previous_destination_, &destination) != &destination) {
    task_.destinations.push_back({destination.keys.tag_key, destination.address,
                                  static_cast<std::uint32_t>(destination.datagram_limit)});
  }
  const ChunkHeader& header = chunk.get_header();
  auto entry = std::ranges::find_if(task_.chunks, [&](const Chunk& other) {
    return other.sequence == header.sequence && other.track_id == header.track_id;
  });
  if (entry == task_.chunks.end()) {
    entry = task_.chunks.insert(
        entry, {chunk.share_stripes(), header.track_id, header.sequence, chunk.get_stripe_size()});
  }
  task_.transfers.push_back({chunk.get_stripe(run.first_index).data(), run.mask, run.first_index,
                             run.is_repair, static_cast<std::uint8_t>(entry - task_.chunks.begin()),
                             static_cast<std::uint8_t>(task_.destinations.size() - 1)});
  if (is_synchronous) return std::exchange(task_, {})(network_);
  wire_size_ += wire_size;
}

bool StripeBatch::is_full() const {
  return task_.transfers.size() >= max_transfer_count || wire_size_ >= max_wire_size;
}

void StripeBatch::flush_stripes() {
  if (task_.transfers.empty()) return;
  network_.send_in_background(std::exchange(wire_size_, 0), std::exchange(task_, {}));
}

void StripeBatch::Task::operator()(Network& network) const {
  prefetch_destinations(network, destinations, &Destination::address);
  for (const Transfer& transfer : transfers) {
    const Chunk& chunk = chunks[transfer.chunk_index];
    const Destination& destination = destinations[transfer.destination_index];
    for_each_stripe(transfer.mask, [&](std::uint8_t offset) {
      send_stripe(network, destination.address, destination.tag_key, *settings,
                  {.sequence = chunk.sequence,
                   .stripe_index = static_cast<std::uint8_t>(transfer.first_index + offset),
                   .session_id = get_session_id(chunk.track_id),
                   .is_repair = transfer.is_repair,
                   .track_id = chunk.track_id},
                  {transfer.data + offset * chunk.stripe_size, chunk.stripe_size},
                  destination.datagram_limit);
    });
  }
}

}  // namespace fogrelay::edge
