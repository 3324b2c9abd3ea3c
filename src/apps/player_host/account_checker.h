// Asks the cluster whether the accounts of a home gateway's devices are revoked.
#pragma once

#include <map>
#include <mutex>

#include "base/node.h"
#include "transport/channel_client.h"
#include "wire/cluster.h"

namespace fogrelay::player_host {

// A scheduler refuses the handshake of a revoked account, and counts an accepted one as no stream.
// It allows one channel per address, so the checks run in turn, and on a socket of their own.
class AccountChecker final : public Node {
 public:
  // `network` must outlive *this.
  AccountChecker(const ClusterInfo& cluster, AddressResolver resolve_address, Network& network,
                 const Key256& random_seed);

  // These three are thread-safe. An account is checked for as long as is_revoked is called for it,
  // and is not revoked until a scheduler has said so.
  [[nodiscard]] bool is_revoked(TimePoint now, const std::string& subject,
                                const std::string& token);
  // True if the verdict precedes `request_time`. The next check then follows within a second.
  [[nodiscard]] bool is_verdict_outdated(TimePoint request_time, const std::string& subject);
  void set_sites(const std::vector<Site>& sites);

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override { return next_timeout_; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

 private:
  struct Account {
    std::string token;
    TimePoint use_time;
    TimePoint due_time = infinite_past;
    TimePoint verdict_time = infinite_past;
    bool is_revoked = false;
  };
  void start_check(TimePoint now, const std::string& subject, const std::string& token);

  Key256 server_public_key_;
  Key256 origin_public_key_;
  AddressResolver resolve_address_;
  Network& network_;
  Random random_;
  TimePoint next_timeout_;
  std::size_t site_index_;  // It advances after a check without a verdict.
  // The check in progress.
  std::string subject_;
  TimePoint deadline_;
  std::optional<ClientIdentity> identity_;
  std::optional<ChannelClient> channel_;
  std::mutex mutex_;  // Guards the two members below.
  std::vector<Site> sites_;
  std::map<std::string, Account> accounts_;  // By subject.
};

}  // namespace fogrelay::player_host
