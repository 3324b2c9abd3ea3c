#include "media/cmaf_ingest/representation_follower.h"

#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::cmaf_ingest {
namespace {

// A player requests a segment by its own clock, so it must be announced before the source has it.
constexpr std::size_t announced_segment_count = 3;
constexpr std::size_t max_pulled_absent_count = 8;
constexpr std::size_t max_pushed_absent_count = 128;
constexpr Duration period_end_tolerance = 50ms;
constexpr Duration clock_tolerance = 2s;
constexpr Duration assumed_segment_duration = 10s;  // Of an empty timeline.
constexpr Duration max_lead = 10s;
constexpr Duration max_inherited_lag = 10s;  // A period that is over shows its age as a lag.
constexpr Duration min_write_pause = 500ms;  // After it, a file has probably stopped growing.
constexpr Duration creation_poll_interval = 25ms;
constexpr Duration overdue_poll_interval = 200ms;
// Above the media that a live packager writes at once, when it starts.
constexpr Duration min_probe_distance = 8s;
constexpr int min_preparation_speed = 4;  // Against real time.

}  // namespace

HttpUrl resolve_base_url(SourceContext& context, const Representation& representation) {
  HttpUrl url = context.manifest_url;
  for (const std::string& reference : representation.base_urls)
    url = context.resolve_any_url(url, reference);
  return url;
}

void remove_external_media(SourceContext& context, Mpd& mpd) {
  for (Period& period : mpd.periods) {
    for (auto* representations : {&period.videos, &period.others}) {
      std::erase_if(*representations, [&](const Representation& representation) {
        const HttpUrl url = context.resolve_any_url(
            resolve_base_url(context, representation),
            representation.expand_template(representation.media_template, {}));
        if (context.is_external(url)) period.omission_cause = describe_external_url(url);
        return context.is_external(url);
      });
    }
  }
}

void RepresentationFollower::update_representation(const Representation& representation,
                                                   const PeriodTiming& timing) {
  base_url_ = resolve_base_url(context_, representation);
  representation_ = representation;
  timing_ = timing;
  if (start_position_) choose_first_segment();
  update_next_segments();
  if (initialization_ || representation.initialization_template.empty() || has_ended()) return;
  HttpUrl url = context_.resolve_any_url(
      base_url_, representation.expand_template(representation.initialization_template, {}));
  if (context_.is_external(url)) return;
  initialization_ = std::make_shared<InitializationFollower>(context_, evidence_,
                                                             DownloadOptions{std::move(url)});
}

void RepresentationFollower::advance_downloads() {
  if (has_ended() && entries_.empty()) return finish_period();
  if (initialization_) initialization_->advance_download();
  // The initialization segment's modification time identifies the files of the run.
  if (initialization_ && !initialization_->has_response()) return;
  finish_last_segment();
  bool has_absent_entry = false;
  for (auto& [time, entry] : entries_) {
    entry.download->advance_download(get_poll_interval(entry, !has_absent_entry));
    has_absent_entry |= !newest_ || time > newest_->time;
  }
  observe_downloads();
  for (auto& [time, entry] : entries_) {
    entry.download->publish_bytes();
    if (entry.download->is_blocking()) break;
  }
  observe_stream_end();
  std::erase_if(entries_, [](const auto& entry) { return entry.second.download->is_done(); });
  detect_prepared_files();
  start_downloads();
  check_progress();
}

void RepresentationFollower::inherit_lag(Duration lag) {
  if (!newest_) lag_ = std::min(lag, max_inherited_lag);
}

bool RepresentationFollower::has_ended() const {
  if (next_) return !is_in_period(next_->time);
  return !is_in_period(newest_ ? newest_->time + newest_->duration : first_time_);
}

bool RepresentationFollower::is_period_over() const {
  return get_period_time() >= timing_.duration.value_or(Duration::max());
}

// No successor will show that the packager has finished or lost a period's last segment.
void RepresentationFollower::finish_last_segment() {
  if (entries_.empty()) return;
  const auto& [segment, download] = entries_.rbegin()->second;
  if (is_in_period(segment.time + segment.duration) ||
      get_period_time() < get_end_time(segment) + lag_ + clock_tolerance)
    return;
  download->mark_finished();
  if (!newest_ || newest_->time < segment.time) set_newest_segment(segment);
}

