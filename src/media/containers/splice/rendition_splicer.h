// Joins the played chunks of a stream's renditions into one continuous transport stream. See
// journal/rendition-splicing.md.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/stream/player_output.h"
#include "media/containers/splice/continuity_rewriter.h"
#include "media/containers/splice/program_remapper.h"
#include "media/containers/splice/stream_splicer.h"

namespace fogrelay::containers {

// The chunks of a stream with one rendition pass through untouched. Otherwise the output lags by
// the incomplete frame, and is the encoder's bytes up to the first switch, skip or discontinuity.
// There the previous input ends with whole frames, and the next one starts at a keyframe.
class RenditionSplicer {
 public:
  // The sequence, the delay and the track of an output chunk are those of the latest input chunk.
  // Its fog_bytes and edge_bytes are not meaningful. can_switch is set unless it has passed
  // through.
  using ChunkHandler = std::function<void(const PlayedChunk& chunk)>;

  explicit RenditionSplicer(ChunkHandler handle_chunk) : handle_chunk_(std::move(handle_chunk)) {}

  void add_chunk(const PlayedChunk& chunk);
  // Call it before telling the consumer of the skip, because it can output earlier packets. If the
  // held frame may be whole, they wait for the next chunk, and are then marked with precedes_skip.
  // Returns false if the skip does not interrupt the output, because a later chunk has played.
  bool handle_skip(SequenceNumber sequence);
  // For PlayerNotice::gap, with which a rendition that has stopped ends. Unless a skip follows, the
  // next output after the gap is a discontinuity.
  void handle_gap() { follows_gap_ = true; }
  // Optional, for PlayerOutput::report_rendition: outputs the rest of the previous rendition now.
  void start_rendition(TrackId track_id);
  // Outputs the held packets.
  void flush_packets();
  // Outputs the held packets up to the last whole frame. The next chunk starts another stream.
  void end_stream();

  [[nodiscard]] bool is_splicing() const { return is_splicing_; }

 private:
  struct Stream {
    ElementaryStream description;
    std::unique_ptr<StreamSplicer> splicer;
    std::size_t idle_chunk_count = 0;
  };

  void end_input(bool ends_at_keyframe);
  void queue_chunk(const PlayedChunk& chunk);
  void queue_packets(ByteView packets);
  void update_streams();
  void output_packets();

  ChunkHandler handle_chunk_;
  std::optional<PlayedChunk> last_chunk_;  // Without its views.
  bool is_splicing_ = false;
  bool has_input_ended_ = false;  // The next input starts at a random access point.
  bool follows_gap_ = false;
  bool follows_skip_ = false;  // These two concern the end of last_chunk_.
  bool ends_with_whole_frame_ = false;
  bool has_released_partial_frame_ = false;  // Since the current input started.
  bool omits_video_ = false;       // From a discontinuity to the next random access point.
  bool is_discontinuity_ = false;  // These two are for the next output chunk.
  bool follows_whole_frame_ = false;
  ProgramRemapper remapper_;
  std::map<std::uint16_t, Stream> streams_;  // By output PID.
  std::deque<QueuedPacket> queue_;
  std::optional<Bytes> next_preamble_;  // For the next queued packet.
  ContinuityRewriter rewriter_;
  Bytes output_;
};

}  // namespace fogrelay::containers
