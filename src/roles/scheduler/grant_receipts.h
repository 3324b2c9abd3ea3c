// Proves, without state, that a scheduler has given a fog node to an account.
#pragma once

#include "wire/messages.h"

namespace fogrelay::scheduler {

// Each `wall_time` is the time since the Unix epoch. See journal/modified-players.md.
class GrantReceipts {
 public:
  // A receipt is valid for this long after the end of the hour in which it was issued.
  static constexpr Duration lifetime = 12h;

  GrantReceipts(const Key256& receipt_key, std::uint32_t site_id);

  // The result is never 0.
  [[nodiscard]] std::uint32_t issue_receipt(Duration wall_time, std::uint64_t account_id,
                                            std::uint64_t node_id) const;
  [[nodiscard]] bool verify_receipt(Duration wall_time, std::uint64_t account_id,
                                    const SourceReport& source) const;

 private:
  Key128 key_;
};

}  // namespace fogrelay::scheduler
