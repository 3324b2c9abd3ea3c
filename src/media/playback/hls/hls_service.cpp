#include "media/playback/hls/hls_service.h"

#include <fmt/format.h>

#include <charconv>

#include "base/map_lookup.h"

namespace fogrelay::playback {
namespace {

// Covers the longest first segment, and is below the HTTP server's request timeout.
constexpr Duration max_blocking_timeout = 25s;
// While the player waits for admission. A short wait then does not fail a request.
constexpr Duration admission_wait_timeout = 3s;
constexpr std::size_t max_polling_client_count = 256;

// Parses "<prefix><decimal number><suffix>".
std::optional<std::uint64_t> parse_index(std::string_view text, std::string_view prefix = {},
                                         std::string_view suffix = {}) {
  if (!text.starts_with(prefix)) {
    return std::nullopt;
  }
  std::uint64_t index = 0;
  const auto [end, error] = std::from_chars(text.begin() + prefix.size(), text.end(), index);
  const bool is_valid = error == std::errc{} && std::string_view(end, text.end()) == suffix;
  return is_valid ? std::optional(index) : std::nullopt;
}

// Parses "segment/<index>_<tag>.m4s".
std::optional<std::pair<std::uint64_t, std::uint64_t>> parse_tagged_segment(std::string_view name) {
  const std::size_t offset = std::min(name.find('_'), name.size());
  const auto index = parse_index(name.substr(0, offset), "segment/");
  const auto tag = parse_index(name.substr(offset), "_", ".m4s");
  if (!index || !tag) return std::nullopt;
  return std::pair{*index, *tag};
}

http::HttpResponse create_media_response(std::vector<http::SharedBytes> blocks) {
  if (blocks.empty()) {
    return {.status = 404, .body = "the HLS resource does not exist, or has expired\n"};
  }
  return {.content_type = "video/mp4", .body_blocks = std::move(blocks)};
}

std::pair<Address, std::string> identify_client(const http::HttpRequest& request) {
  return {{.ip = request.client_address.ip}, request.get_header("user-agent").value_or("")};
}

MediaVariant get_media_variant(const http::HttpRequest& request) {
  if (request.query.contains("start")) {
    return MediaVariant::start;
  }
  return request.query.contains("strict") ? MediaVariant::strict : MediaVariant::normal;
}

}  // namespace

http::HttpResponse create_playlist_response(std::string text) {
  return {.content_type = "application/vnd.apple.mpegurl", .body = std::move(text)};
}

void HlsService::handle_playlist_request(TimePoint now, const http::HttpRequest& request,
                                         std::shared_ptr<http::HttpResponder> responder) {
  const bool is_blocking_reload = request.query.contains("_HLS_msn");
  const ClientId client_id = identify_client(request);
  std::erase_if(reload_times_,
                [&](const auto& entry) { return !is_polling_client(now, entry.first); });
  block_playlist_request(now, request, std::move(responder), [=, this] {
    const bool can_be_reload = is_blocking_reload || is_polling_client(now, client_id);
    if (packager_.get_presentation().tracks.audio.size() > 1 && !can_be_reload) {
      return get_multivariant_playlist("hls/");
    }
    if (!is_blocking_reload && (can_be_reload || reload_times_.size() < max_polling_client_count))
      reload_times_[client_id] = now;
    return get_media_playlist(main_rendition, "hls/");
  });
}

void HlsService::handle_entry_request(TimePoint now,
                                      std::shared_ptr<http::HttpResponder> responder) {
  block_request(now, std::move(responder), [this] {
    if (admission_wait_) return get_overflow_redirect();
    return playlist_.has_complete_segment() ? get_multivariant_playlist("hls/") : std::nullopt;
  });
}

// The kind of playlist must not change for a client that is reloading it.
bool HlsService::is_polling_client(TimePoint now, const ClientId& client_id) const {
  const TimePoint* time = find_value(reload_times_, client_id);
  return time != nullptr && now < *time + (3s * playlist_.get_target_duration());
}

void HlsService::handle_media_request(TimePoint now, std::string_view path,
                                      const http::HttpRequest& request,
                                      std::shared_ptr<http::HttpResponder> responder) {
  const RenditionName rendition = find_rendition(path);
  const std::string_view name = path.substr(rendition.size());
  const MediaVariant variant = get_media_variant(request);
  if (path == "index.m3u8") {
    block_request(now, std::move(responder), [this] {
      const auto redirect = get_overflow_redirect();
      return redirect ? redirect : get_multivariant_playlist("");
    });
  } else if (name == "media.m3u8" && packager_.get_presentation().list_renditions().contains(
                                         resolve_rendition(rendition))) {
    block_playlist_request(now, request, std::move(responder),
                           [=, this] { return get_media_playlist(rendition, ""); });
  } else if (const auto part_index = parse_index(name, "part/", ".m4s")) {
    block_request(now, std::move(responder), [=, this]() -> std::optional<http::HttpResponse> {
      if (playlist_.is_part_expected(*part_index)) {
        return std::nullopt;
      }
      return create_media_response(playlist_.find_part(rendition, *part_index, variant));
    });
  } else if (const auto segment_index = parse_index(name, "segment/", ".m4s")) {
    block_request(now, std::move(responder), [=, this]() -> std::optional<http::HttpResponse> {
      if (playlist_.is_segment_expected(*segment_index)) {
        return std::nullopt;
      }
      return create_media_response(playlist_.find_segment(rendition, *segment_index, variant));
    });
  } else if (const auto tagged = parse_tagged_segment(name)) {
    responder->send(create_media_response(
        playlist_.find_segment(rendition, tagged->first, variant, tagged->second)));
  } else {
    const auto period_index = parse_index(name, "init/", ".mp4");
    responder->send(
        create_media_response(period_index ? playlist_.find_initialization(rendition, *period_index)
                                           : std::vector<http::SharedBytes>{}));
  }
}

// Blocks until the first segment is complete, and until the position that the query names.
void HlsService::block_playlist_request(TimePoint now, const http::HttpRequest& request,
                                        std::shared_ptr<http::HttpResponder> responder,
                                        const ResponseGetter& get_response) {
  const auto segment_text = request.get_query_parameter("_HLS_msn");
  const auto part_text = request.get_query_parameter("_HLS_part");
  const auto media_sequence = parse_index(segment_text.value_or("0"));
  const auto part_offset = parse_index(part_text.value_or(""));
  if (!media_sequence || (part_text && (!part_offset || !segment_text))) {
    responder->send(
        {.status = 400,
         .body = "_HLS_msn and _HLS_part must be numbers, and _HLS_part needs _HLS_msn\n"});
    return;
  }
  const bool is_past = *media_sequence < first_media_sequence;
  const std::uint64_t segment_index = *media_sequence - first_media_sequence;
  if (!is_past && !playlist_.has_ended() &&
      playlist_.is_too_far_ahead(segment_index, part_offset.value_or(0))) {
    responder->send({.status = 400,
                     .body = fmt::format("_HLS_msn={} with _HLS_part={} is more than 2 segments or "
                                         "3 s past the end of the playlist\n",
                                         *media_sequence, part_offset.value_or(0))});
    return;
  }
  const bool is_entry_point = request.path == "/stream.m3u8" && !segment_text;
  const ClientId client_id = identify_client(request);
  block_request(now, std::move(responder), [=, this]() -> std::optional<http::HttpResponse> {
    if (is_entry_point && admission_wait_ && !is_polling_client(now, client_id)) {
      return get_overflow_redirect();
    }
    if (playlist_.has_complete_segment()) playlist_time_ = std::max(playlist_time_, now);
    if (!playlist_.has_complete_segment() || (!is_past && !playlist_.has_ended() &&
                                              !playlist_.has_reached(segment_index, part_offset))) {
      return std::nullopt;
    }
    return get_response();
  });
}

std::optional<http::HttpResponse> HlsService::get_media_playlist(const RenditionName& rendition,
                                                                 std::string_view uri_prefix) {
  if (!playlist_.has_rendition(rendition)) {
    return std::nullopt;
  }
  playlist_.fix_target_durations();
  return create_playlist_response(playlist_.format_playlist(rendition, uri_prefix) +
                                  ladder_.format_reports(rendition));
}

std::optional<http::HttpResponse> HlsService::get_multivariant_playlist(
    std::string_view uri_prefix) const {
  if (!playlist_.has_rendition(main_rendition)) {
    return std::nullopt;
  }
  return create_playlist_response(
      format_multivariant_playlist({get_variant(std::string(uri_prefix))}));
}

Variant HlsService::get_variant(std::string uri_prefix) const {
  const PlaylistStatistics statistics = playlist_.get_statistics();
  return {statistics, &packager_.get_presentation(), std::move(uri_prefix)};
}

void HlsService::truncate_segment(bool ends_with_whole_frame) {
  playlist_.truncate_segment([&] { source_.end_input(ends_with_whole_frame); });
  ladder_.grid->truncate_segment();
}

void HlsService::end_playlist(TimePoint now) {
  truncate_segment();
  playlist_.end_playlist();
  answer_blocked_requests(now);
}

std::optional<http::HttpResponse> HlsService::get_overflow_redirect() const {
  if (!admission_wait_ || admission_wait_->overflow_url.empty()) {
    return std::nullopt;
  }
  return http::HttpResponse{.status = 307,
                            .body = admission_wait_->message + "\n",
                            .headers = {{"Location", admission_wait_->overflow_url}}};
}

void HlsService::answer_blocked_requests(TimePoint now) {
  std::erase_if(blocked_requests_,
                [&](const BlockedRequest& request) { return try_answer_request(now, request); });
}

void HlsService::reject_blocked_requests(const http::HttpResponse& response) {
  for (const BlockedRequest& request : std::exchange(blocked_requests_, {})) {
    request.responder->send(response);
  }
}

bool HlsService::try_answer_request(TimePoint now, const BlockedRequest& request) const {
  auto response = request.get_response();
  if (!response && admission_wait_ && now >= request.start_time + admission_wait_timeout) {
    response = {
        .status = 503, .body = admission_wait_->message + "\n", .headers = {{"Retry-After", "3"}}};
  } else if (!response && (now >= request.deadline || playlist_.has_ended())) {
    response = {.status = 503, .body = source_.explain_missing_output() + "\n"};
  }
  if (response && response->status == 307 && send_redirect_) {
    send_redirect_(std::move(*response), request.responder);
  } else if (response) {
    request.responder->send(std::move(*response));
  }
  return response.has_value();
}

void HlsService::block_request(TimePoint now, std::shared_ptr<http::HttpResponder> responder,
                               ResponseGetter get_response) {
  const Duration max_timeout = ladder_.grid != nullptr ? max_hold_duration : max_blocking_timeout;
  const Duration timeout =
      !playlist_.has_complete_segment()
          ? max_timeout
          : std::min<Duration>(3s * playlist_.get_target_duration(), max_timeout);
  BlockedRequest request{.start_time = now,
                         .deadline = now + timeout,
                         .get_response = std::move(get_response),
                         .responder = std::move(responder)};
  if (!try_answer_request(now, request)) {
    blocked_requests_.push_back(std::move(request));
  }
}

}  // namespace fogrelay::playback
