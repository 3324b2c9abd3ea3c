#include "media/containers/h264/cavlc_block.h"

#include <algorithm>
#include <array>
#include <vector>

namespace fogrelay::containers {
namespace {

constexpr unsigned invalid_value = 255;  // Exceeds the limit of every syntax element.
constexpr unsigned max_code_length = 16;
constexpr unsigned max_level_prefix = 28;

class CodeTable {
 public:
  // `text` lists the codes of the values from 0, with "-" for a value that has none.
  explicit CodeTable(std::string_view text) : codes_{1} {
    for (const char character : text) {
      if (character == ' ') {
        codes_.push_back(1);
      } else if (character != '-') {
        codes_.back() = (2 * codes_.back()) + (character == '1' ? 1 : 0);
      }
    }
  }

  [[nodiscard]] unsigned read_value(BitReader& reader) const {
    for (unsigned code = 1; code < 1U << max_code_length;) {
      code = (2 * code) + reader.read_bits(1);
      const auto match = std::ranges::find(codes_, code);
      if (match != codes_.end()) return static_cast<unsigned>(match - codes_.begin());
    }
    return invalid_value;
  }

 private:
  std::vector<unsigned> codes_;  // Each has a leading 1, which marks its length.
};

// Table 9-5, for nC from 0, from 2, from 4, -1 and -2. A value is 4 * TotalCoeff + TrailingOnes.
const CodeTable& get_token_table(std::size_t index) {
  static const std::array tables{
      CodeTable{
          "1 - - - 000101 01 - - 00000111 000100 001 - 000000111 00000110 0000101 00011 "
          "0000000111 000000110 00000101 000011 00000000111 0000000110 000000101 0000100 "
          "0000000001111 00000000110 0000000101 00000100 0000000001011 0000000001110 "
          "00000000101 000000100 0000000001000 0000000001010 0000000001101 0000000100 "
          "00000000001111 00000000001110 0000000001001 00000000100 00000000001011 "
          "00000000001010 00000000001101 0000000001100 000000000001111 000000000001110 "
          "00000000001001 00000000001100 000000000001011 000000000001010 000000000001101 "
          "00000000001000 0000000000001111 000000000000001 000000000001001 000000000001100 "
          "0000000000001011 0000000000001110 0000000000001101 000000000001000 0000000000000111 "
          "0000000000001010 0000000000001001 0000000000001100 0000000000000100 0000000000000110 "
          "0000000000000101 0000000000001000"},
      CodeTable{
          "11 - - - 001011 10 - - 000111 00111 011 - 0000111 001010 001001 0101 00000111 000110 "
          "000101 0100 00000100 0000110 0000101 00110 000000111 00000110 00000101 001000 "
          "00000001111 000000110 000000101 000100 00000001011 00000001110 00000001101 0000100 "
          "000000001111 00000001010 00000001001 000000100 000000001011 000000001110 "
          "000000001101 00000001100 000000001000 000000001010 000000001001 00000001000 "
          "0000000001111 0000000001110 0000000001101 000000001100 0000000001011 0000000001010 "
          "0000000001001 0000000001100 0000000000111 00000000001011 0000000000110 0000000001000 "
          "00000000001001 00000000001000 00000000001010 0000000000001 00000000000111 "
          "00000000000110 00000000000101 00000000000100"},
      CodeTable{
          "1111 - - - 001111 1110 - - 001011 01111 1101 - 001000 01100 01110 1100 0001111 01010 "
          "01011 1011 0001011 01000 01001 1010 0001001 001110 001101 1001 0001000 001010 001001 "
          "1000 00001111 0001110 0001101 01101 00001011 00001110 0001010 001100 000001111 "
          "00001010 00001101 0001100 000001011 000001110 00001001 00001100 000001000 000001010 "
          "000001101 00001000 0000001101 000000111 000001001 000001100 0000001001 0000001100 "
          "0000001011 0000001010 0000000101 0000001000 0000000111 0000000110 0000000001 "
          "0000000100 0000000011 0000000010"},
      CodeTable{"01 - - - 000111 1 - - 000100 000110 001 - 000011 0000011 0000010 000101 000010 "
                "00000011 00000010 0000000"},
      CodeTable{"1 - - - 0001111 01 - - 0001110 0001101 001 - 000000111 0001100 0001011 00001 "
                "000000110 000000101 0001010 000001 0000000111 0000000110 000000100 0001001 "
                "00000000111 00000000110 0000000101 0001000 000000000111 000000000110 00000000101 "
                "0000000100 0000000000111 000000000101 000000000100 00000000100"}};
  return tables.at(index);
}

// Tables 9-7 to 9-9, by TotalCoeff: 3 for 2x2 chroma DC, 7 for 2x4 chroma DC, and 15 for 4x4.
const CodeTable& get_total_zeros_table(std::size_t index) {
  static const std::array tables{
      CodeTable{"1 01 001 000"},
      CodeTable{"1 01 00"},
      CodeTable{"1 0"},
      CodeTable{"1 010 011 0010 0011 0001 00001 00000"},
      CodeTable{"000 01 001 100 101 110 111"},
      CodeTable{"000 001 01 10 110 111"},
      CodeTable{"110 00 01 10 111"},
      CodeTable{"00 01 10 11"},
      CodeTable{"00 01 1"},
      CodeTable{"0 1"},
      CodeTable{"1 011 010 0011 0010 00011 00010 000011 000010 0000011 0000010 00000011 00000010 "
                "000000011 000000010 000000001"},
      CodeTable{"111 110 101 100 011 0101 0100 0011 0010 00011 00010 000011 000010 000001 000000"},
      CodeTable{"0101 111 110 101 0100 0011 100 011 0010 00011 00010 000001 00001 000000"},
      CodeTable{"00011 111 0101 0100 110 101 100 0011 011 0010 00010 00001 00000"},
      CodeTable{"0101 0100 0011 111 110 101 100 011 0010 00001 0001 00000"},
      CodeTable{"000001 00001 111 110 101 100 011 010 0001 001 000000"},
      CodeTable{"000001 00001 101 100 011 11 010 0001 001 000000"},
      CodeTable{"000001 0001 00001 011 11 10 010 001 000000"},
      CodeTable{"000001 000000 0001 11 10 001 01 00001"},
      CodeTable{"00001 00000 001 11 10 01 0001"},
      CodeTable{"0000 0001 001 010 1 011"},
      CodeTable{"0000 0001 01 1 001"},
      CodeTable{"000 001 1 01"},
      CodeTable{"00 01 1"},
      CodeTable{"0 1"}};
  return tables.at(index);
}

// Table 9-10, by zerosLeft - 1.
const CodeTable& get_run_table(std::size_t index) {
  static const std::array tables{
      CodeTable{"1 0"},
      CodeTable{"1 01 00"},
      CodeTable{"11 10 01 00"},
      CodeTable{"11 10 01 001 000"},
      CodeTable{"11 10 011 010 001 000"},
      CodeTable{"11 000 001 011 010 101 100"},
      CodeTable{
          "111 110 101 100 011 010 001 0001 00001 000001 0000001 00000001 000000001 0000000001 "
          "00000000001"}};
  return tables.at(index);
}

unsigned read_token(BitReader& reader, unsigned max_count, unsigned predicted_count) {
  if (max_count <= 8) return get_token_table(max_count == 4 ? 3 : 4).read_value(reader);
  if (predicted_count < 8)
    return get_token_table(std::min(predicted_count / 2, 2U)).read_value(reader);
  const unsigned code = reader.read_bits(6);
  return code == 3 ? 0 : code + 4;
}

void skip_levels(BitReader& reader, unsigned count, unsigned trailing_one_count) {
  reader.read_bits(trailing_one_count);
  unsigned suffix_length = count > 10 && trailing_one_count < 3 ? 1 : 0;
  for (unsigned index = trailing_one_count; index < count; ++index) {
    unsigned prefix = 0;
    while (prefix < max_level_prefix && !reader.read_flag()) ++prefix;
    const unsigned short_length = prefix == 14 && suffix_length == 0 ? 4 : suffix_length;
    // From a prefix of 15, this is not levelCode, but both exceed the threshold below.
    unsigned code =
        (prefix << suffix_length) + reader.read_bits(prefix >= 15 ? prefix - 3 : short_length);
    if (index == trailing_one_count && trailing_one_count < 3) code += 2;
    suffix_length = std::max(suffix_length, 1U);
    if (code >= 3U << suffix_length && suffix_length < 6) ++suffix_length;
  }
}

}  // namespace

std::optional<unsigned> skip_cavlc_block(BitReader& reader, unsigned max_count,
                                         unsigned predicted_count) {
  const unsigned token = read_token(reader, max_count, predicted_count);
  const unsigned count = token / 4;
  if (count > max_count) return std::nullopt;
  skip_levels(reader, count, token % 4);
  if (count == 0 || count == max_count) return count;
  const unsigned first_table_index = (max_count > 4 ? 3 : 0) + (max_count > 8 ? 7 : 0);
  unsigned zero_count = get_total_zeros_table(first_table_index + count - 1).read_value(reader);
  if (count + zero_count > max_count) return std::nullopt;
  for (unsigned index = 1; index < count && zero_count > 0; ++index) {
    const unsigned run_length = get_run_table(std::min(zero_count, 7U) - 1).read_value(reader);
    if (run_length > zero_count) return std::nullopt;
    zero_count -= run_length;
  }
  return count;
}

}  // namespace fogrelay::containers
