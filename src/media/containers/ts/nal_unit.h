// The NAL units of H.264 and HEVC, and their bit fields.
#pragma once

#include "base/bytes.h"

namespace fogrelay::containers {

inline constexpr std::string_view nal_start_code{"\0\0\1", 3};

// NAL unit types.
inline constexpr unsigned h264_slice = 1;
inline constexpr unsigned h264_idr_slice = 5;
inline constexpr unsigned h264_sei = 6;
inline constexpr unsigned h264_sps = 7;
inline constexpr unsigned h264_pps = 8;

// Removes the first NAL unit from `bytes`, which is in Annex B format, and returns it without its
// start code. The result is empty if there is none.
[[nodiscard]] ByteView take_nal_unit(ByteView& bytes);
// Appends a start code and `unit`.
void append_nal_unit(Bytes& output, ByteView unit);

[[nodiscard]] Bytes remove_emulation_prevention(ByteView bytes);
[[nodiscard]] Bytes add_emulation_prevention(ByteView bytes);
// Returns the index of the last bit that is set, or 0 if there is none.
[[nodiscard]] std::size_t find_stop_bit(ByteView bytes);

// Reads zeros past the end.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  bool read_flag() {
    const std::size_t index = bit_index_++;
    return index / 8 < bytes_.size() && ((bytes_[index / 8] >> (7 - index % 8)) & 1) != 0;
  }
  unsigned read_bits(unsigned bit_count) {
    unsigned value = 0;
    for (; bit_count > 0; --bit_count) {
      value = (value << 1) | (read_flag() ? 1 : 0);
    }
    return value;
  }
  unsigned read_exp_golomb() {
    unsigned zero_count = 0;
    while (zero_count < 31 && !read_flag()) {
      ++zero_count;
    }
    return (1U << zero_count) - 1 + read_bits(zero_count);
  }
  void skip_bits(std::size_t bit_count) { bit_index_ += bit_count; }
  void skip_exp_golombs(unsigned count) {
    for (; count > 0 && !is_past_end(); --count) {
      read_exp_golomb();
    }
  }
  [[nodiscard]] std::size_t get_bit_index() const { return bit_index_; }
  [[nodiscard]] bool is_past_end() const { return bit_index_ > 8 * bytes_.size(); }

 private:
  ByteView bytes_;
  std::size_t bit_index_ = 0;
};

}  // namespace fogrelay::containers
