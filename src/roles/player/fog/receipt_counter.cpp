#include "roles/player/fog/receipt_counter.h"

#include <utility>

namespace fogrelay::player {

void ReceiptCounter::add_bytes(std::uint32_t byte_count) {
  if (byte_count_ == 0) match_tag_ = signer_->match_tag;
  std::uint32_t& total = match_tag_ == signer_->match_tag ? byte_count_ : next_match_byte_count_;
  total += std::min(byte_count, UINT32_MAX - total);
}

bool ReceiptCounter::handle_offer(const ReceiptOffer& offer) {
  if (current_) {
    if (offer.serial <= current_->offer.serial ||
        offer.previous_byte_count != current_->sent_receipt.byte_count ||
        (needs_serial() && offer.previous_byte_count != byte_count_)) {
      return false;
    }
    byte_count_ -= offer.previous_byte_count;
    if (needs_serial()) {
      byte_count_ = std::exchange(next_match_byte_count_, 0);
      match_tag_ = signer_->match_tag;
    }
  }
  previous_ = std::exchange(current_, Serial{offer});
  due_time_ = infinite_past;
  return true;
}

std::optional<Receipt> ReceiptCounter::take_due_receipt(TimePoint now, bool is_leaving) {
  if (now < due_time_ && !is_leaving && !needs_serial()) return std::nullopt;
  const std::optional<Receipt> receipt = sign_receipt();
  if (!receipt || !current_) return std::nullopt;
  due_time_ = now + signer_->min_interval;
  current_->sent_receipt = *receipt;
  return receipt;
}

void ReceiptCounter::add_final_receipts(FinalReceiptsBySite& receipts, bool may_have_failed) const {
  const auto add_receipt = [&](const ReceiptOffer& offer, const Receipt& receipt) {
    if (receipt.byte_count > 0) receipts[offer.site_id].push_back({node_id_, offer.proof, receipt});
  };
  if (previous_ && may_have_failed) add_receipt(previous_->offer, previous_->sent_receipt);
  if (current_) add_receipt(current_->offer, sign_receipt().value_or(Receipt{}));
}

std::optional<Receipt> ReceiptCounter::sign_receipt() const {
  if (!current_ || !signer_->key) return std::nullopt;
  Receipt receipt{signer_->key->id, current_->offer.serial, byte_count_, match_tag_};
  receipt.mac = compute_receipt_mac(signer_->key->key, receipt, node_id_, current_->offer.site_id);
  return receipt;
}

}  // namespace fogrelay::player
