#include "media/containers/splice/recent_metadata.h"

#include <algorithm>

namespace fogrelay::containers {
namespace {

// Covers the reordering delay of B-frames at low frame rates.
constexpr std::int64_t max_interleaving_difference = ticks_per_second / 2;
constexpr std::size_t max_unit_count = 16;
constexpr std::size_t max_unit_size = 65536;  // No preamble is larger.

}  // namespace

void RecentMetadata::add_packet(const ElementaryStream& stream, ByteView bytes) {
  const TsPacket packet = parse_ts_packet(bytes);
  if (stream.kind == StreamKind::video) {
    video_dts_ = read_dts(packet).value_or(video_dts_);
    std::erase_if(units_, [this](const Unit& unit) {
      return std::abs(subtract_timestamps(video_dts_, unit.video_dts)) >
             max_interleaving_difference;
    });
  }
  if (stream.codec != Codec::timed_metadata && stream.codec != Codec::scte35) return;
  if (packet.is_unit_start) units_.push_front({packet.pid, video_dts_, {}});
  if (units_.size() > max_unit_count) units_.pop_back();
  const auto unit = std::ranges::find(units_, packet.pid, &Unit::pid);
  if (unit != units_.end() && unit->packets.size() <= max_unit_size)
    append_bytes(unit->packets, bytes);
}

void RecentMetadata::append_packets(Bytes& preamble, std::size_t max_size) const {
  const std::ptrdiff_t offset = std::ssize(preamble);
  for (const Unit& unit : units_) {
    if (preamble.size() + unit.packets.size() > max_size) return;
    preamble.insert(preamble.begin() + offset, unit.packets.begin(), unit.packets.end());
  }
}

}  // namespace fogrelay::containers
