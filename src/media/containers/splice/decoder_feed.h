// Turns what a player reports into the data and the discontinuities of libfogrelay's callbacks.
#pragma once

#include "media/containers/splice/rendition_splicer.h"
#include "media/containers/splice/whole_frame_cursor.h"

namespace fogrelay::containers {

// The origin marks a timestamp step only at the next keyframe, where other outputs can resume. This
// class finds the step itself, and reports it before the first frame with the new timestamps.
class DecoderFeed {
 public:
  struct Callbacks {
    std::function<void(ByteView packets)> handle_data;
    std::function<void()> handle_discontinuity;
  };

  explicit DecoderFeed(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}
  DecoderFeed(const DecoderFeed&) = delete;
  DecoderFeed& operator=(const DecoderFeed&) = delete;

  void add_chunk(TimePoint now, const PlayedChunk& chunk);
  void handle_gap() { splicer_.handle_gap(); }
  // Each of these three delivers all data that precedes its event, so report the event afterwards.
  // In a ladder, the frame in progress at a skip follows once a later chunk shows that it is whole.
  void handle_skip(SequenceNumber sequence);
  void start_rendition(TrackId track_id);
  void end_stream();
  void handle_timeout(TimePoint now);  // Call it several times a second.

 private:
  void add_spliced_chunk(const PlayedChunk& chunk);
  [[nodiscard]] bool continues_timestamps(ByteView packets) const;
  [[nodiscard]] std::optional<std::int64_t> read_video_dts(ByteView packet) const;
  void add_packets(ByteView packets);
  void check_timestamp(std::int64_t dts);
  void flush_packets();
  void report_step();
  void deliver_packets();
  void forget_timestamps();

  Callbacks callbacks_;
  TimePoint now_;
  RenditionSplicer splicer_{[this](const PlayedChunk& chunk) { add_spliced_chunk(chunk); }};
  WholeFrameCursor cursor_;
  Bytes packets_;  // Not yet delivered.
  std::optional<std::uint16_t> video_pid_;
  std::optional<std::int64_t> last_dts_;
  // Of the frame that starts `packets_`. The next one shows if it is a step or one wrong timestamp.
  std::optional<std::int64_t> deviating_dts_;
  TimePoint deviation_time_;
  bool has_reported_step_ = false;  // Since the last random access point.
  bool has_delivered_ = false;      // Since the last discontinuity.
};

}  // namespace fogrelay::containers
