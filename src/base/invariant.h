// Assertions of the invariants from which the promises follow.
#pragma once

#include <cstdint>
#include <string_view>

namespace fogrelay::inline base {

// A violation aborts the process if this environment variable is set, as it is in tests and in
// `fogrelay bench`. Otherwise it is logged and counted, and the match goes on.
inline constexpr const char* abort_on_invariant_variable = "FOGRELAY_ABORT_ON_INVARIANT";

void report_invariant_failure(std::string_view invariant);
// Over all threads of the process.
[[nodiscard]] std::uint64_t get_invariant_failure_count();

// `invariant` states what must be true. No input from another node may be able to violate it.
inline void check_invariant(bool is_satisfied, std::string_view invariant) {
  if (!is_satisfied) [[unlikely]] {
    report_invariant_failure(invariant);
  }
}

}  // namespace fogrelay::inline base
