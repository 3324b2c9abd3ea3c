// Follows the key `origins` of a server's configuration file, so that a replaced origin needs no
// restart of the other servers. A restart of one of the two others would stop the stream.
#pragma once

#include <filesystem>
#include <thread>

#include "drivers/posix/event_loop.h"

namespace fogrelay::server {

using OriginListHandler = std::function<void(const std::vector<Address>& origins)>;

// Calls `handle_origins` on the thread of `loop` with each new list that is as long as `origins`.
// Both omit `own_address`, and a list in the file that lacks it is ignored.
[[nodiscard]] std::jthread watch_origins(const std::filesystem::path& config_path,
                                         std::vector<Address> origins,
                                         std::optional<Address> own_address, posix::EventLoop& loop,
                                         OriginListHandler handle_origins);

}  // namespace fogrelay::server
