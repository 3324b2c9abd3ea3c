#include "base/invariant.h"

#include <fmt/format.h>

#include <atomic>
#include <bit>
#include <cstdio>
#include <cstdlib>

#include "base/warning_log.h"

namespace fogrelay::inline base {
namespace {

std::atomic<std::uint64_t> failure_count = 0;

}  // namespace

void report_invariant_failure(std::string_view invariant) {
  if (std::getenv(abort_on_invariant_variable) != nullptr) {
    fmt::print(stderr, "invariant violated: {}\n", invariant);
    std::abort();
  }
  // A violation may recur with every packet, so the log grows only with the count's logarithm.
  if (const std::uint64_t count = ++failure_count; std::has_single_bit(count)) {
    log_warning(fmt::format("invariant violated: {} (failure {})", invariant, count));
  }
}

std::uint64_t get_invariant_failure_count() { return failure_count; }

}  // namespace fogrelay::inline base
