// Remembers each player's latest CreditRequest, so that a repetition counts only once.
#pragma once

#include <unordered_map>

#include "wire/messages.h"

namespace fogrelay::scheduler {

class CreditHistory {
 public:
  // `start_time` is that of the process, which knows no earlier request.
  explicit CreditHistory(TimePoint start_time) : start_time_(start_time) {}

  // Returns the reply to a request that has or may have counted already, and nullopt for a new one.
  [[nodiscard]] std::optional<CreditReply> find_reply(TimePoint now, std::uint64_t account_id,
                                                      const CreditRequest& request) const;
  void add_reply(TimePoint now, std::uint64_t account_id, std::uint64_t reporter_id,
                 const CreditReply& reply);
  void remove_expired(TimePoint now);

 private:
  struct Reporter {
    std::uint64_t id = 0;
    TimePoint time;
    CreditReply reply;
  };

  TimePoint start_time_;
  std::unordered_map<std::uint64_t, std::vector<Reporter>> reporters_;  // By account, oldest first.
};

}  // namespace fogrelay::scheduler
