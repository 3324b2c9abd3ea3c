#include "media/containers/h264/pcm_finder.h"

#include "media/containers/h264/cavlc_block.h"

namespace fogrelay::containers {
namespace {

constexpr std::size_t max_macroblock_count = 139'264;              // Of level 6.2.
constexpr std::array<unsigned, 3> first_intra_types = {5, 23, 0};  // mb_type, by slice type.
constexpr unsigned pcm_type = 25;

// Table 9-4: coded_block_pattern by codeNum, with and without subsampled chroma.
constexpr std::array<std::uint8_t, 48> intra_patterns = {
    47, 31, 15, 0,  23, 27, 29, 30, 7, 11, 13, 14, 39, 43, 45, 46, 16, 3,  5,  10, 12, 19, 21, 26,
    28, 35, 37, 42, 44, 1,  2,  4,  8, 17, 18, 20, 24, 6,  9,  22, 25, 32, 33, 34, 36, 40, 38, 41};
constexpr std::array<std::uint8_t, 48> inter_patterns = {
    0,  16, 1,  2,  4,  8,  32, 3,  5,  10, 12, 15, 47, 7,  11, 13, 14, 6,  9,  31, 35, 37, 42, 44,
    33, 34, 36, 40, 39, 43, 45, 46, 17, 18, 20, 24, 19, 21, 26, 28, 23, 27, 29, 30, 22, 25, 38, 41};
constexpr std::array<std::uint8_t, 16> intra_luma_patterns = {15, 0,  7, 11, 13, 14, 3, 5,
                                                              10, 12, 1, 2,  4,  8,  6, 9};
constexpr std::array<std::uint8_t, 16> inter_luma_patterns = {0,  1,  2, 4,  8,  3,  5, 10,
                                                              12, 15, 7, 11, 13, 14, 6, 9};

struct Partition {
  unsigned list_mask = 0;     // Bit n: it predicts from list n. Zero if it is direct or absent.
  unsigned vector_count = 1;  // For each list.
};
using Partitions = std::array<Partition, 4>;

// Table 7-14: the list masks of the two partitions, by (mb_type - 4) / 2.
constexpr std::array<std::pair<unsigned, unsigned>, 9> b_list_masks = {
    {{1, 1}, {2, 2}, {1, 2}, {2, 1}, {1, 3}, {2, 3}, {3, 1}, {3, 2}, {3, 3}}};
// Tables 7-17 and 7-18, by sub_mb_type.
constexpr std::array<Partition, 4> p_sub_partitions = {{{1, 1}, {1, 2}, {1, 2}, {1, 4}}};
constexpr std::array<Partition, 13> b_sub_partitions = {{{0, 1},
                                                         {1, 1},
                                                         {2, 1},
                                                         {3, 1},
                                                         {1, 2},
                                                         {1, 2},
                                                         {2, 2},
                                                         {2, 2},
                                                         {3, 2},
                                                         {3, 2},
                                                         {1, 4},
                                                         {2, 4},
                                                         {3, 4}}};

class SliceDataReader {
 public:
  SliceDataReader(ByteView slice, const SliceHeader& header)
      : format_(header.data_format), reader_(slice), stop_bit_index_(find_stop_bit(slice)) {
    reader_.skip_bits(header.end_bit_index);
  }

  std::vector<BitRange> read_slice() {
    while (has_more_data()) {
      const unsigned skipped_count = format_.slice_type == i_slice ? 0 : reader_.read_exp_golomb();
      if (skipped_count >= max_macroblock_count - macroblocks_.size() || !has_more_data()) break;
      macroblocks_.resize(macroblocks_.size() + skipped_count + 1);
      if (format_.has_macroblock_pairs) {
        Macroblock& top = macroblocks_[(macroblocks_.size() - 1) / 2 * 2];
        if (&top == &macroblocks_.back() || skipped_count > 0) top.is_field = reader_.read_flag();
        macroblocks_.back().is_field = top.is_field;
      }
      read_macroblock();
    }
    return std::move(padding_ranges_);
  }

 private:
  struct Macroblock {
    bool is_field = false;  // Only in a pair.
    std::array<std::array<std::uint8_t, 16>, 3>
        counts{};  // TotalCoeff by plane and 4 * row + column.
  };

