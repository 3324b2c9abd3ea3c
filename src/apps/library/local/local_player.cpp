// fogrelay_start_player(): a player with its own thread and a loopback URL.
#include <fmt/format.h>

#include <thread>

#include "apps/library/callback_output.h"
#include "apps/library/local/local_output.h"
#include "apps/library/player_handle.h"
#include "base/random.h"
#include "drivers/portable/client_loop.h"
#include "drivers/portable/clock.h"
#include "drivers/portable/name_resolver.h"
#include "drivers/wasm/cluster_description.h"
#include "media/cmaf_gateway/rate_selection.h"
#include "roles/player/player.h"
#include "wire/channel_credential.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::library {
namespace {

constexpr Duration poll_interval = 100ms;

std::string check_token(std::string token) {
  if (token.empty()) throw std::invalid_argument("the token is empty");
  check_token_size(token);
  return token;
}

CdnUrl read_cdn_url(const char* text) { return parse_cdn_url(text == nullptr ? "" : text); }

player::PlayerConfig read_player_config(const fogrelay_options& options,
                                        portable::ClientLoop& loop) {
  wasm::ClusterDescription description =
      wasm::parse_cluster_description(require_argument(options.cluster_json, "cluster_json"));
  player::PlayerConfig config;
  config.cluster = std::make_shared<ClusterInfo>(std::move(description.cluster));
  config.resolve_address = portable::create_address_resolver(loop, description.addresses);
  config.random_seed = generate_system_seed();
  config.token = check_token(require_argument(options.token, "token"));
  config.ranking_key = hash_token_subject(config.token);
  config.stream_name = options.stream_name == nullptr ? "" : options.stream_name;
  if (!config.stream_name.empty() && !is_valid_track_name(config.stream_name)) {
    throw std::invalid_argument(fmt::format(
        "stream_name: expected 1 to {} letters, digits, '.', '_' or '-'", max_track_name_size));
  }
  config.max_rate = {1000ULL * options.max_bitrate_kbps};
  config.is_edge_only = options.is_edge_only != 0;
  config.has_cdn = !read_cdn_url(options.cdn_url).origin.empty();
  return config;
}

LocalOutputOptions read_output_options(const fogrelay_options& options,
                                       const player::PlayerConfig& config) {
  LocalOutputOptions result{.cdn_url = read_cdn_url(options.cdn_url),
                            .cdn_fallback = playback::create_cdn_fallback(
                                config.cluster->settings, config.stream_name,
                                Random{generate_system_seed()}.generate_fraction()),
                            .has_data_callback = options.callbacks.handle_data != nullptr};
  for (const Site& site : config.cluster->sites) {
    result.edge_names.push_back(site.edge_hosts.empty() ? format_address(site.edge)
                                                        : site.edge_hosts.front());
  }
  return result;
}

class LocalPlayer final : public fogrelay_player, private PlayerOutput {
 public:
  explicit LocalPlayer(const fogrelay_options& options)
      : config_(read_player_config(options, loop_)),
        callbacks_(options.callbacks),
        output_(loop_.get_context(), read_output_options(options, config_)),
        url_(output_.get_url()),
        max_rate_(config_.max_rate),
        player_(player::create_player(config_, loop_, *this, portable::get_monotonic_time())) {
    callbacks_.set_rendition_callback(options.handle_rendition);
    thread_ = std::thread([this] { run_loop(); });
  }
  ~LocalPlayer() override {
    loop_.request_stop();
    thread_.join();
  }
  LocalPlayer(const LocalPlayer&) = delete;
  LocalPlayer& operator=(const LocalPlayer&) = delete;

  void run_player() override {
    throw std::logic_error("a player from fogrelay_start_player already runs on its own thread");
  }
  void stop_player() override { loop_.request_stop(); }
  void set_token(std::string token) override {
    loop_.post_task([this, token = check_token(std::move(token))] { player_->set_token(token); });
  }
  void set_max_rate(Bitrate max_rate) override {
    loop_.post_task([this, max_rate] { config_.max_rate = max_rate; });
  }
  void set_rendition_callback(fogrelay_rendition_callback /*callback*/) override {
    throw std::logic_error("with fogrelay_start_player, set fogrelay_options.handle_rendition");
  }
  [[nodiscard]] const char* get_url() const override { return url_.c_str(); }
  [[nodiscard]] fogrelay_statistics get_statistics() const override {
    return callbacks_.get_statistics();
  }

 private:
  void run_loop() {
    try {
      loop_.run_node(*player_, poll_interval, [this](TimePoint now) { handle_timeout(now); });
    } catch (const std::exception& error) {
      callbacks_.report_failure(error.what());
    }
    output_.close_sockets();
  }

  void handle_timeout(TimePoint now) {
    callbacks_.handle_timeout(now);
    if (const CatalogStream* stream = find_stream(player_->get_catalog(), config_.stream_name))
      output_.set_stream_format(stream->format);
    output_.set_servers_unreachable(player_->are_servers_unreachable());
    player_->set_suspended(
        now, output_.poll_suspension(portable::get_monotonic_time(), player_->get_downlink_use()));
    output_.handle_timeout(portable::get_monotonic_time());
    const Bitrate rate = cmaf_gateway::select_max_rate(
        player_->get_catalog(), output_.list_requested_tracks(), config_.max_rate);
    if (std::exchange(max_rate_, rate) != rate) player_->set_max_rate(rate);
  }

  void play_chunk(const PlayedChunk& played_chunk) override {
    PlayedChunk chunk = played_chunk;
    chunk.delay += loop_.get_input_age();
    const TimePoint now = portable::get_monotonic_time();
    const bool was_cmaf = std::exchange(is_cmaf_, chunk.format == TrackFormat::cmaf);
    if (is_cmaf_ && !was_cmaf) callbacks_.report_cmaf_stream();
    callbacks_.play_chunk(now, chunk);
    output_.play_chunk(now, chunk);
  }
  void report_held_chunk() override { output_.report_held_chunk(portable::get_monotonic_time()); }
  void report_skip(SequenceNumber sequence, SkipReason reason) override {
    callbacks_.report_skip(sequence, reason);
    output_.report_skip(sequence);
  }
  void report_late_skip(TrackId /*track_id*/, SequenceNumber sequence, SkipReason reason) override {
    callbacks_.report_late_skip(sequence, reason);
  }
  void report_notice(PlayerNotice notice, std::string_view detail) override {
    callbacks_.report_notice(notice, detail);
    output_.report_notice(portable::get_monotonic_time(), notice, detail);
  }
  void report_rendition(const RenditionChange& change) override {
    callbacks_.report_rendition(change);
  }

  portable::ClientLoop loop_;
  player::PlayerConfig config_;
  CallbackOutput callbacks_;
  LocalOutput output_;
  std::string url_;
  Bitrate max_rate_;  // The one that player_ has.
  bool is_cmaf_ = false;
  std::unique_ptr<player::Player> player_;
  std::thread thread_;
};

}  // namespace
}  // namespace fogrelay::library

fogrelay_player* fogrelay_start_player(const fogrelay_options* options) {
  using namespace fogrelay::library;
  return catch_errors<fogrelay_player*>(nullptr, [&] {
    if (require_argument(options, "options")->struct_size != sizeof(fogrelay_options)) {
      throw std::invalid_argument(
          fmt::format("struct_size is {}: expected sizeof(fogrelay_options), which is {}",
                      options->struct_size, sizeof(fogrelay_options)));
    }
    return new LocalPlayer(*options);
  });
}
