#include "media/playback/play_output.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "drivers/posix/clock.h"
#include "drivers/posix/time_text.h"

namespace fogrelay::playback {
namespace {

constexpr Duration max_stream_pipe_delay = 3s;
constexpr Duration max_events_pipe_delay = 1h;
constexpr Duration end_timeout = 600ms;

// A parser of doubles rounds the whole number, but reads its two halves exactly.
std::string format_sequence_fields(SequenceNumber sequence) {
  return fmt::format(R"("sequence": {}, "epoch": {}, "index": {})", sequence.value,
                     sequence.get_epoch(), sequence.get_index());
}

}  // namespace

PlayOutput::PlayOutput(const PlayOutputOptions& options)
    : exits_on_denial_(!options.listen_address && !options.is_token_renewable),
      messages_(options.edge_names) {
  messages_.set_cdn_fallback(options.cdn_fallback);
  messages_.enable_join_timeout();
  // The address is bound first, so that a failure there truncates no file.
  if (options.listen_address) {
    server_.emplace(*options.listen_address, options.max_rate, options.cdn, options.device_policy,
                    options.allowed_origins, !options.cdn_fallback.playlist_urls.empty());
    const std::string address = format_address(server_->get_address());
    if (options.device_policy) {
      spdlog::info("devices watch at http://{}/stream.m3u8?access_token=VIEWER_TOKEN", address);
    } else {
      spdlog::info("watch at http://{0}/ or open http://{0}/stream.ts or http://{0}/stream.m3u8",
                   address);
    }
  }
  if (!options.events_path.empty()) {
    events_writer_.emplace(options.events_path, max_events_pipe_delay, FileMode::append_lines);
  }
  if (!options.stream_path.empty()) {
    stream_writer_.emplace(options.stream_path, max_stream_pipe_delay);
  }
}

void PlayOutput::play_chunk(const PlayedChunk& chunk) {
  if (has_ended_) {
    return;
  }
  messages_.handle_chunk(posix::get_monotonic_time(), chunk);
  is_cmaf_ = chunk.format == TrackFormat::cmaf;
  if (!is_cmaf_) splicer_.add_chunk(chunk);
  if (server_) {
    if (is_cmaf_) server_->play_cmaf_chunk(chunk);
    server_->count_chunk(chunk);
  }
  write_event(fmt::format(R"({{"event": "play", {}, "size": {}, "delay_ms": {:.1f}, )"
                          R"("fog_bytes": {}, "edge_bytes": {}}})",
                          format_sequence_fields(chunk.sequence), chunk.payload.size(),
                          to_seconds(chunk.delay) * 1000, chunk.fog_bytes, chunk.edge_bytes));
}

void PlayOutput::report_held_chunk() {
  messages_.handle_held_chunk(posix::get_monotonic_time());
  if (server_) server_->report_held_chunk();
}

void PlayOutput::report_skip(SequenceNumber sequence, SkipReason reason) {
  if (!has_ended_) {
    splicer_.handle_skip(sequence);
    cursor_.handle_skip();
    if (server_) server_->report_skip();
  }
  log_skip(sequence, reason, "");
}

void PlayOutput::report_late_skip(TrackId track_id, SequenceNumber sequence, SkipReason reason) {
  log_skip(sequence, reason, fmt::format(R"(, "track": {})", track_id.value));
}

void PlayOutput::log_skip(SequenceNumber sequence, SkipReason reason,
                          std::string_view further_fields) {
  spdlog::warn("skipped chunk {}: {}", sequence.value, get_skip_reason_name(reason));
  if (server_) server_->count_skip();
  write_event(fmt::format(R"({{"event": "skip", {}, "reason": "{}"{}}})",
                          format_sequence_fields(sequence), get_skip_reason_name(reason),
                          further_fields));
}

void PlayOutput::report_notice(PlayerNotice notice, std::string_view detail) {
  messages_.handle_notice(posix::get_monotonic_time(), notice, detail);
  if (notice == PlayerNotice::waiting && server_) server_->report_departure();
  if (notice == PlayerNotice::gap && !has_ended_) {
    splicer_.handle_gap();
    if (server_) server_->report_gap();
    write_event(fmt::format(R"({{"event": "gap", {}}})",
                            format_sequence_fields({std::stoull(std::string(detail))})));
  } else if (notice == PlayerNotice::ended && !has_ended_) {
    end_match();
    write_event(R"({"event": "ended"})");
  }
}

void PlayOutput::report_rendition(const RenditionChange& change) {
  if (server_) server_->set_rendition_rate(change.bitrate);
  if (has_ended_ || !change.can_switch) {
    return;
  }
  const std::uint64_t bitrate_kbps = change.bitrate.bits_per_second / 1000;
  const std::string_view reason = get_switch_reason_name(change.reason);
  spdlog::info("playing the rendition of {} kbps: {}", bitrate_kbps, reason);
  write_event(
      fmt::format(R"({{"event": "rendition", "track": {}, "bitrate_kbps": {}, "reason": "{}"}})",
                  change.track_id.value, bitrate_kbps, reason));
}

void PlayOutput::request_end(TimePoint now) {
  if (!has_ended_) write_stream_bytes(cursor_.stop_holding());
  has_ended_ = has_ended_ || !stream_writer_ || cursor_.is_waiting();
  end_deadline_ = end_deadline_.value_or(now + end_timeout);
}

bool PlayOutput::poll_outputs(TimePoint now) {
  messages_.handle_timeout(now);
  write_stream_bytes(cursor_.handle_timeout(now));
  if (server_) {
    server_->set_messages(now, messages_);
    server_->expire_requests();
  }
  if (is_cmaf_ && stream_writer_) {
    throw std::runtime_error("--output writes MPEG-TS, but this is a CMAF stream; use --listen");
  }
  if (exits_on_denial_ && messages_.is_access_denied(now)) {
    throw std::runtime_error(messages_.get_interruption());
  }
  for (const auto* writer : {&stream_writer_, &events_writer_}) {
    if (*writer) {
      (*writer)->check_error();
      if ((*writer)->is_closed() && !std::exchange(has_ended_, true)) {
        spdlog::info("stopping, because the reader of {} has closed its pipe",
                     writer == &stream_writer_ ? "--output" : "--events");
      }
    }
  }
  return !has_ended_ && now < end_deadline_.value_or(infinite_future);
}

bool PlayOutput::poll_suspension(const DownlinkUse& downlink) {
  if (!server_ || stream_writer_) return false;
  server_->update_subscription(downlink);
  if (!std::exchange(is_suspended_, server_->is_suspended()) && is_suspended_) {
    messages_.handle_suspension();
    server_->report_departure();
  }
  return is_suspended_;
}

void PlayOutput::finish_output() {
  if (!has_ended_) write_stream_bytes(cursor_.stop_holding());
  splicer_.flush_packets();
  for (auto* writer : {&stream_writer_, &events_writer_}) {
    if (*writer) {
      (*writer)->finish_writing();
      (*writer)->check_error();
    }
  }
}

void PlayOutput::output_chunk(const PlayedChunk& chunk) {
  write_stream(chunk);
  if (server_) {
    server_->play_chunk(chunk);
  }
}

void PlayOutput::write_stream(const PlayedChunk& chunk) {
  if (!stream_writer_ || has_ended_) {
    return;
  }
  ByteView bytes = cursor_.select_bytes(posix::get_monotonic_time(), chunk);
  if (const auto end_offset =
          end_deadline_ ? containers::find_video_frame_start(bytes) : std::nullopt) {
    bytes = bytes.first(*end_offset);
    has_ended_ = true;
  }
  write_stream_bytes(bytes);
}

void PlayOutput::write_stream_bytes(ByteView bytes) {
  if (!bytes.empty() && !stream_writer_->write_bytes(bytes)) {
    spdlog::warn("the output is too slow; it continues at the next keyframe");
    cursor_.restart_at_random_access();
  }
}

void PlayOutput::end_match() {
  splicer_.end_stream();
  cursor_.restart_at_random_access();
  if (server_) {
    server_->end_match();
  }
}

void PlayOutput::write_event(const std::string& line) {
  if (!events_writer_) return;
  const std::string text = fmt::format("{}, \"time\": \"{}\"}}\n", line.substr(0, line.rfind('}')),
                                       posix::format_utc_time(posix::get_wall_time()));
  if (!events_writer_->write_bytes(to_byte_view(text))) {
    spdlog::warn("the events output is too slow; queued events were discarded");
  }
}

}  // namespace fogrelay::playback
