// A scenario: the world that the system runs in. docs/scenarios.md describes the file format.
// Rates are wire rates, except StreamSpec::bitrate_kbps. Members have the names of the file's keys.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace fogrelay::scenario {

// Each node draws one value uniformly from [low, high].
struct UniformRange {
  double low = 0;
  double high = 0;
};

enum class NatKind : std::uint8_t { open, cone, port_restricted, symmetric };
enum class JoinShape : std::uint8_t { uniform, front_loaded };
enum class ClientKind : std::uint8_t { native, browser, data_channel, modified, token_sharing };

[[nodiscard]] constexpr bool is_browser(ClientKind client) {
  return client == ClientKind::browser || client == ClientKind::data_channel;
}

inline constexpr std::uint32_t frames_per_second = 50;
inline constexpr std::size_t max_rendition_count = 8;

struct StreamSpec {
  double bitrate_kbps = 4000;
  double peak_ratio = 1;
  double peak_duration_s = 2;
  double keyframe_interval_s = 1;
  double keyframe_ratio = 1;
  std::vector<double> lower_renditions_kbps;  // Descending.
  std::uint64_t expected_viewers = 0;         // 0: no forecast.
};

struct EdgeSpec {
  std::uint32_t site_count = 4;
  double total_mbps = 1600;
  double site_skew = 0;
  double fog_site_skew = 0;  // Negative: ranked in the players' order.
  UniformRange inter_site_rtt_ms{5, 30};
  std::uint32_t failure_domains_per_site = 20;
  std::vector<double> isp_shares{1};  // Their sum is 1.
  double unknown_location_fraction = 0;
  double edge_core_count = 0;  // These two are of all sites together. 0: unlimited.
  double scheduler_core_count = 0;
  // A site whose expected share of scheduler_core_count is larger has further edges and schedulers.
  // 0: no limit.
  double max_scheduler_core_count = 0;
};

// The keys that [[fog]] and [[players]] share.
struct AccessSpec {
  UniformRange access_rtt_ms;
  double jitter_ms = 0;
  double loss = 0;
  double loss_burst = 1;
  NatKind nat = NatKind::open;
};

struct FogGroup {
  std::uint32_t count = 0;
  UniformRange uplink_mbps{36, 36};
  double declared_ratio = 1;
  double queue_ms = 100;
  AccessSpec access{.access_rtt_ms = {5, 25}, .jitter_ms = 2, .loss = 0.001};
  double mean_uptime_s = 0;
  double viewer_fraction = 0;
};

struct PlayerGroup {
  std::uint32_t count = 0;
  double join_start_s = 5;
  double join_duration_s = 30;
  JoinShape join_shape = JoinShape::uniform;
  double mean_session_s = 0;
  double silent_leave_fraction = 0.5;
  UniformRange downlink_mbps{20, 200};
  AccessSpec access{.access_rtt_ms = {5, 40}, .jitter_ms = 5, .loss = 0.002};
  UniformRange clock_offset_ms;
  bool udp_blocked = false;
  bool edge_only = false;
  ClientKind client = ClientKind::native;
};

enum class EventKind : std::uint8_t {
  power_cut,
  fog_drop,
  fog_corrupt,
  fog_slow,
  edge_slow,
  kill,
  pause,
  partition,
  player_loss,
  player_lie,
  bitrate_change,
  leave,
  path_mtu,
  encoder_stall,
  delay_spike,
  player_slow,
  cpu_limit,
  rendition_outage,
  control,
  change_account,
  restart,
  token_expiry,
  fog_policer,
  isp_congestion,
};
enum class ControlKind : std::uint8_t {
  end_match,
  revoke_accounts,
  revoke_nodes,
  drain,
  freeze_joins,
  set_rollout,
  rotate
};
// `site` is a site's edge and scheduler together. `all` is valid only as Event::from_role.
enum class TargetRole : std::uint8_t { origin, edge, scheduler, fog, player, site, all };
enum class DropUnit : std::uint8_t { chunk, packet };
enum class CorruptMode : std::uint8_t { flip, replay };
enum class DiskState : std::uint8_t { kept, stale, empty };

struct Event {
  double at_s = 0;
  EventKind kind = EventKind::power_cut;
  double fraction = 0.05;
  double spread_s = 0;
  double duration_s = 0;  // 0 is permanent.
  std::optional<std::uint32_t> site;
  std::optional<std::uint32_t> isp;  // Only its homes are targets, and `fraction` is of those.

  bool include_players = false;                 // power_cut
  double drop = 0.03;                           // fog_drop
  DropUnit unit = DropUnit::chunk;              // fog_drop
  double rate = 0.01;                           // fog_corrupt
  CorruptMode mode = CorruptMode::flip;         // fog_corrupt
  double uplink_ratio = 0.5;                    // fog_slow, isp_congestion
  double capacity_ratio = 0.5;                  // edge_slow
  TargetRole role = TargetRole::fog;            // See has_target_role.
  DiskState disk = DiskState::kept;             // kill
  TargetRole from_role = TargetRole::all;       // partition
  double loss = 0.1;                            // player_loss
  double bitrate_ratio = 0.75;                  // bitrate_change
  std::uint32_t bytes = 1280;                   // path_mtu
  double delay_ms = 100;                        // delay_spike
  double downlink_mbps = 2;                     // player_slow
  double run_fraction = 0.5;                    // cpu_limit
  double period_ms = 100;                       // cpu_limit
  std::uint32_t rendition_index = 0;            // rendition_outage
  ControlKind action = ControlKind::end_match;  // control
  double uplink_mbps = 5;                       // fog_policer
  double burst_ms = 100;                        // fog_policer
  std::uint32_t to_isp = 0;                     // isp_congestion
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  double duration_s = 0;
  StreamSpec stream;
  std::uint32_t origin_count = 1;
  double failover_delay_ms = 0;  // In [origins].
  EdgeSpec edges;
  std::vector<FogGroup> fog;
  std::vector<PlayerGroup> players;
  std::vector<Event> events;
};

[[nodiscard]] std::string_view get_event_kind_name(EventKind kind);
[[nodiscard]] std::string_view get_target_role_name(TargetRole role);
// True if Event::role selects the targets.
[[nodiscard]] bool has_target_role(EventKind kind);
// True if the event acts on the encoder, and on no node.
[[nodiscard]] bool is_encoder_event(EventKind kind);
// The role of the nodes that `event` selects. For the role `site` it is `edge`.
[[nodiscard]] TargetRole get_target_role(const Event& event);
// The expected share of the target role's nodes that `event` affects.
[[nodiscard]] double get_target_share(const Scenario& scenario, const Event& event);
// True if an event has the kind control, change_account, restart or token_expiry.
[[nodiscard]] bool has_access_events(const Scenario& scenario);
// The mean payload rate of each rendition, highest first.
[[nodiscard]] std::vector<double> get_rendition_rates_kbps(const StreamSpec& stream);
// ceil(fraction * population), and at least 1 unless `population` is 0.
[[nodiscard]] std::uint32_t get_target_count(double fraction, std::uint32_t population);

// Multiplies the fog node counts, the player counts, the forecast, the edge capacity and the
// core counts by `scale`.
void apply_scale(Scenario& scenario, double scale);
// Multiplies every rate by `bitrate_scale` and divides queue_ms by it.
void apply_bitrate_scale(Scenario& scenario, double bitrate_scale);

}  // namespace fogrelay::scenario
