// What an origin must copy from the others.
#pragma once

#include "roles/origin/chunk_log.h"
#include "transport/origin_client.h"

namespace fogrelay::origin {

// The chunks that `peer` has stored or is about to publish, and that `log` lacks. Abandoned ones
// are left out, because their only holder may be unable to send them.
[[nodiscard]] SequenceSet find_missing_chunks(const TrackLog& log, const OriginStatus& peer);

// Pages through the logs of other origins that have more ranges than one status lists.
class RangePager {
 public:
  void handle_status(std::size_t link_index, const OriginStatus& status, const TrackLog& log);
  // For OriginPoll::range_cursor.
  [[nodiscard]] SequenceNumber get_cursor(std::size_t link_index, TrackId track_id) const;
  // False while ranges that the latest status omits may be missing.
  [[nodiscard]] bool has_copied_all_pages(std::size_t link_index, TrackId track_id) const;

 private:
  struct Listing {
    SequenceNumber cursor;
    bool is_copied = false;
  };
  std::map<std::pair<std::size_t, TrackId>, Listing> listings_;
};

class Replicator {
 public:
  // Starts downloads of the missing chunks of `track_ids`, newest first, up to a window. They must
  // include each track with a new status or chunk. Returns true if nothing that the responsive
  // origins have published of any track is missing, apart from their newest few chunks.
  bool replicate_chunks(TimePoint now, const ChunkLog& log, const RangePager& pager,
                        OriginClient& client, const std::set<TrackId>& track_ids);

 private:
  struct Link {
    std::uint32_t status_generation = 0;
    std::set<TrackId> copied_track_ids;
  };
  std::map<std::size_t, Link> links_;  // The responsive ones, by index.
};

}  // namespace fogrelay::origin
