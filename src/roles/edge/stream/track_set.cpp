#include "roles/edge/stream/track_set.h"

#include "wire/stream_access.h"

namespace fogrelay::edge {
namespace {

constexpr Duration first_chunks_timeout = 300ms;

}  // namespace

// After a restart the tracks' first chunks arrive one by one. The later tracks would count as
// stopped meanwhile, and their players would be switched to the first one.
bool TrackSet::is_awaiting_first_chunks(TimePoint now, const Catalog& catalog) {
  if (first_chunk_time_ < now - first_chunks_timeout || largest_track_->is_live) return false;
  bool has_empty_track = false;
  for (const CatalogStream& stream : catalog.streams) {
    for (const CatalogTrack& rendition : stream.renditions) {
      const bool is_empty = add_track(rendition.id).get_stream_rate() == ByteRate{};
      if (!is_empty) first_chunk_time_ = std::min(first_chunk_time_, now);
      has_empty_track |= is_empty;
    }
  }
  return has_empty_track && first_chunk_time_ <= now;
}

void TrackSet::update_streams(TimePoint now, const Catalog& catalog) {
  if (is_awaiting_first_chunks(now, catalog)) return;
  for (auto& [name, stream] : streams_) stream.renditions.clear();
  for (auto& [id, track] : tracks_) {
    track.is_live = false;
    track.is_stopped = track.stream != nullptr;
  }
  stream_count_ = catalog.streams.size();
  ByteRate largest_rate;
  for (const CatalogStream& listed_stream : catalog.streams) {
    EdgeStream& stream = streams_[listed_stream.name];
    if (stream.id == 0) stream = {listed_stream.name, derive_stream_id(listed_stream.name)};
    const auto describe_track = [&](const CatalogTrack& rendition, bool is_stopped) -> EdgeTrack& {
      EdgeTrack& track = add_track(rendition.id);
      track.stream = &stream;
      track.mean_rate = rendition.mean_rate;
      track.planning_rate = rendition.planning_rate;
      track.is_stopped = is_stopped;
      return track;
    };
    for (const CatalogTrack& rendition : listed_stream.stopped_renditions)
      describe_track(rendition, true);
    for (const CatalogTrack& rendition : listed_stream.renditions) {
      EdgeTrack& track = describe_track(rendition, false);
      track.is_live = track.get_stream_rate() > ByteRate{};
      track.has_been_live |= track.is_live;
      if (track.is_live) stream.renditions.push_back(&track);
      if (track.get_stream_rate() <= largest_rate) continue;
      largest_rate = track.get_stream_rate();
      largest_track_ = &track;
    }
    has_ladder_ |= stream.renditions.size() + listed_stream.stopped_renditions.size() > 1;
  }
  for (const auto& [id, track] : tracks_)
    has_ladder_ |= track.is_stopped && track.has_live_stream();
}

const EdgeStream* TrackSet::find_live_stream(std::uint64_t id) const {
  for (const auto& [name, stream] : streams_) {
    if (stream.id == id && !stream.renditions.empty()) return &stream;
  }
  return nullptr;
}

}  // namespace fogrelay::edge
