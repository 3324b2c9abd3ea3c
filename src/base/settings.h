// System settings: the policy that all nodes of a cluster share.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace fogrelay::inline base {

inline constexpr std::uint16_t https_port = 443;

// Which fog nodes and players share a scheduler.
enum class PoolPolicy : std::uint8_t {
  local,   // Those of one site.
  hashed,  // A sample of all sites, by rendezvous hashing.
};

// get_setting_descriptions() documents each member and gives its key and range.
struct Settings {
  // Chunks.
  std::uint32_t max_packet_size = 1400;
  // 2 saves a third of a fog node's CPU time, but adds 116 ms at 4 Mbps. Use it for very weak
  // routers. See journal/stripe-layout.md.
  std::uint32_t datagrams_per_stripe = 1;
  Duration max_chunk_duration = 250ms;
  Duration playout_deadline = 2s;
  Duration key_rotation_interval = 300s;
  // false sends 3% more bytes of MPEG-TS, and all of its padding. See journal/chunk-packing.md.
  bool pack_chunks = true;
  // Later nodes then see a constant rate, but every viewer waits for each peak, also while there is
  // spare capacity. See journal/stream-contract.md.
  bool shape_input = false;

  // Layout.
  // false with 18 stripes per node is the reference layout, which carries a tenth as many. It
  // is kept for comparison. See journal/stripe-layout.md.
  bool parity_stripes = true;
  std::uint32_t stripes_per_node = 0;
  std::uint32_t max_extra_stripes = 2;
  // `hashed` loads all schedulers equally and needs no site probes, but sends over 90% of the bytes
  // across 20 sites. Use it if one site's audience overloads its scheduler. See journal/pools.md.
  PoolPolicy pool_policy = PoolPolicy::local;
  bool prefer_same_site = true;
  // With 12 nodes per ISP and site, 40 cuts cross-ISP traffic from 38% to 23%. Off because it also
  // carries 0.5% fewer viewers there. Use it if pools are small and peering is expensive. See
  // journal/pools.md.
  std::uint32_t min_local_slots_per_feed = 0;
  std::uint32_t max_stripes_per_domain = 3;
  bool repair_from_fog = true;
  // 1 s saves a fifth of the datagrams that edges receive on match day, but raises the p99 delay
  // from 0.8 to 1.1 s. Use it if the edges lack CPU time. See journal/short-repair-delay.md.
  Duration repair_interval = 300ms;
  // true turns the keyframe hold off, which lowers the delay of a full system by up to 0.4 s. Off
  // because more viewers then skip if a third of the fog nodes fail. Use it where delay matters
  // more than that. See journal/step-down-on-refusal.md.
  bool low_delay = false;

  // A further TCP port of all edges, or 0. `fogrelay configure` sets 443. It is 0 here because it
  // needs an IP address for each edge. See journal/irregular-networks.md.
  std::uint16_t edge_web_port = 0;

  // Admission.
  double fog_loss_reserve = 0.05;
  double repair_reserve = 0.01;
  double edge_margin = 0.02;
  double peak_absorption = 0.10;
  double max_edge_only_fraction = 0.4;
  Duration grace_period = 15s;
  std::uint32_t expected_viewers = 0;
  std::string overflow_url;

  // The CDN as the way back. See journal/cdn-fallback.md.
  std::string cdn_playlist_url;
  std::string backup_cdn_playlist_url;
  Duration cdn_spread = 1s;
  std::uint32_t cdn_max_bitrate_kbps = 0;

  // Reporting.
  Duration report_interval = 5s;
};

// How long after a player's last renewal its bandwidth is held. An outage can begin a renewal
// interval after that renewal, and ends some round trips before the next one arrives.
[[nodiscard]] inline Duration get_hold_duration(const Settings& settings) {
  return settings.grace_period + 4s;
}

struct SettingDescription {
  std::string key;
  std::string value;  // In the syntax that apply_setting accepts.
  std::string range;
  std::string help;
};

// Throws std::invalid_argument, naming `key` and `value`, if the key is unknown or the value is
// out of range. Durations are in milliseconds, and their keys end in "_ms".
void apply_setting(Settings& settings, std::string_view key, std::string_view value);
[[nodiscard]] std::vector<SettingDescription> get_setting_descriptions(const Settings& settings);

}  // namespace fogrelay::inline base
