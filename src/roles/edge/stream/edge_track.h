// An edge's state for one track. Each session and each feed refers to its track.
#pragma once

#include "roles/edge/stream/chunk_store.h"
#include "roles/edge/stream/stream_meter.h"
#include "roles/edge/stream/switch_points.h"

namespace fogrelay::edge {

struct EdgeTrack;

struct EdgeStream {
  std::string name;
  std::uint64_t id = 0;  // From derive_stream_id.
  // Those in the catalog of which the edge has had a chunk, highest rate first.
  std::vector<const EdgeTrack*> renditions;
};

struct EdgeTrack {
  // `settings` must outlive *this.
  EdgeTrack(const Settings& settings, TrackId id) : id(id), store(settings), meter(settings) {}

  // The planning wire rate to one player. It is zero before the first chunk.
  [[nodiscard]] ByteRate get_stream_rate() const {
    return meter.get_planning_cost().rate * data_stripe_count;
  }

  // True if the track has been stopped for as long as this edge has known it.
  [[nodiscard]] bool has_stopped_unseen() const { return is_stopped && !has_been_live; }

  [[nodiscard]] bool has_live_stream() const {
    return stream != nullptr && !stream->renditions.empty();
  }

  [[nodiscard]] bool is_lowest_of_ladder() const {
    return has_live_stream() && stream->renditions.size() > 1 && stream->renditions.back() == this;
  }

  TrackId id;
  // These three are from the last catalog that named the track. `stream` is null before that.
  const EdgeStream* stream = nullptr;
  Bitrate mean_rate;
  Bitrate planning_rate;
  bool is_stopped = false;  // The catalog has named the track, and does not list it now.
  bool is_live = false;     // It is among its stream's renditions.
  bool has_been_live = false;
  bool may_admit = false;        // MatchTracker::may_admit at the last tick or change of the index.
  TimePoint latest_origin_time;  // Of the newest chunk.
  ChunkStore store;
  StreamMeter meter;
  SwitchPoints switch_points;
  std::uint64_t sample_chunk_count = 0;  // These count since the last repair sample.
  std::uint64_t sample_repair_count = 0;
  std::uint64_t sample_omitted_count = 0;  // Of the repairs, those that drain fog nodes.
};

}  // namespace fogrelay::edge
