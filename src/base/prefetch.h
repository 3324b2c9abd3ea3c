// Loads an object into the processor's cache ahead of its use.
#pragma once

#include <cstddef>

namespace fogrelay::inline base {

inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  // GCC takes a function that only prefetches for pure, and deletes its calls.
  asm volatile("");
}

template <typename Object>
void prefetch_object(const Object& object) {
  constexpr std::size_t cache_line_size = 64;
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t offset = 0; offset < sizeof(object); offset += cache_line_size)
    prefetch_line(bytes + offset);
  prefetch_line(bytes + sizeof(object) - 1);
}

}  // namespace fogrelay::inline base
