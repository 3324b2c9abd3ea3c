// What every long-running role does around its event loop.
#pragma once

#include <filesystem>
#include <functional>

#include "drivers/posix/event_loop.h"

namespace fogrelay::posix {

// Sends READY=1 to $NOTIFY_SOCKET. Returns false if the supervisor's queue is full.
bool notify_supervisor();
// Sends one line of `text` as STATUS, which `systemctl status` and `fogrelay up` show.
void send_service_status(std::string_view text);

// Calls loop.run_node(node). When the node first is ready, calls `handle_ready` and
// sends READY=1 to $NOTIFY_SOCKET, as systemd's Type=notify and `fogrelay up` expect.
void run_service(EventLoop& loop, Node& node, const std::function<void()>& handle_ready);

// For a service without an event loop. Call the first before any thread starts. The second returns
// true if SIGINT or SIGTERM has arrived.
void block_stop_signals();
[[nodiscard]] bool wait_for_stop_signal(Duration timeout);

// Creates `directory` with mode 0700 if it is absent, and locks it while the result is open.
// Throws std::runtime_error if another process holds the lock for 3 s.
[[nodiscard]] FileDescriptor lock_directory(const std::filesystem::path& directory);

}  // namespace fogrelay::posix