  [[nodiscard]] bool has_more_data() const {
    return is_valid_ && reader_.get_bit_index() < stop_bit_index_;
  }
  [[nodiscard]] bool has_subsampled_chroma() const {
    return format_.chroma_array_type == 1 || format_.chroma_array_type == 2;
  }

  template <typename Value, std::size_t Size>
  Value read_table_entry(const std::array<Value, Size>& table) {
    const unsigned index = reader_.read_exp_golomb();
    is_valid_ &= index < Size;
    return is_valid_ ? table.at(index) : Value{};
  }

  void read_macroblock() {
    const unsigned type = reader_.read_exp_golomb();
    const unsigned first_intra_type = first_intra_types.at(format_.slice_type);
    if (type < first_intra_type) return read_inter_macroblock(type);
    if (type < first_intra_type + pcm_type) return read_intra_macroblock(type - first_intra_type);
    is_valid_ = type == first_intra_type + pcm_type;
    const BitRange padding{reader_.get_bit_index(), (reader_.get_bit_index() + 7) / 8 * 8};
    reader_.skip_bits(padding.end - padding.begin + format_.pcm_bit_count);
    if (is_valid_ && reader_.get_bit_index() <= stop_bit_index_) padding_ranges_.push_back(padding);
    for (auto& counts : macroblocks_.back().counts) counts.fill(16);
  }

  void read_intra_macroblock(unsigned type) {
    if (type == 0) {
      const int mode_count = format_.has_8x8_transform && reader_.read_flag() ? 4 : 16;
      for (int index = 0; index < mode_count; ++index)
        reader_.skip_bits(reader_.read_flag() ? 0 : 3);
    }
    if (has_subsampled_chroma()) reader_.read_exp_golomb();  // intra_chroma_pred_mode
    if (type > 0)
      return read_residual(((type - 1) / 4 % 3 * 16) + (type > 12 ? 15 : 0), /*has_dc_block=*/true);
    read_residual(has_subsampled_chroma() ? read_table_entry(intra_patterns)
                                          : read_table_entry(intra_luma_patterns),
                  /*has_dc_block=*/false);
  }

  Partitions read_partitions(unsigned type) {
    const bool is_b_slice = format_.slice_type == b_slice;
    if (!is_b_slice && type < 3) return {{{1}, {type > 0 ? 1U : 0U}}};
    if (is_b_slice && type < 4) return {{{type}}};
    if (is_b_slice && type < 22) {
      const auto [first_mask, second_mask] = b_list_masks.at((type - 4) / 2);
      return {{{first_mask}, {second_mask}}};
    }
    Partitions partitions;
    for (Partition& partition : partitions) {
      partition =
          is_b_slice ? read_table_entry(b_sub_partitions) : read_table_entry(p_sub_partitions);
      if (partition.list_mask == 0 && !format_.infers_direct_8x8) partition.vector_count = 4;
    }
    return partitions;
  }

  void read_inter_macroblock(unsigned type) {
    const Partitions partitions = read_partitions(type);
    const bool has_reference_indices = format_.slice_type == b_slice || type != 4;  // P_8x8ref0
    bool allows_8x8_transform =
        format_.slice_type != b_slice || type != 0 || format_.infers_direct_8x8;
    unsigned vector_count = 0;
    for (const unsigned list_index : {0, 1}) {
      const unsigned list_size =
          format_.list_sizes.at(list_index) * (macroblocks_.back().is_field ? 2 : 1);
      for (const Partition& partition : partitions) {
        allows_8x8_transform &= partition.vector_count == 1;
        if ((partition.list_mask & (1U << list_index)) == 0) continue;
        vector_count += partition.vector_count;
        if (has_reference_indices && list_size == 2) reader_.read_flag();
        if (has_reference_indices && list_size > 2) reader_.read_exp_golomb();
      }
    }
    reader_.skip_exp_golombs(2 * vector_count);
    const unsigned pattern = has_subsampled_chroma() ? read_table_entry(inter_patterns)
                                                     : read_table_entry(inter_luma_patterns);
    if (pattern % 16 != 0 && format_.has_8x8_transform && allows_8x8_transform) reader_.read_flag();
    read_residual(pattern, /*has_dc_block=*/false);
  }

