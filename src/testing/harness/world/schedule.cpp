#include "testing/harness/world/schedule.h"

#include <algorithm>

#include "testing/harness/world/fast_random.h"

namespace fogrelay::harness {
namespace {

double draw_join_time(const scenario::PlayerGroup& group, FastRandom& random) {
  const double position = get_join_position(group.join_shape, random.generate_fraction());
  return group.join_start_s + position * group.join_duration_s;
}

std::vector<NodeIndex> list_population(const World& world, const scenario::Event& event,
                                       Role role) {
  std::vector<NodeIndex> nodes;
  for (const NodeIndex node : world.get_nodes(role)) {
    if (!event.isp || world.get_node(node).isp == *event.isp) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeIndex> draw_targets(const World& world, const scenario::Event& event,
                                    FastRandom& random) {
  const Role role = static_cast<Role>(scenario::get_target_role(event));
  std::vector<NodeIndex> targets = list_population(world, event, role);
  if (role != Role::origin) random.shuffle_elements(targets);
  std::ranges::stable_partition(
      targets, [&](NodeIndex node) { return world.get_node(node).site == event.site; });
  targets.resize(scenario::get_target_count(event.fraction, targets.size()));
  return targets;
}

class ScheduleBuilder {
 public:
  explicit ScheduleBuilder(const World& world) : world_(world), scenario_(world.get_scenario()) {}

  std::vector<Action> build_actions() && {
    for (const NodeIndex node : world_.get_nodes(Role::fog)) add_outages(node);
    for (const NodeIndex node : world_.get_nodes(Role::player)) add_sessions(node);
    for (std::size_t index = 0; index < scenario_.events.size(); ++index) {
      add_event(static_cast<std::uint16_t>(index));
    }
    std::ranges::sort(actions_);
    return std::move(actions_);
  }

 private:
  void add_action(double time_s, NodeIndex node, ActionKind kind, std::uint16_t event_index = 0) {
    if (time_s >= scenario_.duration_s) return;
    actions_.push_back({from_seconds(time_s), node, event_index, kind});
  }

  void add_outages(NodeIndex node) {
    const double mean_uptime_s = scenario_.fog[world_.get_node(node).group].mean_uptime_s;
    if (mean_uptime_s == 0) return;
    FastRandom random(scenario_.seed, RandomPurpose::lifecycle, node);
    double time_s = 0;
    while (time_s < scenario_.duration_s) {
      time_s += random.generate_exponential(mean_uptime_s);
      add_action(time_s, node, ActionKind::stop);
      time_s += to_seconds(fog_downtime);
      add_action(time_s, node, ActionKind::start);
    }
  }

  void add_sessions(NodeIndex node) {
    const scenario::PlayerGroup& group = scenario_.players[world_.get_node(node).group];
    FastRandom random(scenario_.seed, RandomPurpose::lifecycle, node);
    double time_s = draw_join_time(group, random);
    add_action(time_s, node, ActionKind::join);
    while (group.mean_session_s > 0 && time_s < scenario_.duration_s) {
      time_s += std::max(0.001, random.generate_exponential(group.mean_session_s));
      const bool is_silent = random.generate_boolean(group.silent_leave_fraction);
      add_action(time_s, node, is_silent ? ActionKind::leave_silently : ActionKind::leave_politely);
      add_action(time_s, node, ActionKind::join);
    }
  }

  void add_target(std::uint16_t event_index, NodeIndex node, double onset_s) {
    const scenario::Event& event = scenario_.events[event_index];
    add_action(onset_s, node, ActionKind::begin_event, event_index);
    if (event.duration_s > 0 && event.kind != scenario::EventKind::leave) {
      // The sum is rounded as in RunPlan::get_event_end, by which the checker knows the end.
      const Duration end_time =
          from_seconds(onset_s) + from_seconds(std::max(event.duration_s, 0.001));
      if (to_seconds(end_time) < scenario_.duration_s)
        actions_.push_back({end_time, node, event_index, ActionKind::end_event});
    }
  }

  void add_event(std::uint16_t event_index) {
    const scenario::Event& event = scenario_.events[event_index];
    if (scenario::is_encoder_event(event.kind)) return;  // FrameSchedule applies it.
    FastRandom random(scenario_.seed, RandomPurpose::event, event_index);
    if (event.kind == scenario::EventKind::power_cut) return add_power_cut(event_index, random);

    const std::vector<NodeIndex> targets = draw_targets(world_, event, random);
    if (event.kind == scenario::EventKind::control)
      return add_control(event_index, targets, random);
    for (const NodeIndex node : targets) {
      const double onset_s = event.at_s + event.spread_s * random.generate_fraction();
      add_target(event_index, node, onset_s);
      if (event.role == scenario::TargetRole::site) {
        add_target(event_index,
                   world_.get_first_node(Role::scheduler) + world_.get_role_index(node), onset_s);
      }
    }
  }

  // Adds an action for each server that the command may address.
  void add_control(std::uint16_t event_index, const std::vector<NodeIndex>& targets,
                   FastRandom& random) {
    const scenario::Event& event = scenario_.events[event_index];
    if (targets.empty()) return;
    for (const Role role : {Role::origin, Role::edge, Role::scheduler}) {
      for (const NodeIndex node : world_.get_nodes(role)) {
        const NodeIndex edge = world_.get_first_node(Role::edge) + world_.get_role_index(node);
        if (event.action != scenario::ControlKind::drain || std::ranges::count(targets, edge) > 0) {
          add_target(event_index, node, event.at_s + event.spread_s * random.generate_fraction());
        }
      }
    }
  }

  // Takes the domains in ring order from a seeded one: its own site's, then the next sites'.
  void add_power_cut(std::uint16_t event_index, FastRandom& random) {
    const scenario::Event& event = scenario_.events[event_index];
    const std::uint32_t site_count = scenario_.edges.site_count;
    const std::uint32_t domain_count = scenario_.edges.failure_domains_per_site;
    const std::uint32_t first_site = event.site.value_or(random.generate_index(site_count));
    const std::uint32_t first_domain = random.generate_index(domain_count);
    const auto get_ring_distance = [&](NodeIndex node) {
      const NodeSpec& spec = world_.get_node(node);
      return (spec.site + site_count - first_site) % site_count * domain_count +
             (spec.domain + domain_count - first_domain) % domain_count;
    };
    const std::uint64_t onset_seed = random.generate_integer();
    const auto cut_power = [&](NodeIndex node) {
      const double position = to_fraction(mix_bits(onset_seed + get_ring_distance(node)));
      add_target(event_index, node, event.at_s + event.spread_s * position);
    };

    std::vector<NodeIndex> nodes = list_population(world_, event, Role::fog);
    if (nodes.empty()) return;
    std::ranges::stable_sort(nodes, {}, get_ring_distance);
    const std::uint32_t target_count = scenario::get_target_count(event.fraction, nodes.size());
    std::for_each(nodes.begin(), nodes.begin() + target_count, cut_power);
    if (!event.include_players) return;

    // The last domain loses the same share of its players as of its fog nodes.
    const std::uint32_t last_distance = get_ring_distance(nodes[target_count - 1]);
    const auto last_domain = std::ranges::equal_range(nodes, last_distance, {}, get_ring_distance);
    const double last_share =
        static_cast<double>(nodes.begin() + target_count - last_domain.begin()) /
        static_cast<double>(last_domain.size());
    for (const NodeIndex node : list_population(world_, event, Role::player)) {
      const std::uint32_t distance = get_ring_distance(node);
      if (distance < last_distance ||
          (distance == last_distance && random.generate_boolean(last_share))) {
        cut_power(node);
      }
    }
  }

  const World& world_;
  const scenario::Scenario& scenario_;
  std::vector<Action> actions_;
};

}  // namespace

double get_join_position(scenario::JoinShape shape, double rank) {
  if (shape == scenario::JoinShape::uniform) return rank;
  return rank < 0.5 ? rank * 0.2 : 0.1 + (rank - 0.5) * 1.8;
}

std::vector<NodeIndex> list_control_targets(const World& world, std::uint16_t event_index) {
  FastRandom random(world.get_scenario().seed, RandomPurpose::event, event_index);
  return draw_targets(world, world.get_scenario().events[event_index], random);
}

std::vector<Action> build_schedule(const World& world) {
  return ScheduleBuilder(world).build_actions();
}

}  // namespace fogrelay::harness
