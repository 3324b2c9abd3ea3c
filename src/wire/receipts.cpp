#include "wire/receipts.h"

namespace fogrelay::inline wire {
namespace {

// 56 bits are a varint of 8 bytes.
std::uint64_t compute_integer_mac(const Key128& key, std::integral auto... values) {
  std::array<std::uint8_t, sizeof...(values) * sizeof(std::uint64_t)> message{};
  std::size_t offset = 0;
  for (const std::uint64_t value : {std::uint64_t{values}...}) {
    write_big_endian(&message.at(offset), value);
    offset += sizeof(value);
  }
  return compute_short_mac(key, message) >> 8;
}

}  // namespace

std::uint32_t compute_match_tag(const MatchId& match) {
  return static_cast<std::uint32_t>(compute_integer_mac({}, match.stream_id, match.serial));
}

std::uint64_t compute_receipt_mac(const Key128& key, const Receipt& receipt, std::uint64_t node_id,
                                  std::uint32_t site_id) {
  return compute_integer_mac(key, node_id, site_id, receipt.serial, receipt.byte_count,
                             receipt.match_tag);
}

std::uint64_t compute_serial_proof(const Key128& proof_key, std::uint64_t serial) {
  return compute_integer_mac(proof_key, serial);
}

}  // namespace fogrelay::inline wire