// Text and events may have no segment for a long time.
void RepresentationFollower::check_progress() {
  if (get_period_time() < 0s || is_period_over()) progress_time_ = context_.now;
  if (destination_.empty() && !representation_.is_audio) return;
  const Duration duration = representation_.to_duration(representation_.get_max_duration());
  context_.check_progress(context_.manifest_url,
                          fmt::format("Representation \"{}\"", representation_.id), progress_time_,
                          duration > 0s ? duration : assumed_segment_duration);
}

Duration RepresentationFollower::get_end_time(const DashSegment& segment) const {
  return representation_.to_period_time(segment.time + segment.duration);
}

Duration RepresentationFollower::get_availability_time(const DashSegment& segment) const {
  return get_end_time(segment) - std::min(representation_.availability_offset,
                                          representation_.to_duration(segment.duration));
}

HttpUrl RepresentationFollower::get_url(const DashSegment& segment) const {
  return context_.resolve_url(
      base_url_, representation_.expand_template(representation_.media_template, segment));
}

bool RepresentationFollower::is_in_period(std::uint64_t time) const {
  return !timing_.duration ||
         representation_.to_period_time(time) + period_end_tolerance < *timing_.duration;
}

// That of a prepared period follows from the clock.
std::optional<DashSegment> RepresentationFollower::find_latest_segment(Duration period_time) const {
  const std::optional<DashSegment> latest = representation_.find_latest_segment(period_time);
  if (!latest || !timing_.prepared_lead || is_request_due(*latest)) return latest;
  const double tick_count = (to_seconds(get_period_time() + *timing_.prepared_lead) *
                             static_cast<double>(representation_.timescale)) -
                            static_cast<double>(representation_.get_max_duration());
  if (tick_count < 0) return std::nullopt;
  return representation_.find_segment(representation_.time_offset +
                                      static_cast<std::uint64_t>(std::min(tick_count, 1e18)));
}

// A low-latency timeline may list the segment in progress.
bool RepresentationFollower::is_finished(const DashSegment& segment) const {
  return segment.is_listed && (!representation_.is_chunked() ||
                               representation_.find_segment(segment.time + segment.duration));
}

// A request before the source has the segment would leave a 404 in the broadcaster's caches. So it
// waits for the time that the MPD states, unless the previous segment shows another one.
bool RepresentationFollower::is_request_due(const DashSegment& segment) const {
  if (segment.is_listed && timing_.prepared_lead)
    return get_availability_time(segment) - get_period_time() <= *timing_.prepared_lead;
  if (segment.is_listed || context_.is_pushed) return true;
  if (representation_.has_timeline() && !representation_.is_chunked()) return false;
  if (next_due_time_) return context_.now >= *next_due_time_;
  const Duration wait_duration = get_availability_time(segment) - get_period_time();
  const Entry* previous = newest_ ? find_value(entries_, newest_->time) : nullptr;
  if (previous == nullptr || !representation_.is_chunked()) return wait_duration <= lead_;
  const Download& download = previous->download->get_download();
  if (download.get_response().is_chunked && !download.get_response().has_ended())
    return wait_duration + lag_ + min_write_pause <= 0s;
  return wait_duration <= lead_ ||
         (wait_duration <= max_lead && context_.now - download.get_growth_time() >=
                                           min_write_pause + (2 * get_chunk_duration(segment)));
}

Duration RepresentationFollower::get_chunk_duration(const DashSegment& segment) const {
  return get_availability_time(segment) - representation_.to_period_time(segment.time);
}

Duration RepresentationFollower::get_poll_interval(const Entry& entry, bool is_first_absent) const {
  if (context_.is_pushed) return is_first_absent ? creation_poll_interval : overdue_poll_interval;
  const Duration lateness = get_period_time() - get_availability_time(entry.segment);
  if (is_first_absent && next_due_time_ && context_.now >= *next_due_time_ && lateness < 0s)
    return creation_poll_interval;
  if (lateness < -lead_) return Duration::max();
  const Duration duration = representation_.to_duration(entry.segment.duration);
  if (lateness >= lag_ + duration + clock_tolerance)
    return is_first_absent ? overdue_poll_interval : 5 * overdue_poll_interval;
  return is_first_absent ? creation_poll_interval : overdue_poll_interval;
}

