// Loads an object into the processor's cache ahead of its use.
#pragma once

#include <cstddef>

namespace fogrelay::inline base {

template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object& object) {
  constexpr std::size_t cache_line_size = 64;
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t offset = 0; offset < sizeof(object); offset += cache_line_size)
    __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + sizeof(object) - 1);
}

}  // namespace fogrelay::inline base
