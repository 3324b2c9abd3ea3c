// Writes bit fields, most significant bit first.
#pragma once

#include <bit>
#include <initializer_list>

#include "base/bytes.h"

namespace fogrelay::containers {

struct BitRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

class BitWriter {
 public:
  void write_flag(bool flag) {
    if (is_aligned()) bytes_.push_back(0);
    bytes_.back() |= (flag ? 0x80 : 0) >> (bit_count_++ % 8);
  }
  void write_bits(std::uint64_t value, unsigned bit_count) {
    while (bit_count-- > 0) write_flag(((value >> bit_count) & 1) != 0);
  }
  void write_zeros(unsigned bit_count) {
    while (bit_count-- > 0) write_flag(false);
  }
  void write_exp_golombs(std::initializer_list<unsigned> values) {
    for (const std::uint64_t value : values) {
      const auto bit_count = static_cast<unsigned>(std::bit_width(value + 1));
      write_zeros(bit_count - 1);
      write_bits(value + 1, bit_count);
    }
  }
  void copy_bits(ByteView source, BitRange range) {
    for (std::size_t index = range.begin; index < range.end; ++index) {
      write_flag(((source[index / 8] << (index % 8)) & 0x80) != 0);
    }
  }
  [[nodiscard]] bool is_aligned() const { return bit_count_ % 8 == 0; }
  // Zeros fill the last byte. Nothing may be written afterwards.
  [[nodiscard]] Bytes take_bytes() { return std::move(bytes_); }

 private:
  Bytes bytes_;
  std::size_t bit_count_ = 0;
};

}  // namespace fogrelay::containers
