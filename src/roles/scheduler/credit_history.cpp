#include "roles/scheduler/credit_history.h"

#include <algorithm>

#include "base/map_lookup.h"
#include "wire/credit.h"

namespace fogrelay::scheduler {
namespace {

constexpr std::size_t max_reporter_count = 256;  // Per account.
// CreditRequest::age lacks the time on the path, and in the queue of a channel's handshake.
constexpr Duration max_transit_time = 5s;

}  // namespace

const CreditHistory::Reporter* CreditHistory::find_reporter(std::uint64_t account_id,
                                                            std::uint64_t reporter_id) const {
  const auto* reporters = find_value(reporters_, account_id);
  if (reporters == nullptr) return nullptr;
  const auto reporter = std::ranges::find(*reporters, reporter_id, &Reporter::id);
  return reporter == reporters->end() ? nullptr : &*reporter;
}

std::optional<CreditReply> CreditHistory::find_reply(std::uint64_t account_id,
                                                     const CreditRequest& request) const {
  const Reporter* reporter = find_reporter(account_id, request.reporter_id);
  if (reporter == nullptr || request.serial > reporter->reply.serial) return std::nullopt;
  return request.serial == reporter->reply.serial ? reporter->reply
                                                  : CreditReply{.serial = request.serial};
}

bool CreditHistory::may_have_counted(TimePoint now, std::uint64_t account_id,
                                     const CreditRequest& request) const {
  // A request that follows this process's reply to the previous one has reached no other process.
  // The last request of a match does not await that reply.
  const Reporter* reporter = find_reporter(account_id, request.reporter_id);
  if (reporter != nullptr && request.age <= now - reporter->time) return false;
  const Duration known_duration = std::min(now - start_time_, 2 * max_credit_request_age);
  return request.age > 0us && request.age > known_duration - max_transit_time;
}

void CreditHistory::add_reply(TimePoint now, std::uint64_t account_id, std::uint64_t reporter_id,
                              const CreditReply& reply) {
  std::vector<Reporter>& reporters = reporters_[account_id];
  std::erase_if(reporters, [&](const Reporter& reporter) { return reporter.id == reporter_id; });
  if (reporters.size() == max_reporter_count) reporters.erase(reporters.begin());
  reporters.push_back({reporter_id, now, reply});
}

void CreditHistory::remove_expired(TimePoint now) {
  for (auto& [account_id, reporters] : reporters_) {
    std::erase_if(reporters, [&](const Reporter& reporter) {
      return now - reporter.time > 2 * max_credit_request_age;
    });
  }
  std::erase_if(reporters_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace fogrelay::scheduler
