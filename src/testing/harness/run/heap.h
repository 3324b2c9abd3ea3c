// Prepares the calling thread's malloc arena for thousands of nodes. See journal/swarm-speed.md.
#pragma once

#include <cstddef>

namespace fogrelay::harness {

// Grows the arena by `size` bytes that use transparent huge pages and are never trimmed. Only the
// first `resident_size` bytes take memory before they are used.
void reserve_heap(std::size_t size, std::size_t resident_size = 0);

}  // namespace fogrelay::harness
