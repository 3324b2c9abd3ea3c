#include "roles/scheduler/grant_receipts.h"

#include "wire/credentials.h"

namespace fogrelay::scheduler {
namespace {

// A receipt is a varint of 4 bytes: a MAC, then the low bits of the hour of its issue.
constexpr std::uint64_t max_mac = (1 << 24) - 1;
constexpr std::uint64_t hour_modulus = 16;

}  // namespace

GrantReceipts::GrantReceipts(const Key256& receipt_key, std::uint32_t site_id)
    : key_(truncate_key(derive_key(receipt_key, "receipt", {to_big_endian(site_id)}))) {}

std::uint32_t GrantReceipts::issue_receipt(Duration wall_time, std::uint64_t account_id,
                                           std::uint64_t node_id) const {
  const auto hour = static_cast<std::uint64_t>(wall_time / 1h);
  std::array<std::uint8_t, 3 * sizeof(std::uint64_t)> message{};
  write_big_endian(message.data(), account_id);
  write_big_endian(&message[8], node_id);
  write_big_endian(&message[16], hour);
  const std::uint64_t mac = compute_short_mac(key_, message) % max_mac + 1;
  return static_cast<std::uint32_t>(mac * hour_modulus + hour % hour_modulus);
}

bool GrantReceipts::verify_receipt(Duration wall_time, std::uint64_t account_id,
                                   const SourceReport& source) const {
  const auto hour = static_cast<std::uint64_t>(wall_time / 1h);
  const Duration age = static_cast<int>((hour - source.receipt) % hour_modulus) * 1h;
  return age <= lifetime &&
         source.receipt == issue_receipt(wall_time - age, account_id, source.node_id);
}

}  // namespace fogrelay::scheduler
