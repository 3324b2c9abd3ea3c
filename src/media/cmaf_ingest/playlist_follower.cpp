#include "media/cmaf_ingest/playlist_follower.h"

#include <utility>

namespace fogrelay::cmaf_ingest {
namespace {

// An older version may come from a cache. One that stays older is from a restarted packager.
constexpr Duration restart_timeout = 2s;
constexpr Duration refusal_timeout = 1500ms;  // Then a listed object is left to the CDN.
constexpr std::uint64_t max_lag_segment_count = 4;

// That of the previous segment, while the segment at `sequence` is incomplete.
Duration estimate_duration(const MediaPlaylist& playlist, std::uint64_t sequence) {
  const std::size_t index = sequence - playlist.first_sequence;
  if (playlist.segments[index].resource) return playlist.segments[index].duration;
  return index > 0 ? playlist.segments[index - 1].duration : playlist.target_duration;
}

}  // namespace

void PlaylistFollower::advance_downloads() {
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
  }
  if (!playlist_download_ && context_.now >= reload_time_) reload_playlist();
  while (!tasks_.empty() && advance_task(tasks_.front())) {
    download_.reset();
    tasks_.pop_front();
  }
  if (initialization_) initialization_->advance_download();
  compositions_.remove_if(std::bind_front(&PlaylistFollower::advance_composition, this));
}

void PlaylistFollower::reload_playlist() {
  DownloadOptions options{url_};
  // A restarted packager refuses or blocks a request for a part that is far ahead.
  if (playlist_ && playlist_->can_block_reload && !playlist_->has_ended &&
      context_.now == version_time_) {
    const cmaf::DocumentVersion version = playlist_->get_version();
    options.first_query = fmt::format("_HLS_msn={}", version.sequence);
    if (playlist_->part_target)
      options.first_query += fmt::format("&_HLS_part={}", version.part_count);
    options.creation_timeout = playlist_->part_target.value_or(playlist_->target_duration);
  }
  playlist_download_ = std::make_unique<Download>(context_, std::move(options));
}

void PlaylistFollower::handle_playlist(const std::string& text) {
  if (playlist_ && text == text_) {
    confirmation_time_ = context_.now;
    // While tasks remain, viewers have an earlier version.
    if (tasks_.empty() || tasks_.front().is_hint)
      context_.multiplexer.set_expiry_time(name_, get_expiry_time());
  }
  if (playlist_ && text == text_ && !playlist_->has_ended) return;
  MediaPlaylist playlist = parse_media_playlist(text);
  const cmaf::DocumentVersion version = playlist.get_version();
  if (playlist.has_ended && (!playlist_ || playlist_->has_ended))
    throw SourceError{"the stream is not live: the playlist has #EXT-X-ENDLIST"};
  if (playlist_ && version < playlist_->get_version()) {
    context_.has_restarted |=
        context_.now - confirmation_time_ > restart_timeout + playlist.part_target.value_or(0s);
    return;
  }
  update_position(playlist);
  while (position_.sequence <= version.sequence) {
    const HlsSegment& segment = playlist.segments[position_.sequence - playlist.first_sequence];
    add_segment_tasks(playlist, segment);
    if (!segment.resource) break;
    position_ = {position_.sequence + 1};
  }
  if (!tasks_.empty() && tasks_.back().kind == TaskKind::playlist) tasks_.pop_back();
  tasks_.push_back({.kind = TaskKind::playlist,
                    .sequence = version.sequence,
                    .playlist = {name_, text, version}});
  if (hint_ != playlist.hinted_part) confirm_hint({});
  if (position_.sequence == version.sequence) add_hint_task(playlist);
  if (playlist.can_block_reload && (!playlist_ || version > playlist_->get_version()))
    reload_time_ = context_.now;
  text_ = text;
  playlist_ = std::move(playlist);
  version_time_ = confirmation_time_ = context_.now;
}