void RepresentationFollower::choose_first_segment() {
  const StartPosition position = *std::exchange(start_position_, std::nullopt);
  evidence_.expects_old_files = context_.run_index > 0 && !context_.is_pushed;
  if (position == StartPosition::next_segment) evidence_.difference = RunDifference::different;
  const std::optional<DashSegment> latest = find_latest_segment(get_period_time());
  if (!latest || position == StartPosition::first_segment) return;
  const std::uint64_t end_time = latest->time + latest->duration;
  const bool is_in_progress = representation_.is_chunked() && !representation_.has_timeline();
  if (position == StartPosition::backlog && !is_period_over()) {
    min_required_time_ = context_.run_index == 0 ? end_time : 0;
    const auto tick_count =
        static_cast<std::uint64_t>(to_seconds(context_.get_backlog_duration()) *
                                   static_cast<double>(representation_.timescale));
    first_time_ = latest->time - std::min(latest->time, tick_count);
  } else if (position == StartPosition::next_segment) {
    first_time_ = is_in_progress && is_in_period(end_time) ? latest->time : end_time;
  } else {
    // The first chunks of a segment in progress would arrive as a burst, and delay the live ones.
    first_time_ = representation_.is_chunked() || !is_in_period(end_time) ? end_time : latest->time;
  }
}

void RepresentationFollower::set_newest_segment(const DashSegment& segment) {
  newest_ = segment;
  next_due_time_.reset();
  progress_time_ = context_.now;
  for (auto& [time, entry] : entries_) {
    if (time < segment.time) entry.download->mark_finished();
  }
  update_next_segments();
}

void RepresentationFollower::update_next_segments() {
  next_ = newest_ ? representation_.find_successor(*newest_)
                  : representation_.predict_segment(first_time_);
  // The timeline may contradict a prediction, and may list a segment that has a download.
  std::erase_if(entries_, [&](const auto& entry) {
    return representation_.has_timeline() && (!newest_ || entry.first > newest_->time) &&
           (!next_ || entry.first != next_->time);
  });
  for (auto& [time, entry] : entries_) {
    const std::optional<DashSegment> listed = representation_.find_segment(time);
    if (listed && is_finished(*listed)) entry.download->mark_finished();
  }
  std::set<std::string> names;
  std::optional<DashSegment> segment = next_;
  if (!segment && newest_) segment = newest_->get_successor(representation_.get_max_duration());
  for (std::size_t count = 0;
       segment && is_in_period(segment->time) && count < announced_segment_count; ++count) {
    if (!entries_.contains(segment->time)) names.insert(get_url(*segment).target);
    const DashSegment expected = segment->get_successor(representation_.get_max_duration());
    segment = representation_.find_segment(expected.time).value_or(expected);
  }
  for (const std::string& name : names) context_.multiplexer.announce_object(name, destination_);
  for (const std::string& name : std::exchange(announced_names_, names)) {
    if (!names.contains(name)) context_.multiplexer.cancel_object(name);
  }
}

void RepresentationFollower::start_downloads() {
  const std::optional<DashSegment> latest = find_latest_segment(get_period_time() - lag_);
  if (next_ && latest && latest->is_listed && !context_.is_pushed && newest_ &&
      latest->number > next_->number + max_lag_segment_count) {
    next_ = latest;  // After an outage, the earlier segments would delay the live ones.
  }
  while (next_ && is_in_period(next_->time) && is_request_due(*next_)) {
    const DashSegment segment = *next_;
    start_download(segment);
    if (!is_finished(segment)) break;
    set_newest_segment(segment);
  }
  if (!next_ || representation_.has_timeline()) return;
  if (latest && entries_.contains(next_->time)) request_overdue_segment(*latest);
  search_old_files();
}

