// Measures the capacity that an edge delivers now, and paces the edge accordingly.
#pragma once

#include <vector>

#include "transport/capacity_estimator.h"
#include "transport/channel.h"
#include "transport/paced_network.h"
#include "wire/messages.h"

namespace fogrelay::edge {

// Probes a few clients in turn. They report the arrival time, so their own egress does not count.
// Players' paths are noisier, so they are probed only while there are few fog nodes and edges.
class EgressMonitor {
 public:
  // The references must outlive *this.
  EgressMonitor(Bitrate cap, PacedNetwork& network, ChannelServer& server)
      : network_(network),
        server_(server),
        estimator_(cap, LinkKind::dedicated, network.get_time()),
        cap_(cap) {}

  // Call before anything is sent at `now`. `has_backlog`: stream data has been waiting for the
  // network since the previous call.
  void advance_time(TimePoint now, bool has_backlog);
  // Call for every message from a client.
  void handle_message(TimePoint now, PeerIndex peer, const ControlMessage& message);
  void handle_close(PeerIndex peer);
  // Call every 25 ms, before any stream data is sent at `now`.
  void update_estimate(TimePoint now, Bitrate planned_load);
  // Call every 25 ms, after all stream data of `now`. Has no effect if no probe is due. A probe
  // of an edge that `lacks_cpu_time` would wait for a core, which would read as a slower link.
  void send_probe(TimePoint now, bool lacks_cpu_time);

  // The wire rate to plan for. It is the cap unless the link, the CPU or the host delivers less.
  [[nodiscard]] Bitrate get_capacity() const { return estimator_.get_capacity(); }
  // How long the capacity has been below the cap, or zero if the edge is not at that limit now.
  [[nodiscard]] Duration get_shortfall_duration(TimePoint now) const {
    return is_saturated() ? now - intact_time_ : 0us;
  }
  // True while the link, the CPU or the host limits what the edge sends.
  [[nodiscard]] bool is_saturated() const { return estimator_.is_saturated(); }
  // True if the edge's packets are late. It precedes is_saturated.
  [[nodiscard]] bool is_delayed() const {
    return is_saturated() || estimator_.are_probes_delayed(2);
  }
  // While it is true, the edge must send no stream data. A call of send_probe ends the pause.
  [[nodiscard]] bool is_paused() const { return estimator_.is_paused(); }

 private:
  struct Target {
    PeerIndex peer = 0;
    PeerRole role{};
    TimePoint receive_time;
    TimePoint probe_time = infinite_past;
    std::vector<TimePoint> unanswered_probe_times;
    std::uint32_t baseline_sample_count = 0;  // Samples taken without congestion.
    Duration probe_arrival_time{};            // In its last reply, on its own clock.
    DelayBaseline baseline;
    DelayBaseline return_baseline;
    std::int64_t reply_count = 0;
    Duration mean_return_delay{};  // Above return_baseline.
  };
  void add_target(TimePoint now, PeerIndex peer);
  [[nodiscard]] bool needs_player_targets() const;
  void probe_target(TimePoint now, Target& target);
  void handle_reply(TimePoint now, Target& target, const DelayProbe& reply);

  PacedNetwork& network_;
  ChannelServer& server_;
  CapacityEstimator estimator_;
  Bitrate cap_;
  TimePoint intact_time_;  // When the capacity was last at the cap.
  std::vector<Target> targets_;
  TimePoint probe_time_ = infinite_past;
  TimePoint round_time_ = infinite_past;  // Of the latest probes to all targets.
};

}  // namespace fogrelay::edge
