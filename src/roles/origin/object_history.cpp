#include "roles/origin/object_history.h"

#include <ranges>
#include <set>
#include <utility>

namespace fogrelay::origin {
namespace {

// A longer replay would exceed the playout deadline on most viewers' connections.
constexpr Duration max_replay_duration = 6s;
// Two origins release the same record, or detect the same restart, at most this far apart.
constexpr Duration max_input_skew = 6s;
// A takeover from a leader that lacks one representation comes up to two segments later.
constexpr Duration history_duration = 30s;
constexpr Duration chain_duration = history_duration + 2 * max_input_skew;
constexpr Duration overlap_poll_interval = 250ms;  // Each poll decrypts max_input_skew of chunks.

// The part of a media record that follows `earlier` and precedes `later`.
std::optional<ObjectRecord> find_missing_part(ObjectRecord record, const PublishedObjects& earlier,
                                              const PublishedObjects& later) {
  if (!find_end_offset(record) || earlier.contains_record(record)) return std::nullopt;
  record = record.remove_prefix(earlier.get_prefix_size(record));
  const std::optional<std::uint64_t> end_offset = later.find_start_offset(record.object_id);
  if (!end_offset) return record;
  if (record.offset >= *end_offset) return std::nullopt;
  return record.is_divisible() ? record.get_prefix(std::min<std::uint64_t>(
                                     record.body.size(), *end_offset - record.offset))
                               : record;
}

}  // namespace

ObjectRecord ObjectHistory::Run::get_record() const {
  ByteView bytes = data.bytes;
  return read_object_record(bytes).value();
}

void ObjectHistory::add_input(TimePoint now, const InputData& input) {
  if (input.bytes.empty()) return;
  Run& run = runs_.emplace_back(Run{now, OwnedInputData{input}});
  if (run.get_record().kind == RecordKind::reset) segment_count_ = 0;
  segment_count_ += input.is_random_access ? 1 : 0;
  run.follows_whole_segment = segment_count_ > 1;
  const TimePoint min_arrival_time = retention_.poll_start_time(now) - history_duration;
  while (runs_.front().arrival_time < min_arrival_time) runs_.pop_front();
  if (now - term_start_time_ > chain_duration) published_objects_ = {};
  release_unpublished_part(now, input);
}

bool ObjectHistory::poll_overlap(TimePoint now, const std::vector<ChainLink>& chain) {
  if (segment_count_ > 1 && now - overlap_poll_time_ >= overlap_poll_interval) {
    overlap_poll_time_ = now;
    has_overlap_ = has_overlap({config_, chain, max_input_skew});
  }
  return has_overlap_;
}

bool ObjectHistory::continue_chain(TimePoint now, const std::vector<ChainLink>& chain) {
  term_start_time_ = now;
  published_objects_ = {config_, chain, chain_duration};
  restore_lost_reset(published_objects_);
  replay_count_ = omitted_count_ = 0;
  if (chain.empty()) {
    min_live_time_ = now - max_replay_duration;
    replay_count_ = runs_.size();
    return false;
  }
  const auto is_published = [this](const Run& run) {
    return published_objects_.contains_record(run.get_record());
  };
  const auto is_unpublished = [&](const Run& run) {
    return find_end_offset(run.get_record()) && !is_published(run);
  };
  const auto runs = find_comparable_runs(published_objects_);
  const auto find_start =
      [&](const RunIterator& end) {  // After the last published run before `end`.
        return std::find_if(std::reverse_iterator{end}, std::reverse_iterator{runs.begin()},
                            is_published)
            .base();
      };
  RunIterator start = find_start(runs.end());
  const RunIterator next = std::find_if(start, runs_.cend(), is_unpublished);
  const bool is_late = next != runs_.end() && now - next->arrival_time > max_replay_duration;
  min_live_time_ = is_late ? infinite_future : infinite_past;
  if (start != runs.begin()) {
    // The previous leader may have been behind in one representation. Before a gap that it has
    // marked, it omitted records deliberately.
    const Duration min_wall_time =
        std::max(config_.get_wall_time(start[-1].arrival_time - max_input_skew),
                 published_objects_.get_gap_wall_time());
    start = find_start(std::find_if(runs.begin(), start, [&](const Run& run) {
      return config_.get_wall_time(run.arrival_time) >= min_wall_time && is_unpublished(run);
    }));
  }
  replay_count_ = static_cast<std::size_t>(runs_.end() - start);
  if (has_overlap(published_objects_)) {
    const RunIterator first_omitted = std::find_if(runs.begin(), start, [&](const Run& run) {
      return config_.get_wall_time(run.arrival_time) >= published_objects_.get_gap_wall_time() &&
             is_unpublished(run);
    });
    omitted_count_ = static_cast<std::size_t>(start - find_start(first_omitted));
    return !is_late;
  }
  // No common bytes show that the chain is of the packager's present run, so names may recur.
  published_objects_ = {};
  return false;
}

void ObjectHistory::replay_input(TimePoint now) {
  // Older input would miss its deadline. The viewer's player has a buffer of its own.
  const TimePoint min_arrival_time = now - get_backlog_budget(config_.cluster->settings) / 2;
  const RunIterator start =
      runs_.end() - static_cast<std::ptrdiff_t>(std::exchange(replay_count_, 0));
  // Later versions of the documents are published.
  for (const Run& run : std::ranges::subrange{
           start - static_cast<std::ptrdiff_t>(std::exchange(omitted_count_, 0)), start}) {
    InputData input = run.data.get_view();
    input.is_late = true;
    if (find_end_offset(run.get_record()) || run.get_record().kind == RecordKind::announcement)
      release_unpublished_part(run.arrival_time, input);
  }
  for (const Run& run : std::ranges::subrange{start, runs_.cend()}) {
    InputData input = run.data.get_view();
    input.is_late |= run.arrival_time < min_live_time_;
    release_unpublished_part(std::max(run.arrival_time, min_arrival_time), input);
  }
}

std::vector<InputSlice> ObjectHistory::find_gap(const std::vector<ChainLink>& earlier_chain,
                                                const std::vector<Bytes>& stored_payloads,
                                                const std::vector<ChainLink>& later_chain) const {
  const Duration max_depth = later_chain.back().depth + chain_duration;
  const PublishedObjects later{config_, later_chain, max_depth};
  PublishedObjects earlier{config_, earlier_chain, max_depth};
  const Duration end_wall_time = later.get_start_wall_time();
  for (const Bytes& payload : stored_payloads) earlier.add_payload(payload, end_wall_time);
  if (later.get_reset_wall_time()) return {};
  const Duration start_wall_time =
      earlier_chain.empty() ? Duration{}
                            : std::max(earlier.get_gap_wall_time(),
                                       earlier_chain.front().chunk->wall_time - history_duration);
  // Without a common record after the gap, this origin may have another run of the source.
  const auto runs = find_comparable_runs(earlier);
  const auto is_published = [&](const Run& run) { return later.contains_record(run.get_record()); };
  const auto is_contradicted = [&](const Run& run) {
    return earlier.contradicts_record(run.get_record()) ||
           later.contradicts_record(run.get_record());
  };
  const RunIterator end = std::find_if(std::reverse_iterator{runs.end()},
                                       std::reverse_iterator{runs.begin()}, is_published)
                              .base();
  if (end == runs.begin() || std::ranges::any_of(runs, is_contradicted)) return {};
  const auto is_near_gap = [&](const Run& run) {
    const Duration wall_time = config_.get_wall_time(run.arrival_time);
    return wall_time >= start_wall_time &&
           (end_wall_time == 0us || wall_time <= end_wall_time + max_input_skew);
  };
  auto gap_runs = std::ranges::subrange{runs.begin(), end} | std::views::filter(is_near_gap);
  std::set<ObjectId> missing_ids;
  for (const Run& run : gap_runs) {
    if (find_missing_part(run.get_record(), earlier, later))
      missing_ids.insert(run.get_record().object_id);
  }
  std::vector<InputSlice> slices;
  for (const Run& run : gap_runs) {
    const ObjectRecord record = run.get_record();
    const bool is_name =
        record.kind == RecordKind::announcement && missing_ids.contains(record.object_id);
    const std::optional<ObjectRecord> part =
        is_name ? record : find_missing_part(record, earlier, later);
    if (!part) continue;
    Bytes bytes;
    append_object_record(bytes, *part);
    slices.push_back({share_input(run.arrival_time, {.bytes = bytes})});
  }
  return slices;
}

std::ranges::subrange<ObjectHistory::RunIterator> ObjectHistory::find_comparable_runs(
    const PublishedObjects& objects) const {
  const auto is_reset = [](const Run& run) { return run.get_record().kind == RecordKind::reset; };
  RunIterator begin = runs_.begin();
  if (const std::optional<Duration> reset_wall_time = objects.get_reset_wall_time()) {
    const auto get_age = [&](const Run& run) {
      return *reset_wall_time - config_.get_wall_time(run.arrival_time);
    };
    const RunIterator reset = std::ranges::find_if(runs_, [&](const Run& run) {
      return is_reset(run) && std::chrono::abs(get_age(run)) <= max_input_skew;
    });
    begin = reset != runs_.end()
                ? std::next(reset)
                : std::ranges::find_if(runs_, [&](const Run& run) { return get_age(run) < 0us; });
  }
  return {begin, std::find_if(begin, runs_.end(), is_reset)};
}

// A chunk with a reset can expire. The chain is of the present run nevertheless, if it has bytes
// that followed this origin's last reset, and got them after it.
void ObjectHistory::restore_lost_reset(PublishedObjects& objects) const {
  constexpr std::size_t min_body_size = 256;  // Segments of two runs start with the same boxes.
  const auto reset = std::find_if(runs_.rbegin(), runs_.rend(), [](const Run& run) {
    return run.get_record().kind == RecordKind::reset;
  });
  if (reset == runs_.rend() || find_comparable_runs(objects).end() == runs_.end()) return;
  const Duration wall_time = config_.get_wall_time(reset->arrival_time);
  const bool is_published = std::any_of(runs_.rbegin(), reset, [&](const Run& run) {
    const ObjectRecord record = run.get_record();
    return record.kind == RecordKind::data && record.body.size() >= min_body_size &&
           objects.has_record_since(record.object_id, wall_time) && objects.contains_record(record);
  });
  if (is_published) objects.insert_reset(wall_time);
}

bool ObjectHistory::has_overlap(const PublishedObjects& objects) const {
  return std::ranges::any_of(find_comparable_runs(objects), [&](const Run& run) {
    return run.follows_whole_segment && run.data.fields.has_video &&
           objects.contains_record(run.get_record());
  });
}

void ObjectHistory::release_unpublished_part(TimePoint arrival_time, InputData input) {
  ByteView bytes = input.bytes;
  const ObjectRecord record = read_object_record(bytes).value();
  if (published_objects_.contains_record(record)) return;
  if (record.kind == RecordKind::reset) published_objects_ = {};
  if (published_objects_.contradicts_record(record))
    published_objects_.remove_object(record.object_id);
  if (input.switch_point && published_objects_.contains_switch_point(*input.switch_point)) {
    input = {
        .bytes = input.bytes, .is_discontinuity = input.is_discontinuity, .is_late = input.is_late};
  }
  Bytes remainder;
  if (const std::size_t size = published_objects_.get_prefix_size(record); size > 0) {
    append_object_record(remainder, record.remove_prefix(size));
    input.bytes = remainder;
  }
  if (input.is_late) return listener_.handle_late_input({share_input(arrival_time, input)});
  listener_.handle_live_input(arrival_time, input);
}

}  // namespace fogrelay::origin
