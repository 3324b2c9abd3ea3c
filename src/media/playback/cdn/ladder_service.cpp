#include "media/playback/cdn/ladder_service.h"

#include <fmt/format.h>

namespace fogrelay::playback {
namespace {

// Servers replace the time of a control that is further from their own.
constexpr Duration max_operator_clock_error = 10s;
// For a leader's status after the end of the match. An earlier one does not name the last chunk.
constexpr Duration final_status_timeout = 3s;

std::string get_directory(TrackId track_id) { return fmt::format("{}/", track_id.value); }

}  // namespace

void LadderService::update_timeline(TrackId track_id, const TimelineStatus& status) {
  timelines_[track_id] = status;
  get_track(track_id).grid.add_periods(status.periods);
}

std::optional<SequenceNumber> LadderService::find_end_sequence(TrackId track_id) {
  const std::optional<LastMatchChunk>& last_chunk = timelines_[track_id].last_match_chunk;
  if (!last_chunk || last_chunk->match_serial + 1 != match_.value().serial) return std::nullopt;
  return last_chunk->sequence;
}

bool LadderService::extends_ended_match(const PlayedChunk& chunk, bool can_change_match) {
  const Track& track = get_track(chunk.track_id);
  if (track.service.get_playlist().has_ended()) return false;
  if (track.last_sequence && !can_change_match) return true;
  // An origin knows only of the chunks of its own epoch whether they belong to the match.
  const std::optional<SequenceNumber> end_sequence = find_end_sequence(chunk.track_id);
  return end_sequence && chunk.sequence.get_epoch() == end_sequence->get_epoch() &&
         chunk.sequence <= *end_sequence;
}

void LadderService::end_complete_playlists(TimePoint now) {
  if (!has_ended()) return;
  for (const auto& [track_id, timeline] : timelines_) {
    Track& track = get_track(track_id);
    if (!track.last_sequence || track.service.get_playlist().has_ended()) continue;
    const std::optional<SequenceNumber> end_sequence = find_end_sequence(track_id);
    const bool is_final =
        timeline.wall_time >= end_wall_time_ || now >= end_time_ + final_status_timeout;
    if (!end_sequence || (is_final && *track.last_sequence >= *end_sequence)) {
      track.service.end_playlist(now);
    }
  }
}

void LadderService::add_chunk(TimePoint now, Duration wall_time, const OwnedChunk& chunk,
                              bool can_change_match) {
  const TrackId track_id = chunk.get_view().track_id;
  const Duration origin_wall_time = wall_time - chunk.get_view().delay;
  if (origin_wall_time < min_start_wall_time_) return;
  end_complete_playlists(now);
  if (has_ended() && !extends_ended_match(chunk.get_view(), can_change_match)) {
    Track& track = get_track(track_id);
    if (track.last_sequence && !track.service.get_playlist().has_ended())
      track.service.end_playlist(now);
    return;
  }
  if (can_change_match && origin_wall_time < max_start_wall_time_) {
    get_track(track_id).service.reject_blocked_requests(get_unavailable_response());
    tracks_.erase(get_directory(track_id));
  }
  Track& track = get_track(track_id);
  if (chunk.follows_skip()) {
    track.service.truncate_segment();
    track.grid.hide_segments_before(wall_time - max_history_age);
    track.awaits_random_access = true;
  }
  if (chunk.get_view().random_access_offset && std::exchange(track.awaits_random_access, false)) {
    std::vector<SpliceOut> splice_outs = timelines_[track_id].splice_outs;
    std::erase_if(splice_outs, [this](const SpliceOut& splice_out) {
      return splice_out.arrival_wall_time < min_start_wall_time_;
    });
    track.service.restore_splice_outs(splice_outs, track.last_read_wall_time, origin_wall_time);
  }
  if (!track.awaits_random_access) track.last_read_wall_time = origin_wall_time;
  track.source.add_chunk(now, wall_time, chunk);
  track.last_sequence = chunk.get_view().sequence;
  end_complete_playlists(now);
  track.service.answer_blocked_requests(now);
}

void LadderService::set_match(TimePoint now, Duration wall_time, const MatchState& match) {
  const std::optional<MatchState> previous = std::exchange(match_, match);
  if (!previous || previous->serial / 2 != match.serial / 2 ||
      (previous->has_ended && !match.has_ended)) {
    min_start_wall_time_ = std::min(match.start_wall_time, wall_time);
    max_start_wall_time_ = std::min(match.start_wall_time + max_operator_clock_error, wall_time);
    reject_blocked_requests(get_unavailable_response());
    tracks_.clear();
  }
  if (!match.has_ended || previous == match) return;
  end_time_ = now;
  end_wall_time_ = wall_time;
  end_complete_playlists(now);
}

void LadderService::reject_blocked_requests(const http::HttpResponse& response) {
  for (auto& [directory, track] : tracks_) track.service.reject_blocked_requests(response);
}

std::optional<TimelineCursor> LadderService::get_cursor(TrackId track_id) const {
  const auto entry = tracks_.find(get_directory(track_id));
  return entry != tracks_.end() ? entry->second.grid.get_cursor() : std::nullopt;
}

std::vector<SpliceOut> LadderService::list_splice_outs(TrackId track_id) const {
  const auto entry = tracks_.find(get_directory(track_id));
  return entry != tracks_.end() ? entry->second.service.list_splice_outs()
                                : std::vector<SpliceOut>{};
}

http::HttpResponse LadderService::get_unavailable_response() const {
  if (has_ended()) return {.status = 410, .body = "the match has ended\n"};
  return {.status = 503, .body = "the stream has no video yet\n"};
}

LadderService::Track& LadderService::get_track(TrackId track_id) {
  const std::string directory = get_directory(track_id);
  const auto format_reports = [this, directory](const RenditionName& name) {
    return format_rendition_reports(directory + name);
  };
  const auto [entry, is_new] = tracks_.try_emplace(directory, format_reports);
  if (is_new) entry->second.grid.add_periods(timelines_[track_id].periods);
  return entry->second;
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
