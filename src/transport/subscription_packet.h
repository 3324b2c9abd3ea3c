// Packets between a player and a fog node, other than stripes.
//
//   subscription_update, subscription_status
//          type, subscription id (8), counter (4), message, SipHash of all that (8)
//   punch  type, fog node id (8)
#pragma once

#include <optional>

#include "transport/channel.h"
#include "wire/messages.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline transport {

inline constexpr Duration subscription_renewal_interval = 1500ms;
// A fog node ends a subscription that has not been renewed for this long.
inline constexpr Duration subscription_timeout = 5s;
inline constexpr std::size_t subscription_packet_overhead = 21;
inline constexpr std::size_t max_subscription_packet_size = 512;
inline constexpr std::size_t punch_packet_size = 9;

// `channel_keys` belong to the fog node's channel to the scheduler that issued `ticket`.
[[nodiscard]] Key128 derive_subscription_key(const ChannelKeys& channel_keys, const Ticket& ticket,
                                             const Address& player_address);
[[nodiscard]] std::uint64_t derive_subscription_id(const Key128& key);

void send_subscription_packet(Network& network, const Address& destination, PacketType type,
                              const Key128& key, std::uint32_t counter, ByteView message);

struct SubscriptionPacket {
  std::uint64_t id = 0;
  std::uint32_t counter = 0;
  ByteView message;  // References the datagram, and is not yet authenticated.
};
[[nodiscard]] std::optional<SubscriptionPacket> parse_subscription_packet(ByteView datagram);
// `datagram` must have passed parse_subscription_packet.
[[nodiscard]] bool verify_subscription_packet(ByteView datagram, const Key128& key);

}  // namespace fogrelay::inline transport
