// What players and schedulers must agree on to count each CreditRequest once.
#pragma once

#include "base/units.h"

namespace fogrelay::inline wire {

// A player abandons a request of this age, and a scheduler remembers a request for twice as long.
inline constexpr Duration max_credit_request_age = 10min;

}  // namespace fogrelay::inline wire
