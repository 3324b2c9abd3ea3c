// The span records of a fog node's tracks, for players that reach no edge. See
// journal/playback-log.md.
#pragma once

#include "wire/stream_index.h"

namespace fogrelay::fog {

// A subscriber gets at most one reply of this size in this interval, which is 4 kbit/s.
inline constexpr std::size_t max_index_reply_size = 448;
inline constexpr Duration min_index_reply_interval = 1s;

// It follows each chain from the record that was the newest at the first request. No player's
// request causes one to an edge.
class IndexRelay {
 public:
  [[nodiscard]] IndexRequest make_request(TrackId track_id) const {
    const RecordMap& records = index_.get_chain(track_id).get_records();
    return index_.make_request(
        track_id, records.empty() ? live_position : records.begin()->second.first_sequence);
  }
  void apply_update(const IndexUpdate& update, std::span<const Key256> origin_keys) {
    index_.apply_update(update, origin_keys);
  }
  // Players do not trust fog nodes, so they get no checkpoint, which is unsigned.
  [[nodiscard]] std::vector<Bytes> find_records(const IndexRequest& request) const {
    return index_.make_update(request, max_index_reply_size).signed_records;
  }

 private:
  StreamIndex index_;
};

}  // namespace fogrelay::fog
