#include "testing/harness/run/run_plan.h"

#include <fmt/format.h>

#include "base/random.h"
#include "drivers/config_file/config_table.h"
#include "testing/harness/link/fault_state.h"
#include "testing/harness/run/access_plan.h"
#include "testing/harness/world/fast_random.h"
#include "testing/scenario/names.h"
#include "wire/coding/chunk.h"
#include "wire/credentials.h"

namespace fogrelay::harness {
namespace {

constexpr Duration scaled_playout_deadline = 3s;

World create_world(scenario::Scenario scenario, const RunOptions& options) {
  scenario.seed = options.seed.value_or(scenario.seed);
  scenario::apply_scale(scenario, options.scale);
  scenario::apply_bitrate_scale(scenario, options.bitrate_scale);
  return {std::move(scenario), options.bitrate_scale};
}

Settings create_settings(const scenario::Scenario& scenario, const RunOptions& options) {
  Settings settings;
  settings.expected_viewers = std::min<std::uint64_t>(scenario.stream.expected_viewers, UINT32_MAX);
  if (options.bitrate_scale != 1) {
    const double stretch = 1 / options.bitrate_scale;
    settings.datagrams_per_stripe = 1;
    settings.max_chunk_duration = scale_duration(settings.max_chunk_duration, stretch);
    settings.report_interval = scale_duration(settings.report_interval, stretch);
    settings.playout_deadline = scaled_playout_deadline;
  }
  if (!options.has_payloads) settings.max_chunk_duration = settings.playout_deadline / 2;
  for (const std::string& assignment : options.setting_assignments) {
    config_file::apply_setting_assignment(settings, assignment);
  }
  return settings;
}

FrameSchedule create_frames(scenario::Scenario scenario, const RunOptions& options) {
  if (!options.has_payloads) scenario.stream.bitrate_kbps = 0;  // One byte per frame remains.
  return {scenario, options.warm_up};
}

std::shared_ptr<const ClusterInfo> create_cluster(const RunPlan& plan) {
  auto cluster = std::make_shared<ClusterInfo>();
  cluster->settings = create_settings(plan.get_scenario(), plan.options);
  for (const NodeIndex scheduler : plan.world.get_nodes(Role::scheduler)) {
    const std::uint32_t id = plan.world.get_role_index(scheduler);
    cluster->sites.push_back(
        {.id = id,
         .edge = plan.world.get_address(plan.world.get_first_node(Role::edge) + id),
         .scheduler = plan.world.get_address(scheduler)});
    if (const std::uint32_t site = plan.world.get_node(scheduler).site; site != id)
      cluster->sites.back().parent_id = site;
    // An operator knows the cores of each scheduler.
    const double core_count = plan.world.get_core_count(scheduler);
    if (core_count > 0) {
      cluster->sites.back().scheduler_weight = static_cast<std::uint32_t>(
          std::ceil(1e5 * core_count / plan.get_scenario().edges.scheduler_core_count));
    }
  }
  cluster->origin_public_key = derive_origin_public_key(plan.signing_seed);
  cluster->server_public_key = derive_server_public_key(plan.cluster_secret);
  return cluster;
}

void add_action(const RunPlan& plan, const Action& action, checker::NodeDescription& node) {
  if (action.kind == ActionKind::stop) {
    node.outages.push_back({.start = action.time, .end = action.time + fog_downtime});
  }
  if (action.kind != ActionKind::begin_event) return;
  const std::vector<checker::Outage> outages = get_outages(plan, action);
  node.outages.insert(node.outages.end(), outages.begin(), outages.end());
  const FaultState faults = combine_events(plan.get_scenario(), {&action.event_index, 1});
  const auto add_change = [&](std::vector<checker::RateChange>& changes, double ratio) {
    if (ratio != 1) changes.push_back({action.time, plan.get_event_end(action), ratio});
  };
  if (faults.max_udp_wire_size < path_mtu) {  // Only edges can serve over TCP.
    node.outages.push_back(
        {action.time, plan.get_event_end(action), checker::OutageKind::partition, Role::fog});
  }
  add_change(node.slowdowns, faults.rate_ratio * faults.run_fraction);
  add_change(node.slowdowns,
             std::min(1.0, std::min(faults.max_rate_mbps, faults.policed_rate_mbps) /
                               plan.world.get_node(action.node).rate_mbps));
  const Duration delay =
      faults.extra_delay + scale_duration(faults.cpu_period, 1 - faults.run_fraction);
  if (delay > 0us) {
    node.delay_spikes.push_back(
        {action.time, plan.get_event_end(action), delay, faults.run_fraction < 1});
  }
  if (faults.run_fraction < 1) {
    node.cpu_limits.push_back(
        {action.time, plan.get_event_end(action), checker::OutageKind::pause});
  }
  add_change(node.degradations, (1 - faults.extra_loss) * (1 - faults.chunk_drop_probability) *
                                    (1 - faults.packet_drop_probability));
  for (const auto& [isp, ratio] : faults.peering_ratios) add_change(node.degradations, ratio);
  // A node that has corrupted data need not be trusted again.
  const double intact_share = (1 - faults.flip_probability) * (1 - faults.replay_probability);
  if (intact_share < 1) {
    node.degradations.push_back({action.time, checker::never, intact_share});
    node.corruption_start_time = std::min(node.corruption_start_time, action.time);
  }
}

std::vector<checker::NodeDescription> describe_nodes(const RunPlan& plan) {
  const World& world = plan.world;
  std::vector<checker::NodeDescription> nodes(world.get_node_count());
  for (NodeIndex index = 0; index < world.get_node_count(); ++index) {
    const NodeSpec& spec = world.get_node(index);
    checker::NodeDescription& node = nodes[index];
    node.role = spec.role;
    node.site_index = spec.role == Role::origin ? 0 : spec.site;
    node.isp_index = spec.isp;
    node.true_cap = Bitrate::from_mbps(spec.rate_mbps);
    node.loss = world.get_access(index).loss;
    node.is_fog_compatible = world.get_access(index).nat != scenario::NatKind::symmetric;
    if (spec.role == Role::player) {
      const scenario::PlayerGroup& group = plan.get_scenario().players[spec.group];
      node.is_fog_compatible &= !group.udp_blocked && !group.edge_only;
      if (group.udp_blocked) node.retransmission_loss = 1 - 1 / world.get_access(index).loss_burst;
      node.is_browser = scenario::is_browser(group.client);
      node.group_index = spec.group;
      node.viewer_index = world.get_role_index(index);
    } else {
      node.configured_cap = world.get_declared_rate(index);
    }
  }
  for (const Action& action : plan.actions) {
    if (world.get_node(action.node).role != Role::origin) {
      add_action(plan, action, nodes[action.node]);
    }
  }
  return nodes;
}

checker::FaultLabel describe_event(const scenario::Event& event) {
  std::string text{scenario::get_event_kind_name(event.kind)};
  if (scenario::has_target_role(event.kind)) {
    text += fmt::format(" {}", scenario::get_target_role_name(event.role));
  }
  if (event.kind == scenario::EventKind::rendition_outage) {
    text += fmt::format(" {} at", event.rendition_index);
  }
  if (event.kind == scenario::EventKind::bitrate_change) {
    text += fmt::format(" x{:g}", event.bitrate_ratio);
  } else if (event.kind == scenario::EventKind::control) {
    text +=
        fmt::format(" {}", scenario::control_kind_names.at(static_cast<std::size_t>(event.action)));
  } else if (!scenario::is_encoder_event(event.kind)) {
    text += fmt::format(" {:g}%", event.fraction * 100);
  }
  if (event.isp) text += fmt::format(" of ISP {}", *event.isp);
  // The extra millisecond covers the rounding of each target's onset and duration.
  return {from_seconds(event.at_s), from_seconds(event.at_s + event.duration_s), text,
          from_seconds(event.spread_s) + 1ms,
          event.duration_s == 0 && event.kind != scenario::EventKind::leave &&
              event.kind != scenario::EventKind::change_account};
}

checker::RunTime get_tick_time(const RunPlan& plan, std::size_t tick) {
  if (tick == plan.frames.get_frame_count()) return checker::never;
  return plan.to_run_time(TimePoint{static_cast<std::int64_t>(tick) * frame_interval});
}

checker::RunDescription describe_run(const RunPlan& plan) {
  const scenario::Scenario& scenario = plan.get_scenario();
  checker::RunDescription description{
      .scenario = scenario.name,
      .mode = plan.options.mode == RunMode::sim ? "sim" : "sockets",
      .seed = scenario.seed,
      .scale = plan.options.scale,
      .bitrate_scale = plan.options.bitrate_scale,
      .duration = from_seconds(scenario.duration_s),
      .playout_deadline = plan.cluster->settings.playout_deadline,
      .grace_period = plan.cluster->settings.grace_period,
      .datagrams_per_stripe = plan.cluster->settings.datagrams_per_stripe,
      .keyframe_interval = from_seconds(scenario.stream.keyframe_interval_s),
      .stream_rate = Bitrate::from_mbps(scenario.stream.bitrate_kbps / 1000),
      .peak_ratio = scenario.stream.peak_ratio,
      .group_count = static_cast<std::uint32_t>(scenario.players.size()),
      .isp_count = scenario.edges.isp_shares.size(),
      .nodes = describe_nodes(plan),
  };
  for (const double rate_kbps : scenario.stream.lower_renditions_kbps) {
    description.lower_rendition_rates.push_back(Bitrate::from_mbps(rate_kbps / 1000));
  }
  for (const scenario::PlayerGroup& group : scenario.players) {
    description.last_join_end = std::max(description.last_join_end,
                                         from_seconds(group.join_start_s + group.join_duration_s));
  }
  for (const scenario::Event& event : scenario.events) {
    description.faults.push_back(describe_event(event));
    const checker::RunTime start = from_seconds(event.at_s);
    const checker::RunTime end =
        event.duration_s > 0 ? from_seconds(event.at_s + event.duration_s) : checker::never;
    if (event.kind == scenario::EventKind::bitrate_change) {
      description.stream_rate_changes.push_back({start, end, event.bitrate_ratio});
    }
    if (event.kind == scenario::EventKind::encoder_stall) {
      description.encoder_stalls.push_back({start, end, checker::OutageKind::pause});
    }
    if (event.kind == scenario::EventKind::leave) {
      description.first_leave_event =
          std::min(description.first_leave_event, from_seconds(event.at_s));
    }
  }
  describe_access(plan.world, plan.actions, description);
  description.get_input_time = [&plan](std::uint64_t offset) {
    return get_tick_time(plan, plan.frames.get_input_tick(plan.frames.find_frame_index(offset)));
  };
  description.get_capture_time = [&plan](std::uint64_t offset) {
    return get_tick_time(plan, plan.frames.find_frame_index(offset));
  };
  description.is_keyframe_start = [&plan](std::uint64_t offset) {
    return plan.frames.is_keyframe_start(offset);
  };
  description.find_node = [&plan](const Address& address) { return plan.world.find_node(address); };
  description.get_path_rtt = [&plan](NodeIndex first, NodeIndex second) {
    return 2 * plan.world.get_path_delay(first, second);
  };
  return description;
}

std::uint64_t compute_fingerprint(const RunPlan& plan) {
  std::uint64_t fingerprint = 0;
  const auto add_value = [&](std::uint64_t value) { fingerprint = mix_bits(fingerprint + value); };
  add_value(plan.get_scenario().seed);
  add_value(plan.frames.get_frame(plan.frames.get_frame_count() - 1).offset);
  for (NodeIndex node = 0; node < plan.world.get_node_count(); ++node) {
    add_value(plan.world.get_declared_rate(node).bits_per_second + plan.world.get_node(node).site);
  }
  for (const Action& action : plan.actions) add_value(action.time.count() + action.node);
  for (const SettingDescription& setting : get_setting_descriptions(plan.cluster->settings)) {
    for (const char character : setting.value) add_value(character);
  }
  return fingerprint;
}

}  // namespace

RunPlan::RunPlan(scenario::Scenario scenario, RunOptions run_options)
    : options(std::move(run_options)),
      world(create_world(std::move(scenario), options)),
      actions(build_schedule(world)),
      frames(create_frames(get_scenario(), options)),
      stream_buffer(compute_stream_buffer(get_scenario(), options.warm_up)),
      cluster_secret(expand_test_seed(derive_seed(get_scenario().seed, RandomPurpose::secret, 0))),
      signing_seed(expand_test_seed(derive_seed(get_scenario().seed, RandomPurpose::secret, 1))),
      key_rings(plan_key_rings(get_scenario(), *make_key_ring(cluster_secret, signing_seed))),
      cluster(create_cluster(*this)),
      prefix_table(std::make_shared<PrefixTable>(world.create_prefix_table())),
      description(describe_run(*this)),
      fingerprint(compute_fingerprint(*this)) {}

checker::RunTime RunPlan::get_event_end(const Action& action) const {
  const double duration_s = get_scenario().events[action.event_index].duration_s;
  return duration_s > 0 ? action.time + from_seconds(duration_s) : checker::never;
}

std::vector<checker::Outage> get_outages(const RunPlan& plan, const Action& action) {
  const scenario::Event& event = plan.get_scenario().events[action.event_index];
  checker::Outage outage{.start = action.time, .end = plan.get_event_end(action)};
  if (event.kind == scenario::EventKind::kill || event.kind == scenario::EventKind::power_cut)
    return {outage};
  outage.kind = checker::OutageKind::pause;
  if (event.kind == scenario::EventKind::pause) return {outage};
  if (event.kind != scenario::EventKind::partition) return {};
  outage.kind = checker::OutageKind::partition;
  if (event.from_role == scenario::TargetRole::all) return {outage};
  std::vector<checker::Outage> outages;
  for (std::size_t role = 0; role < role_count; ++role) {
    outage.from_role = static_cast<Role>(role);
    if (((get_role_mask(event.from_role) >> role) & 1U) != 0) outages.push_back(outage);
  }
  return outages;
}

}  // namespace fogrelay::harness
