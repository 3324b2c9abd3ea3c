// Packet types, and the packet that carries stream data.
//
// Stripe packet: flags (1), session id (1), stripe index (1), sequence (2 or 8), tag (4), data.
// The first chunks of an epoch carry the whole sequence number, and all others its low 16 bits.
// The tag is a truncated SipHash over the header with the whole sequence number, the size and the
// track. The track is not transmitted: the receiver knows it from its subscription or its feed.
#pragma once

#include <optional>

#include "base/node.h"
#include "base/settings.h"
#include "wire/track.h"

namespace fogrelay::inline wire {

// The first byte of a control packet. Like that of a stripe packet, it lies outside the ranges that
// RFC 7983 gives to STUN, ZRTP, DTLS, TURN channels and RTP.
enum class PacketType : std::uint8_t {
  hello = 0x50,
  cookie = 0x51,
  probe = 0x52,
  connect = 0x53,
  sealed = 0x54,
  reset = 0x55,
  denial = 0x56,
  subscription_update = 0x57,
  subscription_status = 0x58,
  punch = 0x59,
  sealed_reply = 0x5a,
  path_challenge = 0x5b,
  path_response = 0x5c,
  path_probe = 0x5d,
  path_probe_reply = 0x5e,
  introduction_request = 0x5f,  // Then FogGrant::introduction_token and Introduction::ice_check.
  site_probe = 0x60,
  site_probe_reply = 0x61,
  check_in = 0x62,
  check_in_reply = 0x63,
  gossip = 0x64,
  stream_report = 0x65,
  priority_sealed = 0x66,  // As `sealed`, from a fog node to a scheduler, which reads these first.
  index_query = 0x67,
  index_reply = 0x68,
  // Used only to refuse a node of the previous protocol version.
  version_1_hello = 0x10,
  version_1_cookie = 0x11,
  version_1_connect = 0x13,
  version_1_denial = 0x16,
};

// The two high bits of a stripe packet's first byte.
inline constexpr std::uint8_t stripe_packet_prefix = 0xc0;

[[nodiscard]] inline bool is_stripe_packet(ByteView datagram) {
  return !datagram.empty() && datagram[0] >= stripe_packet_prefix;
}
[[nodiscard]] inline bool has_packet_type(ByteView datagram, PacketType type) {
  return !datagram.empty() && datagram[0] == static_cast<std::uint8_t>(type);
}

inline constexpr std::size_t short_stripe_header_size = 9;
inline constexpr std::size_t long_stripe_header_size = 15;
inline constexpr std::uint32_t long_header_chunk_count = 64;
inline constexpr std::size_t ipv4_udp_overhead = 28;

struct StripeHeader {
  SequenceNumber sequence;
  std::uint8_t stripe_index = 0;
  std::uint8_t session_id = 0;
  bool is_repair = false;           // Sent on request or out of order.
  bool has_spare_capacity = false;  // The fog node would answer a retransmission request.
  // The fog node drains a backlog, and leaves the next chunk's stripe to the edges. It excludes the
  // two flags above, and is sent as both of them.
  bool omits_next = false;
  TrackId track_id;
};

// The largest stripe of the chunk `sequence` that respects settings.max_packet_size.
[[nodiscard]] std::size_t get_max_stripe_size(const Settings& settings, SequenceNumber sequence);

// The wire bytes of send_stripe, given Address::get_wire_overhead of the destination.
[[nodiscard]] std::size_t get_stripe_wire_size(const Settings& settings, SequenceNumber sequence,
                                               std::size_t stripe_size, std::size_t wire_overhead,
                                               std::size_t datagram_limit = max_datagram_size);

// Sends `stripe` in one datagram, or in two if it exceeds settings.max_packet_size or
// `datagram_limit`. A half must not exceed `datagram_limit`.
void send_stripe(Network& network, const Address& destination, const Key128& tag_key,
                 const Settings& settings, const StripeHeader& header, ByteView stripe,
                 std::size_t datagram_limit = max_datagram_size);

// A stripe packet whose tag is not yet verified.
struct StripePacket {
  StripeHeader header;  // Without is_long, header.sequence holds only the low 16 bits.
  bool is_long = false;
  std::uint8_t flags = 0;
  std::uint32_t tag = 0;
  ByteView data;  // References the datagram.

  [[nodiscard]] bool is_first_half() const;
  // The sequence number with the packet's low 16 bits that is nearest to `reference`.
  [[nodiscard]] SequenceNumber expand_sequence(SequenceNumber reference) const;
  [[nodiscard]] bool has_valid_tag(const Key128& tag_key, TrackId track_id,
                                   SequenceNumber sequence) const;
};
[[nodiscard]] std::optional<StripePacket> parse_stripe_packet(ByteView datagram);

struct Stripe {
  StripeHeader header;
  ByteView data;  // Valid until the datagram is released or the receiver is used again.
};

// Authenticates the stripe packets of one sender and one track, restores their sequence numbers,
// and joins the halves of two-datagram stripes.
class StripeReceiver {
 public:
  StripeReceiver() = default;
  explicit StripeReceiver(TrackId track_id) : track_id_(track_id) {}

  // Supplies a recent sequence number from a control message. Short headers cannot be expanded
  // without one, or without an earlier long header of their epoch.
  void add_reference(SequenceNumber sequence);
  // Returns nullopt if the tag is wrong or the stripe's other half is outstanding.
  [[nodiscard]] std::optional<Stripe> receive_packet(const StripePacket& packet,
                                                     const Key128& tag_key);

 private:
  struct Half {
    SequenceNumber sequence;
    std::uint8_t stripe_index = 0;
    bool is_second = false;
    Bytes data;
  };
  [[nodiscard]] std::optional<Stripe> join_halves(const StripeHeader& header, bool is_second,
                                                  ByteView data);

  TrackId track_id_;
  std::array<SequenceNumber, 2> references_{};  // The newest epoch, then the one before.
  std::vector<Half> halves_;
  Bytes joined_;
};

}  // namespace fogrelay::inline wire
