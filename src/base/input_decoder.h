// The part of a node's work on a datagram that a driver can run on other threads, such as
// decryption. See journal/edge-threads.md.
#pragma once

#include <span>

#include "base/address.h"
#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::inline base {

// While the node's thread has left input queued for this long, a driver's threads drop handshakes,
// as they do when their socket has a backlog, and sheddable datagrams.
inline constexpr Duration max_handshake_queue_delay = 50ms;
inline constexpr Duration max_sheddable_queue_delay = 200ms;

enum class DecodeResult : std::uint8_t {
  not_decoded,  // The datagram goes to Node::handle_datagram.
  essential,
  sheddable,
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
