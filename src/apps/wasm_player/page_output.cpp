#include "apps/wasm_player/page_output.h"

#include <utility>

#include "media/containers/codec_backend.h"

namespace fogrelay::wasm_player {
namespace {

// For this long after a switch, the known format can be that of the previous rendition.
constexpr Duration format_detection_delay = 1s;
// WebKit decodes the samples within 1 s of position 0 at once, and can then deadlock in the page's
// first seek.
constexpr Duration media_start_time = 3s;

void post_event(std::string_view name, const nlohmann::json& detail) {
  post_message({{"type", "event"}, {"name", name}, {"detail", detail}});
}

void post_segment(const remux::MediaSegment& segment) {
  Bytes bytes = segment.bytes;
  append_bytes(bytes, segment.start_bytes);
  post_message(
      {{"type", "segment"},
       {"startBytesOffset", segment.bytes.size()},
       {"openGopSeconds", segment.open_gop_time ? nlohmann::json(to_seconds(*segment.open_gop_time))
                                                : nlohmann::json()},
       {"mimeType", segment.mime_type},
       {"hasRawAudio", segment.has_raw_audio},
       {"rawAudioSeconds", segment.raw_audio_time
                               ? nlohmann::json(to_seconds(*segment.raw_audio_time))
                               : nlohmann::json()},
       {"timeSeconds", to_seconds(segment.decoding_time)},
       {"originTimeMs", to_milliseconds(segment.capture_time)},
       {"isReordered", segment.is_reordered}},
      bytes);
}

void post_stream_data(ByteView bytes) {
  if (!bytes.empty()) post_message({{"type", "streamData"}}, bytes);
}

void post_skip(SequenceNumber sequence, SkipReason reason) {
  post_event("skip", {{"sequence", std::to_string(sequence.value)},
                      {"reason", get_skip_reason_name(reason)}});
}

}  // namespace

PageOutput::PageOutput(std::span<const std::string> edge_names)
    : messages_(edge_names, "Sign in again, or ask the stream's provider for a new link."),
      segment_writer_(post_segment),
      splicer_(std::bind_front(&PageOutput::remux_chunk, this)) {
  frame_source_.set_start_time(media_start_time);
  frame_source_.add_sink(segment_writer_);
  frame_source_.add_sink(cues_);
}

bool PageOutput::accept_format(TrackFormat format) {
  const bool is_cmaf = format == TrackFormat::cmaf;
  if (is_cmaf == gateway_.has_value()) return true;
  post_event("wrongformat", {{"isCmaf", is_cmaf}});
  post_message({{"type", "error"},
                {"message",
                 is_cmaf ? "this player handles only MPEG-TS, but this is a CMAF stream; open it "
                           "in an HLS or DASH player, through FogrelayGateway or fogrelay play"
                         : "FogrelayGateway handles only CMAF, but this is an MPEG-TS stream; open "
                           "it with FogrelayPlayer"}});
  return false;
}

// A sequence number is text, because a JavaScript number has only 53 bits.
void PageOutput::play_chunk(const PlayedChunk& chunk) {
  if (!accept_format(chunk.format)) return;
  messages_.handle_chunk(now_, chunk);
  post_event("play", {{"sequence", std::to_string(chunk.sequence.value)},
                      {"size", chunk.payload.size()},
                      {"delayMs", to_milliseconds(chunk.delay)},
                      {"fogBytes", chunk.fog_bytes},
                      {"edgeBytes", chunk.edge_bytes}});
  gateway_ ? gateway_->add_chunk(now_, chunk) : splicer_.add_chunk(chunk);
}

void PageOutput::report_held_chunk() {
  messages_.handle_held_chunk(now_);
  frame_source_.handle_held_chunk(now_);
  if (gateway_) return gateway_->handle_held_chunk(now_);
  if (!cursor_) post_message({{"type", "heldChunk"}});
}

void PageOutput::handle_suspension() {
  messages_.handle_suspension();
  if (gateway_) gateway_->handle_notice(now_, PlayerNotice::waiting);
}

void PageOutput::restart_output() {
  cursor_ ? cursor_->restart_at_random_access() : segment_writer_.restart_output();
}

void PageOutput::remux_chunk(const PlayedChunk& chunk) {
  const bool follows_skip = !chunk.precedes_skip && std::exchange(follows_skip_, false);
  if (cursor_) {
    if (follows_skip) cursor_->handle_skip();
    return post_stream_data(cursor_->select_bytes(now_, chunk));
  }
  frame_source_.add_chunk(now_, now_.time_since_epoch(), playback::OwnedChunk(chunk, follows_skip));
  segment_writer_.flush_frames();
}

void PageOutput::report_skip(SequenceNumber sequence, SkipReason reason) {
  if (gateway_) gateway_->handle_gap();
  if (splicer_.handle_skip(sequence)) follows_skip_ = true;
  post_skip(sequence, reason);
}

void PageOutput::report_late_skip(TrackId /*track_id*/, SequenceNumber sequence,
                                  SkipReason reason) {
  post_skip(sequence, reason);
}

void PageOutput::report_notice(PlayerNotice notice, std::string_view detail) {
  messages_.handle_notice(now_, notice, detail);
  if (gateway_) gateway_->handle_notice(now_, notice);
  if (notice == PlayerNotice::gap) {
    splicer_.handle_gap();
    return post_event("gap", {{"sequence", detail}});
  }
  if (notice == PlayerNotice::ended) {
    splicer_.end_stream();
    if (cursor_) cursor_->restart_at_random_access();
    frame_source_.handle_timeout(infinite_future);  // Outputs the retained frames.
    follows_skip_ = true;
  }
  post_event("notice", {{"name", get_notice_name(notice)},
                        {"detail", detail},
                        {"message", messages_.get_last_message()}});
}

void PageOutput::report_rendition(const RenditionChange& change) {
  if (change.reason != SwitchReason::admission) switch_time_ = now_;
  post_event("rendition", {{"trackId", change.track_id.value},
                           {"bitrateKbps", change.bitrate.bits_per_second / 1000},
                           {"reason", get_switch_reason_name(change.reason)}});
}

void PageOutput::handle_timeout() {
  messages_.handle_timeout(now_);
  frame_source_.handle_timeout(now_);
  if (cursor_) post_stream_data(cursor_->handle_timeout(now_));
  if (!gateway_) return;
  gateway_->set_denied(messages_.is_denial_final());
  gateway_->handle_timeout(now_);
}

nlohmann::json PageOutput::describe_status() const {
  std::vector<std::string> languages;
  for (const auto& track : segment_writer_.get_tracks().audio) languages.push_back(track.language);
  return {{"interruption", messages_.get_interruption()},
          {"interruptionCause", messages_.get_interruption_cause()},
          {"overflowUrls", messages_.get_overflow_url(now_)
                               ? nlohmann::json(messages_.list_overflow_urls(now_))
                               : nlohmann::json()},
          {"cdnMaxBitrateKbps", messages_.get_cdn_max_rate().bits_per_second / 1000},
          {"unplayableVideo", find_unplayable_video()},
          {"isIntraRefresh", frame_source_.is_intra_refresh()},
          {"unplayableAudio", find_unplayable_audio()},
          {"hasPlayableStream", has_playable_stream()},
          {"audioLanguages", languages},
          {"descriptionIndices", segment_writer_.get_tracks().list_description_indices()}};
}

std::string PageOutput::find_unplayable_video() const {
  if (now_ < switch_time_ + format_detection_delay) return "";
  const auto& video = frame_source_.get_tracker().get_program().video;
  return video && !has_nal_units(video->codec) ? std::string(video->format_name) : "";
}

bool PageOutput::has_playable_stream() const {
  return std::ranges::any_of(frame_source_.get_tracker().get_streams(), [](const auto& stream) {
    return stream.kind == containers::StreamKind::video || can_carry_audio(stream.codec);
  });
}

std::string PageOutput::find_unplayable_audio() const {
  for (const containers::ElementaryStream& stream : frame_source_.get_tracker().get_streams()) {
    if (stream.kind == containers::StreamKind::audio && !can_carry_audio(stream.codec)) {
      return std::string(stream.format_name);
    }
  }
  return "";
}

}  // namespace fogrelay::wasm_player
