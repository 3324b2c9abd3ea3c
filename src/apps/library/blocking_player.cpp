// fogrelay_create_player_from_*(): a player that runs on the application's thread, on Linux.
#include <atomic>

#include "apps/library/callback_output.h"
#include "apps/library/name_lookups.h"
#include "apps/library/player_handle.h"
#include "apps/player_host/player_session.h"

namespace fogrelay::library {
namespace {

constexpr Duration poll_interval = 20ms;

class BlockingPlayer final : public fogrelay_player, private PlayerOutput {
 public:
  BlockingPlayer(const config_file::ConfigTable& config, const fogrelay_callbacks& callbacks)
      : callbacks_(callbacks), session_(read_config(config), *this) {
    session_.get_loop().add_periodic_task(poll_interval, [this](TimePoint now) {
      lookups_.poll_lookups();
      callbacks_.handle_timeout(now);
    });
  }

  void run_player() override {
    if (has_run_.exchange(true)) {
      throw std::logic_error("fogrelay_run_player was already called for this player");
    }
    session_.run_player();
    if (is_cmaf_) {
      throw std::runtime_error(
          "the library outputs only MPEG-TS, but this is a CMAF stream; use "
          "fogrelay_start_player or fogrelay play --listen");
    }
  }

  void set_token(std::string token) override { session_.set_token(std::move(token)); }
  void set_max_rate(Bitrate max_rate) override { session_.set_max_rate(max_rate); }
  void set_rendition_callback(fogrelay_rendition_callback callback) override {
    if (has_run_) {
      throw std::logic_error("fogrelay_set_rendition_callback must precede fogrelay_run_player");
    }
    callbacks_.set_rendition_callback(callback);
  }
  void stop_player() override { session_.get_loop().request_stop(); }

  [[nodiscard]] const char* get_url() const override {
    throw std::logic_error("only a player from fogrelay_start_player has a URL");
  }
  [[nodiscard]] fogrelay_statistics get_statistics() const override {
    return callbacks_.get_statistics();
  }

 private:
  player_host::PlayerFile read_config(const config_file::ConfigTable& config) {
    player_host::PlayerFile file = player_host::read_player_config(config);
    file.config.resolve_address = posix::create_address_resolver(
        file.bind_address, std::bind_front(&NameLookups::start_lookup, &lookups_),
        file.input_silence);
    return file;
  }

  void play_chunk(const PlayedChunk& chunk) override {
    is_cmaf_ |= chunk.format == TrackFormat::cmaf;
    if (is_cmaf_) return stop_player();
    callbacks_.play_chunk(posix::get_monotonic_time(), chunk);
  }
  void report_skip(SequenceNumber sequence, SkipReason reason) override {
    callbacks_.report_skip(sequence, reason);
  }
  void report_late_skip(TrackId /*track_id*/, SequenceNumber sequence, SkipReason reason) override {
    callbacks_.report_late_skip(sequence, reason);
  }
  void report_notice(PlayerNotice notice, std::string_view detail) override {
    callbacks_.report_notice(notice, detail);
  }
  void report_rendition(const RenditionChange& change) override {
    callbacks_.report_rendition(change);
  }

  CallbackOutput callbacks_;
  NameLookups lookups_;
  bool is_cmaf_ = false;
  std::atomic<bool> has_run_ = false;
  player_host::PlayerSession session_;
};

}  // namespace
}  // namespace fogrelay::library

using fogrelay::config_file::ConfigTable;
using fogrelay::library::BlockingPlayer;
using fogrelay::library::catch_errors;
using fogrelay::library::require_argument;

fogrelay_player* fogrelay_create_player_from_file(const char* config_path,
                                                  const fogrelay_callbacks* callbacks) {
  return catch_errors<fogrelay_player*>(nullptr, [&] {
    return new BlockingPlayer(ConfigTable::read_file(require_argument(config_path, "config_path")),
                              *require_argument(callbacks, "callbacks"));
  });
}

fogrelay_player* fogrelay_create_player_from_text(const char* config_text,
                                                  const fogrelay_callbacks* callbacks) {
  return catch_errors<fogrelay_player*>(nullptr, [&] {
    return new BlockingPlayer(
        ConfigTable::parse_text(require_argument(config_text, "config_text"), "config_text"),
        *require_argument(callbacks, "callbacks"));
  });
}
