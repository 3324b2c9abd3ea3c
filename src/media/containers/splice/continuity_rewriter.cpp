#include "media/containers/splice/continuity_rewriter.h"

#include <utility>

namespace fogrelay::containers {
namespace {

// Only a packet with a payload, scrambled or not, advances the counter.
int get_counter_step(ByteView packet) { return (packet[3] & 0x10) != 0 ? 1 : 0; }

}  // namespace

void ContinuityRewriter::start_input() {
  for (auto& [pid, counter] : counters_) counter.offset.reset();
  awaits_first_pcr_ = true;
}

void ContinuityRewriter::rewrite_packet(MutableByteView packet) {
  const TsPacket fields = parse_ts_packet(packet);
  if (fields.pid == null_pid) return;
  Counter& counter = counters_[fields.pid];
  counter.offset = counter.offset.value_or(counter.last_value + get_counter_step(packet) -
                                           fields.continuity_counter);
  counter.last_value = fields.continuity_counter + *counter.offset;
  write_continuity_counter(packet, counter.last_value);
  if (!fields.pcr) return;
  if (std::exchange(awaits_first_pcr_, false) && last_pcr_ &&
      subtract_timestamps(*fields.pcr, *last_pcr_) <= 0) {
    packet[5] |= 0x80;  // discontinuity_indicator
  }
  last_pcr_ = fields.pcr;
}

void ContinuityRewriter::omit_packet(ByteView packet) {
  if (auto& offset = counters_[parse_ts_packet(packet).pid].offset) {
    *offset -= get_counter_step(packet);
  }
}

void ContinuityRewriter::insert_packet(MutableByteView packet) {
  Counter& counter = counters_[parse_ts_packet(packet).pid];
  counter.offset = counter.offset.value_or(0) + 1;
  write_continuity_counter(packet, ++counter.last_value);
}

void ContinuityRewriter::rewrite_preamble(MutableByteView preamble) const {
  for (; preamble.size() >= ts_packet_size; preamble = preamble.subspan(ts_packet_size)) {
    const TsPacket fields = parse_ts_packet(preamble);
    if (const auto entry = counters_.find(fields.pid); entry != counters_.end()) {
      write_continuity_counter(preamble,
                               fields.continuity_counter + entry->second.offset.value_or(0));
    }
  }
}

}  // namespace fogrelay::containers
