// Runs an AccountChecker on a socket and a thread of its own.
#pragma once

#include <thread>

#include "apps/player_host/account_checker.h"
#include "apps/player_host/player_config.h"
#include "drivers/posix/address_resolver.h"
#include "drivers/posix/event_loop.h"

namespace fogrelay::player_host {

class AccountCheckThread {
 public:
  // Throws std::system_error if the socket cannot be bound.
  explicit AccountCheckThread(const PlayerFile& file)
      : loop_({.bind_address = {.ip = file.bind_address.ip}}),
        checker_(*file.config.cluster, posix::create_address_resolver(file.bind_address),
                 loop_.get_network(), generate_system_seed()),
        thread_([this] { loop_.run_node(checker_); }) {}
  ~AccountCheckThread() { loop_.request_stop(); }
  AccountCheckThread(const AccountCheckThread&) = delete;
  AccountCheckThread& operator=(const AccountCheckThread&) = delete;

  [[nodiscard]] AccountChecker& get_checker() { return checker_; }

 private:
  posix::EventLoop loop_;
  AccountChecker checker_;
  std::jthread thread_;  // Last, so that it ends before the other members do.
};

}  // namespace fogrelay::player_host
