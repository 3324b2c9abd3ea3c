// The keys, MACs and durations of receipts, on which players, fog nodes and schedulers must agree.
#pragma once

#include "base/settings.h"
#include "wire/credentials.h"
#include "wire/receipt_messages.h"

namespace fogrelay::inline wire {

// A fog node then abandons a receipt. It covers an outage of 10 minutes, and the backlog after it.
inline constexpr Duration max_receipt_age = 13min;
inline constexpr Duration receipt_key_lifetime = 30min;
inline constexpr std::size_t max_receipt_size = 52;        // Encoded in a ReceiptReport.
inline constexpr std::size_t max_final_receipt_size = 82;  // Encoded in FinalReceipts.
inline constexpr std::uint64_t max_receipt_serial = std::uint64_t{1} << 48;

// How long a subscription keeps one serial.
[[nodiscard]] inline Duration get_receipt_period(const Settings& settings) {
  return 3 * settings.report_interval;
}

[[nodiscard]] std::uint32_t compute_match_tag(const MatchId& match);
// The value of receipt.mac. `key` is ReceiptKey::key.
[[nodiscard]] std::uint64_t compute_receipt_mac(const Key128& key, const Receipt& receipt,
                                                std::uint64_t node_id, std::uint32_t site_id);
// Shows a scheduler that a fog node has offered `serial` to the sender.
[[nodiscard]] std::uint64_t compute_serial_proof(const Key128& proof_key, std::uint64_t serial);

}  // namespace fogrelay::inline wire
