#include "roles/player/renditions/link_estimator.h"

#include "policy/capacity.h"
#include "roles/player/edges/edge_connection.h"

namespace fogrelay::player {
namespace {

// These are to a rendition's wire rate.
constexpr double fit_ratio = 1.2;  // The excess fetches repairs, and what the player is behind by.
constexpr double ample_ratio = 1.5;
constexpr double sufficient_drain_ratio = 1.1;
constexpr double deficit_ratio = 0.9;
// Playback that is this share of the playout deadline behind is late, below deficit_ratio and below
// fit_ratio.
constexpr double deficit_delay_ratio = 0.2;
constexpr double saturation_delay_ratio = 0.55;
constexpr Duration confirmation_duration = 200ms;  // Tests start this long before playback is late.

constexpr Duration min_queue_delay = 50ms;
constexpr int standing_queue_sample_count = 4;  // Jitter does not lengthen that many round trips.
constexpr Duration rtt_sample_lifetime = 700ms;
// An older status may precede the moment at which its edge noticed a delay of its own.
constexpr Duration max_deciding_sample_age = 100ms;
constexpr Duration queue_poll_interval = 30ms;
constexpr Duration deficit_poll_interval = 300ms;
constexpr double poll_reply_size = 400;     // On the wire.
constexpr double max_poll_share = 0.05;     // Of the line.
constexpr Duration max_poll_floor = 400ms;  // Well within rtt_sample_lifetime.
constexpr Duration edge_delay_lifetime = 1s;
constexpr Duration repair_loss_lifetime = 1s;
constexpr double min_loss = 0.15;             // A slow edge causes less, until it has noticed.
constexpr double max_even_peak_ratio = 1.25;  // To the mean rate. Only a busy line is that even.
constexpr double max_exclusive_peak_ratio = 1.4;
constexpr double min_burst_peak_ratio = 2.5;
constexpr double min_unchanged_rate_ratio = 0.9;  // To the estimate.
// Jitter and WebRTC's own packets make a queue of only the player's own packets measure less
// than 1.
constexpr double min_own_queue_share = 0.6;
// A browser hides its handshakes from the player. Four of them in a second take about this much.
constexpr Bitrate max_handshake_rate{60'000};
constexpr Duration catch_up_duration = 3s;

// Feeds precede a train for up to a chunk interval, and the line has jitter.
constexpr Duration train_timeout_margin = 60ms;
constexpr std::uint32_t complete_train_count = 16;  // Of 20 stripes. It allows for random loss.
constexpr std::uint32_t min_measured_count = 5;
constexpr std::uint32_t max_truncated_count = 7;
constexpr int max_measurement_count = 3;
constexpr Duration min_confirmation_interval = 300ms;

constexpr Duration min_probe_interval = 2500ms;
constexpr Duration max_probe_interval = 20s;
constexpr Duration failed_raise_window = 30s;
constexpr Duration probe_train_duration = 80ms;  // At the estimated rate.
constexpr std::uint32_t min_train_count = 12;    // LinkMeter needs 9 for the peak rate.
constexpr Duration padding_duration = 800ms;     // It outlasts a shaper's burst.
constexpr double padding_ratio = 1.15;           // To the rate that must arrive.
constexpr Duration max_passing_lag = 50ms;
constexpr Duration max_padding_lag = 150ms;
constexpr Duration repair_queue_duration = 40ms;
constexpr std::uint32_t min_window_size = 4;
constexpr Duration burst_duration = 60ms;  // A line's queue usually holds 100 ms or more.
// A receiver that reads packets in batches overestimates its line.
constexpr std::uint32_t max_burst_size = 3 * data_stripe_count;

Bitrate scale_rate(Bitrate rate, double ratio) {
  return Bitrate::from_bytes_per_second(rate.get_bytes_per_second() * ratio);
}

bool is_rate_even(const LinkSample& sample) {
  return sample.peak_rate < scale_rate(sample.received_rate, max_even_peak_ratio);
}

bool has_bursts(const LinkSample& sample) {
  return sample.peak_rate > scale_rate(sample.received_rate, min_burst_peak_ratio);
}

}  // namespace

void LinkEstimator::add_packet(TimePoint now, const StripePacket& packet, std::size_t size) {
  meter_.add_packet(now, packet, size);
  if (rate_) queue_meter_.add_packet(now, size);
  if (state_ != State::monitoring) trains_.add_packet(now, packet, size);
}

void LinkEstimator::add_control_packet(TimePoint now, std::size_t size) {
  meter_.add_control_packet(size);
  if (rate_) queue_meter_.add_packet(now, size);
}

void LinkEstimator::add_rtt_sample(TimePoint now, std::uint32_t site_id, Duration rtt,
                                   Duration min_rtt, bool is_edge_delayed) {
  // The first sample of a site may already include a deep queue.
  if (std::exchange(site_id_, site_id) != site_id) min_rtt_ = min_rtt + max_rtt_excess;
  min_rtt_ = std::max(std::min(min_rtt_, rtt), min_rtt);
  queue_delay_ = rtt - min_rtt_;
  if (now - std::exchange(rtt_sample_time_, now) > rtt_sample_lifetime) queued_sample_count_ = 0;
  queued_sample_count_ = queue_delay_ > min_queue_delay ? queued_sample_count_ + 1 : 0;
  if (queued_sample_count_ == 1) queue_start_time_ = now;
  if (rate_ && queued_sample_count_ > 0) queue_meter_.add_reply(now, queue_delay_);
  if (is_edge_delayed) edge_delay_end_time_ = now + edge_delay_lifetime;
}

void LinkEstimator::repeat_measurement(TimePoint now) {
  if (rate_ || state_ != State::monitoring) return;
  meter_.restart_peak();
  set_state(now, State::measuring);
  failed_train_count_ = max_measurement_count - 1;  // One train: a retry would overlap the switch.
}

LinkRequests LinkEstimator::run_tick(TimePoint now, const LinkInput& input) {
  trains_.remove_expired(now);
  meter_.forget_direct_stripes(input.ungranted_mask);
  const std::optional<LinkSample> sample = meter_.take_sample(now, input.chunk_interval);
  const bool is_too_slow = rate_ && *rate_ < get_wire_rate(input.current_rate, fit_ratio);
  // The window of requests exceeds what rate_ needs, so a line that has recovered delivers more.
  if (sample && is_too_slow && state_ != State::padding &&
      queue_delay_ < settings_->playout_deadline / 4)
    rate_ = std::max(*rate_, sample->received_rate);
  const bool has_switched =
      std::exchange(rendition_rate_, input.current_rate) != input.current_rate;
  if (!input.has_released || input.is_switching || has_switched) catch_up_time_ = now;
  if (state_ == State::measuring) {
    run_measurement(now, input);
  } else if (input.is_switching) {
    probe_time_ = now;
    set_state(now, State::monitoring);
    min_playback_delay_ = Duration::max();
  } else if (state_ == State::probing) {
    run_probe(now, input);
  } else if (state_ == State::padding) {
    run_padding(now, input);
  } else if (!sample || !check_congestion(now, input, *sample)) {
    const Duration interval = probe_interval_ / (is_insufficient_ ? 3 : 1);
    if (rate_ && now - probe_time_ > interval) {
      set_state(now, State::probing);
    } else if (state_ == State::confirming) {
      set_state(now, State::monitoring);
    }
  }
  if (rate_ && state_ == State::monitoring && get_next_rate(input, *rate_) <= *rate_) rate_.reset();
  // A short fault costs only delay, unless the player gives up the sources that have its backlog.
  is_insufficient_ = is_below_lowest(input) && (is_insufficient_ || !input.has_released ||
                                                input.playback_delay > settings_->playout_deadline);
  is_policed_below_lowest_ = is_policed_ && is_below_lowest(input);
  may_be_policed_ =
      is_policed_below_lowest_ || (state_ == State::confirming && failed_train_count_ > 0 &&
                                   input.current_rate == input.renditions.back().mean_rate);
  is_raise_deferred_ = rate_ && is_policed_ && now - raise_time_ < settings_->playout_deadline &&
                       input.playback_delay > min_rtt_ + scale_duration(settings_->playout_deadline,
                                                                        deficit_delay_ratio);
  if (input.supplied_count > 0) supply_time_ = now;
  window_size_.reset();
  // A policer drops the excess like a full queue. The peak shows at once that a line has recovered.
  if (rate_) limit_requests(now, input, std::max(*rate_, sample.value_or(LinkSample{}).peak_rate));
  if (!input.has_released) limit_first_requests(now, input);
  if (requests_.poll_interval > 0us)
    requests_.poll_interval = std::max(*requests_.poll_interval, get_min_poll_interval());
  return std::exchange(requests_, {});
}

void LinkEstimator::limit_first_requests(TimePoint now, const LinkInput& input) {
  // Further chunks would overflow a narrow line's queue, and displace the train's stripes.
  if (awaits_measurement()) {
    window_size_ = 0;
    measurement_time_ = now;
  }
  // The edge's offer of a lower rendition must not queue behind chunks that will not play.
  const Bitrate limit = get_rendition_limit(input.renditions);
  if (limit != Bitrate{} && limit < input.current_rate &&
      now - measurement_time_ < settings_->playout_deadline * 3 / 4) {
    window_size_ = 0;
  }
}

bool LinkEstimator::is_below_lowest(const LinkInput& input) const {
  if (!rate_ || input.current_rate != input.renditions.back().mean_rate) return false;
  // A line with much random loss passes for a policed one, and may still play most chunks.
  return is_policed_ ? *rate_ < scale_rate(get_actual_rate(input), deficit_ratio)
                     : std::max(*rate_, peak_rate_) < get_actual_rate(input);
}

Bitrate LinkEstimator::get_actual_rate(const LinkInput& input) const {
  const Bitrate declared_rate = get_wire_rate(input.current_rate);
  return input.recent_wire_rate == Bitrate{} ? declared_rate
                                             : std::min(declared_rate, input.recent_wire_rate);
}

void LinkEstimator::set_state(TimePoint now, State state) {
  state_ = state;
  state_time_ = now;
  state_byte_count_ = padding_byte_count_ = meter_.get_byte_count();
  trains_ = {};
}

void LinkEstimator::request_train(TimePoint now, const LinkInput& input,
                                  std::uint32_t stripe_count) {
  requests_.trains.is_catch_up = state_ == State::measuring || state_ == State::padding;
  requests_.trains.requests.push_back(
      trains_.add_train(input.train_sequence, stripe_count,
                        now + input.edge_rtt + input.chunk_interval + train_timeout_margin));
}

void LinkEstimator::run_measurement(TimePoint now, const LinkInput& input) {
  const TrainCounts counts = trains_.get_counts();
  const Bitrate peak_rate = meter_.get_peak_rate();
  const Bitrate ample_rate = get_wire_rate(input.renditions.front().planning_rate, ample_ratio);
  const std::optional<Bitrate> pair_rate = trains_.find_pair_rate();
  // The train's timeout would take up to a chunk interval more from the first keyframe's deadline.
  const bool is_tail_dropped =
      counts.received_count > 2 && pair_rate && *pair_rate < ample_rate && trains_.has_stalled(now);
  if (counts.received_count < complete_train_count && !is_tail_dropped &&
      counts.received_count + counts.lost_count < counts.requested_count) {
    return;
  }
  if (counts.received_count >= min_measured_count) {
    train_rate_ = peak_rate;
    burst_size_ = static_cast<std::uint32_t>(std::min<double>(
        peak_rate.get_bytes_per_second() * to_seconds(burst_duration) / get_stripe_size(input),
        max_burst_size));
  }
  const bool is_valid = counts.received_count >= min_measured_count && now >= edge_delay_end_time_;
  // A queue of 100 ms on a line below 450 kbps drops all but two to four stripes of each train.
  // Without two of them, the gaps would be those between live stripes.
  const bool is_truncated =
      counts.received_count >= 2 && counts.received_count <= max_truncated_count;
  std::optional<Bitrate> rate;
  if (is_valid && trains_.is_spacing_regular() && peak_rate < ample_rate) {
    rate = peak_rate;
  } else if (is_truncated && now >= edge_delay_end_time_ && pair_rate && *pair_rate < ample_rate) {
    rate = pair_rate;
  }
  // Jitter can space a train evenly by chance, so a rate that stops the video needs a second one.
  if (rate &&
      (failed_train_count_ > 1 || *rate >= get_wire_rate(input.renditions.back().mean_rate)))
    return record_congestion(now, *rate, *rate, false);
  if ((is_valid && !rate) || failed_train_count_++ == max_measurement_count) {
    failed_train_count_ = 0;
    return set_state(now, State::monitoring);
  }
  trains_.restart_counts();
  request_train(now, input, data_stripe_count);
}

bool LinkEstimator::check_congestion(TimePoint now, const LinkInput& input,
                                     const LinkSample& sample) {
  const Duration deadline = settings_->playout_deadline;
  const bool has_deficit = sample.received_rate < get_wire_rate(input.current_rate, deficit_ratio);
  // Repairs can keep one viewer on time, at the expense of the others on its line.
  const bool has_heavy_loss = sample.loss >= 2 * min_loss;
  // Bursts far above the received rate suggest a slow edge, which needs time to notice and say so.
  const Duration late_delay = scale_duration(
      deadline, (has_deficit || has_heavy_loss) && !has_bursts(sample) ? deficit_delay_ratio
                                                                       : saturation_delay_ratio);
  // The delay that a switch has left is no evidence while it shrinks.
  min_playback_delay_ = std::min(min_playback_delay_, input.playback_delay);
  // Each released chunk lowers the delay a little, which must not abort a test.
  const Duration lead_time = confirmation_duration * (state_ == State::confirming ? 2 : 1);
  if ((sample.received_rate >= get_wire_rate(input.current_rate, fit_ratio) && !has_heavy_loss) ||
      input.playback_delay + lead_time < late_delay ||
      input.playback_delay <= min_playback_delay_ + input.chunk_interval) {
    return false;
  }
  const bool is_late = input.playback_delay >= late_delay;
  // The burst of one chunk fills the queue of a narrow line too, but only for a part of the time.
  const bool is_queue_standing =
      queued_sample_count_ >= standing_queue_sample_count &&
      rtt_sample_time_ - queue_start_time_ > input.chunk_interval * 3 / 2;
  // A round trip that began before the window may have spanned an interruption or a longer path.
  const bool has_queue = queued_sample_count_ > 0 && now >= edge_delay_end_time_ &&
                         ((is_queue_standing && !has_bursts(sample)) ||
                          rtt_sample_time_ - queue_delay_ >= sample.start_time);
  // Otherwise the path may only have become longer.
  const bool is_even = is_rate_even(sample);
  const bool is_busy = is_even || sample.loss >= min_loss || queue_delay_ > deadline / 4 ||
                       (input.supplied_count == 0 && queue_delay_ > 2 * repair_queue_duration);
  requests_.poll_interval = has_queue && is_busy ? queue_poll_interval : deficit_poll_interval;
  const bool is_skipping_on_narrow_line = rate_ && input.playback_delay > deadline;
  if (is_late && has_queue && now - rtt_sample_time_ < max_deciding_sample_age &&
      (is_even || (is_busy && is_queue_standing) || is_skipping_on_narrow_line)) {
    const Bitrate min_rate = compute_min_rate(input, sample);
    // A line that delivers most of its peak to this viewer is not shared, unless it is about to
    // skip.
    const bool is_exclusive =
        sample.peak_rate < scale_rate(sample.received_rate, max_exclusive_peak_ratio) &&
        input.playback_delay < deadline * 3 / 4;
    Bitrate rate = is_exclusive ? sample.peak_rate : sample.received_rate;
    // Its own repairs can give a viewer most of a shared line, whose queue then drops its stream.
    if (has_heavy_loss) rate = std::min(rate, get_wire_rate(input.current_rate));
    record_congestion(now, std::max(min_rate, rate), sample.peak_rate, false);
  } else if (!input.is_edge_ready || now < edge_delay_end_time_) {
    if (is_late && (is_even || sample.loss >= min_loss))
      deficit_end_time_ = now + edge_delay_lifetime;
    if (state_ == State::confirming) set_state(now, State::monitoring);
  } else if (has_deficit || has_heavy_loss) {
    // A full queue may have dropped every status.
    confirm_loss(now, input, sample,
                 !has_queue && (!is_even || rtt_sample_time_ > sample.start_time));
  }
  return true;
}

Bitrate LinkEstimator::compute_min_rate(const LinkInput& input, const LinkSample& sample) const {
  const Bitrate estimate = rate_.value_or(Bitrate{});
  // Without live stripes, the window and not the line may be what limits the rate.
  Bitrate min_rate = input.supplied_count == 0 ? scale_rate(estimate, 0.5) : Bitrate{};
  const Bitrate drain_rate = queue_meter_.get_drain_rate(sample.start_time);
  // The line delivers more than the stream, so the player's further requests have built the queue.
  if (drain_rate > get_wire_rate(input.current_rate, sufficient_drain_ratio))
    min_rate = std::max(min_rate, std::min(estimate, sample.peak_rate));
  // The window keeps catch-up from displacing live stripes, so their loss has another cause.
  const bool loses_live_stripes = input.supplied_count > 0 && sample.loss >= min_loss;
  const Bitrate own_rate{drain_rate.bits_per_second + max_handshake_rate.bits_per_second};
  if (!loses_live_stripes && own_rate > scale_rate(estimate, min_own_queue_share))
    min_rate = std::max(min_rate, get_retained_rate(sample, sample.peak_rate));
  return min_rate;
}

void LinkEstimator::confirm_loss(TimePoint now, const LinkInput& input, const LinkSample& sample,
                                 bool is_policed) {
  const TrainCounts& counts = trains_.get_counts();
  if (state_ == State::monitoring) {
    // A train would overflow the queue of a line that is known to be narrow. A lower peak
    // shows that it has become slower still.
    const bool is_loss_explained = rate_ && !is_policed_ &&
                                   sample.peak_rate < scale_rate(peak_rate_, max_even_peak_ratio) &&
                                   scale_rate(sample.peak_rate, max_even_peak_ratio) > *rate_;
    if (sample.loss < min_loss || is_loss_explained ||
        now - state_time_ < min_confirmation_interval)
      return;
    set_state(now, State::confirming);
    request_train(now, input, data_stripe_count);
    requests_.poll_interval = 0us;  // The status says whether the edge could send it in time.
    return;
  }
  // An edge refuses the train of a player that has used up its repairs. Then only lost direct
  // stripes, or the absence of bursts, tell a lossy line from lossy fog nodes. A player that skips
  // keeps using up its repairs, so it cannot wait for a train. A lost repair then suffices, and
  // none is needed on the lowest rendition, where a shortage has no remedy.
  const bool is_skipping = input.playback_delay > settings_->playout_deadline;
  const bool ignores_refusal =
      is_skipping && (repair_timeout_time_ > sample.start_time ||
                      input.current_rate == input.renditions.back().mean_rate);
  const bool is_refused =
      !ignores_refusal && !(rate_ && is_policed_) &&
      sample.lost_direct_count < min_measured_count &&
      (counts.is_refused ? !is_rate_even(sample)
                         : counts.lost_count == counts.requested_count && has_bursts(sample));
  // The line loses no repair, so the edges are failing to replace lossy fog nodes.
  if (is_refused && is_skipping && repair_timeout_time_ + repair_loss_lifetime < now)
    deficit_end_time_ = now + edge_delay_lifetime;
  if (counts.received_count >= complete_train_count || is_refused) {
    failed_train_count_ = 0;
    set_state(now, State::monitoring);
  } else if (counts.lost_count > 0 && failed_train_count_ == 0) {
    ++failed_train_count_;
    trains_ = {};
    request_train(now, input, data_stripe_count);  // The edge may have been busy for a moment.
  } else if (counts.lost_count > 0 &&
             input.playback_delay >
                 scale_duration(settings_->playout_deadline, saturation_delay_ratio)) {
    record_congestion(
        now, std::max(sample.received_rate, get_retained_rate(sample, sample.received_rate)),
        sample.peak_rate, is_policed);
  }
}

Bitrate LinkEstimator::get_retained_rate(const LinkSample& sample, Bitrate measured_rate) const {
  const Bitrate rate = rate_.value_or(Bitrate{});
  return sample.start_time - catch_up_time_ < catch_up_duration &&
                 measured_rate > scale_rate(rate, min_unchanged_rate_ratio)
             ? rate
             : Bitrate{};
}

void LinkEstimator::record_congestion(TimePoint now, Bitrate rate, Bitrate peak_rate,
                                      bool is_policed) {
  peak_rate_ = peak_rate;
  rate_ = rate;
  failed_train_count_ = 0;
  is_policed_ = is_policed;
  probe_time_ = now;
  // One failed raise may cause several verdicts, which must not undo its backoff.
  const bool is_repeated = now - std::exchange(congestion_time_, now) < probe_interval_;
  if (now - std::exchange(raise_time_, infinite_past) < failed_raise_window) {
    probe_interval_ = std::min(2 * probe_interval_, max_probe_interval);
  } else if (!is_repeated) {
    probe_interval_ = min_probe_interval;
  }
  min_playback_delay_ = Duration::max();
  meter_.restart_window();
  meter_.restart_peak();
  set_state(now, State::monitoring);
}

void LinkEstimator::run_probe(TimePoint now, const LinkInput& input) {
  const TrainCounts& counts = trains_.get_counts();
  padded_rate_ = rate_.value_or(Bitrate{});
  const Bitrate stream_rate = get_actual_rate(input);
  const bool is_train_fast = counts.received_count > 0 && meter_.get_peak_rate() >= stream_rate;
  const bool is_jitter = counts.received_count >= min_train_count && !trains_.is_spacing_regular();
  if (is_insufficient_ && (is_train_fast || is_jitter)) {
    // The viewer has nothing to lose, so the stream itself is the padding.
    padded_rate_ = stream_rate;
    end_probe(now);
  } else if (!is_insufficient_ &&
             // Jitter lowers the peak, so it suffices that it clearly exceeds the estimate.
             meter_.get_peak_rate() >= std::min(get_next_rate(input, padded_rate_),
                                                scale_rate(padded_rate_, max_even_peak_ratio))) {
    // The stream alone builds no queue on a line this fast, so the path has become longer, which
    // fails each padding. If the delay was a queue after all, the next sample lowers min_rtt_
    // again.
    if (probe_interval_ > min_probe_interval && !is_policed_ && queue_delay_ > min_queue_delay &&
        meter_.get_peak_rate() >
            scale_rate(get_next_rate(input, padded_rate_), min_burst_peak_ratio)) {
      min_rtt_ += std::exchange(queue_delay_, 0us);
      queued_sample_count_ = 0;
    }
    set_state(now, State::padding);
  } else if (counts.requested_count == 0) {
    const double size = padded_rate_.get_bytes_per_second() * to_seconds(probe_train_duration);
    request_train(
        now, input,
        std::max(min_train_count, static_cast<std::uint32_t>(size / get_stripe_size(input))));
  } else if (counts.received_count + counts.lost_count == counts.requested_count) {
    end_probe(now);
  }
}

// Tests one rendition after another, so that one switch reaches the highest that fits.
void LinkEstimator::run_padding(TimePoint now, const LinkInput& input) {
  const TrainCounts& counts = trains_.get_counts();
  const Bitrate target_rate = get_next_rate(input, padded_rate_);
  const auto size = static_cast<double>(meter_.get_byte_count() - state_byte_count_);
  const Duration elapsed = now - state_time_;
  const double rate = target_rate.get_bytes_per_second();
  // The stream's own stripes of the first round trip show nothing of the line's spare capacity.
  if (elapsed <= min_rtt_) padding_byte_count_ = meter_.get_byte_count();
  const auto tested_size = static_cast<double>(meter_.get_byte_count() - padding_byte_count_);
  const Duration lag = elapsed - min_rtt_ - from_seconds(tested_size / rate);
  const bool has_ended = elapsed >= padding_duration + min_rtt_ ||
                         lag > (queued_sample_count_ > 2 ? max_passing_lag : max_padding_lag);
  // A full edge, and not the line, is the cause of a lag without a queue or a loss.
  const bool is_idle = !is_policed_ && counts.dropped_count <= min_loss * counts.received_count &&
                       queued_sample_count_ == 0 &&
                       now - rtt_sample_time_ < max_deciding_sample_age &&
                       meter_.get_peak_rate() >= target_rate;
  if (has_ended && (lag <= max_passing_lag || is_idle)) {
    padded_rate_ = target_rate;
    return get_next_rate(input, target_rate) > target_rate ? set_state(now, State::padding)
                                                           : end_probe(now);
  }
  if (has_ended) {
    // A line that is this fast has more likely failed because the edge was busy for a moment.
    if (!is_policed_ && meter_.get_peak_rate() > scale_rate(target_rate, min_burst_peak_ratio) &&
        failed_train_count_++ == 0) {
      return set_state(now, State::padding);
    }
    probe_interval_ = std::min(probe_interval_ * 3 / 2, max_probe_interval / 2);
    return end_probe(now);
  }
  requests_.poll_interval = 2 * queue_poll_interval;
  if (elapsed > padding_duration) return;  // Further padding would arrive after the verdict.
  // Padding also replaces what is lost, and what the stream does not send in a quiet scene.
  const auto padding_size = static_cast<double>(counts.received_size);
  const double stripe_size = (padding_size + get_stripe_size(input)) / (counts.received_count + 1);
  const double due_size = padding_ratio * rate * to_seconds(elapsed) - (size - padding_size);
  const double count = due_size / stripe_size - (counts.requested_count - counts.lost_count);
  if (count >= min_window_size) request_train(now, input, static_cast<std::uint32_t>(count));
}

void LinkEstimator::end_probe(TimePoint now) {
  if (padded_rate_ > rate_) {
    raise_time_ = now;
    rate_ = padded_rate_;
    peak_rate_ = std::max(peak_rate_, padded_rate_);
  }
  probe_time_ = now;
  failed_train_count_ = 0;
  // The queue and the loss that padding leaves are no evidence.
  meter_.restart_window();
  meter_.restart_peak();
  min_playback_delay_ = Duration::max();
  set_state(now, State::monitoring);
}

Bitrate LinkEstimator::get_wire_rate(Bitrate payload_rate, double ratio) const {
  return (get_stripe_cost(*settings_, payload_rate).rate * (ratio * data_stripe_count))
      .to_bitrate();
}

Bitrate LinkEstimator::get_next_rate(const LinkInput& input, Bitrate rate) const {
  Bitrate next_rate = get_wire_rate(input.renditions.front().planning_rate, ample_ratio);
  for (const CatalogTrack& track : input.renditions) {
    const Bitrate required_rate = get_wire_rate(track.planning_rate, fit_ratio);
    if (required_rate > rate) next_rate = required_rate;
  }
  return next_rate;
}

double LinkEstimator::get_stripe_size(const LinkInput& input) const {
  const StripeCost cost = get_stripe_cost(*settings_, input.current_rate);
  return cost.rate.bytes_per_second * to_seconds(cost.chunk_interval);
}

Bitrate LinkEstimator::get_rendition_limit(std::span<const CatalogTrack> renditions) const {
  const auto track = std::ranges::find_if(renditions, [&](const CatalogTrack& candidate) {
    return !rate_ || get_wire_rate(candidate.planning_rate, fit_ratio) <= *rate_;
  });
  if (track == renditions.begin()) return {};
  return (track == renditions.end() ? renditions.back() : *track).mean_rate;
}

double LinkEstimator::get_load(Bitrate payload_rate) const {
  const std::optional<Bitrate> rate = rate_ ? rate_ : train_rate_;
  return rate ? get_wire_rate(payload_rate).get_bytes_per_second() /
                    std::max(1.0, rate->get_bytes_per_second())
              : 0;
}

// What the live stripes leave of a round trip, and a short queue. The line would drop any more, and
// with it stripes that the oldest chunks need.
void LinkEstimator::limit_requests(TimePoint now, const LinkInput& input, Bitrate rate) {
  // Other traffic may keep a longer queue. The factor lets one that the window has built shrink.
  const Duration queue_duration =
      std::clamp(get_queue_delay(now) * 4 / 5, repair_queue_duration, 2 * repair_queue_duration);
  const double live_rate = get_wire_rate(input.current_rate).get_bytes_per_second() *
                           static_cast<double>(input.supplied_count) / data_stripe_count;
  const double stripe_size = get_stripe_size(input);
  const double spare_rate = std::max(0.0, rate.get_bytes_per_second() - live_rate) / stripe_size;
  const double queue_size = rate.get_bytes_per_second() * to_seconds(queue_duration) / stripe_size;
  // A policer has no queue, and passes a burst at once.
  stripe_duration_ =
      is_policed_ ? 0us : from_seconds(stripe_size / std::max(1.0, rate.get_bytes_per_second()));
  window_size_ = std::max(
      min_window_size, static_cast<std::uint32_t>(spare_rate * to_seconds(min_rtt_) + queue_size));
  // An edge answers at its own line rate, so the window of a long path would overflow the queue.
  request_bucket_.set_limits(
      now, 1 / to_seconds(stripe_duration_ + 1us),
      is_policed_ ? *window_size_ : std::max<double>(min_window_size, queue_size));
  // Sources that the player has just left have filled the queue.
  if (input.supplied_count == 0 &&
      now + repair_queue_duration < supply_time_ + get_queue_delay(now))
    window_size_ = 0;
}

Duration LinkEstimator::get_queue_delay(TimePoint now) const {
  // The next reply waits in the same queue.
  return rate_ && now - rtt_sample_time_ < rtt_sample_lifetime + queue_delay_ ? queue_delay_ : 0us;
}

Duration LinkEstimator::get_min_poll_interval() const {
  if (!rate_) return 0us;
  const double poll_rate = std::max(1.0, max_poll_share * rate_->get_bytes_per_second());
  return std::min(from_seconds(poll_reply_size / poll_rate), max_poll_floor);
}

}  // namespace fogrelay::player
