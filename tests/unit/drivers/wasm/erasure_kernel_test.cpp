#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <random>

#include "base/bytes.h"

// Only the WebAssembly module and the portable library link this file.
#define ec_encode_data encode_with_packed_tables    // NOLINT(readability-identifier-naming)
#include "drivers/wasm/runtime/erasure_kernel.cpp"  // NOLINT(bugprone-suspicious-include)

namespace fogrelay {
namespace {

std::vector<std::uint8_t*> split_rows(Bytes& bytes, std::size_t row_size) {
  std::vector<std::uint8_t*> rows;
  for (std::size_t offset = 0; offset < bytes.size(); offset += row_size)
    rows.push_back(&bytes[offset]);
  return rows;
}

TEST(ErasureKernelTest, EqualsTheReferenceOfIsalForRandomShapes) {
  std::mt19937 generator{1};
  const auto generate_bytes = [&](std::size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, std::ref(generator));
    return bytes;
  };
  for (int iteration = 0; iteration < 60; ++iteration) {
    const int size = std::uniform_int_distribution{1, iteration % 2 == 0 ? 16 : 5000}(generator);
    const int source_count = std::uniform_int_distribution{1, 20}(generator);
    const int target_count = std::uniform_int_distribution{1, 20}(generator);
    Bytes matrix = generate_bytes(static_cast<std::size_t>(source_count) * target_count);
    Bytes tables(32 * matrix.size());
    ec_init_tables(source_count, target_count, matrix.data(), tables.data());
    Bytes sources = generate_bytes(static_cast<std::size_t>(size) * source_count);
    Bytes actual = generate_bytes(static_cast<std::size_t>(size) * target_count);
    Bytes expected(actual.size());
    ec_encode_data_base(size, source_count, target_count, tables.data(),
                        split_rows(sources, size).data(), split_rows(expected, size).data());
    encode_with_packed_tables(size, source_count, target_count, tables.data(),
                              split_rows(sources, size).data(), split_rows(actual, size).data());
    ASSERT_EQ(actual, expected) << size << " bytes, " << source_count << " to " << target_count;
  }
}

}  // namespace
}  // namespace fogrelay
