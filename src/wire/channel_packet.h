// The packet layouts and the encryption that both ends of a channel share.
//
//   hello           type, nonce (8), padding
//   cookie          type, nonce (8), ephemeral key (32), cookie (24), observed address (18)
//   probe           type, nonce (8)
//   connect         type, cookie (24), Noise response (48), lease key id (16),
//                   protocol version and role (1), counter (8),
//                   sealed: credential fragment, message
//   sealed          type, connection id (8), counter (8), sealed: message, or nothing to close
//   sealed_reply    type, acknowledged credential serial (1), counter (8), sealed: message
//   reset           type, connection id (8)
//   denial          type, connection id (8), cause (1), then a MAC (16), or before the key exchange
//                   the protocol version (1)
//   path_challenge  type, connection id (8), challenge (8), observed address (18)
//   path_response   type, connection id (8), counter (8), sealed: challenge (8)
//
// The connection id is the first 8 bytes of the cookie. Without a lease, the key id names the
// server's static key.
#pragma once

#include <optional>

#include "wire/noise.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline wire {

inline constexpr std::uint8_t protocol_version = 3;

// The largest message that keeps a server's IPv6 packet within 1,280 bytes.
inline constexpr std::size_t max_message_size = 1200;
// A server closes a channel on which it has received nothing for this long.
inline constexpr Duration channel_idle_timeout = 7s;

enum class PeerRole : std::uint8_t { viewer, fog, server };

using ConnectionId = std::uint64_t;

// Accepts each counter once, up to 64 behind the highest.
class ReplayWindow {
 public:
  [[nodiscard]] bool accept_counter(std::uint64_t counter);
  [[nodiscard]] std::uint64_t get_highest_counter() const { return highest_counter_; }

 private:
  std::uint64_t highest_counter_ = 0;
  std::uint64_t seen_bits_ = 0;
};

struct ChannelKeys {
  Key256 client_key{};  // Encrypts what the client sends.
  Key256 server_key{};
  Key256 secret{};   // Derives subscription keys.
  Key128 tag_key{};  // Tags the stripe packets that accompany the channel.
};

namespace channel_packet {

inline constexpr Duration cookie_lifetime = 10s;
inline constexpr std::string_view noise_prologue = "fogrelay channel 3";

// Every packet but sealed_reply starts with its type, and a nonce or the connection id.
inline constexpr std::size_t prefix_size = 9;
inline constexpr std::size_t counter_size = 8;
inline constexpr std::size_t cookie_size = 24;
inline constexpr std::size_t address_size = 18;
inline constexpr std::size_t challenge_size = 8;
// The first Noise message: the server's ephemeral key, then a cookie and the address that it
// proves.
using FirstMessage = std::array<std::uint8_t, noise::public_key_size + cookie_size + address_size>;
inline constexpr std::size_t cookie_packet_size = prefix_size + sizeof(FirstMessage);
// As large on the wire as the cookie and the probe together, also with IPv6 and UDP headers.
inline constexpr std::size_t hello_size = cookie_packet_size + 48 + prefix_size;
inline constexpr std::size_t lease_key_id_offset = 1 + cookie_size + sizeof(noise::Response);
inline constexpr std::size_t role_offset = lease_key_id_offset + sizeof(Key128);
inline constexpr std::size_t connect_header_size = role_offset + 1 + counter_size;
inline constexpr std::size_t sealed_header_size = prefix_size + counter_size;
inline constexpr std::size_t reply_header_size = 2 + counter_size;
inline constexpr std::size_t path_challenge_size = prefix_size + challenge_size + address_size;
// The plaintext of a connect packet that is as large as the largest sealed_reply.
inline constexpr std::size_t max_connect_plaintext_size =
    reply_header_size + max_message_size - connect_header_size;

// The byte at role_offset has the protocol version in its high 4 bits. Version 2 has zeros there.
[[nodiscard]] constexpr std::uint8_t encode_role_byte(PeerRole role) {
  return protocol_version << 4 | static_cast<std::uint8_t>(role);
}
// In both, `connect_packet` must be longer than role_offset.
[[nodiscard]] inline PeerRole read_peer_role(ByteView connect_packet) {
  return static_cast<PeerRole>(connect_packet[role_offset] & 0x0f);
}
[[nodiscard]] inline bool has_current_version(ByteView connect_packet) {
  return connect_packet[role_offset] >> 4 == protocol_version;
}

[[nodiscard]] inline bool is_viewer_connect(ByteView datagram) {
  return has_packet_type(datagram, PacketType::connect) && datagram.size() > role_offset &&
         read_peer_role(datagram) == PeerRole::viewer;
}

// Eight zeros, with which no lease's key id starts in practice, then the start of the key.
[[nodiscard]] Key128 make_server_key_id(const Key256& server_public_key);
[[nodiscard]] inline bool is_lease_key_id(ByteView key_id) {
  return read_big_endian<std::uint64_t>(key_id.data()) != 0;
}

[[nodiscard]] ChannelKeys derive_channel_keys(const noise::TransportKeys& transport_keys);

[[nodiscard]] std::array<std::uint8_t, prefix_size> make_prefix(PacketType type,
                                                                std::uint64_t identifier);
// `cause` is a DenialCause.
[[nodiscard]] Key128 compute_denial_mac(const ChannelKeys& keys, std::uint8_t cause);
// `datagram` must hold prefix_size bytes.
[[nodiscard]] inline std::uint64_t read_identifier(ByteView datagram) {
  return read_big_endian<std::uint64_t>(&datagram[1]);
}

// Returns `prefix`, `counter` and the sealed `plaintext`, or no bytes if they exceed
// max_datagram_size. The result is valid until the thread's next call.
[[nodiscard]] ByteView seal_packet(const Key256& key, ByteView prefix, std::uint64_t counter,
                                   ByteView plaintext);

struct OpenedPacket {
  std::uint64_t counter = 0;
  ByteView plaintext;  // Valid until the thread's next call of open_packet.
};
// `header_size` includes the counter. Returns nullopt if the packet is forged.
[[nodiscard]] std::optional<OpenedPacket> open_packet(const Key256& key, ByteView datagram,
                                                      std::size_t header_size);

}  // namespace channel_packet
}  // namespace fogrelay::inline wire
