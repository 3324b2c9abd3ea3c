// Gets the bytes that fog nodes have delivered to a player credited exactly once.
#pragma once

#include <functional>
#include <map>

#include "wire/messages.h"

namespace fogrelay::player {

// A node's bytes are either in its balance, or in the one open request to a scheduler. That request
// goes to no other scheduler, since only the first knows whether it has counted.
class CreditReporter {
 public:
  // Sends the request to the scheduler of `site_id`. It may be lost. Returns false if it has no
  // connection to that scheduler.
  using Sender = std::function<bool(std::uint32_t site_id, const CreditRequest& request)>;

  // `site_id` is that of the node's present scheduler, which bounds the node's credit.
  void add_bytes(const FogGrant& grant, std::uint32_t site_id, std::uint32_t byte_count);
  // Moves the balances into requests of at most `max_message_size` bytes, which send_requests
  // sends. `is_final`: no reply will be awaited, so open requests hold back nothing.
  void open_requests(TimePoint now, const CreditRequest& header, std::size_t max_message_size,
                     bool is_final);
  // Call several times a second. Sends the new requests, and repeats the unanswered ones.
  void send_requests(TimePoint now, const Sender& send_request);
  void handle_reply(std::uint32_t site_id, const CreditReply& reply);
  // Discards the bytes that are in no open request.
  void clear_balances() { balances_.clear(); }
  // The scheduler of `site_id` has answered a handshake, and may now run another version.
  // Its open requests are repeated at once.
  void record_handshake(TimePoint now, std::uint32_t site_id);
  // The scheduler of `site_id` has sent a CreditReply or a FogGrant::cluster_receipt.
  void record_request_support(std::uint32_t site_id) { unanswered_counts_.erase(site_id); }
  // True if the scheduler of `site_id` has answered a handshake but none of several requests since,
  // as one of 0.2.0 does. Only FogGrant::receipt then earns credit.
  [[nodiscard]] bool ignores_requests(std::uint32_t site_id) const;

 private:
  struct Balance {
    CreditEntry entry;
    std::uint32_t site_id = 0;
    std::optional<TimePoint> delivery_time;  // Unset if bytes have arrived since open_requests.
  };
  struct OpenRequest {
    std::uint32_t site_id = 0;
    CreditRequest message;
    std::optional<TimePoint> first_send_time;  // Of the first attempt, until was_sent.
    TimePoint next_send_time;
    bool was_sent = false;
  };
  [[nodiscard]] OpenRequest* find_open_request(std::uint32_t site_id);

  std::map<std::uint64_t, Balance> balances_;                 // By node id.
  std::vector<OpenRequest> requests_;                         // In the order of their serials.
  std::map<std::uint32_t, std::uint32_t> unanswered_counts_;  // Since a handshake, by site id.
  std::uint32_t last_serial_ = 0;
  bool is_final_ = false;  // From open_requests until the next send_requests.
};

}  // namespace fogrelay::player
