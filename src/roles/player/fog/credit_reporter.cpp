#include "roles/player/fog/credit_reporter.h"

#include <algorithm>
#include <utility>

#include "base/map_lookup.h"
#include "wire/credit.h"

namespace fogrelay::player {
namespace {

constexpr Duration min_retry_interval = 1s;
constexpr Duration max_retry_interval = 4s;
constexpr std::size_t max_header_size = 64;
constexpr std::size_t max_entry_size = 25;
constexpr std::uint32_t min_ignored_request_count = 2;

void add_saturated(std::uint32_t& total, std::uint32_t count) {
  total += std::min(count, UINT32_MAX - total);
}

}  // namespace

void CreditReporter::add_bytes(const FogGrant& grant, std::uint32_t site_id,
                               std::uint32_t byte_count) {
  if (grant.cluster_receipt == 0 || (byte_count == 0 && !balances_.contains(grant.node_id))) return;
  Balance& balance =
      balances_.try_emplace(grant.node_id, Balance{{grant.node_id, grant.cluster_receipt}})
          .first->second;
  balance.site_id = site_id;
  if (byte_count > 0) balance.delivery_time.reset();
  add_saturated(balance.entry.byte_count, byte_count);
}

void CreditReporter::open_requests(TimePoint now, const CreditRequest& header,
                                   std::size_t max_message_size, bool is_final) {
  std::erase_if(requests_, [&](const OpenRequest& request) {
    return now - request.first_send_time.value_or(now) > max_credit_request_age;
  });
  std::erase_if(balances_, [&](const auto& entry) {
    return now - entry.second.delivery_time.value_or(now) > max_credit_request_age;
  });
  std::vector<Balance*> due_balances;
  for (auto& [node_id, balance] : balances_) {
    balance.delivery_time = balance.delivery_time.value_or(now);
    if (balance.entry.byte_count > 0) due_balances.push_back(&balance);
  }
  // A balance that does not fit grows, and so overtakes those that a scheduler keeps returning.
  std::ranges::stable_sort(due_balances, std::greater{},
                           [](const Balance* balance) { return balance->entry.byte_count; });
  const std::size_t max_entry_count = (max_message_size - max_header_size) / max_entry_size;
  for (Balance* balance : due_balances) {
    OpenRequest* request = find_open_request(balance->site_id);
    if (request == nullptr || request->first_send_time ||
        request->message.entries.size() >= max_entry_count) {
      if (request != nullptr && !is_final) continue;
      request = &requests_.emplace_back(OpenRequest{balance->site_id, header});
      request->message.serial = ++last_serial_;
      request->next_send_time = now;
    }
    request->message.entries.push_back(balance->entry);
    balance->entry.byte_count = 0;
  }
  is_final_ = is_final;
  if (!is_final) return;
  for (OpenRequest& request : requests_) request.next_send_time = now;
}

void CreditReporter::send_requests(TimePoint now, const Sender& send_request) {
  const bool is_final = std::exchange(is_final_, false);
  for (OpenRequest& request : requests_) {
    if (now < request.next_send_time) continue;
    // A scheduler ignores a serial below the latest that it has received.
    const auto oldest = std::ranges::find(requests_, request.site_id, &OpenRequest::site_id);
    if (!is_final && &*oldest != &request) continue;
    request.first_send_time = request.first_send_time.value_or(now);
    request.message.age = request.was_sent ? now - *request.first_send_time : 0us;
    request.next_send_time =
        now + std::clamp(request.message.age, min_retry_interval, max_retry_interval);
    if (std::uint32_t* count = find_value(unanswered_counts_, request.site_id)) ++*count;
    if (send_request(request.site_id, request.message) && !std::exchange(request.was_sent, true))
      request.first_send_time = now;
    if (is_final) send_request(request.site_id, request.message);  // An exit allows no retry.
  }
}

void CreditReporter::record_handshake(TimePoint now, std::uint32_t site_id) {
  unanswered_counts_.try_emplace(site_id, 0);
  for (OpenRequest& request : requests_) {
    if (request.site_id == site_id) request.next_send_time = now;
  }
}

bool CreditReporter::ignores_requests(std::uint32_t site_id) const {
  const std::uint32_t* count = find_value(unanswered_counts_, site_id);
  return count != nullptr && *count >= min_ignored_request_count;
}

void CreditReporter::handle_reply(std::uint32_t site_id, const CreditReply& reply) {
  record_request_support(site_id);
  const auto is_answered = [&](const OpenRequest& request) {
    return request.site_id == site_id && request.message.serial == reply.serial;
  };
  if (std::erase_if(requests_, is_answered) == 0) return;
  for (const CreditEntry& entry : reply.entries) {
    Balance* balance = find_value(balances_, entry.node_id);
    if (balance == nullptr) continue;
    balance->entry.receipt = entry.receipt;
    add_saturated(balance->entry.byte_count, entry.byte_count);
  }
}

CreditReporter::OpenRequest* CreditReporter::find_open_request(std::uint32_t site_id) {
  const auto request =
      std::ranges::find(requests_.rbegin(), requests_.rend(), site_id, &OpenRequest::site_id);
  return request == requests_.rend() ? nullptr : &*request;
}

}  // namespace fogrelay::player
