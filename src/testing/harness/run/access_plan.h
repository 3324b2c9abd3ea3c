// The operator's commands and the viewers' accounts, as the scenario's events determine them.
#pragma once

#include "testing/checker/run_description.h"
#include "testing/harness/world/schedule.h"

namespace fogrelay::harness {

// Adds the commands, their effect on the supply, and the expiry of tokens to `description`.
void describe_access(const World& world, const std::vector<Action>& actions,
                     checker::RunDescription& description);

}  // namespace fogrelay::harness
