// How a datagram travels to a browser: as the timestamp and the payload of one RTP packet.
//
// Bytes 5 to 8 of the datagram, a stripe packet's tag, become the timestamp, and the others the
// payload. The first five bytes of a stripe packet shrink to one or two if they follow from earlier
// packets of its session. The tag rejects a header that the decoder restores wrongly after a loss.
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "base/bytes.h"

namespace fogrelay::inline wire {

inline constexpr std::size_t min_rtp_datagram_size = 9;
// A browser's driver sends it to test a connection. The other driver returns it.
inline constexpr std::array<std::uint8_t, min_rtp_datagram_size> echo_request{
    0x4f, 0x4f, 0x4f, 0x4f, 0x4f, 0x4f, 0x4f, 0x4f, 0x4f};

// The last uncompressed stripe header among the sessions whose ids have equal low 6 bits.
struct StripeContext {
  std::array<std::uint8_t, 3> prefix{};  // Flags, session id and stripe index.
  std::uint16_t sequence = 0;
  std::uint8_t sent_count = 0;  // Uncompressed packets with this prefix.
};

using StripeContexts = boost::container::small_vector<StripeContext, 2>;

struct RtpPayload {
  std::uint32_t timestamp = 0;
  MutableByteView bytes;
};

// One for each connection.
class RtpPayloadEncoder {
 public:
  // Overwrites the start of `datagram`, which must have at least min_rtp_datagram_size bytes. The
  // result references its end.
  [[nodiscard]] RtpPayload encode_datagram(MutableByteView datagram);

 private:
  StripeContexts contexts_;
};

// One for each connection.
class RtpPayloadDecoder {
 public:
  // Returns the datagram, which is valid until this thread's next call on any decoder. Returns
  // nullopt for an echo, and if `payload` is malformed or lacks its context.
  [[nodiscard]] std::optional<ByteView> decode_payload(std::uint32_t rtp_timestamp,
                                                       ByteView payload);

 private:
  StripeContexts contexts_;
};

}  // namespace fogrelay::inline wire
