// A player's connections to schedulers: its own in the order of their rank, and then lenders.
#pragma once

#include "transport/server_set.h"

namespace fogrelay::player {

struct SchedulerConnection : SiteConnection {
  std::uint32_t request_id = 0;
  // Names the scheduler in FogSources. Unlike its index, it outlasts a change of the sites.
  std::optional<std::size_t> id;
  std::optional<TimePoint> use_time;  // Of its last ticket, or of the last report on its nodes.
};

class SchedulerSet : public ServerSet<SchedulerConnection> {
 public:
  // The references must outlive *this.
  SchedulerSet(const ClientIdentity& identity, Network& network)
      : ServerSet(SiteService::scheduler, identity, network) {}

  // These two change the indices. A previous own scheduler that has issued tickets becomes a
  // lender. Returns true if the first site is another than before.
  bool set_own_sites(std::vector<Site> sites);
  // Returns the index of the site's scheduler, which may replace the least recently used lender.
  [[nodiscard]] std::size_t add_lender(const Site& site);
  // Each call greets the next own scheduler, starting with a new first one.
  void send_hello() { (*this)[hello_count_++ % own_count_].send_hello(); }
  [[nodiscard]] std::size_t get_own_count() const { return own_count_; }

 private:
  // Connects `sites`, and after them as many of the other schedulers in use as fit.
  void connect_sites(std::vector<Site> sites, bool keeps_unused);

  std::size_t own_count_ = 0;
  std::size_t hello_count_ = 0;
};

}  // namespace fogrelay::player
