// Issues the keys with which accounts sign receipts, and verifies receipts. Every scheduler accepts
// the keys of every other.
#pragma once

#include <map>

#include "wire/key_ring.h"
#include "wire/receipts.h"

namespace fogrelay::scheduler {

// A key's id has the generation (1 byte), the minute of issue (4), a nonce (3), and the encrypted
// account id (8). Each `wall_time` is the time since the Unix epoch.
class ReceiptKeys {
 public:
  // A retired generation stays valid until the scheduler has run for this long without a restart,
  // so that fog nodes can submit the receipts that they hold.
  static constexpr Duration retirement_delay = max_receipt_age;

  // `keys` must outlive *this.
  ReceiptKeys(const KeyRing& keys, std::uint32_t site_id, TimePoint now);

  // Call about every second.
  void update_generations(TimePoint now);
  // The oldest generation that is still valid. Store it for restore_generations.
  [[nodiscard]] Generation get_first_generation() const { return secrets_.begin()->first; }
  // Makes the generations from `first_generation` on valid. Those that the key ring has retired
  // expire after retirement_delay.
  void restore_generations(TimePoint now, Generation first_generation);
  [[nodiscard]] bool is_retired(const Receipt& receipt) const {
    return receipt.key_id.front() < keys_.get_phase().first_accepted;
  }
  [[nodiscard]] ReceiptKey issue_key(Duration wall_time, std::uint64_t account_id) const;
  // Returns the account that has signed `receipt` for `node_id` and this site, with a valid key.
  [[nodiscard]] std::optional<std::uint64_t> verify_receipt(Duration wall_time,
                                                            std::uint64_t node_id,
                                                            const Receipt& receipt) const;

 private:
  struct Secrets {
    Key256 signing_secret{};
    Key128 nonce_key{};
    Key128 encryption_key{};
    TimePoint accept_time;  // When the key ring last accepted it, or when it was restored.
  };

  const KeyRing& keys_;
  std::uint32_t site_id_;
  std::map<std::uint8_t, Secrets> secrets_;  // By generation.
  std::uint8_t active_generation_ = 0;
};

}  // namespace fogrelay::scheduler
