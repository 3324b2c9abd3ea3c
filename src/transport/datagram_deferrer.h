// How a role moves the costly part of handling a datagram to another thread.
#pragma once

#include <functional>

#include "base/address.h"

namespace fogrelay::inline transport {

// Runs `task` on another thread, after all earlier ones, and then passes `datagram` to the role
// again. Returns false, with no effect, if that thread is overloaded.
using DatagramDeferrer =
    std::function<bool(const Address& source, ByteView datagram, std::function<void()> task)>;

}  // namespace fogrelay::inline transport
