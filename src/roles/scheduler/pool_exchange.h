// Polls the other schedulers for their free slots, and for the quotas of their accounts.
#pragma once

#include "policy/lender_directory.h"
#include "roles/scheduler/account_quotas.h"
#include "transport/peer_set.h"

namespace fogrelay::scheduler {

class PoolExchange {
 public:
  // Passes the replies to `directory` and `quotas`. The references must outlive *this.
  PoolExchange(const ServerConfig& config, std::uint32_t site_id, Network& network, Random& random,
               LenderDirectory& directory, AccountQuotas& quotas);

  void set_sites(const ClusterInfo& cluster);
  // Returns false if the datagram is for the scheduler's own channel server.
  [[nodiscard]] bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  void handle_timeout(TimePoint now);
  // Call about every second. Each request goes with the next poll of its account's home.
  void queue_quota_requests(TimePoint now);
  // No effect unless `site_id` is that of another site. The message may be lost.
  void send_message(TimePoint now, std::uint32_t site_id, const ControlMessage& message);
  // In increasing order. It lacks the own site once that has been removed.
  [[nodiscard]] const std::vector<std::uint32_t>& get_site_ids() const { return sorted_site_ids_; }
  [[nodiscard]] std::uint32_t get_site_list_version() const { return site_list_version_; }
  [[nodiscard]] TimePoint get_next_timeout() const { return poll_time_; }

 private:
  struct Scheduler : PeerConnection {
    std::vector<QuotaEntry> quota_requests;
  };

  std::uint32_t site_id_;
  std::vector<std::uint32_t> sorted_site_ids_;
  std::uint32_t site_list_version_ = 0;
  std::map<std::uint32_t, std::size_t> peer_indices_;  // By site id.
  LenderDirectory& directory_;
  AccountQuotas& quotas_;
  ClientIdentity identity_;
  PeerSet<Scheduler> peers_;
  std::size_t poll_count_;
  Duration poll_interval_{};  // Between the polls of successive peers.
  TimePoint poll_time_;
};

}  // namespace fogrelay::scheduler
