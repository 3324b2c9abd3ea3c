// The command line of a fog node, shared by `fogrelay fog` and the static `fogrelay-fog`.
#pragma once

#include <functional>
#include <memory>

#include "drivers/posix/event_loop.h"
#include "roles/fog/fog_node.h"

namespace CLI {
class App;
}  // namespace CLI

namespace fogrelay::fog_service {

struct FogHooks {
  // Serves HTTP on `address` while the result exists. If empty, admin_listen is an error.
  std::function<std::shared_ptr<void>(const Address& address, fog::FogNode& node,
                                      posix::EventLoop& loop)>
      start_admin_server;
  // Returns the Network that the node uses instead of the loop's. May be empty.
  std::function<std::unique_ptr<Network>(Network& network)> wrap_network;
  // The command line, for a downloaded program. If empty, update_url is an error.
  std::vector<std::string> arguments;
};

// Makes `command` run a fog node, or with a subcommand, control the running one.
void configure_fog_command(CLI::App& command, FogHooks hooks);

}  // namespace fogrelay::fog_service
