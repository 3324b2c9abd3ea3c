// Reads the NAL units that precede the first slice of an H.264 or HEVC access unit.
#pragma once

#include <map>

#include "media/ts/program_tracker.h"

namespace fogrelay {

struct AccessUnitStart {
  bool has_slice = false;  // If false, the other members can change with further bytes.
  bool is_keyframe = false;
  bool is_open_gop = false;  // H.264: the keyframe is an intra picture, but not an IDR picture.
  bool is_intra_refresh = false;         // H.264: the keyframe is a predicted picture.
  std::vector<ByteView> parameter_sets;  // NAL units without start codes.
};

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
  [[nodiscard]] Codec get_codec() const { return codec_; }
  [[nodiscard]] Bytes to_annex_b() const;  // In decoding order.

 private:
  using TypeAndId = std::pair<unsigned, unsigned>;
  Codec codec_;
  std::map<TypeAndId, Bytes> parameter_sets_;
};

}  // namespace fogrelay
