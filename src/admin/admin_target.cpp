#include "admin/admin_target.h"

#include "edge/edge.h"
#include "fog/fog_node.h"
#include "origin/origin.h"
#include "scheduler/scheduler.h"

namespace fogrelay {
namespace {

template <typename RoleType>
RoleType* find_role(const AdminTarget& target) {
  return std::holds_alternative<RoleType*>(target) ? std::get<RoleType*>(target) : nullptr;
}

class StatusSink final : public MetricSink {
 public:
  explicit StatusSink(ServerStatus& status) : status_(status) {}
  void add_metric(std::string_view name, std::string_view help, double value) override {
    status_.metrics[std::string{name}] = {value, std::string{help}};
  }
  void add_flag(std::string_view name, std::string_view help, bool value) {
    add_metric(name, help, value ? 1 : 0);
  }

 private:
  ServerStatus& status_;
};

}  // namespace

Role get_target_role(const AdminTarget& target) {
  constexpr std::array<Role, std::variant_size_v<AdminTarget>> roles{
      Role::player, Role::fog, Role::origin, Role::edge, Role::scheduler};
  return roles.at(target.index());
}

void apply_controls(const AdminTarget& target, const Controls& controls,
                    const AdminConfig& config) {
  if (auto* origin = find_role<Origin>(target)) {
    const auto [mean_rate, peak_rate] = controls.declared_rates.value_or(
        DeclaredRates{config.configured_mean_rate, config.configured_peak_rate});
    origin->set_declared_rates(mean_rate, peak_rate);
  } else if (auto* edge = find_role<Edge>(target)) {
    if (!controls.site_list.empty()) edge->set_site_list(controls.site_list);
    edge->set_joins_frozen(controls.are_joins_frozen);
    edge->set_fog_loss_reserve(
        controls.fog_loss_reserve.value_or(config.configured_fog_loss_reserve));
    edge->set_revoked_nodes(controls.revoked_node_ids);
    edge->set_draining(controls.is_draining);
  } else if (auto* scheduler = find_role<Scheduler>(target)) {
    scheduler->set_excluded_sites(controls.excluded_site_ids);
    scheduler->set_revoked_nodes(controls.revoked_node_ids);
    scheduler->set_draining(controls.is_draining);
  }
}

void collect_status(const AdminTarget& target, const EventLoop& loop, ServerStatus& status) {
  StatusSink sink{status};
  const Node& node = *std::visit([](Node* pointer) { return pointer; }, target);
  node.collect_metrics(sink);
  loop.collect_metrics(sink);
  const Controls& controls = status.controls;
  status.is_ready = node.is_ready() && !controls.is_draining;
  sink.add_flag("ready", "1 if /readyz answers with 200.", status.is_ready);
  sink.add_metric("uptime_seconds", "Time since the process started.", status.uptime_seconds);
  if (is_action_for_role(ControlAction::start_drain, status.name.role)) {
    sink.add_flag("draining", "1 if an operator has started a drain.", controls.is_draining);
  }
  if (const auto* origin = find_role<Origin>(target)) {
    status.is_active = origin->is_active();
  } else if (const auto* edge = find_role<Edge>(target)) {
    status.is_drained = edge->is_drained();
    sink.add_flag("edge_joins_frozen", "1 if an operator has frozen joins.",
                  controls.are_joins_frozen);
  } else if (const auto* scheduler = find_role<Scheduler>(target)) {
    status.is_drained = scheduler->is_drained();
    status.banned_node_ids = scheduler->get_banned_nodes();
    status.demoted_node_ids = scheduler->get_demoted_nodes();
  }
}

}  // namespace fogrelay
