#include "apps/library/local/local_output.h"

#include <mutex>

#include "apps/wasm_player/decodable_audio.h"
#include "drivers/portable/clock.h"
#include "media/remux/mp4_initialization.h"

namespace fogrelay::library {
namespace {

// A CMAF source may have a /stream.m3u8 of its own, so the entry point has another name.
constexpr std::string_view entry_path = "/fogrelay.m3u8";
constexpr std::string_view hls_path = "/hls/";
constexpr Duration entry_timeout = 25s;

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
      cmaf_(options.cdn_url, server_.get_base_path(), portable::get_monotonic_time()),
      splicer_(std::bind_front(&LocalOutput::package_chunk, this)) {
  static std::once_flag flag;
  std::call_once(flag, enable_audio_passthrough);
  messages_.set_cdn_fallback(options.cdn_fallback);
}

std::string LocalOutput::get_url() const { return server_.get_base_url().append(entry_path); }

void LocalOutput::play_chunk(TimePoint now, const PlayedChunk& chunk) {
  messages_.handle_chunk(now, chunk);
  hls_.set_admission_wait(std::nullopt);
  format_ = chunk.format;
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
  cmaf_.get_gateway().handle_gap();
}

void LocalOutput::report_notice(TimePoint now, PlayerNotice notice, std::string_view detail) {
  messages_.handle_notice(now, notice, detail);
  if (notice == PlayerNotice::gap) splicer_.handle_gap();
  if (notice == PlayerNotice::ended) {
    splicer_.end_stream();
    follows_skip_ = true;
  }
  if (notice == PlayerNotice::gap || notice == PlayerNotice::ended ||
      notice == PlayerNotice::waiting) {
    cmaf_.get_gateway().handle_gap();
  }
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
  if (request.path == entry_path) {
    entry_requests_.push_back({std::move(responder), now + entry_timeout});
    answer_requests(now);
  } else if (format_ == TrackFormat::cmaf) {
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

bool LocalOutput::try_answer_request(TimePoint now, const EntryRequest& entry) {
  const std::string& manifest_path = cmaf_.get_gateway().get_manifest_path();
  const std::string overflow_url = messages_.get_overflow_url(now).value_or("");
  if (format_ == TrackFormat::transport_stream) {
    hls_.handle_entry_request(now, entry.responder);
  } else if (!overflow_url.empty()) {
    entry.responder->send(create_redirect(overflow_url));
  } else if (cmaf_.get_gateway().has_manifest()) {
    entry.responder->send(create_redirect(server_.get_base_url() + manifest_path));
  } else if (now >= entry.deadline || messages_.is_access_denied(now)) {
    entry.responder->send({.status = messages_.is_access_denied(now) ? 403U : 503U,
                           .body = messages_.get_last_message() + '\n'});
  } else {
    return false;
  }
  return true;
}

}  // namespace fogrelay::library
