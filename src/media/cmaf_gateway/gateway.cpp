#include "media/cmaf_gateway/gateway.h"

#include <spdlog/spdlog.h>

#include "media/cmaf_gateway/cors.h"

namespace fogrelay::cmaf_gateway {
namespace {

constexpr Duration response_timeout = 25s;  // Below HttpServerConfig::request_timeout.
constexpr Duration join_timeout = 3s;  // Without a CDN, the first requests wait for the stream.
// A client that reads several renditions in turn must not cause a switch with each request.
constexpr Duration track_request_window = 3s;

}  // namespace

void Gateway::handle_request(TimePoint now, const http::HttpRequest& request,
                             std::shared_ptr<http::HttpResponder> responder,
                             std::string base_path) {
  if (request.method == "OPTIONS") return responder->send(create_preflight_response(request));
  if (request.method != "GET" && request.method != "HEAD" && request.method != "POST") {
    return responder->send(add_cors_headers({.status = 405,
                                             .body = "method not allowed\n",
                                             .headers = {{"Allow", "GET, HEAD, POST, OPTIONS"}}}));
  }
  OpenRequest open{request, parse_object_request(request), std::move(responder),
                   now + response_timeout, std::move(base_path)};
  if (!is_denied_) record_requested_track(now, open.request);
  if (!advance_request(now, open)) requests_.push_back(std::move(open));
}

void Gateway::add_chunk(TimePoint now, const PlayedChunk& chunk) {
  if (!store_.add_chunk(now, chunk))
    spdlog::warn("chunk {} has a malformed record", chunk.sequence.value);
  advance_requests(now);
}

void Gateway::handle_silence(TimePoint now) {
  store_.handle_silence();
  advance_requests(now);
}

void Gateway::handle_timeout(TimePoint now) {
  store_.handle_timeout(now);
  advance_requests(now);
}

std::vector<TrackId> Gateway::list_requested_tracks() const {
  std::vector<TrackId> track_ids;
  for (const auto& [track_id, time] : track_request_times_) track_ids.push_back(track_id);
  return track_ids;
}

void Gateway::advance_requests(TimePoint now) {
  requests_.remove_if(std::bind_front(&Gateway::advance_request, this, now));
}

bool Gateway::advance_request(TimePoint now, OpenRequest& open) {
  try {
    return select_answer(now, open);
  } catch (const std::exception& exception) {
    fail_request(open, {.status = 500, .body = fmt::format("{}\n", exception.what())});
    return true;
  }
}

bool Gateway::select_answer(TimePoint now, OpenRequest& open) {
  if (is_denied_) {
    fail_request(open,
                 {.status = 403, .body = "the account is revoked, or has too many streams\n"});
    return true;
  }
  if (open.http_request.method == "POST") {
    forward_request(open);
    return true;
  }
  const ResponseState state = answer_from_store(now, open);
  if (state == ResponseState::complete) {
    ++counters_.served_count;
    counters_.served_size += open.response.get_sent_size();
    return true;
  }
  if (state == ResponseState::waiting
          ? now < open.deadline
          : get_manifest_path().empty() && now - start_time_ < join_timeout &&
                !proxy_.has_route(open.http_request))
    return false;
  const ResponsePrefix& prefix = open.response.get_prefix();
  if (!prefix.stream) {
    forward_request(open);
  } else if (state != ResponseState::failed &&
             proxy_.forward_request(open.http_request, open.responder, std::nullopt, prefix)) {
    ++counters_.continued_count;
  } else {
    prefix.stream->abort_response();
    ++counters_.aborted_count;
  }
  return true;
}

ResponseState Gateway::answer_from_store(TimePoint now, OpenRequest& open) {
  const ObjectRequest& request = open.request;
  // A viewer's own parameter may personalise a manifest. On a segment it is a token for the CDN.
  const std::string source_name = filter_query(request.name, [&](const std::string& parameter) {
    return request.is_manifest() || store_.is_source_parameter(request.path, parameter);
  });
  for (const std::string& name : {request.name, source_name}) {
    if (const cmaf::StoredDocument* document = store_.find_document(name))
      return send_document(now, open, *document);
    if (const auto [first, last] = request.range.value_or(RequestedRange{}); first && last) {
      const cmaf::StoredDocument* document =
          store_.find_document(cmaf::format_range_name(name, *first, *last));
      if (document != nullptr && document->is_current) {
        http::HttpResponse response = create_range_head(request, *first, *last + 1, std::nullopt);
        response.body = document->content;
        open.responder->send(std::move(response));
        return ResponseState::complete;
      }
    }
    if (const cmaf::StoredObject* object = store_.find_object(name))
      return send_object(open, *object);
  }
  return ResponseState::missing;
}

// Only the CDN is certain to have the present run's bytes under a name from before an outage.
ResponseState Gateway::send_object(OpenRequest& open, const cmaf::StoredObject& object) const {
  if (!open.response.get_prefix().stream && !store_.is_run_confirmed(object)) {
    if (proxy_.has_route(open.http_request)) return ResponseState::missing;
    // During the outage, no manifest of a later run can have reached the player.
    if (!store_.is_silent())
      return get_source().run_id != 0 ? ResponseState::waiting : ResponseState::missing;
  }
  return open.response.send_bytes(open.request, object, *open.responder);
}

ResponseState Gateway::send_document(TimePoint now, const OpenRequest& open,
                                     const cmaf::StoredDocument& document) const {
  const ObjectRequest& request = open.request;
  if (!document.is_current) return ResponseState::missing;
  if (request.media_sequence &&
      !document.version.contains_part(*request.media_sequence, request.part_index)) {
    // The source refuses a request that is this far ahead, unless the store is behind.
    constexpr std::uint64_t max_lead = 2;
    return *request.media_sequence > document.version.sequence + max_lead ? ResponseState::missing
                                                                          : ResponseState::waiting;
  }
  // hls.js stops loading media after a playlist that is older than its previous one.
  if (!request.media_sequence && proxy_.has_route(open.http_request) &&
      (lags_client(document) || proxy_.has_later_version(now, document)))
    return ResponseState::missing;
  const std::optional<UrlRewrite> rewrite = find_rewrite(open);
  open.responder->send(create_content_response(
      request, rewrite ? rewrite->rewrite_urls(document.content) : document.content));
  return ResponseState::complete;
}

// A client blocks on the part that follows its own playlist, which may have come from the CDN. Its
// request stays in requests_ if it gives up.
bool Gateway::lags_client(const cmaf::StoredDocument& playlist) const {
  return std::ranges::any_of(requests_, [&](const OpenRequest& open) {
    const ObjectRequest& request = open.request;
    return request.name == playlist.name && request.media_sequence &&
           playlist.version <
               cmaf::DocumentVersion{*request.media_sequence, request.part_index.value_or(0)};
  });
}

void Gateway::fail_request(const OpenRequest& open, http::HttpResponse response) {
  if (const auto& stream = open.response.get_prefix().stream) return stream->abort_response();
  open.responder->send(add_cors_headers(std::move(response)));
}

void Gateway::forward_request(const OpenRequest& open) {
  if (proxy_.forward_request(open.http_request, open.responder, find_rewrite(open), {})) {
    ++counters_.forwarded_count;
  } else {
    open.responder->send(
        add_cors_headers({.status = 404,
                          .body = "the player has not received this object, and neither cdn_url "
                                  "nor [[cdn_routes]] covers its path\n"}));
  }
}

// With absolute URLs in a manifest, the player would bypass the gateway or its secret path.
std::optional<UrlRewrite> Gateway::find_rewrite(const OpenRequest& open) const {
  // Until the track has described the source, its URLs are taken to be the CDN's.
  const std::string prefix = get_manifest_path().empty() ? proxy_.get_origin(open.http_request)
                                                         : store_.get_source().absolute_url_prefix;
  const std::string host = open.http_request.get_header("host").value_or("");
  const auto is_host_character = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view{".-_:[]"}.find(static_cast<char>(character)) != std::string_view::npos;
  };
  if ((prefix.empty() && open.base_path.empty()) || !open.request.is_manifest() || host.empty() ||
      !std::ranges::all_of(host, is_host_character))
    return std::nullopt;
  return UrlRewrite{prefix, "http://" + host, open.base_path};
}

void Gateway::record_requested_track(TimePoint now, const ObjectRequest& request) {
  std::optional<TrackId> track_id = store_.get_source().find_track(request.name);
  if (!track_id) track_id = store_.get_source().find_track(request.path);
  if (!track_id) return;
  track_request_times_[*track_id] = now;
  std::erase_if(track_request_times_,
                [&](const auto& entry) { return now - entry.second > track_request_window; });
}

}  // namespace fogrelay::cmaf_gateway
