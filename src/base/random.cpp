#include "base/random.h"

#include <sodium.h>

#include <stdexcept>

namespace fogrelay::inline base {
namespace {

// Also selects libsodium's vectorized implementations.
void initialize_sodium() {
  static const int result = sodium_init();
  if (result < 0) throw std::runtime_error("sodium_init failed");
}

}  // namespace

Key256 generate_system_seed() {
  initialize_sodium();
  Key256 seed{};
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

Key256 expand_test_seed(std::uint64_t seed) {
  initialize_sodium();
  Key256 expanded{};
  const auto bytes = to_big_endian(seed);
  crypto_generichash(expanded.data(), expanded.size(), bytes.data(), bytes.size(), nullptr, 0);
  return expanded;
}

Random::Random(const Key256& seed) : seed_(seed) { initialize_sodium(); }

void Random::fill_bytes(MutableByteView destination) {
  const auto nonce = to_big_endian(call_count_++);
  if (destination.empty()) return;  // libsodium rejects the null pointer of an empty view.
  crypto_stream_chacha20(destination.data(), destination.size(), nonce.data(), seed_.data());
}

std::uint64_t Random::generate_integer() {
  return read_big_endian<std::uint64_t>(generate_key<std::array<std::uint8_t, 8>>().data());
}

double Random::generate_fraction() {
  return static_cast<double>(generate_integer() >> 11) * 0x1.0p-53;
}

Duration Random::add_jitter(Duration duration) {
  return scale_duration(duration, 0.75 + 0.5 * generate_fraction());
}

}  // namespace fogrelay::inline base
