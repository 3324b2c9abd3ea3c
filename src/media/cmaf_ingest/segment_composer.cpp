#include "media/cmaf_ingest/segment_composer.h"

#include <cstring>

namespace fogrelay::cmaf_ingest {
namespace {

// Some packagers start each part with a segment type box, but the segment with only one.
std::size_t get_type_box_size(std::string_view part) {
  if (part.size() < 8 || part.substr(4, 4) != "styp") return 0;
  return std::min<std::size_t>(part.size(),
                               read_big_endian<std::uint32_t>(to_byte_view(part).data()));
}

}  // namespace

bool compose_segment(TrackMultiplexer& multiplexer, const std::string& name, std::uint64_t offset,
                     std::string_view segment, const std::vector<CarriedPart>& parts) {
  std::map<std::size_t, CopySource> copies;  // By offset in `segment`.
  std::size_t position = 0;
  std::size_t copied_size = 0;
  std::size_t carried_size = 0;
  for (const CarriedPart& part : parts) {
    carried_size += part.bytes.size();
    const std::string_view remainder = segment.substr(position);
    const std::size_t start = remainder.starts_with(part.bytes) ? 0 : get_type_box_size(part.bytes);
    const std::size_t size = part.bytes.size() - start;
    const void* match = memmem(remainder.data(), remainder.size(), part.bytes.data() + start, size);
    if (match == nullptr || size == 0) continue;
    position = static_cast<std::size_t>(static_cast<const char*>(match) - segment.data());
    copies[position] = {derive_object_id(part.name), part.offset + start, size};
    position += size;
    copied_size += size;
  }
  if (carried_size - copied_size > carried_size / 10) return false;
  position = 0;
  for (const auto& [start, source] : copies) {
    multiplexer.add_bytes(name, offset + position,
                          to_byte_view(segment.substr(position, start - position)));
    multiplexer.add_copy(name, offset + start, to_byte_view(segment.substr(start, source.size)),
                         source);
    position = start + source.size;
  }
  multiplexer.add_bytes(name, offset + position, to_byte_view(segment.substr(position)));
  return true;
}

}  // namespace fogrelay::cmaf_ingest
