// Reads the format and the order count of H.264 and HEVC pictures.
#pragma once

#include "media/containers/h264/slice_header.h"
#include "media/containers/ts/frame_parser.h"

namespace fogrelay::remux {

class PictureReader {
 public:
  explicit PictureReader(containers::Codec codec) : format_{.codec = codec} {}

  // Call it for each access unit, in decoding order. A picture whose header is unreadable gets the
  // format and the order count of its predecessor.
  [[nodiscard]] containers::ParsedFrame read_picture(ByteView access_unit);

 private:
  struct PictureHeader {
    containers::PictureLayout layout;
    unsigned order_count_bit_count = 0;  // 0 if the order count follows the decoding order.
    unsigned order_count_low_bits = 0;
    bool is_idr = false;
    bool is_order_reference = false;  // The next order count is relative to this one.
    bool is_field = false;
  };
  struct HevcPps {
    std::uint8_t sps_id = 0;
    bool has_output_flag = false;
    unsigned extra_bit_count = 0;
  };

  void add_hevc_parameter_set(ByteView unit);
  [[nodiscard]] std::optional<PictureHeader> parse_h264_slice(ByteView unit) const;
  [[nodiscard]] std::optional<PictureHeader> parse_hevc_slice(ByteView unit) const;
  void update_order_count(const PictureHeader& header);

  containers::VideoFormat format_;
  containers::SliceHeaderParser h264_parser_;
  std::map<std::uint8_t, PictureHeader> hevc_sps_by_id_;
  std::map<std::uint8_t, HevcPps> hevc_pps_by_id_;
  // Both wrap around.
  unsigned order_count_ = 0;
  unsigned reference_order_count_ = 0;
};

}  // namespace fogrelay::remux
