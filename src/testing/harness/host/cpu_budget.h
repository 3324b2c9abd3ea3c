// The CPU time of a server whose scenario gives it a core count. journal/server-cpu-model.md has
// the measurements behind the costs.
#pragma once

#include <unordered_set>

#include "base/handshake_quota.h"
#include "base/node.h"
#include "base/role.h"

namespace fogrelay::harness {

// CPU time in microseconds.
struct CpuCost {
  double role_thread_us = 0;
  double other_threads_us = 0;  // Those for input and sending.
  double background_us = 0;     // Key exchanges, whose threads get only idle cores.
};

// The real program of a site with 40,000 viewers.
struct ServerCosts {
  double core_count = 0;
  double fixed_role_thread_fraction = 0;  // Timers and scans of all sessions.
  double fixed_other_core_count = 0;      // The other threads' wake-ups.
  double max_queued_datagram_count = 0;
  double max_background_us = 0;  // Queued key exchanges. A further one is dropped.
  bool has_input_shards = false;
  CpuCost received_datagram;
  CpuCost received_message;
  CpuCost channel_handshake;   // Of a new viewer.
  CpuCost admitted_handshake;  // Of a viewer with a lease, a fog node or a server.
  CpuCost webrtc_handshake;
  CpuCost sent_message;
  CpuCost sent_message_byte;
  CpuCost send_call;
  CpuCost sent_datagram;
  CpuCost sent_webrtc_datagram;  // In addition to sent_datagram.
};

// `role` is Role::edge or Role::scheduler.
[[nodiscard]] const ServerCosts& get_server_costs(Role role);
// `core_count` as a share of a full site's cores, at most 1. Zero means unlimited, and gives 1.
[[nodiscard]] double get_site_share(Role role, double core_count);

// Work occupies two resources: the role's one thread, and all cores together. A server with fewer
// cores than a full site has the same share of that thread; more cores do not make it faster.
class CpuBudget {
 public:
  // `core_count` must be positive.
  CpuBudget(Role role, double core_count);

  // Each charges work that starts at `now`, or after all earlier work. Traffic between servers does
  // not grow with the audience, so with `is_server` a smaller site pays only its share.
  // Returns false if the server drops the datagram: a key exchange for which it has no idle core.
  [[nodiscard]] bool charge_receive(TimePoint now, const Address& source, ByteView datagram,
                                    bool is_server);
  void charge_message(TimePoint now, Direction direction, std::size_t size, bool is_server);
  // Consecutive datagrams of one size and destination share a send call, as with UDP GSO.
  void charge_send(TimePoint now, const Address& destination, std::size_t size, bool is_server);

  // Returns true, and charges the reading, if the server's threads drop a datagram that has waited
  // for `queue_delay`. `role` gets no call that changes it.
  [[nodiscard]] bool try_shed_datagram(TimePoint now, const Address& source, ByteView datagram,
                                       Duration queue_delay, const Node& role);
  // True if `datagram` has a socket of its own, and so overtakes the queued input of clients.
  [[nodiscard]] bool has_priority(ByteView datagram) const;
  // When the role's thread has finished all charged work.
  [[nodiscard]] TimePoint get_idle_time() const;
  // The part of the socket buffer that one datagram occupies.
  [[nodiscard]] double get_buffer_fraction(bool is_server) const;
  void collect_metrics(MetricSink& sink) const;

 private:
  struct Resource {
    // Returns the CPU time that was idle before it.
    double add_work(double start_time_us, double work_us);

    double core_count = 0;
    double idle_time_us = 0;
    double busy_duration_us = 0;
  };

  [[nodiscard]] bool try_charge_handshake(TimePoint now, const CpuCost& cost, bool is_server);
  void charge_cost(TimePoint now, const CpuCost& cost, bool is_server, double count = 1);

  const ServerCosts& costs_;
  double site_share_;
  HandshakeQuota handshake_quota_;
  Resource role_thread_;
  Resource all_cores_;
  double background_backlog_us_ = 0;
  std::uint64_t client_message_count_ = 0;
  std::unordered_set<std::uint64_t> connection_ids_;  // Of the charged handshakes.
  Address previous_destination_;
  std::size_t previous_size_ = 0;
  TimePoint previous_send_time_;
};

}  // namespace fogrelay::harness
