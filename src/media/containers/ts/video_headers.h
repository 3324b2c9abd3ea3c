// Reads the NAL units that precede the first slice of an H.264 or HEVC access unit.
#pragma once

#include <bitset>
#include <map>

#include "media/containers/ts/program_tracker.h"

namespace fogrelay::containers {

class BitReader;

inline constexpr unsigned hevc_sps = 33;

// The first caption service of each CEA-608 field and of CEA-708, with their names in HLS.
inline constexpr std::array<std::string_view, 3> caption_service_names = {"CC1", "CC3", "SERVICE1"};
using CaptionServices = std::bitset<caption_service_names.size()>;

struct AccessUnitStart {
  bool has_slice = false;  // If false, the other members can change with further bytes.
  bool is_keyframe = false;
  bool is_intra = false;     // H.264: the first slice is an I-slice.
  bool is_open_gop = false;  // The keyframe is a non-IDR intra picture, or in HEVC a CRA picture.
  bool is_intra_refresh = false;         // H.264: the keyframe is a predicted picture.
  std::vector<ByteView> parameter_sets;  // NAL units without start codes.
  ByteView first_slice;
  std::size_t delimiter_size = 0;  // Up to the end of an initial access unit delimiter.
  Bytes caption_data;              // The 3-byte entries of cc_data (ATSC A/53).
};

// Returns the entries of the cc_data (ATSC A/53) that follows `prefix` at the start of `user_data`.
[[nodiscard]] ByteView get_caption_data(ByteView user_data, std::string_view prefix);
[[nodiscard]] CaptionServices find_caption_services(ByteView caption_data);
[[nodiscard]] unsigned get_nal_type(Codec codec, ByteView unit);
// Returns the first SPS of `parameter_sets`, which is in Annex B format, or no bytes.
[[nodiscard]] ByteView find_sps(Codec codec, ByteView parameter_sets);
// True if the video PES packet of `preamble` starts with an H.264 SPS or an HEVC VPS.
[[nodiscard]] bool has_parameter_sets(ByteView preamble);
// `reader` is at the NAL unit header of an SPS.
[[nodiscard]] unsigned read_hevc_sps_id(BitReader& reader);

// `bytes` is a prefix of an access unit in Annex B format, and `codec` is h264 or hevc. The result
// references `bytes`.
[[nodiscard]] AccessUnitStart parse_access_unit_start(Codec codec, ByteView bytes);

// The latest VPS, SPS and PPS of each identifier.
class ParameterSetStore {
 public:
  explicit ParameterSetStore(Codec codec = Codec::h264) : codec_(codec) {}

  void add_parameter_sets(const std::vector<ByteView>& parameter_sets);
  // True if it holds each type of parameter set that a decoder needs.
  [[nodiscard]] bool is_complete() const;
  [[nodiscard]] std::size_t get_count() const { return parameter_sets_.size(); }
  [[nodiscard]] Bytes to_annex_b() const;  // In decoding order.

 private:
  using TypeAndId = std::pair<unsigned, unsigned>;
  Codec codec_;
  std::map<TypeAndId, Bytes> parameter_sets_;
};

}  // namespace fogrelay::containers
