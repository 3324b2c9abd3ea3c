#include "media/ingest/header_repeater.h"

#include <utility>

#include "media/containers/ts/nal_unit.h"

namespace fogrelay::ingest {

using containers::TsPacket;

void HeaderRepeater::read_discarded_packets(ByteView packets) {
  containers::for_each_packet(
      packets, [this](ByteView bytes) { read_packet(containers::parse_ts_packet(bytes)); });
}

Bytes HeaderRepeater::insert_headers(ByteView packets) {
  Bytes output = std::exchange(are_tables_due_, false) ? tracker_.get_table_packets() : Bytes{};
  containers::for_each_packet(packets, [&](ByteView bytes) {
    const TsPacket packet = containers::parse_ts_packet(bytes);
    const containers::Program& program = tracker_.get_program();
    are_parameter_sets_due_ = are_parameter_sets_due_ && program.video &&
                              keyframe_finder_.get_parameter_sets().is_complete();
    if (!are_parameter_sets_due_ || !program.has_primary_payload(packet)) {
      append_bytes(output, bytes);
    } else if (packet.is_unit_start) {
      are_parameter_sets_due_ = false;
      append_parameter_sets(output, packet);
      append_bytes(output, bytes);
    }
    read_packet(packet);
  });
  return output;
}

void HeaderRepeater::read_packet(const TsPacket& packet) {
  const containers::Program& program = tracker_.get_program();
  if (tracker_.handle_packet(packet) && program.video) keyframe_finder_.set_stream(*program.video);
  if (!program.video || !program.has_primary_payload(packet)) return;
  const containers::PesFragment fragment = pes_reader_.read_packet(packet);
  if (fragment.follows_loss) keyframe_finder_.handle_loss();
  keyframe_finder_.add_bytes(fragment.stream_bytes);
  while (keyframe_finder_.poll_event() != containers::KeyframeFinder::Event::none) {
  }
}

// As in a preamble, the PES packet has the timestamps of the next one.
void HeaderRepeater::append_parameter_sets(Bytes& output, const TsPacket& next_packet) const {
  Bytes pes_packet{0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0};  // No optional field.
  ByteView next_bytes;
  if (const auto header = containers::parse_pes_header(next_packet.payload)) {
    pes_packet.clear();
    append_bytes(pes_packet, next_packet.payload.first(header->header_size));
    next_bytes = next_packet.payload.subspan(header->header_size);
  }
  append_bytes(pes_packet, keyframe_finder_.get_parameter_sets().to_annex_b());
  // If the next PES packet starts inside a frame, filler data keeps its bytes out of the last PPS.
  if (to_string_view(next_bytes).substr(0, 4).find(containers::nal_start_code) ==
      std::string_view::npos) {
    const bool is_h264 = tracker_.get_program().video->codec == containers::Codec::h264;
    containers::append_nal_unit(pes_packet, is_h264 ? Bytes{0x0c, 0xff} : Bytes{0x4c, 0x01});
  }
  write_big_endian<std::uint16_t>(&pes_packet[4], pes_packet.size() - 6);
  containers::append_pes_packets(output, next_packet.pid, next_packet.continuity_counter - 1,
                                 pes_packet);
}

}  // namespace fogrelay::ingest
