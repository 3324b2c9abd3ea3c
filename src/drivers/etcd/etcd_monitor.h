// Origins use etcd only to elect a leader. Without this monitor, a failed member or an expired
// certificate would first show when a failover fails.
#pragma once

#include <algorithm>

#include "drivers/etcd/etcd_election.h"

namespace fogrelay::etcd {

// Reads from each member, and checks that it accepts writes. One that has not joined the others has
// no quorum, so its read fails.
class EtcdMonitor {
 public:
  explicit EtcdMonitor(EtcdOptions options) {
    options.probes_writes = true;
    for (const Address& endpoint : std::exchange(options.endpoints, {})) {
      options.endpoints = {endpoint};
      members_.push_back({create_etcd_election(options, [] {})});
    }
  }

  // Collects the previous reads and starts the next. Returns true if count_failing() has changed.
  bool update_state(TimePoint now) {
    const std::size_t previous_count = count_failing();
    for (Member& member : members_) {
      if (const std::optional<CampaignResult> result = member.reader->poll_campaign_result(now)) {
        member.is_failing = !result->error.empty();
        member.is_reading = false;
        if (member.is_failing) error_ = result->error;
      }
      if (!std::exchange(member.is_reading, true)) member.reader->start_campaign(now, {});
    }
    return count_failing() != previous_count;
  }

  [[nodiscard]] std::size_t count_failing() const {
    return std::ranges::count(members_, true, &Member::is_failing);
  }
  [[nodiscard]] bool is_failing() const { return count_failing() == members_.size(); }
  [[nodiscard]] const std::string& get_error() const { return error_; }  // The latest.

 private:
  struct Member {
    std::unique_ptr<Election> reader;
    bool is_reading = false;
    bool is_failing = false;
  };

  std::vector<Member> members_;
  std::string error_;
};

}  // namespace fogrelay::etcd
