#include "media/containers/mp4/codec_string.h"

#include <fmt/format.h>

#include "media/containers/ts/nal_unit.h"
#include "media/containers/ts/video_headers.h"

namespace fogrelay::containers {
namespace {

// `reader` is at the start of profile_tier_level.
std::string format_hevc_codec(BitReader& reader) {
  constexpr std::array<std::string_view, 4> profile_spaces = {"", "A", "B", "C"};
  const std::string_view profile_space = profile_spaces.at(reader.read_bits(2));
  const char tier = reader.read_flag() ? 'H' : 'L';
  const unsigned profile = reader.read_bits(5);
  unsigned compatibility_flags = 0;
  for (unsigned index = 0; index < 32; ++index) {
    compatibility_flags |= reader.read_bits(1) << index;
  }
  std::vector<unsigned> constraints(6);
  std::ranges::generate(constraints, [&reader] { return reader.read_bits(8); });
  while (constraints.size() > 1 && constraints.back() == 0) {
    constraints.pop_back();
  }
  return fmt::format("hvc1.{}{}.{:X}.{}{}.{:02X}", profile_space, profile, compatibility_flags,
                     tier, reader.read_bits(8), fmt::join(constraints, "."));
}

}  // namespace

std::string format_video_codec(Codec codec, ByteView parameter_sets) {
  const Bytes sps = remove_emulation_prevention(find_sps(codec, parameter_sets));
  BitReader reader(sps);
  if (codec == Codec::h264) {
    return fmt::format("avc1.{:06x}", reader.read_bits(32) & 0xffffff);
  }
  reader.read_bits(24);
  return format_hevc_codec(reader);
}

}  // namespace fogrelay::containers
