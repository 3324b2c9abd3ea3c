// The tracks that an edge carries, grouped into streams by the catalog.
#pragma once

#include <map>
#include <string>

#include "base/map_lookup.h"
#include "roles/edge/stream/edge_track.h"
#include "wire/catalog.h"

namespace fogrelay::edge {

// Tracks and streams are never removed, so pointers to them stay valid. Only origins name new ones.
class TrackSet {
 public:
  // `settings` must outlive *this.
  TrackSet(const Settings& settings, TrackId initial_id)
      : settings_(settings), largest_track_(&add_track(initial_id)) {}

  // Returns the existing track, if there is one.
  EdgeTrack& add_track(TrackId id) { return tracks_.try_emplace(id, settings_, id).first->second; }
  // Call when the catalog or a track's rate may have changed.
  void update_streams(TimePoint now, const Catalog& catalog);

  // Returns nullptr if the edge does not carry the track.
  [[nodiscard]] EdgeTrack* find_track(TrackId id) { return find_value(tracks_, id); }
  // Returns nullptr unless the stream has a live rendition.
  [[nodiscard]] const EdgeStream* find_live_stream(std::uint64_t id) const;
  // The live track with the highest rate, one stripe of which is a fog node's slot.
  [[nodiscard]] const EdgeTrack& get_largest_track() const { return *largest_track_; }
  // The number of streams in the catalog.
  [[nodiscard]] std::size_t get_stream_count() const { return stream_count_; }
  // True once a stream has had several renditions, together or in succession.
  [[nodiscard]] bool has_ladder() const { return has_ladder_; }
  [[nodiscard]] std::map<TrackId, EdgeTrack>& get_tracks() { return tracks_; }
  [[nodiscard]] const std::map<TrackId, EdgeTrack>& get_tracks() const { return tracks_; }

 private:
  [[nodiscard]] bool is_awaiting_first_chunks(TimePoint now, const Catalog& catalog);

  const Settings& settings_;
  std::map<TrackId, EdgeTrack> tracks_;
  std::map<std::string, EdgeStream> streams_;
  const EdgeTrack* largest_track_;
  TimePoint first_chunk_time_ = infinite_future;
  std::size_t stream_count_ = 0;
  bool has_ladder_ = false;
};

}  // namespace fogrelay::edge
