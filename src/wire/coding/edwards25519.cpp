#include "wire/coding/edwards25519.h"

#ifdef FOGRELAY_HAS_EDWARDS25519

#include <algorithm>
#include <bit>
#include <cstdlib>

#include "base/prefetch.h"

namespace fogrelay::edwards25519 {
namespace {

using Product = unsigned __int128;

constexpr int limb_bit_count = 51;
constexpr std::uint64_t limb_mask = (std::uint64_t{1} << limb_bit_count) - 1;
constexpr std::uint64_t overflow_factor = 19;  // 2^255 modulo the prime p.
constexpr int window_bit_count = 6;
constexpr int window_count = 43;  // The last window has room for the carry of a 256-bit scalar.
constexpr int max_digit = 1 << (window_bit_count - 1);

// Returns `bit_count` bits from `offset` on. Bits beyond `bytes` are 0.
std::uint64_t read_bits(const Key256& bytes, std::size_t offset, int bit_count) {
  std::uint64_t value = 0;
  for (std::size_t index = std::min(bytes.size(), offset / 8 + sizeof(value)); index > offset / 8;)
    value = value << 8 | bytes[--index];
  return value >> (offset % 8) & ((std::uint64_t{1} << bit_count) - 1);
}

// Restores the bound of FieldElement for any limbs.
[[gnu::always_inline]] inline FieldElement carry_limbs(const FieldElement& limbs) {
  return {(limbs[0] & limb_mask) + (limbs[4] >> limb_bit_count) * overflow_factor,
          (limbs[1] & limb_mask) + (limbs[0] >> limb_bit_count),
          (limbs[2] & limb_mask) + (limbs[1] >> limb_bit_count),
          (limbs[3] & limb_mask) + (limbs[2] >> limb_bit_count),
          (limbs[4] & limb_mask) + (limbs[3] >> limb_bit_count)};
}

[[gnu::always_inline]] inline FieldElement add_elements(const FieldElement& left,
                                                        const FieldElement& right) {
  return carry_limbs({left[0] + right[0], left[1] + right[1], left[2] + right[2],
                      left[3] + right[3], left[4] + right[4]});
}

// Adds 4 p, each limb of which exceeds that of `right`.
[[gnu::always_inline]] inline FieldElement subtract_elements(const FieldElement& left,
                                                             const FieldElement& right) {
  constexpr std::uint64_t low_limb = 4 * (limb_mask + 1 - overflow_factor);
  constexpr std::uint64_t high_limb = 4 * limb_mask;
  return carry_limbs({left[0] + low_limb - right[0], left[1] + high_limb - right[1],
                      left[2] + high_limb - right[2], left[3] + high_limb - right[3],
                      left[4] + high_limb - right[4]});
}

// A column of a product is below 77 * 2^104, and the last below 5 * 2^104, so no limb overflows.
[[gnu::always_inline]] inline FieldElement carry_columns(const std::array<Product, 5>& columns) {
  const auto get_low = [&](std::size_t index) {
    return static_cast<std::uint64_t>(columns[index]) & limb_mask;
  };
  const auto get_carry = [&](std::size_t index) {
    return static_cast<std::uint64_t>(columns[index] >> limb_bit_count);
  };
  return carry_limbs({get_low(0) + get_carry(4) * overflow_factor, get_low(1) + get_carry(0),
                      get_low(2) + get_carry(1), get_low(3) + get_carry(2),
                      get_low(4) + get_carry(3)});
}

FieldElement multiply_elements(const FieldElement& left, const FieldElement& right) {
  std::array<Product, 5> columns{};
#pragma GCC unroll 5
  for (std::size_t column = 0; column < 5; ++column) {
#pragma GCC unroll 5
    for (std::size_t index = 0; index < 5; ++index) {
      columns[column] +=
          Product{left[index]} *
          (index <= column ? right[column - index] : right[column + 5 - index] * overflow_factor);
    }
  }
  return carry_columns(columns);
}

// Returns element^(2^count).
FieldElement square_element(FieldElement element, unsigned count = 1) {
  for (; count > 0; --count) {
    std::array<Product, 5> columns{};
#pragma GCC unroll 5
    for (std::size_t low = 0; low < 5; ++low) {
#pragma GCC unroll 5
      for (std::size_t high = low; high < 5; ++high) {
        columns[(low + high) % 5] += Product{element[low] * (low == high ? 1 : 2)} *
                                     (element[high] * (low + high < 5 ? 1 : overflow_factor));
      }
    }
    element = carry_columns(columns);
  }
  return element;
}

// Returns element^(2^bit_count - 1).
FieldElement raise_to_all_ones(const FieldElement& element, unsigned bit_count) {
  FieldElement power = element;
  for (auto shift = static_cast<unsigned>(std::bit_width(bit_count)) - 1; shift > 0; --shift) {
    power = multiply_elements(square_element(power, bit_count >> shift), power);
    if ((bit_count >> (shift - 1)) % 2 == 1)
      power = multiply_elements(square_element(power), element);
  }
  return power;
}

// The exponent p - 2 is (2^250 - 1) * 32 + 8 + 3.
FieldElement invert_element(const FieldElement& element) {
  return multiply_elements(
      square_element(raise_to_all_ones(element, 250), 5),
      multiply_elements(square_element(element, 3), raise_to_all_ones(element, 2)));
}

// Returns the representative below p, little-endian.
Key256 encode_element(const FieldElement& element) {
  const FieldElement limbs = carry_limbs(element);  // Its value is below 2 p.
  std::uint64_t quotient = overflow_factor;         // Becomes 1 if the value is at least p.
  for (const std::uint64_t limb : limbs) quotient = (limb + quotient) >> limb_bit_count;
  Key256 bytes{};
  Product pending_bits = Product{quotient} * overflow_factor;
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < limbs.size(); ++index) {
    pending_bits += Product{limbs[index]} << (index * limb_bit_count - 8 * byte_count);
    for (; 8 * (byte_count + 1) <= (index + 1) * limb_bit_count; pending_bits >>= 8)
      bytes[byte_count++] = static_cast<std::uint8_t>(pending_bits);
  }
  bytes.back() = static_cast<std::uint8_t>(pending_bits & 0x7f);  // Drops quotient * 2^255.
  return bytes;
}

// The constant d of the curve's equation, -x^2 + y^2 = 1 + d x^2 y^2.
const FieldElement& get_curve_constant() {
  static const FieldElement constant =
      subtract_elements({}, multiply_elements({121665}, invert_element({121666})));
  return constant;
}

Addend create_addend(const Point& point) {
  return {.y_plus_x = add_elements(point.y, point.x),
          .y_minus_x = subtract_elements(point.y, point.x),
          .double_z = add_elements(point.z, point.z),
          .double_d_t = multiply_elements(add_elements(point.t, point.t), get_curve_constant())};
}

Addend negate_addend(const Addend& addend) {
  return {addend.y_minus_x, addend.y_plus_x, addend.double_z,
          subtract_elements({}, addend.double_d_t)};
}

// RFC 8032, section 5.1.4. The formula is complete: it also doubles a point.
Point add_points(const Point& left, const Addend& right) {
  const FieldElement differences =
      multiply_elements(subtract_elements(left.y, left.x), right.y_minus_x);
  const FieldElement sums = multiply_elements(add_elements(left.y, left.x), right.y_plus_x);
  const FieldElement t_term = multiply_elements(left.t, right.double_d_t);
  const FieldElement z_term = multiply_elements(left.z, right.double_z);
  const FieldElement x_numerator = subtract_elements(sums, differences);
  const FieldElement x_denominator = add_elements(z_term, t_term);
  const FieldElement y_numerator = add_elements(sums, differences);
  const FieldElement y_denominator = subtract_elements(z_term, t_term);
  return {.x = multiply_elements(x_numerator, y_denominator),
          .y = multiply_elements(y_numerator, x_denominator),
          .z = multiply_elements(x_denominator, y_denominator),
          .t = multiply_elements(x_numerator, y_numerator)};
}

}  // namespace

