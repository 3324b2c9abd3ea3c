#include "media/cmaf_ingest/playlist_follower.h"

#include <ranges>
#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration refusal_timeout = 2s;
constexpr Duration date_tolerance = 100ms;
constexpr Duration alias_duration = 30s;  // A viewer keeps an object that long.
constexpr Duration download_poll_interval = 200ms;

// That of the previous segment, while the segment at `sequence` is incomplete.
Duration estimate_duration(const MediaPlaylist& playlist, std::uint64_t sequence) {
  const std::size_t index = sequence - playlist.first_sequence;
  if (playlist.segments[index].resource) return playlist.segments[index].duration;
  return index > 0 ? playlist.segments[index - 1].duration : playlist.target_duration;
}

}  // namespace

void PlaylistFollower::advance_downloads() {
  if (playlist_download_ && playlist_download_->get_response().status != 0 &&
      playlist_download_->get_response().status / 100 != 4)
    response_time_ = context_.now;
  if (playlist_download_ && playlist_download_->poll_completion()) {
    const std::unique_ptr<Download> download = std::move(playlist_download_);
    const Duration interval =
        playlist_ ? playlist_->part_target.value_or(playlist_->target_duration) : 2s;
    reload_time_ = context_.now + std::clamp<Duration>(interval / 10, 40ms, 200ms);
    try {
      handle_playlist(download->get_body());
    } catch (const SourceError& error) {
      context_.report_error(url_, error.what());
    }
    if (context_.is_new_upload(download->get_body(), upload_hash_)) reload_time_ = context_.now;
  }
  if (regression_check_.poll_restart()) {
    // Viewers have no part of a withheld playlist, so they need no further reset.
    context_.has_restarted |= !is_withheld_;
    playlist_.reset();
    playlist_download_.reset();
    reload_time_ = context_.now;
  }
  if (context_.has_restarted) return;
  if (!playlist_download_ && context_.now >= reload_time_) reload_playlist();
  late_downloads_.remove_if([](const std::shared_ptr<MediaDownload>& download) {
    download->advance_download(download_poll_interval);
    download->publish_bytes();
    return download->is_done();
  });
  while (!tasks_.empty() && advance_task(tasks_.front())) {
    download_.reset();
    tasks_.pop_front();
  }
  if (initialization_) initialization_->advance_download();
  compositions_.remove_if(std::bind_front(&PlaylistFollower::advance_composition, this));
  if (playlist_ && !is_subtitles_)
    context_.check_progress(url_, "the playlist", version_time_, playlist_->target_duration);
}

void PlaylistFollower::align_sequence(const PlaylistFollower& reference) {
  if (!playlist_ || !reference.playlist_ || !playlist_->end_date ||
      !reference.playlist_->end_date ||
      std::chrono::abs(*playlist_->end_date - *reference.playlist_->end_date) > date_tolerance)
    return;
  sequence_offset_ =
      reference.playlist_->get_version().sequence - playlist_->get_version().sequence;
}

bool PlaylistFollower::is_session_invalid() const {
  if (context_.now - response_time_ > refusal_timeout) return true;
  if (is_subtitles_ || (playlist_ && playlist_->has_ended)) return false;
  const Duration duration = playlist_ ? playlist_->target_duration : Duration{};
  return context_.now - version_time_ > refusal_timeout + (2 * duration);
}

void PlaylistFollower::reload_playlist() {
  DownloadOptions options{url_};
  // A restarted packager refuses or blocks a request for a part that is far ahead, so a retry has
  // no directive. A cache may answer that with an older version, so the next reload has one again.
  if (playlist_ && playlist_->can_block_reload && !playlist_->has_ended && !is_unchanged_) {
    const cmaf::DocumentVersion version = playlist_->get_version();
    options.first_query = fmt::format("_HLS_msn={}", version.sequence);
    if (playlist_->part_target)
      options.first_query += fmt::format("&_HLS_part={}", version.part_count);
    options.blocking_timeout = playlist_->part_target.value_or(playlist_->target_duration);
  }
  playlist_download_ = std::make_unique<Download>(context_, std::move(options));
}

