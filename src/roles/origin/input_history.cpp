#include "roles/origin/input_history.h"

#include <algorithm>
#include <utility>

#include "base/byte_writer.h"
#include "roles/origin/chunk_log.h"

namespace fogrelay::origin {
namespace {

// A connection can start inside a frame, and has no media time until the next one.
constexpr Duration first_frame_timeout = 500ms;

}  // namespace

void InputHistory::add_input(TimePoint now, const InputData& input) {
  runs_.push_back({now, OwnedInputData{input}});
  while (!publication_pauses_.empty() &&
         now - publication_pauses_.front().end_time > late_storage_timeout)
    publication_pauses_.pop_front();
  const TimePoint stored_time =
      publication_pauses_.empty() ? publication_time_ : publication_pauses_.front().start_time;
  const TimePoint min_arrival_time =
      std::clamp(stored_time, now - guaranteed_retention, now) - get_max_chain_distance(config_);
  while (runs_.front().arrival_time < min_arrival_time) runs_.pop_front();
}

void InputHistory::set_publication_time(TimePoint time) {
  const TimePoint previous_time = std::exchange(publication_time_, time);
  if (previous_time < time - min_late_gap) publication_pauses_.push_back({previous_time, time});
}

Bytes InputHistory::copy_gap(ChainTail tail, ChainTail successor) const {
  const InputPosition start = tail.locate_end(runs_).value_or(InputPosition{});
  const InputPosition end = successor.locate_end(runs_).value_or(InputPosition{});
  if (!start.is_exact || !end.is_exact) return {};
  const std::size_t end_offset = end.offset - successor.get_last_payload_size();
  if (end_offset <= start.offset) return {};
  Bytes input;
  for (const TimedInput& run : runs_) append_bytes(input, run.data.bytes);
  return {input.begin() + static_cast<std::ptrdiff_t>(start.offset),
          input.begin() + static_cast<std::ptrdiff_t>(end_offset)};
}

UnpublishedInput InputHistory::continue_chain(TimePoint now, ChainTail tail,
                                              bool is_input_continuous) {
  const std::optional<InputPosition> position = tail.locate_end(runs_);
  // A lone origin has itself received all input of the chain.
  if (!(position && position->is_exact) && config_.origins.size() > 1 &&
      (runs_.empty() ? tail.has_media_time() : tail.covers_run(runs_.back()))) {
    awaited_tail_.emplace(std::move(tail));
    return {};
  }
  return copy_input(now, tail, position,
                    position ? get_delay(now, tail, position->offset, is_input_continuous) : 0us);
}

std::optional<UnpublishedInput> InputHistory::poll_chain_end(TimePoint now) {
  if (!awaited_tail_ || awaited_tail_->covers_run(runs_.back()) ||
      (!runs_.back().data.fields.media_time &&
       now - runs_.front().arrival_time < first_frame_timeout)) {
    return std::nullopt;
  }
  UnpublishedInput input = copy_input(now, *awaited_tail_, awaited_tail_->locate_end(runs_), 0us);
  awaited_tail_.reset();
  return input;
}

bool InputHistory::overlaps_chain(const std::vector<ChainLink>& chain) const {
  const auto run = std::ranges::find_if(runs_, [](const TimedInput& candidate) {
    return candidate.data.fields.media_time.has_value();
  });
  auto link = std::ranges::lower_bound(chain, min_pattern_duration, {}, &ChainLink::depth);
  if (link != chain.end()) ++link;
  if (run == runs_.end() || link == chain.end() || link->chunk == nullptr) {
    return false;
  }
  const std::optional<MediaTime>& media_time = link->chunk->header.media_time;
  return media_time && *media_time - run->data.fields.media_time.value() > 0us;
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
  std::vector<TimedInput> runs;
  std::size_t offset = position ? position->offset : 0;
  for (const auto& [arrival_time, data] : runs_) {
    if ((offset == 0 || offset < data.bytes.size()) && arrival_time > min_arrival_time) {
      runs.push_back({arrival_time, OwnedInputData{data.get_view().get_suffix(offset)}});
    }
    offset -= std::min(offset, data.bytes.size());
  }
  const bool is_contiguous = position && position->is_exact && tail.is_published();
  if (runs.empty()) return {.is_contiguous = is_contiguous};

  const Duration budget = get_backlog_budget(settings);
  const auto is_recent = [&](const TimedInput& run, Duration max_age) {
    return run.arrival_time > late_time_ && now - run.arrival_time - delay <= max_age;
  };
  if (is_contiguous && is_recent(runs.front(), budget)) return {std::move(runs), true, delay};
  // Older input shortens the commit timeout, so with slow disks every new term could fail.
  const auto first = std::ranges::find_if(runs, [&](const TimedInput& run) {
    return is_recent(run, run.data.fields.is_random_access ? budget / 2 : 0us);
  });
  std::vector<TimedInput> live_runs{std::move_iterator{first}, std::move_iterator{runs.end()}};
  runs.erase(first, runs.end());
  return {std::move(live_runs), false, delay, std::move(runs)};
}

}  // namespace fogrelay::origin
