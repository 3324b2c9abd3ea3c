#include "roles/edge/stream/track_set.h"

#include "wire/stream_access.h"

namespace fogrelay::edge {

void TrackSet::update_streams(const Catalog& catalog) {
  for (auto& [name, stream] : streams_) stream.renditions.clear();
  for (auto& [id, track] : tracks_) track.is_live = false;
  ByteRate largest_rate;
  for (const CatalogStream& listed_stream : catalog.streams) {
    EdgeStream& stream = streams_[listed_stream.name];
    if (stream.id == 0) stream = {listed_stream.name, derive_stream_id(listed_stream.name)};
    for (const CatalogTrack& rendition : listed_stream.renditions) {
      EdgeTrack& track = add_track(rendition.id);
      track.stream = &stream;
      track.mean_rate = rendition.mean_rate;
      track.is_live = track.get_stream_rate() > ByteRate{};
      if (track.is_live) stream.renditions.push_back(&track);
      if (track.get_stream_rate() <= largest_rate) continue;
      largest_rate = track.get_stream_rate();
      largest_track_ = &track;
    }
    has_ladder_ |= stream.renditions.size() > 1;
  }
}

const EdgeStream* TrackSet::find_live_stream(std::uint64_t id) const {
  for (const auto& [name, stream] : streams_) {
    if (stream.id == id && !stream.renditions.empty()) return &stream;
  }
  return nullptr;
}

}  // namespace fogrelay::edge
