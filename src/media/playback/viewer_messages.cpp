#include "media/playback/viewer_messages.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/stream/notice_text.h"
#include "base/stream/overflow_url.h"
#include "wire/denial.h"
#include "wire/overflow_url.h"

namespace fogrelay::playback {
namespace {

constexpr Duration denial_timeout = 3s;
constexpr Duration silence_timeout = 3s;
constexpr Duration overflow_delay = 500ms;
constexpr Duration join_timeout = 1s;
constexpr std::size_t max_listed_edge_count = 4;

// `detail` is that of PlayerNotice::access_denied.
bool names_final_denial(std::string_view detail) {
  for (std::size_t index = 0; index < denial_cause_names.size(); ++index) {
    if (ends_session(static_cast<DenialCause>(index)) &&
        detail.find(denial_cause_names[index]) != std::string_view::npos)
      return true;
  }
  return false;
}

}  // namespace

ViewerMessages::ViewerMessages(std::span<const std::string> edge_names,
                               std::string_view denial_advice)
    : denial_advice_(denial_advice) {
  const auto names = edge_names.first(std::min(edge_names.size(), max_listed_edge_count));
  edge_list_ = fmt::format("{}{}", fmt::join(names, ", "),
                           edge_names.size() > names.size() ? " and others" : "");
}

void ViewerMessages::handle_chunk(TimePoint now, const PlayedChunk& chunk) {
  const bool is_video_missing = chunk.format == TrackFormat::transport_stream && lacks_video(chunk);
  // Some chunks still play while the player is starved.
  std::erase_if(interruptions_, [&](const auto& entry) {
    return entry.first != Cause::starved && (entry.first != Cause::silence || !is_video_missing);
  });
  chunk_time_ = now;
  playlist_time_ = denial_deadline_ = infinite_future;
  if (!is_waiting_) overflow_time_ = infinite_future;
  if (is_video_missing) return;
  silence_deadline_ = now + silence_timeout;
  if (std::exchange(is_stopped_, false)) {
    last_message_ = "Playing.";
    spdlog::info("{}", last_message_);
  }
}

void ViewerMessages::handle_held_chunk(TimePoint now) { silence_deadline_ = now + silence_timeout; }

void ViewerMessages::handle_suspension() {
  if (interruptions_.contains(Cause::denied)) return;
  last_message_ =
      "Playing from the CDN. The stream is paused, so that the connection does not carry it twice.";
  interruptions_ = {{Cause::waiting, last_message_}};
  is_stopped_ = true;
  spdlog::info("{}", last_message_);
}

bool ViewerMessages::lacks_video(const PlayedChunk& chunk) {
  const containers::Program& program = tracker_.get_program();
  bool has_video = false;
  for (const ByteView packets : {chunk.preamble, chunk.payload}) {
    containers::for_each_packet(packets, [&](ByteView bytes) {
      const containers::TsPacket packet = containers::parse_ts_packet(bytes);
      tracker_.handle_packet(packet);
      has_video |= program.video && program.has_primary_payload(packet);
    });
  }
  has_video_arrived_ = program.video && (has_video_arrived_ || has_video);
  return has_video_arrived_ && !has_video;
}

void ViewerMessages::handle_notice(TimePoint now, PlayerNotice notice, std::string_view detail) {
  std::string message = describe_notice(notice, detail);
  auto level = spdlog::level::warn;
  std::string log_suffix;
  if (notice != PlayerNotice::servers_unreachable && std::exchange(is_joining_, false))
    playlist_time_ = infinite_future;
  if (notice == PlayerNotice::waiting) {
    is_waiting_ = true;
    overflow_url_ = is_http_url(detail) ? detail : "";
    overflow_time_ = std::min(overflow_time_, now + overflow_delay);
  } else if (notice == PlayerNotice::admitted || notice == PlayerNotice::access_denied) {
    overflow_time_ = infinite_future;
    overflow_url_.clear();
    is_waiting_ = false;
  } else if (notice == PlayerNotice::servers_unreachable &&
             !interruptions_.contains(Cause::denied)) {
    if (is_http_url(detail)) overflow_url_ = detail;
    if (!overflow_url_.empty() || !fallback_.playlist_urls.empty())
      overflow_time_ = std::min(overflow_time_, now + fallback_.delay);
  }
  if (notice == PlayerNotice::waiting || notice == PlayerNotice::admitted ||
      notice == PlayerNotice::restored) {
    interruptions_.clear();
    denial_deadline_ = infinite_future;
  }
  switch (notice) {
    case PlayerNotice::access_denied:
      message.append(" ").append(denial_advice_);
      interruptions_[Cause::denied] = message;
      playlist_time_ = infinite_future;
      is_denial_final_ = names_final_denial(detail);
      is_stopped_ = true;
      denial_deadline_ = std::min(denial_deadline_, now + denial_timeout);
      break;
    case PlayerNotice::servers_unreachable:
      interruptions_[Cause::unreachable] = message;
      is_stopped_ = true;
      log_suffix = fmt::format(
          " No edge has answered ({}). Check the network, that the servers run, and that the "
          "configuration is of this cluster.",
          edge_list_);
      break;
    case PlayerNotice::waiting:
    case PlayerNotice::unknown_stream:
      interruptions_[Cause::waiting] = message;
      break;
    case PlayerNotice::ended:
      interruptions_ = {{Cause::ended, message}};
      overflow_time_ = denial_deadline_ = infinite_future;
      is_stopped_ = true;
      level = spdlog::level::info;
      break;
    case PlayerNotice::starved:
      interruptions_[Cause::starved] = message;
      break;
    case PlayerNotice::downlink_too_slow:
      interruptions_[Cause::slow] = message;
      break;
    case PlayerNotice::gap:
    case PlayerNotice::tcp_fallback:
      break;
    case PlayerNotice::admitted:
    case PlayerNotice::restored:
    case PlayerNotice::servers_reachable:
      interruptions_.erase(Cause::unreachable);
      interruptions_.erase(Cause::silence);
      silence_deadline_ = now + silence_timeout;
      level = spdlog::level::info;
      break;
  }
  spdlog::log(level, "{}: {}{}", get_notice_name(notice), message, log_suffix);
  if (notice != PlayerNotice::gap) {
    last_message_ = std::move(message);
  }
}

void ViewerMessages::handle_timeout(TimePoint now) {
  // The origins are down, or nobody can report the next match. A packager needs those servers too.
  const bool needs_playlist =
      interruptions_.contains(Cause::ended)
          ? are_servers_unreachable_
          : interruptions_.contains(Cause::silence) && now - chunk_time_ >= silence_timeout;
  playlist_time_ =
      (needs_playlist || is_joining_) && !fallback_.playlist_urls.empty() &&
              !interruptions_.contains(Cause::denied)
          ? std::min(playlist_time_, now + (is_joining_ ? join_timeout : fallback_.delay))
          : infinite_future;
  if (now < silence_deadline_) {
    return;
  }
  is_stopped_ = true;
  if (interruptions_.empty()) {
    last_message_ = interruptions_[Cause::silence] = fmt::format(
        "No video for {} s or more: the broadcast is interrupted at its source, or has few "
        "keyframes. Playback resumes automatically.",
        silence_timeout / 1s);
    spdlog::warn("{}", last_message_);
  }
}

std::optional<std::string> ViewerMessages::get_overflow_url(TimePoint now) const {
  if (now < std::min(overflow_time_, playlist_time_)) return std::nullopt;
  const std::vector<std::string> urls = list_overflow_urls(now);
  return urls.empty() ? "" : urls.front();
}

std::vector<std::string> ViewerMessages::list_overflow_urls(TimePoint now) const {
  if (now < std::min(overflow_time_, playlist_time_)) return {};
  std::vector<std::string> urls = fallback_.playlist_urls;
  if (now < overflow_time_ || overflow_url_.empty()) return urls;
  // Only an edge renews a signed URL.
  const bool will_expire =
      interruptions_.contains(Cause::unreachable) && parse_signed_path(overflow_url_);
  urls.insert(will_expire ? urls.end() : urls.begin(), overflow_url_);
  return urls;
}

std::string ViewerMessages::get_interruption() const {
  return interruptions_.empty() ? "" : interruptions_.begin()->second;
}

std::string_view ViewerMessages::get_interruption_cause() const {
  constexpr std::array names{"denied",  "ended", "unreachable", "waiting",
                             "starved", "slow",  "silence"};
  return interruptions_.empty() ? ""
                                : names.at(static_cast<std::size_t>(interruptions_.begin()->first));
}

}  // namespace fogrelay::playback
