// The receiving end of an SCTP association (RFC 9260) that carries one unordered, unreliable data
// channel (RFC 8831). DataChannelSender is the other end. DTLS has already authenticated each
// packet, so neither checksums nor verification tags nor the state cookie are checked.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace fogrelay::webrtc {

// CRC32c, in the byte order of the packet header.
[[nodiscard]] std::array<std::uint8_t, 4> compute_sctp_checksum(ByteView packet);

struct SctpResult {
  std::vector<Bytes> replies;   // Packets.
  std::vector<Bytes> messages;  // Each of 1 to max_datagram_size bytes.
  bool starts_timer = false;    // The caller must call take_acknowledgement after its delay.
};

class SctpReceiver {
 public:
  // With `may_delay`, data is not acknowledged at once, unless it nears the sender's smallest
  // window.
  [[nodiscard]] SctpResult handle_packet(ByteView packet, bool may_delay = false);
  // The packet that take_acknowledgement would return, or no bytes.
  [[nodiscard]] Bytes write_acknowledgement() const;
  // Returns one packet, or none if all data has been acknowledged.
  [[nodiscard]] std::vector<Bytes> take_acknowledgement();
  // The packets to repeat until is_established(): the answer to the browser's INIT, or else an own
  // INIT, whose answer has the same fields.
  [[nodiscard]] std::vector<Bytes> write_setup_packets() const;
  [[nodiscard]] bool is_established() const { return is_established_; }
  // Of the latest message.
  [[nodiscard]] std::uint16_t get_stream_id() const { return stream_id_; }
  // The ports and the verification tag of own packets.
  [[nodiscard]] std::uint64_t get_header() const { return std::uint64_t{ports_} << 32 | peer_tag_; }

 private:
  // Returns the message that the chunk completes.
  [[nodiscard]] std::optional<Bytes> handle_data(std::uint8_t flags, ByteView value);
  void acknowledge_through(std::uint32_t sequence_number);
  [[nodiscard]] Bytes write_packet(std::uint8_t type, ByteView value) const;

  bool has_peer_init_ = false;
  bool is_established_ = false;
  bool has_data_ = false;
  std::uint32_t ports_ = 5000U << 16 | 5000U;  // The source and destination of own packets.
  std::uint32_t peer_tag_ = 0;
  std::uint32_t acknowledged_number_ = 0;
  std::uint32_t fragment_number_ = 0;      // Of the last chunk in partial_message_.
  std::uint32_t unacknowledged_size_ = 0;  // Of packets.
  std::uint16_t stream_id_ = 0;
  Bytes partial_message_;
};

}  // namespace fogrelay::webrtc
