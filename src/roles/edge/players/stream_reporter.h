// Sends the claim of each running stream to its account's home scheduler, and to that scheduler's
// successors while it does not answer. It opens no channel. All sites can seal a reply, so a
// verdict counts only if it answers a claim that was sent to its scheduler. See
// journal/stolen-site.md.
#pragma once

#include <deque>

#include "base/node.h"
#include "base/random.h"
#include "policy/stream_evidence.h"
#include "wire/cluster.h"

namespace fogrelay::edge {

class StreamReporter {
 public:
  using VerdictHandler = std::function<void(TimePoint now, const StreamClaim& claim)>;

  // The references must outlive *this.
  StreamReporter(const ServerConfig& config, Network& network, VerdictHandler handle_verdict);

  void set_sites(const ClusterInfo& cluster);
  // Returns false if the datagram has another type.
  [[nodiscard]] bool handle_datagram(TimePoint now, ByteView datagram);
  // Queues `claims`, and sends the batches that are due. Call many times per second.
  void send_claims(TimePoint now, const std::vector<RunningStream>& claims);

 private:
  struct SentClaim {
    TimePoint time;
    std::uint64_t viewer_id = 0;
    std::uint64_t player_id = 0;
  };
  struct Scheduler {
    Site site;
    std::vector<RunningStream> claims;
    TimePoint due_time;
    TimePoint unanswered_time = infinite_future;  // Of the oldest report since the last reply.
    Duration clock_offset{};  // The scheduler's clock is at least this far ahead.
    std::size_t address_round = 0;
    std::deque<SentClaim> sent_claims;  // Those of the last max_reply_age, the oldest first.

    [[nodiscard]] bool is_silent(TimePoint now) const;
  };
  void send_batch(TimePoint now, Scheduler& scheduler);

  const ServerConfig& config_;
  Network& network_;
  Random random_;
  VerdictHandler handle_verdict_;
  std::vector<Scheduler> schedulers_;  // Sorted by site id, as get_home_index requires.
};

}  // namespace fogrelay::edge
