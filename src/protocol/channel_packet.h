// The packet layouts and the encryption that both ends of a channel share.
//
//   hello    type, nonce (8), padding
//   cookie   type, nonce (8), cookie (24), observed IP address (16) and port (2)
//   probe    type, nonce (8)
//   connect  type, cookie (24), public key (32), role (1), counter (8),
//            sealed: token size (2), token, message
//   sealed   type, counter (8), sealed: message. An empty message closes the channel.
//   reset, denial   type, the last 8 bytes of the packet that caused it
#pragma once

#include <optional>

#include "protocol/channel.h"
#include "protocol/stripe_packet.h"

namespace fogrelay::channel_packet {

// Larger on the wire than the cookie and the probe together.
inline constexpr std::size_t hello_size = 112;
inline constexpr std::size_t cookie_size = 24;
inline constexpr std::size_t cookie_packet_size = 9 + cookie_size + 18;
inline constexpr std::size_t quote_packet_size = 9;
inline constexpr std::size_t role_offset = 1 + cookie_size + 32;
inline constexpr std::size_t connect_header_size = role_offset + 1 + 8;
inline constexpr std::size_t sealed_header_size = 9;
inline constexpr std::size_t mac_size = 16;

enum class Sender : std::uint8_t { client, server };

[[nodiscard]] ChannelKeys derive_channel_keys(const Key256& shared_secret, ByteView cookie,
                                              ByteView client_public_key);

// `header` ends with the counter. Returns the last 8 bytes of the packet.
std::uint64_t send_sealed(Network& network, const Address& destination, const ChannelKeys& keys,
                          Sender sender, ByteView header, ByteView plaintext);
[[nodiscard]] std::array<std::uint8_t, sealed_header_size> make_sealed_header(
    std::uint64_t counter);

// Returns nullopt if the packet is forged or replayed. The result is valid until the thread's
// next call.
[[nodiscard]] std::optional<ByteView> open_sealed(ByteView datagram, std::size_t header_size,
                                                  const ChannelKeys& keys, Sender sender,
                                                  ReplayWindow& replay_window);

}  // namespace fogrelay::channel_packet
