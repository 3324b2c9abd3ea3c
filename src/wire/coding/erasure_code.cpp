#include "wire/coding/erasure_code.h"

#include <isa-l/erasure_code.h>
#include <isa-l/gf_vect_mul.h>

#include <algorithm>
#include <cstring>

namespace fogrelay::inline wire {
namespace {

constexpr unsigned group_order = 255;
constexpr std::size_t max_scored_offset_count = 128;       // Bounds the cost of dense errors.
using MultiplicationTable = std::array<std::uint8_t, 32>;  // ISA-L's form of one coefficient.

struct FieldTables {
  std::array<std::uint8_t, 256> logarithms{};                  // Base 2. The entry for 0 is 0.
  std::array<MultiplicationTable, group_order> multipliers{};  // Indexed by logarithm.

  FieldTables() {
    std::uint8_t power = 1;
    for (unsigned exponent = 0; exponent < group_order; ++exponent) {
      logarithms[power] = static_cast<std::uint8_t>(exponent);
      gf_vect_mul_init(power, multipliers[exponent].data());
      power = gf_mul(power, 2);
    }
  }
};

// Evaluates the stripes' polynomial at each target index, none of which is a source index.
// Barycentric Lagrange interpolation gives the coefficients in O(k^2) table lookups, so there is
// no matrix to invert or to cache.
void interpolate_stripes(std::span<const IndexedStripe, data_stripe_count> sources,
                         ByteView target_indices, std::uint8_t** targets, std::size_t size) {
  static const FieldTables field;
  const auto sum_logarithms = [&](std::uint8_t point) {
    unsigned sum = 0;
    for (const IndexedStripe& source : sources) sum += field.logarithms[point ^ source.index];
    return sum % group_order;
  };

  std::array<unsigned, data_stripe_count> weights{};
  std::array<std::uint8_t*, data_stripe_count> source_data{};
  for (std::size_t column = 0; column < data_stripe_count; ++column) {
    weights[column] = sum_logarithms(sources[column].index);
    source_data[column] = const_cast<std::uint8_t*>(sources[column].data);  // ISA-L only reads.
  }

  thread_local std::array<MultiplicationTable, std::size_t{data_stripe_count} * data_stripe_count>
      matrix;
  auto* coefficient = matrix.begin();
  for (const std::uint8_t target : target_indices) {
    const unsigned numerator = sum_logarithms(target) + 2 * group_order;
    for (std::size_t column = 0; column < data_stripe_count; ++column) {
      const unsigned denominator =
          weights[column] + field.logarithms[target ^ sources[column].index];
      *coefficient++ = field.multipliers[(numerator - denominator) % group_order];
    }
  }
  ec_encode_data(static_cast<int>(size), data_stripe_count, static_cast<int>(target_indices.size()),
                 matrix.front().data(), source_data.data(), targets);
}

void add_multiple(Bytes& sum, std::uint8_t factor, const Bytes& vector) {
  for (std::size_t row = 0; row < sum.size(); ++row) sum[row] ^= gf_mul(factor, vector[row]);
}

// The linear span of vectors over GF(256), in row echelon form.
class LinearSpan {
 public:
  // Returns false, with no effect, if the span contains `vector`.
  bool add_vector(Bytes vector) {
    const std::size_t pivot = reduce_vector(vector);
    if (pivot == vector.size()) return false;
    basis_.emplace_back(pivot, std::move(vector));
    return true;
  }
  [[nodiscard]] bool contains_vector(Bytes vector) const {
    return reduce_vector(vector) == vector.size();
  }

 private:
  // Returns the index of the remainder's first nonzero element, or its size.
  std::size_t reduce_vector(Bytes& vector) const {
    for (const auto& [pivot, basis_vector] : basis_)
      add_multiple(vector, gf_mul(vector[pivot], gf_inv(basis_vector[pivot])), basis_vector);
    return std::ranges::find_if(vector, [](std::uint8_t value) { return value != 0; }) -
           vector.begin();
  }

  std::vector<std::pair<std::size_t, Bytes>> basis_;  // With the index of each pivot.
};

// The columns of the parity-check matrix of the code that has only `stripes`.
std::vector<Bytes> make_check_columns(std::span<const IndexedStripe> stripes) {
  std::vector<Bytes> columns;
  for (const IndexedStripe& stripe : stripes) {
    std::uint8_t value = 1;
    for (const IndexedStripe& other : stripes) {
      if (other.index != stripe.index) value = gf_mul(value, gf_inv(stripe.index ^ other.index));
    }
    for (std::uint8_t& element : columns.emplace_back(stripes.size() - data_stripe_count)) {
      element = value;
      value = gf_mul(value, stripe.index);
    }
  }
  return columns;
}

}  // namespace

void encode_stripe(ByteView sealed_chunk, std::uint8_t index, MutableByteView stripe) {
  if (index < data_stripe_count) {
    std::memcpy(stripe.data(), &sealed_chunk[index * stripe.size()], stripe.size());
    return;
  }
  std::array<IndexedStripe, data_stripe_count> sources{};
  for (std::uint8_t source = 0; source < data_stripe_count; ++source) {
    sources[source] = {.index = source, .data = &sealed_chunk[source * stripe.size()]};
  }
  std::uint8_t* target = stripe.data();
  interpolate_stripes(sources, {&index, 1}, &target, stripe.size());
}

void decode_stripes(std::span<const IndexedStripe, data_stripe_count> stripes,
                    MutableByteView sealed_chunk) {
  const std::size_t size = sealed_chunk.size() / data_stripe_count;
  std::uint32_t missing_mask = all_data_stripes_mask;
  for (const IndexedStripe& stripe : stripes) {
    if (stripe.index >= data_stripe_count) continue;
    std::memcpy(&sealed_chunk[stripe.index * size], stripe.data, size);
    missing_mask &= ~(1U << stripe.index);
  }
  std::array<std::uint8_t, data_stripe_count> indices{};
  std::array<std::uint8_t*, data_stripe_count> targets{};
  std::size_t missing_count = 0;
  for_each_stripe(missing_mask, [&](std::uint8_t index) {
    indices[missing_count] = index;
    targets[missing_count++] = &sealed_chunk[index * size];
  });
  if (missing_count == 0) return;
  interpolate_stripes(stripes, {indices.data(), missing_count}, targets.data(), size);
}

// The syndrome of each offset is a combination of the check columns of the stripes that are wrong
// there, so the span of enough syndromes contains exactly those columns (Metzner and Kapturowski).
std::vector<std::size_t> score_corruption(std::span<const IndexedStripe> stripes,
                                          std::size_t size) {
  const std::vector<Bytes> columns = make_check_columns(stripes);
  std::vector<std::size_t> scores(stripes.size());
  const auto add_scores = [&](const LinearSpan& span, std::size_t weight) {
    for (std::size_t index = 0; index < stripes.size(); ++index)
      scores[index] += span.contains_vector(columns[index]) ? weight : 0;
  };
  LinearSpan total_span;
  std::size_t scored_count = 0;
  for (std::size_t offset = 0; offset < size; ++offset) {
    Bytes syndrome(columns.front().size());
    for (std::size_t index = 0; index < stripes.size(); ++index)
      add_multiple(syndrome, stripes[index].data[offset], columns[index]);
    if (LinearSpan span; span.add_vector(syndrome)) {
      if (scored_count++ < max_scored_offset_count) add_scores(span, 1);
      total_span.add_vector(syndrome);
    }
  }
  add_scores(total_span, max_scored_offset_count);
  return scores;
}

}  // namespace fogrelay::inline wire
