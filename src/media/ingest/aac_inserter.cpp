#include "media/ingest/aac_inserter.h"

#include <utility>

#include "media/containers/audio/aac.h"
#include "media/ingest/browser_limits.h"

namespace fogrelay::ingest {
namespace {

using containers::ElementaryStream;

constexpr std::uint16_t first_added_pid = 0x1e00;

Bytes write_pes_packet(const containers::CodedAudioFrame& frame) {
  Bytes packet{0, 0, 1, 0xc0, 0, 0, 0x84, 0x80, 5, 0x21, 0, 1, 0, 1};  // Aligned audio with a PTS.
  containers::write_pts(packet, frame.pts);
  containers::append_adts_frame(packet, frame);
  write_big_endian(&packet[4], static_cast<std::uint16_t>(packet.size() - 6));
  return packet;
}

}  // namespace

Bytes AacInserter::insert_audio(ByteView packets) {
  containers::for_each_packet(packets, [this](ByteView bytes) {
    demuxer_.demux_packets(bytes);
    const containers::TsPacket packet = containers::parse_ts_packet(bytes);
    const containers::ProgramTracker::Table& pmt = demuxer_.get_tracker().get_pmt();
    if (added_streams_.empty() || packet.pid != pmt.pid || packet.payload.empty()) {
      append_bytes(output_, bytes);
    } else if (!pmt.section.empty() && (packet.is_unit_start || pmt.section != input_pmt_)) {
      append_pmt();
    }
  });
  return std::exchange(output_, {});
}

void AacInserter::handle_streams(const containers::DemuxedStreams& streams) {
  added_streams_.clear();
  std::uint16_t pid = first_added_pid - 1;
  for (const ElementaryStream& source : list_audio_without_aac(streams.audio)) {
    pid = find_unused_pid(pid);
    added_streams_.push_back({source, pid});
  }
}

void AacInserter::handle_audio_frame(std::uint16_t pid, const containers::ParsedFrame& frame) {
  for (AddedStream& stream : added_streams_) {
    if (stream.source.pid != pid) continue;
    for (const containers::CodedAudioFrame& aac_frame : stream.converter.convert_frame(frame)) {
      const Bytes packet = write_pes_packet(aac_frame);
      std::uint8_t& counter = continuity_counters_[stream.pid];
      counter += containers::count_pes_packets(packet);
      containers::append_pes_packets(output_, stream.pid, counter, packet);
    }
  }
}

void AacInserter::append_pmt() {
  const containers::ProgramTracker::Table& pmt = demuxer_.get_tracker().get_pmt();
  Bytes section = input_pmt_ = pmt.section;
  for (const AddedStream& stream : added_streams_) {
    section = containers::add_aac_stream(section, stream.pid, stream.source.language,
                                         stream.source.is_description);
  }
  std::uint8_t& counter = continuity_counters_[pmt.pid];
  counter += containers::count_section_packets(section);
  containers::append_section_packets(output_, pmt.pid, counter, section);
}

// A PMT lists at most 201 streams, so the result stays below the null PID.
std::uint16_t AacInserter::find_unused_pid(std::uint16_t previous_pid) const {
  const containers::ProgramTracker& tracker = demuxer_.get_tracker();
  std::uint16_t pid = previous_pid + 1;
  while (pid == tracker.get_pmt().pid || pid == tracker.get_program().pcr_pid ||
         std::ranges::count(tracker.get_streams(), pid, &ElementaryStream::pid) > 0) {
    ++pid;
  }
  return pid;
}

}  // namespace fogrelay::ingest
