// Runs one node's role behind its access link, applies its faults, and records what it does.
#pragma once

#include <memory>

#include "base/input_deferral.h"
#include "base/node_proxy.h"
#include "base/pause_detector.h"
#include "testing/checker/recorder.h"
#include "testing/harness/host/cpu_budget.h"
#include "testing/harness/host/cpu_quota.h"
#include "testing/harness/host/role_factory.h"
#include "testing/harness/link/access_link.h"
#include "testing/harness/link/stripe_tamperer.h"
#include "testing/harness/run/shard_result.h"

namespace fogrelay::harness {

class OriginHarness;
class ServerMachine;

// What the hosts of one shard share.
struct HostServices {
  const RunPlan& plan;
  PacketCarrier& carrier;
  checker::Recorder& recorder;
  ShardResult& result;
  OriginHarness* origins = nullptr;  // Set in a shard that holds an origin.
  std::array<LinkCounters, role_count> link_counters{};
  // No role is given an earlier time. A shard that follows the real clock raises it.
  TimePoint earliest_time;
  bool shares_signature_checks = false;  // As in ShardSetup.
};

class NodeHost final : private Network, private PlayerOutput {
 public:
  NodeHost(HostServices& services, NodeIndex node);  // `services` must outlive *this.
  ~NodeHost() override;

  // The node is off until a join or start action.
  void apply_action(TimePoint now, const Action& action);
  // See AccessLink::pass_downlink.
  [[nodiscard]] std::optional<TimePoint> pass_downlink(const Packet& packet);
  // `envelope` has passed the downlink.
  void deliver_datagram(const Envelope& envelope, ByteView datagram);
  // Handles the role's timeouts before `end`.
  void run_timeouts(TimePoint end);
  [[nodiscard]] TimePoint get_wake_time() const { return wake_time_; }
  [[nodiscard]] TimePoint get_last_event_time() const { return now_; }

  // Calls function(role, role's time), unless the node is down or paused. Under a cpu_limit the
  // call may be postponed, so `function` must own what it reads.
  template <typename Function>
  void call_role(TimePoint now, Function&& function) {
    if (!is_responsive()) return;
    auto call = [this, function = std::forward<Function>(function)](Node&, TimePoint time) {
      function(*role_, time);
    };
    if (!try_postpone_input(now)) return run_role(now, call);
    postponed_calls_.emplace_back(std::move(call));
  }
  [[nodiscard]] const FaultState& get_faults() const { return faults_; }
  [[nodiscard]] bool is_responsive() const { return role_ && !faults_.is_paused; }
  [[nodiscard]] const Node* get_role() const { return role_.get(); }  // Null while down.
  [[nodiscard]] NodeIndex get_node() const { return node_; }
  void collect_metrics(MetricSink& sink) const;  // The node must be up.

 private:
  struct LinkTotals {
    std::uint64_t sent_wire_size = 0;
    std::uint64_t client_datagram_count = 0;  // Without WebRTC's own.
    std::uint64_t socket_overflow_count = 0;
  };
  struct BufferedDatagram {
    Address source;
    Bytes bytes;
    TimePoint arrival_time;
  };
  void send(const Address& destination, ByteView header, ByteView payload) override;
  void send_from_alternate_port(const Address& destination, ByteView datagram) override;
  void trace_message(Direction direction, const Address& peer, ByteView plaintext) override;
  void trace_stripe_key(const Address& peer, const Key128& key) override {
    recorder_.record_stripe_key(peer, key);
  }
  [[nodiscard]] std::optional<SendProgress> get_send_progress() const override;
  void play_chunk(const PlayedChunk& chunk) override;
  void report_skip(SequenceNumber sequence, SkipReason reason) override;
  void report_late_skip(TrackId track_id, SequenceNumber sequence, SkipReason reason) override;
  void report_rendition(const RenditionChange& change) override;
  void report_notice(PlayerNotice notice, std::string_view detail) override;

