#include "apps/admin/admin_target.h"

#include "base/invariant.h"
#include "drivers/posix/clock.h"

namespace fogrelay::admin {

void collect_status(const AdminTarget& target, const posix::EventLoop& loop, ServerStatus& status) {
  MetricCollector sink{status.metrics};
  target.node.collect_metrics(sink);
  loop.collect_metrics(sink);
  sink.add_count("invariant_failures_total", "Failed assertions, each of which is a bug.",
                 get_invariant_failure_count());
  const Controls& controls = status.controls;
  status.is_ready = target.node.is_ready() && !controls.is_draining;
  status.set_flag("ready", "1 if /readyz answers with 200.", status.is_ready);
  sink.add_metric("uptime_seconds", "Time since the process started.", status.uptime_seconds);
  sink.add_metric("clock_seconds", "The machine's time since the Unix epoch.",
                  to_seconds(posix::get_wall_time()));
  if (is_action_for_role(ControlAction::start_drain, status.name.role)) {
    status.set_flag("draining", "1 if an operator has started a drain.", controls.is_draining);
  }
  target.collect_role_status(status);
}

}  // namespace fogrelay::admin
