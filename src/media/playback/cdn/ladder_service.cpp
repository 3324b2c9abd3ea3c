#include "media/playback/cdn/ladder_service.h"

#include <fmt/format.h>

#include "base/map_lookup.h"

namespace fogrelay::playback {
namespace {

std::string get_directory(TrackId track_id) { return fmt::format("{}/", track_id.value); }

}  // namespace

void LadderService::update_timeline(TrackId track_id, TrackTimeline timeline) {
  if (Track* track = find_value(tracks_, get_directory(track_id)))
    track->grid.add_periods(timeline.periods);
  timelines_[track_id] = std::move(timeline);
}

void LadderService::end_complete_playlists(TimePoint now) {
  for (const auto& [track_id, timeline] : timelines_) {
    Track* track = find_value(tracks_, get_directory(track_id));
    if (track == nullptr || track->service.get_playlist().has_ended()) continue;
    const bool is_end_recorded =
        is_break(timeline.match) && timeline.match.serial > track->match.serial;
    // A track that has left the catalog may get no further record.
    if (is_end_recorded ? track->last_sequence >= timeline.last_sequence
                        : has_ended() && match_.serial > track->match.serial &&
                              std::ranges::count(renditions_, track_id, &CatalogTrack::id) == 0) {
      track->service.end_playlist(now);
    }
  }
}

LadderService::Track* LadderService::select_track(TimePoint now, TrackId track_id,
                                                  const MatchId& match) {
  const std::string directory = get_directory(track_id);
  if (Track* track = find_value(tracks_, directory)) {
    const bool is_later = match.serial > track->match.serial;
    const bool is_open = !track->service.get_playlist().has_ended();
    if (!is_later) return is_open ? track : nullptr;
    if (is_break(match)) {
      if (is_open) track->service.end_playlist(now);
      return nullptr;
    }
    track->service.reject_blocked_requests(get_unavailable_response());
    tracks_.erase(directory);
  }
  if (is_break(match) || match.get_index() < match_.get_index()) return nullptr;
  const auto format_reports = [this, directory](const RenditionName& name) {
    return format_rendition_reports(directory + name);
  };
  Track& track = tracks_.try_emplace(directory, format_reports).first->second;
  track.match = match;
  track.grid.add_periods(timelines_[track_id].periods);
  return &track;
}

void LadderService::add_chunk(TimePoint now, Duration wall_time, const OwnedChunk& chunk,
                              const ChunkContext& context) {
  Track* track = select_track(now, chunk.get_view().track_id, context.match);
  if (track == nullptr) return;
  if (chunk.follows_skip()) {
    track->service.truncate_segment(track->ends_with_whole_frame ||
                                    chunk.get_view().confirms_frame_end(track->last_sequence));
    track->grid.tag_segments(track->last_sequence, chunk.get_view().sequence);
    track->grid.hide_segments_before(wall_time - max_history_age);
  }
  if (FrameSource::resets_audio(chunk.get_view())) track->grid.shorten_tagging();
  DateRanges& ranges = track->service.get_date_ranges();
  for (const DatedCue& cue : context.cues) {
    // The first chunk has all earlier cues of the match, and no segment has expired their ranges.
    if (!track->last_sequence.is_set())
      ranges.remove_ranges_before(cue.arrival_time - max_history_age);
    ranges.add_cue(cue.cue, cue.wall_time, cue.arrival_time);
    track->grid.add_cue(cue.cue, cue.wall_time, cue.arrival_time);
  }
  if (!track->last_sequence.is_set()) {
    const Duration first_age = std::min(chunk.get_view().delay, max_history_age);
    ranges.remove_ranges_before(wall_time - first_age - max_timeline_drift);
  }
  track->source.add_chunk(now, wall_time, chunk);
  track->last_sequence = chunk.get_view().sequence;
  track->ends_with_whole_frame = chunk.get_view().confirms_frame_end(track->last_sequence);
  end_complete_playlists(now);
  track->service.answer_blocked_requests(now);
}

void LadderService::set_match(const MatchId& match) {
  match_ = match;
  const auto is_obsolete = [&](const auto& entry) {
    return entry.second.match.get_index() < match.get_index();
  };
  for (auto& entry : tracks_) {
    if (is_obsolete(entry))
      entry.second.service.reject_blocked_requests(get_unavailable_response());
  }
  std::erase_if(tracks_, is_obsolete);
}

void LadderService::reject_blocked_requests(const http::HttpResponse& response) {
  for (auto& [directory, track] : tracks_) track.service.reject_blocked_requests(response);
}

std::optional<TimelineCursor> LadderService::get_cursor(TrackId track_id) const {
  const auto entry = tracks_.find(get_directory(track_id));
  return entry != tracks_.end() ? entry->second.grid.get_cursor() : std::nullopt;
}

http::HttpResponse LadderService::get_unavailable_response() const {
  if (has_ended()) return {.status = 410, .body = "the match has ended\n"};
  return {.status = 503, .body = "the stream has no video yet\n"};
}

// It flushes no frames, because another packager need not have seen a pause.
void LadderService::handle_timeout(TimePoint now) {
  end_complete_playlists(now);
  for (auto& [directory, track] : tracks_) track.service.answer_blocked_requests(now);
}

std::optional<std::string> LadderService::get_multivariant_playlist(
    std::string_view uri_prefix) const {
  std::vector<Variant> variants;
  for (const CatalogTrack& rendition : renditions_) {
    if (const HlsService* service = find_listed_service(rendition)) {
      Variant& variant = variants.emplace_back(
          service->get_variant(std::string(uri_prefix) + get_directory(rendition.id)));
      variant.peak_bits_per_second =
          std::max<std::int64_t>(variant.peak_bits_per_second, rendition.mean_rate.bits_per_second);
    }
  }
  if (variants.empty()) return std::nullopt;
  return format_multivariant_playlist(variants);
}

void LadderService::handle_media_request(TimePoint now, std::string_view path,
                                         const http::HttpRequest& request,
                                         std::shared_ptr<http::HttpResponder> responder) {
  const auto entry = tracks_.find(path.substr(0, path.find('/') + 1));
  if (entry != tracks_.end() && entry->second.service.get_playlist().get_part_count() > 0) {
    return entry->second.service.handle_media_request(now, path.substr(entry->first.size()),
                                                      request, std::move(responder));
  }
  // A packager that ran during the match has its end, and a CDN asks it after 404.
  if (has_ended()) return responder->send({.status = 404, .body = "the match has ended\n"});
  const bool is_expected = std::ranges::any_of(renditions_, [&](const CatalogTrack& rendition) {
    return path.starts_with(get_directory(rendition.id));
  });
  responder->send(is_expected ? get_unavailable_response()
                              : http::HttpResponse{.status = 404, .body = "no such rendition\n"});
}

const HlsService* LadderService::find_listed_service(const CatalogTrack& rendition) const {
  const auto entry = tracks_.find(get_directory(rendition.id));
  return entry != tracks_.end() &&
                 entry->second.service.get_playlist().has_rendition(main_rendition)
             ? &entry->second.service
             : nullptr;
}

std::string LadderService::format_rendition_reports(const std::string& own_directory) const {
  const std::string_view root = std::ranges::count(own_directory, '/') == 1 ? "../" : "../../";
  std::string text;
  for (const CatalogTrack& rendition : renditions_) {
    const HlsService* service = find_listed_service(rendition);
    if (service == nullptr) continue;
    const Presentation& presentation = *service->get_variant("").presentation;
    for (const auto& [name, selection] : presentation.list_current_renditions()) {
      const std::string directory =
          get_directory(rendition.id) +
          (selection.has_video
               ? name
               : presentation.get_listed_audio_rendition(selection.audio_index.value()));
      if (directory == own_directory) continue;
      text += service->get_playlist().format_rendition_report(
          fmt::format("{}{}media.m3u8", root, directory));
    }
  }
  return text;
}

}  // namespace fogrelay::playback