void PlaylistFollower::handle_playlist(std::string_view text) {
  is_unchanged_ = playlist_ && text == text_;
  if (is_unchanged_) {
    regression_check_.handle_newest_manifest();
    // While tasks remain, viewers have an earlier version.
    if (tasks_.empty()) context_.multiplexer.set_expiry_time(name_, get_expiry_time());
    if (!playlist_->has_ended) return;
  }
  MediaPlaylist playlist = parse_media_playlist(text);
  const cmaf::DocumentVersion version = playlist.get_version();
  if (playlist.has_ended && (!playlist_ || playlist_->has_ended))
    throw SourceError{"the stream is not live: the playlist has #EXT-X-ENDLIST"};
  if (playlist_ && version < playlist_->get_version()) return handle_older_playlist(playlist);
  regression_check_.handle_newest_manifest();
  const bool has_advanced = !playlist_ || version > playlist_->get_version();
  is_withheld_ &= !has_advanced;
  publish_aliases(playlist);
  update_position(playlist);
  while (position_.sequence <= version.sequence) {
    const HlsSegment& segment = playlist.segments[position_.sequence - playlist.first_sequence];
    add_segment_tasks(playlist, segment);
    if (!segment.resource) break;
    position_ = {position_.sequence + 1};
  }
  if (!tasks_.empty() && tasks_.back().kind == TaskKind::playlist) tasks_.pop_back();
  add_initialization_task(playlist, playlist.segments.back());
  if (!is_withheld_) {
    tasks_.push_back({.kind = TaskKind::playlist,
                      .sequence = version.sequence,
                      .playlist = {name_, std::string{text}, version}});
  }
  announce_hint(playlist);
  if (playlist.can_block_reload && has_advanced) reload_time_ = context_.now;
  if (has_advanced) version_time_ = context_.now;
  context_.manifest_positions[url_.get_path()] = version;
  text_ = text;
  playlist_ = std::move(playlist);
}

void PlaylistFollower::handle_older_playlist(const MediaPlaylist& playlist) {
  OlderManifest manifest{playlist.get_version(),
                         playlist_->get_version().sequence - playlist.get_version().sequence,
                         playlist.target_duration};
  for (const HlsSegment& segment : std::views::reverse(playlist.segments)) {
    if (segment.parts.empty() && !segment.resource) continue;
    const bool has_part_files = !segment.parts.empty() && !segment.parts.back().size;
    const std::optional<HlsResource> last =
        has_part_files ? segment.parts.back() : segment.resource;
    if (!last) continue;
    if (const HttpUrl url = context_.resolve_any_url(url_, last->uri); !context_.is_external(url))
      manifest.last_url = url;
    break;
  }
  regression_check_.handle_older_manifest(manifest);
}

// Chooses the first segment at the start, and after an outage.
void PlaylistFollower::update_position(const MediaPlaylist& playlist) {
  const cmaf::DocumentVersion version = playlist.get_version();
  if (!playlist_) {
    const cmaf::DocumentVersion* previous =
        find_value(context_.manifest_positions, url_.get_path());
    return set_position(
        playlist, context_.choose_start_position(previous != nullptr && version >= *previous));
  }
  const std::uint64_t oldest_sequence =
      tasks_.empty() ? position_.sequence : tasks_.front().sequence;
  if (context_.is_pushed) {  // Each upload is stored, however late.
    if (position_.sequence < playlist.first_sequence) position_ = {playlist.first_sequence};
  } else if (position_.sequence < playlist.first_sequence ||
             oldest_sequence + max_lag_segment_count < version.sequence) {
    set_position(playlist, StartPosition::live_edge);
  }
}

void PlaylistFollower::set_position(const MediaPlaylist& playlist, StartPosition position) {
  download_.reset();
  for (const Task& task : std::exchange(tasks_, {}))
    context_.multiplexer.cancel_object(task.url.target);
  map_.reset();
  carried_objects_.clear();
  started_sequence_.reset();
  is_withheld_ = position == StartPosition::next_segment;
  const cmaf::DocumentVersion version = playlist.get_version();
  const std::uint64_t complete_count = version.sequence - playlist.first_sequence;
  position_ = {version.sequence};
  if (position == StartPosition::backlog) {
    min_required_sequence_ = context_.run_index == 0 ? version.sequence : 0;
    position_.sequence -= std::min<std::uint64_t>(
        complete_count, 1 + (context_.get_backlog_duration() / playlist.target_duration));
  } else if (version.part_count > 0) {
    ++position_.sequence;  // The earlier parts would arrive as a burst, and delay the live ones.
  } else if (!playlist.part_target && complete_count > 0 && !is_withheld_) {
    --position_.sequence;
  }
}