// Moves to the live edge at the start, and after an outage.
void PlaylistFollower::update_position(const MediaPlaylist& playlist) {
  const cmaf::DocumentVersion version = playlist.get_version();
  const std::uint64_t oldest_sequence =
      tasks_.empty() ? position_.sequence : tasks_.front().sequence;
  if (playlist_ && position_.sequence >= playlist.first_sequence &&
      oldest_sequence + max_lag_segment_count >= version.sequence)
    return;
  download_.reset();
  for (const Task& task : std::exchange(tasks_, {}))
    context_.multiplexer.cancel_object(task.url.target);
  hint_.reset();
  map_.reset();
  position_ = {version.sequence};
  if (version.part_count > 0) {
    ++position_.sequence;  // The earlier parts would arrive as a burst, and delay the live ones.
  } else if (!playlist.part_target && version.sequence > playlist.first_sequence) {
    --position_.sequence;
  }
}

void PlaylistFollower::add_segment_tasks(const MediaPlaylist& playlist, const HlsSegment& segment) {
  if (position_.part_index == 0 && (segment.resource || !segment.parts.empty()))
    add_initialization_task(playlist, segment);
  for (; position_.part_index < segment.parts.size(); ++position_.part_index) {
    const HlsResource& part = segment.parts[position_.part_index];
    if (!confirm_hint(part)) add_media_task(TaskKind::part, playlist, part);
  }
  if (!segment.resource) return;
  const HlsResource& resource = *segment.resource;
  if (segment.parts.empty()) {
    confirm_hint({});
    add_media_task(TaskKind::segment, playlist, resource);
  } else if (const HlsResource& last = segment.parts.back(); last.uri != resource.uri) {
    add_media_task(TaskKind::composition, playlist, resource);
  } else if (last.size) {
    add_media_task(TaskKind::segment, playlist, resource);
  }
}

void PlaylistFollower::add_initialization_task(const MediaPlaylist& playlist,
                                               const HlsSegment& segment) {
  if (!segment.map_index) return;
  const HlsResource& map = playlist.maps[*segment.map_index];
  if (map == map_ && !segment.is_discontinuity) return;
  if (const HttpUrl url = context_.resolve_any_url(url_, map.uri); !context_.is_external(url))
    tasks_.push_back({TaskKind::initialization, url, map, position_.sequence});
  map_ = map;
}

void PlaylistFollower::add_hint_task(const MediaPlaylist& playlist) {
  if (!playlist.hinted_part || hint_) return;
  const HlsResource& hint = *playlist.hinted_part;
  const HttpUrl url = context_.resolve_any_url(url_, hint.uri);
  if (context_.is_external(url)) return;
  const bool has_range_parts =
      std::ranges::any_of(playlist.segments, [](const HlsSegment& segment) {
        return !segment.parts.empty() && segment.parts.back().size;
      });
  // A byte range is requested once a playlist states its end.
  if (has_range_parts || hint.offset > 0 || hint.size) {
    return context_.multiplexer.announce_object(url.target, destination_);
  }
  add_media_task(TaskKind::part, playlist, hint);
  tasks_.back().is_hint = true;
  hint_ = hint;
}

void PlaylistFollower::add_media_task(TaskKind kind, const MediaPlaylist& playlist,
                                      const HlsResource& resource) {
  if (resource.is_gap) return;
  Task task{kind, context_.resolve_any_url(url_, resource.uri), resource, position_.sequence};
  // Normally the first part starts the segment. It cannot if it was hinted before the previous
  // segment ended.
  if (std::exchange(started_sequence_, position_.sequence) != position_.sequence) {
    // Renditions have equal sequence numbers, but a playlist need not state any time.
    task.segment_start = {std::chrono::seconds{position_.sequence % (1ULL << 40)},
                          estimate_duration(playlist, position_.sequence),
                          playlist.part_target.value_or(playlist.target_duration)};
  }
  if (context_.is_external(task.url)) {
    task.kind = TaskKind::external;
  } else {
    context_.multiplexer.announce_object(task.url.target, destination_);
  }
  tasks_.push_back(std::move(task));
}

bool PlaylistFollower::confirm_hint(const HlsResource& resource) {
  const bool is_confirmed = std::exchange(hint_, std::nullopt) == resource;
  const auto task = std::ranges::find_if(tasks_, &Task::is_hint);
  if (task == tasks_.end()) return is_confirmed;
  task->is_hint = false;
  if (is_confirmed) return true;
  if (task == tasks_.begin()) download_.reset();
  if (task->segment_start) started_sequence_.reset();
  context_.multiplexer.cancel_object(task->url.target);
  tasks_.erase(task);
  return false;
}

