#include "media/containers/splice/stream_splicer.h"

namespace fogrelay::containers {

void overwrite_packets(std::vector<QueuedPacket*>& packets, ByteView pes_packet) {
  Bytes new_packets;
  append_pes_packets(new_packets, parse_ts_packet(packets[0]->bytes).pid, 0, pes_packet);
  const std::size_t new_count = new_packets.size() / ts_packet_size;
  if (new_count > packets.size()) return;
  for (; packets.size() > new_count; packets.pop_back()) {
    packets.back()->state = QueuedPacket::State::dropped;
  }
  for (std::size_t index = 0; index < packets.size(); ++index) {
    auto& bytes = packets[index]->bytes;
    const std::uint8_t counter = parse_ts_packet(bytes).continuity_counter;
    copy_bytes(ByteView{new_packets}.subspan(index * ts_packet_size, ts_packet_size), bytes.data());
    write_continuity_counter(bytes, counter);
  }
}

void remove_timestamps(Bytes& payload) {
  payload[7] = 0;
  std::fill_n(payload.begin() + 9, payload[8], 0xff);
}

}  // namespace fogrelay::containers
