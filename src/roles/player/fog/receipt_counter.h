// Counts the bytes of one subscription, and signs their total. See journal/receipts.md.
#pragma once

#include <map>

#include "wire/receipts.h"

namespace fogrelay::player {

// What all subscriptions of a player sign with.
struct ReceiptSigner {
  Duration min_interval{};  // Between the receipts in one subscription's renewals.
  std::optional<ReceiptKey> key;
  std::uint32_t match_tag = 0;  // Of the match that is playing.
};

using FinalReceiptsBySite = std::map<std::uint32_t, std::vector<FinalReceipt>>;

// Each byte is signed under one serial only, so no choice of receipts exceeds the delivered bytes.
class ReceiptCounter {
 public:
  ReceiptCounter() = default;
  // `signer` must outlive *this.
  ReceiptCounter(const ReceiptSigner& signer, std::uint64_t node_id)
      : signer_(&signer), node_id_(node_id) {}

  void add_bytes(std::uint32_t byte_count);
  // Returns true if the offer is accepted, which requires that the node has the latest receipt.
  [[nodiscard]] bool handle_offer(const ReceiptOffer& offer);
  // The receipt for a SubscriptionUpdate, if one is due.
  [[nodiscard]] std::optional<Receipt> take_due_receipt(TimePoint now, bool is_leaving);
  // True while bytes of a new match wait for a serial.
  [[nodiscard]] bool needs_serial() const { return next_match_byte_count_ > 0; }
  // Call at the end of the subscription. A node that `may_have_failed` may also have lost the last
  // receipt of the previous serial.
  void add_final_receipts(FinalReceiptsBySite& receipts, bool may_have_failed) const;

 private:
  struct Serial {
    ReceiptOffer offer;
    Receipt sent_receipt;  // The latest. It has no bytes before the first.
  };
  [[nodiscard]] std::optional<Receipt> sign_receipt() const;

  const ReceiptSigner* signer_ = nullptr;
  std::uint32_t byte_count_ = 0;  // Of the current serial.
  std::uint32_t match_tag_ = 0;   // Of those bytes.
  std::uint32_t next_match_byte_count_ = 0;
  std::uint64_t node_id_ = 0;
  TimePoint due_time_ = infinite_past;
  std::optional<Serial> current_;
  std::optional<Serial> previous_;
};

}  // namespace fogrelay::player
