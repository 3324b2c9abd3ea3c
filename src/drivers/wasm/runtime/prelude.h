// Precedes each C++ file of the WebAssembly build and of the portable library, so that source for
// libstdc++ on 64-bit Linux also compiles with libc++ 19, and where size_t is not uint64_t.
#pragma once

#include <version>

// Makes these iterators pointers.
#undef _LIBCPP_ABI_USE_WRAP_ITER_IN_STD_ARRAY
#undef _LIBCPP_ABI_USE_WRAP_ITER_IN_STD_STRING_VIEW

// This file is precompiled. libstdc++ also includes several of these indirectly.
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <bitset>
#include <charconv>
#include <chrono>
#include <cmath>
#include <cstdlib>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <numeric>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <variant>
#include <vector>

namespace std {

// With libstdc++ on 64-bit Linux, size_t is uint64_t, and the count of a duration is int64_t.
template <typename First, typename Second, typename... Types>
concept BothTypes = (is_same_v<Types, First> || ...) && (is_same_v<Types, Second> || ...);
template <typename... Types>
concept MixedTypes = BothTypes<size_t, uint64_t, Types...> || BothTypes<long, long long, Types...>;

constexpr auto min(auto left, auto right) requires MixedTypes<decltype(left), decltype(right)> {
  return left < right ? left : right;
}
constexpr auto max(auto left, auto right) requires MixedTypes<decltype(left), decltype(right)> {
  return left < right ? right : left;
}

#if defined(_LIBCPP_VERSION) && _LIBCPP_VERSION < 200000
inline from_chars_result from_chars(const char* first, const char* last, double& value) {
  const string text(first, last);
  char* end = nullptr;
  value = strtod(text.c_str(), &end);
  return {first + (end - text.c_str()), end == text.c_str() ? errc::invalid_argument : errc{}};
}
#endif

}  // namespace std
