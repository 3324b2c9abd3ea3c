// Turns what one connection or source address sends into the packets of one program.
#pragma once

#include <deque>

#include "media/containers/ts/packet_aligner.h"
#include "media/containers/ts/program_filter.h"
#include "media/ingest/codec_header_cache.h"
#include "media/ingest/header_repeater.h"
#include "media/ingest/rtp/rtp_packet.h"
#include "media/ingest/rtp/rtp_reorder_buffer.h"

namespace fogrelay::ingest {

// When a sender last sent each kind of packet. "Primary" is as in Program::get_primary_stream.
struct SenderActivity {
  TimePoint packet_time = infinite_past;
  TimePoint previous_packet_time = infinite_past;  // The last earlier value of packet_time.
  TimePoint primary_time = infinite_past;
  TimePoint audio_time = infinite_past;
  TimePoint video_time = infinite_past;
  TimePoint keyframe_time = infinite_past;  // By the random access indicator.
  // The starts of the primary stream's last PES packets, oldest first.
  std::array<TimePoint, 3> pes_start_times{infinite_past, infinite_past, infinite_past};
};

class InputSender {
 public:
  // See ProgramFilter for `program_number`.
  InputSender(TimePoint now, std::optional<std::uint16_t> program_number)
      : start_time_(now), filter_(program_number) {}

  void add_bytes(TimePoint now, ByteView bytes);
  void add_frames(TimePoint now, ByteView packets);  // See InputPipeline.
  [[nodiscard]] bool has_whole_frames() const { return has_whole_frames_; }
  void add_datagram(TimePoint now, ByteView datagram);  // With or without an RTP header.
  void handle_timeout(TimePoint now);

  // See ProgramFilter::set_preferred_numbers.
  void set_preferred_programs(const std::vector<std::uint16_t>& numbers,
                              std::optional<std::uint16_t> default_number);
  // True if the queue does not start with the sender's first packet.
  [[nodiscard]] bool has_earlier_packets() const { return has_earlier_packets_; }
  // The sender becomes the active one: see HeaderRepeater.
  void repeat_headers() { header_repeater_.request_repetition(); }
  [[nodiscard]] Bytes take_queued_packets();
  // Keeps the latest input, and the one before it, which may have the tables.
  void discard_earlier_packets();
  // Also limits the size of the queue. Returns true if it discarded any.
  bool discard_packets_before(TimePoint time);
  [[nodiscard]] bool has_queued_packets() const { return !queue_.empty(); }
  // True if the queue has a packet of `time` or earlier.
  [[nodiscard]] bool has_queued_packets_until(TimePoint time) const;

  [[nodiscard]] const SenderActivity& get_activity() const { return activity_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] bool declares_video() const { return tracker_.get_program().video.has_value(); }
  [[nodiscard]] const containers::ProgramFilter& get_filter() const { return filter_; }
  // Returns nullopt unless a video timestamp has arrived since the last call. Sets no host.
  [[nodiscard]] std::optional<CodecHeaders> take_codec_headers(TimePoint now);
  // Returns the number of bytes outside packets since the last call.
  [[nodiscard]] std::uint64_t take_invalid_size();
  // Says why the sender's input yields no packets, if that has lasted.
  [[nodiscard]] std::optional<std::string> explain_unusable_input(TimePoint now) const;

  std::optional<CodecHeaders> codec_headers;  // From CodecHeaderCache.
  bool is_logged_as_backup = false;           // Since it was last active.

 private:
  struct RtpStream {
    std::uint32_t ssrc;
    std::uint8_t payload_type;
    RtpReorderBuffer buffer;
  };
  struct QueuedPackets {
    TimePoint time;
    Bytes packets;
  };

  [[nodiscard]] bool is_bare_transport_stream(ByteView datagram) const;
  void discard_first_packets();
  void record_frame_payload(const containers::TsPacket& packet);
  void record_activity(TimePoint now, const containers::TsPacket& packet);

  TimePoint start_time_;
  std::optional<RtpStream> rtp_stream_;
  containers::PacketAligner aligner_;
  containers::ProgramFilter filter_;
  containers::ProgramTracker tracker_;
  HeaderRepeater header_repeater_;
  SenderActivity activity_;
  std::optional<std::int64_t> video_dts_;
  std::size_t frame_hash_ = 0;  // These two are of the incomplete video frame.
  std::size_t frame_size_ = 0;
  std::vector<std::size_t> frame_hashes_;  // See CodecHeaders.
  std::deque<QueuedPackets> queue_;
  std::size_t queued_size_ = 0;
  bool has_whole_frames_ = false;
  bool has_earlier_packets_ = false;
  Bytes first_bytes_;  // For describe_invalid_input.
  std::uint64_t reported_invalid_size_ = 0;
  std::uint64_t size_since_last_packet_ = 0;
};

}  // namespace fogrelay::ingest
