#include "media/playback/playback_server.h"

#include <cstring>
#include <nlohmann/json.hpp>

#include "drivers/http/web_assets.h"
#include "drivers/posix/clock.h"

namespace fogrelay::playback {

PlaybackServer::PlaybackServer(const Address& address, Bitrate max_rate)
    : server_({.address = address}), status_{.max_rate = max_rate} {
  frame_source_.add_sink(page_service_);
  http::add_asset_routes(server_, "player/index.html");
  server_.add_route("GET", "/status.json", [this](const auto&) { return get_status_response(); });
  server_.add_async_route("GET", "/stream.ts", [this](const auto& request, const auto& responder) {
    broadcaster_.add_reader(posix::get_monotonic_time(), *responder,
                            request.query.contains("end_at_gap"));
  });
  server_.add_async_route("GET", "/stream.m3u8", [this](const auto& request, auto responder) {
    hls_service_.handle_playlist_request(posix::get_monotonic_time(), request,
                                         std::move(responder));
  });
  server_.add_async_route("GET", "/hls/*", [this](const auto& request, auto responder) {
    const std::string_view path = std::string_view(request.path).substr(std::strlen("/hls/"));
    hls_service_.handle_media_request(posix::get_monotonic_time(), path, request,
                                      std::move(responder));
  });
  server_.start();
}

void PlaybackServer::play_chunk(const PlayedChunk& chunk) {
  server_.post([this, owned_chunk = std::make_shared<const OwnedChunk>(chunk, follows_skip_)] {
    add_chunk(owned_chunk);
  });
  follows_skip_ = false;
  last_played_sequence_ = chunk.sequence;
}

void PlaybackServer::count_chunk(const PlayedChunk& chunk) {
  server_.post(
      [this, fog_bytes = chunk.fog_bytes, edge_bytes = chunk.edge_bytes, delay = chunk.delay] {
        ++status_.played_count;
        status_.fog_bytes += fog_bytes;
        status_.edge_bytes += edge_bytes;
        status_.delay = delay;
      });
}

void PlaybackServer::report_skip(SequenceNumber sequence) {
  // A chunk of an ended epoch can be reported after later chunks have played.
  follows_skip_ = follows_skip_ || sequence > last_played_sequence_;
  server_.post([this] { ++status_.skipped_count; });
}

void PlaybackServer::end_match() {
  follows_skip_ = true;
  server_.post([this] { broadcaster_.end_match(); });
}

void PlaybackServer::set_messages(TimePoint now, const ViewerMessages& messages) {
  server_.post([this, message = messages.get_last_message(),
                interruption = messages.get_interruption(),
                overflow_url = messages.get_overflow_url(now)] {
    status_.message = message;
    status_.interruption = interruption;
    status_.overflow_url = overflow_url.value_or("");
    hls_service_.set_admission_wait(
        overflow_url ? std::optional(AdmissionWait{interruption, *overflow_url}) : std::nullopt);
  });
}

void PlaybackServer::expire_requests() {
  server_.post([this] {
    broadcaster_.handle_timeout(posix::get_monotonic_time());
    frame_source_.handle_timeout(posix::get_monotonic_time());
    hls_service_.answer_blocked_requests(posix::get_monotonic_time());
  });
}

void PlaybackServer::add_chunk(const std::shared_ptr<const OwnedChunk>& chunk) {
  broadcaster_.add_chunk(posix::get_monotonic_time(), chunk);
  frame_source_.add_chunk(posix::get_monotonic_time(), posix::get_wall_time(), *chunk);
  hls_service_.answer_blocked_requests(posix::get_monotonic_time());
}

http::HttpResponse PlaybackServer::get_status_response() const {
  nlohmann::json document = {
      {"message", status_.message},           {"media_limits", frame_source_.describe_limits()},
      {"played_count", status_.played_count}, {"skipped_count", status_.skipped_count},
      {"fog_bytes", status_.fog_bytes},       {"edge_bytes", status_.edge_bytes},
      {"delay_ms", status_.delay / 1ms},      {"interruption", status_.interruption},
      {"overflow_url", status_.overflow_url}, {"time_ms", posix::get_wall_time() / 1ms}};
  document["max_bitrate_kbps"] = status_.max_rate.bits_per_second / 1000;
  document.update(page_service_.describe_media());
  return {.content_type = "application/json", .body = document.dump()};
}

}  // namespace fogrelay::playback
