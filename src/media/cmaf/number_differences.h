// A reversible transform that makes a long playlist repetitive. Each number becomes its difference
// from the number at the same place in the last line of the same form. The size does not change.
#pragma once

#include <string>

namespace fogrelay::cmaf {

[[nodiscard]] std::string subtract_numbers(std::string_view text);
[[nodiscard]] std::string restore_numbers(std::string_view differences);

}  // namespace fogrelay::cmaf
