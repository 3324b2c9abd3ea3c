// Parses JSON from a peer or a file, with a limit on nesting.
#pragma once

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace fogrelay::inline control {

// Throws std::invalid_argument or nlohmann::json::exception.
inline nlohmann::json parse_json(std::string_view text) {
  return nlohmann::json::parse(text, [](int depth, auto /*event*/, auto& /*value*/) {
    if (depth > 8) throw std::invalid_argument("JSON is nested deeper than 8 levels");
    return true;
  });
}

}  // namespace fogrelay::inline control
