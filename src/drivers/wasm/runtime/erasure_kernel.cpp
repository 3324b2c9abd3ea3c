// ISA-L's matrix multiplication over GF(256), with WebAssembly's SIMD instructions. In the portable
// library, SIMDe translates them to SSSE3 or NEON.
#include <isa-l/erasure_code.h>
#include <wasm_simd128.h>

// Each coefficient in `tables` is its products with the 16 low and the 16 high nibbles.
void ec_encode_data(int size, int source_count, int target_count, unsigned char* tables,
                    unsigned char** sources, unsigned char** targets) {
  constexpr int vector_size = sizeof(v128_t);
  if (size < vector_size) {
    return ec_encode_data_base(size, source_count, target_count, tables, sources, targets);
  }
  for (int target = 0; target < target_count; ++target) {
    for (int end = vector_size; end < size + vector_size; end += vector_size) {
      const int offset = std::min(end, size) - vector_size;  // The last two vectors may overlap.
      const unsigned char* table = tables + 2 * vector_size * source_count * target;
      v128_t sum{};
      for (int source = 0; source < source_count; ++source, table += 2 * vector_size) {
        const v128_t bytes = wasm_v128_load(sources[source] + offset);
        sum ^= wasm_i8x16_swizzle(wasm_v128_load(table), bytes & wasm_i8x16_splat(0x0f)) ^
               wasm_i8x16_swizzle(wasm_v128_load(table + vector_size), wasm_u8x16_shr(bytes, 4));
      }
      wasm_v128_store(targets[target] + offset, sum);
    }
  }
}
