#include "media/cmaf_ingest/representation_follower.h"

#include <utility>

namespace fogrelay::cmaf_ingest {
namespace {

// A player requests a segment by its own clock, so it must be announced before the source has it.
constexpr std::size_t announced_segment_count = 3;
constexpr std::uint64_t max_lag_segment_count = 2;
constexpr Duration max_lag = 4s;
constexpr Duration period_end_tolerance = 50ms;
constexpr Duration clock_tolerance = 2s;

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
  const std::optional<DashSegment> latest = representation.find_latest_segment(get_period_time());
  if (std::exchange(starts_at_live_edge_, false) && latest) {
    // The first chunks of a segment in progress would arrive as a burst, and delay the live ones.
    const std::uint64_t end_time = latest->time + latest->duration;
    next_time_ = representation.is_chunked() || !is_in_period(end_time) ? end_time : latest->time;
  }
  if (!is_in_period(next_time_)) return;
  if (!initialization_ && !representation.initialization_template.empty()) {
    HttpUrl url = context_.resolve_any_url(
        base_url_, representation.expand_template(representation.initialization_template, {}));
    if (!context_.is_external(url))
      initialization_.emplace(context_, DownloadOptions{std::move(url)});
  }
  announce_segments();
}

void RepresentationFollower::advance_downloads() {
  if (!is_in_period(next_time_)) return finish_period();
  if (initialization_ && !initialization_->advance_download()) return;
  if (download_ && download_->poll_completion()) {
    context_.multiplexer.end_object(segment_name_,
                                    std::exchange(download_, nullptr)->get_end_offset());
    next_time_ = segment_.time + segment_.duration;
    follows_download_ = true;
    announce_segments();
  }
  probe_live_edge();
  if (download_) return;
  if (const auto segment = predict_segment(); segment && is_request_due(*segment))
    start_download(*segment);
}

HttpUrl RepresentationFollower::get_url(const DashSegment& segment) const {
  return context_.resolve_url(
      base_url_, representation_.expand_template(representation_.media_template, segment));
}

bool RepresentationFollower::is_in_period(std::uint64_t time) const {
  return !timing_.duration ||
         representation_.to_period_time(time) + period_end_tolerance < *timing_.duration;
}

std::optional<DashSegment> RepresentationFollower::predict_segment() const {
  if (const auto segment = representation_.find_segment(next_time_)) return segment;
  const std::optional<DashSegment> last = representation_.find_latest_segment(get_period_time());
  if (!last || next_time_ > last->time + (last->duration * 3 / 2)) return std::nullopt;
  return DashSegment{last->number + 1, last->time + last->duration, last->duration};
}

bool RepresentationFollower::is_request_due(const DashSegment& segment) const {
  if (!is_in_period(segment.time)) return false;
  // Neither depends on the clock, which a packager may state a second wrong.
  if (segment.is_listed || (representation_.is_chunked() && follows_download_)) return true;
  if (representation_.runs.back().count) return representation_.is_chunked();
  const std::optional<DashSegment> latest = representation_.find_latest_segment(
      get_period_time() + (representation_.is_chunked() ? clock_tolerance : 0s));
  return latest && latest->time >= segment.time;
}

void RepresentationFollower::announce_segments() {
  std::set<std::string> names;
  if (download_) names.insert(segment_name_);
  std::optional<DashSegment> segment = predict_segment();
  for (std::size_t count = 0;
       segment && is_in_period(segment->time) && count < announced_segment_count; ++count) {
    names.insert(get_url(*segment).target);
    const DashSegment expected{segment->number + 1, segment->time + segment->duration,
                               segment->duration};
    segment = representation_.find_segment(expected.time).value_or(expected);
  }
  for (const std::string& name : names) context_.multiplexer.announce_object(name, destination_);
  for (const std::string& name : std::exchange(announced_names_, names)) {
    if (!names.contains(name)) context_.multiplexer.cancel_object(name);
  }
}

void RepresentationFollower::start_download(const DashSegment& segment) {
  const HttpUrl url = get_url(segment);
  segment_ = segment;
  segment_name_ = url.target;
  announce_segments();
  const Duration duration = representation_.to_duration(segment.duration);
  const SegmentStart start{timing_.start_time + representation_.to_period_time(segment.time),
                           duration,
                           duration - std::min(duration, representation_.availability_offset)};
  auto handle_bytes = [this, start, has_started = false](std::uint64_t offset,
                                                         ByteView bytes) mutable {
    if (!std::exchange(has_started, true)) context_.multiplexer.start_segment(destination_, start);
    if (offset == 0 && initialization_) initialization_->request_reload();
    context_.multiplexer.add_bytes(segment_name_, offset, bytes);
  };
  download_ = std::make_unique<Download>(
      context_, DownloadOptions{.url = url,
                                .max_size = max_segment_size,
                                .creation_timeout = duration + clock_tolerance,
                                .handle_bytes = handle_bytes});
}

// After an outage or a missing segment, continues at the live edge, once the source has that.
void RepresentationFollower::probe_live_edge() {
  const std::optional<DashSegment> latest = representation_.find_latest_segment(get_period_time());
  const std::optional<DashSegment> next = representation_.find_segment(next_time_);
  if (!latest || !next || latest->number <= next->number + max_lag_segment_count ||
      representation_.to_duration(latest->time - next->time) <= max_lag) {
    return probe_.reset();
  }
  if (std::exchange(probed_time_, latest->time) != latest->time || !probe_) {
    probe_ =
        std::make_unique<Download>(context_, DownloadOptions{.url = get_url(*latest), .size = 1});
  }
  if (is_in_period(latest->time) && !probe_->poll_completion()) return;
  download_.reset();
  next_time_ = latest->time;
  announce_segments();
}

void RepresentationFollower::finish_period() {
  download_.reset();
  probe_.reset();
  // If the next period shares the initialization segment, its follower publishes it again.
  if (initialization_) context_.multiplexer.remove_document(initialization_->get_name());
  initialization_.reset();
  for (const std::string& name : std::exchange(announced_names_, {}))
    context_.multiplexer.cancel_object(name);
}

}  // namespace fogrelay::cmaf_ingest
