// A protocol between a TCP connection and its frames, such as TLS or WebSocket.
#pragma once

#include <functional>
#include <memory>

#include "base/bytes.h"

namespace fogrelay::posix {

class StreamFilter {
 public:
  virtual ~StreamFilter() = default;
  // Appends the content of `input` to `content`, and the protocol's own answers to `reply`. Returns
  // false if the connection must be closed after `reply`.
  [[nodiscard]] virtual bool decode_bytes(ByteView input, Bytes& content, Bytes& reply) = 0;
  // Appends to `output`.
  virtual void encode_bytes(ByteView content, Bytes& output) = 0;
  // A filter that works on another thread calls `handler` from there, to ask for a call of
  // decode_bytes with no input.
  virtual void set_resume_handler(const std::function<void()>& /*handler*/) {}
};

// For an accepted connection whose `first_byte` starts no frame. Returns nullptr to close it.
using StreamFilterFactory = std::function<std::unique_ptr<StreamFilter>(std::uint8_t first_byte)>;

}  // namespace fogrelay::posix
