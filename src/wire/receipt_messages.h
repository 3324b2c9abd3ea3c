// The messages that credit fog nodes. The rules of messages.h apply. See journal/receipts.md.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace fogrelay::inline wire {

// Scheduler to player: the key with which an account signs receipts.
struct ReceiptKey {
  Key128 id{};  // Only schedulers can read the account from it, and derive `key`.
  Key128 key{};
};

// A player's statement of all stripe data that it has received from one fog node under one serial.
struct Receipt {
  Key128 key_id{};
  std::uint64_t serial = 0;
  std::uint32_t byte_count = 0;
  std::uint32_t match_tag = 0;  // From compute_match_tag.
  std::uint64_t mac = 0;        // It also covers the node's id and the site of the ReceiptOffer.
};

// Fog node to player: the serial for its further receipts. The scheduler of `site_id` credits each
// serial of a node once, and no other scheduler credits it.
struct ReceiptOffer {
  std::uint32_t site_id = 0;
  std::uint64_t serial = 0;
  std::uint64_t proof = 0;  // From compute_serial_proof.
  // Of the last receipt that the node has for the previous serial.
  std::uint32_t previous_byte_count = 0;
};

// Fog node to scheduler. The node repeats a receipt until a ReceiptStatus lists its serial.
struct ReceiptReport {
  std::vector<Receipt> receipts;
  // The node expects no further receipt for the serials in [first_serial, first_open_serial).
  std::uint64_t first_serial = 0;
  std::uint64_t first_open_serial = 0;
};

struct SerialRange {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

// Scheduler to fog node: answers a ReceiptReport.
struct ReceiptStatus {
  std::vector<SerialRange> stored_ranges;  // Some of those whose credit is synced to disk.
  std::uint64_t end_serial = 0;            // Above each serial that the node has offered.
  Key128 proof_key{};                      // For compute_serial_proof.
  // If not zero, the stored serials from this one on may lack a copy at another site. The node
  // keeps their receipts, and repeats them after a change of `process_id`.
  std::uint64_t first_uncopied_serial = 0;
  std::uint32_t process_id = 0;
};

struct FinalReceipt {
  std::uint64_t node_id = 0;
  std::uint64_t proof = 0;  // Of the ReceiptOffer.
  Receipt receipt;
  std::uint32_t site_id = 0;  // Of the ReceiptOffer. Another scheduler forwards the receipt.
};

// Player to scheduler: the last receipts of ended subscriptions, whose nodes may have failed.
struct FinalReceipts {
  std::vector<FinalReceipt> receipts;
};

struct QuotaEntry {
  std::uint64_t account_id = 0;
  std::uint64_t byte_count = 0;
};

// Scheduler to the accounts' home scheduler: requests the right to credit further bytes. The reply
// has the granted bytes.
struct QuotaTransfer {
  std::vector<QuotaEntry> entries;
};

}  // namespace fogrelay::inline wire