  void advance_time(TimePoint now) {
    now_ = std::max({now_, now, services_.earliest_time});
    pause_detector_.advance_time(*driven_node_, now_ + clock_origin_);
  }
  template <typename Function>
  void run_role(TimePoint now, Function&& function) {
    advance_time(now);
    function(*driven_node_, now_ + clock_origin_);
    wake_time_ = std::max(now_, driven_node_->get_next_timeout() - clock_origin_);
    if (cpu_budget_ && !socket_buffer_.empty()) wake_time_ = now_;
    defers_input_ =
        !cpu_quota_ && !cpu_budget_ && should_defer_input(*driven_node_, now_ + clock_origin_);
  }
  // The first time from `now` on at which the node has CPU time, or nullopt if it runs now.
  [[nodiscard]] std::optional<TimePoint> find_resume_time(TimePoint now) const;
  // True if the node's input must wait for CPU time. The node then wakes as soon as it may.
  [[nodiscard]] bool try_postpone_input(TimePoint now);
  [[nodiscard]] bool has_postponed_input() const {
    return !socket_buffer_.empty() || !postponed_calls_.empty();
  }
  void hand_over_postponed_input(TimePoint now);
  // Returns the time at which the node has stopped reading.
  [[nodiscard]] TimePoint read_socket_buffer(TimePoint now);
  [[nodiscard]] std::size_t get_buffered_size(const Address& source, std::size_t size) const;
  [[nodiscard]] bool is_server_address(const Address& address) const;
  void count_socket_overflow();
  void update_cpu_quota(const FaultState& previous_faults);
  void transmit_datagram(const Address& destination, ByteView header, ByteView payload,
                         bool uses_alternate_port);
  void hand_over_datagram(TimePoint now, NodeIndex source_node, const Address& source,
                          ByteView datagram);
  // Tells the checker if a packet that entered a link at envelope.time was lost on it.
  void record_loss(const Envelope& envelope, ByteView prefix, std::optional<TimePoint> exit_time);
  void apply_event(const Action& action);
  void send_command(const Action& action);
  void change_account();
  // Starts, stops or resumes the role to match the faults and sessions.
  void update_process();
  void start_process();
  void stop_process(bool is_graceful);
  [[nodiscard]] std::unique_ptr<Node> create_role(Incarnation incarnation,
                                                  std::optional<ServerConfig>& server_config);
  [[nodiscard]] TimePoint get_output_time() const {
    return std::max(now_, cpu_budget_ ? cpu_budget_->get_idle_time() : deferred_output_time_);
  }
  [[nodiscard]] checker::RunTime get_run_time() const {
    return services_.plan.to_run_time(get_output_time());
  }

  HostServices& services_;
  std::unique_ptr<NodeProxy> webrtc_model_;  // Null unless the node is a browser or may serve one.
  std::unique_ptr<Node> role_;
  std::unique_ptr<ServerMachine> server_;  // Null for a fog node or a player.
  Node* driven_node_ = nullptr;            // Calls pass through webrtc_model_ and server_ to role_.
  checker::NodeRecorder& recorder_;
  LinkCounters& counters_;
  TimePoint now_;
  TimePoint wake_time_ = infinite_future;
  TimePoint deferred_output_time_;
  Duration clock_origin_{};
  PauseDetector pause_detector_;
  NodeIndex node_;
  Role node_role_;
  bool is_switched_on_ = false;  // A viewer is present, or a fog node is within its uptime.
  bool defers_input_ = false;
  FaultState faults_;
  AccessLink link_;
  std::unique_ptr<StripeTamperer> tamperer_;
  std::vector<std::uint16_t> active_events_;
  std::optional<Action> missed_drain_;  // The operator repeats it once the server is reachable.
  std::uint32_t start_count_ = 0;
  std::uint32_t session_index_ = 0;
  std::vector<BufferedDatagram> socket_buffer_;  // Fills while the node does not run.
  std::size_t socket_buffer_size_ = 0;
  Duration input_delay_{};                 // Of the buffered datagram that the role is handling.
  std::unique_ptr<CpuQuota> cpu_quota_;    // Null without a cpu_limit.
  std::unique_ptr<CpuBudget> cpu_budget_;  // Null without a core count.
  std::unique_ptr<LinkTotals> server_totals_;  // Null for a fog node or a player.
  Histogram* request_counts_ = nullptr;        // Of an edge; see edge_request_key.
  std::vector<std::function<void(Node&, TimePoint)>> postponed_calls_;
};

}  // namespace fogrelay::harness
