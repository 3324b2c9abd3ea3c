// Stripes that the edge has decided to send. The edge's thread only lists them; a
// sending thread tags and copies them. See journal/data-plane-speed.md.
#pragma once

#include <memory>
#include <vector>

#include "base/stripes.h"
#include "roles/edge/stream/chunk_store.h"
#include "transport/channel.h"

namespace fogrelay::edge {

// Bit n of `mask` stands for stripe first_index + n. A parity stripe is a run of its own.
struct StripeRun {
  std::uint8_t first_index = 0;
  bool is_repair = false;
  StripeMask mask = 1;
};

class StripeBatch {
 public:
  // `network` must outlive *this.
  StripeBatch(std::shared_ptr<const Settings> settings, Network& network)
      : settings_(std::move(settings)), network_(network) {}

  // `wire_size` is that of the whole run.
  void add_stripes(const Peer& destination, StoredChunk& chunk, const StripeRun& run,
                   std::size_t wire_size);
  // The caller flushes a full batch between destinations, which keeps each one's GSO buffer whole.
  [[nodiscard]] bool is_full() const;
  void flush_stripes();

 private:
  struct Chunk {
    std::shared_ptr<const void> stripe_owner;
    TrackId track_id;
    SequenceNumber sequence;
    std::size_t stripe_size = 0;
  };
  struct Destination {
    Key128 tag_key{};
    Address address;
    std::uint32_t datagram_limit = 0;
  };
  // Small, because each cache line moves to another core.
  struct Transfer {
    const std::uint8_t* data = nullptr;  // Of the stripe first_index.
    StripeMask mask = 0;
    std::uint8_t first_index = 0;
    bool is_repair = false;
    std::uint8_t chunk_index = 0;
    std::uint8_t destination_index = 0;
  };
  // Self-contained, since it can outlive the peers, the chunk store and the edge.
  struct Task {
    std::shared_ptr<const Settings> settings;
    std::vector<Chunk> chunks;
    std::vector<Destination> destinations;
    std::vector<Transfer> transfers;

    void operator()(Network& network) const;
  };

  std::shared_ptr<const Settings> settings_;
  Network& network_;
  Task task_;
  const Peer* previous_destination_ = nullptr;  // Of task_.
  std::size_t wire_size_ = 0;
};

}  // namespace fogrelay::edge
