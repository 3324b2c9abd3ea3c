// What the harness knows about a run before it starts. Every shard has the same description.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/role.h"
#include "base/units.h"

namespace fogrelay::checker {

// The harness's clock, relative to the scenario's time 0. Negative during the warm-up.
using RunTime = Duration;
inline constexpr RunTime never{std::int64_t{1} << 56};

// An index into RunDescription::nodes.
using NodeIndex = std::uint32_t;

enum class OutageKind : std::uint8_t { crash, pause, partition };

// A planned fault: a power cut, kill, churn, pause or partition. Outages may overlap.
struct Outage {
  RunTime start{};
  RunTime end = never;
  OutageKind kind = OutageKind::crash;
  std::optional<Role> from_role;  // For a partition. Not set: from all roles.
};

// A planned fault that multiplies a rate. Overlapping ratios multiply.
struct RateChange {
  RunTime start{};
  RunTime end = never;
  double ratio = 1;
};

// A planned fault that delays each packet that a node sends. Overlapping delays add up.
struct DelaySpike {
  RunTime start{};
  RunTime end = never;
  Duration delay{};
  bool is_cpu_limit = false;  // The node's pauses cause the delay, and not its link.
};

struct NodeDescription {
  Role role = Role::player;
  std::uint32_t site_index = 0;
  Bitrate configured_cap;  // Edges and fog nodes: the upload limit that the node is told.
  Bitrate true_cap;        // Without a slowdown: the uplink's rate, or a player's downlink's.
  std::uint32_t group_index = 0;  // Players: the [[players]] table.
  // Players: unique among the scenario's players. A replacement for a player that left shares it.
  std::uint32_t viewer_index = 0;
  // May be empty for origins, whose faults are chosen at run time: see record_origin_outage.
  std::vector<Outage> outages;
  std::vector<RateChange> slowdowns;
  // The share of packets that a fog_drop, fog_corrupt or player_loss leaves intact. It is 0 for a
  // node that a control takes out of service.
  std::vector<RateChange> degradations;
  double loss = 0;                 // Of the access link, in each direction.
  double retransmission_loss = 0;  // On TCP: the probability that a burst of losses continues.
  // Fog nodes and players: no opt-out, UDP block or NAT can keep it from a peer of the other role.
  bool is_fog_compatible = true;
  std::uint32_t isp_index = 0;  // Fog nodes and players.
  std::vector<DelaySpike> delay_spikes;
  std::vector<Outage> cpu_limits;  // The node is frozen for a part of each period of these.
  bool is_browser = false;
  RunTime corruption_start_time = never;  // Fog nodes: of the first fog_corrupt event.
};

// A scenario event.
struct FaultLabel {
  RunTime start{};
  RunTime end{};  // Equal to `start` for a permanent fault.
  std::string text;
  Duration spread{};  // Each target's fault is later than `start` and `end` by up to this much.
  bool is_permanent = false;  // False for an instant event, such as viewers who leave.
};

// A player's node has a new account for each new viewer, and after each change_account event.
struct Account {
  NodeIndex node = 0;
  std::uint32_t index = 0;

  auto operator<=>(const Account&) const = default;
  static void visit_fields(auto& self, auto&& visit) {
    visit(1, self.node);
    visit(2, self.index);
  }
};

// In the order of scenario::ControlKind.
enum class ControlKind : std::uint8_t {
  end_match,
  revoke_accounts,
  revoke_nodes,
  drain,
  freeze_joins,
  set_rollout,
  rotate
};

// One command of an operator. Record::access says which servers it reached.
struct ControlCommand {
  RunTime time{};
  ControlKind kind{};
  bool is_undo = false;
  // Sorted. A fog node or an edge has the index 0. Empty if the command concerns the whole cluster.
  std::vector<Account> targets;
  std::uint16_t event_index = 0;  // In the scenario.
};

struct RunDescription {
  [[nodiscard]] RunTime get_token_expiry_time(Account account) const {
    const auto entry = token_expiry_times.find(account);
    return entry == token_expiry_times.end() ? never : entry->second;
  }
  // Track n is the rendition with the n-th highest rate.
  [[nodiscard]] std::size_t get_track_count() const { return 1 + lower_rendition_rates.size(); }
  [[nodiscard]] TrackId get_lowest_track() const {
    return {static_cast<std::uint16_t>(lower_rendition_rates.size())};
  }
  [[nodiscard]] Bitrate get_rate(TrackId track) const {
    return track.value == 0 ? stream_rate : lower_rendition_rates.at(track.value - 1);
  }

  std::string scenario;
  std::string mode;
  std::uint64_t seed = 1;  // Also the seed of fill_payload.
  double scale = 1;
  double bitrate_scale = 1;

  Duration duration{};
  Duration playout_deadline = 2s;
  Duration grace_period = 15s;
  std::uint32_t datagrams_per_stripe = 1;
  Duration keyframe_interval = 1s;
  Bitrate stream_rate;  // The declared mean payload rate, after scaling.
  std::vector<Bitrate> lower_rendition_rates;
  double peak_ratio = 1;  // The declared peak rate / stream_rate.
  std::vector<RateChange> stream_rate_changes;
  std::vector<Outage> encoder_stalls;
  RunTime last_join_end{};  // The end of the last join window.
  RunTime first_leave_event = never;
  std::uint32_t group_count = 0;
  std::size_t isp_count = 1;
  std::vector<NodeDescription> nodes;  // Origins and edges come first.
  std::vector<FaultLabel> faults;
  // True if a restarted player asks the edge that admitted its predecessor.
  bool do_restarts_keep_admission = false;
  std::vector<ControlCommand> commands;           // In time order.
  std::map<Account, RunTime> token_expiry_times;  // The other accounts' tokens outlast the run.

  // These are called from every shard's thread.
  // When the stream byte at `offset` reaches the origins: the time of its frame. Must not
  // decrease, and may return `never` for an offset after the end of the run.
  std::function<RunTime(std::uint64_t offset)> get_input_time;
  // The byte's position on the stream's timeline: its input time, had the encoder not stalled.
  std::function<RunTime(std::uint64_t offset)> get_capture_time;
  std::function<bool(std::uint64_t offset)> is_keyframe_start;
  // Resolves the address of a node as its peers see it, for any transport.
  std::function<std::optional<NodeIndex>(const Address&)> find_node;
  // Without jitter and queueing.
  std::function<Duration(NodeIndex, NodeIndex)> get_path_rtt;
};

}  // namespace fogrelay::checker
