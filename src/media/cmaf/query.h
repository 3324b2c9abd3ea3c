// The query of a request target, without decoding.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

namespace fogrelay::cmaf {

// The views reference the target.
struct QueryParameter {
  std::string_view text;  // "NAME=VALUE", or only the name.
  std::string_view name;
};

[[nodiscard]] inline std::vector<QueryParameter> split_query(std::string_view target) {
  std::vector<QueryParameter> parameters;
  for (std::string_view query = target.substr(std::min(target.find('?'), target.size()));
       query.size() > 1;) {
    const std::string_view text = query.substr(0, query.find('&', 1)).substr(1);
    query.remove_prefix(text.size() + 1);
    parameters.push_back({text, text.substr(0, text.find('='))});
  }
  return parameters;
}

}  // namespace fogrelay::cmaf
