// The curve arithmetic that verify_chunk_signature needs, and that libsodium does not export.
// Nothing here runs in constant time, so no argument may be secret.
#pragma once

// Without a 64 x 64 bit multiplication, libsodium's own arithmetic is used.
#if defined(__SIZEOF_INT128__) && !defined(__wasm__)
#define FOGRELAY_HAS_EDWARDS25519

#include <array>
#include <vector>

#include "base/bytes.h"

namespace fogrelay::edwards25519 {

// An integer modulo 2^255 - 19, as five limbs of 51 bits, little-endian. Each limb is below 2^52.
using FieldElement = std::array<std::uint64_t, 5>;

// Extended coordinates, as in RFC 8032, section 5.1.4. The default is the neutral element.
struct Point {
  FieldElement x{};
  FieldElement y{1};
  FieldElement z{1};
  FieldElement t{};
};

// The factors that a point contributes to an addition.
struct Addend {
  FieldElement y_plus_x;
  FieldElement y_minus_x;
  FieldElement double_z;
  FieldElement double_d_t;
};

// `bytes` must be a canonical encoding of a point on the curve.
[[nodiscard]] Point decode_point(const Key256& bytes);
[[nodiscard]] Key256 encode_point(const Point& point);
[[nodiscard]] Point negate_point(const Point& point);
[[nodiscard]] Point get_base_point();

// Multiplies one point by any scalar with at most 43 additions and no doubling.
class MultipleTable {
 public:
  explicit MultipleTable(Point point);
  // Adds `scalar` times the point to `sum`. `scalar` is little-endian.
  void add_multiple(const Key256& scalar, Point& sum) const;

 private:
  std::vector<Addend> multiples_;  // For each window w: 1 to 32 times 64^w times the point.
};

}  // namespace fogrelay::edwards25519

#endif