void PlaylistFollower::add_segment_tasks(const MediaPlaylist& playlist, const HlsSegment& segment) {
  if (position_.part_index == 0 && (segment.resource || !segment.parts.empty()))
    add_initialization_task(playlist, segment);
  for (; position_.part_index < segment.parts.size(); ++position_.part_index) {
    add_media_task(TaskKind::part, playlist, segment.parts[position_.part_index]);
  }
  if (!segment.resource) return;
  const HlsResource& resource = *segment.resource;
  if (!segment.parts.empty() && segment.parts.back().uri != resource.uri) {
    add_media_task(TaskKind::composition, playlist, resource);
  } else if (segment.parts.empty() || segment.parts.back().size) {
    add_media_task(TaskKind::segment, playlist, resource);
  }
}

void PlaylistFollower::add_initialization_task(const MediaPlaylist& playlist,
                                               const HlsSegment& segment) {
  if (!segment.map_index) return;
  const HlsResource& map = playlist.maps[*segment.map_index];
  if (map == map_) return;
  if (const HttpUrl url = context_.resolve_any_url(url_, map.uri); !context_.is_external(url))
    tasks_.push_back({TaskKind::initialization, url, map, position_.sequence});
  map_ = map;
}

// A part is requested only once it is listed. Until then, a server may have an unfinished file
// under its name, or that of a previous run.
void PlaylistFollower::announce_hint(const MediaPlaylist& playlist) {
  std::string name;
  if (playlist.hinted_part && position_.sequence == playlist.get_version().sequence) {
    const HttpUrl url = context_.resolve_any_url(url_, playlist.hinted_part->uri);
    if (!context_.is_external(url)) name = url.target;
  }
  if (!name.empty()) context_.multiplexer.announce_object(name, destination_);
  // A task has cleared hinted_name_ if the playlist lists that part.
  if (hinted_name_ != name && hinted_name_ != range_object_name_)
    context_.multiplexer.cancel_object(hinted_name_);
  const auto has_name = [&](const Task& task) { return task.url.target == name; };
  hinted_name_ = std::ranges::any_of(tasks_, has_name) ? "" : name;
}

void PlaylistFollower::add_media_task(TaskKind kind, const MediaPlaylist& playlist,
                                      const HlsResource& resource) {
  if (resource.is_gap) return;
  Task task{kind,
            context_.resolve_any_url(url_, resource.uri),
            resource,
            position_.sequence,
            {{},
             estimate_duration(playlist, position_.sequence),
             playlist.part_target.value_or(playlist.target_duration)}};
  if (context_.is_external(task.url)) {
    task.kind = TaskKind::external;
    task.is_in_break = playlist.has_splice ||
                       std::ranges::any_of(playlist.segments, [&](const HlsSegment& segment) {
                         return segment.resource && !context_.is_external(context_.resolve_any_url(
                                                        url_, segment.resource->uri));
                       });
  } else {
    context_.multiplexer.announce_object(task.url.target, destination_);
  }
  if (task.url.target == hinted_name_) hinted_name_.clear();
  carried_objects_.push_back(
      {{position_.sequence, kind == TaskKind::part ? position_.part_index : SIZE_MAX},
       context_.now,
       task.url.target,
       task.url.target});
  tasks_.push_back(std::move(task));
}

bool PlaylistFollower::advance_task(Task& task) {
  TrackMultiplexer& multiplexer = context_.multiplexer;
  if (task.kind == TaskKind::playlist) {
    multiplexer.publish_document(std::move(task.playlist), destination_, get_expiry_time());
    return true;
  }
  if (task.kind == TaskKind::external) {
    if (std::exchange(started_sequence_, task.sequence) != task.sequence)
      context_.skip_segment(destination_, get_segment_start(task), describe_external_url(task.url),
                            task.is_in_break);
    return true;
  }
  if (task.kind == TaskKind::initialization) {
    follow_initialization(task);
    initialization_->advance_download();
    return initialization_->has_response();
  }
  if (std::exchange(parts_sequence_, task.sequence) != task.sequence) parts_.clear();
  if (task.kind == TaskKind::composition) {  // The next part does not wait for it.
    compositions_.push_back({task, std::exchange(parts_, {}),
                             std::make_unique<Download>(
                                 context_, DownloadOptions{task.url, task.resource.offset,
                                                           task.resource.size, max_segment_size})});
    return true;
  }
  if (!download_) start_download(task);
  download_->advance_download(download_poll_interval);
  download_->publish_bytes();
  if (download_->is_blocking()) return false;
  if (!download_->is_done()) late_downloads_.push_back(download_);
  if (task.resource.size && task.url.target != range_object_name_)
    multiplexer.cancel_object(std::exchange(range_object_name_, task.url.target));
  return true;
}

