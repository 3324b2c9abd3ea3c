// The part of a node's work on a datagram that a driver can run on other threads, such as
// decryption. See journal/edge-threads.md.
#pragma once

#include <span>

#include "base/address.h"
#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::inline base {

enum class DecodeResult : std::uint8_t {
  not_decoded,  // The datagram goes to Node::handle_datagram.
  essential,
  sheddable,  // The driver drops it while the node's thread is overloaded.
};

struct DecodedDatagram {
  Address source;
  ByteView bytes;
};

// Using it is optional, and has the same effect as Node::handle_datagram.
class InputDecoder {
 public:
  virtual ~InputDecoder() = default;
  // Thread-safe. Appends to `output`, unless the result is not_decoded.
  [[nodiscard]] virtual DecodeResult decode_datagram(ByteView datagram, Bytes& output) const = 0;
  // For the node's thread. Each element holds the output of one call of decode_datagram.
  virtual void handle_decoded(TimePoint now, std::span<const DecodedDatagram> datagrams) = 0;
};

}  // namespace fogrelay::inline base
