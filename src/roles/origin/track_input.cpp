#include "roles/origin/track_input.h"

#include <utility>

#include "roles/origin/chunker.h"
#include "roles/origin/logging.h"

namespace fogrelay::origin {
namespace {

// The MPEG-TS of another encoder shows no overlap with the chain.
constexpr Duration overlap_timeout = 1s;

}  // namespace

TrackInput::TrackInput(const OriginConfig& config, TrackConfig track, InputListener& listener,
                       TimePoint now)
    : config_{config},
      track_{std::move(track)},
      listener_{listener},
      monitor_{config, track_, now},
      shaper_{config.cluster->settings, track_.contract, config.payload_alignment,
              std::bind_front(&InputListener::handle_live_input, &listener),
              [this](TimePoint arrival_time, const InputData& input) {
                history_.mark_late_input(arrival_time);
                listener_.handle_late_input({share_input(arrival_time, input)});
              }} {
  if (config.get_format(track_) == TrackFormat::cmaf) objects_.emplace(config, listener);
}

void TrackInput::set_contract(const StreamContract& contract) {
  if (std::exchange(track_.contract, contract) == contract) return;
  monitor_.restart_comparison();
  shaper_.set_contract(contract);
}

void TrackInput::add_input(TimePoint now, InputData input) {
  input.is_discontinuity |= std::exchange(has_lost_input_, false);
  const std::size_t max_size = get_max_unpacked_preamble_size(config_.cluster->settings);
  if (input.preamble.size() > max_size) {
    write_track_log(config_, track_, OriginLogLevel::warning,
                    fmt::format("omitted a preamble of {} bytes: the limit is {}",
                                input.preamble.size(), max_size));
    input.preamble = {};
  }
  if (!input.is_late) monitor_.add_input(now, input);
  if (objects_) return objects_->add_input(now, input);
  history_.add_input(now, input);
  if (auto unpublished_input = history_.poll_chain_end(now)) {
    unpublished_input->delay = delay_line_.get_delay(now);
    return replay_input(now, std::move(*unpublished_input));
  }
  if (history_.is_behind_chain()) return;
  if (!delay_line_.is_delaying(now)) return shape_input(now, input);
  delay_line_.add_input({now, OwnedInputData{input}});
}

void TrackInput::set_publication_time(TimePoint time) {
  history_.set_publication_time(time);
  if (objects_) objects_->set_publication_time(time);
}

bool TrackInput::can_continue_chain(TimePoint now, const std::vector<ChainLink>& chain) {
  if (!has_input(now)) return false;
  if (objects_) return objects_->poll_overlap(now, chain);
  return get_input_duration(now) >= overlap_timeout || history_.overlaps_chain(chain);
}

UnpublishedInput TrackInput::continue_chain(TimePoint now, const std::vector<ChainLink>& chain,
                                            std::optional<TimePoint> origin_time) {
  if (objects_) return {.is_contiguous = objects_->continue_chain(now, chain)};
  return history_.continue_chain(
      now, {config_, chain, origin_time, history_.get_input_lag(origin_time)}, is_continuous(now));
}

void TrackInput::replay_input(TimePoint now, UnpublishedInput input) {
  listener_.handle_continuation(input.is_contiguous);
  if (objects_) return objects_->replay_input(now);
  std::size_t late_size = 0;
  for (const InputSlice& run : input.late_runs) {
    listener_.handle_late_input(run);
    late_size += run.bytes.size();
  }
  discarded_size_ += late_size;
  if (late_size > 0) log_discard(fmt::format("a new term is too late to send {} bytes", late_size));
  if (!input.is_contiguous) shaper_.clear_backlog();
  delay_line_ = {now, input.delay};
  for (TimedInput& run : input.runs) delay_line_.add_input(std::move(run));
  const bool was_discarding = shaper_.is_discarding();
  shaper_.replay_input(now, delay_line_.take_due_input(now));
  if (shaper_.is_discarding() && !was_discarding) log_discard("a new term has too long a backlog");
}

void TrackInput::end_term() {
  delay_line_ = {};
  history_.end_term();
}

void TrackInput::handle_timeout(TimePoint now) {
  for (const TimedInput& run : delay_line_.take_due_input(now))
    shape_input(now, run.data.get_view());
  shaper_.handle_timeout(now);
}

void TrackInput::shape_input(TimePoint now, const InputData& input) {
  const bool was_discarding = shaper_.is_discarding();
  shaper_.add_input(now, input);
  monitor_.set_segment_duration(shaper_.get_segment_duration());
  if (shaper_.is_recovering()) monitor_.restart_comparison();
  if (shaper_.is_discarding() && !was_discarding) {
    log_discard(fmt::format("a stall held back more than {} s of the stream",
                            to_seconds(get_backlog_budget(config_.cluster->settings))));
  }
}

void TrackInput::log_discard(std::string_view cause) const {
  write_track_log(config_, track_, OriginLogLevel::warning,
                  fmt::format("{}, so the origin discards the input up to a keyframe from the live "
                              "stream, and stores it",
                              cause));
}

void TrackInput::discard_input(TimePoint now, const InputData& input) {
  omit_input(now, input);
  discarded_size_ += input.bytes.size();
}

void TrackInput::omit_input(TimePoint now, const InputData& input) {
  monitor_.add_input(now, input);
  has_lost_input_ = true;
}

void TrackInput::handle_pause(TimePoint now, Duration pause_duration) {
  monitor_.handle_stall(now);
  shaper_.handle_pause(now, pause_duration);
}

CatalogTrack TrackInput::get_catalog_entry() const {
  Bitrate planning_rate = get_planning_rate(config_.cluster->settings, track_.contract);
  if (std::ranges::count(config_.tracks, track_.stream_name, &TrackConfig::stream_name) > 1) {
    planning_rate.bits_per_second += get_switch_overhead_rate().bits_per_second;
  }
  return {track_.id, track_.contract.mean_rate, planning_rate};
}

InputMetrics TrackInput::get_input_metrics() const {
  InputMetrics metrics = monitor_.get_input_metrics();
  metrics.discarded_byte_count =
      static_cast<double>(discarded_size_ + shaper_.get_discarded_size());
  metrics.planning_rate = get_catalog_entry().planning_rate.get_bytes_per_second();
  metrics.backlog_seconds = to_seconds(shaper_.get_backlog());
  return metrics;
}

}  // namespace fogrelay::origin
