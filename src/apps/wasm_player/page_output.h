// Turns the player's output into the page's media segments, events and status.
#pragma once

#include "apps/wasm_player/page_cues.h"
#include "apps/wasm_player/page_gateway.h"
#include "apps/wasm_player/page_host.h"
#include "media/containers/splice/rendition_splicer.h"
#include "media/containers/splice/whole_frame_cursor.h"
#include "media/playback/frame_source.h"
#include "media/playback/viewer_messages.h"
#include "media/remux/segment_writer.h"

namespace fogrelay::wasm_player {

class PageOutput final : public PlayerOutput {
 public:
  explicit PageOutput(std::span<const std::string> edge_names);

  void play_chunk(const PlayedChunk& chunk) override;
  void report_held_chunk() override;
  void report_skip(SequenceNumber sequence, SkipReason reason) override;
  void report_late_skip(TrackId track_id, SequenceNumber sequence, SkipReason reason) override;
  void report_notice(PlayerNotice notice, std::string_view detail) override;
  void report_rendition(const RenditionChange& change) override;

  void set_cdn_fallback(playback::CdnFallback fallback) {
    messages_.set_cdn_fallback(std::move(fallback));
  }
  // Returns false, after an error for the page, if this output does not handle `format`.
  bool accept_format(TrackFormat format);
  void set_servers_unreachable(bool is_unreachable) {
    messages_.set_servers_unreachable(is_unreachable);
  }
  void handle_suspension();  // See Player::set_suspended.
  // Outputs MPEG-TS instead of segments. Call it before the first chunk.
  void select_transport_stream() {
    cursor_.emplace();
    messages_.enable_join_timeout();
  }
  // Outputs a CMAF stream's objects on request instead of segments. Call it before the first chunk.
  void select_gateway(Duration cdn_timeout, Duration cdn_delay) {
    gateway_.emplace(now_, cdn_timeout, cdn_delay);
  }
  void handle_gateway_message(const nlohmann::json& message) {
    if (gateway_) gateway_->handle_page_message(now_, message);
  }
  void restart_output();                        // At the next keyframe.
  void set_time(TimePoint now) { now_ = now; }  // For all following calls.
  void handle_timeout();                        // Call it several times a second.
  // When handle_timeout() is due at the latest.
  [[nodiscard]] TimePoint get_next_timeout() const {
    return gateway_ ? gateway_->get_next_timeout() : infinite_future;
  }
  [[nodiscard]] nlohmann::json describe_status() const;
  [[nodiscard]] remux::SegmentWriter& get_segment_writer() { return segment_writer_; }

 private:
  void remux_chunk(const PlayedChunk& chunk);
  [[nodiscard]] std::string find_unplayable_video() const;
  [[nodiscard]] bool has_playable_stream() const;
  [[nodiscard]] std::string find_unplayable_audio() const;

  TimePoint now_;
  TimePoint switch_time_ = infinite_past;
  playback::ViewerMessages messages_;
  remux::SegmentWriter segment_writer_;
  PageCues cues_;
  playback::FrameSource frame_source_;
  containers::RenditionSplicer splicer_;
  std::optional<containers::WholeFrameCursor> cursor_;
  std::optional<PageGateway> gateway_;
  bool follows_skip_ = false;
};

}  // namespace fogrelay::wasm_player
