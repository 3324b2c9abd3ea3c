#include "roles/origin/input_history.h"

#include <algorithm>
#include <utility>

#include "roles/origin/chunk_log.h"

namespace fogrelay::origin {
namespace {

// A connection can start inside a frame, and has no media time until the next one.
constexpr Duration first_frame_timeout = 500ms;
// For each input. After a long outage, a minute of all tracks expires at the same moment.
constexpr std::size_t max_freed_run_count = 8;
constexpr double max_clock_drift = 0.01;  // Of the encoder. It must not add up to a lag.
constexpr Duration max_input_lag = 30s;  // An encoder's connection does not outlast a longer stall.

}  // namespace

void InputHistory::add_input(TimePoint now, const InputData& input) {
  runs_.push_back(share_input(now, input, measure_lag(now, input)));
  if (input.media_time) timed_run_ = runs_.back();
  const TimePoint min_arrival_time =
      retention_.poll_start_time(now) - get_max_chain_distance(config_);
  for (; runs_.front()->arrival_time < min_arrival_time; runs_.pop_front())
    expired_runs_.push_back(std::move(runs_.front()));
  expired_runs_.resize(expired_runs_.size() - std::min(expired_runs_.size(), max_freed_run_count));
}

Duration InputHistory::measure_lag(TimePoint now, const InputData& input) const {
  if (!timed_run_ || !input.media_time) return 0us;
  const Duration step = *input.media_time - timed_run_->data.fields.media_time.value();
  // A restarted encoder repeats its timestamps. One that reconnects can send its queue.
  if (step < 0us && (input.is_discontinuity || step < -first_frame_timeout)) return 0us;
  const Duration elapsed = scale_duration(now - timed_run_->arrival_time, 1 - max_clock_drift);
  return std::max(0us, timed_run_->lag + elapsed - step);
}

Duration InputHistory::get_input_lag(std::optional<TimePoint> origin_time) const {
  if (!timed_run_ || !origin_time) return 0us;
  return std::clamp(*origin_time - timed_run_->arrival_time + timed_run_->lag, 0us, max_input_lag);
}

std::vector<InputSlice> InputHistory::find_gap(ChainTail tail, ChainTail successor) const {
  const InputPosition start = tail.locate_end(runs_).value_or(InputPosition{});
  const InputPosition end = successor.locate_end(runs_).value_or(InputPosition{});
  if (!start.is_exact || !end.is_exact) return {};
  const std::size_t end_offset = end.offset - successor.get_last_payload_size();
  return end_offset > start.offset ? slice_runs(start.offset, end_offset)
                                   : std::vector<InputSlice>{};
}

std::vector<InputSlice> InputHistory::slice_runs(std::size_t offset, std::size_t end_offset) const {
  std::vector<InputSlice> slices;
  for (auto run = runs_.begin(); run != runs_.end() && end_offset > 0; ++run) {
    const ByteView bytes =
        ByteView{(*run)->data.bytes}.first(std::min((*run)->data.bytes.size(), end_offset));
    if (offset == 0 || offset < bytes.size()) slices.push_back({*run, bytes.subspan(offset)});
    offset -= std::min(offset, bytes.size());
    end_offset -= bytes.size();
  }
  return slices;
}

UnpublishedInput InputHistory::continue_chain(TimePoint now, ChainTail tail,
                                              bool is_input_continuous) {
  const std::optional<InputPosition> position = tail.locate_end(runs_);
  // A lone origin has itself received all input of the chain.
  if (!(position && position->is_exact) && config_.origins.size() > 1 &&
      (runs_.empty() ? tail.has_media_time() : tail.covers_run(*runs_.back()))) {
    awaited_tail_.emplace(std::move(tail));
    return {};
  }
  return copy_input(now, tail, position,
                    position ? get_delay(now, tail, position->offset, is_input_continuous) : 0us);
}

std::optional<UnpublishedInput> InputHistory::poll_chain_end(TimePoint now) {
  if (!awaited_tail_ || awaited_tail_->covers_run(*runs_.back()) ||
      (!runs_.back()->data.fields.media_time &&
       now - runs_.front()->arrival_time < first_frame_timeout)) {
    return std::nullopt;
  }
  UnpublishedInput input = copy_input(now, *awaited_tail_, awaited_tail_->locate_end(runs_), 0us);
  awaited_tail_.reset();
  return input;
}

bool InputHistory::overlaps_chain(const std::vector<ChainLink>& chain) const {
  const auto run = std::ranges::find_if(runs_, [](const SharedRun& candidate) {
    return candidate->data.fields.media_time.has_value();
  });
  auto link = std::ranges::lower_bound(chain, min_pattern_duration, {}, &ChainLink::depth);
  if (link != chain.end()) ++link;
  if (run == runs_.end() || link == chain.end() || link->chunk == nullptr) {
    return false;
  }
  const std::optional<MediaTime>& media_time = link->chunk->header.media_time;
  return media_time && *media_time - (*run)->data.fields.media_time.value() > 0us;
}

Duration InputHistory::get_delay(TimePoint now, const ChainTail& tail, std::size_t offset,
                                 bool is_input_continuous) const {
  const Duration budget = get_backlog_budget(config_.cluster->settings);
  const Duration age = now - get_run_at(runs_, offset).arrival_time;
  const std::optional<TimePoint> origin_time = tail.get_origin_time();
  // The next silence of an input with gaps drains its backlog.
  if (!origin_time || (!is_input_continuous && age <= budget)) return 0us;
  const std::size_t chunk_offset = offset - std::min(offset, tail.get_last_payload_size());
  const Duration skew = *origin_time - get_run_at(runs_, chunk_offset).arrival_time;
  const Duration delay = std::max(0us, std::min(skew, age - budget / 2));
  return age - delay <= budget ? delay : 0us;
}

UnpublishedInput InputHistory::copy_input(TimePoint now, const ChainTail& tail,
                                          std::optional<InputPosition> position,
                                          Duration delay) const {
  const Settings& settings = config_.cluster->settings;
  const TimePoint min_arrival_time =
      position ? infinite_past
               : tail.get_origin_time().value_or(infinite_future) + settings.max_chunk_duration;
  std::vector<InputSlice> slices = slice_runs(position ? position->offset : 0, SIZE_MAX);
  std::erase_if(
      slices, [&](const InputSlice& slice) { return slice.run->arrival_time <= min_arrival_time; });
  const bool is_exact = position && position->is_exact && tail.is_published();
  if (slices.empty()) return {.is_contiguous = is_exact};

  const auto get_input = [](const InputSlice& slice) {
    return slice.run->data.get_view().get_suffix(slice.run->data.bytes.size() - slice.bytes.size());
  };
  const Duration budget = get_backlog_budget(settings);
  const auto is_recent = [&](const InputSlice& slice, Duration max_age) {
    const TimePoint arrival_time = slice.run->arrival_time;
    return arrival_time > late_time_ && now - arrival_time - delay <= max_age;
  };
  const bool is_contiguous = is_exact && is_recent(slices.front(), budget);
  // Older input shortens the commit timeout, so with slow disks every new term could fail.
  const auto first =
      is_contiguous ? slices.begin() : std::ranges::find_if(slices, [&](const InputSlice& slice) {
        return is_recent(slice, budget / 2) &&
               (get_input(slice).is_random_access || is_recent(slice, 0us));
      });
  std::vector<TimedInput> live_runs;
  for (auto slice = first; slice != slices.end(); ++slice)
    live_runs.push_back({slice->run->arrival_time, OwnedInputData{get_input(*slice)}});
  slices.erase(first, slices.end());
  return {std::move(live_runs), is_contiguous, delay, std::move(slices)};
}

}  // namespace fogrelay::origin
