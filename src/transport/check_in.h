// Check-ins: without a channel, a fog node reports its state and learns whether it is needed.
//
// Packet: type (1), message, MAC (16). The node's token is the key, and a reply's MAC also covers
// its request. See journal/idle-fleet.md.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/units.h"
#include "wire/channel_packet.h"

namespace fogrelay::inline transport {

inline constexpr Duration check_in_interval = 20s;  // On average.

// The values, and the order of the members below, are the wire format: only append.
// `offline` is never sent, and stays the last.
enum class BoxState : std::uint8_t {
  connecting,
  ready,
  idle,
  paused,
  revoked,
  no_edge,
  no_stripes,
  offline
};
inline constexpr std::array<std::string_view, 8> box_state_names{
    "connecting", "ready", "idle", "paused", "revoked", "no_edge", "no_stripes", "offline"};
[[nodiscard]] constexpr std::string_view get_box_state_name(BoxState state) {
  return box_state_names.at(static_cast<std::size_t>(state));
}

struct CheckIn {
  std::uint64_t node_id = 0;
  std::uint32_t instance_id = 0;  // Random for each process.
  Duration uptime{};
  BoxState state{};
  std::string version;
  std::uint32_t site_list_version = 0;
  std::uint32_t protocol_version = 0;  // write_check_in sets it.
};

struct CheckInReply {
  bool is_fleet_idle = false;
  bool is_revoked = false;
  bool is_duplicate = false;  // Another running box has this node id.
  bool needs_update = false;  // The box's token or site list is outdated.
  // With needs_update. It changes with the current token and with the site list.
  std::uint32_t update_id = 0;
};

[[nodiscard]] Bytes write_check_in(CheckIn check_in, std::string_view token,
                                   std::uint32_t version = protocol_version);
// Returns nullopt if `packet` is malformed. Verifies neither the MAC nor the protocol version.
[[nodiscard]] std::optional<CheckIn> parse_check_in(ByteView packet);
[[nodiscard]] bool verify_check_in(ByteView packet, std::string_view token);

// In both, `request` is the packet of the check-in.
[[nodiscard]] Bytes write_check_in_reply(const CheckInReply& reply, std::string_view token,
                                         ByteView request);
[[nodiscard]] std::optional<CheckInReply> open_check_in_reply(ByteView packet,
                                                              std::string_view token,
                                                              ByteView request);

}  // namespace fogrelay::inline transport
