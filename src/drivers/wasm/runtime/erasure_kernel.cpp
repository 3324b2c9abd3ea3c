// ISA-L's matrix multiplication over GF(256), without SIMD instructions. One table lookup yields a
// source byte's products for eight targets. journal/old-browser-engines.md compares the kernels.
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace {

using PackedBytes = std::uint64_t;  // One byte for each target of a group, the first one lowest.
using ProductTable = std::array<PackedBytes, 256>;

constexpr int targets_per_group = sizeof(PackedBytes);
constexpr int sources_per_pass = 4;
constexpr int max_block_size = 2048;
// ISA-L stores a coefficient as its products with the 16 low and the 16 high nibbles.
constexpr int coefficient_size = 32;

// The next target's coefficient follows `coefficient` after `stride` bytes.
void fill_product_table(ProductTable& table, const unsigned char* coefficient, int stride,
                        int target_count) {
  std::array<PackedBytes, coefficient_size> nibbles{};
  for (int bit = 1; bit < 16; bit *= 2) {
    for (const int half : {0, 16}) {
      PackedBytes products = 0;
      for (int target = 0; target < target_count; ++target) {
        products |= PackedBytes{coefficient[(target * stride) + half + bit]} << (8 * target);
      }
      for (int low = 0; low < bit; ++low)
        nibbles[half + bit + low] = products ^ nibbles[half + low];
    }
  }
  for (int high = 0; high < 16; ++high) {
#pragma GCC unroll 16
    for (int low = 0; low < 16; ++low) table[(16 * high) + low] = nibbles[16 + high] ^ nibbles[low];
  }
}

// For at most targets_per_group targets, and max_block_size bytes from `offset`.
void encode_block(int offset, int size, int source_count, int target_count,
                  const unsigned char* tables, unsigned char** sources, unsigned char** targets) {
  // NOLINTBEGIN(*-member-init): only the written entries are read.
  std::array<PackedBytes, max_block_size> sums;
  std::array<ProductTable, sources_per_pass> products;
  // NOLINTEND(*-member-init)
  std::fill_n(sums.begin(), size, 0);
  for (int first_source = 0; first_source < source_count; first_source += sources_per_pass) {
    std::array<const unsigned char*, sources_per_pass> inputs{};
    for (int index = 0; index < sources_per_pass; ++index) {
      // The last pass is padded with sources whose products are zero.
      const int source = std::min(first_source + index, source_count - 1);
      inputs[index] = sources[source] + offset;
      fill_product_table(products[index], tables + std::ptrdiff_t{coefficient_size} * source,
                         coefficient_size * source_count,
                         first_source + index < source_count ? target_count : 0);
    }
#pragma GCC unroll 4
    for (int index = 0; index < size; ++index) {
      sums[index] ^= products[0][inputs[0][index]] ^ products[1][inputs[1][index]] ^
                     products[2][inputs[2][index]] ^ products[3][inputs[3][index]];
    }
  }
  for (int target = 0; target < target_count; ++target) {
    unsigned char* const output = targets[target] + offset;
#pragma GCC unroll 8
    for (int index = 0; index < size; ++index) {
      output[index] = static_cast<unsigned char>(sums[index] >> (8 * target));
    }
  }
}

}  // namespace

void ec_encode_data(int size, int source_count, int target_count, unsigned char* tables,
                    unsigned char** sources, unsigned char** targets) {
  for (int target = 0; target < target_count; target += targets_per_group) {
    for (int offset = 0; offset < size; offset += max_block_size) {
      encode_block(offset, std::min(size - offset, max_block_size), source_count,
                   std::min(target_count - target, targets_per_group),
                   tables + std::ptrdiff_t{coefficient_size} * source_count * target, sources,
                   targets + target);
    }
  }
}