  void read_residual(unsigned pattern, bool has_dc_block) {
    if (pattern == 0 && !has_dc_block) return;
    reader_.read_exp_golomb();  // mb_qp_delta
    for (unsigned plane = 0; plane < (format_.chroma_array_type == 3 ? 3U : 1U); ++plane) {
      if (has_dc_block) read_block(16, predict_count(plane, 0, 0));
      for (unsigned index = 0; index < 16; ++index) {
        if ((pattern & (1U << (index / 4))) == 0) continue;
        read_4x4_block(plane, (index / 8 * 2) + (index / 2 % 2), (index / 4 % 2 * 2) + (index % 2),
                       has_dc_block ? 15 : 16);
      }
    }
    if (!has_subsampled_chroma() || pattern < 16) return;
    const unsigned block_count = 4 * format_.chroma_array_type;
    for (int index = 0; index < 2; ++index) read_block(block_count, 0);
    if (pattern < 32) return;
    for (const unsigned plane : {1, 2}) {
      for (unsigned index = 0; index < block_count; ++index)
        read_4x4_block(plane, index / 2, index % 2, 15);
    }
  }

  std::uint8_t read_block(unsigned max_count, unsigned predicted_count) {
    const std::optional<unsigned> count = skip_cavlc_block(reader_, max_count, predicted_count);
    is_valid_ &= count.has_value();
    return static_cast<std::uint8_t>(count.value_or(0));
  }

  void read_4x4_block(unsigned plane, unsigned row, unsigned column, unsigned max_count) {
    macroblocks_.back().counts.at(plane).at((4 * row) + column) =
        read_block(max_count, predict_count(plane, row, column));
  }

  // Section 9.2.1.
  [[nodiscard]] unsigned predict_count(unsigned plane, unsigned row, unsigned column) const {
    const bool is_subsampled = plane > 0 && has_subsampled_chroma();
    const unsigned row_count = is_subsampled ? 2 * format_.chroma_array_type : 4;
    const unsigned column_count = is_subsampled ? 2 : 4;
    const auto [left, left_row] =
        column > 0 ? std::pair{&macroblocks_.back(), row} : find_left_neighbor(row, row_count);
    const Macroblock* upper = row > 0 ? &macroblocks_.back() : find_upper_neighbor();
    unsigned sum = 0;
    if (left != nullptr)
      sum += left->counts.at(plane).at((4 * left_row) + ((column - 1) % column_count));
    if (upper != nullptr) sum += upper->counts.at(plane).at((4 * ((row - 1) % row_count)) + column);
    return left != nullptr && upper != nullptr ? (sum + 1) / 2 : sum;
  }

  // These two follow section 6.4.12, and return nullptr outside the slice. This one also returns
  // the row of blocks that adjoins `row`.
  [[nodiscard]] std::pair<const Macroblock*, unsigned> find_left_neighbor(
      unsigned row, unsigned row_count) const {
    const std::size_t step = format_.has_macroblock_pairs ? 2 : 1;
    const std::size_t index = macroblocks_.size() - 1;
    if (index < step || (format_.first_macroblock + (index / step)) % format_.column_count == 0)
      return {};
    const unsigned bottom_offset = index % step;
    const Macroblock* top = &macroblocks_[index - bottom_offset - step];
    if (top->is_field == macroblocks_.back().is_field) return {top + bottom_offset, row};
    if (top->is_field) return {top, (row + (bottom_offset * row_count)) / 2};
    return {top + (2 * row / row_count), 2 * row % row_count};
  }

  [[nodiscard]] const Macroblock* find_upper_neighbor() const {
    const std::size_t step = format_.has_macroblock_pairs ? 2 : 1;
    const std::size_t index = macroblocks_.size() - 1;
    const bool is_bottom = index % step == 1;
    const bool is_field = macroblocks_.back().is_field;
    if (is_bottom && !is_field) return &macroblocks_[index - 1];
    if (index / step < format_.column_count) return nullptr;
    const Macroblock* top = &macroblocks_[((index / step) - format_.column_count) * step];
    return is_field && !is_bottom && top->is_field ? top : top + step - 1;
  }

  const SliceDataFormat& format_;
  BitReader reader_;
  std::size_t stop_bit_index_;
  std::vector<Macroblock> macroblocks_;  // From the first of the slice to the current one.
  std::vector<BitRange> padding_ranges_;
  bool is_valid_ = true;
};

}  // namespace

std::vector<BitRange> find_pcm_padding(ByteView slice, const SliceHeader& header) {
  return SliceDataReader(slice, header).read_slice();
}

}  // namespace fogrelay::containers
