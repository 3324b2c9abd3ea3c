#include "fogrelay/fogrelay.h"

#include <atomic>
#include <mutex>

#include "apps/library/name_lookups.h"
#include "apps/player_host/player_session.h"
#include "base/stream/notice_text.h"
#include "media/containers/splice/decoder_feed.h"

namespace fogrelay::library {

constexpr Duration poll_interval = 20ms;

class LibraryPlayer : public PlayerOutput {
 public:
  LibraryPlayer(const config_file::ConfigTable& config, const fogrelay_callbacks& callbacks)
      : callbacks_(callbacks), session_(read_config(config), *this) {
    session_.get_loop().add_periodic_task(poll_interval, [this](TimePoint now) {
      lookups_.poll_lookups();
      feed_.handle_timeout(now);
    });
  }

  void run_player() {
    if (has_run_.exchange(true)) {
      throw std::logic_error("fogrelay_run_player was already called for this player");
    }
    session_.run_player();
    if (is_cmaf_) {
      throw std::runtime_error(
          "the library outputs only MPEG-TS, but this is a CMAF stream; use fogrelay play "
          "--listen");
    }
  }

  void set_token(std::string token) { session_.set_token(std::move(token)); }
  void set_max_rate(Bitrate max_rate) { session_.set_max_rate(max_rate); }
  void set_rendition_callback(fogrelay_rendition_callback callback) {
    if (has_run_) {
      throw std::logic_error("fogrelay_set_rendition_callback must precede fogrelay_run_player");
    }
    handle_rendition_ = callback;
  }
  void stop_player() { session_.get_loop().request_stop(); }

  [[nodiscard]] fogrelay_statistics get_statistics() const {
    const std::scoped_lock lock(statistics_mutex_);
    return statistics_;
  }

 private:
  player_host::PlayerFile read_config(const config_file::ConfigTable& config) {
    player_host::PlayerFile file = player_host::read_player_config(config);
    file.config.resolve_address = posix::create_address_resolver(
        file.bind_address, std::bind_front(&NameLookups::start_lookup, &lookups_));
    return file;
  }

  void play_chunk(const PlayedChunk& chunk) override {
    is_cmaf_ |= chunk.format == TrackFormat::cmaf;
    if (is_cmaf_) return stop_player();
    {
      const std::scoped_lock lock(statistics_mutex_);
      ++statistics_.played_chunk_count;
      statistics_.fog_bytes += chunk.fog_bytes;
      statistics_.edge_bytes += chunk.edge_bytes;
      statistics_.delay_microseconds = chunk.delay.count();
    }
    feed_.add_chunk(posix::get_monotonic_time(), chunk);
  }

  void report_skip(SequenceNumber sequence, SkipReason reason) override {
    feed_.handle_skip(sequence);
    publish_skip(sequence, reason);
  }

  void report_late_skip(TrackId /*track_id*/, SequenceNumber sequence, SkipReason reason) override {
    publish_skip(sequence, reason);
  }

  void publish_skip(SequenceNumber sequence, SkipReason reason) {
    {
      const std::scoped_lock lock(statistics_mutex_);
      ++statistics_.skipped_chunk_count;
    }
    invoke_callback(callbacks_.handle_skip, sequence.value,
                    std::string(get_skip_reason_name(reason)).c_str());
  }

  void report_notice(PlayerNotice notice, std::string_view detail) override {
    if (notice == PlayerNotice::gap) feed_.handle_gap();
    if (notice == PlayerNotice::ended) feed_.end_stream();
    const std::string message = describe_notice(notice, detail);
    invoke_callback(callbacks_.handle_notice, std::string(get_notice_name(notice)).c_str(),
                    message.c_str(), std::string(detail).c_str());
  }

  void report_rendition(const RenditionChange& change) override {
    feed_.start_rendition(change.track_id);
    invoke_callback(handle_rendition_,
                    static_cast<std::uint32_t>(change.bitrate.bits_per_second / 1000),
                    std::string(get_switch_reason_name(change.reason)).c_str());
  }

  template <typename Callback, typename... Arguments>
  void invoke_callback(Callback callback, Arguments... arguments) const {
    if (callback != nullptr) {
      callback(callbacks_.user_data, arguments...);
    }
  }

  fogrelay_callbacks callbacks_;
  fogrelay_rendition_callback handle_rendition_ = nullptr;
  containers::DecoderFeed feed_{
      {.handle_data =
           [this](ByteView bytes) {
             invoke_callback(callbacks_.handle_data, bytes.data(), bytes.size());
           },
       .handle_discontinuity = [this] { invoke_callback(callbacks_.handle_discontinuity); }}};
  NameLookups lookups_;
  mutable std::mutex statistics_mutex_;
  fogrelay_statistics statistics_{};
  bool is_cmaf_ = false;
  std::atomic<bool> has_run_ = false;
  player_host::PlayerSession session_;
};

namespace {

std::string& get_last_error() {
  thread_local std::string error;
  return error;
}

// No exception may cross the C interface.
template <typename Result, typename Function>
Result catch_errors(Result failure_result, Function function) {
  try {
    return function();
  } catch (const std::exception& error) {
    get_last_error() = error.what();
    return failure_result;
  }
}

template <typename Value>
Value* require_argument(Value* pointer, const char* name) {
  if (pointer == nullptr) {
    throw std::invalid_argument(std::string(name) + " is NULL");
  }
  return pointer;
}

}  // namespace
}  // namespace fogrelay::library

using fogrelay::config_file::ConfigTable;
using fogrelay::library::catch_errors;
using fogrelay::library::require_argument;

struct fogrelay_player final
    : fogrelay::library::LibraryPlayer {  // NOLINT(readability-identifier-naming)
  using LibraryPlayer::LibraryPlayer;
};

fogrelay_player* fogrelay_create_player_from_file(const char* config_path,
                                                  const fogrelay_callbacks* callbacks) {
  return catch_errors<fogrelay_player*>(nullptr, [&] {
    return new fogrelay_player(ConfigTable::read_file(require_argument(config_path, "config_path")),
                               *require_argument(callbacks, "callbacks"));
  });
}

fogrelay_player* fogrelay_create_player_from_text(const char* config_text,
                                                  const fogrelay_callbacks* callbacks) {
  return catch_errors<fogrelay_player*>(nullptr, [&] {
    return new fogrelay_player(
        ConfigTable::parse_text(require_argument(config_text, "config_text"), "config_text"),
        *require_argument(callbacks, "callbacks"));
  });
}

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

void fogrelay_stop_player(fogrelay_player* player) { player->stop_player(); }

fogrelay_statistics fogrelay_get_statistics(const fogrelay_player* player) {
  return player->get_statistics();
}

void fogrelay_destroy_player(fogrelay_player* player) { delete player; }

const char* fogrelay_get_last_error() { return fogrelay::library::get_last_error().c_str(); }

const char* fogrelay_get_version() { return FOGRELAY_VERSION; }
