#include "testing/checker/play_timer.h"

#include <algorithm>
#include <utility>

namespace fogrelay::checker {
namespace {

constexpr Duration session_start_duration = 2s;
// A wait at the player is a chunk's cause if it takes at least this share of the delay.
constexpr double min_wait_ratio = 0.1;
constexpr std::uint64_t slow_line_ratio = 2;  // Of the track's declared rate.

Duration compute_serialization(std::size_t size, Bitrate rate) {
  return Duration{rate.bits_per_second == 0 ? 0 : size * 8'000'000 / rate.bits_per_second};
}

}  // namespace

void PlayTimer::add_play(const TimedPlay& play) {
  const RunTime decodable_time = play.delivery.decodable_time;
  const RunTime ready_time = std::max(decodable_time, release_time_);
  const Duration min_wait = scale_duration(play.release_time - play.t0, min_wait_ratio);
  const bool is_switch = std::exchange(track_, play.track).value_or(play.track) != play.track;
  bool is_inherited = false;
  if (play.t0 < play.admission_time + session_start_duration) {
    cause_ = DelayCause::session_start;
  } else if (is_switch) {
    cause_ = DelayCause::rendition_switch;
  } else if (play.release_time - ready_time >= min_wait) {
    cause_ = play.has_keyframe ? DelayCause::keyframe_hold : DelayCause::player_wait;
  } else if (ready_time - decodable_time >= min_wait) {
    is_inherited = true;
  } else {
    cause_ = find_delivery_cause(play);
  }
  release_time_ = play.release_time;
  in_order_time_ = std::max(in_order_time_, decodable_time);
  if (!play.is_counted) return;
  CauseDelays& delays = shard_.record.timing.get_cause_delays(cause_);
  (is_inherited ? delays.inherited_ms : delays.own_ms)
      .add_value(to_milliseconds(play.release_time - play.t0));
  add_phases(play, in_order_time_);
}

void PlayTimer::add_skip(RunTime now) {
  cause_ = DelayCause::skip;
  release_time_ = in_order_time_ = now;
}

DelayCause PlayTimer::find_delivery_cause(const TimedPlay& play) const {
  const RunDescription& run = shard_.description;
  const DeliveryTimes& delivery = play.delivery;
  const std::uint64_t line_rate = run.nodes[player_].true_cap.bits_per_second;
  if (line_rate < slow_line_ratio * run.get_rate(play.track).bits_per_second)
    return DelayCause::slow_line;
  if (uses_tcp_ && shard_.peers[delivery.last_sender].role == Role::edge) return DelayCause::tcp;
  if (delivery.is_last_repair) return DelayCause::repair;
  const Duration input_duration = play.input_end_time - play.t0;
  const Duration first_wait = delivery.first_time - play.input_end_time;
  const Duration last_wait = delivery.decodable_time - delivery.first_time;
  if (input_duration >= std::max(first_wait, last_wait)) return DelayCause::chunk_duration;
  return first_wait >= last_wait ? DelayCause::first_stripe : DelayCause::last_stripe;
}

void PlayTimer::add_phases(const TimedPlay& play, RunTime in_order_time) {
  const auto add_phase = [&](PlayerPhase phase, RunTime time) {
    shard_.record.timing.get_phase_delays(phase).add_value(to_milliseconds(time - play.t0));
  };
  const NodeIndex edge = shard_.get_site(player_).edge;
  const NodeIndex sender = play.delivery.last_sender;
  const Role sender_role = shard_.peers[sender].role;
  const bool has_sender = sender_role == Role::edge || sender_role == Role::fog;
  add_phase(PlayerPhase::input_complete, play.input_end_time);
  add_phase(PlayerPhase::direct_limit, play.input_end_time + compute_min_transit(edge, play.size));
  add_phase(PlayerPhase::path_limit,
            play.input_end_time + compute_min_transit(has_sender ? sender : edge, play.size));
  add_phase(PlayerPhase::first_stripe, play.delivery.first_time);
  add_phase(PlayerPhase::decodable, play.delivery.decodable_time);
  add_phase(PlayerPhase::decodable_in_order, in_order_time);
}

Duration PlayTimer::compute_min_transit(NodeIndex sender, std::size_t chunk_size) const {
  const RunDescription& run = shard_.description;
  const Shard::Site& site = shard_.get_site(sender);
  Duration transit = site.origin_delay + run.get_path_rtt(sender, player_) / 2 +
                     compute_serialization(chunk_size, run.nodes[player_].true_cap);
  if (shard_.peers[sender].role == Role::fog) {
    transit += run.get_path_rtt(site.edge, sender) / 2 +
               compute_serialization(chunk_size / data_stripe_count, run.nodes[sender].true_cap);
  }
  return transit;
}

}  // namespace fogrelay::checker
