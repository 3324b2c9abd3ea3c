// A player's connections to schedulers: its own in the order of their rank, and then former ones,
// which get the reports on their nodes.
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

  // Changes the indices. A previous own scheduler that has issued tickets stays connected. Returns
  // true if the first site is another than before.
  bool set_own_sites(std::vector<Site> sites);
  // Each call greets the next own scheduler, starting with a new first one.
  void send_hello() { (*this)[hello_count_++ % own_count_].send_hello(); }
  [[nodiscard]] std::size_t get_own_count() const { return own_count_; }

 private:
  std::size_t own_count_ = 0;
  std::size_t hello_count_ = 0;
};

}  // namespace fogrelay::player
