// The C calls that apply to both kinds of player.
#include "apps/library/player_handle.h"

std::string& fogrelay::library::get_last_error() {
  thread_local std::string error;
  return error;
}

using fogrelay::library::catch_errors;
using fogrelay::library::require_argument;

int fogrelay_run_player(fogrelay_player* player) {
  return catch_errors(-1, [&] {
    require_argument(player, "player")->run_player();
    return 0;
  });
}

int fogrelay_set_token(fogrelay_player* player, const char* token) {
  return catch_errors(-1, [&] {
    require_argument(player, "player")->set_token(require_argument(token, "token"));
    return 0;
  });
}

int fogrelay_set_max_bitrate(fogrelay_player* player, uint32_t kbps) {
  return catch_errors(-1, [&] {
    require_argument(player, "player")->set_max_rate({1000ULL * kbps});
    return 0;
  });
}

int fogrelay_set_rendition_callback(fogrelay_player* player, fogrelay_rendition_callback callback) {
  return catch_errors(-1, [&] {
    require_argument(player, "player")->set_rendition_callback(callback);
    return 0;
  });
}

const char* fogrelay_get_url(const fogrelay_player* player) {
  return catch_errors<const char*>(nullptr,
                                   [&] { return require_argument(player, "player")->get_url(); });
}

void fogrelay_stop_player(fogrelay_player* player) { player->stop_player(); }

fogrelay_statistics fogrelay_get_statistics(const fogrelay_player* player) {
  return player->get_statistics();
}

void fogrelay_destroy_player(fogrelay_player* player) { delete player; }

const char* fogrelay_get_last_error() { return fogrelay::library::get_last_error().c_str(); }

const char* fogrelay_get_version() { return FOGRELAY_VERSION; }
