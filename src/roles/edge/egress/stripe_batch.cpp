#include "roles/edge/egress/stripe_batch.h"

#include <utility>

#include "wire/stripe_packet.h"

namespace fogrelay::edge {
namespace {

// Either is about 0.4 ms of work for a sending thread.
constexpr std::size_t max_transfer_count = 64;
constexpr std::size_t max_wire_size = 800'000;

}  // namespace

void StripeBatch::add_stripes(const Peer& destination, StoredChunk& chunk, const StripeRun& run,
                              std::size_t wire_size) {
  const ChunkHeader& header = chunk.get_header();
  const bool is_synchronous = !destination.can_send_in_background();
  if (is_synchronous || header.track_id != task_.track_id || header.sequence != task_.sequence ||
      transfers_.size() >= max_transfer_count || wire_size_ >= max_wire_size) {
    flush_stripes();
  }
  if (transfers_.empty()) {
    task_ = {settings_, chunk.share_stripes(), header.track_id, header.sequence,
             chunk.get_stripe_size()};
  }
  const Transfer transfer{chunk.get_stripe(run.first_index).data(), destination.keys.tag_key,
                          static_cast<const Path&>(destination), run};
  if (is_synchronous) {
    task_.transfers = {transfer};
    task_(network_);
    return;
  }
  transfers_.push_back(transfer);
  wire_size_ += wire_size;
}

void StripeBatch::flush_stripes() {
  if (transfers_.empty()) return;
  task_.transfers = transfers_;
  transfers_.clear();
  network_.send_in_background(std::exchange(wire_size_, 0), std::exchange(task_, {}));
}

void StripeBatch::Task::operator()(Network& network) const {
  for (const Transfer& transfer : transfers) {
    for_each_stripe(transfer.run.mask, [&](std::uint8_t offset) {
      send_stripe(network, transfer.path.address, transfer.tag_key, *settings,
                  {.sequence = sequence,
                   .stripe_index = static_cast<std::uint8_t>(transfer.run.first_index + offset),
                   .session_id = get_session_id(track_id),
                   .is_repair = transfer.run.is_repair,
                   .track_id = track_id},
                  {transfer.data + offset * stripe_size, stripe_size},
                  transfer.path.datagram_limit);
    });
  }
}

}  // namespace fogrelay::edge
