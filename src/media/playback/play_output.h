// The outputs of `fogrelay play`.
#pragma once

#include <spdlog/common.h>

#include <optional>

#include "media/containers/splice/rendition_splicer.h"
#include "media/containers/splice/whole_frame_cursor.h"
#include "media/playback/file_writer.h"
#include "media/playback/playback_server.h"
#include "media/playback/viewer_messages.h"

namespace fogrelay::playback {

struct PlayOutputOptions {
  std::string stream_path;  // Empty: none. "-": standard output.
  std::string events_path;
  std::optional<Address> listen_address;
  std::vector<std::string> edge_names;  // For the message that no edge answers.
  bool is_token_renewable = false;      // The player rereads a token file.
  Bitrate max_rate;                     // The page applies it to the overflow.
  cmaf_gateway::CdnOptions cdn;
  CdnFallback cdn_fallback;
  std::vector<std::string> allowed_origins;   // Of pages; see page_access.h.
  std::optional<DevicePolicy> device_policy;  // Unset: anyone may read `listen_address`.
};

// No method blocks, except finish_output().
class PlayOutput final : public PlayerOutput {
 public:
  explicit PlayOutput(const PlayOutputOptions& options);

  void play_chunk(const PlayedChunk& chunk) override;
  void report_held_chunk() override;
  [[nodiscard]] bool accepts_chunks() const override { return !has_ended_; }
  void report_skip(SequenceNumber sequence, SkipReason reason) override;
  void report_late_skip(TrackId track_id, SequenceNumber sequence, SkipReason reason) override;
  void report_notice(PlayerNotice notice, std::string_view detail) override;
  void report_rendition(const RenditionChange& change) override;

  // Makes the stream end where the next video frame starts, so that a recording has no truncated
  // frame, or after a timeout if none arrives.
  void request_end(TimePoint now);
  // Returns false once the player should stop. Throws if an output has failed, or if access is
  // denied and there is neither a page nor a token file. Call it several times a second.
  [[nodiscard]] bool poll_outputs(TimePoint now);
  void set_servers_unreachable(bool is_unreachable) {  // See ViewerMessages.
    messages_.set_servers_unreachable(is_unreachable);
  }
  void set_stream_format(TrackFormat format) {
    if (server_) server_->set_stream_format(format);
  }
  // Returns the argument for Player::set_suspended. Call it several times a second.
  [[nodiscard]] bool poll_suspension(const DownlinkUse& downlink);
  // Writes all queued data. Throws if an output has failed.
  void finish_output();
  // The renditions of a CMAF stream that the HTTP clients have selected.
  [[nodiscard]] std::vector<TrackId> list_requested_tracks() const {
    return server_ ? server_->list_requested_tracks() : std::vector<TrackId>{};
  }

 private:
  void output_chunk(const PlayedChunk& chunk);
  void write_stream(const PlayedChunk& chunk);
  void write_stream_bytes(ByteView bytes);
  // Ends the outputs with a whole frame. They continue at a keyframe.
  void end_match();
  void log_skip(SequenceNumber sequence, SkipReason reason, std::string_view further_fields);
  void write_event(const std::string& line);

  std::optional<PlaybackServer> server_;
  std::optional<FileWriter> stream_writer_;
  std::optional<FileWriter> events_writer_;
  containers::RenditionSplicer splicer_{[this](const PlayedChunk& chunk) { output_chunk(chunk); }};
  containers::WholeFrameCursor cursor_;
  std::optional<TimePoint> end_deadline_;
  bool has_ended_ = false;
  bool is_cmaf_ = false;
  bool is_suspended_ = false;
  bool exits_on_denial_;
  ViewerMessages messages_;
};

}  // namespace fogrelay::playback