// RFC 8032, section 5.1.3.
Point decode_point(const Key256& bytes) {
  Point point;
  for (std::size_t index = 0; index < point.y.size(); ++index)
    point.y[index] = read_bits(bytes, index * limb_bit_count, limb_bit_count);
  const FieldElement y_square = square_element(point.y);
  const FieldElement x_square = multiply_elements(
      subtract_elements(y_square, {1}),
      invert_element(add_elements(multiply_elements(y_square, get_curve_constant()), {1})));
  point.x = square_element(raise_to_all_ones(x_square, 251));  // The exponent is (p + 3) / 8.
  if (encode_element(square_element(point.x)) != encode_element(x_square)) {
    // 2^((p - 1) / 4) is a square root of -1, and that exponent is (2^250 - 1) * 8 + 3.
    point.x = multiply_elements(
        point.x, multiply_elements(square_element(raise_to_all_ones({2}, 250), 3), {8}));
  }
  point.t = multiply_elements(point.x, point.y);
  return encode_element(point.x).front() % 2 == bytes.back() >> 7 ? point : negate_point(point);
}

Key256 encode_point(const Point& point) {
  const FieldElement z_inverse = invert_element(point.z);
  Key256 bytes = encode_element(multiply_elements(point.y, z_inverse));
  if (encode_element(multiply_elements(point.x, z_inverse)).front() % 2 == 1) bytes.back() |= 0x80;
  return bytes;
}

Point negate_point(const Point& point) {
  return {subtract_elements({}, point.x), point.y, point.z, subtract_elements({}, point.t)};
}

// Its y is 4/5, and its x is even.
Point get_base_point() {
  return decode_point(encode_element(multiply_elements({4}, invert_element({5}))));
}

MultipleTable::MultipleTable(Point point) {
  multiples_.reserve(std::size_t{window_count} * max_digit);
  for (int window = 0; window < window_count; ++window) {
    const Addend unit = multiples_.emplace_back(create_addend(point));
    for (int digit = 2; digit <= max_digit; ++digit) {
      point = add_points(point, unit);
      multiples_.push_back(create_addend(point));
    }
    point = add_points(point, multiples_.back());
  }
}

// The scalar is written with the digits -31 to 32. Between two chunks, the table leaves the cache.
void MultipleTable::add_multiple(const Key256& scalar, Point& sum) const {
  const auto get_multiple = [this](std::size_t window, int digit) -> const Addend& {
    return multiples_[window * max_digit + std::abs(digit) - 1];
  };
  std::array<int, window_count> digits{};
  int carry = 0;
  for (std::size_t window = 0; window < window_count; ++window) {
    const int value =
        static_cast<int>(read_bits(scalar, window * window_bit_count, window_bit_count)) + carry;
    carry = value > max_digit ? 1 : 0;
    digits[window] = value - (carry << window_bit_count);
    if (digits[window] != 0) prefetch_object(get_multiple(window, digits[window]));
  }
  for (std::size_t window = 0; window < window_count; ++window) {
    const int digit = digits[window];
    if (digit > 0) sum = add_points(sum, get_multiple(window, digit));
    if (digit < 0) sum = add_points(sum, negate_addend(get_multiple(window, digit)));
  }
}

}  // namespace fogrelay::edwards25519

#endif
