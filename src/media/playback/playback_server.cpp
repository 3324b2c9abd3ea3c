#include "media/playback/playback_server.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "drivers/http/web_assets.h"
#include "drivers/posix/clock.h"
#include "media/cmaf_gateway/cors.h"
#include "media/playback/page_access.h"

namespace fogrelay::playback {

PlaybackServer::PlaybackServer(const Address& address, Bitrate max_rate,
                               const cmaf_gateway::CdnOptions& cdn,
                               const std::optional<DevicePolicy>& device_policy,
                               std::vector<std::string> allowed_origins, bool has_cdn_playlist)
    : server_({.address = address}),
      authorizer_{device_policy},
      allowed_origins_{std::move(allowed_origins)},
      status_{.max_rate = max_rate},
      cdn_proxy_{server_, cdn},
      gateway_{cdn_proxy_, cdn.get_store_limits(), posix::get_monotonic_time()},
      has_cdn_route_{!cdn.routes.empty()},
      has_cdn_playlist_{has_cdn_playlist},
      cdn_feed_{cdn.ca_path, [this](std::shared_ptr<const OwnedChunk> chunk) {
                  server_.post([this, chunk = std::move(chunk)] {
                    // After a played chunk, only a restart of the feed may follow.
                    if (!status_.overflow_urls.empty() && (is_fed_by_cdn_ || chunk->follows_skip()))
                      add_chunk(chunk, true);
                  });
                }} {
  if (authorizer_) {
    server_.set_interceptor(std::bind_front(&PlaybackServer::intercept_device_request, this));
  } else {
    server_.set_interceptor([this](const http::HttpRequest& request, const auto& responder) {
      std::optional<http::HttpResponse> refusal = find_page_refusal(request, allowed_origins_);
      if (refusal) responder->send(std::move(*refusal));
      return refusal || intercept_request(request, responder, "");
    });
  }
  frame_source_.add_sink(page_service_);
  hls_service_.set_redirect_sender(std::bind_front(&PlaybackServer::redirect_to_cdn, this));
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
  const bool follows_skip = !chunk.precedes_skip && std::exchange(follows_skip_, false);
  server_.post([this, owned_chunk = std::make_shared<const OwnedChunk>(chunk, follows_skip)] {
    status_.overflow_urls.clear();
    update_cdn_feed();
    add_chunk(owned_chunk, false);
  });
}

void PlaybackServer::play_cmaf_chunk(const PlayedChunk& chunk) {
  server_.post([this, owned_chunk = std::make_shared<const OwnedChunk>(chunk, false)] {
    format_ = TrackFormat::cmaf;
    const std::string previous_path = gateway_.get_manifest_path();
    gateway_.add_chunk(posix::get_monotonic_time(), owned_chunk->get_view());
    if (gateway_.get_manifest_path() == previous_path) return;
    spdlog::info("this is a CMAF stream: open http://{}{} in an HLS or DASH player",
                 format_address(get_address()), gateway_.get_manifest_path());
  });
}

void PlaybackServer::report_held_chunk() {
  server_.post([this] {
    const TimePoint now = posix::get_monotonic_time();
    gateway_.handle_held_chunk(now);
    frame_source_.handle_held_chunk(now);
  });
}

void PlaybackServer::report_gap() {
  server_.post([this] {
    ++traffic_.gap_count;
    gateway_.handle_gap();
  });
}

void PlaybackServer::report_departure() {
  report_gap();
  server_.post([this] { gateway_.handle_silence(posix::get_monotonic_time()); });
}

void PlaybackServer::count_chunk(const PlayedChunk& chunk) {
  server_.post(
      [this, fog_bytes = chunk.fog_bytes, edge_bytes = chunk.edge_bytes, delay = chunk.delay] {
        traffic_.played_size += fog_bytes + edge_bytes;
        ++status_.played_count;
        status_.fog_bytes += fog_bytes;
        status_.edge_bytes += edge_bytes;
        status_.delay = delay;
      });
}

void PlaybackServer::count_skip() {
  server_.post([this] { ++status_.skipped_count; });
}

void PlaybackServer::report_skip() {
  follows_skip_ = true;
  report_gap();
}

void PlaybackServer::end_match() {
  follows_skip_ = true;
  server_.post([this] { broadcaster_.end_match(); });
}

void PlaybackServer::set_messages(TimePoint now, const ViewerMessages& messages) {
  server_.post(
      [this, message = messages.get_last_message(), interruption = messages.get_interruption(),
       cause = messages.get_interruption_cause(), overflow_url = messages.get_overflow_url(now),
       overflow_urls = messages.list_overflow_urls(now), cdn_max_rate = messages.get_cdn_max_rate(),
       is_denied = messages.is_denial_final()] {
        gateway_.set_denied(is_denied);
        status_.overflow_urls = overflow_urls;
        status_.cdn_max_rate = cdn_max_rate;
        const Bitrate line_limit = subscription_policy_.get_cdn_rate_limit();
        const bool is_line_shared = line_limit != Bitrate{};
        cdn_proxy_.set_max_rate(is_line_shared ? line_limit : cdn_max_rate, is_line_shared);
        status_.message = message;
        status_.interruption = interruption;
        status_.interruption_cause = cause;
        status_.overflow_url = overflow_url.value_or("");
        update_cdn_feed();
        hls_service_.set_admission_wait(
            overflow_url ? std::optional(AdmissionWait{interruption, *overflow_url})
                         : std::nullopt);
      });
}

void PlaybackServer::update_cdn_feed() {
  const bool has_clients =
      broadcaster_.has_readers() || hls_service_.has_playing_client(posix::get_monotonic_time());
  Bitrate max_rate;
  for (const Bitrate rate : {rendition_rate_, status_.max_rate, status_.cdn_max_rate}) {
    if (rate != Bitrate{} && (max_rate == Bitrate{} || rate < max_rate)) max_rate = rate;
  }
  const containers::ProgramTracker& tracker = frame_source_.get_tracker();
  if (!is_fed_by_cdn_ && !tracker.get_streams().empty())
    program_tables_ = tracker.get_table_packets();
  cdn_feed_.set_sources({.urls = has_clients ? status_.overflow_urls : std::vector<std::string>{},
                         .max_rate = max_rate,
                         .program_tables = program_tables_});
}

void PlaybackServer::set_rendition_rate(Bitrate rate) {
  server_.post([this, rate] { rendition_rate_ = rate; });
}

void PlaybackServer::set_stream_format(TrackFormat format) {
  server_.post([this, format] { format_ = format; });
}

void PlaybackServer::update_subscription(const DownlinkUse& downlink) {
  server_.post([this, downlink] {
    traffic_.served_size = gateway_.get_counters().served_size;
    traffic_.cdn_size = cdn_proxy_.get_received_size();
    traffic_.announced_cdn_size = cdn_proxy_.get_announced_size();
    traffic_.is_downloading = cdn_proxy_.is_downloading();
    traffic_.has_client_left &= !broadcaster_.has_readers();
    subscription_policy_.update_state(posix::get_monotonic_time(), traffic_, downlink);
    const bool is_suspended = subscription_policy_.is_suspended();
    if (!is_suspended_.exchange(is_suspended) && is_suspended) hls_service_.unlist_segments();
  });
}

void PlaybackServer::expire_requests() {
  server_.post([this] {
    if (authorizer_)
      authorizer_->handle_timeout(posix::get_monotonic_time(), posix::get_wall_time());
    gateway_.handle_timeout(posix::get_monotonic_time());
    broadcaster_.handle_timeout(posix::get_monotonic_time());
    frame_source_.handle_timeout(posix::get_monotonic_time());
    hls_service_.answer_blocked_requests(posix::get_monotonic_time());
  });
}

// The page would let a device start a transcoder, and the status has the box's own overflow URLs.
bool PlaybackServer::intercept_device_request(http::HttpRequest& request,
                                              std::shared_ptr<http::HttpResponder>& responder) {
  const std::optional<std::string> base_path = authorizer_->authorize_request(
      posix::get_monotonic_time(), posix::get_wall_time(), request, responder);
  if (!base_path) return true;
  if (intercept_request(request, responder, *base_path)) return true;
  const std::string& path = request.path;
  if (path == "/stream.ts" || path == "/stream.m3u8" || path.starts_with("/hls/")) return false;
  responder->send({.status = 404, .body = "no such path\n"});
  return true;
}

// The source's paths may equal those of the other routes.
bool PlaybackServer::is_gateway_request(const http::HttpRequest& request) const {
  const std::string& path = request.path;
  if (path == "/status.json") return false;
  if (format_) return format_ == TrackFormat::cmaf;
  // No edge has answered yet.
  return has_cdn_route_ && path != "/stream.ts" && (path != "/stream.m3u8" || !has_cdn_playlist_);
}

void PlaybackServer::redirect_to_cdn(http::HttpResponse redirect,
                                     std::shared_ptr<http::HttpResponder> responder) {
  traffic_.has_client_left = true;
  if (status_.overflow_urls.empty()) return responder->send(std::move(redirect));
  cdn_proxy_.find_working_url(status_.overflow_urls,
                              [redirect = std::move(redirect),
                               responder = std::move(responder)](const std::string& url) mutable {
                                redirect.headers = {{"Location", url}};
                                responder->send(std::move(redirect));
                              });
}

bool PlaybackServer::intercept_request(const http::HttpRequest& request,
                                       const std::shared_ptr<http::HttpResponder>& responder,
                                       const std::string& base_path) {
  ++traffic_.request_count;
  traffic_.has_client_left &= request.path == "/status.json";
  if (!is_gateway_request(request)) return false;
  if (request.target == "/" && request.method == "GET") {
    const std::string& path = gateway_.get_manifest_path();
    responder->send(
        {.body = path.empty()
                     ? status_.message + '\n'
                     : fmt::format("Open {} on this host in an HLS or DASH player.\n", path)});
  } else {
    gateway_.handle_request(posix::get_monotonic_time(), request, responder, base_path);
    const std::scoped_lock lock{track_mutex_};
    requested_track_ids_ = gateway_.list_requested_tracks();
  }
  return true;
}

void PlaybackServer::add_chunk(std::shared_ptr<const OwnedChunk> chunk, bool is_from_cdn) {
  if (std::exchange(is_fed_by_cdn_, is_from_cdn) != is_from_cdn ||
      (is_from_cdn && chunk->follows_skip())) {
    broadcaster_.end_match();
    chunk = std::make_shared<const OwnedChunk>(chunk->get_view(), /*follows_skip=*/true);
  }
  format_ = TrackFormat::transport_stream;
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
  document["cdn_max_bitrate_kbps"] = status_.cdn_max_rate.bits_per_second / 1000;
  document["interruption_cause"] = status_.interruption_cause;
  document["overflow_urls"] = status_.overflow_urls;
  if (format_ ? format_ == TrackFormat::cmaf : has_cdn_route_) {
    const cmaf_gateway::GatewayCounters& counters = gateway_.get_counters();
    document["gateway"] = {{"manifest_path", gateway_.get_manifest_path()},
                           {"served_count", counters.served_count},
                           {"forwarded_count", counters.forwarded_count},
                           {"continued_count", counters.continued_count},
                           {"aborted_count", counters.aborted_count}};
  }
  document.update(page_service_.describe_media());
  return cmaf_gateway::add_cors_headers(
      {.content_type = "application/json", .body = document.dump()});
}

}  // namespace fogrelay::playback
