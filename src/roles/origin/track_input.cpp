#include "roles/origin/track_input.h"

#include <utility>

#include "roles/origin/chunker.h"
#include "roles/origin/logging.h"

namespace fogrelay::origin {

TrackInput::TrackInput(const OriginConfig& config, TrackConfig track,
                       InputShaper::ReleaseHandler handle_release, TimePoint now)
    : config_{config},
      track_{std::move(track)},
      monitor_{config, track_, now},
      shaper_{config.cluster->settings, track_.contract, config.payload_alignment, handle_release} {
  if (config.get_format(track_) == TrackFormat::cmaf)
    objects_.emplace(config, std::move(handle_release));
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
  monitor_.add_input(now, input);
  if (objects_) return objects_->add_input(now, input);
  history_.add_input(now, input);
  const InputData unpublished_input = history_.remove_published_bytes(input);
  if (unpublished_input.bytes.empty() && !input.bytes.empty()) return;
  if (!delay_line_.is_delaying(now)) return shape_input(now, unpublished_input);
  delay_line_.add_input({now, OwnedInputData{unpublished_input}});
}

UnpublishedInput TrackInput::continue_chain(TimePoint now, const std::vector<ChainLink>& chain,
                                            std::optional<TimePoint> origin_time,
                                            bool allows_delay) {
  if (objects_) return {.is_contiguous = objects_->continue_chain(now, chain)};
  return history_.continue_chain(now, chain, origin_time, is_continuous(now), allows_delay);
}

void TrackInput::replay_input(TimePoint now, UnpublishedInput input) {
  if (objects_) return objects_->replay_input(now);
  if (!input.is_contiguous) shaper_.clear_backlog();
  delay_line_ = {now, input.delay};
  for (TimedInput& run : input.runs) delay_line_.add_input(std::move(run));
  shaper_.replay_input(now, delay_line_.take_due_input(now));
}

void TrackInput::handle_timeout(TimePoint now) {
  for (const TimedInput& run : delay_line_.take_due_input(now))
    shape_input(now, run.data.get_view());
  shaper_.handle_timeout(now);
}

void TrackInput::shape_input(TimePoint now, const InputData& input) {
  const bool was_discarding = shaper_.is_discarding();
  shaper_.add_input(now, input);
  if (shaper_.is_discarding()) history_.clear_input();
  if (shaper_.is_recovering()) monitor_.restart_comparison();
  if (shaper_.is_discarding() && !was_discarding) {
    write_track_log(config_, track_, OriginLogLevel::warning,
                    fmt::format("a stall held back more than {} s of the stream, so the origin "
                                "discards the input up to a keyframe",
                                to_seconds(get_backlog_budget(config_.cluster->settings))));
  }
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

InputFigures TrackInput::get_figures() const {
  InputFigures figures = monitor_.get_figures();
  figures.discarded_byte_count =
      static_cast<double>(discarded_size_ + shaper_.get_discarded_size());
  figures.planning_rate = get_catalog_entry().planning_rate.get_bytes_per_second();
  figures.backlog_seconds = to_seconds(shaper_.get_backlog());
  return figures;
}

}  // namespace fogrelay::origin
