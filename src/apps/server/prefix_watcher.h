// Gives a scheduler and its WebRTC endpoints each new version of its prefix file.
#pragma once

#include <thread>

#include "apps/server/browser_endpoints.h"
#include "drivers/posix/event_loop.h"
#include "drivers/prefix_file/prefix_file.h"
#include "roles/scheduler/scheduler.h"

namespace fogrelay::server {

// Reads the file on the returned thread, because a large one takes seconds. Call it before `loop`
// runs. The references must outlive the thread.
[[nodiscard]] std::jthread watch_prefix_file(std::optional<prefix_file::PrefixFile> file,
                                             const ClusterInfo& cluster, posix::EventLoop& loop,
                                             scheduler::Scheduler& scheduler,
                                             BrowserEndpoints& endpoints);

}  // namespace fogrelay::server
