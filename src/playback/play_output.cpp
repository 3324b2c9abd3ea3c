#include "playback/play_output.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "playback/notice_text.h"
#include "runtime/clock.h"

namespace fogrelay {
namespace {

constexpr Duration max_stream_pipe_delay = 3s;
constexpr Duration max_events_pipe_delay = 1h;
constexpr Duration end_timeout = 600ms;
// After one edge refuses the token, another has this long to accept it.
constexpr Duration denial_timeout = 3s;
constexpr Duration silence_timeout = 3s;
constexpr std::size_t max_listed_edge_count = 4;

}  // namespace

PlayOutput::PlayOutput(const PlayOutputOptions& options)
    : edge_addresses_(options.edge_addresses),
      silence_deadline_(get_monotonic_time() + silence_timeout) {
  // The address is bound first, so that a failure there truncates no file.
  if (options.listen_address) {
    server_.emplace(*options.listen_address);
    spdlog::info("watch at http://{0}/ or open http://{0}/stream.ts or http://{0}/stream.m3u8",
                 format_address(server_->get_address()));
  }
  if (!options.events_path.empty()) {
    events_writer_.emplace(options.events_path, max_events_pipe_delay);
  }
  if (!options.stream_path.empty()) {
    stream_writer_.emplace(options.stream_path, max_stream_pipe_delay);
  }
}

void PlayOutput::play_chunk(const PlayedChunk& chunk) {
  if (has_ended_) {
    return;
  }
  denial_deadline_ = infinite_future;
  silence_deadline_ = get_monotonic_time() + silence_timeout;
  if (std::exchange(has_reported_silence_, false)) {
    report_message(spdlog::level::info, "Playing.");
  }
  write_stream(chunk);
  if (server_) {
    server_->play_chunk(chunk);
  }
  write_event(fmt::format(R"({{"event": "play", "sequence": {}, "size": {}, "delay_ms": {:.1f}, )"
                          R"("fog_bytes": {}, "edge_bytes": {}}})",
                          chunk.sequence.value, chunk.payload.size(),
                          to_seconds(chunk.delay) * 1000, chunk.fog_bytes, chunk.edge_bytes));
}

void PlayOutput::report_skip(SequenceNumber sequence, SkipReason reason) {
  if (has_ended_) {
    return;
  }
  spdlog::warn("skipped chunk {}: {}", sequence.value, get_skip_reason_name(reason));
  cursor_.handle_skip();
  if (server_) {
    server_->report_skip(sequence, reason);
  }
  write_event(fmt::format(R"({{"event": "skip", "sequence": {}, "reason": "{}"}})", sequence.value,
                          get_skip_reason_name(reason)));
}

void PlayOutput::report_notice(PlayerNotice notice, std::string_view detail) {
  const bool is_problem = notice != PlayerNotice::admitted && notice != PlayerNotice::restored;
  spdlog::log(is_problem ? spdlog::level::warn : spdlog::level::info, "{}: {}",
              get_notice_name(notice), describe_notice(notice, detail));
  denial_deadline_ = notice == PlayerNotice::access_denied ? get_monotonic_time() + denial_timeout
                                                           : infinite_future;
  edge_addresses_.clear();
  silence_deadline_ = is_problem && notice != PlayerNotice::tcp_fallback
                          ? infinite_future
                          : get_monotonic_time() + silence_timeout;
  if (server_) {
    server_->report_notice(notice, detail);
  }
}

void PlayOutput::request_end(TimePoint now) {
  has_ended_ = has_ended_ || !stream_writer_ || cursor_.is_waiting();
  end_deadline_ = end_deadline_.value_or(now + end_timeout);
}

bool PlayOutput::poll_outputs(TimePoint now) {
  if (now >= denial_deadline_) {
    throw std::runtime_error(describe_notice(PlayerNotice::access_denied, {}));
  }
  if (now >= silence_deadline_) {
    report_silence();
  }
  if (server_) {
    server_->expire_requests();
  }
  for (const auto* writer : {&stream_writer_, &events_writer_}) {
    if (*writer) {
      (*writer)->check_error();
      has_ended_ = has_ended_ || (*writer)->is_closed();
    }
  }
  return !has_ended_ && now < end_deadline_.value_or(infinite_future);
}

void PlayOutput::finish_output() {
  for (auto* writer : {&stream_writer_, &events_writer_}) {
    if (*writer) {
      (*writer)->finish_writing();
      (*writer)->check_error();
    }
  }
}

void PlayOutput::report_silence() {
  silence_deadline_ = infinite_future;
  has_reported_silence_ = true;
  std::vector<std::string> names(std::min(edge_addresses_.size(), max_listed_edge_count));
  std::ranges::transform(std::span(edge_addresses_).first(names.size()), names.begin(),
                         format_address);
  report_message(
      spdlog::level::warn,
      names.empty()
          ? fmt::format("No video for {} s: the encoder has paused or sends few keyframes, or no "
                        "edge is reachable. "
                        "Playback resumes automatically.",
                        silence_timeout / 1s)
          : fmt::format("No edge has answered for {} s ({}{}). Check the network, that the servers "
                        "run, and that the configuration is of this cluster. Retrying.",
                        silence_timeout / 1s, fmt::join(names, ", "),
                        edge_addresses_.size() > names.size() ? " and others" : ""));
}

void PlayOutput::report_message(spdlog::level::level_enum level, std::string message) {
  spdlog::log(level, "{}", message);
  if (server_) {
    server_->set_message(std::move(message));
  }
}

void PlayOutput::write_stream(const PlayedChunk& chunk) {
  if (!stream_writer_) {
    return;
  }
  ByteView bytes = cursor_.select_bytes(chunk);
  if (const auto end_offset = end_deadline_ ? find_video_frame_start(bytes) : std::nullopt) {
    bytes = bytes.first(*end_offset);
    has_ended_ = true;
  }
  if (!bytes.empty() && !stream_writer_->write_bytes(bytes)) {
    spdlog::warn("the output is too slow; it continues at the next keyframe");
    cursor_.restart_at_random_access();
  }
}

void PlayOutput::write_event(const std::string& line) {
  if (events_writer_ && !events_writer_->write_bytes(to_byte_view(line + "\n"))) {
    spdlog::warn("the events output is too slow; queued events were discarded");
  }
}

}  // namespace fogrelay
