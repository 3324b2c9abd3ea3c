#pragma once

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

#include "base/warning_log.h"

namespace fogrelay::posix {

// Raises the process's limit on open files, which is often 1,024, to the hard limit, and returns
// it.
inline std::size_t raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

// Returns `max_connection_count`, or with a warning the lower count that leaves descriptors for the
// admin port and the state files.
[[nodiscard]] inline std::size_t fit_connection_count(std::size_t max_connection_count) {
  constexpr std::size_t reserved_count = 512;
  const std::size_t descriptor_limit = raise_descriptor_limit();
  const std::size_t count = descriptor_limit - std::min(reserved_count, descriptor_limit / 2);
  if (count >= max_connection_count) return max_connection_count;
  log_warning(fmt::format(
      "the limit of {} open files allows {} of {} TCP connections; raise LimitNOFILE to {}",
      descriptor_limit, count, max_connection_count, max_connection_count + reserved_count));
  return count;
}

}  // namespace fogrelay::posix
