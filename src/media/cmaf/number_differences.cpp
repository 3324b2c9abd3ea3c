#include "media/cmaf/number_differences.h"

#include <algorithm>
#include <unordered_map>

namespace fogrelay::cmaf {
namespace {

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// Adds `sign` times each number of the earlier line, modulo its power of ten.
std::string combine_lines(std::string_view input, int sign) {
  std::string output{input};
  // The original text of the earlier lines is the input of a subtraction, and the output of a sum.
  const std::string_view original = sign < 0 ? input : std::string_view{output};
  std::unordered_map<std::string, std::size_t> offsets_by_form;
  std::string form;
  for (std::size_t start = 0, end = 0; start < input.size(); start = end + 1) {
    end = std::min(input.find('\n', start), input.size());
    form = input.substr(start, end - start);
    std::ranges::replace_if(form, is_digit, '0');
    const auto [entry, is_new] = offsets_by_form.try_emplace(form, start);
    int carry = 0;
    for (std::size_t index = is_new ? 0 : form.size(); index-- > 0;) {
      if (form[index] != '0') {
        carry = 0;
        continue;
      }
      const int sum =
          (input[start + index] - '0') + (sign * (original[entry->second + index] - '0')) + carry;
      carry = sum < 0 ? -1 : sum / 10;
      output[start + index] = static_cast<char>('0' + sum - (10 * carry));
    }
    entry->second = start;
  }
  return output;
}

}  // namespace

std::string subtract_numbers(std::string_view text) { return combine_lines(text, -1); }

std::string restore_numbers(std::string_view differences) { return combine_lines(differences, 1); }

}  // namespace fogrelay::cmaf
