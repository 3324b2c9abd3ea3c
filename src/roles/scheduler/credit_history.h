// Remembers each player's latest CreditRequest, so that a repetition counts only once.
#pragma once

#include <unordered_map>

#include "wire/messages.h"

namespace fogrelay::scheduler {

class CreditHistory {
 public:
  // `start_time` is that of the process, which knows no earlier request.
  explicit CreditHistory(TimePoint start_time) : start_time_(start_time) {}

  // Returns the reply to a request that this process has handled, and nullopt for any other.
  [[nodiscard]] std::optional<CreditReply> find_reply(std::uint64_t account_id,
                                                      const CreditRequest& request) const;
  // For a request without a reply: true if an earlier transmission may have reached the previous
  // process, or have been forgotten.
  [[nodiscard]] bool may_have_counted(TimePoint now, std::uint64_t account_id,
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
  [[nodiscard]] const Reporter* find_reporter(std::uint64_t account_id,
                                              std::uint64_t reporter_id) const;

  TimePoint start_time_;
  std::unordered_map<std::uint64_t, std::vector<Reporter>> reporters_;  // By account, oldest first.
};

}  // namespace fogrelay::scheduler
