// Finds transport stream packets in a byte stream that is split at arbitrary offsets.
#pragma once

#include <string>

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {

// Also accepts 192-byte packets (M2TS) and 204-byte packets (DVB), and removes their timestamp or
// Reed-Solomon parity.
class PacketAligner {
 public:
  // Returns the 188-byte packets that `bytes` completes. While the aligner is synchronized, it
  // retains only an incomplete packet.
  [[nodiscard]] Bytes align_bytes(ByteView bytes);
  // True if the aligner is synchronized, and `bytes` can continue its input: that ends inside a
  // packet, with its timestamp or parity, or `bytes` has the next sync byte at the expected offset.
  [[nodiscard]] bool is_continuation(ByteView bytes) const;
  void discard_partial_packet();
  // The number of bytes so far that belonged to no packet.
  [[nodiscard]] std::uint64_t get_discarded_size() const { return discarded_size_; }

 private:
  Bytes buffer_;
  std::optional<std::size_t> stride_;  // The distance between sync bytes, while synchronized.
  std::size_t skip_size_ = 0;          // The bytes before the next sync byte.
  std::uint64_t discarded_size_ = 0;
};

// True if `bytes` appears to be one or more whole packets of a size that PacketAligner accepts.
[[nodiscard]] bool is_packet_sequence(ByteView bytes);

// Says what input that is not a transport stream appears to be, from its first bytes.
[[nodiscard]] std::string describe_invalid_input(ByteView first_bytes);

}  // namespace fogrelay::containers
