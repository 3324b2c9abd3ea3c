#include "roles/edge/capacity/egress_monitor.h"

#include <utility>

namespace fogrelay::edge {
namespace {

constexpr std::ptrdiff_t max_home_target_count = 8;
constexpr std::ptrdiff_t max_edge_target_count = 4;
constexpr std::size_t min_player_target_count = 5;  // Fewer may all have narrow downlinks.
// With fewer fog nodes and edges, a queue in front of one would count as this edge's own.
constexpr std::ptrdiff_t min_node_target_count = 3;
constexpr Duration max_call_interval = 50ms;  // Two ticks.
constexpr Duration target_timeout = 3s;       // A fog node's standby channel is idle for 2 s.
constexpr Duration idle_probe_interval = 100ms;
constexpr Duration min_target_probe_interval = 50ms;
constexpr Duration min_arrival_interval = 5ms;
constexpr Duration tolerated_jitter = 20ms;
constexpr std::int64_t jitter_sample_count = 16;
constexpr std::uint32_t min_baseline_sample_count = 2;

}  // namespace

void EgressMonitor::advance_time(TimePoint now, bool has_backlog) {
  if (now - network_.get_time() > max_call_interval) estimator_.record_pause(now);
  network_.advance_time(now, has_backlog && !is_paused());
  estimator_.record_progress(now, network_.get_sent_byte_count(), has_backlog);
}

void EgressMonitor::update_estimate(TimePoint now, Bitrate planned_load) {
  estimator_.set_planned_load(planned_load);
  estimator_.update_estimate();
  if (get_capacity() >= cap_) intact_time_ = now;
  network_.set_limit(estimator_.get_pacing_limit());
}

void EgressMonitor::handle_message(TimePoint now, PeerIndex peer, const ControlMessage& message) {
  const auto target = std::ranges::find(targets_, peer, &Target::peer);
  if (target != targets_.end()) {
    target->receive_time = now;
    if (const auto* reply = std::get_if<DelayProbe>(&message)) handle_reply(now, *target, *reply);
  } else {
    add_target(now, peer);
  }
}

void EgressMonitor::add_target(TimePoint now, PeerIndex peer) {
  const Peer& client = server_.get_peer(peer);
  const PeerRole role = client.role;
  if (client.is_reliable()) return;  // Its retransmissions would read as queueing.
  if (role == PeerRole::viewer && !needs_player_targets()) return;
  if (std::ranges::count(targets_, role, &Target::role) <
      (role == PeerRole::server ? max_edge_target_count : max_home_target_count)) {
    targets_.push_back({.peer = peer, .role = role, .receive_time = now});
  }
  if (!needs_player_targets())
    std::erase_if(targets_, [](const Target& target) { return target.role == PeerRole::viewer; });
}

bool EgressMonitor::needs_player_targets() const {
  return std::ssize(targets_) - std::ranges::count(targets_, PeerRole::viewer, &Target::role) <
         min_node_target_count;
}

void EgressMonitor::handle_reply(TimePoint now, Target& target, const DelayProbe& reply) {
  const TimePoint send_time{reply.send_time};
  if (std::erase(target.unanswered_probe_times, send_time) == 0 || reply.receive_time < 0us ||
      TimePoint{reply.receive_time} > infinite_future) {
    return;
  }
  // Probes that arrive together have waited while the target was paused, unless the edge paused.
  if (reply.receive_time - std::exchange(target.probe_arrival_time, reply.receive_time) <
          min_arrival_interval &&
      send_time != round_time_)
    return;
  Duration queue_delay = target.baseline.add_sample(now, reply.receive_time - reply.send_time);
  if (target.role != PeerRole::server) {
    // The jitter of a home's link also shows in replies, which do not pass the egress queue.
    Duration return_delay =
        target.return_baseline.add_sample(now, now.time_since_epoch() - reply.receive_time);
    // A delay spike is no jitter.
    if (target.reply_count >= jitter_sample_count / 2)
      return_delay = std::min(return_delay, 2 * target.mean_return_delay + tolerated_jitter);
    target.mean_return_delay += (return_delay - target.mean_return_delay) /
                                std::min(++target.reply_count, jitter_sample_count);
    queue_delay -= std::clamp(2 * target.mean_return_delay - tolerated_jitter, 0us, queue_delay);
  }
  if (target.baseline_sample_count >= min_baseline_sample_count) {
    estimator_.add_sample(target.peer, {send_time, std::min(queue_delay, now - send_time)});
  } else if (!estimator_.is_congested()) {
    ++target.baseline_sample_count;
  }
}

void EgressMonitor::handle_close(PeerIndex peer) {
  std::erase_if(targets_, [&](const Target& target) { return target.peer == peer; });
}

void EgressMonitor::send_probe(TimePoint now, bool lacks_cpu_time) {
  if (estimator_.start_probe_round()) {
    round_time_ = now;
    for (Target& target : targets_) probe_target(now, target);
    return;
  }
  if (is_paused() || lacks_cpu_time ||
      (now - probe_time_ < idle_probe_interval && !estimator_.needs_frequent_samples())) {
    return;
  }
  std::erase_if(targets_, [&](const Target& target) {
    return target.probe_time - target.receive_time > target_timeout;
  });
  if (needs_player_targets() && targets_.size() < min_player_target_count) return;
  const auto target = std::ranges::min_element(targets_, {}, &Target::probe_time);
  if (target != targets_.end() && now - target->probe_time >= min_target_probe_interval)
    probe_target(now, *target);
}

void EgressMonitor::probe_target(TimePoint now, Target& target) {
  probe_time_ = target.probe_time = now;
  std::erase_if(target.unanswered_probe_times,
                [&](TimePoint time) { return now - time > target_timeout; });
  target.unanswered_probe_times.push_back(now);
  server_.send_message(target.peer,
                       encode_control_message(DelayProbe{.send_time = now.time_since_epoch()}));
}

}  // namespace fogrelay::edge