void PlaylistFollower::start_download(const Task& task) {
  const bool starts_segment = started_sequence_ != task.sequence;
  download_ = std::make_shared<MediaDownload>(
      context_, evidence_,
      MediaOptions{
          .download = {task.url, task.resource.offset, task.resource.size, max_segment_size},
          .schedule = {.is_listed = true},
          .destination = destination_,
          .initialization = starts_segment ? initialization_ : nullptr,
          .max_segment_duration = playlist_ ? playlist_->target_duration : Duration{},
          .is_optional = task.sequence < min_required_sequence_,
          .handle_start = [this, task] { start_segment(task); }});
  if (task.kind == TaskKind::part) parts_.push_back(download_);
}

// A segment that arrives after its successor is no point to join or switch at.
void PlaylistFollower::start_segment(const Task& task) {
  if (started_sequence_ >= task.sequence) return;
  started_sequence_ = task.sequence;
  context_.multiplexer.start_segment(destination_, get_segment_start(task));
  context_.multiplexer.start_range(task.url.target, task.resource.offset);
}

// A playlist need not state any time, so the sequence number is the media time.
SegmentStart PlaylistFollower::get_segment_start(const Task& task) const {
  SegmentStart start = task.segment_start;
  start.media_time = std::chrono::seconds{(task.sequence + sequence_offset_) % (1ULL << 40)};
  return start;
}

// A source may sign its URIs anew for each playlist. The media sequence number shows that they name
// the same objects.
void PlaylistFollower::publish_aliases(const MediaPlaylist& playlist) {
  while (!carried_objects_.empty() && context_.now - carried_objects_.front().time > alias_duration)
    carried_objects_.pop_front();
  for (auto& [position, time, name, alias] : carried_objects_) {
    const std::uint64_t index = position.sequence - playlist.first_sequence;
    if (index >= playlist.segments.size()) continue;
    const HlsSegment& segment = playlist.segments[index];
    const std::optional<HlsResource> resource = position.part_index < segment.parts.size()
                                                    ? segment.parts[position.part_index]
                                                : position.part_index == SIZE_MAX ? segment.resource
                                                                                  : std::nullopt;
    if (!resource || resource->uri.find('?') == std::string::npos) continue;
    const HttpUrl url = context_.resolve_any_url(url_, resource->uri);
    if (!context_.is_external(url) && url.get_path() == name.substr(0, name.find('?')) &&
        std::exchange(alias, url.target) != url.target)
      context_.multiplexer.publish_alias(url.target, name, destination_);
  }
}

// The previous initialization segment is still repeated, for players that are behind.
void PlaylistFollower::follow_initialization(const Task& task) {
  DownloadOptions options{task.url, task.resource.offset, task.resource.size};
  const std::string name = format_initialization_name(options);
  const std::string previous_name = initialization_ ? initialization_->get_name() : "";
  if (name == previous_name) return;
  initialization_ =
      std::make_shared<InitializationFollower>(context_, evidence_, std::move(options));
  context_.multiplexer.set_expiry_time(previous_name, infinite_future);
  if (previous_initialization_name_ != name)
    context_.multiplexer.remove_document(previous_initialization_name_);
  previous_initialization_name_ = previous_name;
}

// The source may block a reload until it has the next part or segment.
TimePoint PlaylistFollower::get_expiry_time() const {
  return context_.get_expiry_time(
      playlist_ ? playlist_->part_target.value_or(playlist_->target_duration) : 0s);
}

bool PlaylistFollower::advance_composition(Composition& composition) {
  const auto& [task, part_downloads, download] = composition;
  const bool is_complete = download->poll_completion();
  const std::uint64_t current_sequence =
      tasks_.empty() ? position_.sequence : tasks_.front().sequence;
  if (!is_complete && task.sequence + max_lag_segment_count >= current_sequence) return false;
  std::vector<CarriedPart> parts;
  for (const std::shared_ptr<MediaDownload>& part : part_downloads) {
    const DownloadOptions& options = part->get_download().get_options();
    if (part->is_complete())
      parts.push_back({options.url.target, options.offset, part->get_download().get_body()});
  }
  if (is_complete &&
      compose_segment(context_.multiplexer, task.url.target, task.resource.offset,
                      download->get_body(), parts) &&
      !task.resource.size) {
    context_.multiplexer.end_object(task.url.target, download->get_body().size());
  } else {
    context_.multiplexer.cancel_object(task.url.target);
  }
  return true;
}

}  // namespace fogrelay::cmaf_ingest
