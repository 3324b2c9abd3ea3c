// One player on real sockets.
#pragma once

#include "apps/player_host/delay_corrector.h"
#include "apps/player_host/player_config.h"
#include "drivers/posix/event_loop.h"
#include "wire/channel_credential.h"

namespace fogrelay::player_host {

class PlayerSession {
 public:
  // `output` must outlive the session. Throws std::system_error if a socket cannot be bound.
  PlayerSession(PlayerFile file, PlayerOutput& output)
      : loop_({.bind_address = file.bind_address,
               .socket_options = {.records_arrival_time = true},
               .tcp_mode = posix::TcpMode::connect,
               .replaces_silent_socket = true,
               .input_silence = file.input_silence}),
        output_(loop_, output),
        player_(player::create_player(std::move(file.config), loop_.get_network(), output_,
                                      posix::get_monotonic_time())) {
    if (!file.token_file) return;
    loop_.add_periodic_task(1s,
                            [this, token_file = std::move(*file.token_file)](TimePoint) mutable {
                              if (auto token = token_file.poll_token())
                                player_->set_token(std::move(*token));
                            });
  }

  // Thread-safe. Throws std::invalid_argument if `token` is empty or too long.
  void set_token(std::string token) {
    if (token.empty()) throw std::invalid_argument("the token is empty");
    check_token_size(token);
    loop_.post([this, token = std::move(token)](TimePoint) { player_->set_token(token); });
  }

  // Thread-safe.
  void set_max_rate(Bitrate max_rate) {
    loop_.post([this, max_rate](TimePoint) { player_->set_max_rate(max_rate); });
  }

  [[nodiscard]] posix::EventLoop& get_loop() { return loop_; }
  [[nodiscard]] player::Player& get_player() { return *player_; }
  // Returns after EventLoop::request_stop().
  void run_player() { loop_.run_node(*player_); }

 private:
  posix::EventLoop loop_;
  DelayCorrector output_;
  std::unique_ptr<player::Player> player_;
};

}  // namespace fogrelay::player_host
