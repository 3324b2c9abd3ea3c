// Finds transport stream packets in a byte stream that is split at arbitrary offsets.
#pragma once

#include <string>

#include "media/ts/ts_packet.h"

namespace fogrelay {

struct PacketRun {
  Bytes packets;
  bool follows_loss = false;  // Bytes between the previous run and this one were discarded.
};

class PacketAligner {
 public:
  // Returns the packets that `bytes` completes. While the aligner is synchronized, it retains only
  // an incomplete packet.
  [[nodiscard]] std::vector<PacketRun> align_bytes(ByteView bytes);
  // The number of bytes discarded since the last packet.
  [[nodiscard]] std::uint64_t get_discarded_size() const { return discarded_size_; }

 private:
  Bytes buffer_;
  bool is_synchronized_ = false;
  std::uint64_t discarded_size_ = 0;
};

// Says what input that is not a transport stream appears to be, from its first bytes.
[[nodiscard]] std::string describe_invalid_input(ByteView first_bytes);

}  // namespace fogrelay
