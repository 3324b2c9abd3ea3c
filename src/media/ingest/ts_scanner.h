// Passes the packets of a transport stream with one program through unchanged, and marks random
// access points, frame ends and discontinuities. See journal/random-access-points.md.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/node.h"
#include "base/stream/input_data.h"
#include "media/containers/ts/keyframe_finder.h"
#include "media/containers/ts/pes_reader.h"

namespace fogrelay::ingest {

// The start of each video frame is retained until its first slice header arrives, which shows
// whether it is a keyframe. No decoder could use those bytes earlier, so this adds no delay.
//
// Outputs resume after a discontinuity only at a random access point. A change that a decoder can
// follow, such as a timestamp jump, is therefore marked at the next one, and packet loss not at
// all.
class TsScanner {
 public:
  explicit TsScanner(std::function<void(const InputData&)> handle_input)
      : handle_input_(std::move(handle_input)) {}

  // The size of `packets` is a multiple of ts_packet_size. See InputData for the flag.
  void scan_packets(ByteView packets, bool ends_with_whole_frame = false);
  // The next packet belongs to another stream than the previous one.
  void mark_discontinuity();
  void clear_parameter_sets() {
    keyframe_finder_.set_parameter_sets({});
    next_parameter_sets_.reset();
  }
  // `bytes` applies if the stream has no parameter sets by its next video timestamp.
  void set_default_parameter_sets(const Bytes& bytes) { next_parameter_sets_ = bytes; }
  // True if the last keyframe needed parameter sets in its preamble.
  [[nodiscard]] bool needs_parameter_sets() const {
    return !keyframe_finder_.get_missing_parameter_sets().empty();
  }
  // Delivers the retained packets.
  void flush_packets();
  // Says why the input has no random access point at present.
  [[nodiscard]] std::string_view explain_missing_random_access() const;
  [[nodiscard]] const containers::ProgramTracker& get_tracker() const { return tracker_; }
  // The number of gaps in the continuity counter of the primary stream.
  [[nodiscard]] std::uint64_t get_continuity_error_count() const { return continuity_error_count_; }

 private:
  // Where and how a decoder would start at a frame.
  struct StartPoint {
    std::size_t offset = 0;  // In `packets_`.
    Bytes table_packets;
    std::uint8_t previous_continuity_counter = 0;  // Of the primary stream, before `offset`.
    Bytes pes_header;                              // Empty if the preamble needs only the tables.
    Bytes frame_prefix;                            // The frame's bytes before `offset`.
  };

  struct Timestamp {
    std::size_t offset = 0;  // Of its packet in `packets_`.
    MediaTime media_time;
    std::vector<Bytes> cue_sections;  // Since the previous one.
  };

  void scan_packet(ByteView bytes);
  void track_program(const containers::TsPacket& packet);
  void scan_primary_packet(const containers::TsPacket& packet);
  void scan_audio_packet(const containers::TsPacket& packet);
  void scan_cue_packet(const containers::TsPacket& packet);
  void scan_video_bytes(const containers::TsPacket& packet,
                        const containers::PesFragment& fragment);
  void check_timestamp(std::int64_t dts);
  [[nodiscard]] Bytes take_pes_header(std::uint64_t frame_offset);
  [[nodiscard]] StartPoint create_start_at_last_packet(Bytes pes_header = {}) const;
  [[nodiscard]] std::optional<StartPoint> create_start_after_last_packet(Bytes pes_header) const;
  void mark_random_access(StartPoint start, std::optional<std::int64_t> pts);
  void discard_pending_frame();
  void deliver_packets(std::size_t size, bool ends_with_whole_frame = false);

  std::function<void(const InputData&)> handle_input_;
  containers::ProgramTracker tracker_;
  containers::PesReader pes_reader_;
  containers::KeyframeFinder keyframe_finder_;
  std::optional<Bytes> next_parameter_sets_;
  std::map<std::uint16_t, containers::SectionAssembler> cue_streams_;  // By PID.
  std::vector<Bytes> cue_sections_;                                    // Since the last timestamp.
  // The PES headers that no frame has used, by the elementary stream offset of their payload.
  std::map<std::uint64_t, Bytes> pes_headers_;
  std::optional<StartPoint> pending_start_;  // Of the frame that is not yet classified.
  std::uint8_t continuity_counter_ = 0;      // Of the primary stream's last packet.
  // Of the packets since that one. Not set before the first, nor after a loss.
  std::optional<std::size_t> size_since_primary_packet_;
  std::uint64_t continuity_error_count_ = 0;
  std::optional<std::int64_t> last_dts_;
  std::optional<std::int64_t> first_audio_dts_;
  std::optional<std::int64_t> last_random_access_dts_;
  // Since the last random access point. The two jumps of a single wrong timestamp cancel out.
  std::int64_t timestamp_jump_sum_ = 0;
  bool has_program_changed_ = false;
  bool has_delivered_ = false;

  // The next InputData.
  Bytes packets_;
  std::optional<Bytes> preamble_;  // Set at a random access point.
  std::optional<std::uint32_t> switch_point_;
  std::optional<std::size_t> frame_end_distance_;
  bool is_discontinuity_ = false;
  bool is_damaged_ = false;
  std::deque<Timestamp> timestamps_;     // Of the primary stream in `packets_`.
  std::optional<MediaTime> media_time_;  // The last one that was delivered.
};

}  // namespace fogrelay::ingest
