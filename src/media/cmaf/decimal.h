// Numbers in manifests and HTTP headers.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace fogrelay::cmaf {

// Returns nullopt unless all of `text` is a decimal number below 2^62, so two of them can be added.
[[nodiscard]] inline std::optional<std::uint64_t> parse_decimal(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size() || value >> 62 != 0)
    return std::nullopt;
  return value;
}

}  // namespace fogrelay::cmaf
