// Keeps a fog node registered with the highest-ranked scheduler that works, and with the
// schedulers to which that one lends it.
#pragma once

#include <span>
#include <vector>

#include "policy/site_locator.h"
#include "transport/delivery_meter.h"

namespace fogrelay::fog {

class Registration {
 public:
  // The references must outlive *this.
  Registration(SiteSelector& sites, const ClientIdentity& identity, Network& network,
               Random& random);

  void set_sites(TimePoint now, const std::vector<Site>& sites);

  struct Result {
    std::optional<Duration> queue_delay;  // On the node's uplink. Set by a heartbeat reply.
    std::optional<Introduction> introduction;
    std::optional<ReceiptStatus> receipt_status;
    std::uint32_t site_id = 0;  // Of the sender.
  };
  // Returns nullopt if the datagram is from none of the schedulers.
  [[nodiscard]] std::optional<Result> handle_datagram(TimePoint now, const Address& source,
                                                      ByteView datagram);
  // Fills in the fields of `heartbeat` that depend on the scheduler, and sends it where it is due.
  void send_heartbeats(TimePoint now, Heartbeat& heartbeat);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(next_timeout_, locator_.get_next_timeout());
  }
  // Sends the next heartbeat as soon as the minimum interval allows.
  void request_heartbeat(TimePoint now);
  // The scheduler of `site_id` may be one that the node has left.
  void send_receipts(TimePoint now, std::uint32_t site_id, const ReceiptReport& report);
  void close_channels() { schedulers_.close_channels(); }

  // Returns the key of the subscription `id`, if a scheduler issued `ticket` for it, and reports
  // the ticket's arrival to that scheduler.
  [[nodiscard]] std::optional<Key128> redeem_ticket(std::uint64_t id, const Ticket& ticket,
                                                    const Address& player_address);

  // True once the scheduler knows that the node has a feed.
  [[nodiscard]] bool is_assignable(TimePoint now) const;
  [[nodiscard]] bool have_schedulers_failed(TimePoint now) const {
    return std::ranges::all_of(
               get_own_schedulers(),
               [&](const SchedulerState& scheduler) { return scheduler.is_silent(now); }) ||
           now - unusable_time_.value_or(now) > unusable_sites_timeout;
  }
  // True while the current scheduler's probes from its other port arrive.
  [[nodiscard]] bool receives_probes() const {
    return schedulers_[current_index_].receives_probes();
  }
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }
  // The site of the current scheduler, if that answers heartbeats.
  [[nodiscard]] std::optional<std::uint32_t> find_site_id(TimePoint now) const;
  [[nodiscard]] const Bytes& get_stripe_indices() const { return stripe_indices_; }
  [[nodiscard]] const ChannelClient& get_channel() const { return schedulers_[current_index_]; }
  // While no scheduler is usable, the current one may be the only one that does not answer.
  [[nodiscard]] bool is_refused() const {
    return get_channel().is_denied() ||
           (unusable_time_ && std::ranges::any_of(get_own_schedulers(), &ChannelClient::is_denied));
  }

 private:
  // After this long with only draining or silent schedulers, the node draws other sites.
  static constexpr Duration unusable_sites_timeout = 5s;

  static constexpr std::uint32_t max_lost_probe_count = 4;

  // Lasts as long as one channel.
  struct Session {
    DelayBaseline baseline;
    Duration scheduler_time{};
    std::uint32_t redeemed_serial = 0;
    std::uint32_t probe_count = 0;
    std::optional<TimePoint> feed_report_time;
    bool is_assignable = false;
  };
  struct SchedulerState : SiteConnection {
    Session session;
    // Set while the node is lent to the scheduler: the time of the order, or of the last reply.
    std::optional<TimePoint> loan_time;
    TimePoint receipt_time = infinite_past;  // Of the last ReceiptReport.
    std::uint32_t lost_probe_count = 0;      // Requested since the last one arrived.
    std::optional<Address> probed_address;   // The node's public address at the last heartbeat.

    [[nodiscard]] bool receives_probes() const {
      return has_received_probe() && lost_probe_count <= max_lost_probe_count;
    }
  };
  [[nodiscard]] std::span<const SchedulerState> get_own_schedulers() const {
    return {schedulers_.begin(), own_count_};
  }
  // Returns nullptr if the site has no known address. It may move the other schedulers.
  [[nodiscard]] SchedulerState* connect_scheduler(std::uint32_t site_id);
  // Connects `sites`, and after them the borrowers and the latest receivers of receipts.
  void connect_sites(std::vector<Site> sites);
  void start_loan(TimePoint now, std::uint32_t site_id);
  [[nodiscard]] std::vector<std::uint32_t> list_borrowers() const;
  void send_heartbeat(TimePoint now, SchedulerState& scheduler, Heartbeat& heartbeat);
  static void request_probe_if_due(SchedulerState& scheduler);
  [[nodiscard]] Duration handle_reply(TimePoint now, SchedulerState& scheduler,
                                      const HeartbeatReply& reply);

  SiteSelector& sites_;
  Random& random_;
  SiteLocator locator_;
  TimePoint search_time_ = infinite_past;
  std::uint32_t site_list_version_ = 0;
  // The node's own in the order of their rank, and then borrowers and former ones that get
  // receipts. A server accepts only one channel from an address, so each scheduler appears once.
  ServerSet<SchedulerState> schedulers_;
  std::size_t own_count_ = 0;
  std::size_t current_index_ = 0;
  Heartbeat lent_heartbeat_;  // The last one that has gone to the borrowers.
  Bytes stripe_indices_;
  bool is_suspended_ = false;
  std::optional<TimePoint> unusable_time_;  // Since then, no scheduler has been working.
  TimePoint next_timeout_ = infinite_past;
};

}  // namespace fogrelay::fog
