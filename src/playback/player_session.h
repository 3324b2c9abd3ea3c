// One player on real sockets.
#pragma once

#include "config/player_config.h"
#include "runtime/event_loop.h"

namespace fogrelay {

class PlayerSession {
 public:
  // `output` must outlive the session. Throws std::system_error if a socket cannot be bound.
  PlayerSession(PlayerFile file, PlayerOutput& output)
      : loop_({.bind_address = file.bind_address,
               .socket_options = {.records_arrival_time = true},
               .tcp_mode = TcpMode::connect}),
        player_(create_player(std::move(file.config), loop_.get_network(), output,
                              get_monotonic_time())) {}

  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  [[nodiscard]] Node& get_player() { return *player_; }
  // Returns after EventLoop::request_stop().
  void run_player() { loop_.run_node(*player_); }

 private:
  EventLoop loop_;
  std::unique_ptr<Node> player_;
};

}  // namespace fogrelay