// The next segment may be lost, so the following ones are requested at their times. In an outage
// the first two stay, because a paused packager continues with them.
void RepresentationFollower::request_overdue_segment(const DashSegment& latest) {
  if (latest.time <= next_->time) return;
  const DashSegment last = std::prev(entries_.upper_bound(latest.time))->second.segment;
  const std::size_t max_count =
      context_.is_pushed ? max_pushed_absent_count : max_pulled_absent_count;
  const DashSegment segment =
      latest.number - last.number > max_count
          ? latest
          : representation_.find_segment(last.time + last.duration).value_or(latest);
  if (last.time == latest.time || !is_in_period(segment.time)) return;
  const auto first = entries_.find(next_->time);
  if (std::cmp_greater_equal(std::distance(first, entries_.end()), max_count))
    entries_.erase(entries_.rbegin()->first > latest.time ? std::prev(entries_.end())
                                                          : std::next(first, 2));
  start_download(segment);
}

// A file that exists before its time is of an earlier run, so a later change shows this run's. The
// search ends at the first absent file, or at the segment in progress of a packager that is ahead.
void RepresentationFollower::search_old_files() {
  std::optional<DashSegment> segment = next_;
  bool follows_old_file = evidence_.expects_old_files;
  for (; segment && entries_.contains(segment->time);
       segment = representation_.find_segment(segment->time + segment->duration)) {
    const MediaDownload& download = *entries_.at(segment->time).download;
    follows_old_file = download.get_check().get_provenance() == Provenance::suspect &&
                       context_.now - download.get_download().get_growth_time() >= min_write_pause;
  }
  if (!follows_old_file || !segment || !is_in_period(segment->time)) return;
  const Duration max_wait_duration =
      representation_.is_chunked() ? max_lead : representation_.to_duration(segment->duration);
  if (get_availability_time(*segment) - get_period_time() <= max_wait_duration)
    start_download(*segment);
}

// Files that are older than their initialization segment are a previous run's, or were prepared
// before the stream. Only the second kind was written much faster than real time.
void RepresentationFollower::detect_prepared_files() {
  if (newest_ || evidence_.has_prepared_files || entries_.empty()) return;
  if (!probe_ || (!probe_->download && probe_->is_ahead)) start_probe();
  if (!probe_ || !probe_->download) return;
  const Response& response = probe_->download->get_response();
  if (response.state == ResponseState::waiting) return;
  if (response.state == ResponseState::failed && !response.is_absent()) {
    std::ignore = probe_->download->poll_completion();  // It repeats the request.
    return;
  }
  evidence_.has_prepared_files =
      !response.is_absent() && response.modification_time &&
      response.modification_time < evidence_.min_modification_time &&
      std::chrono::abs(*response.modification_time - probe_->outdated_time) <=
          probe_->distance / min_preparation_speed;
  probe_->download.reset();
  if (!evidence_.has_prepared_files) return;
  entries_.clear();
  update_next_segments();
}

// It requests an earlier segment. At a period's start there is none, so it tries a later one first.
void RepresentationFollower::start_probe() {
  const auto is_outdated = [](const auto& pair) {
    return pair.second.download->get_check().get_provenance() == Provenance::outdated;
  };
  const auto first = std::ranges::find_if(entries_, is_outdated);
  if (first == entries_.end()) return;
  // A running packager replaces the file by then.
  const Duration duration = representation_.to_duration(first->second.segment.duration);
  if (get_period_time() < get_end_time(first->second.segment) + duration + clock_tolerance) return;
  const auto& [segment, download] =
      std::find_if(entries_.rbegin(), entries_.rend(), is_outdated)->second;
  const std::uint64_t tick_count =
      segment.duration * (1 + (min_probe_distance / std::max<Duration>(duration, 1ms)));
  const bool is_ahead =
      representation_.to_period_time(segment.time) < representation_.to_duration(tick_count);
  if (is_ahead && probe_) return;
  const std::optional<DashSegment> other = representation_.find_segment(
      is_ahead ? segment.time + tick_count : segment.time - std::min(segment.time, tick_count));
  if (!other) return;
  DownloadOptions options{
      .url = get_url(*other), .max_size = max_segment_size, .is_cacheable = false};
  probe_ = {std::make_unique<Download>(context_, std::move(options)),
            download->get_check().get_outdated_time(), representation_.to_duration(tick_count),
            is_ahead};
}

