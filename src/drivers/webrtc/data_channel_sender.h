// The sending end of an SCTP association, for a browser that cannot read RTP payloads. Each
// datagram is one unordered message, which is never retransmitted. The role does the congestion
// control.
#pragma once

#include "base/node.h"
#include "drivers/webrtc/dtls_record.h"

namespace fogrelay::webrtc {

// A page selects this carrier by its channel's id. A lower id is the payload type of its Opus
// track.
inline constexpr std::uint16_t data_channel_stream_id = 128;

class DataChannelSender {
 public:
  // `header` has the ports and the verification tag of own SCTP packets.
  DataChannelSender(RecordCipher cipher, std::uint64_t header)
      : cipher_(std::move(cipher)), header_(header) {}

  // Writes a DTLS record to the start of `buffer`, and returns it. `buffer` must have room for
  // data_channel_overhead bytes more than `message`.
  [[nodiscard]] ByteView write_message(ByteView message, MutableByteView buffer);
  // Reads an acknowledgement at the start of the browser's SCTP packet. Returns an SCTP packet that
  // abandons the lost messages (RFC 3758), if one is due.
  [[nodiscard]] std::optional<Bytes> handle_packet(ByteView packet);

 private:
  RecordCipher cipher_;
  std::uint64_t header_;
  std::uint32_t last_number_ = 0;  // The INIT announces 1 as the first sequence number.
  std::uint32_t forwarded_number_ = 0;
};

}  // namespace fogrelay::webrtc
