// The operator's commands and the viewers' accounts, as the scenario's events determine them.
#pragma once

#include "testing/checker/run_description.h"
#include "testing/harness/world/schedule.h"
#include "wire/key_ring.h"

namespace fogrelay::harness {

// Adds the commands, their effect on the supply, and the expiry of tokens to `description`.
void describe_access(const World& world, const std::vector<Action>& actions,
                     checker::RunDescription& description);
// Each `rotate` stages a generation at its start, activates it after half of its duration, and
// retires the previous one at its end. A rotation that overlaps the previous one waits for it.
[[nodiscard]] std::map<checker::RunTime, KeyRing> plan_key_rings(const scenario::Scenario& scenario,
                                                                 const KeyRing& first_ring);

}  // namespace fogrelay::harness