void RepresentationFollower::start_download(const DashSegment& segment) {
  if (entries_.contains(segment.time)) return;
  const HttpUrl url = get_url(segment);
  const Duration duration = representation_.to_duration(segment.duration);
  const bool is_listed = is_finished(segment);
  // A timeline shows that an unlisted segment is in progress, whatever the clock says.
  const bool is_in_progress =
      representation_.has_timeline() && !segment.is_listed && evidence_.expects_old_files;
  const Duration end_time =
      is_in_progress ? context_.wall_time + duration : timing_.start_time + get_end_time(segment);
  // A packager need not keep the segments of a period that it has finished.
  const bool is_unconfirmed_past =
      !segment.is_listed && !newest_ &&
      get_period_time() - lag_ - clock_tolerance >= timing_.duration.value_or(Duration::max());
  announced_names_.erase(url.target);
  MediaOptions options{
      .download = {.url = url,
                   .max_size = max_segment_size,
                   .blocking_timeout = is_listed ? 0s : duration + clock_tolerance,
                   .is_cacheable = is_listed},
      .schedule = {is_listed, duration, end_time},
      .destination = destination_,
      .initialization = initialization_,
      .max_segment_duration = representation_.to_duration(representation_.get_max_duration()),
      .is_optional = segment.time < min_required_time_ || is_unconfirmed_past,
      .handle_start = [this, segment] { start_segment(segment); }};
  entries_[segment.time] = {
      segment, std::make_unique<MediaDownload>(context_, evidence_, std::move(options))};
}

void RepresentationFollower::observe_downloads() {
  const auto entry = std::find_if(entries_.rbegin(), entries_.rend(), [](const auto& pair) {
    return pair.second.download->is_available();
  });
  if (entry == entries_.rend() || (newest_ && entry->first <= newest_->time)) return;
  const DashSegment& segment = entry->second.segment;
  lag_ = std::max<Duration>(0s, get_period_time() - get_availability_time(segment));
  if (const Entry* previous = newest_ ? find_value(entries_, newest_->time) : nullptr;
      previous != nullptr && representation_.is_chunked()) {
    const Duration age = context_.now - previous->download->get_download().get_growth_time();
    lead_ = std::clamp<Duration>(get_end_time(previous->segment) - (get_period_time() - age), 0s,
                                 max_lead);
    // FFmpeg states chunks, but renames each file only when it is complete.
    delivers_whole_files_ = !previous->download->get_download().get_response().is_chunked &&
                            age >= representation_.to_duration(segment.duration) * 3 / 4 &&
                            context_.now - age <= progress_time_ + min_write_pause;
  }
  set_newest_segment(segment);
}

// The first chunk of a segment follows the last one of its predecessor, whatever the MPD states.
void RepresentationFollower::observe_stream_end() {
  const Entry* entry = newest_ ? find_value(entries_, newest_->time) : nullptr;
  if (entry == nullptr || next_due_time_ || !representation_.is_chunked()) return;
  if (entry->download->get_download().get_response().state == ResponseState::complete &&
      entry->download->get_check().is_live_response()) {
    next_due_time_ = context_.now + get_chunk_duration(entry->segment);
  }
}

// A segment that arrives after its successor is no point to join or switch at.
void RepresentationFollower::start_segment(const DashSegment& segment) {
  if (started_time_ >= segment.time) return;
  started_time_ = segment.time;
  // A short segment, as before a splice, does not shorten the wait for the next one.
  const Duration max_duration = representation_.to_duration(representation_.get_max_duration());
  context_.multiplexer.start_segment(
      destination_,
      {timing_.start_time + representation_.to_period_time(segment.time),
       representation_.to_duration(segment.duration),
       max_duration - std::min(max_duration,
                               delivers_whole_files_ ? 0s : representation_.availability_offset)});
}

void RepresentationFollower::finish_period() {
  entries_.clear();
  // If the next period shares the initialization segment, its follower publishes it again.
  if (initialization_) context_.multiplexer.remove_document(initialization_->get_name());
  initialization_.reset();
  for (const std::string& name : std::exchange(announced_names_, {}))
    context_.multiplexer.cancel_object(name);
}

}  // namespace fogrelay::cmaf_ingest
