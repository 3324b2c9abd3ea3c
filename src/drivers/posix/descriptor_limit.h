#pragma once

#include <sys/resource.h>

#include <cstddef>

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

}  // namespace fogrelay::posix
