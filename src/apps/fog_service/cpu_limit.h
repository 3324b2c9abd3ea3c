// Finds the upload that a weak CPU can sustain, before the node advertises any. See
// journal/router-builds.md.
#pragma once

#include "base/units.h"

namespace fogrelay::fog_service {

// The rate at which half of one core encrypts and sends packets for browsers, which cost the most.
// It sends a few hundred datagrams to a socket of its own. Throws std::system_error.
[[nodiscard]] Bitrate measure_cpu_limit();

}  // namespace fogrelay::fog_service