bool PlaylistFollower::advance_task(Task& task) {
  TrackMultiplexer& multiplexer = context_.multiplexer;
  if (task.kind == TaskKind::playlist) {
    multiplexer.publish_document(std::move(task.playlist), destination_, get_expiry_time());
    return true;
  }
  if (task.kind == TaskKind::external) {
    if (task.segment_start)
      context_.skip_segment(destination_, *task.segment_start, describe_external_url(task.url));
    return true;
  }
  if (task.kind == TaskKind::initialization) {
    if (!std::exchange(task.has_started, true)) follow_initialization(task);
    return initialization_ && initialization_->advance_download();
  }
  if (!download_) {
    DownloadOptions options{task.url, task.resource.offset, task.resource.size, max_segment_size};
    if (task.is_hint && playlist_) options.creation_timeout = playlist_->target_duration;
    if (task.kind == TaskKind::segment || task.kind == TaskKind::part) {
      options.handle_bytes = std::bind_front(&PlaylistFollower::handle_media_bytes, this);
    }
    download_ = std::make_unique<Download>(context_, std::move(options));
  }
  if (task.kind == TaskKind::composition) {  // The next part does not wait for it.
    compositions_.push_back({task, std::exchange(parts_, {}), std::move(download_)});
    return true;
  }
  if (!download_->poll_completion()) {
    if (task.is_hint || download_->get_refusal_duration() < refusal_timeout) return false;
    multiplexer.cancel_object(task.url.target);
  } else if (!task.resource.size) {
    multiplexer.end_object(task.url.target, download_->get_end_offset());
  } else if (task.url.target != range_object_name_) {
    multiplexer.cancel_object(std::exchange(range_object_name_, task.url.target));
  }
  return true;
}

void PlaylistFollower::handle_media_bytes(std::uint64_t offset, ByteView bytes) {
  Task& task = tasks_.front();
  if (const auto start = std::exchange(task.segment_start, std::nullopt)) {
    context_.multiplexer.start_segment(destination_, *start);
    context_.multiplexer.start_range(task.url.target, offset);
    parts_.clear();
    if (initialization_) initialization_->request_reload();
  }
  context_.multiplexer.add_bytes(task.url.target, offset, bytes);
  if (task.kind != TaskKind::part) return;
  if (offset == task.resource.offset) {
    std::erase_if(parts_, [&](const CarriedPart& part) {  // That of a failed request.
      return part.name == task.url.target && part.offset == offset;
    });
    parts_.push_back({task.url.target, offset});
  }
  parts_.back().bytes += to_string_view(bytes);
}

// The previous initialization segment is still repeated, for players that are behind.
void PlaylistFollower::follow_initialization(const Task& task) {
  const std::string previous_name = initialization_ ? initialization_->get_name() : "";
  initialization_.emplace(context_,
                          DownloadOptions{task.url, task.resource.offset, task.resource.size});
  if (initialization_->get_name() == previous_name) return;
  context_.multiplexer.set_expiry_time(previous_name, infinite_future);
  context_.multiplexer.remove_document(std::exchange(previous_initialization_name_, previous_name));
}

// The source may block a reload until it has the next part or segment.
TimePoint PlaylistFollower::get_expiry_time() const {
  return context_.get_expiry_time(
      playlist_ ? playlist_->part_target.value_or(playlist_->target_duration) : 0s);
}

bool PlaylistFollower::advance_composition(Composition& composition) {
  const auto& [task, parts, download] = composition;
  const bool is_complete = download->poll_completion();
  if (!is_complete && task.sequence + max_lag_segment_count >= position_.sequence) return false;
  if (is_complete &&
      compose_segment(context_.multiplexer, task.url.target, task.resource.offset,
                      download->get_body(), parts) &&
      !task.resource.size) {
    context_.multiplexer.end_object(task.url.target, download->get_end_offset());
  } else {
    context_.multiplexer.cancel_object(task.url.target);
  }
  return true;
}

}  // namespace fogrelay::cmaf_ingest
