// Checks the fog nodes that a scheduler names.
#include "testing/checker/sender_recorder.h"

namespace fogrelay::checker {
namespace {

class SchedulerRecorder final : public SenderRecorder {
 public:
  using SenderRecorder::SenderRecorder;

  void record_message(RunTime now, Direction /*direction*/, const Address& /*peer*/,
                      ByteView plaintext) override {
    const auto message = decode_selected_message<Assignment>(plaintext);
    const auto* assignment = message ? std::get_if<Assignment>(&*message) : nullptr;
    if (assignment == nullptr) return;
    for (const FogGrant& grant : assignment->grants) {
      const std::optional<NodeIndex> fog = shard_.description.find_node(grant.address);
      shard_.trace.write_event({.time = now, .node = node_, .event = "assign", .peer = fog});
      if (fog) {
        shard_.check_fog_liveness(now, node_, *fog, "scheduler_named_dead_node");
        shard_.record_fog_node_use(now, node_, *fog);
      } else {
        shard_.record.violations.add_violation(
            Promise::dead_assignment, "scheduler_named_unknown_address",
            {.time = now, .node = node_, .detail = format_address(grant.address)});
      }
    }
  }
};

}  // namespace

std::unique_ptr<SenderRecorder> create_scheduler_recorder(Shard& shard, NodeIndex node) {
  return std::make_unique<SchedulerRecorder>(shard, node);
}

}  // namespace fogrelay::checker
