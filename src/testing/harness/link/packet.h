// A datagram between the sender's uplink and the receiving role, and the memory that holds it.
#pragma once

#include <memory>
#include <vector>

#include "base/node.h"
#include "testing/harness/world/world.h"

namespace fogrelay::harness {

// Every TimePoint in the harness counts from the launch, unless it is passed to a role.
struct Envelope {
  TimePoint time;  // When the packet reaches the receiver's access link.
  NodeIndex source = 0;
  NodeIndex destination = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  Transport transport = Transport::udp;
};

// Carries shaped packets to the shard of their destination.
class PacketCarrier {
 public:
  virtual ~PacketCarrier() = default;
  virtual void carry_packet(const Envelope& envelope, ByteView header, ByteView payload) = 0;
  virtual void collect_metrics(MetricSink& /*sink*/) const {}
};

// The datagram is `prefix` followed by the body, so that packets can share one body.
struct Packet {
  static constexpr std::size_t max_prefix_size = 16;

  Envelope envelope;
  const std::uint8_t* body = nullptr;  // In a PacketArena.
  std::uint32_t order = 0;             // Increases among the packets of one source.
  std::uint16_t body_size = 0;
  std::uint8_t prefix_size = 0;
  bool has_passed_downlink = false;  // If set, envelope.time is the time of delivery.
  std::array<std::uint8_t, max_prefix_size> prefix{};

  [[nodiscard]] std::size_t get_size() const { return prefix_size + body_size; }
};

// A packet's body must stay valid for this long after Envelope::time. A receiver that holds the
// packet for longer copies the body.
inline constexpr Duration body_lifetime_margin = 5ms;

// Allocates from blocks that are recycled by time, so that threads share no reference counts.
class PacketArena {
 public:
  struct Block {
    static constexpr std::size_t capacity = 256 << 10;
    TimePoint expiry;
    std::size_t used_size = 0;
    std::uint64_t generation = 0;  // Increases when the block is recycled.
    std::array<std::uint8_t, capacity> bytes;

    void keep_until(TimePoint time) { expiry = std::max(expiry, time + body_lifetime_margin); }
  };
  struct Allocation {
    const std::uint8_t* data = nullptr;
    Block* block = nullptr;
  };

  // Returns a block that has `size` unused bytes, for a caller that fills it itself.
  [[nodiscard]] Block& reserve_space(std::size_t size);
  // Copies `first` followed by `second`, and keeps them for a packet whose time is `packet_time`.
  [[nodiscard]] Allocation store_bytes(TimePoint packet_time, ByteView first, ByteView second = {});
  // Call when every packet before `time` has been handled.
  void recycle_blocks(TimePoint time);

 private:
  std::vector<std::unique_ptr<Block>> used_blocks_;  // The last one takes new allocations.
  std::vector<std::unique_ptr<Block>> free_blocks_;
};

// A calendar queue.
class PacketCalendar {
 public:
  explicit PacketCalendar(Duration bucket_width) : bucket_width_(bucket_width) {}

  // `due_time` must not precede the last `end` that was passed to take_packets.
  void add_packet(TimePoint due_time, const Packet& packet) {
    buckets_[get_bucket_number(due_time) % bucket_count].push_back({due_time, packet});
  }
  // Replaces `packets` with those that are due before `end`, in no particular order.
  void take_packets(TimePoint end, std::vector<Packet>& packets);
  // No packet is earlier.
  [[nodiscard]] TimePoint get_next_bucket_time() const;

 private:
  static constexpr std::size_t bucket_count = 128;
  struct Entry {
    TimePoint due_time;
    Packet packet;
  };
  [[nodiscard]] std::size_t get_bucket_number(TimePoint time) const {
    return time.time_since_epoch() / bucket_width_;
  }

  Duration bucket_width_;
  std::size_t first_bucket_number_ = 0;
  std::array<std::vector<Entry>, bucket_count> buckets_;
};

}  // namespace fogrelay::harness
