// Extracts the video frames, audio frames, splice cues and ID3 tags of a transport stream.
#pragma once

#include <map>

#include "media/containers/ts/frame_parser.h"
#include "media/containers/ts/pes_reader.h"
#include "media/containers/ts/program_tracker.h"
#include "media/containers/ts/splice_cue.h"

namespace fogrelay::containers {

// The streams whose frames are reported.
struct DemuxedStreams {
  std::optional<ElementaryStream> video;
  std::vector<ElementaryStream> audio;  // AAC first, and otherwise in the order of the PMT.
};

class DemuxerOutput {
 public:
  virtual ~DemuxerOutput() = default;
  // Precedes the first frame, and follows each change of the PMT.
  virtual void handle_streams(const DemuxedStreams& /*streams*/) {}
  virtual void handle_video_frame(const ParsedFrame& frame) = 0;
  virtual void handle_audio_frame(std::uint16_t pid, const ParsedFrame& frame) = 0;
  virtual void handle_cue(const SpliceCue& /*cue*/) {}
  virtual void handle_metadata(const TimedMetadata& /*metadata*/) {}
};

// A video frame with lost packets is reported as damaged. Audio resumes at the next PES packet.
class TsDemuxer {
 public:
  // `output` must outlive *this.
  explicit TsDemuxer(DemuxerOutput& output,
                     std::size_t max_audio_stream_count = max_carried_audio_stream_count)
      : output_(&output), max_audio_stream_count_(max_audio_stream_count) {}
  void demux_packets(ByteView packets);
  // Reports the buffered video frame, which the caller knows to be whole. No packet may follow.
  void end_video_frame();
  [[nodiscard]] const ProgramTracker& get_tracker() const { return tracker_; }

 private:
  struct PesStream {
    ElementaryStream description;
    PesReader reader;
    std::unique_ptr<FrameParser> parser;        // Null until a PES packet starts.
    std::optional<std::size_t> remaining_size;  // Of the PES packet's payload, except for video.
    std::optional<std::int64_t> last_dts;
  };

  void demux_packet(const TsPacket& packet);
  void select_streams();
  void read_pes_packet(PesStream& stream, const TsPacket& packet);
  [[nodiscard]] FrameParser::FrameHandler create_frame_handler(
      const ElementaryStream& stream) const;
  void start_pes_packet(PesStream& stream, const PesHeader& header);
  void reset_metadata_readers();

  DemuxerOutput* output_;
  std::size_t max_audio_stream_count_;
  ProgramTracker tracker_;
  std::vector<ElementaryStream> pmt_streams_;
  std::map<std::uint16_t, PesStream> pes_streams_;
  std::map<std::uint16_t, SectionAssembler> cue_streams_;
};

}  // namespace fogrelay::containers
