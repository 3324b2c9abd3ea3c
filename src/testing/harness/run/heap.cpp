#include "testing/harness/run/heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <memory>
#include <vector>

namespace fogrelay::harness {

void reserve_heap(std::size_t size, std::size_t resident_size) {
  constexpr std::size_t block_size = (16 << 20) - (64 << 10);  // Four fill one of glibc's heaps.
  mallopt(M_TOP_PAD, 64 << 20);
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  std::vector<std::unique_ptr<std::uint8_t[]>> blocks;
  for (std::size_t offset = 0; offset < size; offset += block_size) {
    std::uint8_t* block =
        blocks.emplace_back(std::make_unique_for_overwrite<std::uint8_t[]>(block_size)).get();
    const std::size_t page_offset = reinterpret_cast<std::uintptr_t>(block) % getpagesize();
    madvise(block - page_offset, page_offset + block_size, MADV_HUGEPAGE);
    if (offset < resident_size)
      madvise(block - page_offset, page_offset + block_size, MADV_POPULATE_WRITE);
  }
}

}  // namespace fogrelay::harness
