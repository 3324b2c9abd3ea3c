// The spelling of each enumerator in a scenario file, in the order of its enumeration.
#pragma once

#include <array>
#include <string_view>

namespace fogrelay::scenario {

template <std::size_t count>
using NameList = std::array<std::string_view, count>;

inline constexpr NameList<4> nat_kind_names{"open", "cone", "port-restricted", "symmetric"};
inline constexpr NameList<2> join_shape_names{"uniform", "front-loaded"};
inline constexpr NameList<24> event_kind_names{
    "power_cut",      "fog_drop",     "fog_corrupt",      "fog_slow",      "edge_slow",
    "kill",           "pause",        "partition",        "player_loss",   "player_lie",
    "bitrate_change", "leave",        "path_mtu",         "encoder_stall", "delay_spike",
    "player_slow",    "cpu_limit",    "rendition_outage", "control",       "change_account",
    "restart",        "token_expiry", "fog_policer",      "isp_congestion"};
inline constexpr NameList<7> control_kind_names{"end-match", "revoke-accounts", "revoke-nodes",
                                                "drain",     "freeze-joins",    "set-rollout",
                                                "rotate"};
inline constexpr NameList<7> target_role_names{"origin", "edge", "scheduler", "fog",
                                               "player", "site", "all"};
inline constexpr NameList<5> client_kind_names{"native", "browser", "data-channel", "modified",
                                               "token-sharing"};
inline constexpr NameList<2> drop_unit_names{"chunk", "packet"};
inline constexpr NameList<2> corrupt_mode_names{"flip", "replay"};
inline constexpr NameList<3> disk_state_names{"kept", "stale", "empty"};

}  // namespace fogrelay::scenario
