// A scripted player that holds direct stripes, and the start of the edge that serves it.
#pragma once

#include <fmt/format.h>

#include "load/join_clients.h"
#include "load/repair_requester.h"

namespace fogrelay::load {

inline constexpr Duration player_update_interval = 2s;  // That of the real player.
inline constexpr double connection_rate = 4000;

struct PlayerPlan {
  Duration start_delay{};
  StripeMask direct_mask = 0;
  // The player requests this stripe too, from `orphan_delay` after `storm_time`.
  StripeMask orphan_mask = 0;
  Duration orphan_delay{};
  TrackId track_id;
  const LoadSchedule* repair_schedule = nullptr;  // Null: the player requests no repair.
};

class EdgePlayer final : public ChannelPeer {
 public:
  EdgePlayer(const TestCluster& cluster, const ClientContext& context, Progress& progress,
             const PlayerPlan& plan, const std::atomic<TimePoint>& storm_time)
      : ChannelPeer(cluster, context, PeerRole::viewer, cluster.get_site().edge),
        progress_(progress),
        plan_(plan),
        storm_time_(storm_time),
        counter_(cluster.get_origin(), progress.window, context.tally, plan.track_id,
                 [this](TimePoint now, const SourceChunk& chunk, std::uint32_t stripe_index) {
                   if (repairs_) repairs_->handle_repair(now, chunk, stripe_index);
                 }) {
    // The limit keeps the edge from raising the player.
    if (plan.track_id != TrackId{})
      max_rate_ = cluster.get_origin().get_shape().rates.at(plan.track_id.value);
    if (plan.repair_schedule == nullptr) return;
    repairs_.emplace(cluster.get_origin(), *plan.repair_schedule, plan.track_id,
                     plan.direct_mask | plan.orphan_mask, id_, context.tally);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(get_update_time(), repairs_ ? repairs_->get_next_timeout() : infinite_future);
  }

  void handle_timeout(TimePoint now) override {
    while (repairs_ && now >= repairs_->get_next_timeout()) {
      if (const auto request = repairs_->take_request(now)) send_message(now, *request);
    }
    if (now < get_update_time()) return;
    if (now >= get_orphan_time()) plan_.direct_mask |= std::exchange(plan_.orphan_mask, 0);
    update_time_ = now + (is_answered_ ? player_update_interval : SingleRequest::retry_interval);
    send_message(
        now, PlayerUpdate{.send_time = now.time_since_epoch(),
                          .is_home = true,
                          .is_discovery_complete = true,
                          .fog_stripe_count = data_stripe_count - count_stripes(plan_.direct_mask),
                          .direct_mask = plan_.direct_mask,
                          .newest_key_id = newest_key_id_,
                          .track_id = plan_.track_id,
                          .max_rate = max_rate_});
  }

 private:
  [[nodiscard]] TimePoint get_update_time() const {
    return std::min(update_time_.value_or(progress_.start_time.load() + plan_.start_delay),
                    get_orphan_time());
  }

  [[nodiscard]] TimePoint get_orphan_time() const {
    return plan_.orphan_mask == 0 ? infinite_future : storm_time_.load() + plan_.orphan_delay;
  }

  void handle_message(TimePoint now, const ControlMessage& message) override {
    if (const auto* refusal = std::get_if<RepairRefusal>(&message); refusal != nullptr && repairs_)
      repairs_->handle_refusal(now, *refusal);
    const auto* status = std::get_if<EdgeStatus>(&message);
    if (status == nullptr) return;
    if (!std::exchange(is_answered_, true)) {
      tally_.answer_delays_us.add_value(
          (now - progress_.start_time.load() - plan_.start_delay).count());
    }
    const bool was_waiting = std::exchange(is_waiting_, !status->is_admitted);
    if (is_waiting_) return;
    // The edge withdraws an admission from its queue unless the player confirms it.
    if (was_waiting) update_time_ = now;
    if (status->direct_mask != plan_.direct_mask && status->retry_after > 0us)
      update_time_ = std::min(*update_time_, now + status->retry_after);
    counter_.add_reference(status->latest_sequence);
    if (!status->keys.empty()) newest_key_id_ = status->keys.back().id;
    if (status->direct_mask == plan_.direct_mask && !std::exchange(is_served_, true)) {
      ++progress_.ready_count;
    }
  }

  void handle_other_packet(TimePoint now, ByteView datagram) override {
    const SourceChunk* chunk = counter_.count_packet(now, datagram, channel_.get_keys().tag_key);
    if (chunk != nullptr && progress_.window.contains_time(now)) {
      tally_.add_delay(now - chunk->publish_time.load());
    }
  }

  Progress& progress_;
  PlayerPlan plan_;
  const std::atomic<TimePoint>& storm_time_;
  StripeCounter counter_;
  std::optional<RepairRequester> repairs_;
  Bitrate max_rate_;
  std::optional<TimePoint> update_time_;
  std::uint32_t newest_key_id_ = 0;
  bool is_answered_ = false;
  bool is_waiting_ = false;
  bool is_served_ = false;
};

// Leaves room for headers and the admission reserves above `viewer_count` streams.
inline Bitrate get_egress_cap(const Options& options, double viewer_count) {
  return Bitrate::from_mbps(1.25 * options.stream_mbps * viewer_count + 20);
}

inline pid_t start_pinned_edge(TestCluster& cluster, const Options& options, double viewer_count) {
  const ServerCores cores(options.server_thread_count);
  return cluster.start_edge(get_egress_cap(options, viewer_count), options.server_thread_count);
}

inline Duration get_ramp_duration(std::size_t client_count, double rate = connection_rate) {
  return std::max<Duration>(2s, from_seconds(static_cast<double>(client_count) / rate));
}

inline void wait_until_served(const Progress& progress, std::size_t client_count,
                              Duration ramp_duration) {
  try {
    wait_until("the edge serves every client", ramp_duration + 30s,
               [&] { return progress.ready_count == client_count; });
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}; it serves {} of {}", error.what(),
                                         progress.ready_count.load(), client_count));
  }
}

}  // namespace fogrelay::load
