#include "apps/library/local/local_output.h"

#include <mutex>

#include "apps/wasm_player/decodable_audio.h"
#include "drivers/portable/clock.h"
#include "media/remux/mp4_initialization.h"
#include "wire/overflow_url.h"

namespace fogrelay::library {
namespace {

// A CMAF source may have a /stream.m3u8 of its own, so the entry point has another name.
constexpr std::string_view entry_path = "/fogrelay.m3u8";
constexpr std::string_view hls_path = "/hls/";
constexpr Duration entry_timeout = 25s;
// With a CDN, the entry point waits this long for the admission, and then for the manifest.
constexpr Duration admission_timeout = 1s;
constexpr Duration manifest_timeout = 3s;
constexpr Duration cdn_timeout = 1s;  // Without a chunk.
// A media player that opens the entry point again this soon has failed on the CDN.
constexpr Duration retry_window = 10s;

// The media player decides what it can decode.
void enable_audio_passthrough() {
  std::vector<std::string> codecs;
  for (const containers::Codec codec :
       {containers::Codec::ac3, containers::Codec::eac3, containers::Codec::mpeg_audio}) {
    codecs.push_back(remux::format_audio_codec({codec}));
  }
  wasm_player::set_decodable_audio(std::move(codecs));
}

}  // namespace

LocalOutput::LocalOutput(boost::asio::io_context& context, const LocalOutputOptions& options)
    : server_(context, std::bind_front(&LocalOutput::handle_request, this)),
      messages_(options.edge_names, "Sign in again."),
      cmaf_(options.cdn_url, cdn_timeout + options.cdn_fallback.delay, server_.get_base_path(),
            traffic_, portable::get_monotonic_time()),
      splicer_(std::bind_front(&LocalOutput::package_chunk, this)),
      has_data_callback_(options.has_data_callback) {
  static std::once_flag flag;
  std::call_once(flag, enable_audio_passthrough);
  messages_.set_cdn_fallback(options.cdn_fallback);
  messages_.enable_join_timeout();
  hls_.set_redirect_sender(std::bind_front(&LocalOutput::redirect_to_cdn, this));
}

std::string LocalOutput::get_url() const { return server_.get_base_url().append(entry_path); }

void LocalOutput::play_chunk(TimePoint now, const PlayedChunk& chunk) {
  messages_.handle_chunk(now, chunk);
  hls_.set_admission_wait(std::nullopt);
  format_ = chunk.format;
  traffic_.played_size += chunk.payload.size();
  format_ == TrackFormat::cmaf ? cmaf_.get_gateway().add_chunk(now, chunk)
                               : splicer_.add_chunk(chunk);
  answer_requests(now);
}

void LocalOutput::report_held_chunk(TimePoint now) {
  messages_.handle_held_chunk(now);
  frame_source_.handle_held_chunk(now);
  cmaf_.get_gateway().handle_held_chunk(now);
}

void LocalOutput::package_chunk(const PlayedChunk& chunk) {
  const bool follows_skip = !chunk.precedes_skip && std::exchange(follows_skip_, false);
  frame_source_.add_chunk(portable::get_monotonic_time(), portable::get_wall_time(),
                          playback::OwnedChunk(chunk, follows_skip));
}

void LocalOutput::report_skip(SequenceNumber sequence) {
  if (splicer_.handle_skip(sequence)) follows_skip_ = true;
  ++traffic_.gap_count;
  cmaf_.get_gateway().handle_gap();
}

void LocalOutput::report_notice(TimePoint now, PlayerNotice notice, std::string_view detail) {
  messages_.handle_notice(now, notice, detail);
  if (notice == PlayerNotice::gap) splicer_.handle_gap();
  if (notice == PlayerNotice::ended) {
    splicer_.end_stream();
    follows_skip_ = true;
  }
  if (notice == PlayerNotice::gap || notice == PlayerNotice::ended)
    cmaf_.get_gateway().handle_gap();
  if (notice == PlayerNotice::waiting) leave_stream(now);
  is_admitted_ |= notice == PlayerNotice::admitted;
}

void LocalOutput::leave_stream(TimePoint now) {
  is_admitted_ = false;
  cmaf_.get_gateway().handle_gap();
  cmaf_.get_gateway().handle_silence(now);
}

bool LocalOutput::poll_suspension(TimePoint now, const DownlinkUse& downlink) {
  const bool was_suspended = subscription_policy_.is_suspended();
  traffic_.has_client_left &= !has_data_callback_ || format_ != TrackFormat::transport_stream;
  subscription_policy_.update_state(now, traffic_, downlink);
  if (!was_suspended && subscription_policy_.is_suspended()) {
    messages_.handle_suspension();
    hls_.unlist_segments();
    leave_stream(now);
  }
  return subscription_policy_.is_suspended();
}

void LocalOutput::handle_timeout(TimePoint now) {
  messages_.handle_timeout(now);
  const std::optional<std::string> url = messages_.get_overflow_url(now);
  hls_.set_admission_wait(
      url ? std::optional(playback::AdmissionWait{messages_.get_interruption(), *url})
          : std::nullopt);
  frame_source_.handle_timeout(now);
  cmaf_.get_gateway().set_denied(messages_.is_denial_final());
  cmaf_.get_gateway().handle_timeout(now);
  answer_requests(now);
  server_.handle_timeout(now);
}

void LocalOutput::handle_request(const http::HttpRequest& request,
                                 std::shared_ptr<http::HttpResponder> responder) {
  const TimePoint now = portable::get_monotonic_time();
  ++traffic_.request_count;
  traffic_.has_client_left = false;
  if (request.path == entry_path) {
    entry_requests_.push_back({std::move(responder), now});
    answer_requests(now);
  } else if (format_ ? format_ == TrackFormat::cmaf : cmaf_.has_cdn()) {
    cmaf_.handle_request(now, request, std::move(responder));
  } else if (request.path.starts_with(hls_path)) {
    hls_.handle_media_request(now, std::string_view{request.path}.substr(hls_path.size()), request,
                              std::move(responder));
  } else {
    responder->send({.status = 404, .body = "no such path\n"});
  }
}

void LocalOutput::answer_requests(TimePoint now) {
  std::erase_if(entry_requests_,
                [&](const EntryRequest& entry) { return try_answer_request(now, entry); });
  hls_.answer_blocked_requests(now);
}

bool LocalOutput::can_serve_manifest(TimePoint now, const EntryRequest& entry) const {
  const bool is_waiting = messages_.get_overflow_url(now).has_value();
  if (cmaf_.get_gateway().has_manifest()) return cmaf_.has_cdn() || list_cdn_urls(now).empty();
  // The manifest's redirect to the CDN keeps most media players there, so a join gets some time.
  return format_ != TrackFormat::transport_stream && cmaf_.has_cdn() &&
         !cmaf_.get_manifest_path().empty() &&
         (is_waiting ||
          now - entry.start_time >= (is_admitted_ ? manifest_timeout : admission_timeout));
}

std::vector<std::string> LocalOutput::list_cdn_urls(TimePoint now) const {
  std::vector<std::string> urls = messages_.list_overflow_urls(now);
  // A signed URL is that of a packager, which handles only MPEG-TS.
  std::erase_if(urls, [this](const std::string& url) {
    return format_ == TrackFormat::cmaf && parse_signed_path(url);
  });
  return urls;
}

// Without TLS, the library cannot test a URL.
void LocalOutput::redirect_to_cdn(http::HttpResponse redirect,
                                  const std::shared_ptr<http::HttpResponder>& responder) {
  const TimePoint now = portable::get_monotonic_time();
  const bool is_retry = now - std::exchange(redirect_time_, now) < retry_window;
  cdn_url_index_ = is_retry ? cdn_url_index_ + 1 : 0;
  if (const std::vector<std::string> urls = list_cdn_urls(now); !urls.empty())
    redirect.headers = {{"Location", urls[cdn_url_index_ % urls.size()]}};
  traffic_.has_client_left = true;
  responder->send(std::move(redirect));
}

bool LocalOutput::try_answer_request(TimePoint now, const EntryRequest& entry) {
  if (format_ == TrackFormat::transport_stream && traffic_.played_size > 0) {
    hls_.handle_entry_request(now, entry.responder);
  } else if (can_serve_manifest(now, entry)) {
    entry.responder->send(create_redirect(server_.get_base_url() + cmaf_.get_manifest_path()));
  } else if (const std::vector<std::string> urls = list_cdn_urls(now); !urls.empty()) {
    redirect_to_cdn(create_redirect(urls.front()), entry.responder);
  } else if (now >= entry.start_time + entry_timeout || messages_.is_access_denied(now)) {
    entry.responder->send({.status = messages_.is_access_denied(now) ? 403U : 503U,
                           .body = messages_.get_last_message() + '\n'});
  } else {
    return false;
  }
  return true;
}

}  // namespace fogrelay::library
