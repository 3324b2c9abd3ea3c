#include "media/playback/cdn/pull_server.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/map_lookup.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/descriptor_limit.h"
#include "media/playback/cdn/cdn_responder.h"
#include "wire/overflow_url.h"

namespace fogrelay::playback {
namespace {

// A CDN that uses HTTP/1.1 holds one connection for each blocked request.
constexpr std::size_t max_connection_count = 8192;

// With a short one, a CDN can soon tell a hung packager from a silent stream.
Duration get_hold_duration(const http::HttpRequest& request) {
  const std::string text{request.get_header("x-max-hold-seconds").value_or("")};
  std::uint16_t seconds = max_hold_duration / 1s;
  std::from_chars(text.data(), text.data() + text.size(), seconds);
  return std::min<Duration>(seconds * 1s, max_hold_duration);
}

// The CDN then tries another packager.
http::HttpResponse create_stall_response() {
  return {.status = 502, .body = "the packager is not current with an origin\n"};
}

std::string describe_cmaf_stream(std::string_view name) {
  return fmt::format(
      "stream {} is CMAF, and a packager handles only MPEG-TS; let the CDN pull the stream's "
      "source",
      name);
}

}  // namespace

PullServer::PullServer(PullServerConfig config, KeyRing keys)
    : config_(std::move(config)),
      server_({.address = config_.address,
               .max_connection_count = posix::fit_connection_count(max_connection_count),
               .max_body_size = 0,
               .tls_context = config_.tls_context,
               .accepts_http2 = true}),
      keys_(std::move(keys)) {
  server_.add_route("GET", "/readyz", [this](const auto&) {
    return is_ready() ? http::HttpResponse{.body = "ready\n"}
                      : http::HttpResponse{.status = 503, .body = "not ready\n"};
  });
  server_.add_async_route("GET", "/*", [this](const auto& request, auto responder) {
    handle_request(request,
                   create_cdn_responder(std::move(responder), request, config_.allowed_origin));
  });
  server_.add_route("OPTIONS", "/*", [this](const auto&) {
    return http::HttpResponse{.headers = {{"Access-Control-Allow-Origin", config_.allowed_origin},
                                          {"Access-Control-Allow-Headers", "*, Authorization"},
                                          {"Access-Control-Max-Age", "86400"}}};
  });
  server_.start();
}

void PullServer::set_catalog(Catalog catalog) {
  server_.post([this, catalog = std::move(catalog)] {
    std::erase_if(streams_, [&](const auto& entry) { return !find_stream(catalog, entry.first); });
    default_stream_name_ = catalog.streams.empty() ? "" : catalog.streams.front().name;
    const auto previous_names = std::exchange(cmaf_stream_names_, {});
    for (const CatalogStream& stream : catalog.streams) {
      if (stream.format == TrackFormat::cmaf) {
        if (!previous_names.contains(stream.name))
          spdlog::error("{}", describe_cmaf_stream(stream.name));
        cmaf_stream_names_.insert(stream.name);
        streams_.erase(stream.name);
        continue;
      }
      streams_[stream.name].set_renditions(stream.renditions);
      for (const CatalogTrack& track : stream.renditions) stream_names_[track.id] = stream.name;
    }
    apply_matches();
  });
}

void PullServer::set_keys(KeyRing keys) {
  server_.post([this, keys = std::move(keys)] { keys_ = keys; });
}

void PullServer::set_revoked_viewers(std::set<std::uint64_t> viewer_ids) {
  server_.post([this, viewer_ids = std::move(viewer_ids)] { revoked_viewer_ids_ = viewer_ids; });
}

void PullServer::set_matches(MatchTable matches) {
  server_.post([this, matches = std::move(matches)] {
    matches_ = matches;
    apply_matches();
  });
}

void PullServer::update_timeline(TrackId track_id, TrackTimeline timeline) {
  server_.post([this, track_id, timeline = std::move(timeline)] {
    if (LadderService* stream = find_track_stream(track_id))
      stream->update_timeline(track_id, timeline);
  });
}

void PullServer::add_chunk(Duration wall_time, const PlayedChunk& chunk, bool follows_skip,
                           ChunkContext context) {
  server_.post([this, wall_time, context = std::move(context),
                owned_chunk = std::make_shared<const OwnedChunk>(chunk, follows_skip)] {
    if (LadderService* stream = find_track_stream(owned_chunk->get_view().track_id)) {
      stream->add_chunk(posix::get_monotonic_time(), wall_time, *owned_chunk, context);
    }
  });
}

void PullServer::update_state(PullState state) {
  server_.post([this, state] {
    state_ = state;
    state_time_ = posix::get_monotonic_time();
    for (auto& [name, stream] : streams_) {
      if (state == PullState::stalled) stream.reject_blocked_requests(create_stall_response());
      stream.handle_timeout(state_time_);
    }
    for (auto& [arrival_time, request, responder] : std::exchange(pending_requests_, {})) {
      authorize_request(arrival_time, request, std::move(responder));
    }
    PullReport report{.is_ready = is_ready()};
    for (const auto& [track_id, name] : stream_names_) {
      const LadderService* stream = find_track_stream(track_id);
      if (const auto cursor = stream != nullptr ? stream->get_cursor(track_id) : std::nullopt) {
        report.cursors[track_id] = *cursor;
      }
    }
    const std::scoped_lock lock{report_mutex_};
    report_ = std::move(report);
  });
}

PullReport PullServer::get_report() const {
  const std::scoped_lock lock{report_mutex_};
  return report_;
}

void PullServer::handle_request(const http::HttpRequest& request,
                                std::shared_ptr<http::HttpResponder> responder) {
  if (!are_secrets_equal(to_byte_view(config_.pull_secret),
                         to_byte_view(request.get_header("x-pull-secret").value_or("")))) {
    return responder->send(
        {.status = 403, .body = "the header X-Pull-Secret is missing or wrong\n"});
  }
  authorize_request(posix::get_monotonic_time(), request, std::move(responder));
}

void PullServer::authorize_request(TimePoint arrival_time, const http::HttpRequest& request,
                                   std::shared_ptr<http::HttpResponder> responder) {
  if (state_ == PullState::starting && pending_requests_.size() < max_connection_count) {
    return pending_requests_.push_back({arrival_time, request, std::move(responder)});
  }
  // Its keys and matches can be outdated too, so it must not judge a signature.
  if (!is_serving()) return responder->send(create_stall_response());
  // A cache key need have only these parameters, so no other may change the response.
  http::HttpRequest resource{.path = request.path, .query = request.query};
  std::erase_if(resource.query, [](const auto& item) { return !item.first.starts_with("_HLS_"); });
  if (const std::optional<SignedPath> signed_path = parse_signed_path(request.path)) {
    if (!verify_signed_path(*signed_path, keys_, posix::get_wall_time())) {
      return responder->send(
          {.status = 403, .body = "the URL has expired, or its signature is wrong\n"});
    }
    if (revoked_viewer_ids_.contains(signed_path->viewer_id)) {
      return responder->send({.status = 403, .body = "the account is revoked\n"});
    }
    const std::uint32_t serial = matches_.get_match(signed_path->stream_name).serial;
    if (is_of_earlier_match(*signed_path, serial)) {
      return responder->send({.status = 403, .body = "the URL is for an earlier match\n"});
    }
    resource.path = signed_path->resource_path;
    if (resource.path.substr(signed_path->stream_name.size() + 2) == "access") {
      return responder->send({.status = 204});
    }
    if (is_of_next_match(*signed_path, serial)) return responder->send(create_stall_response());
  } else if (!config_.allows_unsigned_paths || request.path.ends_with("/access")) {
    // For /access, nginx would take 404 for a failure.
    return responder->send({.status = 403, .body = "the URL has no signature\n"});
  }
  if (constexpr std::string_view suffix = ".start.m4s"; resource.path.ends_with(suffix)) {
    resource.path.replace(resource.path.size() - suffix.size(), suffix.size(), ".m4s");
    resource.query.emplace("start", "");
  }
  arrival_time -= max_hold_duration - get_hold_duration(request);
  serve_resource(arrival_time, resource, std::move(responder));
}

void PullServer::serve_resource(TimePoint arrival_time, const http::HttpRequest& request,
                                std::shared_ptr<http::HttpResponder> responder) {
  const bool is_default = request.path == "/index.m3u8";
  const std::string_view full_path = std::string_view{request.path}.substr(1);
  const std::size_t slash_index = full_path.find('/');
  const std::string_view path = full_path.substr(slash_index + 1);
  const std::string_view stream_name =
      is_default ? default_stream_name_ : full_path.substr(0, slash_index);
  if (cmaf_stream_names_.contains(stream_name))
    return responder->send({.status = 404, .body = describe_cmaf_stream(stream_name) + '\n'});
  const auto entry = streams_.find(stream_name);
  if (entry == streams_.end()) return responder->send({.status = 404, .body = "no such stream\n"});
  auto& [name, stream] = *entry;
  if (path == "index.m3u8") {
    const auto playlist = stream.get_multivariant_playlist(is_default ? name + "/" : "");
    return responder->send(playlist ? create_playlist_response(*playlist)
                                    : stream.get_unavailable_response());
  }
  stream.handle_media_request(arrival_time, path, request, std::move(responder));
}

void PullServer::apply_matches() {
  for (auto& [name, stream] : streams_) {
    stream.set_match(matches_.get_match(name));
  }
}

// After a pause of the process, requests can precede the next update_state().
bool PullServer::is_serving() const {
  return state_ == PullState::serving && posix::get_monotonic_time() - state_time_ < stall_timeout;
}

LadderService* PullServer::find_track_stream(TrackId track_id) {
  const std::string* name = find_value(stream_names_, track_id);
  return name != nullptr ? find_value(streams_, *name) : nullptr;
}

bool PullServer::is_ready() const {
  return is_serving() && std::ranges::any_of(streams_, [](const auto& entry) {
           return entry.second.has_ended() || entry.second.get_multivariant_playlist("");
         });
}

}  // namespace fogrelay::playback
